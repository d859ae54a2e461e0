// Episodes for the safety rules of snapshots. Those rules decide races of a few milliseconds, so
// clients without think time run beside each fault.

#include "simulator/simulation_driver.h"
#include "simulator/snapshot_workload.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;

}  // namespace

void Simulation::RunUnderSnapshotLoad(Callback inject_faults) {
  auto* const module = workload_.FindModule<SnapshotWorkload>();
  if (module == nullptr) return;
  module->StartBurst();
  RunFor(random_.DrawBetween(20, 100) * kMillisecondUs);
  inject_faults();
  Heal();
  RunFor(50 * kMillisecondUs);
  module->StopBurst();
  RunUntil([module] { return !module->is_burst_running(); }, 20 * kSecondUs);
}

// The messages of one statement reach its shards at very different times.
void Simulation::DelaySnapshotReads(const Cast&) {
  RunUnderSnapshotLoad([this] {
    for (int round = 0; round < 4; ++round) {
      const std::string& host = random_.DrawElement(cluster_.machines())->name();
      cluster_.network().SetExtraDelay(host, random_.DrawLogarithmic(1, 40) * kMillisecondUs);
      RunFor(150 * kMillisecondUs);
      cluster_.network().SetExtraDelay(host, 0);
    }
  });
}

// A coordinator with a valid lease, or a worker, serves statements with old metadata.
void Simulation::DelayMetadata(const Cast& cast) {
  RunUnderSnapshotLoad([&] {
    const Machine& victim = random_.DrawPercent(50) ? cast.secondary : cast.leader;
    Cut(cast.primary, victim);
    RunFor(random_.DrawBetween(100, 600) * kMillisecondUs);
  });
}

// The leadership moves while snapshots are open. The old leader may still answer one coordinator.
void Simulation::FailOverDuringSnapshots(const Cast& cast) {
  RunUnderSnapshotLoad([&] {
    const int64_t variant = random_.DrawBetween(0, 3);
    if (variant == 0) {
      Impose("crash", cast.leader);
    } else if (variant == 1) {
      DeactivatePlacement(cast, cast.leader);
    } else {
      if (variant == 2) CutInput({&cast.leader, &cast.secondary});
      Cut(cast.primary, cast.leader);
      Cut(cast.primary, cast.secondary);
      DeactivatePlacement(cast, cast.leader);
    }
    RunFor(random_.DrawBetween(100, 800) * kMillisecondUs);
  });
}

}  // namespace kintsugi::simulator
