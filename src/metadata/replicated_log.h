#pragma once

#include <deque>
#include <memory>
#include <set>

#include "common/config.h"
#include "consensus/log_file.h"
#include "consensus/raft.h"
#include "io/event_loop.h"
#include "metadata/member_network.h"
#include "metadata/served_history.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// Runs Raft on one event loop: it batches commands into entries, writes and sends what Raft asks
// for, applies committed entries to the state machine, and compacts the log.
class ReplicatedLog {
 public:
  // Runs after every round of work, even one that applied nothing. `was_restored` says that an
  // image replaced the state, so `changes` is incomplete. Its lists of ids are sorted and have no
  // duplicates. May be null.
  using ProgressHandler = Function<void(const Changes& changes, bool was_restored)>;

  struct StoredLog {
    std::shared_ptr<consensus::LogFile> file;
    consensus::PersistentState state;
    uint64_t cluster_id = 0;  // 0 unless `state` shows that a Bootstrap has committed.
    RoleDigest roles;         // See FindStoredRoleDigest.
    ServedHistory served_history;
  };

  // Blocking, and for any thread.
  static Result<StoredLog> LoadFile(const NodeConfig& config, FileSystem& file_system);
  static std::unique_ptr<ReplicatedLog> Open(EventLoop& loop, const NodeConfig& config,
                                             StoredLog stored, MemberNetwork& network,
                                             ProgressHandler on_progress);

  static std::string GetPath(const NodeConfig& config) {
    return config.data_directory + "/metadata.log";
  }

  const State& state() const { return state_machine_.state(); }
  Observations& observations() { return state_machine_.observations(); }
  const consensus::Raft& raft() const { return raft_; }
  const ServedHistory& served_history() const { return served_history_; }

  // Commands enter the log in the order of the calls, for as long as this member leads in the
  // current term. Others are dropped.
  void Append(Command command);
  // Whether so much is waiting that commands that their senders repeat should be dropped.
  bool IsBacklogged() const;
  // Of the last write of the file.
  const Status& write_status() const { return write_status_; }

  void Tick();
  void Receive(const consensus::Message& message);
  void ReportDisconnected(const std::string& peer_name);
  void ReportAgreedFailure(const std::string& peer_name);
  void ReportPartialMessage(const std::string& peer_name);
  void ReportMember(const std::string& peer_name);
  void SetLostPeers(consensus::LostPeers peers);
  void SetMayCreateGroup(bool may_create_group);
  void SetLearners(std::set<std::string> learner_names);
  bool ChangeVoters(const consensus::VoterSet& voters);
  bool TransferLeadership();
  void RequestGeneration(uint64_t generation);
  // For a ready leader: whether a peer that reports `position` has entries that this log lacks.
  bool LacksPosition(const rpc::HistoryPosition& position) const;
  // Appends `report` if it would change the state, and returns whether it would.
  bool ReportPosition(const LostPositionReport& report);

 private:
  ReplicatedLog(EventLoop& loop, MemberNetwork& network, StoredLog stored,
                consensus::RaftOptions options, consensus::Time session_lease,
                ProgressHandler on_progress);

  consensus::Time GetTime() { return std::chrono::microseconds(loop_.GetMonotonicTimeUs()); }
  void ScheduleWork();
  void DoWork();
  void ProposeBatches();
  // Returns whether a large entry of this leader has committed since the last call.
  bool TakeLargeCommits();
  void StartWrite(std::shared_ptr<const consensus::PersistentState> write);
  // Returns whether an image was restored.
  bool ApplyCommittedEntries();
  void CompactIfDue();
  void StartGenerationIfDue();

  EventLoop& loop_;
  MemberNetwork& network_;
  std::shared_ptr<consensus::LogFile> file_;
  const uint64_t random_seed_;
  const consensus::Time session_lease_;
  // Renewals wait behind a large entry. So a partial message counts as a sign of life only this
  // long after `applied_at_`, which leaves time to elect another leader before the leases end.
  const consensus::Time max_transfer_time_;
  consensus::Time applied_at_{};
  consensus::Raft raft_;
  ServedHistory served_history_;
  StateMachine state_machine_;
  ProgressHandler on_progress_;

  std::deque<Command> waiting_commands_;
  size_t waiting_bytes_ = 0;
  consensus::Term waiting_term_ = 0;
  bool is_work_scheduled_ = false;
  std::deque<consensus::Index> large_entry_indexes_;  // Proposed here, and not known as committed.
  size_t image_size_bytes_ = 0;
  size_t applied_bytes_ = 0;  // Since the last image.
  bool is_compacting_ = false;
  Timer write_retry_timer_;
  Status write_status_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::metadata
