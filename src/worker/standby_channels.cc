#include "worker/standby_channels.h"

#include "rpc/control.pb.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kPingIntervalUs = 500 * kMicrosecondsPerMillisecond;
// A new connection replaces one whose retransmissions are backing off after a partition.
constexpr int kMaxUnansweredPingCount = 4;

}  // namespace

StandbyChannels::StandbyChannels(EventLoop& loop, const rpc::Credentials& credentials,
                                 AnnouncementHandler on_announcement)
    : loop_(loop),
      credentials_(credentials),
      on_announcement_(std::move(on_announcement)),
      ping_timer_(loop) {}

void StandbyChannels::SetCoordinators(const std::vector<CoordinatorAddress>& coordinators) {
  for (auto& [name, link] : links_) link.addresses.clear();
  for (const auto& [name, address] : coordinators) links_[name].addresses.push_back(address);
  std::erase_if(links_, [](const auto& entry) { return entry.second.addresses.empty(); });
  if (!ping_timer_.is_pending()) SendPings();
}

std::unique_ptr<rpc::Channel> StandbyChannels::PromoteChannel(const std::string& name) {
  std::unique_ptr<rpc::Channel> channel = std::move(links_.at(name).channel);
  rpc::WorkerMessage message;
  message.set_ends_standby(true);
  channel->Send(message);
  return channel;
}

void StandbyChannels::SendPings() {
  if (links_.empty()) return;
  ping_timer_.Start(kPingIntervalUs, [this] { SendPings(); });
  for (auto& [name, link] : links_) {
    if (link.channel == nullptr || link.unanswered_ping_count >= kMaxUnansweredPingCount) {
      OpenChannel(name, link);
    }
    ++link.unanswered_ping_count;
    link.channel->Send(rpc::WorkerMessage());
  }
}

void StandbyChannels::OpenChannel(const std::string& name, Link& link) {
  link.address = link.addresses[link.attempt_count++ % link.addresses.size()];
  link.unanswered_ping_count = 0;
  auto on_message = [this, &link](std::string_view bytes, std::string_view /*payload*/) {
    link.unanswered_ping_count = 0;
    rpc::PrimaryMessage message;
    if (!rpc::ParseMessage(bytes, message) || message.term() == 0) return;
    // The last statement, because a promotion replaces this handler.
    on_announcement_(message.term(), {link.channel->peer_name(), link.address});
  };
  link.channel = rpc::Channel::Connect(
      loop_, credentials_, link.address, name, rpc::Service::kStandby,
      {.on_message = on_message,
       .on_close = [&link](const Status& /*reason*/) { link.channel = nullptr; }});
}

}  // namespace kintsugi::worker
