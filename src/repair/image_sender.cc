#include "repair/image_sender.h"

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "repair/page_hashes.h"

namespace kintsugi::repair {
namespace {

// Caching this much of an image costs about as much as replaying one entry on uncached pages.
constexpr uint64_t kCachedBytesPerEntry = 512 << 10;
// After a partition, a new connection works long before TCP retransmits on the old one.
constexpr int64_t kStallTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr int64_t kReconnectDelayUs = 100 * kMicrosecondsPerMillisecond;
// A smaller base is not worth a round trip.
const ShrinkableLimit<uint64_t> kMinBaseSizeBytes("repair.min_base_size_bytes", 256 << 10, 1);

}  // namespace

ImageSender::ImageSender(EventLoop& loop, Pacer& pacer, ResourceScheduler& resources,
                         Metric& sent_bytes, Connector connect, Options options)
    : loop_(loop),
      pacer_(pacer),
      resources_(resources),
      sent_bytes_(sent_bytes),
      options_(std::move(options)),
      progress_(*options_.progress),
      connect_(std::move(connect)),
      transfer_id_(loop.GetRandom()),
      timer_(loop) {
  Connect();
}

void ImageSender::SendOpen(rpc::CopyRequest request) {
  if (!channel_) return;  // The owner has yet to handle on_failure.
  Send(rpc::CopyRequest::OPEN, std::move(request));
}

void ImageSender::SendImage(std::shared_ptr<const storage::ShardSnapshot> image,
                            std::shared_ptr<LostPages> lost_pages) {
  lost_pages_ = std::move(lost_pages);
  image_ = std::move(image);
  image_size_bytes_ = image_ ? image_->GetSizeBytes() : 0;
  has_started_image_ = true;
  if (channel_) ResumeAt(0);
}

void ImageSender::Connect() {
  channel_ = connect_(
      {.on_message = [this](auto message, auto /*payload*/) { HandleReply(message); },
       .on_close = [this](const Status& reason) { HandleConnectionLoss(reason.ToString()); },
       .on_drained = [this] { ScheduleChunk(); }});
}

void ImageSender::HandleConnectionLoss(const std::string& reason) {
  const bool was_opened = channel_->was_opened();
  channel_ = nullptr;
  if (!has_started_image_) return options_.on_failure(reason);
  if (was_opened) {
    LOG_WARNING("a copy lost its connection", "repair_id", options_.repair_id, "reason", reason);
  }
  lifetime_.Reset();
  window_ = {};
  compression_policy_ = {};
  unanswered_count_ = 0;
  reader_.reset();
  is_chunk_scheduled_ = false;
  progress_.awaits_target = true;
  timer_.Start(kReconnectDelayUs, [this] {
    Connect();
    Send(rpc::CopyRequest::RESUME, {});
  });
}

void ImageSender::HandleReply(std::string_view message) {
  rpc::CopyReply reply;
  if (!rpc::ParseMessage(message, reply) || unanswered_count_ == 0 ||
      reply.received_bytes() > image_size_bytes_ ||
      reply.received_bytes() % storage::kPageSize != 0) {
    return options_.on_failure("the target's reply is malformed");
  }
  if (!reply.error().empty()) return options_.on_failure("the target failed: " + reply.error());
  --unanswered_count_;
  RestartStallTimer();
  if (reply.kind() == rpc::CopyRequest::RESUME) {
    KINTSUGI_PROBE("repair.copy_resumed");
    return ResumeAt(reply.received_bytes());
  }
  ++progress_.reply_count;
  if (reply.kind() == rpc::CopyRequest::OFFER) {
    if (reader_ && reader_->AnswerOffer(
                       {reply.has_page().data(), static_cast<size_t>(reply.has_page_size())})) {
      return ScheduleChunk();
    }
    return options_.on_failure("the target's reply to an offer is malformed");
  }
  if (reply.base_size_bytes() >= kMinBaseSizeBytes) base_size_bytes_ = reply.base_size_bytes();
  if (reply.kind() != rpc::CopyRequest::CHUNK) return options_.on_reply(std::move(reply));
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  window_.RecordAcknowledgment(now_us);
  compression_policy_.RecordAcknowledgment(now_us, reply.received_bytes(), reply.wait_time_us());
  if (reader_) reader_->set_compresses(ShouldCompress());
  ScheduleChunk();
}

void ImageSender::ResumeAt(uint64_t offset) {
  progress_.sent_bytes = offset;
  if (offset == image_size_bytes_) return SendInstall();
  auto on_block = [this](const Status& status) {
    if (!status.ok()) return options_.on_damage(status);
    SendOffers();
    ScheduleChunk();
  };
  reader_ = std::make_unique<ImageReader>(
      pacer_, resources_,
      ImageReader::Options{image_, offset, ShouldCompress(), options_.work_class, on_block,
                           base_size_bytes_, transfer_id_, lost_pages_});
}

bool ImageSender::ShouldCompress() const {
  return options_.compresses &&
         (!options_.adapts_compression || compression_policy_.should_compress());
}

void ImageSender::RestartStallTimer() {
  progress_.awaits_target = unanswered_count_ != 0;
  if (unanswered_count_ == 0 || !has_started_image_) return timer_.Cancel();
  timer_.Start(kStallTimeoutUs, [this] { HandleConnectionLoss("the target does not answer"); });
}

void ImageSender::SendOffers() {
  while (const std::optional<ImageReader::Offer> offer = reader_->TakeOffer()) {
    rpc::CopyRequest request;
    request.set_offset(offer->offset);
    Send(rpc::CopyRequest::OFFER, std::move(request), offer->page_hashes);
  }
}

void ImageSender::ScheduleChunk() {
  while (reader_ && reader_->PeekChunk() != nullptr && !is_chunk_scheduled_) {
    const bool is_blocked = channel_->GetPendingOutputSize() != 0 || window_.IsFull();
    compression_policy_.SetBlocked(loop_.GetMonotonicTimeUs(), is_blocked);
    if (is_blocked) return;
    if (!pacer_.has_limit()) {
      SendChunk();
      continue;
    }
    is_chunk_scheduled_ = true;
    const ImageReader::Chunk& chunk = *reader_->PeekChunk();
    // The oldest copy goes first, so that copies finish in turn and their catch-ups do not
    // coincide.
    pacer_.Acquire(Direction::kSend, /*rank=*/options_.repair_id,
                   chunk.size_bytes - CountOmittedBytes(chunk.omitted_page_mask),
                   lifetime_.Guard([this] {
                     SendChunk();
                     ScheduleChunk();
                   }));
  }
}

void ImageSender::SendChunk() {
  const auto [payload, size_bytes, was_cached, is_compressed, omitted_page_mask] =
      *reader_->PeekChunk();
  rpc::CopyRequest request;
  request.set_offset(progress_.sent_bytes);
  request.set_size_bytes(size_bytes);
  request.set_is_compressed(is_compressed);
  request.set_omitted_page_mask(omitted_page_mask);
  if (omitted_page_mask != 0) KINTSUGI_PROBE("repair.pages_reused");
  // If the source has no memory for the image, it would displace the target's hot pages too.
  request.set_should_cache(was_cached &&
                           progress_.new_entry_count * kCachedBytesPerEntry > progress_.sent_bytes);
  Send(rpc::CopyRequest::CHUNK, std::move(request), payload);
  reader_->PopChunk();
  window_.RecordSend(loop_.GetMonotonicTimeUs(), size_bytes);
  is_chunk_scheduled_ = false;
  progress_.sent_bytes += size_bytes;
  sent_bytes_.Add(static_cast<int64_t>(size_bytes - CountOmittedBytes(omitted_page_mask)));
  if (progress_.sent_bytes == image_size_bytes_) SendInstall();
}

void ImageSender::SendInstall() {
  reader_.reset();
  rpc::CopyRequest request;
  request.set_size_bytes(progress_.sent_bytes);
  Send(rpc::CopyRequest::INSTALL, std::move(request));
}

void ImageSender::Send(rpc::CopyRequest::Kind kind, rpc::CopyRequest request,
                       std::string_view payload) {
  request.set_kind(kind);
  request.set_repair_id(options_.repair_id);
  request.set_shard_id(options_.shard_id);
  request.set_transfer_id(transfer_id_);
  if (++unanswered_count_ == 1) RestartStallTimer();
  channel_->Send(request, payload);
}

}  // namespace kintsugi::repair
