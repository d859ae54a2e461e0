#include "coordinator/execution/shard_client.h"

#include <algorithm>
#include <utility>

#include "common/memory_account.h"
#include "common/probe.h"
#include "rpc/operations.h"

namespace kintsugi::coordinator {
namespace {

constexpr int kSessionIdShift = 40;
// A batch of this size is sent without waiting for the end of the loop iteration.
constexpr size_t kMaxBatchSizeBytes = 256 << 10;
// A snapshot may never read an unreachable worker, so it waits only long enough for a failover.
constexpr int64_t kOpenSnapshotTimeoutUs = 2 * kMicrosecondsPerSecond;
constexpr int64_t kAnsweringLeaderTimeoutUs = kMicrosecondsPerSecond;
// An outage is observed at least every 100 ms, so after a longer gap the shard was available.
constexpr int64_t kMaxOutageGapUs = 500 * kMicrosecondsPerMillisecond;

Status ConvertError(const rpc::ErrorDetails& details) {
  return Error{.sqlstate = details.sqlstate(),
               .message = details.message(),
               .detail = details.detail(),
               .hint = details.hint(),
               .table_name = details.table_name(),
               .column_name = details.column_name(),
               .constraint_name = details.constraint_name()};
}

// A frame above the limit would close a connection that other sessions share.
Status CheckRequestSize(const rpc::Statement& statement, std::string_view shared_fields) {
  constexpr size_t kMaxRequestBytes = rpc::kMaxFrameSizeBytes - (64 << 20);
  size_t size_bytes = shared_fields.size() + statement.sql().size() + statement.parameters().size();
  for (const rpc::RowSet& input : statement.inputs()) size_bytes += input.rows().size();
  if (size_bytes <= kMaxRequestBytes) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "a request of {} bytes to a shard exceeds the limit of {} bytes", size_bytes,
                   kMaxRequestBytes);
}

}  // namespace

ShardClient::ShardClient(EventLoop& loop, ClusterView& cluster, rpc::Credentials credentials,
                         int64_t unavailable_timeout_ms)
    : loop_(loop),
      cluster_(cluster),
      credentials_(std::move(credentials)),
      unavailable_timeout_us_(unavailable_timeout_ms * kMicrosecondsPerMillisecond),
      tick_timer_(loop),
      request_count_(loop.metrics().AddCounter("kintsugi_shard_requests_total",
                                               "Requests to shards, without retries.")),
      retry_count_(loop.metrics().AddCounter(
          "kintsugi_shard_request_retries_total",
          "Attempts that met a lost connection, a change of leader or a full queue.")),
      suspicion_count_(loop.metrics().AddCounter("kintsugi_worker_suspicions_total",
                                                 "Reports of a silent or disconnected worker.")) {}

ShardClient::~ShardClient() = default;

void ShardClient::SetSession(uint32_t origin, uint64_t session_id) {
  if (std::exchange(session_id_, session_id) != session_id) worker_reference_version_ = 0;
  if (session_id == 0) return;
  origin_ = origin;
  next_sequence_ = std::max(next_sequence_, (session_id << kSessionIdShift) + 1);
}

rpc::TransactionId ShardClient::MakeTransactionId(int64_t start_time_us) {
  rpc::TransactionId id;
  id.set_origin(origin_);
  id.set_sequence(next_sequence_++);
  id.set_start_time_us(start_time_us);
  return id;
}

void ShardClient::OnClusterChanged() {
  // CloseConnection() may add connections.
  for (size_t node_id = 0; node_id < connections_.size(); ++node_id) {  // NOLINT
    WorkerConnection* connection = connections_[node_id].get();
    if (connection == nullptr ||
        connection->incarnation() == cluster_.GetIncarnation(connection->node_id())) {
      continue;
    }
    if (connection->is_open()) {
      CloseConnection(*connection, MakeError(sqlstate::kConnectionFailure, "the worker restarted"));
    }
    connection->ResetBackoff();
  }
  outages_.OnClusterChanged();
  const std::vector<ShardCall*> moved_calls = ListCallsInFlight([this](const ShardCall& call) {
    const std::optional<ShardLocation> location = cluster_.LocateShard(call.request_.shard_id());
    return !location || location->leader_epoch != call.leader_epoch_;
  });
  for (ShardCall* call : moved_calls) {
    KINTSUGI_PROBE("coordinator.call_moved_to_new_leader");
    if (call->IsReadOnly()) SendCancellation(*call);
    call->may_be_applied_ = true;
    RetryLostAttempt(*call, /*is_delayed=*/false);
  }
  DispatchParkedCalls();
}

