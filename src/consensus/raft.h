#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "consensus/log.h"

namespace kintsugi::consensus {

// Time since an arbitrary origin on a monotonic clock. Safety does not depend on it.
using Time = std::chrono::nanoseconds;

struct RaftOptions {
  PeerId id = 0;
  std::vector<PeerId> member_ids;  // Includes `id`. Equal on every member.
  uint64_t random_seed = 0;        // Must differ between starts of one member.
  Time heartbeat_interval = std::chrono::milliseconds(50);
  Time election_timeout = std::chrono::milliseconds(600);  // Plus a random 0 to 50%.
  Time fast_election_interval = std::chrono::milliseconds(10);
  size_t max_message_bytes = 1 << 20;
  size_t max_in_flight_bytes = 4 << 20;  // Per follower.
  size_t max_uncommitted_entries = 4096;
  size_t retained_log_bytes = 4 << 20;  // Kept in memory behind an image, for slow followers.
};

// Raft with pre-vote, check-quorum and leadership transfer over a fixed set of members. It does no
// I/O: the owner feeds it messages and time, and then takes what to write, send and apply.
// Messages may be lost, duplicated and reordered.
//
// A member cannot know that its disk is current, so every start begins with recovery. Until all
// other members have told it their terms and last log positions, it neither votes nor acknowledges
// entries. Afterwards it abstains in the highest reported term, and treats the highest reported
// position as its own when it compares logs. That covers any vote or entry that it has forgotten.
class Raft {
 public:
  enum class Role { kRecovering, kFollower, kPreCandidate, kCandidate, kLeader };

  Raft(RaftOptions options, PersistentState state, Time now);

  // Call at least once per fast_election_interval while there is no leader, and several times per
  // heartbeat_interval otherwise.
  void Tick(Time now);
  void Receive(const Message& message, Time now);
  // If `peer_id` is the leader, starts an election without waiting for the timeout.
  void ReportDisconnected(PeerId peer_id, Time now);
  // Recovery does not wait for these members. An entry that only they and this member's lost disk
  // held can then be lost.
  void SetLostPeers(std::set<PeerId> peer_ids, Time now);

  bool CanPropose() const;
  // Requires CanPropose(). The entry may still be lost in an election.
  Index Propose(std::string data);
  // Asks the most up-to-date responsive follower to take over. False if there is none.
  bool TransferLeadership(Time now);
  bool CanTransfer() const { return ChooseSuccessor() != 0; }
  // `data` is the state after the entry at `index`, which TakeCommittedEntry has returned.
  void Compact(Index index, std::shared_ptr<const std::string> data);

  // At most one write is in progress: call OnWriteDurable before expecting the next.
  std::optional<PersistentState> TakeWrite();
  void OnWriteDurable();
  std::vector<Message> TakeMessages();
  // An image that replaces the state machine. Check before every TakeCommittedEntry.
  std::optional<StateImage> TakeImageToRestore();
  // The next entry to apply or null. Valid until the next non-const call.
  const Entry* TakeCommittedEntry();

  Role role() const { return role_; }
  Term term() const { return term_; }
  PeerId leader_id() const { return leader_id_; }  // 0 if unknown.
  Index commit_index() const { return commit_index_; }
  Index last_index() const { return log_.last().index; }
  // True on a leader that has applied every entry of earlier terms.
  bool IsReadyLeader() const { return role_ == Role::kLeader && applied_index_ >= term_start_; }
  // The members that recovery still waits for.
  std::vector<PeerId> ListAwaitedPeers() const;

 private:
  struct Progress {
    Index match_index = 0;
    Index next_index = 1;
    Index sent_commit_index = 0;
    uint64_t round = 0;
    std::deque<std::pair<Index, size_t>> in_flight;  // Last index and bytes of each request.
    size_t in_flight_bytes = 0;
    StateImage image;  // Being sent, if it has data.
    uint64_t image_offset = 0;
    Time sent_at{};
    Time heard_at{};
  };
  struct HeldMessage {
    uint64_t write_number;  // Released when this write is durable.
    Message message;
  };

  size_t GetQuorumSize() const { return options_.member_ids.size() / 2 + 1; }
  Message MakeMessage(PeerId to) const;
  void SendWhenDurable(Message message);
  bool HasUnwrittenChanges() const;

  // raft_election.cc
  void RequestRecovery();
  void HandleRecoveryRequest(const Message& message);
  void HandleRecoveryResponse(const Message& message);
  void FinishRecoveryIfComplete();
  void ResetElectionDeadline();
  void ScheduleFastElection(PeerId excluded_id);
  void BecomeFollower(Term term, PeerId leader_id);
  void Campaign(bool is_pre_vote, bool is_transfer);
  void HandleVoteRequest(const Message& message);
  void HandleVoteResponse(const Message& message);
  void CountVotes();
  void BecomeLeader();
  PeerId ChooseSuccessor() const;

  // raft_replication.cc
  void AppendEntry(std::string data);
  void TickLeader();
  void SendEntries(PeerId peer_id, Progress& progress);
  void SendImageChunk(PeerId peer_id, Progress& progress);
  void Rewind(Progress& progress, Index index);
  void HandleAppendRequest(const Message& message);
  void HandleAppendResponse(const Message& message);
  void HandleSnapshotChunk(const Message& message);
  void HandleSnapshotResponse(const Message& message);
  Message MakeAppendResponse(PeerId to, bool is_accepted, Index index, uint64_t round) const;
  void AdvanceCommitIndex();

  const RaftOptions options_;
  std::mt19937_64 random_;
  Time now_;
  Role role_ = Role::kRecovering;
  Term term_;
  PeerId voted_for_;
  PeerId leader_id_ = 0;
  Log log_;
  StateImage image_;  // log_.base().index <= image_.position.index <= commit_index_.
  Index commit_index_;
  Index applied_index_;
  bool must_restore_image_;

  uint64_t recovery_nonce_;
  std::set<PeerId> recovered_peer_ids_;
  std::set<PeerId> lost_peer_ids_;
  LogPosition reported_position_;   // The highest in the answers to recovery_nonce_.
  LogPosition recovered_position_;  // No vote goes to a log behind this, the own log included.

  Time election_deadline_;
  Time leader_heard_at_{};
  int fast_elections_left_ = 0;
  std::set<PeerId> voter_ids_;

  std::map<PeerId, Progress> progress_;
  Index term_start_ = 0;
  PeerId transfer_target_id_ = 0;
  Time transfer_deadline_{};

  LogPosition incoming_image_position_;
  std::string incoming_image_;

  // durable_index_ <= written_index_ <= last_index(). Truncation lowers both.
  Index durable_index_;
  Index written_index_;
  bool is_vote_unwritten_ = false;
  bool is_image_unwritten_ = false;
  uint64_t started_write_count_ = 0;
  uint64_t durable_write_count_ = 0;
  std::deque<HeldMessage> held_messages_;
  std::vector<Message> outbox_;
};

}  // namespace kintsugi::consensus
