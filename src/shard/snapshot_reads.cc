#include "shard/snapshot_reads.h"

#include "common/memory_account.h"
#include "common/probe.h"
#include "common/shard_probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "io/long_job_group.h"
#include "replication/paced_job.h"
#include "replication/responses.h"
#include "shard/snapshot_errors.h"
#include "shard/statement_results.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<uint64_t> kPartSizeBytes("reader.part_size_bytes", 256 << 10, 128);
constexpr uint64_t kReplayBatchBytes = 1 << 20;
// Of one shard. The steps of writes may exceed it by as many again.
const ShrinkableLimit<size_t> kMaxReadCount("reader.max_snapshot_read_count", 256, 1);

}  // namespace

bool ServesWrite(const PendingRequest& request) {
  return request.request.has_write() ||
         request.request.statement().transaction_state().has_written_table_id();
}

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
    WorkMeter meter(/*budget=*/0, &request->is_cancelled);
    meter.Attach();
    if (!view->is_complete()) {
      has_damaged_log = records.status().HasCode(sqlstate::kDataCorrupted);
      view_status = records.ok() ? AdmitWork(0) : records.status();
      if (view_status.ok()) view_status = view->Advance(*records);
      if (view->is_complete() && !ChargeSchema()) return;
      // A long scan must not pin the log, which only the event loop can release.
      if (!view->is_complete() || is_long) return;
    }
    const rpc::Statement& statement = request->request.statement();
    storage::ExecuteOptions options = {.reference_snapshot = references.get(),
                                       .lock_collector = request->lock_collector.get(),
                                       .is_read_only = true,
                                       .is_cancelled = &request->is_cancelled,
                                       .random_salt = shard_id};
    if (request->request.has_write()) {
      options.is_read_only = false;
      options.defers_constraints = true;
      options.max_result_bytes = kMaxResultBytes;
      part = view->database().Execute(statement, options);
    } else if (is_long) {
      if (!cursor) cursor = view->database().OpenCursor(statement, options);
      part = cursor->Fetch(kPartSizeBytes);
    } else {
      options.work_budget = kReadWorkBudget;
      options.max_result_bytes = kPartSizeBytes;
      part = view->database().Execute(statement, options);
      is_long = NeedsBackground(part);
      // SQLite rolls the view's writes back if the budget refuses it an allocation.
      if (is_long && part.is_transaction_rolled_back) view->Reset();
      if (is_long) return;
    }
    has_part = true;
  }
  // Each view has its own parsed schema. A refusal becomes the read's last part.
  bool ChargeSchema() {
    Status status = schema_memory.Resize(view->database().MeasureSchemaBytes());
    if (status.ok()) return true;
    view->Reset();
    part = {};
    part.outcome = storage::ExecuteOutcome::kUserError;
    part.status = std::move(status);
    has_part = true;
    return false;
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
  NodeMemoryCharge schema_memory;
  Status view_status;
  bool has_damaged_log = false;
  bool is_long = false;  // Otherwise it runs with a budget, ahead of long work.
  bool has_part = false;
  std::unique_ptr<storage::Cursor> cursor;
  storage::ExecuteResult part;
};

SnapshotReads::SnapshotReads(Host& host, ShardStore& store, Replicator& replicator,
                             RequestQueues& queues)
    : host_(host), store_(store), replicator_(replicator), queues_(queues) {}

bool SnapshotReads::HasCapacityFor(const PendingRequest& request) const {
  return reads_.size() < kMaxReadCount * (ServesWrite(request) ? 2 : 1);
}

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
  read->is_long = read->request->is_long || view.own_writes.is_long();
  view.query = read->request->request.statement().sql();
  view.runs_write = read->request->request.has_write();
  // A LockCollector runs the queries of its rules, and kintsugi_execute one in hexadecimal.
  view.restricts_schema = !view.runs_write && !read->request->lock_collector &&
                          view.query.find("kintsugi_execute(x'") == std::string_view::npos;
  read->view.emplace(store_.shard_id(), std::move(view));
  read->references = read->request->GetReferences(host_.cluster());
  if (const auto earlier_attempt = std::exchange(reads_[read->key()], read))
    earlier_attempt->Stop();
  Fetch(read);
}

