#include "metadata/primary/worker_directory.h"

#include <absl/algorithm/container.h>

#include <optional>

#include "common/log.h"
#include "common/probe.h"
#include "common/sorting.h"
#include "metadata/history.h"
#include "metadata/primary/backup_reports.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kHeartbeatIntervalUs = 400 * kMicrosecondsPerMillisecond;
constexpr int64_t kDownTimeoutUs = 1200 * kMicrosecondsPerMillisecond;
// A worker may first wait for a silent former primary.
constexpr int64_t kReconnectTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr int64_t kCloseTimeoutUs = 10 * kMicrosecondsPerSecond;
constexpr int64_t kStallThresholdUs = 500 * kMicrosecondsPerMillisecond;
constexpr int64_t kPositionIntervalUs = kMicrosecondsPerSecond;
// Bounds the coordinators' work for sole placements' writes, whatever the number of workers.
constexpr int64_t kPositionRoundIntervalUs = 2 * kMicrosecondsPerMillisecond;
// About four times the cost of sending a health configuration.
constexpr int64_t kHealthIntervalUsPerWorker = 60;
constexpr size_t kMaxPendingOutputBytes = size_t{256} << 20;

UpdateQueue::SharedBytes SerializeReferenceChanges(const std::vector<std::string>& changes) {
  rpc::PrimaryMessage message;
  message.mutable_reference_changes()->Add(changes.begin(), changes.end());
  return std::make_shared<const std::string>(message.SerializeAsString());
}

// If `change` is a step of a repair, returns the workers that act on it. Witnesses and former
// placements never do.
std::optional<InvolvedNodes> ListRepairParticipants(const Snapshot& previous, const Snapshot& state,
                                                    const ShardChange& change) {
  using Stage = Repair::Stage;
  if (change.previous == nullptr || change.current == nullptr) return std::nullopt;
  const RepairId id =
      change.previous->repair_id != 0 ? change.previous->repair_id : change.current->repair_id;
  const Repair* before = previous.repairs.Find(id);
  const Repair* repair = state.repairs.Find(id);
  if (repair == nullptr || repair->stage == Stage::kAbandoned ||
      (before != nullptr && before->stage == repair->stage) ||
      change.current->evicted_node_id != 0) {
    return std::nullopt;
  }
  const bool is_done = repair->stage == Stage::kDone;
  if (change.current->epoch != change.previous->epoch + (is_done ? 1 : 0)) return std::nullopt;
  InvolvedNodes ids;
  if (is_done) {
    for (const Member& member : change.previous->members.placements())
      ids.push_back(member.node_id);
  } else if (repair->holds_locks()) {
    ids.push_back(repair->source_node_id);
  }
  const bool has_started = repair->holds_locks() && (before == nullptr || !before->holds_locks());
  if (is_done || has_started) ids.push_back(repair->target.node_id);
  return ids;
}

}  // namespace

WorkerDirectory::WorkerDirectory(PrimaryContext& context, const SuspicionTracker& suspicions,
                                 MessageHandler on_message)
    : context_(context),
      suspicions_(suspicions),
      on_message_(std::move(on_message)),
      gate_(context),
      registrar_(
          context, [this](NodeId id) { return workers_.at(id).durable_position; },
          [this](NodeId id, std::shared_ptr<WorkerRegistrar::Link> link,
                 const rpc::Registration& registration) {
            Attach(id, std::move(link), registration);
          }),
      ticked_at_us_(context.GetTimeUs()),
      resumed_at_us_(ticked_at_us_),
      positions_stored_at_us_(ticked_at_us_),
      round_timer_(context.loop) {
  context.state().nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && node.membership != REMOVED) TrackNode(node);
  });
}

void WorkerDirectory::RedirectWorkers() {
  registrar_.RedirectCandidates();
  for (auto& [id, worker] : workers_) {
    if (worker.link != nullptr) SendNotPrimary(*worker.link->channel);
  }
}

// A new incarnation closes the previous process's connection. If that process still runs, it is
// refused when it reconnects.
WorkerDirectory::Worker& WorkerDirectory::TrackNode(const Node& node) {
  Worker& worker = workers_[node.id];
  if (worker.incarnation != node.incarnation) {
    worker = {.incarnation = node.incarnation,
              .durable_position = node.durable_position,
              .stored_position = node.durable_position,
              .is_up = node.is_up,
              .is_stopping = node.is_stopping,
              .proposed_position = node.durable_position};
    if (context_.heard_at_us.size() <= node.id) context_.heard_at_us.resize(node.id + 1);
  }
  return worker;
}

