#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "consensus/generation.h"
#include "consensus/log.h"

namespace kintsugi::consensus {

// Time since an arbitrary origin on a monotonic clock. Safety does not depend on it.
using Time = std::chrono::nanoseconds;

// Two voters tolerate no failure, and a sole voter no lost disk.
inline constexpr int kMinVoterCount = 3;

// The members that recovery skips, each with the generation that this starts. An entry has no
// effect once that generation or a later one exists, unless it is kAnyGeneration.
using LostPeers = std::map<PeerId, uint64_t>;
inline constexpr uint64_t kAnyGeneration = UINT64_MAX;

struct RaftOptions {
  PeerId id;
  // The voters of a log without a configuration. Recovery also asks them for the current one.
  std::vector<Member> initial_voters;
  // Returns the nodes that entries after the end of the log may have made voters. Optional.
  std::function<std::vector<Member>(const StateImage& image, const Log& log)> list_possible_voters;
  bool may_create_group = true;  // See Raft::SetMayCreateGroup.
  uint64_t random_seed = 0;      // Must differ between starts of one member.
  Time heartbeat_interval = std::chrono::milliseconds(50);
  Time election_timeout = std::chrono::milliseconds(600);  // Plus a random 0 to 50%.
  Time fast_election_interval = std::chrono::milliseconds(10);
  // How long later voters get to find this member after its start. See invariant 2 of Raft.
  Time later_voter_timeout{};
  size_t max_message_bytes = 1 << 20;
  size_t max_in_flight_bytes = 4 << 20;  // Per follower.
  size_t max_uncommitted_entries = 4096;
  size_t retained_log_bytes = 4 << 20;  // Kept in memory behind an image, for slow followers.
};

// Raft with pre-vote, check-quorum, leadership transfer, learners and joint consensus. It does no
// I/O: the owner feeds it messages and time, and then takes what to write, send and apply.
// Messages may be lost, duplicated and reordered.
//
// A member cannot know that its disk is current, so every start begins with recovery. It asks its
// peers for their terms, last log positions and configurations. Until every member of the newest
// configuration has answered, it follows a leader but counts toward no quorum. Afterwards it
// abstains in the highest reported term, and treats the highest reported position as its own when
// it compares logs. That covers any vote or entry that it has forgotten.
//
// With five voters, the answers of three that have recovered suffice. One of those is in every
// quorum with an earlier process of the member. Either its answer shows what that quorum did, or
// its vote or acknowledgment names the new process, which voids those of the earlier one. See
// journal/five-voters.md.
//
// The disks of former voters may all be lost, so those of an old configuration can meet again.
//  1. Vote and lead: only after recovery. If a majority of the newest configuration is known to
//     have lost entries, or it has one voter, no member may remember its successor. Recovery then
//     also waits for every possible voter of the most up-to-date log.
//  2. Rolled-back disks look intact. So unless a quorum has already recovered, recovery lasts for
//     later_voter_timeout, and asks each member that connects meanwhile. If no later voter does,
//     those disks still elect a leader and fork the history. The owner must detect that before it
//     serves. Term ids keep the two logs apart.
//  3. Truncate: never an entry that this process or its disk knows as committed, whatever the
//     leader's term. Only the image of a later generation replaces one, and LogFile keeps a copy.
//  4. Declare: an operator may declare any member lost. A declaration that is derived from the
//     state needs HasCurrentState(), and a sender that is a member of the newest configuration.
class Raft {
 public:
  enum class Role { kRecovering, kFollower, kPreCandidate, kCandidate, kLeader };

  Raft(RaftOptions options, PersistentState state, Time now);

  // Call at least once per fast_election_interval while there is no leader, and several times per
  // heartbeat_interval otherwise.
  void Tick(Time now);
  void Receive(const Message& message, Time now);
  // If `peer_id` is the leader, starts an election without waiting for the timeout.
  void ReportDisconnected(const PeerId& peer_id, Time now);
  // The same if several members have seen it fail. Standby voters, which observe nobody, then vote
  // without waiting for their own timeout.
  void ReportAgreedFailure(const PeerId& peer_id, Time now);
  // Part of a large message from `peer_id` has arrived. Its heartbeats are queued behind that.
  void ReportPartialMessage(const PeerId& peer_id, Time now);
  // `peer_id` is connected, and is a member of its own configuration, which may be a later one.
  void ReportMember(const PeerId& peer_id);
  // Recovery does not wait for these members. An entry that only they and this member's lost disk
  // held can then be lost, so a voter that makes use of this starts a generation.
  void SetLostPeers(LostPeers peers, Time now);
  // While false, a member that started with an empty log recovers only from a peer that has a log,
  // and takes no part in an election among empty logs.
  void SetMayCreateGroup(bool may_create_group, Time now);

