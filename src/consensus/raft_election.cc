// Elections and leadership transfer.
#include <algorithm>
#include <tuple>
#include <utility>

#include "consensus/raft.h"

namespace kintsugi::consensus {
namespace {

// The other follower may notice a reset later, and refuses pre-votes until then.
constexpr int kFastElectionCount = 5;
constexpr int kMaxTimeoutDoublings = 4;

}  // namespace

void Raft::ResetElectionDeadline() {
  bool is_fast = fast_elections_left_ > 0;
  if (is_fast) --fast_elections_left_;
  Time timeout = is_fast ? 4 * options_.fast_election_interval : options_.election_timeout;
  election_deadline_ = now_ + timeout + Time(random_() % (timeout.count() / 2 + 1));
}

// An election waits for two disk writes. On a slow disk, each new term would discard the last vote.
void Raft::AwaitElection() {
  fast_elections_left_ = 0;
  ResetElectionDeadline();
  const int factor = 1 << std::min(vote_count_++, kMaxTimeoutDoublings);
  election_deadline_ = now_ + factor * (election_deadline_ - now_);
}

// Voters campaign in the configuration's order, which avoids split votes. Standbys come last.
int Raft::GetCampaignRank(const PeerId& id, const PeerId& excluded_id) const {
  std::vector<PeerId> ids = ListVoterIds(configuration());
  std::erase(ids, excluded_id);
  std::stable_partition(ids.begin(), ids.end(),
                        [this](const PeerId& each) { return !IsStandby(each); });
  return static_cast<int>(std::ranges::find(ids, id) - ids.begin());
}

void Raft::ScheduleFastElection(const PeerId& excluded_id) {
  const int rank = GetCampaignRank(options_.id, excluded_id);
  fast_elections_left_ = kFastElectionCount;
  election_deadline_ = now_ + rank * options_.fast_election_interval;
}

void Raft::ReportDisconnected(const PeerId& peer_id, Time now) {
  now_ = now;
  if (role_ != Role::kFollower || peer_id != leader_id_) return;
  ScheduleFastElection(peer_id);
  leader_id_.clear();
  const auto request = std::exchange(postponed_pre_vote_, std::nullopt);
  if (request && now - request->second < 4 * options_.fast_election_interval) {
    Receive(request->first, now);
  }
  Tick(now);
}

void Raft::ReportAgreedFailure(const PeerId& peer_id, Time now) {
  if (role_ != Role::kFollower || peer_id != leader_id_) return;
  agreed_failure_expires_at_ = now + options_.election_timeout;
  ReportDisconnected(peer_id, now);
}

void Raft::BecomeFollower(Term term, const PeerId& leader_id) {
  if (term > term_) {
    term_ = term;
    voted_for_.clear();
    is_vote_unwritten_ = true;
    incoming_image_position_ = {};  // Two leaders may serialize one state differently.
    incoming_image_ = {};
  }
  if (!leader_id.empty()) {
    leader_heard_at_ = now_;
    fast_elections_left_ = vote_count_ = 0;
    agreed_failure_expires_at_ = {};
  }
  if (!leader_id.empty() || role_ == Role::kLeader) ResetElectionDeadline();
  if (role_ != Role::kRecovering) role_ = Role::kFollower;
  leader_id_ = leader_id;
  progress_.clear();
  transfer_target_id_.clear();
}

void Raft::Campaign(bool is_pre_vote, bool is_transfer) {
  leader_id_.clear();
  is_pre_vote ? ResetElectionDeadline() : AwaitElection();
  if (role_ == Role::kRecovering) return;
  if (!IsLogIntact()) return RepeatRecovery();
  if (!IsVoter(configuration(), options_.id) || (last_index() == 0 && !may_create_group_)) return;
  role_ = is_pre_vote ? Role::kPreCandidate : Role::kCandidate;
  if (!is_pre_vote) {
    ++term_;
    voted_for_ = options_.id;
    is_vote_unwritten_ = true;
  }
  granted_vote_ids_ = {options_.id};
  for (const PeerId& id : ListVoterIds(configuration())) {
    if (id == options_.id) continue;
    Message message = MakeMessage(id);
    VoteRequest& request = *message.mutable_vote_request();
    request.set_is_pre_vote(is_pre_vote);
    request.set_is_transfer(is_transfer || (now_ < agreed_failure_expires_at_ && IsStandby(id)));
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
  bool has_live_leader =
      role_ == Role::kLeader ||
      (!leader_id_.empty() && now_ - leader_heard_at_ < options_.election_timeout);
  if (has_live_leader && !request.is_transfer()) {
    if (request.is_pre_vote()) postponed_pre_vote_ = {message, now_};
    return;
  }
  if (!request.is_pre_vote() && message.term() > term_) BecomeFollower(message.term(), {});

  bool is_up_to_date = LogPosition{request.last_term(), request.last_index()} >=
                       std::max(log_.last(), recovered_position_);
  bool is_vote_free =
      request.is_pre_vote()
          ? message.term() > term_
          : message.term() == term_ && (voted_for_.empty() || voted_for_ == message.from());
  bool is_granted =
      is_up_to_date && is_vote_free && (request.last_index() != 0 || may_create_group_);
  Message reply = MakeMessage(message.from());
  reply.mutable_vote_response()->set_is_pre_vote(request.is_pre_vote());
  reply.mutable_vote_response()->set_is_granted(is_granted);
  if (request.is_pre_vote() || !is_granted) {
    if (is_granted) {
      reply.set_term(message.term());
      // Give the other member time to win before competing with it.
      election_deadline_ = std::max(election_deadline_, now_ + 4 * options_.fast_election_interval);
      if (role_ == Role::kPreCandidate &&
          GetCampaignRank(message.from()) < GetCampaignRank(options_.id)) {
        role_ = Role::kFollower;
      }
    }
    outbox_.push_back(std::move(reply));
    // The votes are split with the leader's successor, and that leader's own may take long.
    if (role_ == Role::kCandidate && request.is_transfer() && !request.is_pre_vote() &&
        message.term() == term_) {
      election_deadline_ = std::min(election_deadline_, now_ + 4 * options_.fast_election_interval);
    }
    // The member whose turn it was cannot win.
    if (!is_up_to_date && fast_elections_left_ == kFastElectionCount && role_ == Role::kFollower) {
      Campaign(/*is_pre_vote=*/true, /*is_transfer=*/false);
    }
    return;
  }
  voted_for_ = message.from();
  is_vote_unwritten_ = true;
  AwaitElection();
  AddIncarnationsForQuorum(reply);
  SendWhenDurable(std::move(reply));
}

void Raft::HandleVoteResponse(const Message& message) {
  const VoteResponse& response = message.vote_response();
  if (!response.is_granted()) {
    if (message.term() > term_) BecomeFollower(message.term(), {});
    return;
  }
  bool is_current = response.is_pre_vote()
                        ? role_ == Role::kPreCandidate && message.term() == term_ + 1
                        : role_ == Role::kCandidate && message.term() == term_;
  if (!is_current) return;
  granted_vote_ids_.insert(message.from());
  CountVotes();
}

void Raft::CountVotes() {
  if (!HasQuorum(configuration(), [&](const PeerId& id) { return granted_vote_ids_.contains(id); }))
    return;
  if (role_ == Role::kPreCandidate) return Campaign(/*is_pre_vote=*/false, /*is_transfer=*/false);
  BecomeLeader();
}

void Raft::BecomeLeader() {
  role_ = Role::kLeader;
  leader_id_ = options_.id;
  vote_count_ = 0;
  term_start_ = last_index() + 1;
  // Differs between processes. A member wins each term at most once per process.
  term_id_ = options_.random_seed | 1;
  UpdateFollowers();
  if (configuration().stage() != Configuration::INITIAL) return AppendEntry({});
  Configuration first = configuration();
  first.set_stage(Configuration::STABLE);
  AppendConfiguration(std::move(first));
}

bool Raft::IsStandby(const PeerId& id) const {
  const Member* member = FindMember(configuration(), id);
  return member != nullptr && member->is_standby();
}

// A leader transfers its role to a voter with a higher priority.
int Raft::GetLeaderPriority(const PeerId& id) const {
  const Member* member = FindMember(configuration().voters(), id);
  if (member == nullptr) return 0;
  return member->is_standby() ? 1 : 2;
}

PeerId Raft::ChooseSuccessor() const {
  // The voters that the resigned leader did not reach need some time to catch up.
  const bool skips_resigned_leader =
      IsStandby(options_.id) && now_ - resigned_at_ < options_.election_timeout &&
      std::ranges::any_of(configuration().voters(), [this](const Member& voter) {
        return !voter.is_standby() && voter.id() != resigned_leader_id_;
      });
  PeerId successor_id;
  std::tuple<int, Index, Time> best;
  for (const auto& [peer_id, progress] : progress_) {
    if (!progress.is_voter || progress.match_index == 0 ||
        (skips_resigned_leader && peer_id == resigned_leader_id_) ||
        now_ - progress.heard_at >= 4 * options_.heartbeat_interval) {
      continue;
    }
    const std::tuple candidate{IsCaughtUp(peer_id) ? GetLeaderPriority(peer_id) : 0,
                               progress.match_index, progress.heard_at};
    if (candidate > best) {
      best = candidate;
      successor_id = peer_id;
    }
  }
  return successor_id;
}

bool Raft::TransferLeadership(Time now) {
  now_ = now;
  if (!transfer_target_id_.empty()) return true;
  transfer_target_id_ = ChooseSuccessor();
  if (transfer_target_id_.empty()) return false;
  transfer_deadline_ = now_ + options_.election_timeout;
  if (progress_[transfer_target_id_].match_index == last_index()) {
    outbox_.emplace_back(MakeMessage(transfer_target_id_)).mutable_campaign_request();
  }
  return true;
}

}  // namespace kintsugi::consensus
