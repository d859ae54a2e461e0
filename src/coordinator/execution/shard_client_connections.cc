#include <algorithm>
#include <set>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "coordinator/execution/shard_client.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kTickIntervalUs = 10 * kMicrosecondsPerMillisecond;
// Thresholds on the consecutive silent ticks of a worker that has requests in flight.
constexpr int kPingTickCount = 2;
constexpr int kSuspicionTickCount = 5;
constexpr int kSuspicionIntervalTickCount = 10;
constexpr int kProbeTickCount = 50;
constexpr int64_t kSendIntervalPerGraceTickUs = 1000;
constexpr int64_t kMaxGraceTickCount = 4;
// A suspicion only starts the peers' timeout, which is over a second among hundreds of workers. It
// and the ping add to the load of a worker that is merely slow.
constexpr int64_t kNodesPerGraceFactor = 100;
constexpr int64_t kMaxGraceFactor = 4;
// Bounds the pings of a statement that waits long for hundreds of workers.
constexpr size_t kRepeatedPingsPerTick = 16;
// A new connection replaces one whose retransmissions are backing off after a partition.
constexpr int kReconnectTickCount = 500;

// Each shard on which a transaction waits sends the same probe, which goes to each shard on which
// the other one writes. Relaying all of them would take quadratic time and memory.
constexpr size_t kRelayedProbesPerTick = 32;

// A worker repeats its report while the request waits, and says nothing when it gets its locks.
constexpr int64_t kBlockerReportLifetimeUs = 400 * kMicrosecondsPerMillisecond;
constexpr size_t kMaxRetainedBatchBytes = 128 << 10;

const char* GetWaitEventName(const rpc::Request& request) {
  if (request.has_read()) return "ShardRead";
  if (request.has_write()) return "ShardWrite";
  if (request.has_open_snapshot()) return "ShardSnapshot";
  if (request.has_prepare() || request.has_commit() || request.has_commit_prepared()) {
    return "ShardCommit";
  }
  return "ShardRequest";
}

}  // namespace

WorkerConnection* ShardClient::OpenConnection(NodeId node_id) {
  // Before the first session, the worker would refuse the connection's sequence as outdated.
  if (origin_ == 0) return nullptr;
  if (node_id >= connections_.size()) connections_.resize(node_id + 1);
  if (connections_[node_id] == nullptr) {
    connections_[node_id] = std::make_unique<WorkerConnection>(node_id);
  }
  WorkerConnection* connection = connections_[node_id].get();
  if (connection->is_open()) return connection;
  if (!connection->CanOpen(loop_.GetMonotonicTimeUs())) return nullptr;
  const std::optional<WorkerEndpoint> endpoint = cluster_.FindWorker(node_id);
  if (!endpoint) return nullptr;

  rpc::Channel::Handlers handlers;
  handlers.on_message = [this, connection](std::string_view message, std::string_view) {
    HandleBatch(*connection, message);
  };
  handlers.on_close = [this, connection](const Status& reason) {
    CloseConnection(*connection, reason);
  };
  connection->Open(loop_, credentials_, *endpoint, next_sequence_++, std::move(handlers));
  fencing_tokens_.CopyTo(connection->control_fields());
  return connection;
}

void ShardClient::SetFencingTokens(rpc::FencingTokens tokens) {
  if (tokens == fencing_tokens_) return;
  fencing_tokens_ = std::move(tokens);
  for (const auto& connection : connections_) {
    if (connection != nullptr && connection->is_open()) {
      fencing_tokens_.CopyTo(connection->control_fields());
    }
  }
}

void ShardClient::CloseConnection(WorkerConnection& connection, const Status& reason) {
  const bool was_reachable = connection.has_completed_handshake();
  if (was_reachable) {
    LOG_INFO("worker connection closed", "node_id", connection.node_id(), "request_count",
             connection.request_count, "reason", reason.ToString());
  }
  const std::vector<ShardCall*> calls = ListCallsInFlight(
      [&connection](const ShardCall& call) { return call.connection_ == &connection; });
  connection.Close(loop_.GetMonotonicTimeUs());
  outages_.RecordSilence(connection.node_id(), loop_.GetMonotonicTimeUs());
  if (!was_reachable && silence_handler_) silence_handler_(connection.node_id());
  ReportSuspect(connection.node_id(), calls);
  for (ShardCall* call : calls) {
    if (was_reachable) call->may_be_applied_ = true;
    RetryLostAttempt(*call, /*is_delayed=*/true);
  }
}