bool ShardClient::HasUnfencedWrite() const {
  uint64_t max_token = abandoned_write_token_;
  for (const auto& entry : cancelled_write_tokens_) max_token = std::max(max_token, entry.second);
  return max_token != 0 && max_token == fencing_tokens_.GetToken(origin_);
}

void ShardClient::RecordAbandonedWrite(const ShardCall& call) {
  if (call.IsExactlyOnce() && call.state_ != ShardCall::State::kIdle &&
      (call.state_ == ShardCall::State::kInFlight || call.may_be_applied_)) {
    abandoned_write_token_ = std::max(abandoned_write_token_, call.request_.fencing_token());
  }
}

void ShardClient::StartCall(ShardCall& call) {
  KINTSUGI_CHECK(next_sequence_ != 0);
  request_count_.Add();
  polling_policy_.CountCall();
  if (rpc::IsReadOrWrite(call.request_)) {
    traffic_.CountRequest(call.request_.shard_id(), call.request_.has_write());
  }
  if (call.listener_ == nullptr) batch_interval_policy_.CountCall(call.batch_window_time_us_);
  call.lock_timeout_ms_ = call.request_.write().lock_timeout_ms();
  if (call.listener_ == nullptr || call.lock_timeout_ms_ != 0) {
    call.start_time_us_ = loop_.GetMonotonicTimeUs();
  }
  call.state_ = ShardCall::State::kUnsent;
  call.request_.set_sequence(call.first_sequence_ = next_sequence_++);
  call.request_.clear_first_sequence();
  call.has_met_split_ = false;
  if (call.request_.has_write()) {
    call.request_.mutable_write()->set_process_id(call.options_.process_id);
  }
  if (call.IsExactlyOnce()) exactly_once_sequences_.insert(call.first_sequence_);
  if (Cancellation* cancellation = call.options_.cancellation; cancellation != nullptr) {
    if (cancellation->is_cancelled()) return FinishCall(call, cancellation->reason());
    cancellation->AddObserver(&call);
  }
  const Status status = CheckRequestSize(call.request_.statement(), call.options_.shared_fields);
  if (!status.ok()) return FinishCall(call, status);
  if (!is_ticking_) StartTicking();
  DispatchCall(call);
}

void ShardClient::ContinueCall(ShardCall& call) {
  KINTSUGI_CHECK(call.is_paused_);
  call.is_paused_ = false;
  switch (call.state_) {
    case ShardCall::State::kInFlight: {
      rpc::RequestReference& reference = *GetControlFields(*call.connection_).add_continuations();
      reference.set_shard_id(call.request_.shard_id());
      reference.set_sequence(call.request_.sequence());
      break;
    }
    case ShardCall::State::kUnsent:
      if (!is_ticking_) StartTicking();
      DispatchCall(call);
      break;
    default:
      FinishCall(call, std::exchange(call.deferred_status_, Status()));
  }
}

void ShardClient::CancelCall(ShardCall& call, const Status& reason) {
  const bool is_in_flight = call.state_ == ShardCall::State::kInFlight;
  if (call.IsReadOnly() || (!is_in_flight && !call.may_be_applied_)) {
    return InterruptCall(call, reason);
  }
  call.cancellation_reason_ = reason;
  if (call.IsExactlyOnce()) {
    cancelled_write_tokens_[call.first_sequence_] = call.request_.fencing_token();
  }
  if (call.request_.has_write()) {
    call.request_.set_is_cancelled(true);
    if (is_in_flight) SendCancellation(call);
  }
  call.grace_timer_.Start(kCancellationGraceUs,
                          [this, &call] { InterruptCall(call, call.cancellation_reason_); });
}

