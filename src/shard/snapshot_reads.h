#pragma once

#include <map>
#include <memory>
#include <utility>

#include "replication/replicator.h"
#include "replication/shard_store.h"
#include "shard/private_view.h"
#include "shard/request.h"
#include "shard/request_queues.h"
#include "shard/shard_history.h"

namespace kintsugi::shard {

// Whether `request` is a WRITE, or a READ of a statement that writes.
bool ServesWrite(const PendingRequest& request);

// Runs long reads in the background on private views of a shard, and streams their rows: one
// partial response for each continuation that the client sends. A WRITE gets only its
// `snapshot_outcome` there, and returns to its queue.
class SnapshotReads {
 public:
  SnapshotReads(Host& host, ShardStore& store, Replicator& replicator, RequestQueues& queues);
  ~SnapshotReads() { KINTSUGI_CHECK(reads_.empty()); }

  size_t size() const { return reads_.size(); }
  bool HasCapacityFor(const PendingRequest& request) const;
  void MarkAll();
  bool HasMarked() const;

  // `commit` keeps the log entries of `view`, and may be null if it has none.
  void Start(RequestPointer request, PrivateView::Definition view, PinnedCommitPointer commit);
  // Ends the reads that retain more than snapshot_retention_bytes, or whose snapshot was dropped.
  void ExpireReads();
  void Continue(ConnectionId connection_id, uint64_t sequence);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void DropConnection(ConnectionId connection_id);
  // Stops the reads, and answers them with WRONG_LEADER.
  void RefuseAll();

 private:
  struct Read;
  using Key = std::pair<ConnectionId, uint64_t>;

  void Fetch(const std::shared_ptr<Read>& read);
  void SendPart(Read& read);

  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  RequestQueues& queues_;
  std::map<Key, std::shared_ptr<Read>> reads_;
  std::vector<Key> marked_keys_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
