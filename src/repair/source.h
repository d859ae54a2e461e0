#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "repair/copy_service.h"
#include "repair/cutover.h"
#include "shard/placement.h"

namespace kintsugi::repair {

// The former placements that earlier repairs of a shard found unable to catch up from the leader's
// log. An entry is valid only for that epoch of the shard and that incarnation of the worker.
using OutdatedPlacements = std::map<NodeId, std::pair<Epoch, Incarnation>>;

// Carries out one repair order on the shard's leader, while the shard keeps serving.
//
// 1. Open: the target drops the entries that the leader does not have, and reports its position.
// 2. Copy, unless the leader's log reaches back to that position: stream a snapshot of the file.
// 3. Catch up: the target follows the leader's log, but commits do not wait for it.
// 4. Cut over: commits and read proofs wait for the target like for a follower. Once it holds all
//    that was logged before that, every acknowledged write is on it, and its activation is
//    proposed. Writes wait only for the target's remaining lag, and not for the proposal.
class Source {
 public:
  // `placement`, `copies` and `outdated_placements` outlive this object.
  Source(replication::Host& host, shard::Placement& placement, CopyService& copies,
         const rpc::NodeState& target, OutdatedPlacements& outdated_placements);

  RepairId repair_id() const { return report_.repair_id(); }
  const rpc::RepairReport& report() const { return report_; }
  // Returns whether the report has changed in a way that the primary waits for, since the last
  // call.
  bool TakeReportUpdate() { return std::exchange(has_report_update_, false); }

  // Call it after every poll of the placement, and on every tick.
  void Poll();
  // Call it when the order is gone from the placement's configuration.
  void Stop();

 private:
  enum class Stage { kStarting, kOpening, kChoosing, kCopying, kReplicating, kEnded };

  void SendOpen();
  void HandleReply(const rpc::CopyReply& reply);
  void ChooseMethod(shard::Leader& leader);
  bool CanReplayFrom(Lsn lsn, Epoch epoch) const;
  // Whether to send the commit at `lsn` instead of the last one, so that the target can serve
  // exports.
  bool CanCopyExportCommit(Lsn lsn) const;
  // Whether the log has the entries after `lsn`, and `divisor` times as many cost less than a copy.
  bool IsLogWorthReplaying(Lsn lsn, uint64_t divisor) const;
  bool MayFormerPlacementRejoin() const;
  void UpdateProgress();
  void StartCatchUp(Lsn lsn);
  // Returns whether the cutover may take another step at once.
  bool StepCutover(shard::Leader& leader);
  void ProposeActivation();
  void Abandon(const std::string& reason);
  void ReleaseTarget();
  void SetStage(Stage stage, rpc::RepairPhase phase);

  replication::Host& host_;
  shard::Placement& placement_;
  replication::ShardStore& store_;
  OutdatedPlacements& outdated_placements_;
  const rpc::RepairOrder order_;
  Epoch epoch_;
  std::optional<LoopBound<ImageSender>> sender_;
  std::shared_ptr<ImageSender::Progress> progress_ = std::make_shared<ImageSender::Progress>();

  Stage stage_ = Stage::kStarting;
  rpc::RepairReport report_;
  bool has_report_update_ = false;
  int64_t last_reply_time_us_;
  uint64_t reply_count_ = 0;

  rpc::CopyReply target_position_;
  std::weak_ptr<const storage::ShardSnapshot> image_;  // The sender owns it.
  std::shared_ptr<LostPages> lost_pages_;              // Null without a copy.
  Lsn open_lsn_ = 0;
  Lsn start_lsn_ = 0;

  std::unique_ptr<Cutover> cutover_;  // Decides steps 3 and 4.
  int64_t cutover_start_time_us_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
