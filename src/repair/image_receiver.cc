#include "repair/image_receiver.h"

#include "common/probe.h"
#include "repair/chunk_codec.h"

namespace kintsugi::repair {
namespace {

constexpr uint64_t kWriteSizeBytes = kChunksPerBlock * kMaxChunkSizeBytes;
// Such an image may use the disk's reserve, because it may replace a larger file.
constexpr uint64_t kMaxSmallImageBytes = 4 << 20;

ImageReceiver::TransferKey GetTransferKey(const rpc::CopyRequest& request) {
  return {request.shard_id(), request.repair_id(), request.transfer_id()};
}

}  // namespace

std::strong_ordering ImageReceiver::TransferKey::operator<=>(const TransferKey& other) const {
  if (!KINTSUGI_SAFETY_RULE("resume_same_transfer")) return shard_id <=> other.shard_id;
  return std::tie(shard_id, repair_id, transfer_id) <=>
         std::tie(other.shard_id, other.repair_id, other.transfer_id);
}

ImageReceiver::ImageReceiver(Pacer& pacer, ResourceScheduler& resources,
                             std::shared_ptr<storage::ShardDirectory> directory,
                             std::shared_ptr<Registry> registry,
                             std::unique_ptr<rpc::Channel> channel, Handlers handlers)
    : pacer_(pacer),
      resources_(resources),
      directory_(std::move(directory)),
      registry_(std::move(registry)),
      link_(std::make_unique<Link>(Link{std::move(channel), this})),
      handlers_(std::move(handlers)) {
  Link* link = link_.get();
  link->channel->Start(
      {.on_message = [link](auto message,
                            auto payload) { link->receiver->HandleMessage(message, payload); },
       .on_close = [link](const Status& /*reason*/) { link->receiver->HandleClose(); }});
}

void ImageReceiver::Reply(const Status& status, rpc::CopyReply reply) {
  if (!link_ && !key_) return;
  is_request_unanswered_ = false;
  if (status.ok() && request_.kind() == rpc::CopyRequest::OPEN) {
    key_ = GetTransferKey(request_);
    (*registry_)[*key_] = this;
  } else if (status.ok() && request_.kind() == rpc::CopyRequest::INSTALL) {
    install_reply_ = reply;
  }
  SendReply(std::exchange(is_resume_waiting_, false) ? rpc::CopyRequest::RESUME : request_.kind(),
            status, std::move(reply));
  if (!status.ok()) Finish();
}

void ImageReceiver::SendReply(rpc::CopyRequest::Kind kind, const Status& status,
                              rpc::CopyReply reply) {
  if (!link_) return;
  reply.set_kind(kind);
  reply.set_received_bytes(received_bytes_);
  reply.set_wait_time_us(wait_time_us_);
  if (!status.ok()) reply.set_error(status.ToString());
  link_->channel->Send(reply);
  if (status.ok()) link_->channel->ResumeReading();
}

void ImageReceiver::HandleMessage(std::string_view message, std::string_view payload) {
  KINTSUGI_CHECK(!is_request_unanswered_);
  if (!rpc::ParseMessage(message, request_)) return Finish();
  link_->channel->PauseReading();
  is_request_unanswered_ = true;
  if (const Status status = CheckRequestOrder(); !status.ok()) return Reply(status);
  if (request_.kind() == rpc::CopyRequest::RESUME) return TransferLink();
  if (install_reply_) return Reply({}, *install_reply_);
  if (request_.kind() == rpc::CopyRequest::CHUNK) {
    chunk_time_us_ = pacer_.loop().GetMonotonicTimeUs();
    if (const Status status = BufferChunk(payload); !status.ok()) return Reply(status);
  }
  is_request_waiting_ = true;
  Advance();
}

void ImageReceiver::HandleClose() {
  link_ = nullptr;
  if (!key_) Finish();
}

Status ImageReceiver::CheckRequestOrder() const {
  const bool is_open = key_ && std::is_eq(*key_ <=> GetTransferKey(request_));
  bool is_valid = false;
  switch (request_.kind()) {
    case rpc::CopyRequest::OPEN:
    case rpc::CopyRequest::RESUME:
      is_valid = !key_;
      break;
    case rpc::CopyRequest::CHUNK:
      is_valid = is_open && !install_reply_;
      break;
    case rpc::CopyRequest::INSTALL:
      is_valid = is_open && request_.size_bytes() == received_bytes_;
      break;
    default:
      break;
  }
  if (is_valid) return {};
  return MakeError(sqlstate::kProtocolViolation,
                   "request kind {} of repair {} is out of order after {} bytes",
                   static_cast<int>(request_.kind()), request_.repair_id(), received_bytes_);
}

void ImageReceiver::TransferLink() {
  const auto found = registry_->find(GetTransferKey(request_));
  if (found == registry_->end()) {
    return Reply(MakeError(sqlstate::kObjectNotInPrerequisiteState,
                           "repair {} has no transfer {:016x} to resume", request_.repair_id(),
                           request_.transfer_id()));
  }
  found->second->AdoptLink(std::move(link_));
  Finish();
}

void ImageReceiver::AdoptLink(std::unique_ptr<Link> link) {
  link_ = std::move(link);
  link_->receiver = this;
  is_resume_waiting_ = is_request_unanswered_;
  if (!is_resume_waiting_) SendReply(rpc::CopyRequest::RESUME, {}, {});
}

Status ImageReceiver::BufferChunk(std::string_view payload) {
  const uint64_t size_bytes = request_.is_compressed() ? request_.size_bytes() : payload.size();
  if (request_.offset() != received_bytes_ || size_bytes % sizeof(AlignedBlock) != 0 ||
      size_bytes > kMaxChunkSizeBytes) {
    return MakeError(
        sqlstate::kProtocolViolation,
        "a chunk has {} bytes at offset {}, expected whole pages of at most {} bytes at offset {}",
        size_bytes, request_.offset(), kMaxChunkSizeBytes, received_bytes_);
  }
  Buffer& buffer = *filling_buffer_;
  buffer.resize(std::max(buffer.size(), (buffered_bytes_ + size_bytes) / sizeof(AlignedBlock)));
  const std::span<char> chunk = GetBytes(buffer).subspan(buffered_bytes_, size_bytes);
  if (request_.is_compressed()) {
    RETURN_IF_ERROR(DecompressChunk(payload, chunk));
  } else {
    payload.copy(chunk.data(), size_bytes);
  }
  buffered_bytes_ += size_bytes;
  received_bytes_ += size_bytes;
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
                          lifetime_.Guard([this] {
                            wait_time_us_ += pacer_.loop().GetMonotonicTimeUs() - chunk_time_us_;
                            Reply({});
                          }));
  }
  handlers_.on_request(request_, std::move(*image_));
}

