#include "shard/shard_reader.h"

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/empty_shard_cache.h"
#include "shard/statement_results.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<uint64_t> kMaxShortResultBytes("reader.max_short_result_bytes", 256 << 10,
                                                     128);
// Replaying this many entries costs about as much as opening a connection.
constexpr Lsn kCheapReplayEntryCount = 32;

// Tells the steps of one statement apart, nearly always.
uint64_t GetStatementId(const PendingRequest& request) {
  return request.GetJobGroupId() + request.request.statement().sql().size();
}

}  // namespace

ShardReader::ShardReader(LeaderContext& context, SchemaUpgrader& schema_upgrader,
                         SnapshotResolver& snapshot_resolver)
    : context_(context),
      host_(context.host),
      store_(context.store),
      replicator_(context.replicator),
      scheduler_(context.scheduler),
      writer_(context.writer),
      queues_(context.queues),
      responder_(context.responder),
      schema_upgrader_(schema_upgrader),
      snapshot_resolver_(snapshot_resolver),
      history_(context.history),
      snapshot_reads_(host_, store_, replicator_, queues_) {}

Step ShardReader::RunRead(const RequestPointer& request) {
  if (request->is_cancelled) return responder_.FailCancelled(*request);
  if (request->is_waiting_for_page) return Step::kBlocked;
  if (const auto step = RunIfUnwritten(request)) return *step;
  if (const auto step = schema_upgrader_.CheckVersions(*request)) return *step;
  if (request->request.has_snapshot()) {
    if (const auto step = RunUnlessLatest(request, /*transaction=*/nullptr)) return *step;
  }
  if (!request->is_long && request->key_hashes().empty() &&
      host_.budget_overruns().IsLongStatement(GetStatementId(*request))) {
    // The next poll starts it, because this one may be collecting a batch.
    request->is_long = true;
    host_.SchedulePoll(store_.shard_id());
    return Step::kStalled;
  }
  if (request->is_long) return RunSnapshotRead(request);

  storage::Database* database = nullptr;
  Lsn visible_lsn = 0;
  if (!scheduler_.IsOccupied() && !writer_.is_busy()) {
    database = scheduler_.Acquire(nullptr, /*is_long=*/false);
    visible_lsn = writer_.GetVisibleLsn(request->key_hashes());
  } else if (!store_.has_uncommitted_rows()) {
    if (!reader_ || reader_lsn_ != store_.file_lsn()) {
      const auto snapshot = store_.CreateSnapshot();
      if (!snapshot) return Step::kStalled;
      if (!OpenReader(*snapshot, store_.file_lsn())) return RunSnapshotRead(request);
    }
    database = reader_.get();
  }
  return database == nullptr ? Step::kStalled : ExecuteRead(request, *database, visible_lsn);
}

Step ShardReader::RunOnFrozenCommit(const RequestPointer& request) {
  const ShardStore::FrozenCommit& commit = *store_.frozen_commit();
  const rpc::Request& message = request->request;
  KINTSUGI_CHECK(request->IsPlainRead());
  if (request->is_cancelled) return responder_.FailCancelled(*request);
  if (request->is_waiting_for_page || message.has_snapshot() ||
      message.schema_version() != commit.schema_version ||
      message.reference_version() > host_.cluster().reference_version) {
    return Step::kBlocked;
  }
  KINTSUGI_PROBE("leader.read_on_frozen_commit");
  if (!request->is_long &&
      ((reader_ && reader_lsn_ == commit.lsn) || OpenReader(*commit.image, commit.lsn))) {
    return ExecuteRead(request, *reader_, /*visible_lsn=*/0);
  }
  if (!snapshot_reads_.HasCapacityFor(*request)) return Step::kBlocked;
  snapshot_reads_.Start(request, {.image = commit.image}, /*commit=*/nullptr);
  return Step::kDone;
}

