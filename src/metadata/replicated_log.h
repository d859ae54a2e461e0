#pragma once

#include <deque>
#include <memory>
#include <set>

#include "common/config.h"
#include "consensus/log_file.h"
#include "consensus/raft.h"
#include "io/event_loop.h"
#include "metadata/coordinator_network.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// Runs Raft on the control loop: it batches commands into entries, writes and sends what Raft asks
// for, applies committed entries to the state machine, and compacts the log.
class ReplicatedLog {
 public:
  // Runs after every round of work, even one that applied nothing. `was_restored` says that an
  // image replaced the state, so `changes` is incomplete.
  using ProgressHandler = Function<void(const Changes& changes, bool was_restored)>;

  static Result<std::unique_ptr<ReplicatedLog>> Open(EventLoop& loop, const NodeConfig& config,
                                                     NodeId node_id, FileSystem& file_system,
                                                     CoordinatorNetwork& network,
                                                     ProgressHandler on_progress);

  const State& state() const { return state_machine_.state(); }
  Observations& observations() { return state_machine_.observations(); }
  const consensus::Raft& raft() const { return raft_; }

  // Commands enter the log in the order of the calls, for as long as this member leads in the
  // current term. Others are dropped.
  void Append(Command command);
  // Whether so much is waiting that commands that their senders repeat should be dropped.
  bool IsBacklogged() const;

  void Tick();
  void Receive(const consensus::Message& message);
  void ReportDisconnected(NodeId peer_id);
  void SetLostPeers(std::set<NodeId> peer_ids);
  bool TransferLeadership();

 private:
  ReplicatedLog(EventLoop& loop, CoordinatorNetwork& network,
                std::shared_ptr<consensus::LogFile> file, consensus::RaftOptions options,
                consensus::PersistentState state, ProgressHandler on_progress);

  consensus::Time GetTime() { return std::chrono::microseconds(loop_.GetMonotonicTimeUs()); }
  void ScheduleWork();
  void DoWork();
  void ProposeBatches();
  void StartWrite(std::shared_ptr<const consensus::PersistentState> write);
  // Returns whether an image was restored.
  bool ApplyCommittedEntries();
  void CompactIfDue();

  EventLoop& loop_;
  CoordinatorNetwork& network_;
  std::shared_ptr<consensus::LogFile> file_;
  consensus::Raft raft_;
  StateMachine state_machine_;
  ProgressHandler on_progress_;

  std::deque<Command> waiting_commands_;
  size_t waiting_bytes_ = 0;
  consensus::Term waiting_term_ = 0;
  bool is_work_scheduled_ = false;
  size_t image_size_bytes_ = 0;
  size_t applied_bytes_ = 0;  // Since the last image.
  bool is_compacting_ = false;
  Timer write_retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::metadata
