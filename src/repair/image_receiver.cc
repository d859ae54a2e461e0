#include "repair/image_receiver.h"

#include "repair/chunk_codec.h"

namespace kintsugi::repair {
namespace {

// Bounds the dirty data that a sync of the statement log may have to wait for.
constexpr uint64_t kSyncIntervalBytes = 4 << 20;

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
    if (const Status status = AppendChunk(payload); !status.ok()) return Reply(status);
  }
  is_request_waiting_ = true;
  Advance();
}

Status ImageReceiver::AppendChunk(std::string_view payload) {
  if (request_.repair_id() != opened_repair_id_) {
    return MakeError(sqlstate::kProtocolViolation, "a chunk of repair {} precedes its OPEN request",
                     request_.repair_id());
  }
  std::unique_ptr<storage::ImageWriter>& image = *image_;
  if (!image) {
    ASSIGN_OR_RETURN(image, directory_->CreateImageWriter());
  }
  if (request_.offset() != image->size_bytes()) {
    return MakeError(sqlstate::kProtocolViolation, "a chunk has offset {}, expected {}",
                     request_.offset(), image->size_bytes());
  }
  unsynced_bytes_ += request_.size_bytes();
  if (!request_.is_compressed()) return image->Append(payload);
  ASSIGN_OR_RETURN(const std::string pages, DecompressChunk(payload, request_.size_bytes()));
  return image->Append(pages);
}

void ImageReceiver::Advance() {
  if (!is_syncing_ && unsynced_bytes_ >= kSyncIntervalBytes) StartSync();
  const bool is_chunk = request_.kind() == rpc::CopyRequest::CHUNK;
  // A failed sync is reported only once, so an installation must know the result of each.
  const bool must_wait = is_chunk ? unsynced_bytes_ >= kSyncIntervalBytes : is_syncing_;
  if (must_wait || !std::exchange(is_request_waiting_, false)) return;
  if (is_chunk) {
    return pacer_.Acquire(Direction::kReceive, request_.size_bytes(),
                          lifetime_.Guard([this] { Reply({}); }));
  }
  handlers_.on_request(request_, std::move(*image_));
}

void ImageReceiver::StartSync() {
  is_syncing_ = true;
  auto status = std::make_shared<Status>();
  const uint64_t size_bytes = std::exchange(unsynced_bytes_, 0);
  auto sync = [image = image_, status, offset = (*image_)->size_bytes() - size_bytes, size_bytes,
               should_cache = request_.should_cache()] {
    *status = (*image)->Sync();
    if (!should_cache) (*image)->DropFromCache(offset, size_bytes);
  };
  loop_.RunInBackground(Lane::kBulk, sync, lifetime_.Guard([this, status] {
    is_syncing_ = false;
    status->ok() ? Advance() : Reply(*status);
  }));
}

void ImageReceiver::Finish() {
  lifetime_.Reset();
  channel_ = nullptr;
  handlers_.on_finish();
}

}  // namespace kintsugi::repair
