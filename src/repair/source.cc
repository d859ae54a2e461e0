#include "repair/source.h"

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::repair {
namespace {

constexpr int64_t kReplyTimeoutUs = 30 * kMicrosecondsPerSecond;
// Replaying an entry takes about as long as copying this much.
constexpr uint64_t kEntryCostBytes = 1024;
const ShrinkableLimit<uint64_t> kAlwaysReplayedEntryCount("repair.always_replayed_entry_count",
                                                          500'000, 4);
// For the sake of an export, a shard stays on one placement longer by this fraction of a copy's
// time.
constexpr uint64_t kUrgentReplayDivisor = 16;
// The source keeps its log from the start of the copy.
constexpr uint64_t kMaxPinnedLogBytes = uint64_t{16} << 30;

}  // namespace

Source::Source(replication::Host& host, shard::Placement& placement, CopyService& copies,
               const rpc::NodeState& target, OutdatedPlacements& outdated_placements)
    : host_(host),
      placement_(placement),
      store_(placement.store()),
      outdated_placements_(outdated_placements),
      order_(placement.config().repair()),
      epoch_(placement.config().epoch()),
      last_reply_time_us_(host.GetRunningTimeUs()) {
  report_.set_repair_id(order_.repair_id());
  report_.set_shard_id(store_.shard_id());
  report_.set_phase(rpc::COPY);
  auto on_reply = [this](const rpc::CopyReply& reply) { HandleReply(reply); };
  auto on_failure = [this](const std::string& reason) { Abandon(reason); };
  auto on_damage = [this](const Status& fault) {
    store_.ReportFault(fault);
    Abandon("the source is damaged: " + fault.ToString());
  };
  sender_ = copies.CreateSender(target,
                                {.repair_id = repair_id(),
                                 .shard_id = store_.shard_id(),
                                 .compresses = ShouldCompressCopy(host.config(), target.address()),
                                 .work_class = ClassifyCopy(placement.config()),
                                 .progress = progress_,
                                 .on_reply = BindToLoop(host.loop(), lifetime_.Guard(on_reply)),
                                 .on_failure = BindToLoop(host.loop(), lifetime_.Guard(on_failure)),
                                 .on_damage = BindToLoop(host.loop(), lifetime_.Guard(on_damage))});
}

void Source::Poll() {
  if (stage_ == Stage::kEnded) return;
  // An order outlives its epoch if only the witness changes.
  epoch_ = placement_.config().epoch();
  shard::Leader* leader = placement_.leader();
  if (!store_.fault().ok()) return Abandon("the source is faulty: " + store_.fault().ToString());
  if (leader == nullptr) return Abandon("the source does not serve");
  if (store_.log().GetPinnedBytes() >
      std::min(host_.config().log_retention_bytes + kMaxPinnedLogBytes,
               store_.pool()->disk_budget().GetRetentionLimitBytes())) {
    return Abandon("the source's log grew too large during the repair");
  }
  if (const auto image = image_.lock();
      image && image->GetRetainedBytes() > store_.pool()->disk_budget().GetRetentionLimitBytes()) {
    return Abandon("the old pages that the copy retains exceed the source's free disk space");
  }
  if (stage_ == Stage::kStarting) return SendOpen();
  if (stage_ == Stage::kChoosing) return ChooseMethod(*leader);
  if (stage_ < Stage::kReplicating) {
    UpdateProgress();
    if (host_.GetRunningTimeUs() - last_reply_time_us_ > kReplyTimeoutUs) {
      Abandon("the target does not answer");
    }
    return;
  }
  while (StepCutover(*leader)) continue;
}

void Source::Stop() {
  if (stage_ != Stage::kEnded) ReleaseTarget();
}

void Source::SendOpen() {
  if (!store_.is_state_current()) return;
  stage_ = Stage::kOpening;
  open_lsn_ = store_.last_lsn();
  // The catch-up's connection opens meanwhile.
  host_.peers().WatchPeer(order_.target_node_id());
  last_reply_time_us_ = host_.GetRunningTimeUs();
  rpc::CopyRequest request;
  *request.mutable_history() = store_.state().GetHistory();
  for (const auto& [origin, id] : host_.snapshots().ListExports()) {
    rpc::CopyRequest::SnapshotKey& key = *request.add_exports();
    key.set_origin(origin);
    key.set_id(id);
  }
  sender_->Post([request = std::move(request)](ImageSender& sender) { sender.SendOpen(request); });
}

void Source::HandleReply(const rpc::CopyReply& reply) {
  UpdateProgress();
  if (reply.kind() == rpc::CopyRequest::OPEN && stage_ == Stage::kOpening) {
    target_position_ = reply;
    stage_ = Stage::kChoosing;
    host_.SchedulePoll(store_.shard_id());
  } else if (reply.kind() == rpc::CopyRequest::INSTALL && stage_ == Stage::kCopying &&
             reply.last_lsn() == start_lsn_) {
    StartCatchUp(start_lsn_);
  } else {
    Abandon("the target's reply is unexpected");
  }
}

void Source::ChooseMethod(shard::Leader& leader) {
  if (!store_.is_state_current()) return;
  if (!target_position_.needs_copy() &&
      CanReplayFrom(target_position_.last_lsn(), target_position_.last_epoch())) {
    KINTSUGI_PROBE("repair.skips_copy");
    return StartCatchUp(target_position_.last_lsn());
  }
  if (store_.is_scanning_damage()) return;
  auto lost_page_numbers = store_.connection().ShareFile()->ListLostPages();
  if (!lost_page_numbers.empty() && MayFormerPlacementRejoin()) {
    // A target that asks for a copy may only have a transient fault.
    if (!target_position_.needs_copy()) {
      outdated_placements_[order_.target_node_id()] = {epoch_, order_.target_incarnation()};
    }
    return Abandon(fmt::format(
        "XX001: page {} is unreadable, and a former placement can still restore its rows: start "
        "its worker, or remove that worker to accept their loss",
        *lost_page_numbers.begin()));
  }
  std::shared_ptr<const storage::ShardSnapshot> image = leader.TakeImage(open_lsn_, start_lsn_);
  if (!image) return;
  outdated_placements_.erase(order_.target_node_id());
  if (const auto commit = host_.snapshots().FindExportCommit(store_.shard_id());
      commit && CanCopyExportCommit(commit->file_lsn)) {
    KINTSUGI_PROBE("repair.copies_export_commit");
    image = commit->image;
    start_lsn_ = commit->file_lsn;
  }
  KINTSUGI_PROBE("repair.copies");
  KINTSUGI_PROBE("repair.phase.copy");
  store_.log().PinForRepair(start_lsn_);
  if (start_lsn_ == 0) image = nullptr;
  image_ = image;
  report_.set_bytes_total(image ? image->GetSizeBytes() : 0);
  SetStage(Stage::kCopying, rpc::COPY);
  last_reply_time_us_ = host_.GetRunningTimeUs();  // The scan for damage may have taken minutes.
  lost_pages_ = std::make_shared<LostPages>();
  lost_pages_->page_numbers = std::move(lost_page_numbers);
  sender_->Post([image = std::move(image), lost_pages = lost_pages_](ImageSender& sender) {
    sender.SendImage(image, lost_pages);
  });
}

bool Source::CanReplayFrom(Lsn lsn, Epoch epoch) const {
  // A write logs the schema first, so a log without one has only epoch marks.
  if (lsn == 0 && !target_position_.had_entries() && store_.state().schema_version() != 0)
    return false;
  // Equal LSNs are the same entry only in the same epoch.
  if (lsn != 0 && store_.state().GetEpochAt(lsn) != epoch) return false;
  return lsn == store_.last_lsn() || IsLogWorthReplaying(lsn, /*divisor=*/1);
}

// A target with entries could be the best copy, which an older image must not replace.
bool Source::CanCopyExportCommit(Lsn lsn) const {
  const bool is_urgent = ClassifyCopy(placement_.config()) == WorkClass::kRepair;
  return !target_position_.needs_copy() && !target_position_.had_entries() &&
         !store_.health().is_damaged() &&
         IsLogWorthReplaying(lsn, is_urgent ? kUrgentReplayDivisor : 1);
}

bool Source::IsLogWorthReplaying(Lsn lsn, uint64_t divisor) const {
  if (lsn < store_.log().min_catch_up_lsn()) return false;
  const std::optional<storage::LogRange> range = host_.log().GetRange(store_.shard_id());
  if (!range || range->first_lsn > lsn + 1) return false;
  if (store_.last_lsn() - lsn <=
      std::max(kAlwaysReplayedEntryCount.value(), store_.GetSizeBytes() / kEntryCostBytes) /
          divisor) {
    return true;
  }
  // A copy would lack the rows of the lost pages, so any replay is better.
  return lsn != 0 && !store_.is_scanning_damage() &&
         !store_.connection().ShareFile()->ListLostPages().empty();
}

// A leader logs an entry in the epoch that removes a peer, so the peer needs the log from at least
// the start of the last epoch. The target has already been found to need a copy.
bool Source::MayFormerPlacementRejoin() const {
  const replication::EpochHistory history = store_.state().GetHistory();
  if (!history.empty() && store_.log().GetFirstLsn() > history[0].first_lsn()) return false;
  return std::ranges::any_of(placement_.config().inactive_node_ids(), [this](NodeId node_id) {
    if (node_id == order_.target_node_id()) return false;
    const auto outdated = outdated_placements_.find(node_id);
    return outdated == outdated_placements_.end() ||
           outdated->second != std::pair(epoch_, host_.cluster().GetIncarnation(node_id));
  });
}

void Source::UpdateProgress() {
  report_.set_bytes_copied(progress_->sent_bytes);
  if (stage_ == Stage::kCopying) progress_->new_entry_count = store_.last_lsn() - start_lsn_;
  const uint64_t reply_count = progress_->reply_count;
  if (std::exchange(reply_count_, reply_count) != reply_count || !progress_->awaits_target) {
    last_reply_time_us_ = host_.GetRunningTimeUs();
  }
}

void Source::StartCatchUp(Lsn lsn) {
  lifetime_.Reset();
  sender_.reset();
  if (placement_.leader() == nullptr) return Abandon("the source does not serve");
  store_.log().PinForRepair(start_lsn_ = lsn);
  placement_.leader()->replicator().AddTarget(order_, lsn);
  cutover_ = std::make_unique<Cutover>(lsn, placement_.leader()->replicator().commit_lsn(),
                                       /*has_copied=*/report_.bytes_total() != 0,
                                       host_.GetRunningTimeUs());
  KINTSUGI_PROBE("repair.phase.catch_up");
  SetStage(Stage::kReplicating, rpc::CATCH_UP);
}

bool Source::StepCutover(shard::Leader& leader) {
  replication::Replicator& replicator = leader.replicator();
  const replication::Replica* target = replicator.FindReplica(order_.target_node_id());
  if (target == nullptr) {
    // A fault restarted the leader. The log is unchanged, so the catch-up can still replace a
    // placement with a damaged page. Without progress, the catch-up itself may cause the fault.
    if (report_.phase() == rpc::CATCH_UP && placement_.config().epoch() == epoch_ &&
        (cutover_->start_lsn() > start_lsn_ || start_lsn_ == store_.last_lsn())) {
      start_lsn_ = cutover_->start_lsn();
      LOG_INFO("resuming a repair after a fault", "repair_id", repair_id(), "shard_id",
               store_.shard_id(), "lsn", start_lsn_);
      replicator.AddTarget(order_, start_lsn_);
      return true;
    }
    Abandon("the source is faulty: " + placement_.last_cleared_fault().ToString());
    return false;
  }
  const Cutover::Action action =
      cutover_->Step({.now_us = host_.GetRunningTimeUs(),
                      .last_lsn = store_.last_lsn(),
                      .is_granted = placement_.config().repair().is_cutover_granted(),
                      .has_other_proposal = placement_.protocol().has_proposed()},
                     *target);
  // The target was deactivated so that writes need not wait for it.
  leader.set_throttled(cutover_->is_throttled() &&
                       !host_.cluster().IsActivationPostponed(order_.target_node_id()));
  // Reading the log for a target that is far behind must not meet a trimmed record.
  store_.log().PinForRepair(cutover_->start_lsn());
  switch (action) {
    case Cutover::Action::kWait:
      break;
    case Cutover::Action::kRestartStream:
      KINTSUGI_PROBE("repair.catch_up_resumed");
      replicator.RemoveTarget(repair_id());
      replicator.AddTarget(order_, cutover_->start_lsn());
      break;
    case Cutover::Action::kReportReady:
      KINTSUGI_PROBE("repair.source_ready_for_cutover");
      report_.set_is_ready_for_cutover(true);
      has_report_update_ = true;
      return true;
    case Cutover::Action::kRequireTarget:
      KINTSUGI_PROBE("repair.source_cutover_granted");
      if (KINTSUGI_SAFETY_RULE("catch_up_before_activation")) replicator.RequireTarget(repair_id());
      cutover_start_time_us_ = host_.loop().GetMonotonicTimeUs();
      KINTSUGI_PROBE("repair.phase.cutover");
      SetStage(Stage::kReplicating, rpc::CUTOVER);
      return true;
    case Cutover::Action::kProposeActivation:
      ProposeActivation();
      break;
    case Cutover::Action::kAbandon:
      Abandon("the target failed: " + target->failure);
      break;
  }
  return false;
}

void Source::ProposeActivation() {
  Members members = placement_.members().ListPeers(order_.replaced_node_id());
  members.AddPlacement({order_.target_node_id(), order_.target_incarnation()});
  rpc::ShardProposal proposal =
      placement_.protocol().MakeProposal(members, "the repair target caught up");
  proposal.set_repair_id(order_.repair_id());
  proposal.set_cutover_wait_us(host_.loop().GetMonotonicTimeUs() - cutover_start_time_us_);
  if (lost_pages_) {
    proposal.set_is_damaged(lost_pages_->are_in_image);
  } else if (store_.health().is_damaged() && target_position_.has_lost_pages()) {
    // An abandoned repair may have installed the target's file.
    proposal.set_is_damaged(true);
  }
  proposal.set_bytes_copied(report_.bytes_copied());
  KINTSUGI_PROBE("repair.source_proposes_activation");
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
  sender_.reset();
  store_.log().PinForRepair(replication::ShardLog::kNoPin);
  shard::Leader* leader = placement_.leader();
  const rpc::ShardConfig& config = placement_.config();
  if (leader == nullptr) return;
  leader->set_throttled(false);
  if (config.epoch() != epoch_) return;
  if (cutover_ && cutover_->has_proposed()) {
    // The activation may still commit, so the target stays required until the epoch changes.
    KINTSUGI_PROBE("repair.voids_activation");
    return placement_.Propose(
        placement_.protocol().MakeProposal(placement_.members(), "an activation was voided"));
  }
  leader->replicator().RemoveTarget(repair_id());
}

void Source::SetStage(Stage stage, rpc::RepairPhase phase) {
  stage_ = stage;
  report_.set_phase(phase);
  has_report_update_ = true;
}

}  // namespace kintsugi::repair
