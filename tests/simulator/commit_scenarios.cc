// Scripted episodes that interrupt two-phase commits under load: see scenarios.cc.
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int kRoundCount = 4;

}  // namespace

// A coordinator stops after a decision, so the transaction stays prepared across restore points.
void Simulation::StallCommitsDuringBackup(const Cast& cast) {
  workload_.set_suspended(false);
  RunFor(3 * kSecondUs);
  for (int round = 0; round < kRoundCount; ++round) {
    if (!WaitForProbe("coordinator.two_phase_commit_decided", cast.secondary, 2 * kSecondUs))
      return;
    Impose("power_loss", cast.secondary);
    RunFor(3 * kSecondUs);
    Heal();
    RunFor(kSecondUs);
  }
}

// A leader logs a decision that its follower never gets. It still reaches the participants, but not
// the primary, so it does not hear that the follower has taken over.
void Simulation::LoseUncommittedDecision(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  for (int round = 0; round < kRoundCount && !is_ended(); ++round) {
    RunFor(kSecondUs);
    const std::optional<Cast> cast = FindCast();
    if (!cast ||
        !WaitForProbe("coordinator.two_phase_commit_prepared", cast->secondary, 2 * kSecondUs)) {
      return;
    }
    Cut(cast->leader, cast->follower);
    for (const Machine* coordinator : cluster_.coordinators()) {
      Cut(cast->leader, *coordinator);
      if (coordinator != &cast->secondary) Cut(*coordinator, cast->leader);
    }
    RunFor(4 * kSecondUs);
    Impose("power_loss", cast->leader);
    Heal();
    RequireHealth();
  }
}

}  // namespace kintsugi::simulator
