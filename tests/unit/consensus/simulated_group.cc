#include "unit/consensus/simulated_group.h"

#include <fmt/core.h>

namespace kintsugi::consensus {

using std::chrono::milliseconds;

SimulatedGroup::SimulatedGroup(size_t member_count, uint64_t seed, RaftOptions options)
    : options_(std::move(options)), random_(seed) {
  for (size_t number = 1; number <= member_count; ++number) ids_.push_back(std::to_string(number));
  for (const PeerId& id : ids_) {
    members_[id].initial_voter_ids.assign(
        ids_.begin(), ids_.begin() + std::min<size_t>(member_count, kMinVoterCount));
    Start(id);
  }
}

void SimulatedGroup::Start(const PeerId& id) {
  Member& member = members_[id];
  RaftOptions options = options_;
  options.id = id;
  options.random_seed = random_();
  for (const PeerId& voter_id : member.initial_voter_ids) {
    options.initial_voters.emplace_back().set_id(voter_id);
  }
  options.list_possible_voters = [this](const StateImage& /*image*/, const Log& /*log*/) {
    std::vector<consensus::Member> members;
    for (const PeerId& each : ids_) members.emplace_back().set_id(each);
    return members;
  };
  member.raft = std::make_unique<Raft>(options, member.disk, now_);
  member.raft->SetLearners({ids_.begin(), ids_.end()});
  member.state.clear();
  member.applied_index = 0;
}

void SimulatedGroup::Crash(const PeerId& id) {
  Member& member = members_.at(id);
  if (member.write && Happens(0.5)) member.disk.ApplyWrite(*member.write);
  member.write.reset();
  member.raft.reset();
}

PeerId SimulatedGroup::FindLeader() const {
  PeerId leader_id;
  for (const auto& [id, member] : members_) {
    if (member.raft != nullptr && member.raft->role() == Raft::Role::kLeader &&
        (leader_id.empty() || member.raft->term() > members_.at(leader_id).raft->term())) {
      leader_id = id;
    }
  }
  return leader_id;
}

// A deposed leader gets proposals too.
bool SimulatedGroup::Propose(const std::string& data) {
  bool is_accepted = false;
  for (auto& [id, member] : members_) {
    if (member.raft == nullptr || !member.raft->CanPropose()) continue;
    member.raft->Propose(fmt::format("{}@{};", data, id));
    is_accepted = true;
  }
  return is_accepted;
}

void SimulatedGroup::Compact(const PeerId& id) {
  Member& member = members_.at(id);
  if (member.raft == nullptr) return;
  member.raft->Compact(member.applied_index, std::make_shared<const std::string>(member.state));
}

bool SimulatedGroup::ChangeVoters(const std::vector<PeerId>& ids) {
  VoterSet voters;
  for (const PeerId& id : ids) {
    consensus::Member& voter = *voters.Add();
    voter.set_id(id);
    voter.set_is_standby(standby_ids.contains(id));
  }
  bool is_accepted = false;
  for (auto& [id, member] : members_) {
    is_accepted |= member.raft != nullptr && member.raft->ChangeVoters(voters);
  }
  return is_accepted;
}

void SimulatedGroup::Isolate(const std::set<PeerId>& side) {
  for (const PeerId& id : side) {
    for (const PeerId& other : ids_) {
      if (!side.contains(other)) cut_links.insert({std::pair(id, other), std::pair(other, id)});
    }
  }
}

void SimulatedGroup::RunFor(milliseconds duration) {
  for (Time end = now_ + duration; now_ < end && violation_.empty();) Step();
}

void SimulatedGroup::Step() {
  now_ += milliseconds(1);
  while (!network_.empty() && network_.begin()->first <= now_ && violation_.empty()) {
    Message message = std::move(network_.extract(network_.begin()).mapped());
    Member& member = members_.at(message.to());
    if (member.raft == nullptr || cut_links.contains({message.from(), message.to()})) continue;
    if (drops_message && drops_message(message)) continue;
    // Raft itself refuses these, which would show only as a stall.
    for (const Entry& entry : message.append_request().entries()) {
      auto known = states_.find(entry.index());
      if (message.term() >= member.raft->term() && entry.index() <= member.raft->commit_index() &&
          known != states_.end() &&
          !known->second.ends_with(fmt::format("{}:{}", entry.term(), entry.data()))) {
        violation_ = fmt::format("committed entry {} is being replaced", entry.index());
        return;
      }
    }
    member.raft->Receive(message, now_);
    Service(message.to(), member);
  }
  for (auto& [id, member] : members_) {
    if (member.raft == nullptr) continue;
    if (member.write && member.write_done_at <= now_) {
      member.disk.ApplyWrite(*std::exchange(member.write, std::nullopt));
      member.raft->OnWriteDurable();
    }
    member.raft->Tick(now_);
    Service(id, member);
  }
}

void SimulatedGroup::Service(const PeerId& id, Member& member) {
  Raft& raft = *member.raft;
  if (raft.role() == Raft::Role::kLeader && leaders_.emplace(raft.term(), id).first->second != id) {
    violation_ = fmt::format("term {} has two leaders", raft.term());
  }
  if (raft.GetPendingGenerationIndex()) {
    raft.StartGeneration(std::make_shared<const std::string>(member.state));
  }
  if (std::optional<PersistentState> write = raft.TakeWrite()) {
    member.write = std::move(write);
    member.write_done_at =
        now_ + member.extra_write_delay + milliseconds(1 + Draw(faults.max_write_ms));
  }
  for (const Message& message : raft.TakeMessages()) {
    if (Happens(faults.loss_probability)) continue;
    do {
      network_.emplace(now_ + milliseconds(1 + Draw(faults.max_delay_ms)), message);
    } while (Happens(faults.duplication_probability));
  }
  if (std::optional<StateImage> image = raft.TakeImageToRestore()) {
    member.state = *image->data;
    member.applied_index = image->position.index;
    restored_image_count_ += image->position.index > member.disk.image.position.index;
    CheckState(member);
  }
  while (const Entry* entry = raft.TakeCommittedEntry()) {
    if (entry->index() != ++member.applied_index) violation_ = "an entry was skipped";
    member.state += fmt::format("{}:{}", entry->term(), entry->data());
    CheckState(member);
  }
}

void SimulatedGroup::CheckState(const Member& member) {
  if (states_.try_emplace(member.applied_index, member.state).first->second != member.state) {
    violation_ = fmt::format("members applied different entries at {}", member.applied_index);
  }
}

}  // namespace kintsugi::consensus
