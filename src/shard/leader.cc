#include "shard/leader.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "rpc/operations.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<size_t> kMaxRequestCount("leader.max_request_count", 32768, 3);
constexpr size_t kMaxWaitingCountForReads = 1 << 18;
// These bound the time for which one shard holds the event loop.
const ShrinkableLimit<int> kRequestsPerPoll("leader.requests_per_poll", 64, 1);
constexpr int64_t kBlockedRequestsPerRequest = 16;  // These count as one request.
constexpr int64_t kWorkPerPoll = 100'000;
const ShrinkableLimit<uint64_t> kMaxUnsyncedLogBytes("leader.max_unsynced_log_bytes", 32 << 20,
                                                     4 << 10);

}  // namespace

Leader::Leader(Host& host, ShardStore& store, const rpc::ShardConfig& config,
               bool awaits_epoch_mark, Lsn known_commit_lsn, bool was_sole)
    : context_{host, store, config.colocation_id(), config.leader_epoch()} {
  if (awaits_epoch_mark) {
    needs_epoch_mark_ =
        config.leader_epoch() > 1 && store.log().last_epoch() < config.leader_epoch();
    replicator_.AwaitEpochMark(store.last_lsn() + (needs_epoch_mark_ ? 1 : 0), known_commit_lsn);
  }
  if (was_sole) replicator_.ForgetWitnessStart();
  Configure(config);
}

void Leader::Resign() {
  auto refuse = [this](const RequestPointer& request) {
    host_.clients().Respond(request->connection_id,
                            MakeResponse(request->request.sequence(), rpc::WRONG_LEADER));
  };
  queues_.WakeLockWaiters();
  queues_.VisitWaitingRequests(refuse);
  for (const RequestPointer& request : queues_.ListRunningRequests()) {
    request->is_cancelled = true;
    refuse(request);
  }
  if (verifier_) verifier_->Refuse();
  index_builder_.StopBuild();
  reader_.snapshot_reads().RefuseAll();
  replicator_.RefuseHeldResponses();
  writer_.AnswerHiddenWrite(/*is_visible=*/false);
  store_.ReleaseFrozenCommit();
  if (store_.is_busy() || UsesConnection() || store_.applied_lsn() != store_.file_lsn()) {
    writer_.AbandonEntry();
    store_.Revert();
  }
}

void Leader::Configure(const rpc::ShardConfig& config) {
  split_.Configure(config, /*is_new_epoch=*/context_.epoch != config.epoch());
  if (std::exchange(context_.epoch, config.epoch()) != config.epoch()) {
    context_.is_log_final = false;
    if (verifier_) std::exchange(verifier_, nullptr)->Refuse();
    handover_ = {};
    if (replicator_.HasNewFollower(config))
      last_snapshot_before_followers_ = host_.snapshots().last_number();
    participant_.SetAdmission(Handover::Admission::kAll);
  }
  writer_.set_epoch(context_.epoch);
  replicator_.Configure(config);
  is_blocked_by_repair_ = config.repair().blocks_writes();
  is_rebuildable_ = config.is_rebuildable();
  queues_.RequestWake();
}

bool Leader::Drain(NodeId successor_node_id, bool is_urgent, bool may_decline) {
  // The successor logs no mark, and relies on this leader's.
  if (context_.is_log_final || needs_epoch_mark_) return true;
  const Replica* follower = replicator_.FindReplica(successor_node_id);
  KINTSUGI_CHECK(follower != nullptr);
  // The follower can serve a snapshot only if it was this leader's follower when that was opened.
  const bool has_older_snapshot =
      host_.snapshots().HasSnapshotUpTo(last_snapshot_before_followers_);
  const bool is_required = host_.cluster().IsNodeDraining(host_.cluster().own_node_id);
  const Handover::Output output = StepHandover(
      {.now_us = host_.GetRunningTimeUs(),
       .is_urgent = is_urgent,
       .is_required = is_required,
       // A new epoch would restart the verification.
       .may_decline = may_decline && !is_urgent && !is_required && !verifier_,
       .shutdown_timeout_us = host_.config().shutdown_timeout_ms * kMicrosecondsPerMillisecond,
       .last_lsn = store_.last_lsn(),
       .follower_applied_lsn = follower->applied_lsn,
       .has_open_transactions = participant_.HasOpenTransactions(),
       .has_marked_transactions = participant_.HasMarkedTransactions(),
       .has_marked_reads = reader_.HasMarkedSnapshotReads() || verifier_ || has_older_snapshot,
       .has_long_reads =
           reader_.GetSnapshotReadCount() != 0 || verifier_ || (has_older_snapshot && !is_urgent),
       .is_connection_idle = context_.MayLog() && !store_.is_busy() && !IsFrozen()});
  return !output.declines;
}

