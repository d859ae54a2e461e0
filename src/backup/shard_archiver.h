#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "backup/clock_reporter.h"
#include "backup/image_file.h"
#include "backup/inventory.h"
#include "backup/shard_chain.h"
#include "io/task.h"

namespace kintsugi::backup {

using PlacementFinder = Function<shard::Placement*(ShardId) const>;

// Copies the log entries and the images of the shards that a worker leads to the archive.
//
// Nothing waits for it, and it pins no log: if the archive falls behind the worker's
// `log_retention_bytes`, the shards concerned get new images.
class ShardArchiver {
 public:
  ShardArchiver(replication::Host& host, FileSystem& file_system, PlacementFinder find_placement);

  // Call it after the ClusterView has taken `update`, and before the placements do.
  void HandleUpdate(const rpc::PrimaryMessage& update);
  bool is_enabled() const { return !settings_.directory().empty(); }
  void FillReport(rpc::BackupReport& report);
  // Whether a removed placement should keep its log, because the archive lacks entries of it.
  bool NeedsLog(ShardId shard_id, uint64_t free_disk_bytes) const;
  // See ShardChain::NoteImport(). Returns whether the child may replace its parent: backups are
  // off, or the archive could restore it.
  bool NoteImport(ShardId child_id, Lsn parent_lsn);
  // Whether it is writing entries of ended leaderships, which may be in no other leader's log.
  bool IsHandingOver() const { return log_status_.ok() && !ListUnarchivedShardIds().empty(); }

 private:
  using ChainPointer = std::shared_ptr<ShardChain>;
  using Increments = std::vector<ShardIncrement>;

  Archive GetArchive() const { return {file_system_, settings_, cluster_id_}; }
  void ApplySettings(const rpc::BackupSettings& settings);
  // Forgets all positions, so that they are searched in the archive.
  void ResetChains();
  ChainPointer CreateChain(const rpc::ShardConfig& config, bool has_predecessor,
                           uint64_t preceding_index) const;
  void EndChain(ShardId shard_id, uint64_t dropped_at_index);
  bool IsCurrent(const ChainPointer& chain) const;
  // Of the ended leaderships whose last entries the archive may lack.
  std::set<ShardId> ListUnarchivedShardIds() const;

  // The log: shard_archiver.cc.
  Task<> ArchiveLog();
  // Succeeds once this process may write to the archive.
  Task<Status> CheckHistory();
  Task<Status> WriteFinalIncrements();
  Task<Status> ResumeChains();
  // Returns whether committed entries are left.
  Task<Result<bool>> WriteRound();
  std::shared_ptr<LogSegmentWriter> CreateSegment();
  Task<Result<Increments>> WriteIncrements(std::shared_ptr<LogSegmentWriter> segment,
                                           Increments increments, uint64_t closed_index);

  // The images: shard_archiver_images.cc.
  Task<> ArchiveImages();
  Task<Status> WriteImage(ChainPointer chain);
  // Returns false if the image is no longer needed.
  Task<Result<bool>> CopyPages(std::shared_ptr<const storage::ShardSnapshot> snapshot,
                               std::shared_ptr<ImageFileWriter> writer, ChainPointer chain);

  replication::Host& host_;
  FileSystem& file_system_;
  const PlacementFinder find_placement_;
  Metric& image_bytes_;

  uint64_t cluster_id_ = 0;
  uint64_t metadata_index_ = 0;
  uint64_t first_index_ = 0;  // The first metadata_index_ of this process.
  bool is_history_checked_ = false;
  rpc::BackupSettings settings_;
  // The shards that this worker leads as of metadata_index_.
  std::map<ShardId, ChainPointer> chains_;
  // Both are of ended leaderships, of which a shard may have several.
  std::vector<ChainPointer> retired_chains_;
  std::multimap<ShardId, ShardIncrement> final_increments_;

  std::shared_ptr<InventoryWriter> inventory_;  // Set while is_enabled().
  std::shared_ptr<LogSegmentWriter> segment_;
  std::optional<RecordWriter> written_file_;  // As of the last round of the current backup.
  bool needs_new_segment_ = true;
  uint64_t segment_sequence_ = 0;
  Status log_status_;
  Status image_status_;
  uint64_t copied_bytes_ = 0;                    // Of the image that is being written.
  std::optional<ClockReporter> clock_reporter_;  // Set while is_enabled().
  TaskScope tasks_;
};

}  // namespace kintsugi::backup
