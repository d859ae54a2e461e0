#include "coordinator/session/client_stream.h"

#include <algorithm>
#include <utility>

#include "coordinator/execution/loop_context.h"
#include "coordinator/session/output_spool.h"
#include "pgwire/bytes.h"
#include "pgwire/server_messages.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxIncomingBytes = size_t{256} << 10;
constexpr size_t kMaxRetainedBytes = size_t{1} << 20;
// While a session waits for its next request.
constexpr size_t kMaxIdleBufferBytes = size_t{32} << 10;
constexpr size_t kHeaderBytes = 5;
// A request takes about ten batch intervals, so several replies can share a packet.
constexpr int64_t kReplyDelayIntervalCount = 80;
constexpr int64_t kMaxReplyDelayUs = 30 * kMicrosecondsPerMillisecond;
constexpr int64_t kMinProbeIntervalUs = 10 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxProbeIntervalUs = kMicrosecondsPerSecond;
constexpr int64_t kPausedProbeDelayUs = 250 * kMicrosecondsPerMillisecond;
// While statements have over this share of the node's memory, large output waits in files.
constexpr int64_t kSpoolingMemoryDivisor = 4;
constexpr int64_t kSkipTimeoutUs = 5 * kMicrosecondsPerSecond;

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedBytes) buffer.shrink_to_fit();
}

void SetSignal(std::optional<Promise<>>& signal) {
  if (signal) std::exchange(signal, std::nullopt)->Set();
}

}  // namespace

ClientStream::ClientStream(LoopContext& context, std::unique_ptr<Connection> connection,
                           Callback on_close)
    : context_(context),
      loop_(context.loop()),
      reply_timer_(loop_),
      on_close_(std::move(on_close)),
      end_timer_(loop_),
      connection_(std::move(connection)) {
  connection_->Start({
      .on_data = [this](std::string_view data) { return ReceiveData(data); },
      .on_close = [this](const Status&) { ReportClose(); },
      .on_drained =
          [this] {
            if (spool_) spool_->SendNextBytes();
            HandleOutputProgress();
          },
      .on_end_of_input =
          [this] {
            has_input_ended_ = true;
            ScheduleEndCheck();
          },
  });
}

ClientStream::~ClientStream() = default;

void ClientStream::HandleOutputProgress() {
  if (spool_ && spool_->is_empty()) spool_ = nullptr;
  if (!spool_) {
    if (output_.empty()) output_charge_.Release();
  } else if (spool_->memory_bytes() < OutputSpool::kMinSpilledBytes) {
    // A statement that waits for the client still has the row in its shard's response.
    std::ignore = output_charge_.Resize(IsWaitingForInput() ? 0 : spool_->last_spilled_bytes());
  }
  SetSignal(drain_signal_);
  if (IsWaitingForInput()) ScheduleEndCheck();
}

bool ClientStream::AppendToSpool(std::string& bytes) {
  if (!spool_) {
    if (bytes.size() < OutputSpool::kMinSpilledBytes ||
        GetStatementMemoryBytes() <= GetNodeMemoryLimitBytes() / kSpoolingMemoryDivisor) {
      return false;
    }
    spool_ = std::make_unique<OutputSpool>(context_, *connection_, [this](const Status& status) {
      // The client may have the start of a message, so no error can follow.
      status.ok() ? HandleOutputProgress() : ReportClose();
    });
  }
  spool_->Append(std::exchange(bytes, {}));
  return true;
}

bool ClientStream::IsSpoolFull() const { return spool_->IsFull(kMaxPendingBytes); }

void ClientStream::ReportClose() {
  if (on_close_) std::exchange(on_close_, nullptr)();
}