rpc::RequestBatch& ShardClient::GetControlFields(WorkerConnection& connection) {
  ScheduleFlush(connection);
  return connection.control_fields();
}

void ShardClient::SendCancellation(const ShardCall& call) {
  if (!call.HasStatement()) return;
  rpc::RequestReference& reference = *GetControlFields(*call.connection_).add_cancellations();
  reference.set_shard_id(call.request_.shard_id());
  reference.set_sequence(call.request_.sequence());
}

void ShardClient::DescribeWaits(rpc::WaitGraph& graph) const {
  std::set<std::tuple<int32_t, int32_t, bool>> edges;
  for (const auto& [sequence, entry] : blocker_reports_) {
    const auto call = calls_in_flight_.find(sequence);
    if (call == calls_in_flight_.end()) continue;
    for (const int32_t id : entry.first.process_ids())
      edges.emplace(call->second->request_.write().process_id(), id, entry.first.is_yielding());
  }
  for (const auto& [source, target, is_yielding] : edges)
    AddWaitEdge(source, target, graph, is_yielding);
}

ShardClient::ShardWaits ShardClient::ListShardWaits() const {
  absl::flat_hash_map<const Cancellation*, const ShardCall*> oldest_calls;
  const auto add_calls = [&](const auto& calls) {
    for (const auto& [sequence, call] : calls) {
      if (call->is_paused_) continue;
      const CallOptions& options = call->options_;
      const ShardCall*& oldest =
          oldest_calls[options.statement_cancellation != nullptr ? options.statement_cancellation
                                                                 : options.cancellation];
      if (oldest == nullptr || call->first_sequence_ < oldest->first_sequence_) oldest = call;
    }
  };
  add_calls(calls_in_flight_);
  add_calls(parked_calls_);
  ShardWaits waits;
  for (const auto& [cancellation, call] : oldest_calls) {
    rpc::SessionDescription::ShardWait& wait = waits[cancellation];
    wait.set_shard_id(call->request_.shard_id());
    wait.set_event_name(call->state_ == ShardCall::State::kParked
                            ? "ShardLeader"
                            : GetWaitEventName(call->request_));
  }
  return waits;
}

void ShardClient::EndYielding(int32_t process_id) {
  for (const auto& [sequence, entry] : blocker_reports_) {
    const auto found = calls_in_flight_.find(sequence);
    if (found == calls_in_flight_.end() || !entry.first.is_yielding()) continue;
    const ShardCall& call = *found->second;
    if (call.request_.write().process_id() != process_id) continue;
    // The target of a probe stops yielding.
    rpc::DeadlockProbe& probe = *GetControlFields(*call.connection_).add_deadlock_probes();
    probe.set_shard_id(call.request_.shard_id());
    *probe.mutable_initiator() = *probe.mutable_target() = call.request_.transaction();
  }
}

void ShardClient::SendKeepAlive(ShardId shard_id, const rpc::TransactionId& transaction,
                                rpc::TransactionReference::Activity activity) {
  if (!HasLease()) return;
  const std::optional<ShardLocation> location = cluster_.LocateShard(shard_id);
  WorkerConnection* connection =
      location ? OpenConnection(location->members.leader().node_id) : nullptr;
  if (connection == nullptr) return;
  rpc::TransactionReference& reference = *GetControlFields(*connection).add_keep_alives();
  reference.set_shard_id(shard_id);
  *reference.mutable_transaction() = transaction;
  reference.set_activity(activity);
}

void ShardClient::RenewSnapshot(NodeId node_id, uint64_t snapshot_id) {
  WorkerConnection* connection = OpenConnection(node_id);
  if (connection != nullptr) GetControlFields(*connection).add_renewed_snapshot_ids(snapshot_id);
}

// Nothing waits for a release, so it travels with the next batch, or else with the next tick.
void ShardClient::ReleaseSnapshot(NodeId node_id, uint64_t snapshot_id) {
  WorkerConnection* connection = OpenConnection(node_id);
  if (connection == nullptr) return;
  connection->control_fields().add_released_snapshot_ids(snapshot_id);
  if (!is_ticking_) StartTicking();
}

