#include "coordinator/execution/worker_connection.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <utility>

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kMinBackoffUs = 10 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxBackoffUs = 100 * kMicrosecondsPerMillisecond;
constexpr size_t kMaxRetainedBufferBytes = 64 << 10;
constexpr uint8_t kLengthDelimitedWireType = 2;
constexpr uint8_t kRequestsTag =
    rpc::RequestBatch::kRequestsFieldNumber << 3 | kLengthDelimitedWireType;

}  // namespace

void WorkerConnection::Open(EventLoop& loop, const rpc::Credentials& credentials,
                            const WorkerEndpoint& endpoint, uint64_t connection_sequence,
                            rpc::Channel::Handlers handlers) {
  incarnation_ = endpoint.incarnation;
  connection_sequence_ = connection_sequence;
  last_receive_time_us_ = 0;
  silent_tick_count_ = 0;
  is_confirmation_overdue = false;
  channel_ = rpc::Channel::Connect(loop, credentials, endpoint.address, endpoint.name,
                                   rpc::Service::kData, std::move(handlers));
}

void WorkerConnection::Close(int64_t now_us) {
  backoff_us_ = channel_->was_opened() ? kMinBackoffUs
                                       : std::clamp(2 * backoff_us_, kMinBackoffUs, kMaxBackoffUs);
  next_open_time_us_ = now_us + backoff_us_;
  channel_.reset();
  std::string().swap(encoded_requests_);
  control_fields_.Clear();
}

void WorkerConnection::AppendRequest(const rpc::Request& request,
                                     std::string_view serialized_fields) {
  using google::protobuf::io::CodedOutputStream;
  ping_backoff_tick_count_ = 0;
  silent_tick_count_ = std::max(silent_tick_count_, 0);
  const auto size = static_cast<uint32_t>(request.ByteSizeLong() + serialized_fields.size());
  const size_t offset = encoded_requests_.size();
  encoded_requests_.resize(offset + 1 + CodedOutputStream::VarintSize32(size) +
                           request.GetCachedSize());
  auto* output = reinterpret_cast<uint8_t*>(encoded_requests_.data() + offset);
  *output++ = kRequestsTag;
  request.SerializeWithCachedSizesToArray(CodedOutputStream::WriteVarint32ToArray(size, output));
  encoded_requests_.append(serialized_fields);
}

void WorkerConnection::SendBatch(uint32_t origin, uint64_t sequence_floor) {
  channel_->SetSendInterval(control_fields_.send_interval_us(), PacingRole::kRequester);
  control_fields_.set_origin(origin);
  control_fields_.set_connection_sequence(connection_sequence_);
  control_fields_.set_sequence_floor(sequence_floor);
  control_fields_.AppendToString(&encoded_requests_);
  control_fields_.Clear();
  channel_->SendSerialized(encoded_requests_);
  receive_time_at_send_us_ = last_receive_time_us();
  encoded_requests_.clear();
  if (encoded_requests_.capacity() > kMaxRetainedBufferBytes) std::string().swap(encoded_requests_);
}

int WorkerConnection::CountSilentTick(int grace_tick_count) {
  const int64_t receive_time_us = channel_->last_receive_time_us();
  if (receive_time_us != last_receive_time_us_) {
    remaining_grace_tick_count_ = grace_tick_count;
  } else if (remaining_grace_tick_count_ > 0) {
    --remaining_grace_tick_count_;
    return 0;
  }
  silent_tick_count_ =
      receive_time_us == last_receive_time_us_ ? silent_tick_count_ + 1 : -ping_backoff_tick_count_;
  last_receive_time_us_ = receive_time_us;
  return std::max(silent_tick_count_, 0);
}

void WorkerConnection::RequestPing(int max_backoff_tick_count) {
  control_fields_.set_is_ping(true);
  ping_backoff_tick_count_ = std::min(2 * ping_backoff_tick_count_ + 2, max_backoff_tick_count);
}

}  // namespace kintsugi::coordinator