void ShardClient::AbandonCall(ShardCall& call) {
  RecordAbandonedWrite(call);
  if (call.state_ == ShardCall::State::kInFlight) SendCancellation(call);
  ReleaseCall(call);
  if (call.ready_position_ != 0) ready_calls_[std::exchange(call.ready_position_, 0) - 1] = nullptr;
}

void ShardClient::DispatchCall(ShardCall& call) {
  rpc::Request& request = call.request_;
  const std::optional<ShardLocation> location = cluster_.LocateShard(request.shard_id());
  if (!location) {
    SchemaGuard* guard = call.options_.schema_guard;
    const Status status = guard == nullptr ? Status() : guard->CheckSchema();
    return InterruptCall(call, status.ok() ? MakeError(sqlstate::kSerializationFailure,
                                                       "shard {} was dropped", request.shard_id())
                                           : status);
  }
  // The retired shard still has the rows of earlier snapshots, and the results of earlier attempts.
  if (location->is_retired && call.HasStatement() && !call.may_be_applied_ &&
      !(request.has_read() && request.has_snapshot())) {
    return FinishAfterSplit(call);
  }
  if (location->state == ServiceState::kRestoring) {
    return InterruptCall(call,
                         MakeError(sqlstate::kObjectNotInPrerequisiteState,
                                   "shard {} is being restored from a backup", request.shard_id()));
  }
  if (location->state == ServiceState::kDistrusted) {
    return InterruptCall(
        call, Error{.sqlstate = std::string(sqlstate::kObjectNotInPrerequisiteState),
                    .message = fmt::format("the only active placement of shard {} is on a worker "
                                           "that returned with an old or empty disk",
                                           request.shard_id()),
                    .hint = "Start that worker with its intact disk, or have an operator accept "
                            "the loss."});
  }
  if (location->state == ServiceState::kDiverged) {
    return InterruptCall(
        call, Error{.sqlstate = std::string(sqlstate::kObjectNotInPrerequisiteState),
                    .message = fmt::format("shard {} is stopped because its copies differ",
                                           request.shard_id()),
                    .hint = "Have an operator choose one with kintsugi.accept_data_loss."});
  }
  if (location->schema_version < call.min_schema_version_) return ParkCall(call);
  if (outages_.HasFailedWorker()) {
    // A write that is never sent has a definite outcome.
    const auto outage = FindOutage(call, request.shard_id());
    if (outage && outage->is_leader_unresponsive) return ParkCall(call);
  }
  WorkerConnection* connection = OpenConnection(
      call.options_.node_id != 0 ? call.options_.node_id : location->members.leader().node_id);
  if (connection == nullptr) return ParkCall(call);
  if (Status status = StampVersions(call, *location); !status.ok()) {
    return InterruptCall(call, status);
  }

  call.state_ = ShardCall::State::kInFlight;
  call.connection_ = connection;
  call.node_id_ = connection->node_id();
  call.leader_epoch_ = location->leader_epoch;
  ++connection->request_count;
  calls_in_flight_.emplace(request.sequence(), &call);
  call.was_blocked_ = false;
  if (call.listener_ == nullptr) ++ungrouped_call_count_;
  if (call.IsTransactionalWrite()) {
    transactional_writes_.emplace(request.transaction().sequence(), request.sequence());
  }
  if (requests_confirmations_) RequestConfirmation(call, *location);
  connection->AppendRequest(request, call.options_.shared_fields);
  if (connection->batch_size_bytes() >= kMaxBatchSizeBytes) {
    SendBatch(*connection);
  } else {
    ScheduleFlush(*connection);
  }
}

Status ShardClient::StampVersions(ShardCall& call, const ShardLocation& location) {
  rpc::Request& request = call.request_;
  request.set_epoch(location.epoch);
  if (call.HasStatement()) StampReferenceVersions(call);
  if (call.may_be_applied_ && call.IsExactlyOnce()) return {};
  if (call.options_.schema_guard != nullptr) {
    RETURN_IF_ERROR(call.options_.schema_guard->CheckSchema());
  }
  RETURN_IF_ERROR(StampAnnouncements(call));
  request.set_schema_version(location.schema_version);
  if (request.has_write()) cluster_.RenewLocks(request);
  // The rows of a snapshot do not depend on when they are read.
  const bool relies_on_locks =
      call.IsExactlyOnce() || request.write().deciding_shard_id() != 0 ||
      (call.options_.schema_guard != nullptr && !(call.IsReadOnly() && request.has_snapshot()));
  request.set_fencing_token(relies_on_locks ? fencing_tokens_.GetToken(origin_) : 0);
  return {};
}

