// Scripted episodes that interrupt two-phase commits under load: see scenarios.cc.
#include "simulator/costly_workload.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int kRoundCount = 4;
// For a COMMIT to arrive before its sender loses power.
constexpr int64_t kDeliveryDelayUs = 20 * kMicrosecondsPerMillisecond;

}  // namespace

// A coordinator stops as it sends a decision, so the transaction stays prepared across restore
// points.
void Simulation::StallCommitsDuringBackup(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  RunFor(2 * kSecondUs);
  for (Machine* coordinator : cluster_.coordinators()) {
    if (!WaitForProbe("coordinator.two_phase_commit_prepared", *coordinator, kSecondUs)) continue;
    CutInput({coordinator});
    RunFor(kDeliveryDelayUs);
    Impose("power_loss", *coordinator);
    // A snapshot read would resolve the transaction.
    workload_.set_suspended(true);
    RunFor(3 * kSecondUs);
    Heal();
    workload_.set_suspended(false);
    RunFor(kSecondUs);
  }
}

// A leader logs a decision that its follower never gets. It still reaches the participants, and no
// coordinator runs that could end the transaction or the epoch. Then the follower takes over.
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
    RunFor(kDeliveryDelayUs);
    for (Machine* coordinator : cluster_.coordinators()) Impose("power_loss", *coordinator);
    RunFor(4 * kSecondUs);
    Impose("power_loss", cast->leader);
    Heal();
    RequireHealth();
  }
}

// A client reads its long write at once, while the shard's file may still be committing it.
void Simulation::ReadAfterLongWrites(const Cast& /*cast*/) {
  if (auto* const module = workload_.FindModule<CostlyWorkload>())
    module->ReadOwnLongWrites(operator_session_);
}

}  // namespace kintsugi::simulator