bool ShardReader::OpenReader(const storage::ShardSnapshot& image, Lsn lsn) {
  const storage::NonBlockingScope scope;
  auto reader = image.OpenReader();
  if (!reader.ok()) return false;
  reader_ = *std::move(reader);
  reader_lsn_ = lsn;
  return true;
}

std::optional<Step> ShardReader::RunUnlessLatest(const RequestPointer& request,
                                                 const Transaction* transaction,
                                                 ViewReader read_on_view) {
  const size_t write_count = transaction != nullptr && request->request.has_write()
                                 ? transaction->write_ends.size()
                                 : request->request.read().write_count();
  if (transaction != nullptr && write_count > transaction->write_ends.size()) {
    return responder_.FailLostTransaction(*request);
  }
  PinnedCommitPointer commit;
  if (const auto step = snapshot_resolver_.ResolveRead(*request, commit)) return step;
  if (!commit && (transaction == nullptr || write_count == transaction->write_ends.size()))
    return {};
  if (read_on_view && transaction != nullptr && write_count == transaction->write_ends.size()) {
    if (const auto step = read_on_view(commit)) return step;
  }
  if (!snapshot_reads_.HasCapacityFor(*request)) return Step::kBlocked;

  PrivateView::Definition view = {.last_lsn = store_.applied_lsn()};
  if (commit) {
    view.timestamp = request->GetSnapshotTimestamp();
    view.last_lsn = std::max(commit->file_lsn, history_.GetLastVisibleLsn(view.timestamp));
  } else if (commit = store_.PinLastCommit(); !commit) {
    return Step::kStalled;
  }
  view.image = commit->image;
  view.file_lsn = commit->file_lsn;
  if (view.last_lsn - view.file_lsn > kCheapReplayEntryCount && !request->is_long &&
      request->request.has_read() && request->request.snapshot().prefers_restart()) {
    return snapshot_resolver_.RefuseSnapshot(*request);
  }
  if (transaction != nullptr && write_count != 0 &&
      KINTSUGI_SAFETY_RULE("snapshot_includes_own_writes")) {
    KINTSUGI_PROBE("snapshot.own_writes_replayed");
    view.own_writes =
        transaction->writes.CopyPrefix(transaction->write_ends[write_count - 1].statement_count);
  }
  return StartView(request, std::move(view), std::move(commit));
}

Step ShardReader::StartView(const RequestPointer& request, PrivateView::Definition view,
                            PinnedCommitPointer commit) {
  // Otherwise the next view would replay the same entries again.
  if (store_.applied_lsn() - store_.file_lsn() > kCheapReplayEntryCount) scheduler_.RequestCommit();
  snapshot_reads_.Start(request, std::move(view), std::move(commit));
  return Step::kDone;
}

std::optional<Step> ShardReader::RunIfUnwritten(const RequestPointer& request) {
  const rpc::Request& message = request->request;
  // A write of rows logs the schema first, so a shard at version 0 has none.
  if (store_.state().schema_version() != 0) return std::nullopt;
  if (message.reference_version() > host_.cluster().reference_version) return Step::kBlocked;
  replication::EmptyShardCache& cache = host_.empty_shards();
  storage::Database* database =
      request->is_long ? nullptr
                       : cache.GetDatabase(context_.colocation_id, message.schema_version());
  replication::EmptyShardCache::Image image;
  if (database == nullptr) {
    image = cache.GetImage(context_.colocation_id, message.schema_version());
    if (image.is_building) return Step::kBlocked;
    if (!image.snapshot) return std::nullopt;
  }
  if (PinnedCommitPointer commit; message.has_snapshot()) {
    if (const auto step = snapshot_resolver_.ResolveRead(*request, commit)) return step;
  }
  if (database != nullptr) return ExecuteRead(request, *database, /*visible_lsn=*/0);
  if (!snapshot_reads_.HasCapacityFor(*request)) return Step::kBlocked;
  snapshot_reads_.Start(request, {.image = std::move(image.snapshot)}, /*commit=*/nullptr);
  return Step::kDone;
}