void ImageReceiver::StartWrite() {
  is_writing_ = true;
  filling_buffer_.swap(writing_buffer_);
  const DiskCost cost = {1, static_cast<int64_t>(buffered_bytes_)};
  auto write = [directory = directory_, image = image_, buffer = writing_buffer_,
                size_bytes = std::exchange(buffered_bytes_, 0),
                should_cache = should_cache_]() -> Status {
    // The planner's check assumes that a returning placement needs no copy.
    const uint64_t image_bytes = size_bytes + (*image ? (*image)->size_bytes() : 0);
    storage::DiskBudget& budget = directory->pool()->disk_budget();
    budget.Refresh();
    RETURN_IF_ERROR(budget.CheckWrite(budget.GetAvailableBytes() - static_cast<int64_t>(size_bytes),
                                      /*enlarges_shard=*/image_bytes > kMaxSmallImageBytes));
    if (!*image) {
      ASSIGN_OR_RETURN(*image, directory->CreateImageWriter());
    }
    return (*image)->Append({reinterpret_cast<const char*>(buffer->data()), size_bytes},
                            should_cache);
  };
  auto status = std::make_shared<Status>();
  resources_.RunSlice(
      work_class_, cost, [write, status] { *status = write(); }, lifetime_.Guard([this, status] {
        is_writing_ = false;
        status->ok() ? Advance() : Reply(*status);
      }));
}

void ImageReceiver::Finish() {
  lifetime_.Reset();
  link_ = nullptr;
  Unregister();
  handlers_.on_finish();
}

void ImageReceiver::Unregister() {
  if (key_) registry_->erase(*key_);
  key_.reset();
}

}  // namespace kintsugi::repair
