#include "metadata/voter_manager.h"

#include <fmt/format.h>

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "metadata/voter_choice.h"

namespace kintsugi::metadata {
namespace {

// Longer than a restart, and short enough for two attempts within 30 s of a failure.
const ShrinkableLimit<int64_t> kVoterTimeoutUs("metadata.voter_timeout_us",
                                               10 * kMicrosecondsPerSecond, kMicrosecondsPerSecond);
// A coordinator that crashes soon after each start must not take a working voter's vote.
constexpr int64_t kPromotionDelayUs = 2 * kMicrosecondsPerSecond;
// Doubles with each failed attempt, in case the image is large.
constexpr int64_t kCatchUpTimeoutUs = 4 * kMicrosecondsPerSecond;
constexpr int kMaxTimeoutDoublingCount = 5;

}  // namespace

bool VoterManager::CheckAvailable(const Node& node, int64_t now_us) {
  const consensus::Raft& raft = log_.raft();
  if (node.membership != MEMBER) return false;
  if (IsVoter(raft.configuration(), node.name)) {
    caught_up_since_us_.erase(node.name);
    return raft.GetLag(node.name) < std::chrono::microseconds(kVoterTimeoutUs.value());
  }
  if (node.role == NodeRole::kWorker) return node.is_up && !node.is_stopping;
  if (!raft.IsCaughtUp(node.name)) {
    caught_up_since_us_.erase(node.name);
    return false;
  }
  return now_us - caught_up_since_us_.try_emplace(node.name, now_us).first->second >=
         kPromotionDelayUs;
}

consensus::VoterSet VoterManager::ChooseVoterSet(int64_t now_us) {
  const consensus::Raft& raft = log_.raft();
  // A name that was removed and added again has several nodes, of which the last is current.
  std::map<std::string_view, const Node*> nodes;
  log_.state().nodes.Visit([&](const Node& node) { nodes[node.name] = &node; });
  std::vector<VoterCandidate> candidates;
  candidates.reserve(nodes.size());
  for (const auto& [name, node] : nodes) {
    candidates.push_back({.node = node,
                          .is_leader = name == raft.leader_id(),
                          .is_voter = IsVoter(raft.configuration(), node->name),
                          .is_available = CheckAvailable(*node, now_us),
                          .failed_catch_up_count = failed_catch_up_counts_[node->name]});
  }
  consensus::VoterSet voters;
  for (const Node* node : ChooseVoters(std::move(candidates), GetVoterCount(log_.state()))) {
    consensus::Member& voter = *voters.Add();
    voter.set_id(node->name);
    voter.set_address(node->address);
    voter.set_is_standby(node->role == NodeRole::kWorker);
  }
  return voters;
}

void VoterManager::Tick(int64_t now_us) {
  // A new voter would replace its log, which may be the current one.
  if (log_.state().IsOutdated()) return incoming_names_.clear();
  const consensus::VoterSet voters = ChooseVoterSet(now_us);
  const consensus::Configuration& current = log_.raft().configuration();
  std::set<std::string> incoming_names;
  for (const consensus::Member& voter : voters) {
    if (FindMember(current.voters(), voter.id()) == nullptr) incoming_names.insert(voter.id());
  }
  if (incoming_names != incoming_names_) catch_up_started_at_us_ = now_us;
  incoming_names_ = std::move(incoming_names);
  if (voters.empty() || HaveSameIds(voters, current.voters())) return;

  KINTSUGI_PROBE("metadata.voters_chosen");
  if (log_.ChangeVoters(voters)) {
    std::vector<std::string_view> names;
    for (const consensus::Member& voter : voters) names.push_back(voter.id());
    LOG_INFO("changing the voters", "voters", fmt::format("{}", fmt::join(names, ", ")));
    failed_attempt_count_ = 0;
    return;
  }
  const int64_t timeout_us = kCatchUpTimeoutUs
                             << std::min(failed_attempt_count_, kMaxTimeoutDoublingCount);
  if (now_us - catch_up_started_at_us_ < timeout_us) return;
  catch_up_started_at_us_ = now_us;
  for (const std::string& name : incoming_names_) {
    if (log_.raft().IsCaughtUp(name)) continue;
    LOG_WARNING("a new voter did not catch up in time", "peer", name, "timeout_us", timeout_us);
    ++failed_catch_up_counts_[name];
    ++failed_attempt_count_;
  }
}

}  // namespace kintsugi::metadata
