#include "io/tcp_listener.h"

#include <cerrno>

#include "common/log.h"
#include "io/socket_address.h"

namespace kintsugi {
namespace {

constexpr int kMaxAcceptsPerIteration = 32;
constexpr int64_t kAcceptBackoffUs = 100 * kMicrosecondsPerMillisecond;

class TcpListener final : public Listener, private Poller::Handler {
 public:
  TcpListener(EventLoop& loop, Poller& poller, FileDescriptor socket, DescriptorHandler on_accept)
      : poller_(poller),
        socket_(std::move(socket)),
        on_accept_(std::make_shared<DescriptorHandler>(std::move(on_accept))),
        backoff_timer_(loop) {
    poller_.Add(socket_.get(), EPOLLIN, this);
  }
  ~TcpListener() override { poller_.Remove(socket_.get(), this); }

  std::string GetAddress() const override {
    SocketAddress address;
    getsockname(socket_.get(), address.get(), &address.size);
    return address.ToString();
  }

 private:
  void HandleEvents(uint32_t /*events*/) override {
    const std::shared_ptr<DescriptorHandler> on_accept = on_accept_;
    const std::weak_ptr<void> token = lifetime_.GetToken();
    for (int i = 0; i < kMaxAcceptsPerIteration && !token.expired(); ++i) {
      SocketAddress peer;
      FileDescriptor accepted(
          accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!accepted.is_open()) {
        if (errno != EAGAIN && errno != ECONNABORTED && errno != EINTR) BackOff(errno);
        return;
      }
      (*on_accept)(std::move(accepted), peer.ToString());
    }
  }

  // Without descriptors or memory the socket stays readable, and polling it would spin.
  void BackOff(int error) {
    LOG_WARNING("accept failed", "error",
                MakeSocketError("accept on", GetAddress(), error).error().message);
    poller_.Modify(socket_.get(), 0, this);
    backoff_timer_.Start(kAcceptBackoffUs,
                         [this] { poller_.Modify(socket_.get(), EPOLLIN, this); });
  }

  Poller& poller_;
  FileDescriptor socket_;
  std::shared_ptr<DescriptorHandler> on_accept_;
  Timer backoff_timer_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Listener>> ListenOnTcp(EventLoop& loop, Poller& poller,
                                              const std::string& address,
                                              DescriptorHandler on_accept) {
  ASSIGN_OR_RETURN(SocketAddress resolved, ResolveAddress(address, /*allow_lookup=*/true));
  FileDescriptor descriptor(
      socket(resolved.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (!descriptor.is_open() ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(descriptor.get(), resolved.get(), resolved.size) != 0 ||
      listen(descriptor.get(), SOMAXCONN) != 0) {
    return MakeSocketError("listen on", address, errno);
  }
  return std::make_unique<TcpListener>(loop, poller, std::move(descriptor), std::move(on_accept));
}

}  // namespace kintsugi