void WorkerDirectory::Attach(NodeId id, std::shared_ptr<WorkerRegistrar::Link> link,
                             const rpc::Registration& registration) {
  const State& state = context_.state();
  const Node& node = *state.FindNode(id);
  LOG_INFO("worker connected", "worker", node.name, "incarnation", node.incarnation);
  Worker& worker = TrackNode(node);
  worker.link = std::move(link);
  worker.link->on_message = [this, id](rpc::WorkerMessage& message) { HandleMessage(id, message); };
  worker.link->on_close = [this, id] { Detach(id, "its connection closed"); };
  worker.was_connected = true;
  context_.heard_at_us[id] = context_.GetTimeUs();
  // The event also records that the registrar has compared the worker's position.
  if (absl::c_linear_search(state.loss_recovery.unchecked_worker_ids(), id)) worker.is_up = false;
  ProposeStatus(id, true, worker.is_stopping, "it connected");
  // A process that has just started may advertise an address at which nobody reaches it.
  if (registration.incarnation() == 0)
    context_.reachability.RequestProbes(id, context_.GetTimeUs());

  worker.feed = {};
  worker.updates = {};
  worker.feed.set_sent_time_zones_id(registration.time_zones_id());
  if (CanResumeFeed(id, registration)) {
    KINTSUGI_PROBE("metadata.feed_resumed");
    worker.feed.Resume(state, context_.feed_history, registration, context_.log.raft().term());
  } else {
    worker.feed.MarkComplete(state, node, context_.log.raft().term());
    for (const ShardId shard_id : context_.index.GetShardIds(id)) {
      const Shard& shard = *state.FindShard(shard_id);
      worker.feed.AddShard(state, shard, SerializeShardConfig(state, shard),
                           ListInvolvedNodes(state, &shard));
    }
  }
  worker.feed.SetHealthConfig(suspicions_.MakeHealthConfig(id));
  if (registration.reference_version() == state.reference_version) return Flush(worker);
  const std::optional<std::vector<std::string>> changes =
      context_.feed_history.ListReferenceChangesAfter(registration.reference_version());
  if (!changes || registration.reference_version() == 0 ||
      IsPositionLost(state, registration.history_position())) {
    KINTSUGI_PROBE("metadata.all_references_sent");
    return Flush(worker, GetSerializedReferences());
  }
  KINTSUGI_PROBE("metadata.missed_references_sent");
  Flush(worker, SerializeReferenceChanges(*changes));
}

bool WorkerDirectory::CanResumeFeed(NodeId id, const rpc::Registration& registration) const {
  const LogIndex index = registration.feed_position().metadata_index();
  return index != 0 && index <= context_.state().index &&
         !IsPositionLost(context_.state(), registration.history_position()) &&
         !context_.feed_history.HaveShardsChanged(id, index);
}

void WorkerDirectory::Detach(NodeId id, std::string_view reason) {
  Worker& worker = workers_.at(id);
  worker.link = nullptr;
  worker.feed = {};
  worker.updates = {};
  ProposeStatus(id, false, worker.is_stopping, reason);
}

UpdateQueue::SharedBytes WorkerDirectory::GetSerializedReferences() {
  if (serialized_references_ == nullptr) {
    rpc::PrimaryMessage message;
    message.set_resets_references(true);
    *message.add_reference_changes() = context_.state().references->Export();
    serialized_references_ = std::make_shared<const std::string>(message.SerializeAsString());
  }
  return serialized_references_;
}

void WorkerDirectory::Flush(Worker& worker, UpdateQueue::SharedBytes serialized_references) {
  const State& state = context_.state();
  worker.updates.Add(
      worker.feed.TakeMessage(state, worker_counts_, state.GetRepairBytesPerSecond(context_.config),
                              worker.stored_position),
      std::move(serialized_references), state.reference_version);
  worker.updates.Send(*worker.link->channel, context_.GetTimeUs());
  worker.sent_at_us = context_.GetTimeUs();
}

WorkerEvent WorkerDirectory::MakeEvent(NodeId id) {
  Worker& worker = workers_.at(id);
  WorkerEvent event;
  event.set_node_id(id);
  event.set_incarnation(worker.incarnation);
  event.set_durable_position(worker.durable_position);
  worker.proposed_position = worker.durable_position;
  return event;
}

void WorkerDirectory::ProposePosition(NodeId id) {
  const Worker& worker = workers_.at(id);
  if (worker.durable_position <= worker.proposed_position) return;
  Command command;
  *command.mutable_worker_event() = MakeEvent(id);
  context_.Propose(std::move(command));
}

void WorkerDirectory::StartPositionRound() {
  if (next_round_node_ids_.empty() || !round_node_ids_.empty() || round_timer_.is_pending()) return;
  round_node_ids_.swap(next_round_node_ids_);
  for (NodeId id : round_node_ids_) ProposePosition(id);
  Command command;
  command.set_barrier(true);
  round_ticket_ = context_.Propose(std::move(command));
  round_timer_.Start(kPositionRoundIntervalUs, [this] { StartPositionRound(); });
}

