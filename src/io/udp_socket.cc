#include "io/udp_socket.h"

#include <linux/filter.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <map>
#include <optional>
#include <utility>

#include "io/address_cache.h"
#include "io/datagram_priority.h"
#include "io/socket_address.h"

namespace kintsugi {
namespace {

constexpr int kBatchSize = 16;
constexpr int kMaxBatchesPerCall = 64;
constexpr int kBufferSizeBytes = 2 << 20;
constexpr int64_t kLookupIntervalUs = 10 * kMicrosecondsPerSecond;
constexpr int64_t kBurstDurationUs = kMicrosecondsPerSecond;

int64_t GetAgeUs(msghdr& header, int64_t wall_time_us) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMP) return 0;
  timeval time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof(time));
  return std::max<int64_t>(wall_time_us - time.tv_sec * kMicrosecondsPerSecond - time.tv_usec, 0);
}

bool SetSocketOption(const FileDescriptor& socket, int option, int value) {
  return setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof(value)) == 0;
}

Result<FileDescriptor> BindSocket(const std::string& address, const SocketAddress& resolved,
                                  bool shares_port) {
  FileDescriptor descriptor(
      socket(resolved.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() || !SetSocketOption(descriptor, SO_TIMESTAMP, 1) ||
      (shares_port && !SetSocketOption(descriptor, SO_REUSEPORT, 1)) ||
      bind(descriptor.get(), resolved.get(), resolved.size) != 0) {
    return MakeSocketError("open the UDP port", address, errno);
  }
  // The default holds about 250 datagrams. The kernel limits the size, by default to twice that.
  for (const int option : {SO_SNDBUF, SO_RCVBUF}) {
    SetSocketOption(descriptor, option, kBufferSizeBytes);
  }
  return descriptor;
}

// Returns a second socket on the port of `first_socket`, which gets the deferrable datagrams. If
// the kernel cannot steer them, the result is closed and `first_socket` gets all. That socket was
// bound without SO_REUSEPORT, so another node still fails to open the port.
FileDescriptor OpenDeferredSocket(const FileDescriptor& first_socket, const std::string& address,
                                  const SocketAddress& resolved) {
  // The program reads the payload and returns the index of a socket, in the order of binding.
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kDeferrableDatagramPrefix, 1, 0),
      BPF_STMT(BPF_RET, 0),
      BPF_STMT(BPF_RET, 1),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (!SetSocketOption(first_socket, SO_REUSEPORT, 1)) return {};
  Result<FileDescriptor> socket = BindSocket(address, resolved, /*shares_port=*/true);
  if (!socket.ok() || setsockopt(socket->get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                                 sizeof(program)) != 0) {
    return {};
  }
  return *std::move(socket);
}

class UdpSocket final : public DatagramSocket, private Poller::Handler {
 public:
  UdpSocket(EventLoop& loop, Poller& poller, FileDescriptor socket, FileDescriptor deferred_socket,
            Callback on_readable)
      : loop_(loop),
        poller_(poller),
        socket_(std::move(socket)),
        deferred_socket_(std::move(deferred_socket)),
        on_readable_(std::move(on_readable)) {
    if (on_readable_) poller_.Add(socket_.get(), EPOLLIN, this);
  }
  ~UdpSocket() override {
    if (on_readable_) poller_.Remove(socket_.get(), this);
  }

  void Send(const std::string& address, std::string_view bytes) override {
    Destination& destination = destinations_[address];
    const int64_t now_us = loop_.GetMonotonicTimeUs();
    // A burst to hundreds of idle destinations, as in an election, must not wait for their lookups.
    if (now_us - std::exchange(destination.sent_at_us, now_us) > kLookupIntervalUs &&
        destination.address && !bytes.empty()) {
      destination.next_lookup_time_us =
          std::max(destination.next_lookup_time_us, now_us + kBurstDurationUs);
    }
    if (now_us >= destination.next_lookup_time_us) ResolveDestination(address, destination);
    if (destination.address) return SendTo(*destination.address, bytes);
    destination.unsent_bytes = bytes;
  }

  void Receive(DatagramSocket::Handler handler) override {
    ReceiveFrom(socket_, handler);
    if (deferred_socket_.is_open()) ReceiveFrom(deferred_socket_, handler);
  }

 private:
  struct Destination {
    std::optional<SocketAddress> address;
    int64_t next_lookup_time_us = 0;
    int64_t sent_at_us = 0;
    std::string unsent_bytes;  // The latest datagram, while there is no address.
  };
  struct Buffer {
    std::array<char, kMaxSizeBytes> bytes{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
    iovec vector{bytes.data(), bytes.size()};
  };

  void HandleEvents(uint32_t /*events*/) override { on_readable_(); }

  void ReceiveFrom(const FileDescriptor& socket, DatagramSocket::Handler& handler) {
    for (int batch_index = 0; batch_index < kMaxBatchesPerCall; ++batch_index) {
      std::array<mmsghdr, kBatchSize> headers{};
      for (int i = 0; i < kBatchSize; ++i) {
        Buffer& buffer = buffers_[i];
        headers[i].msg_hdr = {.msg_iov = &buffer.vector,
                              .msg_iovlen = 1,
                              .msg_control = buffer.control.data(),
                              .msg_controllen = buffer.control.size()};
      }
      const int count = recvmmsg(socket.get(), headers.data(), kBatchSize, 0, nullptr);
      const int64_t wall_time_us = loop_.GetWallTimeUs();
      for (int i = 0; i < count; ++i) {
        handler({buffers_[i].bytes.data(), headers[i].msg_len},
                GetAgeUs(headers[i].msg_hdr, wall_time_us));
      }
      if (count < kBatchSize) return;
    }
  }

  void SendTo(const SocketAddress& address, std::string_view bytes) {
    if (bytes.empty()) return;
    sendto(socket_.get(), bytes.data(), bytes.size(), 0, address.get(), address.size);
  }

  void ResolveDestination(const std::string& address, Destination& destination) {
    destination.next_lookup_time_us = INT64_MAX;
    if (const auto numeric = ResolveAddress(address, /*allow_lookup=*/false); numeric.ok()) {
      destination.address = *numeric;
      return;
    }
    LookUpAddress(loop_, address,
                  lifetime_.Guard([this, &destination](const Result<SocketAddress>& resolved) {
                    const std::string unsent_bytes = std::exchange(destination.unsent_bytes, {});
                    if (resolved.ok()) SendTo(destination.address.emplace(*resolved), unsent_bytes);
                    destination.next_lookup_time_us =
                        loop_.GetMonotonicTimeUs() + kLookupIntervalUs;
                  }));
  }

  EventLoop& loop_;
  Poller& poller_;
  FileDescriptor socket_;
  FileDescriptor deferred_socket_;  // Never polled.
  Callback on_readable_;
  std::map<std::string, Destination> destinations_;
  std::array<Buffer, kBatchSize> buffers_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<DatagramSocket>> OpenUdpSocket(EventLoop& loop, Poller& poller,
                                                      const std::string& address,
                                                      Callback on_readable) {
  ASSIGN_OR_RETURN(SocketAddress resolved, ResolveAddress(address, /*allow_lookup=*/true));
  ASSIGN_OR_RETURN(FileDescriptor socket, BindSocket(address, resolved, /*shares_port=*/false));
  FileDescriptor deferred_socket;
  if (on_readable) deferred_socket = OpenDeferredSocket(socket, address, resolved);
  return std::make_unique<UdpSocket>(loop, poller, std::move(socket), std::move(deferred_socket),
                                     std::move(on_readable));
}

}  // namespace kintsugi
