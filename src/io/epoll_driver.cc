#include "io/epoll_driver.h"

#include <cerrno>
#include <span>

namespace kintsugi {
namespace {

constexpr size_t kReceiveBufferSizeBytes = size_t{256} << 10;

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

  void Receive() {
    const ssize_t size = recv(descriptor(), receive_buffer_.data(), receive_buffer_.size(), 0);
    if (size > 0) return HandleReceived(std::string_view(receive_buffer_.data(), size));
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
    }
    if ((events & EPOLLOUT) != 0 && is_open() && std::exchange(is_send_blocked_, false)) Send();
  }

  Poller& poller_;
  std::span<char> receive_buffer_;
  uint32_t events_ = 0;  // 0 while the descriptor is not in the poller.
  bool is_send_blocked_ = false;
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