void SnapshotReads::ExpireReads() {
  for (const auto& [key, read] : reads_) {
    if (read->expiry_response) continue;
    if (read->view->image().GetRetainedBytes() > host_.snapshots().GetLimitBytes()) {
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
  auto done = lifetime_.Guard([this, read] {
    read->is_fetching = false;
    const auto found = reads_.find(read->key());
    if (found == reads_.end() || found->second != read) return;
    if (read->view->is_complete()) read->commit = nullptr;
    if (!read->has_part && read->view_status.ok() && !read->expiry_response) return Fetch(read);
    read->commit = nullptr;
    SendPart(*read);
  });
  if (read->is_long) {
    const uint64_t group_id = long_job_group::MakeStatementId(read->request->GetJobGroupId(),
                                                              ServesWrite(*read->request));
    replication::RunPacedJob(host_, WorkClass::kLong, group_id, std::move(work), std::move(done));
  } else {
    host_.loop().RunInBackground(Lane::kGeneral, std::move(work), std::move(done));
  }
}

void SnapshotReads::SendPart(Read& read) {
  const Key key = read.key();
  storage::ExecuteResult& part = read.part;
  rpc::Response response;
  if (!read.view_status.ok()) {
    part.outcome = storage::ExecuteOutcome::kStorageFault;
    part.status = read.view_status;
  }
  if (read.request->request.has_write() && !read.expiry_response &&
      (part.ok() || part.outcome == storage::ExecuteOutcome::kUserError)) {
    KINTSUGI_PROBE("snapshot.write_repeated");
    read.request->snapshot_outcome =
        std::exchange(read.request->lock_collector, nullptr)->HashOutcome(part.status, part.rows);
    queues_.writes().push_back(read.request);
    reads_.erase(key);
    return host_.SchedulePoll(store_.shard_id());
  }
  if (read.expiry_response) {
    response = *read.expiry_response;
  } else if ((!read.view_status.ok() || read.request->request.has_write()) &&
             read.view->DiffersFromImage()) {
    if (read.has_damaged_log) store_.ReportFault(read.view_status);
    // Other failures are no proof of damage: a later schema change may not apply to the snapshot's
    // rows.
    KINTSUGI_SHARD_PROBE("snapshot.view_replay_failed", store_.shard_id());
    response = MakeSnapshotLostResponse(key.second, store_.shard_id(), part.status.ToString());
    if (!read.request->request.has_snapshot()) {
      response = MakeErrorResponse(key.second,
                                   read.request->request.has_transaction()
                                       ? MakeError(sqlstate::kSerializationFailure,
                                                   "could not repeat the transaction's writes: {}",
                                                   part.status.error().message)
                                       : part.status);
    }
  } else if (part.ok()) {
    response = MakeResultResponse(key.second, {std::move(part.rows), part.row_count});
    response.set_is_partial(part.has_more_rows);
  } else if (part.outcome == storage::ExecuteOutcome::kStorageFault) {
    store_.ReportFault(part.status);
    response = replicator_.HasFollower() ? MakeResponse(key.second, rpc::WRONG_LEADER)
                                         : MakeErrorResponse(key.second, part.status);
    // The fault ends this leadership before a witness could confirm it.
    host_.clients().Respond(key.first, std::move(response));
    reads_.erase(key);
    return;
  } else {
    response = MakeErrorResponse(key.second, part.status);
  }
  if (!response.is_partial()) reads_.erase(key);
  // One proof covers the snapshot, and a continuation shows that the first part was released.
  replicator_.Respond(key.first, std::move(response), read.view ? read.view->last_lsn() : Lsn(),
                      !std::exchange(read.has_responded, true));
  host_.SchedulePoll(store_.shard_id());
}

void SnapshotReads::MarkAll() {
  marked_keys_.clear();
  for (const auto& [key, read] : reads_) marked_keys_.push_back(key);
}

bool SnapshotReads::HasMarked() const {
  return std::ranges::any_of(marked_keys_, [this](const Key& key) { return reads_.contains(key); });
}

}  // namespace kintsugi::shard
