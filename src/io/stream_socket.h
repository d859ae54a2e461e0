#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/send_pacer.h"
#include "io/socket_address.h"
#include "io/tls_session.h"

namespace kintsugi {

class StreamSocket;

// The kernel interface through which an event loop waits, receives and sends.
class SocketDriver {
 public:
  virtual ~SocketDriver() = default;

  virtual std::shared_ptr<StreamSocket> CreateSocket(std::string peer_address) = 0;
  // Waits for events, indefinitely if `timeout_us` is negative. Returns whether there are any.
  virtual bool Wait(int64_t timeout_us) = 0;
  // Handles the events of the last Wait(), including those of the loop's Poller.
  virtual void Dispatch() = 0;

  void ScheduleFlush(std::shared_ptr<StreamSocket> socket) { dirty_.push_back(std::move(socket)); }
  bool has_scheduled_flush() const { return !dirty_.empty(); }
  void FlushSockets();
  // Starts the sends that would otherwise start in the next Wait().
  virtual void Submit() {}

  void CountReceive() { ++receive_count_; }
  // Returns the number of times that sockets received input since the last call.
  size_t TakeReceiveCount() { return std::exchange(receive_count_, 0); }

 private:
  std::vector<std::shared_ptr<StreamSocket>> dirty_;
  std::vector<std::shared_ptr<StreamSocket>> flushing_;
  size_t receive_count_ = 0;
};

// The buffers, TLS and handlers of a TCP connection; a subclass moves the bytes. It is shared, so
// that it outlives a Connection that is destroyed in its own handler. Callers of methods that run
// handlers hold a reference.
class StreamSocket : public std::enable_shared_from_this<StreamSocket> {
 public:
  StreamSocket(EventLoop& loop, SocketDriver& driver, std::string peer_address)
      : loop_(loop), driver_(driver), peer_address_(std::move(peer_address)) {}
  virtual ~StreamSocket() = default;

  // What moves with a connection to another event loop.
  struct Transport {
    FileDescriptor descriptor;
    std::unique_ptr<TlsSession> tls;
  };

  // One of these supplies the descriptor.
  void Adopt(Transport transport);
  void Connect(const Result<SocketAddress>& address);
  // Closes this socket but not its connection. The descriptor is closed if the socket was not idle.
  Transport ReleaseTransport();

  // See BulkConnection.
  void Start(Connection::Handlers handlers);
  std::string& GetOutputBuffer() {
    if (!is_flush_scheduled_) ScheduleFlush();
    return output_;
  }
  void WriteDirectly(std::string_view bytes);
  void AwaitInput(size_t missing_bytes) {
    if (tls_ == nullptr && is_open()) SetMissingBytes(missing_bytes);
  }
  void EnableDelayedAcks() { delays_acks_ = true; }
  size_t GetPendingOutputSize() const { return output_.size() + GetUnsentBytes().size(); }
  bool IsIdle() const { return is_open() && input_.empty() && GetPendingOutputSize() == 0; }
  SendPacer& pacer() { return pacer_; }
  void PauseReading() { is_paused_ = true; }
  void ResumeReading();
  void StartTls(const TlsContext& context, TlsRole role);
  std::string GetTlsBinding() const { return tls_ == nullptr ? "" : tls_->GetBinding(); }
  const std::string& peer_address() const { return peer_address_; }
  int64_t connect_duration_us() const { return connect_duration_us_; }
  // Called when the Connection is destroyed.
  void Abandon();

  // Starts sending the pending output.
  void Flush();

 protected:
  // Brings the kernel's subscriptions in line with wants_input() and is_connecting().
  virtual void UpdateInterest() = 0;
  // Starts sending GetUnsentBytes(), which stays valid until HandleSent() is called.
  virtual void Send() = 0;
  // Ends all kernel activity on the descriptor, which is about to be closed.
  virtual void Detach() = 0;
  // Whether the kernel may still be reading GetUnsentBytes().
  virtual bool IsSendInFlight() const { return false; }
  // AwaitInput() for an open socket without TLS.
  virtual void SetMissingBytes(size_t /*missing_bytes*/) {}

  void HandleConnectResult();
  void HandleReceived(std::string_view bytes);
  void HandleEndOfInput();
  void HandleSent(size_t size);
  void HandleError(std::string_view operation, int error);

  std::string_view GetUnsentBytes() const { return std::string_view(sending_).substr(sent_size_); }
  // Its user may prepend it to the next bytes for HandleReceived(), and clear it.
  std::string& input() { return input_; }
  int descriptor() const { return descriptor_.get(); }
  bool is_connecting() const { return state_ == State::kConnecting; }
  bool is_open() const { return state_ == State::kOpen; }
  bool wants_input() const { return is_open() && is_started_ && !is_paused_ && !has_input_ended_; }

 private:
  enum class State { kResolving, kConnecting, kOpen, kClosed };

  void ScheduleFlush();
  void ScheduleDelivery();
  void DeliverBufferedInput();
  size_t CallDataHandler(std::string_view input);
  bool DecryptInput(std::string_view ciphertext);
  // Returns true, and schedules a later flush, if the pacer does not allow a send yet.
  bool DelaySend();
  void PrepareOutput();
  void RestoreDelayedAcks();
  void Close(Status reason);
  void CloseDescriptor();
  void ReportClose();

  EventLoop& loop_;
  SocketDriver& driver_;
  std::string peer_address_;
  int64_t connect_start_time_us_ = 0;
  int64_t connect_duration_us_ = 0;
  FileDescriptor descriptor_;
  State state_ = State::kResolving;
  Connection::Handlers handlers_;
  Status close_reason_;

  std::string input_;    // Received and not consumed.
  std::string output_;   // Appended by the owner.
  std::string sending_;  // As it goes on the wire; its first sent_size_ bytes have been sent.
  size_t sent_size_ = 0;
  SendPacer pacer_;
  bool delays_acks_ = false;
  int64_t last_transfer_time_us_ = 0;  // Of a send or a receive, if `delays_acks_`.
  Timer send_timer_{loop_};
  std::unique_ptr<TlsSession> tls_;
  std::string output_before_tls_;
  bool is_input_encrypted_ = false;  // input_ was received before StartTls(), and is ciphertext.

  bool is_started_ = false;
  bool is_paused_ = false;
  bool is_abandoned_ = false;
  bool is_in_handler_ = false;
  bool is_sending_ = false;
  bool is_flush_scheduled_ = false;
  bool is_delivery_scheduled_ = false;
  bool has_input_ended_ = false;
  bool is_half_closed_ = false;  // on_end_of_input has run.
};

}  // namespace kintsugi
