#pragma once

#include <memory>

#include "shard/leader_context.h"
#include "shard/schema_upgrader.h"
#include "shard/snapshot_reads.h"
#include "shard/snapshot_resolver.h"

namespace kintsugi::shard {

// Runs the READ requests outside transactions: a short one on the shard's connection, or on a
// snapshot while that is occupied, and a long one on a snapshot in the background.
class ShardReader {
 public:
  ShardReader(LeaderContext& context, SchemaUpgrader& schema_upgrader,
              SnapshotResolver& snapshot_resolver);

  SnapshotReads& snapshot_reads() { return snapshot_reads_; }
  size_t GetSnapshotReadCount() const { return snapshot_reads_.size(); }
  void MarkSnapshotReads() { snapshot_reads_.MarkAll(); }
  bool HasMarkedSnapshotReads() const { return snapshot_reads_.HasMarked(); }

  Step RunRead(const RequestPointer& request);
  // Returns nothing unless the shard has no tables yet, and shared empty ones can answer the read.
  std::optional<Step> RunIfUnwritten(const RequestPointer& request);
  // Runs a read on the frozen commit, or blocks it if it needs the state.
  Step RunOnFrozenCommit(const RequestPointer& request);
  // For a READ with a snapshot, of `transaction` unless that is null. Returns nothing if the
  // shard's latest rows give the right answer now. Otherwise it waits, or runs on a private view.
  // A WRITE returns from there to its queue, with its `snapshot_outcome`.
  // A READ of all the transaction's writes first tries `read_on_view`, if that is not null.
  using ViewReader = Function<std::optional<Step>(const PinnedCommitPointer&)>;
  std::optional<Step> RunUnlessLatest(const RequestPointer& request, const Transaction* transaction,
                                      ViewReader read_on_view = nullptr);
  // Whether the answer needs no proof from this leader.
  bool IsConfirmedBySender(const PendingRequest& request) const;
  // Runs a READ in the background on the latest rows, and the writes of `transaction` if not null.
  Step RunOnReplayedLog(const RequestPointer& request, const Transaction* transaction);
  // Handles the `result` of a short read, which may reflect the entries up to `visible_lsn`.
  Step FinishRead(const RequestPointer& request, storage::ExecuteResult result, Lsn visible_lsn);
  void CloseUnusedSnapshot();

 private:
  Step ExecuteRead(const RequestPointer& request, storage::Database& database, Lsn visible_lsn);
  // Makes reader_ show `image`, the commit at `lsn`. Returns false if that needs the disk.
  bool OpenReader(const storage::ShardSnapshot& image, Lsn lsn);
  Step RunSnapshotRead(const RequestPointer& request);
  Step StartView(const RequestPointer& request, PrivateView::Definition view,
                 PinnedCommitPointer commit);

  const LeaderContext& context_;
  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  ConnectionScheduler& scheduler_;
  EntryWriter& writer_;
  RequestQueues& queues_;
  Responder& responder_;
  SchemaUpgrader& schema_upgrader_;
  SnapshotResolver& snapshot_resolver_;
  ShardHistory& history_;
  SnapshotReads snapshot_reads_;
  // Serves short reads while the connection is occupied.
  std::unique_ptr<storage::Database> reader_;
  Lsn reader_lsn_ = 0;
};

}  // namespace kintsugi::shard
