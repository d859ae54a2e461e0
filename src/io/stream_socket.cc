#include "io/stream_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace kintsugi {
namespace {

// An empty buffer with a larger capacity is freed.
constexpr size_t kMaxIdleCapacityBytes = size_t{4} << 20;
// Just below the kernel's TCP_ATO_MIN, which is 40 ms in jiffies.
constexpr int64_t kAckTimeoutUs = 30 * kMicrosecondsPerMillisecond;

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxIdleCapacityBytes) buffer.shrink_to_fit();
}

void SetSocketOptions(int descriptor) {
  auto set_option = [=](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // A lost packet then delays a request by less than 100 ms, instead of over 200. It is above a
  // peer's usual delay of acknowledgments, 40 ms. Kernels before Linux 6.15 refuse the option.
  constexpr int kTcpRtoMinUsOption = 45;
  set_option(IPPROTO_TCP, kTcpRtoMinUsOption, 50'000);
  // An idle connection to a machine that vanished is closed after a minute.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
}

}  // namespace

void SocketDriver::FlushSockets() {
  flushing_.swap(dirty_);
  for (const std::shared_ptr<StreamSocket>& socket : flushing_) socket->Flush();
  flushing_.clear();
}

void StreamSocket::Adopt(Transport transport) {
  if (!transport.descriptor.is_open()) return HandleError("receive from", ECONNRESET);
  descriptor_ = std::move(transport.descriptor);
  tls_ = std::move(transport.tls);
  SetSocketOptions(descriptor_.get());
  state_ = State::kOpen;
}

void StreamSocket::Connect(const Result<SocketAddress>& address) {
  if (state_ != State::kResolving) return;
  if (!address.ok()) return Close(address.status());
  descriptor_ = FileDescriptor(
      socket(address->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor_.is_open()) return HandleError("create a socket for", errno);
  SetSocketOptions(descriptor());
  if (connect(descriptor(), address->get(), address->size) != 0 && errno != EINPROGRESS) {
    return HandleError("connect to", errno);
  }
  state_ = State::kConnecting;
  connect_start_time_us_ = loop_.GetMonotonicTimeUs();
  UpdateInterest();
}

StreamSocket::Transport StreamSocket::ReleaseTransport() {
  KINTSUGI_CHECK(!is_in_handler_);
  if (!IsIdle()) return {};
  Detach();
  state_ = State::kClosed;
  return {std::move(descriptor_), std::move(tls_)};
}

void StreamSocket::HandleConnectResult() {
  int error = 0;
  socklen_t size = sizeof(error);
  if (getsockopt(descriptor(), SOL_SOCKET, SO_ERROR, &error, &size) != 0) error = errno;
  if (error != 0) return HandleError("connect to", error);
  connect_duration_us_ = loop_.GetMonotonicTimeUs() - connect_start_time_us_;
  state_ = State::kOpen;
  UpdateInterest();
  ScheduleFlush();
}

void StreamSocket::Start(Connection::Handlers handlers) {
  KINTSUGI_CHECK(!is_started_);
  handlers_ = std::move(handlers);
  is_started_ = true;
  if (is_open()) UpdateInterest();
  if (state_ == State::kClosed) loop_.Defer([self = shared_from_this()] { self->ReportClose(); });
}

void StreamSocket::ResumeReading() {
  if (!std::exchange(is_paused_, false) || !is_open()) return;
  UpdateInterest();
  if (!input_.empty() || has_input_ended_ || is_in_handler_) ScheduleDelivery();
}

void StreamSocket::StartTls(const TlsContext& context, TlsRole role) {
  KINTSUGI_CHECK(tls_ == nullptr);
  tls_ = std::make_unique<TlsSession>(context, role);
  output_before_tls_ = std::exchange(output_, {});
  is_input_encrypted_ = true;
  ScheduleDelivery();
  ScheduleFlush();
}

void StreamSocket::ScheduleDelivery() {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  loop_.Defer([self = shared_from_this()] {
    self->is_delivery_scheduled_ = false;
    self->DeliverBufferedInput();
  });
}

void StreamSocket::HandleReceived(std::string_view bytes) {
  driver_.CountReceive();
  if (!is_open()) return;
  if (delays_acks_) last_transfer_time_us_ = loop_.GetMonotonicTimeUs();
  if (pacer_.RecordInput() && !output_.empty()) ScheduleFlush();
  if (tls_ == nullptr && input_.empty() && !is_paused_) {
    input_ = bytes.substr(CallDataHandler(bytes));  // Complete messages are never copied.
    return;
  }
  if (tls_ == nullptr || is_input_encrypted_) {
    input_.append(bytes);
  } else if (!DecryptInput(bytes)) {
    return;
  }
  DeliverBufferedInput();
}

bool StreamSocket::DecryptInput(std::string_view ciphertext) {
  Status status = tls_->Decrypt(ciphertext, input_);
  if (!status.ok()) {
    Close(status);
    return false;
  }
  ScheduleFlush();  // The handshake may have produced a reply, or finished.
  return true;
}

void StreamSocket::DeliverBufferedInput() {
  if (!is_open() || !is_started_) return;
  if (std::exchange(is_input_encrypted_, false) && !DecryptInput(std::exchange(input_, {}))) return;
  if (!input_.empty() && !is_paused_) {
    input_.erase(0, CallDataHandler(input_));
    if (input_.empty()) ClearBuffer(input_);
  }
  if (!has_input_ended_ || is_paused_ || is_delivery_scheduled_ || !is_open()) return;
  if (Callback on_end_of_input = std::exchange(handlers_.on_end_of_input, nullptr)) {
    is_half_closed_ = true;
    on_end_of_input();
  } else if (!is_half_closed_) {
    Close(MakeError(sqlstate::kConnectionFailure, "{} closed the connection", peer_address_));
  }
}

size_t StreamSocket::CallDataHandler(std::string_view input) {
  is_in_handler_ = true;
  const size_t consumed_size = handlers_.on_data(input);
  is_in_handler_ = false;
  KINTSUGI_CHECK(consumed_size <= input.size());
  return consumed_size;
}

void StreamSocket::HandleEndOfInput() {
  if (!is_open()) return;
  has_input_ended_ = true;
  UpdateInterest();
  ScheduleDelivery();
}

void StreamSocket::WriteDirectly(std::string_view bytes) {
  if (is_open() && tls_ == nullptr && !is_sending_) {
    std::array<iovec, 2> ranges = {
        {{output_.data(), output_.size()}, {const_cast<char*>(bytes.data()), bytes.size()}}};
    const msghdr message{.msg_iov = ranges.data(), .msg_iovlen = ranges.size()};
    // After a failure, the flush fails too, and reports it.
    const size_t sent_size =
        std::max<ssize_t>(sendmsg(descriptor(), &message, MSG_NOSIGNAL | MSG_DONTWAIT), 0);
    bytes.remove_prefix(sent_size - std::min(sent_size, output_.size()));
    output_.erase(0, sent_size);
  }
  if (!bytes.empty()) GetOutputBuffer().append(bytes);
}

void StreamSocket::ScheduleFlush() {
  if (!std::exchange(is_flush_scheduled_, true)) driver_.ScheduleFlush(shared_from_this());
}

void StreamSocket::PrepareOutput() {
  if (tls_ == nullptr) {
    if (sending_.empty()) return sending_.swap(output_);
    sending_.append(output_);
    return output_.clear();
  }
  sending_.append(std::exchange(output_before_tls_, {}));
  Status status = tls_->Encrypt(output_, sending_);
  if (!status.ok() && is_open()) Close(status);
}

bool StreamSocket::DelaySend() {
  const int64_t delay_us = pacer_.RequestSend(loop_.GetMonotonicTimeUs(), output_.size());
  if (delay_us == 0) {
    send_timer_.Cancel();
  } else if (!send_timer_.is_pending()) {
    send_timer_.Start(delay_us, [this] { ScheduleFlush(); });
  }
  return delay_us != 0;
}

void StreamSocket::Flush() {
  is_flush_scheduled_ = false;
  if (state_ == State::kClosed) output_.clear();
  if (!is_open() || is_sending_) return;
  if (pacer_.is_enabled() && !output_.empty() && DelaySend()) return;
  PrepareOutput();
  if (sending_.empty() || !is_open()) return;
  is_sending_ = true;
  if (delays_acks_) RestoreDelayedAcks();
  Send();
}

// Linux leaves its interactive mode when a delayed ACK times out, and returns to it only if a send
// follows a receive within that timeout. Meanwhile it acknowledges each segment at once.
void StreamSocket::RestoreDelayedAcks() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  if (now_us - std::exchange(last_transfer_time_us_, now_us) < kAckTimeoutUs) return;
  const int is_enabled = 0;
  setsockopt(descriptor(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
}

void StreamSocket::HandleSent(size_t size) {
  sent_size_ += size;
  if (!is_open()) return;
  if (sent_size_ < sending_.size()) return Send();
  ClearBuffer(sending_);
  sent_size_ = 0;
  is_sending_ = false;
  if (!output_.empty() || tls_ != nullptr) ScheduleFlush();
  if (output_.empty() && handlers_.on_drained) {
    is_in_handler_ = true;
    handlers_.on_drained();
    is_in_handler_ = false;
  }
}

void StreamSocket::HandleError(std::string_view operation, int error) {
  Close(MakeSocketError(operation, peer_address_, error));
}

void StreamSocket::CloseDescriptor() {
  const bool was_open = is_open();
  state_ = State::kClosed;
  send_timer_.Cancel();
  if (!descriptor_.is_open()) return;
  if (was_open && !IsSendInFlight()) {
    PrepareOutput();
    const std::string_view unsent = GetUnsentBytes();
    if (!unsent.empty()) send(descriptor(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    sent_size_ = sending_.size();
  }
  Detach();
  descriptor_.Close();
}

void StreamSocket::Close(Status reason) {
  if (state_ == State::kClosed) return;
  CloseDescriptor();
  close_reason_ = std::move(reason);
  if (is_started_) loop_.Defer([self = shared_from_this()] { self->ReportClose(); });
}

void StreamSocket::ReportClose() {
  if (is_abandoned_) return;
  Connection::Handlers handlers = std::exchange(handlers_, {});
  if (handlers.on_close) handlers.on_close(close_reason_);
}

void StreamSocket::Abandon() {
  is_abandoned_ = true;
  CloseDescriptor();
  if (!is_in_handler_) handlers_ = {};
}

}  // namespace kintsugi