void WorkerDirectory::ProposeStatus(NodeId id, bool is_up, bool is_stopping,
                                    std::string_view reason) {
  Worker& worker = workers_.at(id);
  if (worker.is_up == is_up && worker.is_stopping == is_stopping) return;
  LOG_INFO("worker status changed", "worker", context_.state().GetNodeName(id), "is_up", is_up,
           "is_stopping", is_stopping, "reason", reason);
  Command command;
  WorkerEvent& event = *command.mutable_worker_event() = MakeEvent(id);
  event.set_is_up(worker.is_up = is_up);
  event.set_is_stopping(worker.is_stopping = is_stopping);
  context_.Propose(std::move(command));
}

void WorkerDirectory::HandleMessage(NodeId id, rpc::WorkerMessage& message) {
  Worker& worker = workers_.at(id);
  if (message.is_acknowledgment()) {
    worker.updates.Acknowledge(context_.GetTimeUs());
    return worker.updates.Send(*worker.link->channel, context_.GetTimeUs());
  }
  const State& state = context_.state();
  context_.heard_at_us[id] = context_.GetTimeUs();
  worker.durable_position = std::max(worker.durable_position, message.durable_position());
  ProposeStatus(id, true, message.is_stopping(), "its heartbeat says so");
  if (!message.proposals().empty()) gate_.Submit(*state.FindNode(id), message);
  if (message.needs_stored_position()) {
    next_round_node_ids_.insert(id);
    StartPositionRound();
  }
  if (message.stored_history_index() > proposed_history_index_) {
    Command command;
    command.set_stored_history_index(proposed_history_index_ = message.stored_history_index());
    context_.Propose(std::move(command));
  }
  for (ShardId shard_id : message.route_shard_ids()) {
    // A deposed primary must not say that a shard that it has not seen no longer exists.
    if (shard_id <= state.last_shard_id) worker.feed.AddRoute(state, shard_id);
  }
  if (!message.route_shard_ids().empty() && worker.feed.has_changes()) Flush(worker);
  on_message_(id, message);
}

void WorkerDirectory::Tick() {
  const int64_t now_us = context_.GetTimeUs();
  if (now_us - std::exchange(ticked_at_us_, now_us) > kStallThresholdUs ||
      registrar_.AwaitsWorkers()) {
    resumed_at_us_ = now_us;
  }
  const bool stores_positions = now_us - positions_stored_at_us_ >= kPositionIntervalUs;
  if (stores_positions) positions_stored_at_us_ = now_us;
  for (auto& [id, worker] : workers_) {
    const int64_t silence_us = now_us - std::max(context_.GetHeardTimeUs(id), resumed_at_us_);
    // A worker's placements move back only if it was down when they were rebuilt, so one that its
    // observers find silent must be down before the grace period ends.
    const bool may_reconnect = !worker.was_connected && !context_.GetVerdict(id).is_silent;
    // An awaited worker stays listed as up, so that the next process awaits it too.
    if (silence_us > (may_reconnect ? kReconnectTimeoutUs : kDownTimeoutUs) &&
        !registrar_.awaited_names().contains(context_.state().FindNode(id)->name)) {
      ProposeStatus(id, false, worker.is_stopping, "it sends no heartbeat");
    }
    if (stores_positions) ProposePosition(id);
    if (worker.link == nullptr) continue;
    if (std::min(silence_us, now_us - worker.updates.busy_until_us()) > kCloseTimeoutUs ||
        worker.link->channel->GetPendingOutputSize() + worker.updates.backlog_bytes() >
            kMaxPendingOutputBytes) {
      Detach(id, "it reads no updates");
    } else if (now_us - worker.sent_at_us >= kHeartbeatIntervalUs) {
      Flush(worker);
    }
  }
  if (stores_positions) RedirectRestores(context_);
  gate_.Tick();
  registrar_.Tick();
}

void WorkerDirectory::SendHealthConfigs() {
  if (health_timer_.is_pending()) return;
  const int64_t due_at_us = health_sent_at_us_ + kHealthIntervalUsPerWorker * std::ssize(workers_);
  health_timer_.Start(std::max<int64_t>(due_at_us - context_.GetTimeUs(), 0), [this] {
    health_sent_at_us_ = context_.GetTimeUs();
    for (auto& [id, worker] : workers_) {
      if (worker.link == nullptr) continue;
      worker.feed.SetHealthConfig(suspicions_.MakeHealthConfig(id));
      if (worker.feed.has_changes()) Flush(worker);
    }
  });
}

