#pragma once

#include <string_view>
#include <vector>

#include "common/function.h"
#include "simulator/cluster.h"

namespace kintsugi::simulator {

struct Fault {
  std::string_view name;
  int weight;
  // It destroys data on the victim's disk.
  bool is_destructive;
  // Starts the fault, and returns what ends it.
  Callback (*inject)(Cluster& cluster, Machine& victim);
};

const std::vector<Fault>& GetFaults();
const Fault& FindFault(std::string_view name);

}  // namespace kintsugi::simulator