void Leader::DrainForSplit(Lsn imported_lsn, bool awaits_import) {
  if (context_.is_log_final || needs_epoch_mark_ || !has_loaded_transactions_) return;
  // A prepared transaction counts too, because the children would lack its writes.
  const bool has_transactions = KINTSUGI_SAFETY_RULE("split_awaits_prepared")
                                    ? !context_.transactions.transactions().empty()
                                    : participant_.HasOpenTransactions();
  const bool was_holding = handover_.holds_transactions();
  StepHandover(
      {.now_us = host_.GetRunningTimeUs(),
       // A held write must not reach its timeout.
       .max_split_hold_us = host_.config().request_timeout_ms * kMicrosecondsPerMillisecond / 2,
       .last_lsn = store_.last_lsn(),
       .follower_applied_lsn = awaits_import ? Lsn() : imported_lsn,
       .has_open_transactions = has_transactions,
       .has_marked_transactions = participant_.HasMarkedTransactions(),
       .is_connection_idle =
           !awaits_import && context_.MayLog() && !store_.is_busy() && !IsFrozen()});
  if (context_.is_log_final) split_.NoteFinalLog();
  if (was_holding && !handover_.holds_transactions()) queues_.RequestWake();
}

void Leader::CancelDrain() {
  if (context_.is_log_final) return;
  handover_ = {};
  participant_.SetAdmission(Handover::Admission::kAll);
}

Handover::Output Leader::StepHandover(const Handover::Input& input) {
  const Handover::Output output = handover_.Step(input);
  if (output.marks_transactions) {
    participant_.MarkTransactions();
    reader_.MarkSnapshotReads();
  }
  if (output.requests_replay) replicator_.AwaitReplay(store_.last_lsn());
  participant_.SetAdmission(output.admission);
  context_.is_log_final = output.finalizes_log;
  return output;
}

bool Leader::HoldNewTransactions(bool should_hold) {
  if (handover_.holds_transactions() || context_.is_log_final) return false;
  if (should_hold && !replicator_.HasFollower()) return false;
  participant_.SetAdmission(should_hold ? Handover::Admission::kOlder : Handover::Admission::kAll);
  queues_.RequestWake();
  return true;
}

bool Leader::IsLogCommitted() const {
  return !writer_.is_busy() && replicator_.commit_lsn() == store_.last_lsn();
}

bool Leader::IsDrained() const { return context_.is_log_final && IsLogCommitted(); }

bool Leader::HasCapacityFor(const rpc::Request& request) const {
  const size_t request_count = GetRequestCount();
  if (request_count < kMaxRequestCount || !rpc::IsReadOrWrite(request) ||
      request.has_transaction()) {
    return true;
  }
  // Waiting writes must not keep out a read, whose transaction may hold the locks that they need.
  const size_t waiting_count = queues_.GetWaitingWriteCount();
  return request.has_read() && request_count - waiting_count < kMaxRequestCount &&
         waiting_count < kMaxWaitingCountForReads &&
         KINTSUGI_SAFETY_RULE("reads_pass_waiting_writes");
}

