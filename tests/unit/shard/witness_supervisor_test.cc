#include "shard/witness_supervisor.h"

#include <gtest/gtest.h>

namespace kintsugi::shard {
namespace {

using Action = WitnessSupervisor::Action;
using State = WitnessSupervisor::WitnessState;

constexpr int64_t kSecondUs = 1'000'000;

TEST(WitnessSupervisorTest, RemovesAFailedWitnessThatNoWorkerCanReplace) {
  WitnessSupervisor supervisor;
  EXPECT_EQ(supervisor.Step(0, State::kFailed, /*has_candidate=*/false), Action::kRemove);
  EXPECT_EQ(supervisor.Step(0, State::kAbsent, /*has_candidate=*/false), Action::kNone);
  EXPECT_EQ(supervisor.Step(0, State::kAbsent, /*has_candidate=*/true), Action::kRequest);
}

TEST(WitnessSupervisorTest, BacksOffUntilAWitnessHasCaughtUp) {
  WitnessSupervisor supervisor;
  const auto step = [&](int64_t time_us, State state) {
    return supervisor.Step(time_us, state, true);
  };
  EXPECT_EQ(step(0, State::kFailed), Action::kRequest);
  EXPECT_EQ(step(0, State::kBehind), Action::kNone);
  EXPECT_EQ(step(0, State::kFailed), Action::kRequest);
  EXPECT_EQ(step(0, State::kFailed), Action::kRemove);
  EXPECT_EQ(step(kSecondUs - 1, State::kAbsent), Action::kNone);
  EXPECT_EQ(step(kSecondUs, State::kAbsent), Action::kRequest);
  EXPECT_EQ(step(kSecondUs, State::kFailed), Action::kRemove);
  EXPECT_EQ(step(3 * kSecondUs - 1, State::kAbsent), Action::kNone);
  EXPECT_EQ(step(3 * kSecondUs, State::kAbsent), Action::kRequest);
  EXPECT_EQ(step(3 * kSecondUs, State::kCaughtUp), Action::kNone);
  EXPECT_EQ(step(3 * kSecondUs, State::kFailed), Action::kRequest);
}

TEST(WitnessSupervisorTest, KeepsAFailedWitnessWhileTheFormerPlacementIsUp) {
  WitnessSupervisor supervisor;
  const auto step = [&](int64_t time_us) {
    return supervisor.Step(time_us, State::kFailed, true, /*is_former_placement_up=*/true);
  };
  EXPECT_EQ(step(0), Action::kRequest);
  for (int64_t time_us = 0; time_us < 4 * kSecondUs; time_us += kSecondUs) {
    EXPECT_EQ(step(time_us), Action::kRequest);
    EXPECT_EQ(step(time_us), Action::kNone);
  }
  EXPECT_EQ(step(4 * kSecondUs), Action::kRequest);
  EXPECT_EQ(step(4 * kSecondUs), Action::kRemove);
}

}  // namespace
}  // namespace kintsugi::shard