  bool CanPropose() const;
  // Requires CanPropose(). The entry may still be lost in an election.
  Index Propose(std::string data);
  // Asks the most up-to-date responsive follower to take over. False if there is none.
  bool TransferLeadership(Time now);
  bool CanTransfer() const { return !ChooseSuccessor().empty(); }
  // `data` is the state after the entry at `index`, which TakeCommittedEntry has returned.
  void Compact(Index index, std::shared_ptr<const std::string> data);

  // Causes an election in a term of `generation`, unless it has begun or another is pending.
  void RequestGeneration(uint64_t generation);
  // A leader whose term is of a later generation than its log accepts no proposal. Once it has
  // applied its whole log, this returns the index at which the owner must call StartGeneration.
  std::optional<Index> GetPendingGenerationIndex() const;
  // Replaces the log by the image `data`, which must depend only on the applied state and the
  // index, because a later leader may make it again. Every member of an older generation receives
  // an image.
  void StartGeneration(std::shared_ptr<const std::string> data);

  // While this member leads, it sends committed entries to these members too.
  void SetLearners(std::set<PeerId> learner_ids);
  // Starts a change to `voters`, at least kMinVoterCount. Returns false unless this member leads,
  // no change is in progress, and every added voter and a majority of `voters` have caught up.
  bool ChangeVoters(const VoterSet& voters);
  // On the leader: the time since `peer_id` last had every committed entry, or became its follower.
  Time GetLag(const PeerId& peer_id) const;
  bool IsCaughtUp(const PeerId& peer_id) const;

  // At most one write is in progress: call OnWriteDurable before expecting the next.
  std::optional<PersistentState> TakeWrite();
  void OnWriteDurable();
  bool is_writing() const { return started_write_count_ > durable_write_count_; }
  std::vector<Message> TakeMessages();
  // An image that replaces the state machine. Check before every TakeCommittedEntry.
  std::optional<StateImage> TakeImageToRestore();
  // The next entry to apply or null. Valid until the next non-const call.
  const Entry* TakeCommittedEntry();

  Role role() const { return role_; }
  Term term() const { return term_; }
  const PeerId& leader_id() const { return leader_id_; }  // Empty if unknown.
  const Configuration& configuration() const { return log_.GetConfiguration(last_index()); }
  const Configuration& applied_configuration() const {
    return log_.GetConfiguration(applied_index_);
  }
  Index commit_index() const { return commit_index_; }
  Index last_index() const { return log_.last().index; }
  // True on a leader that has applied every entry of earlier terms.
  bool IsReadyLeader() const {
    return role_ == Role::kLeader && applied_index_ >= term_start_ && !IsGenerationPending();
  }
  // Whether recovery waits for any member that has a log.
  bool IsAwaitingLog() const {
    return role_ == Role::kRecovering && was_log_empty_ && !may_create_group_ &&
           reported_configuration_position_.index == 0;
  }
  bool has_recovery_answer() const { return !informed_peer_ids_.empty(); }
  // Whether this member has recovered, and has applied all that may have committed before that.
  bool HasCurrentState() const;
  // The last leader of another history that has sent a message since the last call, or empty.
  PeerId TakeConflictingLeaderId() { return std::exchange(conflicting_leader_id_, {}); }
  // This log's, or the one that recovery has heard of.
  const Configuration& GetNewestConfiguration() const;
  bool IsDeclaredLost(const PeerId& id) const { return GetWaiverGeneration(id) != 0; }
  // The members that recovery still waits for.
  std::vector<PeerId> ListAwaitedPeers() const;
  // The members that this one must be able to reach, apart from its learners.
  std::vector<Member> ListContacts() const;