void ClientStream::CheckEnd(int64_t waited_us) {
  if (phase_ != Phase::kSession) return ReportClose();
  if (IsWaitingForInput()) {
    Flush();
    if (!HasPendingOutput()) ReportClose();
    return;
  }
  // Only output tells a half-close from a close, which must cancel the running statement: a closed
  // socket answers it with a reset. The protocol allows this message at any time.
  if (waited_us > 0 && !HasPendingOutput()) {
    pgwire::AppendParameterStatus("server_encoding", "UTF8", connection_->GetOutputBuffer());
  }
  const int64_t delay_us = std::clamp(2 * waited_us, kMinProbeIntervalUs, kMaxProbeIntervalUs);
  end_timer_.Start(delay_us, [this, delay_us] { CheckEnd(delay_us); });
}

void ClientStream::ResetWorkingSet() {
  working_set_.Clear();
  working_set_.AddRange(this, sizeof(*this) - sizeof(working_set_));
  for (const std::string* buffer : {&input_, &incoming_, &output_, &delayed_replies_}) {
    working_set_.AddBuffer(*buffer);
  }
  connection_->AddToWorkingSet(working_set_);
}

size_t ClientStream::ReceiveData(std::string_view data) {
  if (input_waiter_) working_set_.Prefetch();
  incoming_.append(data);
  if (incoming_.size() >= kMaxIncomingBytes) {
    is_reading_paused_ = true;
    connection_->PauseReading();
    if (phase_ == Phase::kSession) {
      end_timer_.Start(kPausedProbeDelayUs, [this] { CheckEnd(kPausedProbeDelayUs); });
    }
  }
  SetSignal(input_signal_);
  if (input_waiter_) std::exchange(input_waiter_, nullptr).resume();
  return data.size();
}

void ClientStream::ResumeReading() {
  if (!std::exchange(is_reading_paused_, false)) return;
  if (!has_input_ended_) end_timer_.Cancel();
  connection_->ResumeReading();
}

Task<std::optional<char>> ClientStream::SkipOversizedFrame() {
  if (is_retained_text_in_input_) MoveRetainedText();
  const char type = input_[offset_];
  size_t remaining_bytes = 1 + static_cast<size_t>(pgwire::LoadInt32(&input_[offset_ + 1]));
  while (remaining_bytes > input_.size() - offset_) {
    remaining_bytes -= input_.size() - offset_;
    input_.clear();
    offset_ = 0;
    if (incoming_.empty()) {
      const Promise<> signal = input_signal_.emplace(loop_);
      std::ignore = co_await WaitForSignal(signal, nullptr, kSkipTimeoutUs);
      if (incoming_.empty()) co_return std::nullopt;
    }
    input_.swap(incoming_);
    ResumeReading();
  }
  offset_ += remaining_bytes;
  co_return type;
}

Status ClientStream::DecodeFrame(pgwire::Frame& frame) const {
  const std::string_view unread(input_.data() + offset_, input_.size() - offset_);
  if (phase_ == Phase::kStartup) return pgwire::ReadStartupFrame(unread, frame);
  const bool is_trusted = phase_ == Phase::kSession;
  return pgwire::ReadFrame(
      unread, is_trusted ? pgwire::kMaxMessageBytes : pgwire::kMaxStartupMessageBytes, frame);
}

void ClientStream::RetainCopy(std::string_view text) {
  retained_input_.assign(text);
  retained_offset_ = 0;
  retained_size_ = text.size();
  is_retained_text_in_input_ = false;
}

std::string_view ClientStream::GetRetainedText() const {
  return std::string_view(is_retained_text_in_input_ ? input_ : retained_input_)
      .substr(retained_offset_, retained_size_);
}

void ClientStream::MoveRetainedText() {
  if (offset_ < input_.size() || input_.capacity() > kMaxIncomingBytes) {
    return RetainCopy(GetRetainedText());
  }
  retained_input_.swap(input_);
  is_retained_text_in_input_ = false;
  input_.clear();
  offset_ = 0;
}

