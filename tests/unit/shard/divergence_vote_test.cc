#include "shard/divergence_vote.h"

#include <gtest/gtest.h>

namespace kintsugi::shard {
namespace {

using Action = DivergenceVote::Action;

constexpr Lsn kDivergedLsn = 10;

rpc::DivergenceMessage::Vote MakeVote(Lsn applied_lsn, NodeId creator_node_id,
                                      bool has_diverged = false) {
  rpc::DivergenceMessage::Vote vote;
  vote.set_applied_lsn(applied_lsn);
  vote.set_creator_node_id(creator_node_id);
  vote.set_has_diverged(has_diverged);
  return vote;
}

// The leader, on worker 1, has created its own file.
Action DecideVote(const rpc::DivergenceMessage::Vote& follower_vote, int64_t now_us = 0) {
  DivergenceVote vote(kDivergedLsn, 0);
  vote.HandleVote(1, MakeVote(kDivergedLsn, 1));
  vote.HandleVote(2, follower_vote);
  return vote.Step({{1, 1}, {2, 1}}, now_us);
}

TEST(DivergenceVoteTest, OnlyIndependentFilesThatAgreeWin) {
  EXPECT_EQ(DecideVote(MakeVote(kDivergedLsn, 2)), Action::kReplaceOwnFile);
  EXPECT_EQ(DecideVote(MakeVote(kDivergedLsn, 1)), Action::kStopShard);
  EXPECT_EQ(DecideVote(MakeVote(kDivergedLsn - 1, 2, true)), Action::kStopShard);
}

TEST(DivergenceVoteTest, WaitsForALaggingVoterUntilTheTimeout) {
  EXPECT_EQ(DecideVote(MakeVote(kDivergedLsn - 1, 2)), Action::kRequestVotes);
  EXPECT_EQ(DecideVote(MakeVote(kDivergedLsn - 1, 2), INT32_MAX), Action::kStopShard);
}

TEST(DivergenceVoteTest, OneVoterDecidesNothing) {
  EXPECT_EQ(DivergenceVote(kDivergedLsn, 0).Step({Member{1, 1}}, 0), Action::kStopShard);
}

}  // namespace
}  // namespace kintsugi::shard
