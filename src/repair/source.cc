#include "repair/source.h"

#include "common/log.h"
#include "common/probe.h"
#include "repair/chunk_codec.h"

namespace kintsugi::repair {
namespace {

constexpr int kMaxUnacknowledgedChunkCount = 24;
constexpr int64_t kReplyTimeoutUs = 30 * kMicrosecondsPerSecond;
// Replaying an entry takes about as long as copying this much.
constexpr uint64_t kEntryCostBytes = 1024;
constexpr uint64_t kAlwaysReplayedEntryCount = 500'000;
// The source keeps its log from the start of the copy.
constexpr uint64_t kMaxPinnedLogBytes = uint64_t{16} << 30;
// The target's lag at which the cutover may begin.
constexpr uint64_t kMaxUndurableEntryCount = 256;
constexpr uint64_t kMaxUnappliedEntryCount = 2048;
// If the target has not caught up by then, the shard's writers run only half of the time.
constexpr int64_t kThrottleDelayUs = 10 * kMicrosecondsPerSecond;
constexpr int64_t kThrottlePeriodUs = 20 * kMicrosecondsPerMillisecond;

}  // namespace

Source::Source(replication::Host& host, replication::Placement& placement, Pacer& pacer,
               Metric& copied_bytes, Connector connect)
    : host_(host),
      placement_(placement),
      store_(placement.store()),
      pacer_(pacer),
      copied_bytes_(copied_bytes),
      order_(placement.config().repair()),
      epoch_(placement.config().epoch()),
      stage_start_time_us_(host.GetRunningTimeUs()),
      last_reply_time_us_(stage_start_time_us_) {
  report_.set_repair_id(order_.repair_id());
  report_.set_shard_id(store_.shard_id());
  report_.set_phase(rpc::COPY);
  channel_ = connect({.on_message = [this](std::string_view message,
                                           std::string_view /*payload*/) { HandleReply(message); },
                      .on_close = [this](const Status& reason) { Abandon(reason.ToString()); }});
  channel_->Send(MakeRequest(rpc::CopyRequest::OPEN));
}

void Source::Poll() {
  if (stage_ == Stage::kEnded) return;
  replication::Leader* leader = placement_.leader();
  if (!store_.fault().ok()) return Abandon("the source is faulty: " + store_.fault().ToString());
  if (leader == nullptr) return Abandon("the source does not serve");
  if (host_.log().GetSizeBytes() > host_.config().log_retention_bytes + kMaxPinnedLogBytes) {
    return Abandon("the source's log grew too large during the repair");
  }
  if (stage_ == Stage::kChoosing) return ChooseMethod(*leader);
  if (stage_ < Stage::kCatchingUp) {
    const int64_t now_us = host_.GetRunningTimeUs();
    if (stage_ == Stage::kCopying && unacknowledged_chunk_count_ == 0) last_reply_time_us_ = now_us;
    if (now_us - last_reply_time_us_ > kReplyTimeoutUs) Abandon("the target does not answer");
    return;
  }
  replication::Replica* target = leader->replicator().FindReplica(order_.target_node_id());
  if (target == nullptr) return Abandon("the source was restarted after a fault");
  if (!target->failure.empty()) return Abandon("the target failed: " + target->failure);
  // Reading the log for a target that is far behind must not meet a trimmed record.
  store_.PinLog(std::max(start_lsn_, target->durable_lsn));
  if (stage_ == Stage::kCatchingUp) CatchUp(*leader, *target);
  if (stage_ == Stage::kCuttingOver) CutOver(*target);
}

void Source::Stop() {
  if (stage_ != Stage::kEnded) ReleaseTarget();
}

void Source::HandleReply(std::string_view message) {
  rpc::CopyReply reply;
  if (!rpc::ParseMessage(message, reply)) return Abandon("the target's reply is malformed");
  if (!reply.error().empty()) return Abandon("the target failed: " + reply.error());
  last_reply_time_us_ = host_.GetRunningTimeUs();
  if (reply.kind() == rpc::CopyRequest::OPEN && stage_ == Stage::kOpening) {
    target_position_ = reply;
    stage_ = Stage::kChoosing;
    host_.SchedulePoll(store_.shard_id());
  } else if (reply.kind() == rpc::CopyRequest::CHUNK && stage_ >= Stage::kCopying) {
    --unacknowledged_chunk_count_;
    ContinueCopy();
  } else if (reply.kind() == rpc::CopyRequest::INSTALL && stage_ == Stage::kInstalling &&
             reply.applied_lsn() == start_lsn_) {
    StartCatchUp(start_lsn_);
  } else {
    Abandon("the target's reply is unexpected");
  }
}

void Source::ChooseMethod(replication::Leader& leader) {
  if (!store_.is_state_current()) return;
  if (CanReplayFrom(target_position_.applied_lsn(), target_position_.applied_epoch())) {
    KINTSUGI_PROBE("repair.skips_copy");
    return StartCatchUp(target_position_.applied_lsn());
  }
  image_ = leader.TakeImage(start_lsn_);
  if (!image_) return;
  KINTSUGI_PROBE("repair.copies");
  KINTSUGI_PROBE("repair.phase.copy");
  store_.PinLog(start_lsn_);
  report_.set_bytes_total(start_lsn_ == 0 ? 0 : image_->GetSizeBytes());
  SetStage(Stage::kCopying, rpc::COPY);
  ContinueCopy();
}

bool Source::CanReplayFrom(Lsn lsn, Epoch epoch) const {
  if (lsn == 0 && !target_position_.had_entries()) return store_.last_lsn() == 0;
  // Equal LSNs are the same entry only in the same epoch.
  if (lsn != 0 && store_.state().GetEpochAt(lsn) != epoch) return false;
  if (lsn == store_.last_lsn()) return true;
  if (lsn < store_.min_catch_up_lsn()) return false;
  const std::optional<storage::LogRange> range = host_.log().GetRange(store_.shard_id());
  return range && range->first_lsn <= lsn + 1 &&
         store_.last_lsn() - lsn <=
             std::max(kAlwaysReplayedEntryCount, store_.GetSizeBytes() / kEntryCostBytes);
}

void Source::ContinueCopy() {
  if (stage_ != Stage::kCopying || is_reading_) return;
  const uint64_t remaining_bytes = report_.bytes_total() - report_.bytes_copied();
  if (remaining_bytes == 0) {
    image_ = nullptr;
    stage_ = Stage::kInstalling;
    rpc::CopyRequest request = MakeRequest(rpc::CopyRequest::INSTALL);
    request.set_size_bytes(report_.bytes_total());
    return channel_->Send(request);
  }
  if (unacknowledged_chunk_count_ == kMaxUnacknowledgedChunkCount) return;
  is_reading_ = true;
  const uint64_t size_bytes = std::min(remaining_bytes, pacer_.GetChunkSizeBytes());
  pacer_.Acquire(Pacer::Direction::kSend, size_bytes,
                 lifetime_.Guard([this, size_bytes] { ReadChunk(size_bytes); }));
}

void Source::ReadChunk(uint64_t size_bytes) {
  rpc::CopyRequest request = MakeRequest(rpc::CopyRequest::CHUNK);
  request.set_offset(report_.bytes_copied());
  request.set_size_bytes(size_bytes);
  request.set_is_compressed(host_.config().repair_compression);
  auto chunk = std::make_shared<Result<std::string>>(std::string());
  host_.loop().RunInBackground(
      Lane::kBulk,
      [image = image_, request, chunk] {
        *chunk = image->ReadImage(request.offset(), request.size_bytes());
        if (chunk->ok() && request.is_compressed()) *chunk = CompressChunk(**chunk);
      },
      lifetime_.Guard([this, request, chunk] {
        is_reading_ = false;
        if (!chunk->ok()) {
          store_.ReportFault(chunk->status());
          return Abandon("the source is damaged: " + chunk->status().ToString());
        }
        channel_->Send(request, **chunk);
        ++unacknowledged_chunk_count_;
        report_.set_bytes_copied(request.offset() + request.size_bytes());
        copied_bytes_.Add(static_cast<int64_t>(request.size_bytes()));
        ContinueCopy();
      }));
}

void Source::StartCatchUp(Lsn lsn) {
  channel_ = nullptr;
  if (placement_.leader() == nullptr) return Abandon("the source does not serve");
  store_.PinLog(start_lsn_ = lsn);
  placement_.leader()->replicator().AddTarget(order_, lsn);
  KINTSUGI_PROBE("repair.phase.catch_up");
  SetStage(Stage::kCatchingUp, rpc::CATCH_UP);
}

void Source::CatchUp(replication::Leader& leader, replication::Replica& target) {
  const Lsn last_lsn = store_.last_lsn();
  const bool is_near = target.is_established && target.durable_lsn >= start_lsn_ &&
                       last_lsn <= target.durable_lsn + kMaxUndurableEntryCount &&
                       last_lsn <= target.applied_lsn + kMaxUnappliedEntryCount;
  const int64_t elapsed_us = host_.GetRunningTimeUs() - stage_start_time_us_;
  leader.set_throttled(!is_near && elapsed_us > kThrottleDelayUs &&
                       elapsed_us / kThrottlePeriodUs % 2 == 0);
  if (!is_near && KINTSUGI_SAFETY_RULE("catch_up_before_activation")) return;
  if (!report_.is_ready_for_cutover()) {
    KINTSUGI_PROBE("repair.source_ready_for_cutover");
    report_.set_is_ready_for_cutover(true);
    has_news_ = true;
  }
  if (!placement_.config().repair().is_cutover_granted()) return;
  KINTSUGI_PROBE("repair.source_cutover_granted");
  target.is_required = KINTSUGI_SAFETY_RULE("catch_up_before_activation");
  cutover_lsn_ = last_lsn;
  cutover_start_time_us_ = host_.loop().GetMonotonicTimeUs();
  KINTSUGI_PROBE("repair.phase.cutover");
  SetStage(Stage::kCuttingOver, rpc::CUTOVER);
}

void Source::CutOver(replication::Replica& target) {
  const bool is_caught_up = target.is_established && target.durable_lsn >= cutover_lsn_;
  if (placement_.has_proposed()) return;
  if (!is_caught_up && KINTSUGI_SAFETY_RULE("catch_up_before_activation")) return;
  rpc::ShardProposal proposal = placement_.MakeProposal(
      order_.target_node_id(), order_.target_incarnation(), "the repair target caught up");
  proposal.set_repair_id(order_.repair_id());
  proposal.set_cutover_wait_us(host_.loop().GetMonotonicTimeUs() - cutover_start_time_us_);
  proposal.set_bytes_copied(report_.bytes_copied());
  KINTSUGI_PROBE("repair.source_proposes_activation");
  has_proposed_ = true;
  KINTSUGI_PROBE("repair.phase.activation");
  placement_.Propose(std::move(proposal));
}

void Source::Abandon(const std::string& reason) {
  KINTSUGI_PROBE("repair.abandoned_by_source");
  LOG_WARNING("abandoning a repair", "repair_id", repair_id(), "shard_id", store_.shard_id(),
              "reason", reason);
  ReleaseTarget();
  report_.set_reason(reason);
  SetStage(Stage::kEnded, rpc::ABANDONED);
  host_.SchedulePoll(store_.shard_id());
}

void Source::ReleaseTarget() {
  lifetime_.Reset();
  channel_ = nullptr;
  image_ = nullptr;
  store_.PinLog(replication::ShardStore::kNoPin);
  replication::Leader* leader = placement_.leader();
  const rpc::ShardConfig& config = placement_.config();
  if (leader == nullptr) return;
  leader->set_throttled(false);
  if (config.epoch() != epoch_) return;
  if (has_proposed_) {
    // The activation may still commit, so the target stays required until the epoch changes.
    KINTSUGI_PROBE("repair.voids_activation");
    return placement_.Propose(placement_.MakeProposal(
        config.follower_node_id(), config.follower_incarnation(), "an activation was voided"));
  }
  leader->replicator().RemoveTarget(repair_id());
}

void Source::SetStage(Stage stage, rpc::RepairPhase phase) {
  stage_ = stage;
  stage_start_time_us_ = host_.GetRunningTimeUs();
  report_.set_phase(phase);
  has_news_ = true;
}

rpc::CopyRequest Source::MakeRequest(rpc::CopyRequest::Kind kind) const {
  rpc::CopyRequest request;
  request.set_kind(kind);
  request.set_repair_id(repair_id());
  request.set_shard_id(store_.shard_id());
  return request;
}

}  // namespace kintsugi::repair