void ShardClient::SendPing(NodeId node_id) {
  if (WorkerConnection* connection = OpenConnection(node_id))
    GetControlFields(*connection).set_is_ping(true);
}

WorkerConnection* ShardClient::FindOpenConnection(NodeId node_id) const {
  WorkerConnection* connection =
      node_id < connections_.size() ? connections_[node_id].get() : nullptr;
  return connection != nullptr && connection->is_open() ? connection : nullptr;
}

void ShardClient::ScheduleFlush(WorkerConnection& connection) {
  if (connection.is_flush_scheduled) return;
  connection.is_flush_scheduled = true;
  connections_to_flush_.push_back(&connection);
  ScheduleDeferredWork();
}

void ShardClient::ScheduleDeferredWork() {
  if (is_deferred_work_scheduled_) return;
  is_deferred_work_scheduled_ = true;
  loop_.Defer(lifetime_.Guard([this] {
    NotifyReadyCalls();
    is_deferred_work_scheduled_ = false;
    if (connections_to_flush_.empty()) return;
    send_interval_policy_.RecordIteration(loop_.GetMonotonicTimeUs());
    for (WorkerConnection* connection : connections_to_flush_) {
      connection->is_flush_scheduled = false;
      if (connection->is_open()) SendBatch(*connection);
    }
    connections_to_flush_.clear();
  }));
}

void ShardClient::SendBatch(WorkerConnection& connection) {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const int64_t session_count = std::max<int64_t>(
      static_cast<int64_t>(outages_.session_count()) - static_cast<int64_t>(blocked_call_count_),
      1);
  loop_.SuggestBusyPolling(polling_policy_.AreSessionsBusy(now_us, session_count));
  const uint32_t interval_us =
      batch_interval_policy_.ComputeIntervalUs(now_us, ungrouped_call_count_);
  loop_.SuggestBatchInterval(interval_us);
  connection.control_fields().set_batch_interval_us(interval_us);
  connection.control_fields().set_send_interval_us(send_interval_policy_.interval_us());
  // A few clients that never pause are no sign of load.
  constexpr size_t kMinPoolSize = 32;
  connection.control_fields().set_busy_session_percent(std::min<size_t>(
      100 * ungrouped_call_count_ / std::max<size_t>(outages_.session_count(), kMinPoolSize), 100));
  connection.control_fields().set_is_latency_bound(loop_.IsLatencyBound());
  clock_.CopyTo(connection.control_fields().mutable_clock());
  connection.control_fields().mutable_clock()->set_commit_time_us(commit_time_us_);
  connection.SendBatch(
      origin_, exactly_once_sequences_.empty() ? next_sequence_ : *exactly_once_sequences_.begin());
}

void ShardClient::HandleBatch(WorkerConnection& connection, std::string_view message) {
  if (!rpc::ParseMessage(message, response_batch_)) {
    return CloseConnection(connection,
                           MakeError(sqlstate::kProtocolViolation, "malformed ResponseBatch"));
  }
  outages_.RecordAnswer(connection.node_id());
  connection.is_confirmation_overdue = false;
  if (KINTSUGI_SAFETY_RULE("coordinator_merges_clocks")) {
    AdvanceClock(LogicalTime::FromMessage(response_batch_.clock()));
  }
  if (KINTSUGI_SAFETY_RULE("coordinator_merges_commit_times")) {
    AdvanceCommitTime(response_batch_.clock().commit_time_us());
  }
  worker_reference_version_ =
      std::max(worker_reference_version_, response_batch_.reference_version());
  cluster_.ReportDurablePosition(connection.node_id(), response_batch_.incarnation(),
                                 response_batch_.durable_position());
  for (const auto& peer : response_batch_.peer_positions()) {
    cluster_.ReportDurablePosition(peer.node_id(), peer.incarnation(), peer.durable_position());
  }
  for (const rpc::Response& response : response_batch_.responses()) {
    const auto entry = calls_in_flight_.find(response.sequence());
    if (entry != calls_in_flight_.end()) PrefetchMemory(entry->second, sizeof(ShardCall));
  }
  for (rpc::Response& response : *response_batch_.mutable_responses()) {
    const auto entry = calls_in_flight_.find(response.sequence());
    if (entry != calls_in_flight_.end() && entry->second->connection_ == &connection) {
      HandleResponse(*entry->second, response);
    }
  }
  for (const uint64_t sequence : response_batch_.confirmed_sequences()) {
    HandleConfirmation(connection.node_id(), sequence, /*is_granted=*/true);
  }
  for (const uint64_t sequence : response_batch_.refused_sequences()) {
    HandleConfirmation(connection.node_id(), sequence, /*is_granted=*/false);
  }
  HandleDeadlockMessages(response_batch_);
  if (response_batch_.is_ping()) ScheduleFlush(connection);
  if (message.size() > kMaxRetainedBatchBytes) rpc::ResponseBatch().Swap(&response_batch_);
}

