// Recovery after a start, elections and leadership transfer.
#include <algorithm>
#include <limits>

#include "common/probe.h"
#include "consensus/raft.h"

namespace kintsugi::consensus {
namespace {

// The vote of a term in which this member may have voted before it lost its disk.
constexpr PeerId kUnknownVote = std::numeric_limits<PeerId>::max();
// The other follower may notice a reset later, and refuses pre-votes until then.
constexpr int kFastElectionCount = 5;

}  // namespace

std::vector<PeerId> Raft::ListAwaitedPeers() const {
  std::vector<PeerId> peer_ids;
  for (PeerId id : options_.member_ids) {
    if (id != options_.id && !recovered_peer_ids_.contains(id) && !lost_peer_ids_.contains(id)) {
      peer_ids.push_back(id);
    }
  }
  return peer_ids;
}

void Raft::SetLostPeers(std::set<PeerId> peer_ids, Time now) {
  now_ = now;
  lost_peer_ids_ = std::move(peer_ids);
  FinishRecoveryIfComplete();
}

void Raft::RequestRecovery() {
  if (role_ == Role::kRecovering) election_deadline_ = now_ + options_.heartbeat_interval;
  for (PeerId id : options_.member_ids) {
    if (id == options_.id || recovered_peer_ids_.contains(id)) continue;
    outbox_.emplace_back(MakeMessage(id)).mutable_recovery_request()->set_nonce(recovery_nonce_);
  }
}

void Raft::HandleRecoveryRequest(const Message& message) {
  // The answer includes entries that are not durable here, because the requester may have
  // acknowledged them.
  RecoveryResponse& response =
      *outbox_.emplace_back(MakeMessage(message.from())).mutable_recovery_response();
  response.set_nonce(message.recovery_request().nonce());
  response.set_last_term(log_.last().term);
  response.set_last_index(log_.last().index);
  if (role_ == Role::kLeader) progress_[message.from()].match_index = 0;
}

void Raft::HandleRecoveryResponse(const Message& message) {
  const RecoveryResponse& response = message.recovery_response();
  if (response.nonce() != recovery_nonce_) return;
  recovered_peer_ids_.insert(message.from());
  reported_position_ =
      std::max(reported_position_, LogPosition{response.last_term(), response.last_index()});
  if (role_ == Role::kRecovering && KINTSUGI_SAFETY_RULE("raft_recovers_term")) {
    term_ = std::max(term_, message.term());
  }
  FinishRecoveryIfComplete();
}

void Raft::FinishRecoveryIfComplete() {
  if (!ListAwaitedPeers().empty() || recovered_peer_ids_.size() + 1 < GetQuorumSize()) return;
  if (role_ != Role::kRecovering) {
    recovered_position_ = std::min(recovered_position_, reported_position_);
    return;
  }
  if (KINTSUGI_SAFETY_RULE("raft_recovers_log_position")) recovered_position_ = reported_position_;
  role_ = Role::kFollower;
  voted_for_ = kUnknownVote;
  is_vote_unwritten_ = true;
  ScheduleFastElection(0);
}

void Raft::ResetElectionDeadline() {
  bool is_fast = fast_elections_left_ > 0;
  if (is_fast) --fast_elections_left_;
  Time timeout = is_fast ? 4 * options_.fast_election_interval : options_.election_timeout;
  election_deadline_ = now_ + timeout + Time(random_() % (timeout.count() / 2 + 1));
}

// Members campaign in the order of their ids, which avoids split votes.
void Raft::ScheduleFastElection(PeerId excluded_id) {
  auto rank = std::count_if(options_.member_ids.begin(), options_.member_ids.end(),
                            [&](PeerId id) { return id < options_.id && id != excluded_id; });
  fast_elections_left_ = kFastElectionCount;
  election_deadline_ = now_ + rank * options_.fast_election_interval;
}

void Raft::ReportDisconnected(PeerId peer_id, Time now) {
  now_ = now;
  if (role_ != Role::kFollower || peer_id != leader_id_) return;
  leader_id_ = 0;
  ScheduleFastElection(peer_id);
  Tick(now);
}

void Raft::BecomeFollower(Term term, PeerId leader_id) {
  if (term > term_) {
    term_ = term;
    voted_for_ = 0;
    is_vote_unwritten_ = true;
    incoming_image_position_ = {};  // Two leaders may serialize one state differently.
    incoming_image_ = {};
  }
  if (leader_id != 0) {
    leader_heard_at_ = now_;
    fast_elections_left_ = 0;
  }
  if (leader_id != 0 || role_ == Role::kLeader) ResetElectionDeadline();
  role_ = Role::kFollower;
  leader_id_ = leader_id;
  progress_.clear();
  transfer_target_id_ = 0;
}

void Raft::Campaign(bool is_pre_vote, bool is_transfer) {
  leader_id_ = 0;
  // A real election waits for two disk writes, so it always gets the full timeout.
  if (!is_pre_vote) fast_elections_left_ = 0;
  ResetElectionDeadline();
  if (log_.last() < recovered_position_) {
    // The reported entries may have been lost uncommitted since, so that no log will ever reach
    // that position. Asking again is as safe as restarting.
    recovery_nonce_ = random_();
    recovered_peer_ids_.clear();
    reported_position_ = {};
    return RequestRecovery();
  }
  role_ = is_pre_vote ? Role::kPreCandidate : Role::kCandidate;
  if (!is_pre_vote) {
    ++term_;
    voted_for_ = options_.id;
    is_vote_unwritten_ = true;
  }
  voter_ids_ = {options_.id};
  for (PeerId id : options_.member_ids) {
    if (id == options_.id) continue;
    Message message = MakeMessage(id);
    VoteRequest& request = *message.mutable_vote_request();
    request.set_is_pre_vote(is_pre_vote);
    request.set_is_transfer(is_transfer);
    request.set_last_term(log_.last().term);
    request.set_last_index(log_.last().index);
    if (is_pre_vote) {
      message.set_term(term_ + 1);
      outbox_.push_back(std::move(message));
    } else {
      SendWhenDurable(std::move(message));
    }
  }
  CountVotes();
}

void Raft::HandleVoteRequest(const Message& message) {
  const VoteRequest& request = message.vote_request();
  bool has_live_leader = role_ == Role::kLeader ||
                         (leader_id_ != 0 && now_ - leader_heard_at_ < options_.election_timeout);
  if (has_live_leader && !request.is_transfer()) return;
  if (!request.is_pre_vote() && message.term() > term_) BecomeFollower(message.term(), 0);

  bool is_up_to_date = LogPosition{request.last_term(), request.last_index()} >=
                       std::max(log_.last(), recovered_position_);
  bool is_vote_free = request.is_pre_vote() ? message.term() > term_
                                            : message.term() == term_ &&
                                                  (voted_for_ == 0 || voted_for_ == message.from());
  bool is_granted = is_up_to_date && is_vote_free;
  Message reply = MakeMessage(message.from());
  reply.mutable_vote_response()->set_is_pre_vote(request.is_pre_vote());
  reply.mutable_vote_response()->set_is_granted(is_granted);
  if (request.is_pre_vote() || !is_granted) {
    if (is_granted) {
      reply.set_term(message.term());
      // Give the other member time to win before competing with it.
      election_deadline_ = std::max(election_deadline_, now_ + 4 * options_.fast_election_interval);
      if (role_ == Role::kPreCandidate && message.from() < options_.id) role_ = Role::kFollower;
    }
    outbox_.push_back(std::move(reply));
    return;
  }
  voted_for_ = message.from();
  is_vote_unwritten_ = true;
  fast_elections_left_ = 0;
  ResetElectionDeadline();
  SendWhenDurable(std::move(reply));
}

void Raft::HandleVoteResponse(const Message& message) {
  const VoteResponse& response = message.vote_response();
  if (!response.is_granted()) {
    if (message.term() > term_) BecomeFollower(message.term(), 0);
    return;
  }
  bool is_current = response.is_pre_vote()
                        ? role_ == Role::kPreCandidate && message.term() == term_ + 1
                        : role_ == Role::kCandidate && message.term() == term_;
  if (!is_current) return;
  voter_ids_.insert(message.from());
  CountVotes();
}

void Raft::CountVotes() {
  if (voter_ids_.size() < GetQuorumSize()) return;
  if (role_ == Role::kPreCandidate) return Campaign(/*is_pre_vote=*/false, /*is_transfer=*/false);
  BecomeLeader();
}

void Raft::BecomeLeader() {
  role_ = Role::kLeader;
  leader_id_ = options_.id;
  for (PeerId id : options_.member_ids) {
    if (id != options_.id) progress_[id] = {.next_index = last_index() + 1, .heard_at = now_};
  }
  AppendEntry("");
  term_start_ = last_index();
}

PeerId Raft::ChooseSuccessor() const {
  PeerId successor_id = 0;
  std::pair<Index, Time> best{0, Time::max()};
  for (const auto& [peer_id, progress] : progress_) {
    std::pair<Index, Time> candidate{progress.match_index, progress.heard_at};
    if (now_ - progress.heard_at < 4 * options_.heartbeat_interval && candidate > best) {
      best = candidate;
      successor_id = peer_id;
    }
  }
  return successor_id;
}

bool Raft::TransferLeadership(Time now) {
  now_ = now;
  if (transfer_target_id_ != 0) return true;
  transfer_target_id_ = ChooseSuccessor();
  if (transfer_target_id_ == 0) return false;
  transfer_deadline_ = now_ + options_.election_timeout;
  if (progress_[transfer_target_id_].match_index == last_index()) {
    outbox_.emplace_back(MakeMessage(transfer_target_id_)).mutable_campaign_request();
  }
  return true;
}

}  // namespace kintsugi::consensus
