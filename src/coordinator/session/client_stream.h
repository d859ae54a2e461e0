#pragma once

#include <algorithm>
#include <coroutine>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "common/function.h"
#include "common/memory_account.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/connection.h"
#include "io/future.h"
#include "io/working_set.h"
#include "pgwire/client_messages.h"

namespace kintsugi::coordinator {

class LoopContext;
class OutputSpool;

// A client's socket as one coroutine uses it: framed input and buffered output, both bounded.
class ClientStream {
 public:
  enum class Phase { kStartup, kAuthentication, kSession };
  static constexpr size_t kMaxRetainedTextBytes = 4096;

  class InputAwaiter {
   public:
    explicit InputAwaiter(ClientStream& stream) : stream_(stream) {}
    InputAwaiter(const InputAwaiter&) = delete;
    ~InputAwaiter() { stream_.input_waiter_ = nullptr; }

    bool await_ready() const { return !stream_.incoming_.empty(); }
    void await_suspend(std::coroutine_handle<> waiter) {
      stream_.input_waiter_ = waiter;
      stream_.ScheduleEndCheck();
      if (stream_.input_.empty()) stream_.ShrinkBuffers();
    }
    void await_resume() const {}

   private:
    ClientStream& stream_;
  };

  // `on_close` runs when the client disconnects, and may destroy the stream. A client that has
  // only stopped sending first gets the replies to all its messages.
  ClientStream(LoopContext& context, std::unique_ptr<Connection> connection, Callback on_close);
  ~ClientStream();

  void set_phase(Phase phase) { phase_ = phase; }
  Connection& connection() { return *connection_; }
  // The memory of the stream's user, which is prefetched when input arrives.
  WorkingSet& working_set() { return working_set_; }
  // Leaves only the stream's own memory in the working set.
  void ResetWorkingSet();

  // A migrating session takes these to a new stream. The old one is unusable afterwards.
  std::string GetUnreadInput() const { return input_.substr(offset_) + incoming_; }
  std::unique_ptr<Connection> ReleaseConnection() { return std::move(connection_); }
  void ResumeSession(std::string unread_input) {
    phase_ = Phase::kSession;
    input_ = std::move(unread_input);
  }

  // Returns the next frame without consuming it; its size is 0 if it has not arrived. A frame stays
  // valid until the next PeekFrame() or ReadFrame(). After an error the stream is unusable.
  Status PeekFrame(pgwire::Frame& frame);
  void ConsumeFrame(const pgwire::Frame& frame) { offset_ += frame.size; }
  // Waits for more bytes. The waiter resumes inside the socket's callback.
  InputAwaiter WaitForInput() { return InputAwaiter(*this); }
  // Waits for the next frame and consumes it. `cancellation` may be null.
  Task<Result<pgwire::Frame>> ReadFrame(Cancellation* cancellation);
  // Requires that PeekFrame() has failed with 54000 or 53200. Drops that message as it arrives,
  // which makes the stream usable again, and returns its type, or nullopt if the client stops.
  Task<std::optional<char>> SkipOversizedFrame();
  bool HasUnreadInput() const { return offset_ < input_.size() || !incoming_.empty(); }
  // Keeps the start of `text`, a part of the current frame, until the next call. Usually that
  // copies nothing, because the stream keeps the whole buffer and reads into another.
  void RetainText(std::string_view text) {
    retained_offset_ = static_cast<size_t>(text.data() - input_.data());
    retained_size_ = std::min(text.size(), kMaxRetainedTextBytes);
    is_retained_text_in_input_ = true;
  }
  void RetainCopy(std::string_view text);
  std::string_view GetRetainedText() const;

  // Output is held back until Flush(), so that the replies to Bind, Execute and Sync share a
  // packet.
  std::string& output() { return output_; }
  void Flush();
  // Flush() at the end of a reply. If the loop is batching and the client has pipelined another
  // request, the reply waits a bounded time for the next one, to share its packet.
  void FlushReply();
  void FlushIfLarge() {
    if (output_.size() >= kFlushBytes) Flush();
  }
  // Flushes, and sends `message` without copying it. Ends once the socket has begun to send it.
  Task<Status> SendLargeMessage(std::string message, Cancellation* cancellation);
  // Charges `size_bytes` to the node until all output has been sent. Fails with 53200.
  Status ReserveOutput(size_t size_bytes) { return output_charge_.Resize(size_bytes); }
  bool IsOutputFull() const {
    return spool_ ? IsSpoolFull() : connection_->GetPendingOutputSize() >= kMaxPendingBytes;
  }
  bool HasPendingOutput() const { return spool_ || connection_->GetPendingOutputSize() != 0; }
  Task<Status> WaitUntilWritable(Cancellation* cancellation);

 private:
  static constexpr size_t kFlushBytes = size_t{64} << 10;
  static constexpr size_t kMaxPendingBytes = size_t{512} << 10;

  size_t ReceiveData(std::string_view data);
  bool IsWaitingForInput() const { return input_waiter_ || input_signal_; }
  void ReportClose();
  void ResumeReading();
  void MoveRetainedText();
  // Frees what an idle session does not need.
  void ShrinkBuffers();
  void ScheduleEndCheck() {
    if (has_input_ended_) end_timer_.Start(0, [this] { CheckEnd(0); });
  }
  // Closes a stream whose input has ended, once it has nothing left to do. Also runs while reading
  // is paused, which hides the end.
  void CheckEnd(int64_t waited_us);
  void SendDelayedReplies();
  // Takes `bytes` and returns true if they must wait in the spool.
  bool AppendToSpool(std::string& bytes);
  bool IsSpoolFull() const;
  void HandleOutputProgress();
  Status DecodeFrame(pgwire::Frame& frame) const;
  // Sizes `input_` for the message at its start, and charges that to the node. Fails with 53200.
  Status ReserveInput();

  LoopContext& context_;
  EventLoop& loop_;
  Phase phase_ = Phase::kStartup;
  // Frames point into `input_`, so bytes that arrive meanwhile collect in `incoming_`.
  std::string input_;
  size_t offset_ = 0;
  std::string incoming_;
  NodeMemoryCharge input_charge_;
  NodeMemoryCharge output_charge_;
  std::string retained_input_;
  size_t retained_offset_ = 0;
  size_t retained_size_ = 0;
  bool is_retained_text_in_input_ = false;  // Otherwise it is in `retained_input_`.
  bool is_reading_paused_ = false;
  bool has_input_ended_ = false;
  std::string output_;
  std::string delayed_replies_;  // They precede `output_`.
  Timer reply_timer_;
  std::coroutine_handle<> input_waiter_;
  std::optional<Promise<>> input_signal_;
  std::optional<Promise<>> drain_signal_;
  Callback on_close_;
  Timer end_timer_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<OutputSpool> spool_;  // Follows the connection's output. Null if it is empty.
  WorkingSet working_set_;
};

}  // namespace kintsugi::coordinator