void Leader::Submit(RequestPointer request) {
  if (!HasCapacityFor(request->request)) {
    KINTSUGI_PROBE("leader.busy");
    return host_.clients().Respond(request->connection_id,
                                   MakeResponse(request->request.sequence(), rpc::BUSY));
  }
  if (request->request.is_cancelled()) request->is_cancelled = has_cancellations_ = true;
  if (request->request.has_transaction() && !request->request.has_resolve() &&
      !request->request.has_get_decision()) {
    participant_.KeepAlive(request->request.transaction());
  }
  request->arrival_event_number = context_.transactions.DrawEventNumber();
  queues_.AddRequest(std::move(request));
}

void Leader::Cancel(ConnectionId connection_id, uint64_t sequence) {
  auto cancel = [&](const RequestPointer& request) {
    if (request->connection_id != connection_id || request->request.sequence() != sequence) return;
    request->is_cancelled = has_cancellations_ = true;
  };
  queues_.WakeLockWaiter(connection_id, sequence);
  queues_.VisitWaitingRequests(cancel);
  std::ranges::for_each(queues_.ListRunningRequests(), cancel);
  reader_.snapshot_reads().Cancel(connection_id, sequence);
}

void Leader::Continue(ConnectionId connection_id, uint64_t sequence) {
  reader_.snapshot_reads().Continue(connection_id, sequence);
}

void Leader::DropConnection(ConnectionId connection_id) {
  auto is_dropped = [connection_id](const RequestPointer& request) {
    return request->connection_id == connection_id;
  };
  queues_.WakeLockWaiters();
  queues_.EraseWaitingRequests(is_dropped);
  for (const RequestPointer& request : queues_.ListRunningRequests()) {
    if (!is_dropped(request)) continue;
    request->is_cancelled = true;
    request->connection_id = 0;
  }
  reader_.snapshot_reads().DropConnection(connection_id);
  participant_.DropConnection(connection_id);
}

NextPoll Leader::Poll() {
  CheckConnectionOwner();
  replicator_.ReleaseResponses();
  writer_.Poll();
  if (store_.connection().TakeOpenTimeout()) FailRequestsWithoutDescriptor();
  bool needs_tick = !PrepareState();
  bool is_resolving = false;
  bool may_have_pending_drop = false;
  if (!needs_tick) {
    const int64_t now_us = host_.GetRunningTimeUs();
    if (std::exchange(last_tick_time_us_, now_us) != now_us) HandleTick();
    has_backlog_ = false;
    const uint64_t reference_version = host_.cluster().reference_version;
    if (std::exchange(last_reference_version_, reference_version) != reference_version)
      queues_.RequestWake();
    if (!writer_.is_busy()) PollScheduler();
    // Before the writes, which would never leave the file current for its snapshot.
    if (index_builder_.is_building()) index_builder_.Poll(MayRunWrites());
    if (split_.has_work()) split_.Poll(MayRunWrites());
    if (queues_.needs_wake()) queues_.WakeBlockedRequests();
    if (ShouldCollectBatch()) queues_.batch() = std::make_shared<StatementBatch>();
    RunQueue(/*runs_writes=*/false);
    RunQueue(/*runs_writes=*/true);
    if (queues_.needs_wake() && !queues_.blocked().empty()) host_.SchedulePoll(store_.shard_id());
    // Delivering the decision of a hidden write would reveal it.
    if (store_.is_state_current() && !IsFrozen()) is_resolving = participant_.PollResolver();
    may_have_pending_drop = !split_.is_retired() && (queues_.batch() || !MayRunWrites() ||
                                                     schema_upgrader_.ApplyPendingDrops());
  } else {
    PollWithoutState();
  }
  if (verifier_ && verifier_->Poll()) {
    verifier_ = nullptr;
    queues_.RequestWake();
  }
  reader_.CloseUnusedSnapshot();
  executor_.FreeUnusedViews();
  if (queues_.batch() && !store_.is_busy()) StartBatch();
  // A large transaction has ended before all of its entry is written.
  replicator_.SetHasOpenTransactions(participant_.HasOpenTransactions() ||
                                     (replicator_.has_open_transactions() && writer_.is_busy()));
  const NextPoll next_poll = replicator_.Flush();
  needs_tick |= next_poll == NextPoll::kOnTick || GetRequestCount() != 0 || writer_.is_busy() ||
                handover_.holds_transactions() || index_builder_.is_building() ||
                split_.has_work() || IsFrozen();
  if (needs_tick) return NextPoll::kOnTick;
  const bool has_deferred_work = is_resolving || may_have_pending_drop ||
                                 !context_.transactions.transactions().empty() || UsesConnection();
  if (has_deferred_work) return NextPoll::kOnHeartbeat;
  return store_.file_lsn() != store_.last_lsn() ? NextPoll::kAfterDeferral : next_poll;
}

