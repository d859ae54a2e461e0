// A scripted episode in which faults meet the slices of index builds.

#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {

void Simulation::InterruptIndexBuilds(const Cast& /*cast*/) {
  ImposeFaultsAtProbe("index_build.slice");
}

void Simulation::InterruptGlobalIndexes(const Cast& /*cast*/) {
  ImposeFaultsAtProbe(random_.DrawPercent(50) ? "global_index.batch_filled"
                                              : "transaction.prepared_by_write");
}

void Simulation::ImposeFaultsAtProbe(const std::string& probe_name) {
  workload_.set_suspended(false);
  const Probe* probe = GetProbes().at(probe_name);
  for (int round = 0; round < 3 && !is_ended(); ++round) {
    RunFor(2 * kSecondUs);
    const uint64_t fault_hit_count = probe->hit_count() + random_.DrawLogarithmic(1, 20);
    if (!RunUntil([&] { return probe->hit_count() >= fault_hit_count; }, 3 * kSecondUs)) return;
    Machine* victim = cluster_.FindMachine(scheduler_.current_host());
    if (victim == nullptr || random_.DrawPercent(50)) {
      victim = random_.DrawElement(cluster_.machines());
    }
    Impose(random_.DrawElement<std::string_view>({"crash", "power_loss", "pause", "partition"}),
           *victim);
    RunFor(random_.DrawLogarithmic(kSecondUs / 10, 6 * kSecondUs));
    Heal();
    RequireHealth();
  }
}

}  // namespace kintsugi::simulator
