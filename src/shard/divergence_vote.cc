#include "shard/divergence_vote.h"

#include <set>

#include "io/event_loop.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kRequestIntervalUs = 20 * kMicrosecondsPerMillisecond;
// A follower may hear of a commit, and replay it, several seconds late.
constexpr int64_t kVoteTimeoutUs = 10 * kMicrosecondsPerSecond;

}  // namespace

DivergenceVote::Action DivergenceVote::Step(const Members& voters, int64_t now_us) {
  if (is_open()) outcome_ = CountVotes(voters, now_us);
  if (!is_open() || now_us < next_request_time_us_) return outcome_;
  next_request_time_us_ = now_us + kRequestIntervalUs;
  return Action::kRequestVotes;
}

DivergenceVote::Action DivergenceVote::CountVotes(const Members& voters, int64_t now_us) const {
  if (!voters.HasFollower() || diverged_lsn_ == 0) return Action::kStopShard;
  std::set<NodeId> creator_node_ids;
  bool is_complete = true;
  for (const Member& voter : voters.placements()) {
    const auto vote = votes_.find(voter.node_id);
    if (vote != votes_.end() && vote->second.has_diverged()) return Action::kStopShard;
    if (vote != votes_.end() && vote->second.applied_lsn() >= diverged_lsn_) {
      creator_node_ids.insert(vote->second.creator_node_id());
    } else {
      is_complete = false;
    }
  }
  if (creator_node_ids.size() > 1) return Action::kReplaceOwnFile;
  return is_complete || now_us - start_time_us_ >= kVoteTimeoutUs ? Action::kStopShard
                                                                  : Action::kWait;
}

}  // namespace kintsugi::shard