void Leader::HandleTick() {
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  // Woken requests return to the front, so waking them on each tick could starve the others.
  if (!has_backlog_) {
    last_tick_wake_number_ = context_.transactions.DrawEventNumber();
    queues_.RequestWake();
  }
  queues_.lock_waiters().StartChecks(now_us);
  if (queues_.running()) queues_.WakeLockWaiters(now_us);
  participant_.AbortIdleTransactions();
  reader_.snapshot_reads().ExpireReads();
  if (queues_.needs_wake()) queues_.WakeBlockedRequests();
  has_cancellations_ |= participant_.ExpireStalledLockWaits();
}

void Leader::PollScheduler() {
  if (const ShardStore::FrozenCommit* frozen = store_.frozen_commit()) {
    if (store_.is_busy()) return;
    if (store_.file_lsn() < frozen->hidden_lsn && !scheduler_.CommitFile()) return;
    if (store_.GetDatabase() == nullptr) return;
    store_.ReleaseFrozenCommit();
    writer_.AnswerHiddenWrite(/*is_visible=*/true);
    queues_.RequestWake();
  }
  // Not earlier, because the answer to a cancelled repetition of a hidden write would reveal it.
  if (has_cancellations_) AnswerCancelledRequests();
  scheduler_.Poll(/*has_requests=*/queues_.GetRequestCount() != 0);
}

void Leader::PollWithoutState() {
  if (queues_.GetRequestCount() == 0) return;
  store_.NoteWaitingWork();
  if (!IsFrozen()) return;
  if (queues_.needs_wake()) queues_.WakeBlockedRequests();
  RunQueue(/*runs_writes=*/false);
}

std::shared_ptr<const storage::ShardSnapshot> Leader::TakeImage(Lsn min_lsn, Lsn& lsn) {
  // The log must reach back to the image, which it does unless a fragmented entry is half written.
  if (writer_.is_busy() || !store_.is_state_current()) return nullptr;
  // Later entries are left to catch-up, because continuous writes always leave some uncommitted.
  if (store_.file_lsn() < std::max<Lsn>(min_lsn, 1) && store_.has_uncommitted_rows() &&
      !scheduler_.CommitFile()) {
    return nullptr;
  }
  lsn = store_.file_lsn();
  return store_.CreateSnapshot();
}

void Leader::CheckConnectionOwner() const {
  const ConnectionOwner owner = store_.connection().owner();
  // The converses do not hold, because a job may outlive the previous leader.
  KINTSUGI_CHECK(!queues_.batch() || owner == ConnectionOwner::kStatementBatch);
  // After a fault, Leader::Resign() answers the request that was running.
  KINTSUGI_CHECK(!queues_.running() || owner == ConnectionOwner::kLongStatement ||
                 !store_.fault().ok());
}

// Replays the log after a start, a promotion or a revert. Returns whether requests may run.
bool Leader::PrepareState() {
  if (!store_.fault().ok()) return false;
  if (!writer_.is_busy() && !store_.is_state_current()) {
    store_.Replay(store_.last_lsn(), replicator_.commit_lsn());
    return false;
  }
  if (!std::exchange(has_loaded_transactions_, true)) {
    participant_.LoadPreparedTransactions();
    context_.history.LoadState();
    // The answer to a read carries a commit time of at least every write that it has seen.
    if (KINTSUGI_SAFETY_RULE("leader_inherits_commit_time")) {
      host_.snapshots().RaiseCommitTime(store_.state().max_commit_time_us());
    }
  }
  if (context_.MayLog() && (needs_epoch_mark_ || store_.state().has_fragments())) {
    if (store_.GetDatabase() == nullptr) return false;
    KINTSUGI_PROBE("leader.marks_epoch");
    needs_epoch_mark_ = false;
    writer_.Write({}, nullptr);
  }
  return true;
}