void ShardClient::StampReferenceVersions(ShardCall& call) {
  rpc::Request& request = call.request_;
  const std::vector<TableId>* table_ids = call.options_.reference_table_ids;
  const bool reads_tables = call.options_.reads_reference_tables;
  const uint64_t own_version = cluster_.GetReferenceVersion(nullptr, kAllColumnsMask);
  if (!call.may_be_applied_ || !call.IsExactlyOnce())
    request.set_sender_reference_version(own_version);
  request.set_names_reference_tables(reads_tables && table_ids != nullptr && !table_ids->empty());
  request.set_reference_version(
      reads_tables ? cluster_.GetReferenceVersion(table_ids, call.options_.reference_column_mask)
                   : 0);
  // A session may have read the later version of another worker, or shard rows that depend on it.
  if (reads_tables && !request.has_snapshot() && worker_reference_version_ > own_version) {
    request.set_reference_version(worker_reference_version_);
  }
}

Status ShardClient::StampAnnouncements(ShardCall& call) {
  rpc::Request& request = call.request_;
  const bool is_join = call.options_.is_direct_join;
  if (is_join && call.options_.schema_guard->MayMissAnnouncedWrite()) {
    return MakeAnnouncementError(call);
  }
  request.set_sender_metadata_index(is_join ? metadata_index_ : 0);
  // A transaction follows all that its client has seen before the commit.
  const bool is_commit = (request.has_prepare() || request.has_commit()) &&
                         KINTSUGI_SAFETY_RULE("commits_follow_references");
  request.set_sender_announcement_index(request.has_write() || is_commit ? announcement_index_ : 0);
  if (is_commit) {
    request.set_sender_reference_version(cluster_.GetReferenceVersion(nullptr, kAllColumnsMask));
  }
  return {};
}

Status ShardClient::MakeAnnouncementError(const ShardCall& call) {
  // An unprepared attempt of a transaction's first write can never commit: it ends with its leader
  // or connection, the next write undoes it (rpc::Write::write_count), or the shard gets an ABORT.
  const rpc::Write& write = call.request_.write();
  const bool is_repeatable = write.begins_transaction() && write.deciding_shard_id() == 0;
  const bool has_effects = call.delivered_rows_ != nullptr ||
                           (call.may_be_applied_ && call.request_.has_write() && !is_repeatable);
  return MakeError(has_effects ? kSnapshotLost : kSnapshotRequired,
                   "a reference write was announced during the statement");
}

void ShardClient::ParkCall(ShardCall& call) {
  if (ExpireCall(call)) return;
  call.state_ = ShardCall::State::kParked;
  parked_calls_.emplace(call.request_.sequence(), &call);
}

int64_t ShardClient::MeasureWaitUs(ShardCall& call) {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const int64_t last_time_us = std::exchange(call.last_unavailable_time_us_, now_us);
  if (last_time_us == 0 || now_us - last_time_us > kMaxOutageGapUs) {
    call.unavailable_since_us_ = now_us;
  }
  return now_us - call.unavailable_since_us_;
}