Status ClientStream::PeekFrame(pgwire::Frame& frame) {
  RETURN_IF_ERROR(DecodeFrame(frame));
  if (frame.size > 0) return {};
  if (is_retained_text_in_input_) MoveRetainedText();
  if (offset_ == input_.size()) {
    ClearBuffer(input_);
    input_.swap(incoming_);
  } else {
    input_.erase(0, offset_);
    input_.append(incoming_);
    incoming_.clear();
  }
  offset_ = 0;
  ResumeReading();
  RETURN_IF_ERROR(DecodeFrame(frame));
  if (frame.size > 0 && input_charge_.is_empty()) return {};
  frame.size = 0;
  RETURN_IF_ERROR(ReserveInput());
  return DecodeFrame(frame);
}

Status ClientStream::ReserveInput() {
  const bool has_header = phase_ == Phase::kSession && input_.size() >= kHeaderBytes;
  const size_t message_bytes = has_header ? static_cast<size_t>(pgwire::LoadInt32(&input_[1])) : 0;
  // The session copies a query's text or parameters, and serializes them for a shard.
  constexpr size_t kCopyCount = 3;
  const bool is_large = message_bytes > kMaxIncomingBytes;
  RETURN_IF_ERROR(input_charge_.Resize(is_large ? kCopyCount * message_bytes : 0));
  if (input_.capacity() > 2 * (std::max(message_bytes, input_.size()) + kMaxRetainedBytes)) {
    input_.shrink_to_fit();
  }
  if (is_large) input_.reserve(message_bytes + 2 * kMaxIncomingBytes);
  return {};
}

void ClientStream::ShrinkBuffers() {
  for (std::string* buffer : {&input_, &incoming_, &output_}) {
    if (buffer->capacity() > kMaxIdleBufferBytes && buffer->empty()) buffer->shrink_to_fit();
  }
  if (output_charge_.is_empty()) return;
  if (spool_ ? spool_->memory_bytes() < OutputSpool::kMinSpilledBytes : !HasPendingOutput())
    output_charge_.Release();
}

Task<Result<pgwire::Frame>> ClientStream::ReadFrame(Cancellation* cancellation) {
  while (true) {
    pgwire::Frame frame;
    CO_RETURN_IF_ERROR(PeekFrame(frame));
    if (frame.size > 0) {
      ConsumeFrame(frame);
      co_return frame;
    }
    const Promise<> signal = input_signal_.emplace(loop_);
    ScheduleEndCheck();
    CO_RETURN_IF_ERROR(co_await WaitForSignal(signal, cancellation));
  }
}

void ClientStream::FlushReply() {
  const int64_t delay_us =
      std::min(loop_.GetBatchIntervalUs() * kReplyDelayIntervalCount, kMaxReplyDelayUs);
  if (delay_us == 0 || !HasUnreadInput() ||
      delayed_replies_.size() + output_.size() >= kFlushBytes) {
    return Flush();
  }
  if (delayed_replies_.empty()) reply_timer_.Start(delay_us, [this] { SendDelayedReplies(); });
  delayed_replies_.append(output_);
  output_.clear();
}

void ClientStream::SendDelayedReplies() {
  reply_timer_.Cancel();
  if (!AppendToSpool(delayed_replies_)) connection_->Write(delayed_replies_);
  delayed_replies_.clear();
}

void ClientStream::Flush() {
  if (!delayed_replies_.empty()) SendDelayedReplies();
  if (output_.empty() || AppendToSpool(output_)) return;
  connection_->Write(output_);
  ClearBuffer(output_);
}

Task<Status> ClientStream::SendLargeMessage(std::string message, Cancellation* cancellation) {
  Flush();
  CO_RETURN_IF_ERROR(co_await WaitUntilWritable(cancellation));
  if (AppendToSpool(message)) co_return Status();
  std::string& buffer = connection_->GetOutputBuffer();
  message.insert(0, buffer);
  buffer = std::move(message);
  // Appending to this buffer could double its size.
  co_await Sleep(loop_, 0);
  co_return Status();
}

Task<Status> ClientStream::WaitUntilWritable(Cancellation* cancellation) {
  while (IsOutputFull()) {
    const Promise<> signal = drain_signal_.emplace(loop_);
    CO_RETURN_IF_ERROR(co_await WaitForSignal(signal, cancellation));
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