void ShardClient::HandleDeadlockMessages(const rpc::ResponseBatch& batch) {
  const auto list_writes = [this](const rpc::TransactionId& transaction) {
    std::vector<ShardCall*> calls;
    if (transaction.origin() != origin_) return calls;
    for (auto entry = transactional_writes_.lower_bound({transaction.sequence(), 0});
         entry != transactional_writes_.end() && entry->first == transaction.sequence(); ++entry) {
      calls.push_back(calls_in_flight_.at(entry->second));
    }
    return calls;
  };
  for (const rpc::BlockerReport& report : batch.blocker_reports()) HandleBlockerReport(report);
  for (const rpc::DeadlockProbe& probe : batch.deadlock_probes()) {
    const ProbeKey key(probe.initiator().origin(), probe.initiator().sequence(),
                       probe.target().sequence());
    if (suppressed_probes_.contains(key)) continue;
    const std::vector<ShardCall*> calls = list_writes(probe.target());
    if (calls.size() >= kRelayedProbesPerTick) {
      suppressed_probes_[key] = tick_count_ + calls.size() / kRelayedProbesPerTick;
    }
    for (const ShardCall* call : calls) {
      rpc::DeadlockProbe& relayed = *GetControlFields(*call->connection_).add_deadlock_probes();
      relayed = probe;
      relayed.set_shard_id(call->request_.shard_id());
    }
  }
  for (const rpc::TransactionId& victim : batch.deadlock_victims()) {
    for (ShardCall* call : list_writes(victim)) {
      KINTSUGI_PROBE("coordinator.deadlock_victim");
      InterruptCall(*call, MakeError(sqlstate::kDeadlockDetected, "deadlock detected"));
    }
  }
}

void ShardClient::HandleBlockerReport(const rpc::BlockerReport& report) {
  const auto entry = calls_in_flight_.find(report.sequence());
  if (entry == calls_in_flight_.end()) return;
  blocker_reports_[report.sequence()] = {report, loop_.GetMonotonicTimeUs()};
  ShardCall& call = *entry->second;
  // A waiter is no load. Counting it would delay the messages of the holder, and so all waiters.
  if (!std::exchange(call.was_blocked_, true)) {
    ++blocked_call_count_;
    if (call.listener_ == nullptr) --ungrouped_call_count_;
  }
  if (report.is_yielding() || !call.cancellation_reason_.ok()) return;
  for (const ShardId shard_id : report.deciding_shard_ids()) {
    const auto outage = FindOutage(call, shard_id);
    if (outage && outage->is_leader_unresponsive &&
        outages_.ShouldFail(*outage, call.options_.cancellation, MeasureWaitUs(call))) {
      return CancelCall(call, outages_.MakeOutageError(shard_id));
    }
  }
}

void ShardClient::ReportSuspect(NodeId node_id, const std::vector<ShardCall*>& calls) {
  std::set<NodeId> follower_ids;
  for (const ShardCall* call : calls) {
    const std::optional<ShardLocation> location = cluster_.LocateShard(call->request_.shard_id());
    if (location && location->members.leader().node_id == node_id) {
      for (const Member& follower : location->members.followers()) {
        follower_ids.insert(follower.node_id);
      }
    }
    for (const NodeId follower_id : call->options_.follower_node_ids) {
      if (follower_id != node_id) follower_ids.insert(follower_id);
    }
  }
  if (!follower_ids.empty()) suspicion_count_.Add();
  for (const NodeId follower_id : follower_ids) {
    WorkerConnection* connection = OpenConnection(follower_id);
    if (connection != nullptr) GetControlFields(*connection).add_suspected_node_ids(node_id);
  }
}