void Leader::RunQueue(bool runs_writes) {
  if (runs_writes ? queues_.GetWaitingWriteCount() == 0 : queues_.reads().empty()) return;
  const int64_t work_limit = GetThreadWork() + kWorkPerPoll;
  int64_t budget = kRequestsPerPoll * kBlockedRequestsPerRequest;
  while (runs_writes ? MayRunWrites() : MayRunReads()) {
    RequestQueues::Queue& queue = runs_writes ? queues_.SelectWriteQueue() : queues_.reads();
    if (queue.empty()) return;
    const RequestPointer& request = queue.front();
    if (budget <= 0 || GetThreadWork() >= work_limit) {
      has_backlog_ |= request->queue_number < last_tick_wake_number_;
      return host_.SchedulePoll(store_.shard_id());
    }
    if (queues_.batch() && !CanJoinBatch(*request)) return host_.SchedulePoll(store_.shard_id());
    const int64_t earlier_work = GetThreadWork();
    request->EndWait();
    const Step step = Run(request);
    queues_.NoteStep(request, step);
    if (step == Step::kStalled) return;
    if (step != Step::kBlocked || GetThreadWork() != earlier_work)
      budget -= kBlockedRequestsPerRequest;
    if (step == Step::kBlocked) {
      budget -= request->lock_wait ? request->lock_wait->weight : 1;
      queues_.Block(std::move(queue.front()));
    }
    queue.pop_front();
    // Waiters take released locks before later requests do.
    if (queues_.needs_wake()) queues_.WakeBlockedRequests();
  }
}

bool Leader::OrderAfterReferenceWrites(rpc::Request& message) {
  if (message.sender_metadata_index() != 0 &&
      message.sender_metadata_index() < max_writer_announcement_index_ &&
      KINTSUGI_SAFETY_RULE("joins_know_writers_announcements")) {
    return false;
  }
  if (message.sender_reference_version() < max_writer_reference_version_ &&
      message.names_reference_tables() && !message.has_snapshot() &&
      KINTSUGI_SAFETY_RULE("references_follow_shard_writes")) {
    message.set_reference_version(
        std::max(message.reference_version(), max_writer_reference_version_));
  }
  if (!message.has_read()) {
    max_writer_reference_version_ =
        std::max(max_writer_reference_version_, message.sender_reference_version());
    max_writer_announcement_index_ =
        std::max(max_writer_announcement_index_, message.sender_announcement_index());
  }
  return true;
}