void WorkerDirectory::FeedShardChanges(const Snapshot& previous,
                                       std::span<const ShardChange> changes,
                                       std::vector<NodeId>& affected_ids) {
  if (changes.empty()) return;
  const State& state = context_.state();
  // By node id. An entry is empty until the worker has been looked up.
  std::vector<std::optional<WorkerFeed*>> feeds(context_.heard_at_us.size());
  const auto find_feed = [&](NodeId id) -> WorkerFeed* {
    if (id >= feeds.size()) return nullptr;
    if (!feeds[id]) {
      const auto worker = workers_.find(id);
      const bool is_connected = worker != workers_.end() && worker->second.link != nullptr;
      feeds[id] = is_connected ? &worker->second.feed : nullptr;
    }
    return *feeds[id];
  };
  std::vector<bool> is_affected(feeds.size());
  for (const ShardChange& change : changes) {
    const auto mark_affected = [&](const InvolvedNodes& ids) {
      for (const NodeId id : ids) {
        if (find_feed(id) == nullptr || is_affected[id]) continue;
        is_affected[id] = true;
        affected_ids.push_back(id);
      }
    };
    if (const auto participant_ids = ListRepairParticipants(previous, state, change)) {
      mark_affected(*participant_ids);
    } else {
      mark_affected(change.previous_node_ids);
      mark_affected(change.current_node_ids);
    }
    std::string config;
    for (const NodeId id : change.current_node_ids) {
      WorkerFeed* feed = find_feed(id);
      if (feed == nullptr) continue;
      if (config.empty()) config = SerializeShardConfig(state, *change.current);
      feed->AddShard(state, *change.current, config, change.current_node_ids);
    }
    for (const NodeId id : change.previous_node_ids) {
      if (absl::c_linear_search(change.current_node_ids, id)) continue;
      if (WorkerFeed* feed = find_feed(id)) feed->RemoveShard(change.id);
    }
  }
}

void WorkerDirectory::OnApplied(const Snapshot& previous, const Changes& changes,
                                std::span<const ShardChange> shard_changes) {
  const State& state = context_.state();
  if (!changes.node_ids.empty()) worker_counts_ = CountWorkers(state);
  gate_.OnShardsChanged(changes.shard_ids);
  bool are_coordinators_changed = previous.voter_names != state.voter_names;
  for (NodeId id : changes.node_ids) {
    const Node& node = *state.FindNode(id);
    if (node.role == NodeRole::kCoordinator) {
      const Node* known = previous.FindNode(id);
      are_coordinators_changed |=
          known == nullptr || known->address != node.address || node.IsForgotten();
      continue;
    }
    TrackNode(node);
    if (node.membership != REMOVED) continue;
    workers_.erase(id);
    round_node_ids_.erase(id);
    next_round_node_ids_.erase(id);
  }

  UpdateQueue::SharedBytes serialized_references;
  if (!changes.reference_changes.empty()) {
    serialized_references_ = nullptr;
    serialized_references = SerializeReferenceChanges(changes.reference_changes);
  }
  const bool concerns_all =
      previous.history_position.sync_id() != state.history_position.sync_id() ||
      serialized_references != nullptr ||
      previous.GetRepairBytesPerSecond(context_.config) !=
          state.GetRepairBytesPerSecond(context_.config);
  std::vector<NodeId> affected_ids;
  if (concerns_all || are_coordinators_changed || !changes.node_ids.empty() ||
      !changes.group_ids.empty()) {
    for (auto& [id, worker] : workers_) {
      if (worker.link == nullptr) continue;
      for (NodeId node_id : changes.node_ids) worker.feed.RefreshNode(state, node_id);
      for (ColocationId group_id : changes.group_ids) worker.feed.RefreshGroup(state, group_id);
      if (are_coordinators_changed) worker.feed.AddCoordinators(state);
      if (!changes.node_ids.empty()) worker.feed.SetHealthConfig(suspicions_.MakeHealthConfig(id));
      if (concerns_all || worker.feed.has_changes()) affected_ids.push_back(id);
    }
  }
  FeedShardChanges(previous, shard_changes, affected_ids);
  if (context_.IsApplied(round_ticket_)) {
    for (NodeId id : std::exchange(round_node_ids_, {})) {
      Worker& worker = workers_.at(id);
      worker.stored_position = state.FindNode(id)->durable_position;
      if (worker.link != nullptr) affected_ids.push_back(id);
    }
    StartPositionRound();
  }
  SortAndDeduplicate(affected_ids);
  for (NodeId id : affected_ids) Flush(workers_.at(id), serialized_references);
  registrar_.OnApplied();
}

}  // namespace kintsugi::metadata