 private:
  struct Progress {
    bool is_voter = false;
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
    bool has_caught_up = false;
    Time caught_up_at{};
    Index catch_up_index = 0;  // Covers the commit index of catch_up_started_at.
    Time catch_up_started_at{};
  };
  struct HeldMessage {
    uint64_t write_number;  // Released when this write is durable.
    Message message;
  };

  Message MakeMessage(const PeerId& to) const;
  void SendWhenDurable(Message message);
  bool HasUnwrittenChanges() const;

  // raft_recovery.cc
  bool IsLogIntact() const {
    return role_ != Role::kRecovering && log_.last() >= recovered_position_;
  }
  bool IsConfirmedNonMember() const;
  bool HasLostEntries() const { return has_lost_entries_ && !IsLogIntact(); }
  // Whether all members that have stored a later configuration may have lost it.
  bool MayHaveForgottenSuccessor() const;
  // Null until the member with the most up-to-date log has listed them.
  const std::vector<Member>* FindPossibleVoters() const;
  const std::vector<Member>& GetOwnPossibleVoters() const;
  bool AsksPossibleVoters() const;
  std::vector<Member> ListAwaitedPossibleVoters() const;
  // Whether recovery needs the answers of possible voters that this member does not ask.
  bool LacksPossibleVoters() const;
  // Whether only members that have restarted may have confirmed the newest configuration.
  bool MayHaveLaterVoters() const;
  bool AwaitsLaterVoters() const { return later_voter_deadline_ && MayHaveLaterVoters(); }
  // Whether the answers let this voter recover without the silent members.
  bool HasIntactMajority() const;
  // If most voters have restarted, they may have forgotten a process that only they had accepted.
  // Tells the others to recover again, and returns whether there are any.
  bool RestartSurvivingVoters();
  // The members that have not answered this recovery, lost ones included.
  std::vector<PeerId> ListSilentPeers() const;
  // The generation that a recovery without `id` starts, or 0 if it must wait for that member.
  uint64_t GetWaiverGeneration(const PeerId& id) const;
  // Whether the sender belongs to a group that this sole voter's disk predates.
  bool IsFromForgottenGroup(const Message& message) const;
  void RecordIncarnation(const PeerId& id, uint64_t incarnation);
  void AddPeerIncarnations(Message& message) const;
  // For a vote or an acknowledgment.
  void AddIncarnationsForQuorum(Message& message) const;
  // Whether the sender of `message` accepts the same processes of the other members as this one.
  bool HasSameIncarnations(const Message& message) const;
  // Returns false, and tells the sender, if it must recover again.
  bool AdmitSender(const Message& message);
  // Whether the sender of `refusal` has not been asked by this process, and cannot have accepted
  // another process of this member since this one recovered.
  bool HasOnlyMissedStart(const Message& refusal) const;
  void HandleSupersession(const Message& message);
  void SendRecoveryRequest(const PeerId& to);
  void RequestRecovery();
  // Followers exchange no other messages. If one refused another's process only in an election,
  // that process could not recover without the failed leader.
  void SendKnownIncarnations();
  void RepeatRecovery();
  void HandleRecoveryRequest(const Message& message);
  void HandleRecoveryResponse(const Message& message);
  void FinishRecoveryIfComplete();
  void RaiseGenerationIfWaived();
  bool IsGenerationPending() const { return GetGeneration(term_) > GetGeneration(last_index()); }

  // raft_election.cc
  int GetCampaignRank(const PeerId& id, const PeerId& excluded_id = {}) const;
  void ResetElectionDeadline();
  // Call it after voting, also for itself.
  void AwaitElection();
  void ScheduleFastElection(const PeerId& excluded_id);
  void BecomeFollower(Term term, const PeerId& leader_id);
  void Campaign(bool is_pre_vote, bool is_transfer);
  void HandleVoteRequest(const Message& message);
  void HandleVoteResponse(const Message& message);
  void CountVotes();
  void BecomeLeader();
  bool IsStandby(const PeerId& id) const;
  int GetLeaderPriority(const PeerId& id) const;
  PeerId ChooseSuccessor() const;

  // raft_membership.cc
  void UpdateFollowers();
  bool IsConfigurationCommitted() const;
  void AppendConfiguration(Configuration configuration);
  void AdvanceConfiguration();