bool ShardClient::ExpireCall(ShardCall& call, bool applies_lock_timeout) {
  const int64_t elapsed_us = MeasureWaitUs(call);
  const int64_t lock_timeout_us = call.options_.lock_timeout_ms * kMicrosecondsPerMillisecond;
  const ShardId shard_id = call.request_.shard_id();
  const auto outage = FindOutage(call, shard_id);
  // A snapshot may never read the shard. A leader that answers may only be slow with this request.
  const bool fails_early =
      outage && (outage->is_leader_unresponsive || elapsed_us >= kAnsweringLeaderTimeoutUs) &&
      (call.request_.has_open_snapshot() ||
       outages_.ShouldFail(*outage, call.options_.cancellation, elapsed_us));
  if (fails_early || (elapsed_us >= unavailable_timeout_us_ && call.FailsFast() && HasLease() &&
                      outages_.IsLeaderUnavailable(shard_id))) {
    InterruptCall(call, outages_.MakeOutageError(shard_id));
  } else if (elapsed_us >= unavailable_timeout_us_ ||
             (call.request_.has_open_snapshot() && elapsed_us >= kOpenSnapshotTimeoutUs)) {
    InterruptCall(call, MakeError(sqlstate::kSerializationFailure,
                                  "shard {} has had no reachable leader for {} ms",
                                  call.request_.shard_id(), elapsed_us / 1000));
  } else if (applies_lock_timeout && lock_timeout_us > 0 && call.request_.has_write() &&
             elapsed_us >= lock_timeout_us + kCancellationGraceUs) {
    InterruptCall(call, MakeLockTimeoutError());
  }
  return call.state_ == ShardCall::State::kIdle;
}

void ShardClient::RetryLostAttempt(ShardCall& call, bool is_delayed) {
  if (!call.IsBoundToConnection()) return ResendCall(call, is_delayed);
  KINTSUGI_PROBE("coordinator.transaction_lost_leader");
  const char* cause = call.connection_->is_open()
                          ? "the shard's leader changed"
                          : "the connection to the shard's leader was closed";
  WithdrawCall(call);
  FinishCall(call, MakeError(sqlstate::kSerializationFailure,
                             "the transaction was aborted on shard {}: {}",
                             call.request_.shard_id(), cause));
}

void ShardClient::ResendCall(ShardCall& call, bool is_delayed) {
  retry_count_.Add();
  WithdrawCall(call);
  if (!call.cancellation_reason_.ok() && !call.may_be_applied_) {
    return FinishCall(call, call.cancellation_reason_);
  }
  if (call.IsExactlyOnce()) call.request_.set_first_sequence(call.first_sequence_);
  // An answer to an earlier attempt says nothing about this one, and must match no call.
  if (!call.IsExactlyOnce() || KINTSUGI_SAFETY_RULE("final_write_answers")) {
    call.request_.set_sequence(next_sequence_++);
  }
  if (call.lock_timeout_ms_ != 0) {
    // A worker measures each attempt's wait by itself.
    const int64_t elapsed_ms =
        (loop_.GetMonotonicTimeUs() - call.start_time_us_) / kMicrosecondsPerMillisecond;
    call.request_.mutable_write()->set_lock_timeout_ms(
        std::max<int64_t>(call.lock_timeout_ms_ - elapsed_ms, 1));
  }
  if (call.delivered_rows_ != nullptr) call.delivered_rows_->BeginAttempt();
  if (call.is_paused_) return;  // ContinueCall() dispatches it.
  if (is_delayed) {
    ParkCall(call);
  } else {
    DispatchCall(call);
  }
}

