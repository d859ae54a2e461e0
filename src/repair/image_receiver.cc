#include "repair/image_receiver.h"

#include "repair/chunk_codec.h"

namespace kintsugi::repair {
namespace {

constexpr uint64_t kWriteSizeBytes = 1 << 20;

}  // namespace

ImageReceiver::ImageReceiver(EventLoop& loop, Pacer& pacer,
                             std::shared_ptr<storage::ShardDirectory> directory,
                             std::unique_ptr<rpc::Channel> channel, Handlers handlers)
    : loop_(loop),
      pacer_(pacer),
      directory_(std::move(directory)),
      channel_(std::move(channel)),
      handlers_(std::move(handlers)) {
  channel_->Start(
      {.on_message = [this](auto message, auto payload) { HandleMessage(message, payload); },
       .on_close = [this](const Status& /*reason*/) { Finish(); }});
}

void ImageReceiver::Reply(const Status& status, rpc::CopyReply reply) {
  if (!channel_) return;
  reply.set_kind(request_.kind());
  if (!status.ok()) reply.set_error(status.ToString());
  channel_->Send(reply);
  if (!status.ok()) return Finish();
  if (request_.kind() == rpc::CopyRequest::OPEN) opened_repair_id_ = request_.repair_id();
  channel_->ResumeReading();
}

void ImageReceiver::HandleMessage(std::string_view message, std::string_view payload) {
  if (!rpc::ParseMessage(message, request_)) return Finish();
  channel_->PauseReading();
  if (request_.kind() == rpc::CopyRequest::CHUNK) {
    if (const Status status = BufferChunk(payload); !status.ok()) return Reply(status);
  }
  is_request_waiting_ = true;
  Advance();
}

Status ImageReceiver::BufferChunk(std::string_view payload) {
  if (request_.repair_id() != opened_repair_id_) {
    return MakeError(sqlstate::kProtocolViolation, "a chunk of repair {} precedes its OPEN request",
                     request_.repair_id());
  }
  std::string decompressed;
  if (request_.is_compressed()) {
    ASSIGN_OR_RETURN(decompressed, DecompressChunk(payload, request_.size_bytes()));
    payload = decompressed;
  }
  if (request_.offset() != received_bytes_ || payload.size() % sizeof(AlignedBlock) != 0) {
    return MakeError(sqlstate::kProtocolViolation,
                     "a chunk has {} bytes at offset {}, expected whole pages at offset {}",
                     payload.size(), request_.offset(), received_bytes_);
  }
  Buffer& buffer = *filling_buffer_;
  buffer.resize(std::max(buffer.size(), (buffered_bytes_ + payload.size()) / sizeof(AlignedBlock)));
  payload.copy(reinterpret_cast<char*>(buffer.data()) + buffered_bytes_, payload.size());
  buffered_bytes_ += payload.size();
  received_bytes_ += payload.size();
  should_cache_ = request_.should_cache();
  return {};
}

void ImageReceiver::Advance() {
  const bool is_chunk = request_.kind() == rpc::CopyRequest::CHUNK;
  if (!is_writing_ && buffered_bytes_ >= (is_chunk ? kWriteSizeBytes : 1)) StartWrite();
  const bool must_wait = is_chunk ? buffered_bytes_ >= kWriteSizeBytes : is_writing_;
  if (must_wait || !std::exchange(is_request_waiting_, false)) return;
  if (is_chunk) {
    return pacer_.Acquire(Direction::kReceive, /*rank=*/0, request_.size_bytes(),
                          lifetime_.Guard([this] { Reply({}); }));
  }
  handlers_.on_request(request_, std::move(*image_));
}

void ImageReceiver::StartWrite() {
  is_writing_ = true;
  filling_buffer_.swap(writing_buffer_);
  auto write = [directory = directory_, image = image_, buffer = writing_buffer_,
                size_bytes = std::exchange(buffered_bytes_, 0),
                should_cache = should_cache_]() -> Status {
    if (!*image) {
      ASSIGN_OR_RETURN(*image, directory->CreateImageWriter());
    }
    return (*image)->Append({reinterpret_cast<const char*>(buffer->data()), size_bytes},
                            should_cache);
  };
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      Lane::kBulk, [write, status] { *status = write(); }, lifetime_.Guard([this, status] {
        is_writing_ = false;
        status->ok() ? Advance() : Reply(*status);
      }));
}

void ImageReceiver::Finish() {
  lifetime_.Reset();
  channel_ = nullptr;
  handlers_.on_finish();
}

}  // namespace kintsugi::repair
