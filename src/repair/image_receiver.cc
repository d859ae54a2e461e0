#include "repair/image_receiver.h"

#include <cstring>

#include "common/probe.h"
#include "repair/chunk_codec.h"
#include "repair/page_hashes.h"

namespace kintsugi::repair {
namespace {

using storage::kPageSize;

constexpr uint64_t kWriteSizeBytes = kChunksPerBlock * kMaxChunkSizeBytes;
// Such an image may use the disk's reserve, because it may replace a larger file.
constexpr uint64_t kMaxSmallImageBytes = 4 << 20;
constexpr int64_t kImageWaitIntervalUs = 10 * kMicrosecondsPerMillisecond;
constexpr int kMaxImageWaitCount = 100;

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
      handlers_(std::move(handlers)),
      image_wait_timer_(pacer.loop()) {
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
  if (kind == rpc::CopyRequest::RESUME) offered_blocks_.clear();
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
  } else if (request_.kind() == rpc::CopyRequest::OFFER) {
    offered_hashes_ = payload;
    if (const Status status = CheckOffer(); !status.ok()) return Reply(status);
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
    case rpc::CopyRequest::OFFER:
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
  const uint64_t omitted_bytes = CountOmittedBytes(request_.omitted_page_mask());
  const uint64_t size_bytes =
      request_.is_compressed() ? request_.size_bytes() : payload.size() + omitted_bytes;
  if (request_.offset() != received_bytes_ || size_bytes % sizeof(AlignedBlock) != 0 ||
      size_bytes > kMaxChunkSizeBytes ||
      request_.omitted_page_mask() >> (size_bytes / kPageSize) != 0) {
    return MakeError(
        sqlstate::kProtocolViolation,
        "a chunk has {} bytes at offset {}, expected whole pages of at most {} bytes at offset {}",
        size_bytes, request_.offset(), kMaxChunkSizeBytes, received_bytes_);
  }
  Buffer& buffer = *filling_buffer_;
  buffer.resize(std::max(buffer.size(), (buffered_bytes_ + size_bytes) / sizeof(AlignedBlock)));
  const std::span<char> chunk = GetBytes(buffer).subspan(buffered_bytes_, size_bytes);
  if (request_.is_compressed()) {
    RETURN_IF_ERROR(DecompressChunk(payload, chunk.first(size_bytes - omitted_bytes)));
  } else {
    payload.copy(chunk.data(), size_bytes);
  }
  if (omitted_bytes != 0) RETURN_IF_ERROR(InsertOmittedPages(chunk));
  for (size_t index = 0; index < size_bytes / kPageSize; ++index) {
    is_page_from_base_.push_back((request_.omitted_page_mask() >> index & 1) != 0);
  }
  buffered_bytes_ += size_bytes;
  received_bytes_ += size_bytes;
  std::erase_if(offered_blocks_, [this](const OfferedBlock& block) {
    return block.offset + GetBytes(*block.base_pages).size() <= received_bytes_;
  });
  should_cache_ = request_.should_cache();
  return {};
}

Status ImageReceiver::InsertOmittedPages(std::span<char> chunk) {
  const OfferedBlock* block = offered_blocks_.empty() ? nullptr : &offered_blocks_.front();
  if (block == nullptr || received_bytes_ < block->offset ||
      received_bytes_ + chunk.size() > block->offset + GetBytes(*block->base_pages).size()) {
    return MakeError(sqlstate::kProtocolViolation,
                     "the chunk at offset {} omits pages that were not offered", received_bytes_);
  }
  const std::span<char> base =
      GetBytes(*block->base_pages).subspan(received_bytes_ - block->offset);
  size_t payload_offset = chunk.size() - CountOmittedBytes(request_.omitted_page_mask());
  for (size_t offset = chunk.size(); offset > payload_offset;) {
    offset -= kPageSize;
    const bool is_omitted = (request_.omitted_page_mask() >> (offset / kPageSize) & 1) != 0;
    if (!is_omitted) payload_offset -= kPageSize;
    std::memcpy(&chunk[offset], is_omitted ? &base[offset] : &chunk[payload_offset], kPageSize);
  }
  return {};
}

Status ImageReceiver::CheckOffer() const {
  if (request_.offset() >= received_bytes_ && request_.offset() % kPageSize == 0 &&
      request_.offset() - received_bytes_ <= kMaxOfferedBlockCount * kWriteSizeBytes &&
      offered_hashes_.size() / kPageHashSizeBytes <= kWriteSizeBytes / kPageSize &&
      std::ssize(offered_blocks_) < kMaxOfferedBlockCount) {
    return {};
  }
  return MakeError(
      sqlstate::kProtocolViolation,
      "an offer with {} bytes of hashes at offset {} is invalid after {} bytes and {} offers",
      offered_hashes_.size(), request_.offset(), received_bytes_, offered_blocks_.size());
}

void ImageReceiver::AnswerOffer() {
  const OfferedBlock block = {
      request_.offset(), std::make_shared<Buffer>(offered_hashes_.size() / kPageHashSizeBytes)};
  auto hashes = std::make_shared<std::string>();
  auto read_base = [block, hashes, seed = request_.transfer_id()](storage::ImageWriter& image) {
    const std::span<char> pages = GetBytes(*block.base_pages);
    image.ReadBasePages(block.offset, pages);
    *hashes = HashPages({pages.data(), pages.size()}, seed);
    return Status();
  };
  RunImageJob(GetBytes(*block.base_pages).size(), read_base, [this, block, hashes] {
    offered_blocks_.push_back(block);
    rpc::CopyReply reply;
    for (size_t offset = 0; offset < hashes->size(); offset += kPageHashSizeBytes) {
      reply.add_has_page(
          std::memcmp(&(*hashes)[offset], &offered_hashes_[offset], kPageHashSizeBytes) == 0);
    }
    Reply({}, std::move(reply));
  });
}

void ImageReceiver::Advance() {
  const bool is_chunk = request_.kind() == rpc::CopyRequest::CHUNK;
  const bool is_offer = request_.kind() == rpc::CopyRequest::OFFER;
  if (!is_image_busy_ && buffered_bytes_ >= (is_chunk || is_offer ? kWriteSizeBytes : 1)) {
    StartWrite();
  }
  const bool must_wait = is_chunk ? buffered_bytes_ >= kWriteSizeBytes : is_image_busy_;
  if (must_wait || !std::exchange(is_request_waiting_, false)) return;
  if (is_offer) return AnswerOffer();
  if (is_chunk) {
    const auto acknowledge = [this] {
      wait_time_us_ += pacer_.loop().GetMonotonicTimeUs() - chunk_time_us_;
      Reply({});
    };
    if (!pacer_.has_limit()) return acknowledge();
    return pacer_.Acquire(Direction::kReceive, /*rank=*/0,
                          request_.size_bytes() - CountOmittedBytes(request_.omitted_page_mask()),
                          lifetime_.Guard(acknowledge));
  }
  handlers_.on_request(request_, std::move(*image_));
}

void ImageReceiver::StartWrite() {
  filling_buffer_.swap(writing_buffer_);
  const uint64_t size_bytes = std::exchange(buffered_bytes_, 0);
  auto write = [pool = directory_->pool(), buffer = writing_buffer_, size_bytes,
                is_from_base = std::exchange(is_page_from_base_, {}),
                should_cache = should_cache_](storage::ImageWriter& image) -> Status {
    // The planner's check assumes that a returning placement needs no copy.
    storage::DiskBudget& budget = pool->disk_budget();
    budget.Refresh();
    RETURN_IF_ERROR(budget.CheckWrite(
        budget.GetAvailableBytes() - static_cast<int64_t>(size_bytes),
        /*enlarges_shard=*/image.size_bytes() + size_bytes > kMaxSmallImageBytes));
    return image.Append({GetBytes(*buffer).data(), size_bytes}, should_cache, is_from_base);
  };
  RunImageJob(size_bytes, std::move(write), [this] { Advance(); });
}

void ImageReceiver::RunImageJob(uint64_t size_bytes, Function<Status(storage::ImageWriter&)> work,
                                Callback done) {
  KINTSUGI_CHECK(!is_image_busy_);
  is_image_busy_ = true;
  // An abandoned transfer releases the shard's partial image when it notices its end.
  if (!*image_ && ++image_wait_count_ <= kMaxImageWaitCount &&
      directory_->partial_images().IsAcquired(request_.shard_id())) {
    return image_wait_timer_.Start(kImageWaitIntervalUs,
                                   lifetime_.Guard([this, size_bytes, work = std::move(work),
                                                    done = std::move(done)]() mutable {
                                     is_image_busy_ = false;
                                     RunImageJob(size_bytes, std::move(work), std::move(done));
                                   }));
  }
  auto run = [directory = directory_, image = image_, shard_id = request_.shard_id(),
              work = std::move(work)]() mutable -> Status {
    if (!*image) {
      ASSIGN_OR_RETURN(*image, directory->CreateImageWriter(shard_id));
    }
    return work(**image);
  };
  auto status = std::make_shared<Status>();
  resources_.RunSlice(
      work_class_, {1, static_cast<int64_t>(size_bytes)},
      [run = std::move(run), status]() mutable { *status = run(); },
      lifetime_.Guard([this, status, done = std::move(done)]() mutable {
        is_image_busy_ = false;
        status->ok() ? done() : Reply(*status);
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
