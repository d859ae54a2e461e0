#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "metadata/primary/context.h"
#include "metadata/primary/proposal_gate.h"
#include "metadata/primary/suspicion_tracker.h"
#include "metadata/primary/update_queue.h"
#include "metadata/primary/worker_feed.h"
#include "metadata/primary/worker_registrar.h"

namespace kintsugi::metadata {

// The primary's connections to registered workers. It pushes each its part of the state, and
// records whether each is up and how far its log is durable.
class WorkerDirectory {
 public:
  // Receives every message of a registered worker, without its proposals.
  using MessageHandler = Function<void(NodeId node_id, const rpc::WorkerMessage& message)>;

  WorkerDirectory(PrimaryContext& context, const SuspicionTracker& suspicions,
                  MessageHandler on_message);

  WorkerRegistrar& registrar() { return registrar_; }
  const ProposalGate& gate() const { return gate_; }
  void Tick();
  // Sends them soon, at a limited rate, since a rack's verdicts arrive one by one.
  void SendHealthConfigs();
  // Tells every connected worker that this coordinator is not the primary.
  void RedirectWorkers();
  // The lists of `changes` are sorted and have no duplicates.
  void OnApplied(const Snapshot& previous, const Changes& changes,
                 std::span<const ShardChange> shard_changes);

 private:
  struct Worker {
    std::shared_ptr<WorkerRegistrar::Link> link;  // Null while it is not connected.
    WorkerFeed feed;
    UpdateQueue updates;
    int64_t sent_at_us = 0;
    bool was_connected = false;  // In this term.
    Incarnation incarnation = 0;
    uint64_t durable_position = 0;  // The highest that it has reported.
    uint64_t stored_position = 0;   // Committed, and sent to the worker.
    // As of the last proposed command.
    bool is_up = false;
    bool is_stopping = false;
    uint64_t proposed_position = 0;
  };

  Worker& TrackNode(const Node& node);
  void Attach(NodeId id, std::shared_ptr<WorkerRegistrar::Link> link,
              const rpc::Registration& registration);
  bool CanResumeFeed(NodeId id, const rpc::Registration& registration) const;
  void Detach(NodeId id, std::string_view reason);
  void HandleMessage(NodeId id, rpc::WorkerMessage& message);
  // Proposes the values, if they differ from the last proposed ones.
  void ProposeStatus(NodeId id, bool is_up, bool is_stopping, std::string_view reason);
  WorkerEvent MakeEvent(NodeId id);
  void ProposePosition(NodeId id);
  // Proposes the requested positions together, once the previous round is applied.
  void StartPositionRound();
  // Adds the workers that must learn of a change at once to `affected_ids`. The others get theirs
  // with the next message.
  void FeedShardChanges(const Snapshot& previous, std::span<const ShardChange> changes,
                        std::vector<NodeId>& affected_ids);
  void Flush(Worker& worker, UpdateQueue::SharedBytes serialized_references = nullptr);
  UpdateQueue::SharedBytes GetSerializedReferences();

  PrimaryContext& context_;
  const SuspicionTracker& suspicions_;
  MessageHandler on_message_;
  std::map<NodeId, Worker> workers_;
  WorkerCounts worker_counts_ = CountWorkers(context_.state());
  ProposalGate gate_;
  WorkerRegistrar registrar_;
  UpdateQueue::SharedBytes serialized_references_;  // A cache; null if it is stale.
  int64_t ticked_at_us_;
  int64_t resumed_at_us_;  // When the term began, or this loop's last stall ended.
  int64_t positions_stored_at_us_;
  LogIndex proposed_history_index_ = 0;

  // The workers whose responses wait for the next round of positions, and for the current one.
  std::set<NodeId> next_round_node_ids_;
  std::set<NodeId> round_node_ids_;
  PrimaryContext::Ticket round_ticket_ = 0;
  Timer round_timer_;
  Timer health_timer_{context_.loop};
  int64_t health_sent_at_us_ = 0;
};

}  // namespace kintsugi::metadata
