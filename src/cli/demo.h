#pragma once

#include "cli/bench/bench.h"

namespace kintsugi::cli {

struct DemoOptions {
  int base_port = 0;  // 0 takes the first free ports from 5440.
  int64_t parcel_count = 200000;
  double rate = 0;  // 0 chooses by the cores.
  bool should_pause = false;
};

// Starts a temporary cluster, loses a rack under load, verifies the data and removes the cluster.
Status RunDemo(const DemoOptions& options);

}  // namespace kintsugi::cli