void ShardClient::CheckSilence(WorkerConnection& connection) {
  // The send interval rises with the calls' mean latency. Where that is near the thresholds, most
  // requests to one of hundreds of workers would otherwise cause a ping.
  const int64_t grace_tick_count =
      std::min(send_interval_policy_.interval_us() / kSendIntervalPerGraceTickUs,
               kMaxGraceTickCount) *
      std::clamp<int64_t>(GetNodeCount() / kNodesPerGraceFactor, 1, kMaxGraceFactor);
  const int tick_count = connection.CountSilentTick(static_cast<int>(grace_tick_count));
  if (tick_count == kPingTickCount) {
    connection.RequestPing(static_cast<int>(GetNodeCount() / kRepeatedPingsPerTick));
    ScheduleFlush(connection);
  }
  if (tick_count == kProbeTickCount && silence_handler_) silence_handler_(connection.node_id());
  if (tick_count >= kReconnectTickCount) {
    return CloseConnection(connection,
                           MakeError(sqlstate::kConnectionFailure, "no response for {} ms",
                                     tick_count * kTickIntervalUs / kMicrosecondsPerMillisecond));
  }
  // A part of a large response is an answer too.
  if (loop_.GetMonotonicTimeUs() - connection.last_receive_time_us() < kTickIntervalUs &&
      connection.has_completed_handshake()) {
    outages_.RecordAnswer(connection.node_id());
  }
  if (tick_count % kSuspicionIntervalTickCount != kSuspicionTickCount) return;
  outages_.RecordSilence(connection.node_id(),
                         loop_.GetMonotonicTimeUs() - tick_count * kTickIntervalUs);
  const std::vector<ShardCall*> calls = ListCallsInFlight(
      [&connection](const ShardCall& call) { return call.connection_ == &connection; });
  ReportSuspect(connection.node_id(), calls);
  for (ShardCall* call : calls) ExpireCall(*call);
}

// A worker that answers pings may still wait for its disk, or for a primary that it cannot reach or
// that does not exist.
void ShardClient::ExpireStalledCalls() {
  const bool has_lease = HasLease();
  std::set<const WorkerConnection*> stalled_connections;
  for (const auto& connection : connections_) {
    if (connection != nullptr && connection->request_count > 0 &&
        (!has_lease || cluster_.IsWorkerStalled(connection->node_id()))) {
      stalled_connections.insert(connection.get());
    }
  }
  if (stalled_connections.empty()) return;
  const std::vector<ShardCall*> calls = ListCallsInFlight([&](const ShardCall& call) {
    return !call.is_paused_ && stalled_connections.contains(call.connection_);
  });
  for (ShardCall* call : calls) ExpireCall(*call, /*applies_lock_timeout=*/false);
}

void ShardClient::StartTicking() {
  is_ticking_ = true;
  tick_timer_.Start(kTickIntervalUs, [this] { Tick(); });
}

void ShardClient::Tick() {
  // CheckSilence() may add connections.
  for (size_t node_id = 0; node_id < connections_.size(); ++node_id) {  // NOLINT
    WorkerConnection* connection = connections_[node_id].get();
    if (connection == nullptr) continue;
    if (!connection->control_fields().released_snapshot_ids().empty()) ScheduleFlush(*connection);
    if (connection->request_count > 0) CheckSilence(*connection);
  }
  if (++tick_count_ % kSuspicionIntervalTickCount == 0) ExpireStalledCalls();
  std::erase_if(suppressed_probes_,
                [this](const auto& entry) { return entry.second <= tick_count_; });
  std::erase_if(blocker_reports_, [now_us = loop_.GetMonotonicTimeUs()](const auto& entry) {
    return now_us - entry.second.second > kBlockerReportLifetimeUs;
  });
  ExpireConfirmations();
  DispatchParkedCalls();
  is_ticking_ = false;
  if (!calls_in_flight_.empty() || !parked_calls_.empty()) StartTicking();
}

}  // namespace kintsugi::coordinator