Step Leader::Run(const RequestPointer& request) {
  if (split_.is_retired()) {
    const bool has_running_reads = reader_.GetSnapshotReadCount() != 0;
    if (const auto step = split_.InterceptRequest(*request, has_running_reads)) return *step;
  }
  if (request->HasStaleReferences(host_.cluster()))
    return responder_.RefuseStaleRequest(*request, rpc::STALE_REFERENCES);
  if (request->HasStaleFencingToken(host_)) {
    KINTSUGI_PROBE("leader.stale_fencing_token");
    return responder_.RefuseStaleRequest(*request, rpc::STALE_FENCING_TOKEN);
  }
  if (is_rebuildable_ && (request->request.has_write() || request->request.has_build_index())) {
    has_blocked_first_write_ = true;
    return Step::kBlocked;
  }
  if (!OrderAfterReferenceWrites(request->request)) {
    KINTSUGI_PROBE("leader.unknown_announcement");
    return responder_.RefuseStaleRequest(*request, rpc::UNKNOWN_ANNOUNCEMENT);
  }
  switch (request->request.operation_case()) {
    case rpc::Request::kRead:
      if (writer_.HasInvisibleStaleWrite() && !request->is_cancelled) return Step::kBlocked;
      if (const auto step = snapshot_resolver_.AwaitDecidedCommits(*request)) return *step;
      if (request->request.read().skips_locked_rows()) {
        request->lock_collector = participant_.MakeLockCollector(
            *request, context_.transactions.Find(request->request.transaction()).get());
      }
      if (IsFrozen()) return reader_.RunOnFrozenCommit(request);
      return request->request.has_transaction() ? executor_.RunStatement(request)
                                                : reader_.RunRead(request);
    case rpc::Request::kWrite:
      if (const auto step = split_.InterceptLongWrite(*request)) return *step;
      return executor_.RunStatement(request);
    case rpc::Request::kCommit:
      return participant_.RunCommit(*request);
    case rpc::Request::kPrepare:
      // A shard that was only read may have no tables yet, which its first entry must create.
      if (request->request.has_read_locks() && store_.state().schema_version() == 0) {
        if (const auto step = schema_upgrader_.CheckVersions(*request)) return *step;
      }
      return participant_.RunPrepare(*request);
    case rpc::Request::kCommitPrepared:
      return participant_.RunCommitPrepared(request);
    case rpc::Request::kAbort:
      return participant_.RunAbort(*request);
    case rpc::Request::kResolve:
      return participant_.RunResolve(*request);
    case rpc::Request::kGetDecision:
      return IsFrozen() ? Step::kBlocked : snapshot_resolver_.RunGetDecision(*request);
    case rpc::Request::kGetUnresolved:
      return IsFrozen() ? Step::kBlocked : participant_.RunGetUnresolved(*request);
    case rpc::Request::kForget:
      return participant_.RunForget(*request);
    case rpc::Request::kRollbackTo:
      return participant_.RunRollbackTo(*request);
    case rpc::Request::kBuildIndex:
      return index_builder_.RunRequest(*request);
    case rpc::Request::kVerify:
      return RunVerify(request);
    default:
      return responder_.Fail(*request,
                             MakeError(sqlstate::kProtocolViolation, "unknown operation {}",
                                       static_cast<int>(request->request.operation_case())));
  }
}

Step Leader::RunVerify(const RequestPointer& request) {
  if (store_.last_lsn() == 0 || !replicator_.HasFollower()) {
    rpc::Response response = MakeResponse(request->request.sequence());
    response.set_is_consistent(true);
    return responder_.Answer(*request, std::move(response));
  }
  if (verifier_) return Step::kBlocked;
  if (store_.has_uncommitted_rows() && !scheduler_.CommitFile()) return Step::kStalled;
  auto snapshot = store_.CreateSnapshot();
  if (!snapshot) return Step::kStalled;
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::VERIFY);
  writer_.Write(std::move(entry), nullptr);
  replicator_.AwaitReplay(store_.last_lsn());
  verifier_ = std::make_unique<Verifier>(host_, store_, replicator_, request, store_.last_lsn(),
                                         std::move(snapshot));
  return Step::kDone;
}

bool Leader::MayRunReads() const {
  if (split_.is_stopped() && KINTSUGI_SAFETY_RULE("split_stops_reads")) return false;
  if (queues_.batch() && store_.is_busy()) return false;
  return store_.fault().ok() && (writer_.is_busy() || store_.is_state_current() || IsFrozen());
}

bool Leader::MayRunWrites() const {
  return context_.MayLog() && !store_.is_busy() && !scheduler_.holds_writes() && !IsFrozen() &&
         !is_blocked_by_repair_ && !is_throttled_ && !replicator_.IsBacklogged() &&
         host_.log().GetUnsyncedBytes() < kMaxUnsyncedLogBytes &&
         !store_.pool()->disk_budget().ShouldAwaitTrim();
}

