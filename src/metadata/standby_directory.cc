#include "metadata/standby_directory.h"

#include "rpc/control.pb.h"

namespace kintsugi::metadata {
namespace {

// A worker replaces its channel after 2 s without an answer.
constexpr int64_t kSilenceTimeoutUs = 3 * kMicrosecondsPerSecond;

}  // namespace

void StandbyDirectory::Accept(std::unique_ptr<rpc::Channel> channel) {
  const uint64_t id = ++last_id_;
  channel->Start(
      {.on_message = [this, id](auto bytes, auto /*payload*/) { HandleMessage(id, bytes); },
       .on_close = [this, id](const Status& /*reason*/) { links_.erase(id); }});
  links_[id] = {std::move(channel), loop_.GetMonotonicTimeUs()};
}

void StandbyDirectory::AnnounceTerm(uint64_t term) {
  if (std::exchange(term_, term) == term) return;
  rpc::PrimaryMessage message;
  message.set_term(term);
  announcement_ = message.SerializeAsString();
  if (term == 0) return;
  for (const auto& [id, link] : links_) link.channel->SendSerialized(announcement_);
}

void StandbyDirectory::CloseSilentChannels() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  std::erase_if(links_, [now_us](const auto& entry) {
    return now_us - entry.second.heard_at_us > kSilenceTimeoutUs;
  });
}

void StandbyDirectory::HandleMessage(uint64_t id, std::string_view bytes) {
  rpc::WorkerMessage message;
  if (rpc::ParseMessage(bytes, message) && message.ends_standby()) {
    return on_promoted_(std::move(links_.extract(id).mapped().channel));
  }
  Link& link = links_.at(id);
  link.heard_at_us = loop_.GetMonotonicTimeUs();
  link.channel->SendSerialized(announcement_);
}

}  // namespace kintsugi::metadata
