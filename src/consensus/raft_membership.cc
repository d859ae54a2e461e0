// Learners and changes of voters. raft.proto specifies the stages of a change.
#include <algorithm>

#include "common/check.h"
#include "common/probe.h"
#include "consensus/raft.h"

namespace kintsugi::consensus {

void Raft::SetLearners(std::set<PeerId> learner_ids) {
  if (learner_ids == learner_ids_) return;
  learner_ids_ = std::move(learner_ids);
  if (role_ == Role::kLeader) UpdateFollowers();
}

void Raft::UpdateFollowers() {
  std::set<PeerId> ids = learner_ids_;
  for (const Member& member : ListMembers(configuration())) ids.insert(member.id());
  ids.erase(options_.id);
  std::erase_if(progress_, [&](const auto& entry) { return !ids.contains(entry.first); });
  for (const PeerId& id : ids) {
    const Progress initial{.next_index = last_index() + 1,
                           .heard_at = now_,
                           .caught_up_at = now_,
                           .catch_up_index = last_index(),
                           .catch_up_started_at = now_};
    progress_.try_emplace(id, initial).first->second.is_voter = IsVoter(configuration(), id);
  }
}

Time Raft::GetLag(const PeerId& peer_id) const {
  const auto found = progress_.find(peer_id);
  return found == progress_.end() ? Time() : now_ - found->second.caught_up_at;
}

bool Raft::IsCaughtUp(const PeerId& peer_id) const {
  if (peer_id == options_.id) return true;
  const auto found = progress_.find(peer_id);
  return found != progress_.end() && found->second.has_caught_up &&
         found->second.match_index >= term_start_ && GetLag(peer_id) < options_.election_timeout;
}

bool Raft::IsConfigurationCommitted() const {
  return commit_index_ >= std::max(term_start_, log_.configuration_index());
}

bool Raft::ChangeVoters(const VoterSet& voters) {
  KINTSUGI_CHECK(voters.size() >= kMinVoterCount);
  if (!CanPropose() || configuration().stage() != Configuration::STABLE ||
      !IsConfigurationCommitted()) {
    return false;
  }
  Configuration next;
  *next.mutable_voters() = voters;
  if (!HasQuorum(next, [&](const PeerId& id) { return IsCaughtUp(id); })) return false;
  for (const Member& voter : voters) {
    if (!IsVoter(configuration(), voter.id()) && !IsCaughtUp(voter.id())) return false;
  }
  next.set_stage(Configuration::ANNOUNCED);
  *next.mutable_previous_voters() = configuration().voters();
  AppendConfiguration(std::move(next));
  return true;
}

void Raft::AppendConfiguration(Configuration configuration) {
  Entry entry;
  *entry.mutable_configuration() = std::move(configuration);
  AppendEntry(std::move(entry));
  UpdateFollowers();
}

void Raft::AdvanceConfiguration() {
  if (configuration().stage() == Configuration::STABLE || !transfer_target_id_.empty() ||
      IsGenerationPending()) {
    return;
  }
  if (!IsConfigurationCommitted() && KINTSUGI_SAFETY_RULE("raft_commits_each_stage")) return;
  Configuration next = configuration();
  if (next.stage() == Configuration::ANNOUNCED) {
    KINTSUGI_PROBE("raft.joint_configuration");
    next.set_stage(Configuration::JOINT);
  } else if (next.stage() == Configuration::JOINT) {
    // Recovery relies on every leader being a member, so a successor appends the next stage.
    if (FindMember(next.voters(), options_.id) == nullptr) return;
    next.set_stage(Configuration::SWITCHED);
  } else {
    KINTSUGI_CHECK(next.stage() == Configuration::SWITCHED);
    KINTSUGI_PROBE("raft.voters_changed");
    next.set_stage(Configuration::STABLE);
    next.clear_previous_voters();
  }
  AppendConfiguration(std::move(next));
}

}  // namespace kintsugi::consensus