Step ShardReader::ExecuteRead(const RequestPointer& request, storage::Database& database,
                              Lsn visible_lsn) {
  const storage::ExecuteOptions options = {
      .reference_snapshot = request->GetReferences(host_.cluster()).get(),
      .lock_collector = request->lock_collector.get(),
      .is_read_only = true,
      .work_budget = kReadWorkBudget,
      .max_result_bytes = kMaxShortResultBytes,
      .avoids_disk_reads = true,
      .random_salt = store_.shard_id()};
  if (queues_.batch()) return queues_.AddToBatch(request, options);
  return FinishRead(request, database.Execute(request->request.statement(), options), visible_lsn);
}

bool ShardReader::IsConfirmedBySender(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  return (message.read().is_confirmed_by_sender() || message.write().is_confirmed_by_sender()) &&
         message.epoch() == context_.epoch && replicator_.AreReadsProvenByMembers();
}

Step ShardReader::FinishRead(const RequestPointer& request, storage::ExecuteResult result,
                             Lsn visible_lsn) {
  if (NeedsPage(result)) return queues_.WaitForPage(request, result);
  if (NeedsBackground(result)) {
    // A refused allocation makes SQLite roll back the transaction, even in a read.
    if (KINTSUGI_SAFETY_RULE("revert_after_failed_read")) scheduler_.HandleFailure(result);
    request->is_long = true;
    if (request->key_hashes().empty()) host_.budget_overruns().AddOverrun(GetStatementId(*request));
    host_.SchedulePoll(store_.shard_id());
    return Step::kStalled;
  }
  if (!result.ok()) return responder_.FailStatement(*request, result);
  const bool is_confirmed_by_sender = IsConfirmedBySender(*request);
  rpc::Response response = MakeResultResponse(request->request.sequence(), TakeResult(result));
  response.set_needs_confirmation(is_confirmed_by_sender);
  replicator_.Respond(request->connection_id, std::move(response), visible_lsn,
                      !is_confirmed_by_sender);
  return Step::kDone;
}

Step ShardReader::RunSnapshotRead(const RequestPointer& request) {
  if (!snapshot_reads_.HasCapacityFor(*request)) return Step::kBlocked;
  if (store_.has_uncommitted_rows()) {
    if (writer_.is_busy() || scheduler_.holds_writes()) return Step::kStalled;
    // With an entry in flight, a commit would hold the writes until it is durable.
    if (replicator_.commit_lsn() < store_.applied_lsn()) return RunOnReplayedLog(request, nullptr);
    if (!scheduler_.CommitFile()) return Step::kStalled;
  }
  auto snapshot = store_.CreateSnapshot();
  if (!snapshot) return Step::kStalled;
  snapshot_reads_.Start(request, {.image = std::move(snapshot)}, /*commit=*/nullptr);
  return Step::kDone;
}

Step ShardReader::RunOnReplayedLog(const RequestPointer& request, const Transaction* transaction) {
  if (!snapshot_reads_.HasCapacityFor(*request)) return Step::kBlocked;
  const PinnedCommitPointer commit = store_.PinLastCommit();
  if (!commit) return Step::kStalled;
  PrivateView::Definition view = {
      .image = commit->image, .file_lsn = commit->file_lsn, .last_lsn = store_.applied_lsn()};
  if (transaction != nullptr) {
    view.own_writes = transaction->writes.CopyPrefix(transaction->writes.size());
  }
  return StartView(request, std::move(view), commit);
}

void ShardReader::CloseUnusedSnapshot() {
  if (reader_ && !scheduler_.IsOccupied() && !writer_.is_busy() &&
      store_.frozen_commit() == nullptr) {
    reader_ = nullptr;
  }
}

}  // namespace kintsugi::shard