  // raft_replication.cc
  void AppendEntry(Entry entry);
  void TickLeader();
  void SendEntries(const PeerId& peer_id, Progress& progress);
  void SendImageChunk(const PeerId& peer_id, Progress& progress);
  void Rewind(Progress& progress, Index index);
  // Returns false if the entry at `index`, which the sender's log lacks, must stay.
  bool AdmitConflict(const Message& message, Index index);
  void HandleAppendRequest(const Message& message);
  void HandleAppendResponse(const Message& message, Progress& progress);
  void InstallImage(StateImage image);
  void HandleSnapshotChunk(const Message& message);
  void HandleSnapshotResponse(const Message& message, Progress& progress);
  Message MakeAppendResponse(const PeerId& to, bool is_accepted, Index index, uint64_t round) const;
  void AdvanceCommitIndex();

  const RaftOptions options_;
  std::mt19937_64 random_;
  Time now_;
  Role role_ = Role::kRecovering;
  Term term_;
  PeerId voted_for_;
  PeerId leader_id_;
  Log log_;
  StateImage image_;  // log_.base().index <= image_.position.index <= commit_index_.
  Index commit_index_;
  // Known from the disk. The entries up to it are applied only under a leader.
  Index stored_commit_index_ = 0;
  PeerId conflicting_leader_id_;
  Index applied_index_;
  bool must_restore_image_;

  bool may_create_group_ = options_.may_create_group;
  bool was_log_empty_ = false;     // At the start.
  bool has_lost_entries_ = false;  // See PersistentState.
  bool has_recovered_alone_ = false;
  uint64_t recovery_nonce_;
  // A counter in the high half, and random bits in the low half. See Message.incarnation.
  uint64_t incarnation_ = recovery_nonce_ >> 32;
  std::map<PeerId, uint64_t> peer_incarnations_;
  // Those of the last recovery requests that this process has answered.
  std::map<PeerId, uint64_t> announced_incarnations_;
  std::optional<Time> later_voter_deadline_;  // Empty once it has passed.
  Time next_recovery_request_at_{};
  Time next_recovery_refresh_at_{};
  Time next_incarnation_notice_at_{};
  std::set<PeerId> answered_peer_ids_;
  std::set<PeerId> informed_peer_ids_;     // Any process of theirs has ever answered incarnation_.
  std::set<PeerId> intact_peer_ids_;       // Those that answered with is_log_intact.
  std::set<PeerId> incomplete_peer_ids_;   // Those whose last answer had has_lost_entries.
  int64_t lost_majority_round_count_ = 0;  // Of requests, while MayHaveForgottenSuccessor().
  // The configurations in the answers.
  std::map<PeerId, Configuration> answered_configurations_;
  // The processes without which this one has recovered.
  std::map<PeerId, uint64_t> skipped_incarnations_;
  LogPosition position_at_recovery_;  // The highest that any member had then.
  LostPeers lost_peers_;
  Configuration reported_configuration_;          // Of the most up-to-date log in the answers,
  LogPosition reported_configuration_position_;   // which ends here.
  PeerId reporting_peer_id_;                      // Its owner,
  std::vector<Member> reported_possible_voters_;  // which lists these on request.
  // A cache, with the end of the log for which it is valid.
  mutable std::pair<LogPosition, std::vector<Member>> own_possible_voters_;
  LogPosition reported_position_;   // The highest in the voters' answers to recovery_nonce_.
  LogPosition recovered_position_;  // No vote goes to a log behind this, the own log included.

  Time election_deadline_;
  Time leader_heard_at_{};
  int fast_elections_left_ = 0;
  int vote_count_ = 0;  // Since it last knew a leader.
  Time agreed_failure_expires_at_{};
  // The last pre-vote request that came while the leader seemed alive, and its time of arrival.
  std::optional<std::pair<Message, Time>> postponed_pre_vote_;
  std::set<PeerId> granted_vote_ids_;

  std::set<PeerId> learner_ids_;
  std::map<PeerId, Progress> progress_;
  Index term_start_ = 0;
  uint64_t term_id_ = 0;
  PeerId transfer_target_id_;
  Time transfer_deadline_{};
  // The leader that last asked this member to take over, and the time of that request.
  PeerId resigned_leader_id_;
  Time resigned_at_{};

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
