#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace kintsugi::simulator {

// Named counts that add up over runs:
//   probe/P         hits of KINTSUGI_PROBE(P)
//   fault/F         injections of fault F
//   trigger/P/F     injections of F at the instant when P was hit
//   scenario/S      scripted episodes
//   run/...         sizes and endings of runs
using Counters = std::map<std::string, int64_t>;

struct SimulationReport {
  std::string violation;  // Empty if every check passed.
  uint64_t trace_hash = 0;
  Counters counters;
};

// Runs one cluster through the faults of `seed`. One build always gives the same report for a seed.
// With a `scenario_name`, the faults are those of that scripted episode alone.
SimulationReport RunSimulation(uint64_t seed, std::string_view scenario_name = "");

std::vector<std::string> ListScenarioNames();

}  // namespace kintsugi::simulator
