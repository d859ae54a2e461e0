// A scripted episode in which faults meet the steps of migrations that also write rows.

#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {

void Simulation::InterruptMigrations(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  for (int round = 0; round < 3 && !is_ended(); ++round) {
    const bool reaches_commit = random_.DrawPercent(75);
    const Probe* probe =
        GetProbes().at(reaches_commit ? "schema.commit_announced" : "schema.tables_staged");
    const uint64_t hit_count = probe->hit_count();
    if (!RunUntil([&] { return probe->hit_count() != hit_count; }, 5 * kSecondUs)) return;
    Machine& coordinator = *cluster_.FindMachine(scheduler_.current_host());
    if (reaches_commit && random_.DrawPercent(80)) {
      WaitForProbe(random_.DrawElement<std::string_view>({"coordinator.two_phase_commit_prepared",
                                                          "coordinator.two_phase_commit_decided",
                                                          "schema.commit_decided"}),
                   coordinator, kSecondUs);
    }
    const std::vector<std::string_view> faults = {"crash", "power_loss", "pause", "partition"};
    if (random_.DrawPercent(85)) Impose(random_.DrawElement(faults), coordinator);
    Machine& worker = *random_.DrawElement(cluster_.workers());
    if (random_.DrawPercent(30)) {
      Impose(random_.DrawElement(faults), worker);
    } else {
      // A prepared participant is then unable to ask for the decision.
      for (const Machine* other : cluster_.workers()) {
        if (other != &worker) Cut(worker, *other);
      }
    }
    RunFor(random_.DrawPercent(25) ? random_.DrawBetween(0, 2 * kSecondUs) : 8 * kSecondUs);
    Heal();
    RequireHealth();
  }
}

}  // namespace kintsugi::simulator
