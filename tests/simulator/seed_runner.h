#pragma once

#include <cstdint>
#include <functional>

#include "simulator/simulation.h"

namespace kintsugi::simulator {

// Runs each seed in a child process, `job_count` at a time, so that an assertion, a crash or a hang
// is a violation of that seed alone. Stops early once `handle_report` returns false.
void RunSeeds(uint64_t first_seed, uint64_t seed_count, int job_count,
              const std::function<SimulationReport(uint64_t seed)>& run_seed,
              const std::function<bool(uint64_t seed, const SimulationReport&)>& handle_report);

}  // namespace kintsugi::simulator
