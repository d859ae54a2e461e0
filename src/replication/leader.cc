#include "replication/leader.h"

#include <algorithm>

#include "common/probe.h"
#include "replication/responses.h"

namespace kintsugi::replication {
namespace {

constexpr size_t kMaxRequestCount = 32768;
// Bounds the time for which one shard holds the event loop.
constexpr int kRequestsPerPoll = 64;
constexpr uint64_t kMaxUnsyncedLogBytes = 32 << 20;
constexpr int64_t kDrainTimeoutUs = 40 * kMicrosecondsPerMillisecond;
constexpr int64_t kUrgentDrainTimeoutUs = kMicrosecondsPerSecond;
constexpr int64_t kDrainRetryIntervalUs = kMicrosecondsPerSecond;
constexpr int64_t kIdleTransactionTimeoutUs = 600 * kMicrosecondsPerSecond;

bool IsPlainRead(const PendingRequest& request) {
  return request.request.operation() == rpc::READ && !request.request.has_transaction();
}

}  // namespace

Leader::Leader(Host& host, ShardStore& store, const rpc::ShardConfig& config)
    : host_(host),
      store_(store),
      leader_epoch_(config.leader_epoch()),
      colocation_id_(config.colocation_id()),
      replicator_(host, store, leader_epoch_),
      lock_waits_(host, transactions_),
      scheduler_(store, replicator_, transactions_),
      writer_(host, store, replicator_),
      snapshot_reads_(host, store, replicator_),
      resolver_(host, store, transactions_,
                [this](rpc::Request request) {
                  auto pending = std::make_shared<PendingRequest>();
                  pending->request = std::move(request);
                  Submit(std::move(pending));
                  host_.SchedulePoll(store_.shard_id());
                }),
      wake_timer_(host.loop()) {
  if (host.config().read_proof == ReadProof::kLease) {
    lease_expiry_us_ = host.loop().GetMonotonicTimeUs() + kLeaseDurationUs;
  }
  Configure(config);
}

Leader::~Leader() {
  auto refuse = [this](const RequestPointer& request) {
    host_.clients().Respond(request->connection_id,
                            MakeResponse(request->request.sequence(), rpc::WRONG_LEADER));
  };
  std::for_each(reads_.begin(), reads_.end(), refuse);
  std::for_each(writes_.begin(), writes_.end(), refuse);
  std::for_each(blocked_.begin(), blocked_.end(), refuse);
  for (const RequestPointer& request : ListRunningRequests()) {
    request->is_cancelled = true;
    refuse(request);
  }
  if (store_.is_busy() || UsesConnection() || store_.applied_lsn() != store_.file_lsn()) {
    store_.Revert();
  }
}

void Leader::Configure(const rpc::ShardConfig& config) {
  if (std::exchange(epoch_, config.epoch()) != config.epoch()) {
    is_log_final_ = false;
    verifier_ = nullptr;
  }
  writer_.set_epoch(epoch_);
  replicator_.Configure(config);
  is_blocked_by_repair_ = config.repair().blocks_writes();
  // A request to drain may have been withdrawn.
  if (!is_log_final_) drain_deadline_us_ = 0;
  needs_wake_ = true;
}

void Leader::Drain(bool is_urgent) {
  const int64_t now_us = host_.GetRunningTimeUs();
  if (is_log_final_ || (now_us < next_drain_time_us_ && !is_urgent)) return;
  if (drain_deadline_us_ == 0) {
    drain_deadline_us_ = now_us + (is_urgent ? kUrgentDrainTimeoutUs : kDrainTimeoutUs);
  }
  const bool is_overdue = now_us >= drain_deadline_us_;
  // The follower must replay its backlog before it can serve.
  const bool is_quiet = !HasOpenTransactions() && snapshot_reads_.size() == 0 && !verifier_ &&
                        !replicator_.IsBacklogged();
  if (MayLog() && !store_.is_busy() && (is_quiet || (is_overdue && is_urgent))) {
    is_log_final_ = true;
  } else if (is_overdue && !is_urgent) {
    drain_deadline_us_ = 0;
    next_drain_time_us_ = now_us + kDrainRetryIntervalUs;
  }
}

bool Leader::IsDrained() const {
  return is_log_final_ && replicator_.commit_lsn() == store_.last_lsn();
}

void Leader::Submit(RequestPointer request) {
  if (GetRequestCount() >= kMaxRequestCount && request->request.operation() <= rpc::WRITE &&
      !request->request.has_transaction()) {
    KINTSUGI_PROBE("leader.busy");
    return host_.clients().Respond(request->connection_id,
                                   MakeResponse(request->request.sequence(), rpc::BUSY));
  }
  if (request->request.is_cancelled()) request->is_cancelled = has_cancellations_ = true;
  if (request->request.has_transaction() && request->request.operation() != rpc::RESOLVE) {
    KeepAlive(request->request.transaction());
  }
  (IsPlainRead(*request) ? reads_ : writes_).push_back(std::move(request));
}

void Leader::Cancel(ConnectionId connection_id, uint64_t sequence) {
  auto cancel = [&](const RequestPointer& request) {
    if (request->connection_id != connection_id || request->request.sequence() != sequence) return;
    request->is_cancelled = has_cancellations_ = true;
  };
  std::for_each(reads_.begin(), reads_.end(), cancel);
  std::for_each(writes_.begin(), writes_.end(), cancel);
  std::for_each(blocked_.begin(), blocked_.end(), cancel);
  std::ranges::for_each(ListRunningRequests(), cancel);
  snapshot_reads_.Cancel(connection_id, sequence);
}

void Leader::Continue(ConnectionId connection_id, uint64_t sequence) {
  snapshot_reads_.Continue(connection_id, sequence);
}

void Leader::KeepAlive(const rpc::TransactionId& id) {
  if (auto transaction = transactions_.Find(id)) {
    transaction->last_active_time_us = host_.GetRunningTimeUs();
  }
}

void Leader::HandleProbe(const rpc::DeadlockProbe& probe) {
  for (const RequestPointer& request : blocked_) {
    if (MakeTransactionKey(request->request.transaction()) == MakeTransactionKey(probe.target())) {
      return lock_waits_.ForwardProbe(probe, *request);
    }
  }
}

void Leader::DropConnection(ConnectionId connection_id) {
  auto is_dropped = [connection_id](const RequestPointer& request) {
    return request->connection_id == connection_id;
  };
  std::erase_if(reads_, is_dropped);
  std::erase_if(writes_, is_dropped);
  std::erase_if(blocked_, is_dropped);
  for (const RequestPointer& request : ListRunningRequests()) {
    if (is_dropped(request)) request->is_cancelled = true;
  }
  snapshot_reads_.DropConnection(connection_id);
  const TransactionTable::Map transactions = transactions_.transactions();
  for (const auto& [key, transaction] : transactions) {
    if (transaction->connection_id != connection_id) continue;
    transaction->connection_id = 0;
    if (!transaction->is_prepared) EndTransaction(*transaction);
  }
}

NextPoll Leader::Poll() {
  replicator_.ReleaseResponses();
  writer_.Poll();
  bool needs_tick = !PrepareState();
  bool is_resolving = false;
  if (!needs_tick) {
    const int64_t now_us = host_.GetRunningTimeUs();
    if (std::exchange(last_tick_time_us_, now_us) != now_us) {
      needs_wake_ = true;
      AbortIdleTransactions();
    }
    const uint64_t reference_version = host_.cluster().reference_version;
    needs_wake_ |= std::exchange(last_reference_version_, reference_version) != reference_version;
    if (!writer_.is_busy()) {
      if (has_cancellations_) AnswerCancelledRequests();
      scheduler_.Poll();
    }
    if (needs_wake_) WakeBlockedRequests();
    if (ShouldCollectBatch()) batch_ = std::make_shared<StatementBatch>();
    RunQueue(reads_, &Leader::MayRunReads);
    RunQueue(writes_, &Leader::MayRunWrites);
    if (needs_wake_ && !blocked_.empty()) host_.SchedulePoll(store_.shard_id());
    if (store_.is_state_current()) is_resolving = resolver_.Poll();
  }
  if (verifier_ && verifier_->Poll()) {
    verifier_ = nullptr;
    needs_wake_ = true;
  }
  if (reader_ && !scheduler_.IsOccupied() && !writer_.is_busy()) reader_ = nullptr;
  if (batch_ && !store_.is_busy()) StartBatch();
  const NextPoll next_poll = replicator_.Flush();
  needs_tick |= next_poll == NextPoll::kOnTick || GetRequestCount() != 0 || writer_.is_busy() ||
                drain_deadline_us_ != 0;
  if (needs_tick) return NextPoll::kOnTick;
  const bool has_deferred_work = is_resolving || !transactions_.transactions().empty() ||
                                 UsesConnection() || store_.file_lsn() != store_.last_lsn();
  return has_deferred_work ? NextPoll::kOnHeartbeat : next_poll;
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

// Replays the log after a start, a promotion or a revert. Returns whether requests may run.
bool Leader::PrepareState() {
  if (!store_.fault().ok()) return false;
  if (!writer_.is_busy() && !store_.is_state_current()) {
    store_.Replay(store_.last_lsn(), replicator_.commit_lsn());
    return false;
  }
  if (lease_expiry_us_ != 0) {
    if (host_.loop().GetMonotonicTimeUs() < lease_expiry_us_) return false;
    lease_expiry_us_ = 0;
  }
  if (!std::exchange(has_loaded_transactions_, true)) LoadPreparedTransactions();
  if (MayLog() && (needs_epoch_mark_ || store_.state().has_fragments())) {
    if (store_.GetDatabase() == nullptr) return false;
    needs_epoch_mark_ = false;
    writer_.Write({}, nullptr);
  }
  return true;
}

void Leader::LoadPreparedTransactions() {
  for (const auto& [key, recovered] : store_.state().prepared()) {
    const rpc::PreparedTransaction& prepared = recovered.header;
    KINTSUGI_PROBE("transaction.recovered");
    const std::shared_ptr<Transaction> transaction = transactions_.Begin(prepared.id(), 0);
    transaction->is_prepared = transaction->is_recovered = true;
    transaction->is_long = recovered.statements.is_long();
    transaction->last_active_time_us = host_.GetRunningTimeUs();
    const std::vector<uint64_t> key_hashes(prepared.key_hashes().begin(),
                                           prepared.key_hashes().end());
    if (!key_hashes.empty()) transactions_.Lock(*transaction, key_hashes);
    if (prepared.locks_shard()) transactions_.Lock(*transaction, {});
  }
}

void Leader::RunQueue(RequestQueue& queue, bool (Leader::*may_run)() const) {
  for (int count = 0; !queue.empty() && (this->*may_run)(); ++count) {
    if (count == kRequestsPerPoll || (batch_ && !CanJoinBatch(*queue.front()))) {
      return host_.SchedulePoll(store_.shard_id());
    }
    const Step step = Run(queue.front());
    if (step == Step::kStalled) return;
    if (step == Step::kBlocked) blocked_.push_back(std::move(queue.front()));
    queue.pop_front();
    // Waiters take released locks before later requests do.
    if (needs_wake_) WakeBlockedRequests();
  }
}

Leader::Step Leader::Run(const RequestPointer& request) {
  switch (request->request.operation()) {
    case rpc::READ:
      if (!request->is_cancelled && MayMissCommit(*request)) return Step::kBlocked;
      return request->request.has_transaction() ? RunStatement(request) : RunRead(request);
    case rpc::WRITE:
      return RunStatement(request);
    case rpc::COMMIT:
      return RunCommit(*request);
    case rpc::PREPARE:
      return RunPrepare(*request);
    case rpc::COMMIT_PREPARED:
      return RunCommitPrepared(request);
    case rpc::ABORT:
      return RunAbort(*request);
    case rpc::RESOLVE:
      return RunResolve(*request);
    case rpc::FORGET:
      return RunForget(*request);
    case rpc::ROLLBACK_TO:
      return RunRollbackTo(*request);
    case rpc::VERIFY:
      return RunVerify(request);
    default:
      return Fail(*request, MakeError(sqlstate::kProtocolViolation, "unknown operation {}",
                                      static_cast<int>(request->request.operation())));
  }
}

bool Leader::MayRunReads() const {
  if (batch_ && store_.is_busy()) return false;
  return store_.fault().ok() && (writer_.is_busy() || store_.is_state_current());
}

bool Leader::MayRunWrites() const {
  return MayLog() && !store_.is_busy() && !scheduler_.holds_writes() && !is_blocked_by_repair_ &&
         !is_throttled_ && !replicator_.IsBacklogged() &&
         host_.log().GetUnsyncedBytes() < kMaxUnsyncedLogBytes;
}

bool Leader::MayLog() const {
  return store_.fault().ok() && store_.is_state_current() && !writer_.is_busy() && !is_log_final_;
}

void Leader::WakeBlockedRequests() {
  needs_wake_ = false;
  lock_waits_.StartPass();
  for (auto request = blocked_.rbegin(); request != blocked_.rend(); ++request) {
    RequestQueue& queue = IsPlainRead(**request) ? reads_ : writes_;
    queue.push_front(std::move(*request));
  }
  blocked_.clear();
}

// Lets cancelled statements pass a stalled queue. They need the state, but not the connection.
void Leader::AnswerCancelledRequests() {
  has_cancellations_ = false;
  auto answer = [this](const RequestPointer& request) {
    if (!request->is_cancelled || request->request.operation() > rpc::WRITE) return false;
    // The earlier attempt of a repeated write may be the one that is running.
    for (const RequestPointer& running : ListRunningRequests()) {
      if (running->origin == request->origin &&
          running->request.sequence() == request->request.sequence()) {
        return false;
      }
    }
    Run(request);
    return true;
  };
  std::erase_if(reads_, answer);
  std::erase_if(writes_, answer);
  std::erase_if(blocked_, answer);
}

void Leader::AbortIdleTransactions() {
  for (const auto& [key, transaction] : transactions_.transactions()) {
    const int64_t idle_us = host_.GetRunningTimeUs() - transaction->last_active_time_us;
    if (!transaction->is_prepared && idle_us >= kIdleTransactionTimeoutUs && !running_) {
      return EndTransaction(*std::shared_ptr(transaction));
    }
  }
}

bool Leader::HasOpenTransactions() const {
  return std::any_of(transactions_.transactions().begin(), transactions_.transactions().end(),
                     [](const auto& entry) { return !entry.second->is_prepared; });
}

size_t Leader::GetRequestCount() const {
  return reads_.size() + writes_.size() + blocked_.size() + (running_ ? 1 : 0) +
         (batch_ ? batch_->items().size() : 0) + (verifier_ ? 1 : 0) + snapshot_reads_.size() +
         replicator_.held_response_count();
}

std::vector<RequestPointer> Leader::ListRunningRequests() const {
  std::vector<RequestPointer> requests;
  if (running_) requests.push_back(running_);
  if (!batch_) return requests;
  for (const StatementBatch::Item& item : batch_->items()) requests.push_back(item.request);
  return requests;
}

Leader::Step Leader::Answer(const PendingRequest& request, rpc::Response response) {
  replicator_.Respond(request.connection_id, std::move(response), store_.last_lsn(),
                      /*needs_proof=*/true);
  return Step::kDone;
}

Leader::Step Leader::Succeed(const PendingRequest& request) {
  return Answer(request, MakeResponse(request.request.sequence()));
}

Leader::Step Leader::Fail(const PendingRequest& request, const Status& status) {
  return Answer(request, MakeErrorResponse(request.request.sequence(), status));
}

Leader::Step Leader::FailLostTransaction(const PendingRequest& request) {
  return Fail(request,
              MakeError(sqlstate::kSerializationFailure,
                        "the transaction was aborted on shard {}: its leader or schema changed, or "
                        "it was idle while other requests waited for its locks",
                        store_.shard_id()));
}

}  // namespace kintsugi::replication