void ShardClient::HandleResponse(ShardCall& call, rpc::Response& response) {
  // A stale request is refused before it undoes its unconfirmed attempt: see
  // rpc::Write::write_count.
  const bool has_unconfirmed_write =
      call.proof_ == ShardCall::Proof::kFailed && call.IsTransactionalWrite();
  switch (response.outcome()) {
    case rpc::OK:
      if (call.IsReadOnly()) {
        const Status status = CheckRowsInTransit(response.rows().size());
        if (!status.ok()) return InterruptCall(call, status);
      }
      return response.needs_confirmation() ? HandleUnprovenRows(call, response)
                                           : HandleRows(call, response);
    case rpc::FAILED: {
      call.may_be_applied_ = false;
      if (response.error().sqlstate() == sqlstate::kLockNotAvailable &&
          call.lock_timeout_ms_ * kMicrosecondsPerMillisecond == unavailable_timeout_us_) {
        response.mutable_error()->set_hint(
            "While lock_timeout is 0, request_timeout_ms limits lock waits.");
      }
      const bool is_cancelled = !call.cancellation_reason_.ok() &&
                                response.error().sqlstate() == sqlstate::kQueryCanceled;
      return FinishCall(call,
                        is_cancelled ? call.cancellation_reason_ : ConvertError(response.error()));
    }
    case rpc::STALE_SCHEMA:
      KINTSUGI_PROBE("coordinator.stale_schema");
      call.may_be_applied_ = has_unconfirmed_write;
      call.min_schema_version_ = call.request_.schema_version() + 1;
      return ResendCall(call, /*is_delayed=*/false);
    case rpc::STALE_REFERENCES:
      call.may_be_applied_ = has_unconfirmed_write;
      return ResendCall(call, /*is_delayed=*/call.request_.sender_reference_version() ==
                                  cluster_.GetReferenceVersion(nullptr, kAllColumnsMask));
    case rpc::STALE_FENCING_TOKEN:
      call.may_be_applied_ = has_unconfirmed_write;
      return ResendCall(
          call, /*is_delayed=*/!fencing_tokens_.IsStale(origin_, call.request_.fencing_token()));
    case rpc::UNKNOWN_ANNOUNCEMENT:
      call.may_be_applied_ = has_unconfirmed_write;
      WithdrawCall(call);
      return InterruptCall(call, MakeAnnouncementError(call));
    case rpc::SNAPSHOT_LOST:
      call.may_be_applied_ = false;
      if (call.request_.snapshot().prefers_restart() &&
          !call.options_.schema_guard->IsRestartCheap()) {
        call.request_.mutable_snapshot()->set_prefers_restart(false);
        return ResendCall(call, /*is_delayed=*/false);
      }
      return FinishCall(call, MakeError(kSnapshotLost, "{}", response.error().message()));
    case rpc::SHARD_SPLIT: {
      call.may_be_applied_ = false;
      // The statement needs the metadata that has the children.
      const std::optional<ShardLocation> location = cluster_.LocateShard(call.request_.shard_id());
      return location && !location->is_retired ? ResendCall(call, /*is_delayed=*/true)
                                               : FinishAfterSplit(call);
    }
    case rpc::BUSY:
      return ResendCall(call, /*is_delayed=*/true);
    default: {
      KINTSUGI_PROBE("coordinator.wrong_leader");
      const std::optional<ShardLocation> location = cluster_.LocateShard(call.request_.shard_id());
      call.may_be_applied_ = true;
      return RetryLostAttempt(call, location && location->epoch == call.request_.epoch());
    }
  }
}

void ShardClient::HandleRows(ShardCall& call, rpc::Response& response) {
  if (response.is_partial() && call.delivered_rows_ == nullptr) {
    call.delivered_rows_ = std::make_unique<DeliveredRows>();
  }
  if (call.is_paused_) {
    return InterruptCall(call, MakeError(sqlstate::kProtocolViolation,
                                         "shard {} sent a response without a continuation",
                                         call.request_.shard_id()));
  }
  if (call.delivered_rows_ != nullptr) {
    if (Status status = call.delivered_rows_->FilterResponse(response); !status.ok()) {
      return InterruptCall(call, status);
    }
  }
  call.response_.Swap(&response);
  if (!call.response_.is_partial()) {
    if (call.listener_ == nullptr && !call.was_blocked_) {
      send_interval_policy_.RecordFinishedCall(loop_.GetMonotonicTimeUs() - call.start_time_us_);
    }
    return FinishCall(call, Status());
  }
  EnqueueReadyCall(call);
  call.is_paused_ = true;
}

void ShardClient::InterruptCall(ShardCall& call, const Status& reason) {
  RecordAbandonedWrite(call);
  if (call.state_ == ShardCall::State::kInFlight) {
    call.may_be_applied_ = true;
    SendCancellation(call);
  }
  if (!call.may_be_applied_ || !call.IsExactlyOnce()) return FinishCall(call, reason);
  KINTSUGI_PROBE("coordinator.outcome_unknown");
  FinishCall(call, Error{.sqlstate = std::string(sqlstate::kOutcomeUnknown),
                         .message = fmt::format("the outcome of a write to shard {} is unknown",
                                                call.request_.shard_id()),
                         .detail = reason.error().message});
}