// Lets cancelled statements pass a stalled queue. They need the state, but not the connection.
void Leader::AnswerCancelledRequests() {
  has_cancellations_ = false;
  auto answer = [this](const RequestPointer& request) {
    if (!request->is_cancelled || !rpc::IsReadOrWrite(request->request)) return false;
    // The earlier attempt of a repeated write may be the one that is running.
    for (const RequestPointer& running : queues_.ListRunningRequests()) {
      if (running->origin == request->origin &&
          running->GetFirstSequence() == request->GetFirstSequence()) {
        return false;
      }
    }
    Run(request);
    return true;
  };
  queues_.EraseWaitingRequests(answer);
}

// Their statements may hold all descriptors on other shards. A write that commits by itself holds
// none, and only the shard's state knows whether it is a repetition, so it keeps waiting.
void Leader::FailRequestsWithoutDescriptor() {
  const Status status = MakeError(sqlstate::kInsufficientResources,
                                  "too many open files: the worker of shard {} has reached its "
                                  "limit on file descriptors (RLIMIT_NOFILE)",
                                  store_.shard_id());
  queues_.WakeLockWaiters();
  queues_.EraseWaitingRequests([&](const RequestPointer& request) {
    if (!rpc::IsReadOrWrite(request->request) || request->IsExactlyOnce()) return false;
    host_.clients().Respond(request->connection_id,
                            MakeErrorResponse(request->request.sequence(), status));
    return true;
  });
}

size_t Leader::GetRequestCount() const {
  return queues_.GetRequestCount() + (verifier_ ? 1 : 0) + reader_.GetSnapshotReadCount() +
         replicator_.held_response_count();
}

bool Leader::ShouldCollectBatch() {
  if (queues_.reads().size() + queues_.writes().size() < host_.GetMinBatchSize()) return false;
  // Draining, and requests that cannot join, need a poll that leaves the connection free.
  if (!MayRunWrites() || scheduler_.has_resident() || handover_.holds_transactions()) return false;
  const RequestQueues::Queue& writes = queues_.SelectWriteQueue();
  return (queues_.reads().empty() || CanJoinBatch(*queues_.reads().front())) &&
         (writes.empty() || CanJoinBatch(*writes.front()));
}

bool Leader::CanJoinBatch(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  if (!rpc::IsReadOrWrite(message)) return false;
  if (message.has_transaction() || message.statement().sql().empty()) return false;
  if (request.is_long || request.HasLargeInput()) return false;
  if (participant_.NeedsRowLocks(request, /*transaction=*/nullptr)) return false;
  const uint64_t schema_version = store_.state().schema_version();
  if (schema_version == 0 || message.schema_version() != schema_version) return false;
  return message.has_read() || !queues_.batch() || !queues_.batch()->Supersedes(request);
}

void Leader::StartBatch() {
  if (queues_.batch()->items().empty()) {
    queues_.batch() = nullptr;
    return;
  }
  KINTSUGI_PROBE("leader.batch");
  store_.RunInBackground([batch = queues_.batch(), references = host_.cluster().references](
                             storage::Database& database) { batch->Execute(database); },
                         lifetime_.Guard([this] { FinishBatch(); }),
                         ConnectionOwner::kStatementBatch);
}

void Leader::FinishBatch() {
  const std::shared_ptr<StatementBatch> batch = std::exchange(queues_.batch(), nullptr);
  const bool is_reverted = std::ranges::any_of(batch->items(), [this](const auto& item) {
    return !item.options.is_read_only && item.request->HasStaleFencingToken(host_);
  });
  if (is_reverted) scheduler_.Revert();
  for (auto& [request, options, result] : batch->items()) {
    if (is_reverted) result.reset();
    Step step = Step::kStalled;
    if (result && options.is_read_only) {
      step = reader_.FinishRead(request, *std::move(result),
                                writer_.GetVisibleLsn(request->key_hashes()));
    } else if (result) {
      step = executor_.FinishShortStatement(request, nullptr, *std::move(result));
    }
    if (step != Step::kDone) queues_.Block(request);
    if (step == Step::kStalled) queues_.RequestWake();
  }
}

}  // namespace kintsugi::shard
