// Forwards IPv4 packets between TUN devices, with delay, loss and a rate limit for each link.
// It stands in for netem, which some kernels lack. routed_network.py compiles and runs it.
//
// Usage: packet_router SEED DESCRIPTOR...
// Host N has descriptor N, and N + 1 in the last two bytes of its address. Standard input carries
// tables of LinkConditions, indexed by source * host count + destination. The router writes one
// byte to standard output once a table is in effect, and exits at the end of its input.

#include <fcntl.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <utility>
#include <vector>

namespace {

constexpr size_t kMaxPacketBytes = 1 << 16;
constexpr int kMaxPacketsPerPoll = 32;
constexpr int kTimerSlackNs = 20'000;
constexpr double kMaxQueueDelayMs = 200;
constexpr double kReorderDelayMs = 10;
constexpr double kMaxDuplicateDelayMs = 50;
constexpr double kMaxPollMs = 500;

// Must match LinkConditions in routed_network.py.
struct LinkConditions {
  double delay_ms;
  double jitter_ms;
  double tcp_loss_percent;
  double udp_loss_percent;
  double reset_percent;
  double duplicate_percent;
  double reorder_percent;
  double bytes_per_second;
};

struct LinkState {
  double busy_until_ms = 0;
  double last_delivery_ms = 0;
};

double GetTimeMs() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration<double, std::milli>(time).count();
}

// Returns the Internet checksum of an even number of bytes, in network byte order.
uint16_t ComputeChecksum(const uint8_t* data, size_t size, uint32_t sum) {
  for (size_t index = 0; index < size; index += 2) sum += data[index] << 8 | data[index + 1];
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  return htons(~sum);
}

// Replaces a TCP segment by a reset with the same sequence number.
void ConvertToReset(std::string& packet) {
  struct {
    iphdr ip;
    tcphdr tcp;
  } reset;
  if (packet.size() < sizeof reset) return;
  std::memcpy(&reset, packet.data(), sizeof reset);
  const auto* bytes = reinterpret_cast<const uint8_t*>(&reset);
  reset.ip.tot_len = htons(sizeof reset);
  reset.ip.check = 0;
  reset.ip.check = ComputeChecksum(bytes, sizeof reset.ip, 0);
  reset.tcp.th_off = sizeof reset.tcp / 4;
  reset.tcp.th_flags = TH_RST | TH_ACK;
  reset.tcp.th_sum = 0;
  constexpr size_t kAddressOffset = offsetof(iphdr, saddr);
  reset.tcp.th_sum = ComputeChecksum(bytes + kAddressOffset, sizeof reset - kAddressOffset,
                                     IPPROTO_TCP + sizeof reset.tcp);
  packet.assign(bytes, bytes + sizeof reset);
}

class PacketRouter {
 public:
  PacketRouter(uint64_t seed, std::vector<int> descriptors)
      : descriptors_(std::move(descriptors)),
        conditions_(descriptors_.size() * descriptors_.size()),
        links_(conditions_.size()),
        generator_(seed) {}

  void Run() {
    std::vector<pollfd> events;
    for (int descriptor : descriptors_) {
      fcntl(descriptor, F_SETFL, O_NONBLOCK);
      events.push_back({descriptor, POLLIN, 0});
    }
    events.push_back({STDIN_FILENO, POLLIN, 0});
    while (true) {
      const timespec timeout{0, static_cast<int64_t>(DeliverDuePackets() * 1e6)};
      if (ppoll(events.data(), events.size(), &timeout, nullptr) <= 0) continue;
      if (events.back().revents && !ReadConditions()) return;
      for (size_t source = 0; source < descriptors_.size(); ++source) {
        if (events[source].revents & POLLIN) ReadPackets(source);
      }
    }
  }

 private:
  struct Delivery {
    int descriptor;
    std::string packet;
  };

  // Returns false at the end of standard input.
  bool ReadConditions() {
    auto* data = reinterpret_cast<char*>(conditions_.data());
    const size_t size = conditions_.size() * sizeof(LinkConditions);
    for (size_t offset = 0; offset < size;) {
      const ssize_t count = read(STDIN_FILENO, data + offset, size - offset);
      if (count <= 0) return false;
      offset += count;
    }
    return write(STDOUT_FILENO, "\n", 1) == 1;
  }

  // Returns the milliseconds until the next delivery.
  double DeliverDuePackets() {
    while (!deliveries_.empty()) {
      const auto& [due_ms, delivery] = *deliveries_.begin();
      if (const double wait_ms = due_ms - GetTimeMs(); wait_ms > 0) {
        return std::min(wait_ms, kMaxPollMs);
      }
      // A failed write is a lost packet.
      std::ignore = write(delivery.descriptor, delivery.packet.data(), delivery.packet.size());
      deliveries_.erase(deliveries_.begin());
    }
    return kMaxPollMs;
  }

  void ReadPackets(size_t source) {
    char buffer[kMaxPacketBytes];
    for (int count = 0; count < kMaxPacketsPerPoll; ++count) {
      const ssize_t size = read(descriptors_[source], buffer, sizeof buffer);
      if (size < static_cast<ssize_t>(sizeof(iphdr))) return;
      RoutePacket(source, std::string(buffer, size));
    }
  }

  void RoutePacket(size_t source, std::string packet) {
    iphdr header;
    std::memcpy(&header, packet.data(), sizeof header);
    const size_t destination = (ntohl(header.daddr) & 0xffff) - 1;
    if (header.version != IPVERSION || destination >= descriptors_.size()) return;
    const size_t link_index = source * descriptors_.size() + destination;
    const LinkConditions& conditions = conditions_[link_index];
    LinkState& link = links_[link_index];

    const bool is_tcp = header.protocol == IPPROTO_TCP;
    if (DrawEvent(is_tcp ? conditions.tcp_loss_percent : conditions.udp_loss_percent)) return;
    if (is_tcp && DrawEvent(conditions.reset_percent)) ConvertToReset(packet);

    double due_ms = GetTimeMs();
    if (conditions.bytes_per_second > 0) {
      if (link.busy_until_ms > due_ms + kMaxQueueDelayMs) return;
      due_ms = link.busy_until_ms =
          std::max(link.busy_until_ms, due_ms) + 1e3 * packet.size() / conditions.bytes_per_second;
    }
    due_ms += conditions.delay_ms + DrawUniform(conditions.jitter_ms);
    if (DrawEvent(conditions.reorder_percent)) {
      due_ms += kReorderDelayMs;
    } else {
      due_ms = link.last_delivery_ms = std::max(due_ms, link.last_delivery_ms);
    }
    Delivery delivery{descriptors_[destination], std::move(packet)};
    if (DrawEvent(conditions.duplicate_percent)) {
      deliveries_.emplace(due_ms + DrawUniform(kMaxDuplicateDelayMs), delivery);
    }
    deliveries_.emplace(due_ms, std::move(delivery));
  }

  double DrawUniform(double limit) {
    return limit > 0 ? std::uniform_real_distribution<>(0, limit)(generator_) : 0;
  }

  bool DrawEvent(double percent) { return percent > 0 && DrawUniform(100) < percent; }

  const std::vector<int> descriptors_;
  std::vector<LinkConditions> conditions_;
  std::vector<LinkState> links_;
  std::multimap<double, Delivery> deliveries_;
  std::mt19937_64 generator_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  std::vector<int> descriptors;
  for (int index = 2; index < argc; ++index) descriptors.push_back(std::stoi(argv[index]));
  PacketRouter(std::stoull(argv[1]), std::move(descriptors)).Run();
}
