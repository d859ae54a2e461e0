#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "backup/log_segment.h"
#include "shard/placement.h"

namespace kintsugi::backup {

// How far the archive covers a shard, during one leadership of this worker. It does no I/O.
//
// The shard is closed at metadata index N (see rpc::BackupReport) in three steps:
//  1. This worker has applied N and leads the shard there. So it stamps each later write at least
//     N, and so does every later leader and the decider of every transaction that prepares later.
//  2. The transactions that were prepared at that moment have ended.
//  3. The entries up to then are committed and archived.
//
// The child of a running split lacks acknowledged writes until it has imported them. Once its copy
// has caught up, step 2 also waits for the import of the entries that the parent had at step 1.
class ShardChain {
 public:
  // `writer_node_ids` may have archived the shard before. With `has_predecessor`, one of them has.
  // This worker did not lead the shard at `preceding_index`, and has applied `metadata_index`.
  ShardChain(const rpc::ShardConfig& config, std::vector<NodeId> writer_node_ids,
             bool has_predecessor, uint64_t preceding_index, uint64_t metadata_index);

  Epoch leader_epoch() const { return leader_epoch_; }
  uint64_t preceding_index() const { return preceding_index_; }
  const std::vector<NodeId>& writer_node_ids() const { return writer_node_ids_; }
  bool has_position() const { return has_position_; }
  const ShardPosition& position() const { return position_; }
  uint64_t closed_index() const { return closed_index_; }
  // Changes when the chain starts anew after a gap.
  uint64_t generation() const { return generation_; }

  // Begins at LSN 0, which needs no image.
  void StartEmpty(BackupId backup_id);
  // Continues from `archived`, which may be null, if the log reaches back to it. Otherwise it
  // starts anew, or leaves the chain without a position if another search may find a later one.
  void Resume(replication::Host& host, shard::Placement& placement, const ShardPosition* archived,
              BackupId backup_id);

  // For a leadership that has ended without a position: the entries up to `last_lsn` may be in no
  // other worker's log.
  void Retire(replication::Host& host, Lsn last_lsn);
  bool is_retired() const { return retired_lsn_.has_value(); }
  // Like Resume(). Returns the entries that the archive lacks, once it has found them.
  std::optional<ShardIncrement> ResumeRetired(replication::Host& host,
                                              const ShardPosition* archived);
  bool has_searches_left() const;

  // For the child of a split, which has logged its rows of the parent's entries up to `parent_lsn`.
  void NoteImport(Lsn parent_lsn) { imported_parent_lsn_ = parent_lsn; }
  // Whether a restore of that child would have the parent's writes up to closed_index().
  bool CoversParent() const { return has_closed_import_ && recorded_backup_id_ != 0; }

  // The rest require has_position().

  // Step 1, unless an earlier closure is unfinished. `parent` is null except during a split.
  void BeginClosure(shard::Placement& placement, shard::Placement* parent, uint64_t metadata_index);
  // Starts the chain anew and returns true if the log lacks the entries after the position, or its
  // image may be that of a placement with other rows.
  bool RestartAfterGap(replication::Host& host, shard::Placement& placement);
  ShardIncrement MakeIncrement(replication::Host& host, shard::Placement& placement,
                               BackupId backup_id);
  // For the end of the leadership. `dropped_at_index` is zero unless the shard was dropped.
  ShardIncrement MakeFinalIncrement(replication::Host& host, shard::Placement& placement,
                                    uint64_t dropped_at_index) const;
  void NoteWritten(const ShardIncrement& increment);

  // Whether the file's last commit can be the image of `backup_id`. The entries after an image must
  // be in the same backup.
  bool IsReadyForImage(shard::Placement& placement, BackupId backup_id) const;
  void NoteImage(const rpc::BackupSettings& settings, uint64_t base_index);
  bool HasIntactImage(const rpc::BackupSettings& settings) const {
    return position_.backup_id() >= std::max<BackupId>(settings.min_intact_backup_id(), 1);
  }

 private:
  struct Closure {
    uint64_t metadata_index = 0;
    std::vector<replication::TransactionKey> prepared_keys;
    Lsn lsn = 0;  // Valid once `prepared_keys` is empty, and `awaits_import` is false.
    std::optional<Lsn> parent_lsn;
    bool awaits_import = false;
  };

  void ContinueFrom(const ShardPosition& archived);
  void Restart(const replication::ShardStore& store);
  ShardIncrement SelectEntries(replication::Host& host, Lsn last_lsn, uint64_t max_bytes) const;

  Epoch leader_epoch_;
  std::vector<NodeId> writer_node_ids_;
  const bool has_predecessor_;
  const uint64_t preceding_index_;
  int search_count_ = 0;
  std::optional<Lsn> retired_lsn_;
  Epoch retired_epoch_ = 0;  // Of the entry at `retired_lsn_`.
  bool has_position_ = false;
  ShardPosition position_;
  uint64_t generation_ = 0;
  bool is_log_unreadable_ = false;
  uint64_t closed_index_ = 0;
  std::optional<Closure> closure_;
  std::optional<Lsn> imported_parent_lsn_;
  bool has_closed_import_ = false;
  uint64_t min_complete_index_;  // See ShardIncrement.
  // The backup that receives the entries after `first_backup_lsn_`.
  BackupId current_backup_id_ = 0;
  Lsn first_backup_lsn_ = 0;
  BackupId recorded_backup_id_ = 0;  // The last position().backup_id() that a segment has.
};

// For a final increment that was written. Selects its remaining entries, and returns false if it
// has none or the log has lost them.
bool ContinueFinalIncrement(replication::Host& host, ShardIncrement& increment);

}  // namespace kintsugi::backup
