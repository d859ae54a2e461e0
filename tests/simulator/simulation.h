#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace kintsugi::simulator {

// Named counts that add up over runs:
//   probe/P         hits of KINTSUGI_PROBE(P)
//   fault/F         injections of fault F
//   trigger/P/F     injections of F at the instant when P was hit
//   run/...         sizes and endings of runs
using Counters = std::map<std::string, int64_t>;

struct SimulationReport {
  std::string violation;  // Empty if every check passed.
  uint64_t trace_hash = 0;
  Counters counters;
};

// Runs one cluster through the faults of `seed`. One build always gives the same report for a seed.
SimulationReport RunSimulation(uint64_t seed);

}  // namespace kintsugi::simulator