void ShardClient::FinishAfterSplit(ShardCall& call) {
  KINTSUGI_PROBE("coordinator.call_met_split");
  call.has_met_split_ = true;
  SchemaGuard* guard = call.options_.schema_guard;
  const bool is_restartable = guard != nullptr && guard->HandleSplit();
  FinishCall(call, MakeError(is_restartable ? kSnapshotLost : sqlstate::kSerializationFailure,
                             "shard {} was split", call.request_.shard_id()));
}

void ShardClient::FinishCall(ShardCall& call, Status status) {
  ReleaseCall(call);
  if (call.is_paused_) {
    call.deferred_status_ = std::move(status);  // The owner is still using the last response.
    return;
  }
  call.status_ = std::move(status);
  EnqueueReadyCall(call);
}

void ShardClient::WithdrawCall(ShardCall& call) {
  const uint64_t sequence = call.request_.sequence();
  if (call.state_ == ShardCall::State::kInFlight) {
    calls_in_flight_.erase(sequence);
    if (call.was_blocked_) {
      --blocked_call_count_;
    } else if (call.listener_ == nullptr) {
      --ungrouped_call_count_;
    }
    --std::exchange(call.connection_, nullptr)->request_count;
    if (call.IsTransactionalWrite()) {
      transactional_writes_.erase({call.request_.transaction().sequence(), sequence});
    }
  } else if (call.state_ == ShardCall::State::kParked) {
    parked_calls_.erase(sequence);
  }
  call.state_ = ShardCall::State::kUnsent;
}

void ShardClient::ReleaseCall(ShardCall& call) {
  if (call.state_ == ShardCall::State::kIdle) return;
  WithdrawCall(call);
  call.state_ = ShardCall::State::kIdle;
  if (call.IsExactlyOnce()) {
    exactly_once_sequences_.erase(call.first_sequence_);
    cancelled_write_tokens_.erase(call.first_sequence_);
  }
  if (call.options_.cancellation != nullptr) call.options_.cancellation->RemoveObserver(&call);
  call.grace_timer_.Cancel();
}

void ShardClient::EnqueueReadyCall(ShardCall& call) {
  if (call.working_set_ != nullptr) PrefetchMemory(call.working_set_, sizeof(WorkingSet));
  ready_calls_.push_back(&call);
  call.ready_position_ = ready_calls_.size();
  if (!is_notifying_) ScheduleDeferredWork();
}

void ShardClient::PrefetchReadyCall(size_t index) const {
  const ShardCall* call = index < ready_calls_.size() ? ready_calls_[index] : nullptr;
  if (call != nullptr && call->working_set_ != nullptr) call->working_set_->Prefetch();
}

void ShardClient::NotifyReadyCalls() {
  is_notifying_ = true;
  PrefetchReadyCall(0);
  // The queue may grow during the loop.
  for (size_t index = 0; index < ready_calls_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    PrefetchReadyCall(index + 1);
    ShardCall* call = ready_calls_[index];
    if (call == nullptr) continue;
    call->ready_position_ = 0;
    if (call->listener_ != nullptr) {
      call->listener_->OnCallReady(*call);
    } else {
      KINTSUGI_CHECK(call->waiter_);
      std::exchange(call->waiter_, nullptr).resume();
    }
  }
  ready_calls_.clear();
  is_notifying_ = false;
}

void ShardClient::DispatchParkedCalls() {
  const absl::btree_map<uint64_t, ShardCall*> calls = std::exchange(parked_calls_, {});
  for (const auto& entry : calls) {
    entry.second->state_ = ShardCall::State::kUnsent;
    DispatchCall(*entry.second);
  }
}

std::vector<ShardCall*> ShardClient::ListCallsInFlight(
    Function<bool(const ShardCall&)> predicate) const {
  std::vector<ShardCall*> calls;
  for (const auto& entry : calls_in_flight_) {
    if (predicate(*entry.second)) calls.push_back(entry.second);
  }
  std::sort(calls.begin(), calls.end(), [](const ShardCall* left, const ShardCall* right) {
    return left->request_.sequence() < right->request_.sequence();
  });
  return calls;
}

}  // namespace kintsugi::coordinator
