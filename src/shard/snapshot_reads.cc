#include "shard/snapshot_reads.h"

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/responses.h"
#include "shard/snapshot_errors.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<uint64_t> kPartSizeBytes("reader.part_size_bytes", 256 << 10, 128);
constexpr uint64_t kReplayBatchBytes = 1 << 20;

}  // namespace

// The fields below `is_fetching` belong to the background job while it is set.
struct SnapshotReads::Read {
  ~Read() { KINTSUGI_PROBE("leader.snapshot_read_ended"); }
  Key key() const { return {request->connection_id, request->request.sequence()}; }
  void Stop() {
    request->is_cancelled = true;
    commit = nullptr;
  }
  // Blocking. Advances the view by `records`, and fetches a part once it is complete.
  void RunStep(const Result<std::vector<storage::LogRecord>>& records, ShardId shard_id) {
    if (!cursor) {
      view_status = records.ok() ? view->Advance(*records) : records.status();
      if (!view->is_complete()) return;
      cursor = view->database().OpenCursor(request->request.statement(),
                                           {.reference_snapshot = references.get(),
                                            .is_read_only = true,
                                            .is_cancelled = &request->is_cancelled,
                                            .random_salt = shard_id});
    }
    part = cursor->Fetch(kPartSizeBytes);
  }

  RequestPointer request;
  PinnedCommitPointer commit;  // Until the view is complete. Release it only on the event loop.
  bool has_open_snapshot = false;
  // The answer to the next continuation, after the read has expired.
  std::optional<rpc::Response> expiry_response;
  bool has_responded = false;
  bool is_fetching = false;

  std::shared_ptr<const storage::ReferenceSnapshot> references;
  std::optional<PrivateView> view;
  Status view_status;
  std::unique_ptr<storage::Cursor> cursor;
  storage::ExecuteResult part;
};

SnapshotReads::SnapshotReads(Host& host, ShardStore& store, Replicator& replicator)
    : host_(host), store_(store), replicator_(replicator) {}

void SnapshotReads::RefuseAll() {
  for (const auto& [key, read] : std::exchange(reads_, {})) {
    read->Stop();
    host_.clients().Respond(key.first, MakeResponse(key.second, rpc::WRONG_LEADER));
  }
}

void SnapshotReads::Start(RequestPointer request, PrivateView::Definition view,
                          PinnedCommitPointer commit) {
  KINTSUGI_PROBE("leader.snapshot_read");
  auto read = std::make_shared<Read>();
  read->request = std::move(request);
  read->commit = std::move(commit);
  read->has_open_snapshot = host_.snapshots().Contains(read->request->GetSnapshotKey());
  read->view.emplace(store_.shard_id(), std::move(view));
  read->references = read->request->GetReferences(host_.cluster());
  if (const auto earlier_attempt = std::exchange(reads_[read->key()], read))
    earlier_attempt->Stop();
  Fetch(read);
}

void SnapshotReads::ExpireReads() {
  for (const auto& [key, read] : reads_) {
    if (read->expiry_response) continue;
    if (std::cmp_greater(read->view->image().GetRetainedBytes(),
                         host_.config().snapshot_retention_bytes)) {
      read->expiry_response = MakeSnapshotTooOldResponse(key.second, host_.config());
    } else if (read->has_open_snapshot &&
               !host_.snapshots().Contains(read->request->GetSnapshotKey())) {
      read->expiry_response = MakeSnapshotLostResponse(key.second, store_.shard_id(),
                                                       "its coordinator did not renew it");
    } else {
      continue;
    }
    read->Stop();
    if (read->is_fetching) continue;
    read->cursor = nullptr;
    read->view.reset();
  }
}

void SnapshotReads::Continue(ConnectionId connection_id, uint64_t sequence) {
  const auto found = reads_.find({connection_id, sequence});
  if (found == reads_.end()) return;
  const std::shared_ptr<Read> read = found->second;
  if (!read->is_fetching) read->expiry_response ? SendPart(*read) : Fetch(read);
}

void SnapshotReads::Cancel(ConnectionId connection_id, uint64_t sequence) {
  const auto found = reads_.find({connection_id, sequence});
  if (found == reads_.end()) return;
  found->second->Stop();
  reads_.erase(found);
  host_.clients().Respond(
      connection_id,
      MakeErrorResponse(sequence, MakeError(sqlstate::kQueryCanceled, "the read was cancelled")));
}

void SnapshotReads::DropConnection(ConnectionId connection_id) {
  std::erase_if(reads_, [connection_id](const auto& entry) {
    if (entry.first.first != connection_id) return false;
    entry.second->Stop();
    return true;
  });
}

void SnapshotReads::Fetch(const std::shared_ptr<Read>& read) {
  read->is_fetching = true;
  std::function<Result<std::vector<storage::LogRecord>>()> read_records = [] {
    return std::vector<storage::LogRecord>();
  };
  if (read->view->next_lsn() <= read->view->last_lsn()) {
    read_records =
        host_.log().PrepareRead(store_.shard_id(), read->view->next_lsn(), kReplayBatchBytes);
  }
  auto work = [read, read_records = std::move(read_records), shard_id = store_.shard_id()] {
    read->RunStep(read_records(), shard_id);
  };
  host_.loop().RunInBackground(Lane::kGeneral, std::move(work), lifetime_.Guard([this, read] {
    read->is_fetching = false;
    const auto found = reads_.find(read->key());
    if (found == reads_.end() || found->second != read) return;
    if (!read->cursor && read->view_status.ok() && !read->expiry_response) return Fetch(read);
    read->commit = nullptr;
    SendPart(*read);
  }));
}

void SnapshotReads::SendPart(Read& read) {
  const Key key = read.key();
  storage::ExecuteResult& part = read.part;
  rpc::Response response;
  if (!read.view_status.ok()) {
    part.outcome = storage::ExecuteOutcome::kStorageFault;
    part.status = read.view_status;
  }
  if (read.expiry_response) {
    response = *read.expiry_response;
  } else if (!read.view_status.ok() && read.view->DiffersFromImage()) {
    // This is no proof of damage: a later schema change may not apply to the snapshot's rows.
    KINTSUGI_PROBE("snapshot.view_replay_failed");
    response = MakeSnapshotLostResponse(key.second, store_.shard_id(), part.status.ToString());
    if (!read.request->request.has_snapshot())
      response = MakeErrorResponse(key.second, part.status);
  } else if (part.ok()) {
    response = MakeResultResponse(key.second, {std::move(part.rows), part.row_count});
    response.set_is_partial(part.has_more_rows);
  } else if (part.outcome == storage::ExecuteOutcome::kStorageFault) {
    store_.ReportFault(part.status);
    response = replicator_.HasFollower() ? MakeResponse(key.second, rpc::WRONG_LEADER)
                                         : MakeErrorResponse(key.second, part.status);
  } else {
    response = MakeErrorResponse(key.second, part.status);
  }
  if (!response.is_partial()) reads_.erase(key);
  // One proof covers the snapshot, and a continuation shows that the first part was released.
  replicator_.Respond(key.first, std::move(response), read.view ? read.view->last_lsn() : 0,
                      !std::exchange(read.has_responded, true));
  host_.SchedulePoll(store_.shard_id());
}

}  // namespace kintsugi::shard
