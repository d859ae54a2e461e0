#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/function.h"
#include "replication/host.h"
#include "shard/placement.h"
#include "shard/row_router.h"

namespace kintsugi::worker {

// Carries out one rpc::SplitOrder on the parent's leader: see docs/splits.md. It alternates between
// a job of its RowRouter and the children's imports. It recovers from nothing, because each failure
// raises an epoch, which ends the order.
class ShardSplitter {
 public:
  using PlacementFinder = Function<shard::Placement*(ShardId)>;
  // See backup::ShardArchiver::NoteImport().
  using ImportHandler = Function<bool(ShardId, Lsn)>;

  // Destroy it before the parent's epoch ends, and before `on_import`.
  ShardSplitter(replication::Host& host, shard::Placement& parent, PlacementFinder find_placement,
                ImportHandler& on_import);
  ~ShardSplitter();

  // Call it after each poll of the parent, and poll that after each poll of a child.
  void Poll();

 private:
  using Imports = shard::RowRouter::Imports;

  // Leaves `children_` empty unless this worker leads them all.
  void FindChildren();
  Status CheckHealth() const;
  // Returns whether the parent's content can be read, or is empty.
  bool PinParent();
  void StartCopy();
  void StartReplay();
  void FinishJob(Result<Imports> imports);
  // Tells the archiver how far the children are. Returns whether the cutover may begin.
  bool ReportImports(uint64_t backlog);
  // Updates `large_lsns_` and the counts that depend on it.
  void TrackLargeEntries();
  void AdjustThrottle(uint64_t backlog);
  void SetThrottling(bool should_throttle);
  void ReleaseWrites();
  bool IsDurableEverywhere() const;
  void ProposeOutcome(const Status& status);

  replication::Host& host_;
  shard::Placement& parent_;
  replication::ShardStore& store_ = parent_.store();
  const rpc::SplitOrder order_ = parent_.config().split();
  PlacementFinder find_placement_;
  ImportHandler& on_import_;
  std::vector<shard::Leader*> children_;  // Valid during Poll().
  std::optional<Lsn> min_image_lsn_;
  std::vector<uint64_t> import_counts_ = std::vector<uint64_t>(order_.boundaries_size() + 1);
  std::optional<int64_t> stop_time_us_;
  replication::PinnedCommitPointer commit_;
  std::shared_ptr<shard::RowRouter> router_;  // Null while the parent is unwritten.
  bool is_job_running_ = false;
  bool has_copied_ = false;
  // The children have taken the last rows of the copy, have logged them, and have caught up once.
  bool has_started_last_copy_ = false;
  bool has_imported_copy_ = false;
  bool has_caught_up_ = false;
  bool is_throttling_ = false;
  Imports imports_;  // Of the last job, until the children take them.
  // The parent's last entry that the jobs have covered, that the children have taken, and that they
  // have logged.
  Lsn routed_lsn_ = 0;
  Lsn started_lsn_ = 0;
  Lsn imported_lsn_ = 0;
  // The parent's entries after `imported_lsn_` that may take long to import.
  std::deque<Lsn> large_lsns_;
  Lsn last_large_lsn_ = 0;
  size_t max_large_entry_count_ = 0;  // With more of them, long writes wait.
  int unheld_entry_count_ = 0;        // The large entries that were logged nevertheless.
  uint64_t previous_backlog_ = UINT64_MAX;
  int64_t throttle_end_time_us_ = 0;
  Status failure_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
