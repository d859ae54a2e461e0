// Recovery after a start, which makes up for the votes and entries that the disk may have lost.
#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/probe.h"
#include "consensus/raft.h"

namespace kintsugi::consensus {
namespace {

// The members of a new group answer with empty logs for a moment, which must not involve all nodes.
constexpr int kLostMajorityRoundCount = 4;

}  // namespace

const Configuration& Raft::GetNewestConfiguration() const {
  const bool is_reported_newer = reported_configuration_position_ > log_.last() &&
                                 reported_configuration_.stage() != Configuration::INITIAL &&
                                 KINTSUGI_SAFETY_RULE("raft_recovers_configuration");
  return is_reported_newer ? reported_configuration_ : configuration();
}

// A member that the current configuration does not list has cast no vote that can still count. A
// configuration is current if a quorum whose disks are known to be intact has no newer one.
bool Raft::IsConfirmedNonMember() const {
  const Configuration& newest = GetNewestConfiguration();
  if (FindMember(newest, options_.id) != nullptr) return false;
  return !KINTSUGI_SAFETY_RULE("raft_confirms_non_member") ||
         HasQuorum(newest, [&](const PeerId& id) { return intact_peer_ids_.contains(id); });
}

bool Raft::HasCurrentState() const {
  return role_ != Role::kRecovering &&
         LogPosition{log_.GetTerm(applied_index_), applied_index_} >= position_at_recovery_;
}

bool Raft::MayHaveForgottenSuccessor() const {
  const Configuration& newest = GetNewestConfiguration();
  if (IsLogIntact() || newest.stage() == Configuration::INITIAL) return false;
  // A sole voter commits a change of voters alone, so no peer can report it.
  if (IsSoleVoter(newest, options_.id)) return true;
  const auto has_lost_entries = [&](const Member& member) {
    if (member.id() == options_.id) return HasLostEntries();
    if (answered_peer_ids_.contains(member.id()) || !lost_peers_.contains(member.id())) {
      return incomplete_peer_ids_.contains(member.id());
    }
    // An operator's declaration accepts the loss, but nobody has confirmed a standing one.
    return lost_peers_.at(member.id()) == kAnyGeneration;
  };
  const auto has_lost_majority = [&](const VoterSet& voters) {
    return std::ranges::count_if(voters, has_lost_entries) > voters.size() / 2;
  };
  return (has_lost_majority(newest.voters()) || has_lost_majority(newest.previous_voters())) &&
         KINTSUGI_SAFETY_RULE("raft_awaits_possible_voters");
}

const std::vector<Member>& Raft::GetOwnPossibleVoters() const {
  auto& [position, members] = own_possible_voters_;
  if (position == log_.last() && !members.empty()) return members;
  position = log_.last();
  members.clear();
  if (options_.list_possible_voters) members = options_.list_possible_voters(image_, log_);
  members.emplace_back().set_id(options_.id);
  return members;
}

const std::vector<Member>* Raft::FindPossibleVoters() const {
  if (log_.last() >= reported_configuration_position_) return &GetOwnPossibleVoters();
  return reported_possible_voters_.empty() ? nullptr : &reported_possible_voters_;
}

// Non-members wait for the members instead, or every node would connect to every other.
bool Raft::AsksPossibleVoters() const {
  const Configuration& newest = GetNewestConfiguration();
  return FindMember(newest, options_.id) != nullptr && MayHaveForgottenSuccessor() &&
         (role_ != Role::kRecovering || IsSoleVoter(newest, options_.id) ||
          lost_majority_round_count_ >= kLostMajorityRoundCount);
}

std::vector<Member> Raft::ListAwaitedPossibleVoters() const {
  const std::vector<Member>* members = AsksPossibleVoters() ? FindPossibleVoters() : nullptr;
  return members != nullptr ? *members : std::vector<Member>();
}

bool Raft::LacksPossibleVoters() const {
  return MayHaveForgottenSuccessor() && (!AsksPossibleVoters() || FindPossibleVoters() == nullptr);
}

// A sole voter awaits all possible voters instead.
bool Raft::MayHaveLaterVoters() const {
  const Configuration& newest = GetNewestConfiguration();
  return !IsLogIntact() && newest.stage() != Configuration::INITIAL &&
         !IsSoleVoter(newest, options_.id) &&
         !HasQuorum(newest, [&](const PeerId& id) { return intact_peer_ids_.contains(id); });
}

void Raft::ReportMember(const PeerId& peer_id) {
  if (MayHaveLaterVoters() && FindMember(GetNewestConfiguration(), peer_id) == nullptr) {
    SendRecoveryRequest(peer_id);
  }
}

// Three such voters complete any change of voters by themselves, so recovery can wait for that.
bool Raft::HasIntactMajority() const {
  const Configuration& newest = GetNewestConfiguration();
  if (newest.stage() != Configuration::STABLE || !ToleratesTwoFailures(newest)) return false;
  return HasQuorum(newest, [&](const PeerId& id) {
    if (!answered_peer_ids_.contains(id)) return false;
    const Configuration& answered = answered_configurations_.at(id);
    return (intact_peer_ids_.contains(id) || !KINTSUGI_SAFETY_RULE("raft_needs_intact_majority")) &&
           answered.stage() == Configuration::STABLE &&
           HaveSameIds(answered.voters(), newest.voters());
  });
}

bool Raft::RestartSurvivingVoters() {
  const Configuration& newest = GetNewestConfiguration();
  if (role_ != Role::kRecovering || !ToleratesTwoFailures(newest) ||
      !IsVoter(newest, options_.id) || !ListSilentPeers().empty() ||
      HasQuorum(newest, [&](const PeerId& id) { return intact_peer_ids_.contains(id); }) ||
      !KINTSUGI_SAFETY_RULE("raft_restarts_surviving_voters")) {
    return false;
  }
  bool has_survivor = false;
  for (const PeerId& id : ListVoterIds(newest)) {
    if (id == options_.id || announced_incarnations_[id] == peer_incarnations_[id]) continue;
    has_survivor = true;
    answered_peer_ids_.erase(id);
    if (!intact_peer_ids_.contains(id)) continue;  // Its own request will follow.
    // A difference of one would only make it announce itself.
    outbox_.emplace_back(MakeMessage(id)).set_superseding_incarnation(peer_incarnations_[id] + 2);
  }
  return has_survivor;
}

std::vector<PeerId> Raft::ListSilentPeers() const {
  const Configuration& newest = GetNewestConfiguration();
  std::set<PeerId> ids;
  for (const Member& member : ListMembers(newest)) {
    if (IsVoter(newest, member.id()) || KINTSUGI_SAFETY_RULE("raft_awaits_both_voter_sets")) {
      ids.insert(member.id());
    }
  }
  if (ids.size() == 1) {
    for (const Member& member : options_.initial_voters) ids.insert(member.id());
  }
  for (const Member& member : ListAwaitedPossibleVoters()) ids.insert(member.id());
  std::erase_if(
      ids, [&](const PeerId& id) { return id == options_.id || answered_peer_ids_.contains(id); });
  return {ids.begin(), ids.end()};
}

uint64_t Raft::GetWaiverGeneration(const PeerId& id) const {
  const auto found = lost_peers_.find(id);
  if (found == lost_peers_.end()) return 0;
  const uint64_t current = GetGeneration(std::max(last_index(), reported_position_.index));
  if (found->second == kAnyGeneration) return current + 1;
  return found->second > current ? found->second : 0;
}

std::vector<PeerId> Raft::ListAwaitedPeers() const {
  std::vector<PeerId> ids = ListSilentPeers();
  std::erase_if(ids, [&](const PeerId& id) { return GetWaiverGeneration(id) != 0; });
  return ids;
}

std::vector<Member> Raft::ListContacts() const {
  std::map<PeerId, Member> contacts;
  auto add_contacts = [&](const std::vector<Member>& members) {
    for (const Member& member : members) contacts.try_emplace(member.id(), member);
  };
  if (!IsLogIntact()) add_contacts(ListMembers(reported_configuration_));
  add_contacts(ListMembers(configuration()));
  // Former voters among those may be recovering: see ReportMember(). A leader has them as learners.
  if (!IsLogIntact() || (leader_id_.empty() && IsVoter(configuration(), options_.id))) {
    add_contacts(options_.initial_voters);
  }
  add_contacts(ListAwaitedPossibleVoters());
  contacts.erase(options_.id);
  std::vector<Member> members;
  members.reserve(contacts.size());
  for (auto& [id, member] : contacts) members.push_back(std::move(member));
  return members;
}

void Raft::SetLostPeers(LostPeers peers, Time now) {
  now_ = now;
  lost_peers_ = std::move(peers);
  FinishRecoveryIfComplete();
}

void Raft::SetMayCreateGroup(bool may_create_group, Time now) {
  if (may_create_group == may_create_group_) return;
  now_ = now;
  may_create_group_ = may_create_group;
  if (role_ == Role::kRecovering) FinishRecoveryIfComplete();
}

// A sole voter has committed its whole log, so equal terms and indexes in that group's log may be
// other entries.
bool Raft::IsFromForgottenGroup(const Message& message) const {
  if (!has_recovered_alone_ || !IsSoleVoter(configuration(), options_.id)) return false;
  return message.has_append_request() || message.has_snapshot_chunk() ||
         message.has_vote_request() ||
         (message.recovery_response().last_index() != 0 &&
          !IsSoleVoter(message.recovery_response().configuration(), options_.id));
}

void Raft::RecordIncarnation(const PeerId& id, uint64_t incarnation) {
  uint64_t& known = peer_incarnations_[id];
  if (incarnation <= known) return;
  // The earlier answers may come from members that accept another process of `id`.
  if (FindMember(GetNewestConfiguration(), options_.id) != nullptr &&
      FindMember(GetNewestConfiguration(), id) != nullptr) {
    answered_peer_ids_.clear();
  }
  if (std::exchange(known, incarnation) == 0) return;
  answered_peer_ids_.erase(id);
  intact_peer_ids_.erase(id);
  if (FindMember(configuration(), id) == nullptr) return;
  // The new process may have recovered without this member, and so without what it had promised.
  granted_vote_ids_.erase(id);
  if (auto found = progress_.find(id); found != progress_.end()) found->second.match_index = 0;
}

void Raft::AddPeerIncarnations(Message& message) const {
  message.clear_peer_incarnations();
  for (const auto& [id, incarnation] : peer_incarnations_) {
    MemberIncarnation& member = *message.add_peer_incarnations();
    member.set_id(id);
    member.set_incarnation(incarnation);
  }
}

void Raft::AddIncarnationsForQuorum(Message& message) const {
  if (ToleratesTwoFailures(GetNewestConfiguration()) &&
      KINTSUGI_SAFETY_RULE("raft_quorum_names_incarnations")) {
    AddPeerIncarnations(message);
  }
}

bool Raft::HasSameIncarnations(const Message& message) const {
  const Configuration& newest = GetNewestConfiguration();
  if (FindMember(newest, options_.id) == nullptr) return true;
  return std::ranges::all_of(peer_incarnations_, [&](const auto& known) {
    if (known.first == message.from() || FindMember(newest, known.first) == nullptr) return true;
    return std::ranges::any_of(message.peer_incarnations(), [&](const MemberIncarnation& member) {
      return member.id() == known.first && member.incarnation() == known.second;
    });
  });
}

// Only members hear of each other's every start, so what others know may be obsolete. But a process
// that has asked this one may count it as a member, by a configuration that has not arrived yet.
bool Raft::AdmitSender(const Message& message) {
  const auto found = announced_incarnations_.find(message.from());
  const uint64_t announced = found != announced_incarnations_.end() ? found->second : 0;
  const Configuration& newest = GetNewestConfiguration();
  if (FindMember(newest, options_.id) == nullptr) peer_incarnations_ = announced_incarnations_;
  if (FindMember(newest, message.from()) == nullptr) {
    peer_incarnations_[message.from()] = announced;
  }
  const uint64_t known = peer_incarnations_[message.from()];
  // A process that has recovered without this one may not have been accepted by the others.
  const uint64_t accepted = announced != 0 ? announced : known;
  const bool is_unannounced = accepted != 0 && message.incarnation() > accepted &&
                              message.incarnation() >= known && !message.has_recovery_request();
  if (message.incarnation() < known || is_unannounced) {
    Message& refusal = outbox_.emplace_back(MakeMessage(message.from()));
    refusal.set_superseding_incarnation(is_unannounced ? message.incarnation() + 1 : known);
    if (message.incarnation() > known && FindMember(newest, options_.id) != nullptr) {
      refusal.set_unaware_last_term(log_.last().term);
      refusal.set_unaware_last_index(log_.last().index);
    }
    return false;
  }
  RecordIncarnation(message.from(), message.incarnation());
  // A learner's acknowledgment counts toward no quorum, and its list may be obsolete.
  if (message.has_append_response() && FindMember(newest, message.from()) == nullptr) return true;
  if (!message.peer_incarnations().empty()) next_incarnation_notice_at_ = now_;
  for (const MemberIncarnation& member : message.peer_incarnations()) {
    if (member.id() != options_.id) RecordIncarnation(member.id(), member.incarnation());
  }
  return true;
}

bool Raft::HasOnlyMissedStart(const Message& refusal) const {
  if (informed_peer_ids_.contains(refusal.from())) return false;
  // A skipped voter that has restarted since may have recovered with another process of this one.
  if (const auto skipped = skipped_incarnations_.find(refusal.from());
      skipped != skipped_incarnations_.end()) {
    return skipped->second == refusal.incarnation() ||
           !KINTSUGI_SAFETY_RULE("raft_announces_to_skipped_process");
  }
  // A former voter's log ends earlier. A voter that was added since has the leader's list, so that
  // leader had forgotten this process.
  return LogPosition{refusal.unaware_last_term(), refusal.unaware_last_index()} <=
             position_at_recovery_ ||
         role_ == Role::kRecovering || !KINTSUGI_SAFETY_RULE("raft_recovers_for_added_voter");
}

// The other process may have voted and stored entries, just like this one before a restart.
void Raft::HandleSupersession(const Message& message) {
  const uint64_t incarnation = message.superseding_incarnation();
  if (incarnation <= incarnation_) return;
  if (incarnation == incarnation_ + 1 && HasOnlyMissedStart(message)) {
    return SendRecoveryRequest(message.from());
  }
  informed_peer_ids_.clear();
  skipped_incarnations_.clear();
  incarnation_ = ((incarnation >> 32) + 1) << 32 | random_() >> 32;
  if (role_ != Role::kRecovering) BecomeFollower(term_, {});
  role_ = Role::kRecovering;
  RepeatRecovery();
}

void Raft::SendRecoveryRequest(const PeerId& to) {
  RecoveryRequest& request = *outbox_.emplace_back(MakeMessage(to)).mutable_recovery_request();
  request.set_nonce(recovery_nonce_);
  request.set_needs_possible_voters(to == reporting_peer_id_ && AsksPossibleVoters() &&
                                    FindPossibleVoters() == nullptr);
  AddPeerIncarnations(outbox_.back());
}

// Members that have answered are asked again, less often, because the configuration may change.
void Raft::RequestRecovery() {
  next_recovery_request_at_ = now_ + options_.heartbeat_interval;
  lost_majority_round_count_ = MayHaveForgottenSuccessor() ? lost_majority_round_count_ + 1 : 0;
  const bool asks_all =
      now_ >= next_recovery_refresh_at_ || LacksPossibleVoters() || AwaitsLaterVoters();
  if (asks_all) next_recovery_refresh_at_ = now_ + options_.election_timeout;
  std::set<PeerId> ids;
  for (const Member& member : ListContacts()) ids.insert(member.id());
  if (!leader_id_.empty()) ids.insert(leader_id_);
  for (const PeerId& id : ids) {
    if (asks_all || !answered_peer_ids_.contains(id)) SendRecoveryRequest(id);
  }
}

void Raft::SendKnownIncarnations() {
  if (role_ != Role::kFollower || leader_id_.empty() ||
      configuration().stage() != Configuration::STABLE || !IsVoter(configuration(), options_.id)) {
    return;
  }
  next_incarnation_notice_at_ = now_ + options_.election_timeout;
  for (const auto& [id, incarnation] : peer_incarnations_) {
    if (id == leader_id_ || !IsVoter(configuration(), id)) continue;
    outbox_.emplace_back(MakeMessage(id)).set_superseding_incarnation(incarnation);
  }
}

// The reported entries may have been lost uncommitted since, so that no log will ever reach
// recovered_position_. Asking again is as safe as restarting.
void Raft::RepeatRecovery() {
  // The former voters may answer before the later ones.
  if (options_.later_voter_timeout != Time() &&
      !HaveSameIds(GetNewestConfiguration().voters(), configuration().voters())) {
    later_voter_deadline_ = now_ + options_.later_voter_timeout;
  }
  recovery_nonce_ = random_();
  answered_peer_ids_.clear();
  intact_peer_ids_.clear();
  reporting_peer_id_.clear();
  reported_position_ = reported_configuration_position_ = {};
  RequestRecovery();
}

void Raft::HandleRecoveryRequest(const Message& message) {
  announced_incarnations_[message.from()] = message.incarnation();
  // The answer includes entries that are not durable here, because the requester may have
  // acknowledged them.
  RecoveryResponse& response =
      *outbox_.emplace_back(MakeMessage(message.from())).mutable_recovery_response();
  response.set_nonce(message.recovery_request().nonce());
  response.set_last_term(log_.last().term);
  response.set_last_index(log_.last().index);
  response.set_is_log_intact(IsLogIntact());
  response.set_has_lost_entries(HasLostEntries());
  if (message.recovery_request().needs_possible_voters()) {
    const std::vector<Member>& members = GetOwnPossibleVoters();
    response.mutable_possible_voters()->Add(members.begin(), members.end());
  }
  *response.mutable_configuration() = configuration();
  AddPeerIncarnations(outbox_.back());
  if (auto found = progress_.find(message.from()); found != progress_.end()) {
    found->second.match_index = 0;
  }
  // The sender may know a later configuration, which this member's contacts have lost.
  if (role_ == Role::kRecovering && !informed_peer_ids_.contains(message.from()) &&
      FindMember(GetNewestConfiguration(), message.from()) == nullptr) {
    SendRecoveryRequest(message.from());
  }
}

void Raft::HandleRecoveryResponse(const Message& message) {
  const RecoveryResponse& response = message.recovery_response();
  if (response.nonce() != recovery_nonce_) return;
  informed_peer_ids_.insert(message.from());
  const LogPosition position{response.last_term(), response.last_index()};
  // A non-voter's extra entries are uncommitted, and no election could ever reach its position.
  if (IsVoter(response.configuration(), message.from())) {
    reported_position_ = std::max(reported_position_, position);
  }
  if (position > reported_configuration_position_) {
    for (const Member& member : ListMembers(response.configuration())) {
      if (member.id() != options_.id && !FindMember(reported_configuration_, member.id())) {
        SendRecoveryRequest(member.id());
      }
    }
    reported_configuration_position_ = position;
    reported_configuration_ = response.configuration();
    reporting_peer_id_ = message.from();
    reported_possible_voters_.clear();
  }
  if (message.from() == reporting_peer_id_ && !response.possible_voters().empty()) {
    // That member has lost its log since.
    if (position < reported_configuration_position_) return RepeatRecovery();
    reported_possible_voters_.assign(response.possible_voters().begin(),
                                     response.possible_voters().end());
  }
  if (response.has_lost_entries()) {
    incomplete_peer_ids_.insert(message.from());
  } else {
    incomplete_peer_ids_.erase(message.from());
  }
  // Members that are being added must not form a new group with a member that has an empty disk.
  if (GetNewestConfiguration().stage() == Configuration::INITIAL &&
      !HaveSameIds(configuration().voters(), response.configuration().voters()) &&
      KINTSUGI_SAFETY_RULE("raft_compares_initial_voters")) {
    return;
  }
  if (!HasSameIncarnations(message)) return SendRecoveryRequest(message.from());
  answered_peer_ids_.insert(message.from());
  answered_configurations_[message.from()] = response.configuration();
  if (response.is_log_intact()) intact_peer_ids_.insert(message.from());
  if (role_ == Role::kRecovering && message.term() > term_ &&
      KINTSUGI_SAFETY_RULE("raft_recovers_term")) {
    BecomeFollower(message.term(), {});
  }
  FinishRecoveryIfComplete();
}

void Raft::FinishRecoveryIfComplete() {
  auto has_answered = [&](const PeerId& id) {
    return id == options_.id || answered_peer_ids_.contains(id);
  };
  const bool has_heard_all = HasQuorum(GetNewestConfiguration(), has_answered) &&
                             ListAwaitedPeers().empty() && !LacksPossibleVoters() &&
                             !AwaitsLaterVoters();
  const bool has_intact_majority = HasIntactMajority();
  if ((!has_heard_all && !has_intact_majority && !IsConfirmedNonMember()) || IsAwaitingLog() ||
      RestartSurvivingVoters()) {
    return;
  }
  if (role_ != Role::kRecovering) {
    recovered_position_ = std::min(recovered_position_, reported_position_);
    return;
  }
  if (KINTSUGI_SAFETY_RULE("raft_recovers_log_position")) recovered_position_ = reported_position_;
  position_at_recovery_ = std::max(log_.last(), reported_configuration_position_);
  if (has_intact_majority) {
    for (const PeerId& id : ListSilentPeers()) skipped_incarnations_[id] = peer_incarnations_[id];
  } else {
    RaiseGenerationIfWaived();
  }
  has_recovered_alone_ = IsSoleVoter(GetNewestConfiguration(), options_.id);
  role_ = Role::kFollower;
  voted_for_ = options_.id;  // Abstains in a term in which it may have voted.
  is_vote_unwritten_ = true;
  if (leader_id_.empty()) ScheduleFastElection({});
}

void Raft::RaiseGenerationIfWaived() {
  if (FindMember(GetNewestConfiguration(), options_.id) == nullptr) return;
  uint64_t generation = 0;
  for (const PeerId& id : ListSilentPeers()) {
    generation = std::max(generation, GetWaiverGeneration(id));
  }
  // Another member that is recovering from the same loss may have raised the term already.
  if (GetGeneration(term_) < generation) BecomeFollower(GetGenerationStart(generation), {});
}

void Raft::RequestGeneration(uint64_t generation) {
  if (role_ == Role::kRecovering || IsGenerationPending() || generation <= GetGeneration(term_)) {
    return;
  }
  BecomeFollower(GetGenerationStart(generation), {});
  ScheduleFastElection({});
}

std::optional<Index> Raft::GetPendingGenerationIndex() const {
  if (role_ != Role::kLeader || !IsGenerationPending() || applied_index_ < last_index()) {
    return std::nullopt;
  }
  return GetGenerationStart(GetGeneration(term_));
}

void Raft::StartGeneration(std::shared_ptr<const std::string> data) {
  KINTSUGI_CHECK(GetPendingGenerationIndex().has_value());
  const Index index = GetGenerationStart(GetGeneration(term_));
  InstallImage({{index, index}, std::move(data), configuration()});
  for (auto& [id, progress] : progress_) Rewind(progress, progress.match_index);
  term_start_ = index + 1;
  AppendEntry({});
}

}  // namespace kintsugi::consensus
