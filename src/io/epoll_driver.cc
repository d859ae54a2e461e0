#include "io/epoll_driver.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <cerrno>
#include <span>

namespace kintsugi {
namespace {

constexpr size_t kReceiveBufferSizeBytes = size_t{256} << 10;
// These apply after AwaitInput(). A receive ends this far beyond the awaited message, so that it
// includes the next one's header. The next receive then delivers that message in one piece.
constexpr size_t kLookaheadBytes = 64;
// Fewer missing bytes are not worth a change of SO_RCVLOWAT.
constexpr size_t kMinLowWatermarkBytes = 16 << 10;
// Messages that have already arrived share an iteration, and their replies a packet.
constexpr int kMaxReceiveCount = 8;

class EpollSocket final : public StreamSocket, private Poller::Handler {
 public:
  EpollSocket(EventLoop& loop, SocketDriver& driver, std::string peer_address, Poller& poller,
              std::span<char> receive_buffer)
      : StreamSocket(loop, driver, std::move(peer_address)),
        poller_(poller),
        receive_buffer_(receive_buffer) {}

 private:
  void UpdateInterest() override {
    uint32_t events = EPOLLERR;
    if (wants_input()) events |= EPOLLIN;
    if (is_connecting() || is_send_blocked_) events |= EPOLLOUT;
    if (events_ == 0) {
      poller_.Add(descriptor(), events, this);
    } else if (events != events_) {
      poller_.Modify(descriptor(), events, this);
    }
    events_ = events;
  }

  void Detach() override {
    if (std::exchange(events_, 0) != 0) poller_.Remove(descriptor(), this);
  }

  void Send() override {
    if (is_send_blocked_) return;
    const std::string_view bytes = GetUnsentBytes();
    const ssize_t size = send(descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN && errno != EINTR) return HandleError("send to", errno);
    is_send_blocked_ = size != static_cast<ssize_t>(bytes.size());
    if (is_send_blocked_ || (events_ & EPOLLOUT) != 0) UpdateInterest();
    if (size > 0) HandleSent(size);
  }

  void SetMissingBytes(size_t missing_bytes) override {
    missing_bytes_ = std::min(missing_bytes, receive_buffer_.size() - 2 * kLookaheadBytes);
    const int size = missing_bytes_ < kMinLowWatermarkBytes ? 1 : static_cast<int>(missing_bytes_);
    if (std::exchange(low_watermark_bytes_, size) == size) return;
    setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &size, sizeof(size));
  }

  bool HasAwaitedInput() const {
    int size = 0;
    return missing_bytes_ != 0 && wants_input() && ioctl(descriptor(), FIONREAD, &size) == 0 &&
           std::cmp_greater_equal(size, missing_bytes_);
  }

  void Receive() {
    std::span<char> buffer = receive_buffer_;
    size_t prefix_size = 0;
    if (missing_bytes_ != 0) {
      if (input().size() <= kLookaheadBytes)
        prefix_size = input().copy(buffer.data(), kLookaheadBytes);
      buffer = buffer.subspan(prefix_size, missing_bytes_ + kLookaheadBytes);
    }
    const ssize_t size = recv(descriptor(), buffer.data(), buffer.size(), 0);
    if (size > 0) {
      if (prefix_size != 0) input().clear();
      return HandleReceived(std::string_view(receive_buffer_.data(), prefix_size + size));
    }
    if (size == 0) return HandleEndOfInput();
    if (errno != EAGAIN && errno != EINTR) HandleError("receive from", errno);
  }

  void HandleEvents(uint32_t events) override {
    const std::shared_ptr<StreamSocket> self = shared_from_this();
    if (is_connecting()) return HandleConnectResult();
    const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
    if (has_failed && !wants_input()) return HandleError("receive from", ECONNRESET);
    if (has_failed || (events & EPOLLIN) != 0) {
      // A pause reaches the kernel only here, so one that ends before more input arrives is free.
      wants_input() ? Receive() : UpdateInterest();
      for (int count = 1; count < kMaxReceiveCount && HasAwaitedInput(); ++count) Receive();
    }
    if ((events & EPOLLOUT) != 0 && is_open() && std::exchange(is_send_blocked_, false)) Send();
  }

  Poller& poller_;
  std::span<char> receive_buffer_;
  uint32_t events_ = 0;  // 0 while the descriptor is not in the poller.
  bool is_send_blocked_ = false;
  size_t missing_bytes_ = 0;  // 0 unless the owner calls AwaitInput().
  int low_watermark_bytes_ = 1;
};

class EpollDriver final : public SocketDriver {
 public:
  EpollDriver(EventLoop& loop, Poller& poller) : loop_(loop), poller_(poller) {}

  std::shared_ptr<StreamSocket> CreateSocket(std::string peer_address) override {
    return std::make_shared<EpollSocket>(loop_, *this, std::move(peer_address), poller_,
                                         receive_buffer_);
  }
  bool Wait(int64_t timeout_us) override { return poller_.Wait(timeout_us); }
  void Dispatch() override { poller_.Dispatch(); }

 private:
  EventLoop& loop_;
  Poller& poller_;
  std::array<char, kReceiveBufferSizeBytes> receive_buffer_;
};

}  // namespace

std::unique_ptr<SocketDriver> CreateEpollDriver(EventLoop& loop, Poller& poller) {
  return std::make_unique<EpollDriver>(loop, poller);
}

}  // namespace kintsugi
