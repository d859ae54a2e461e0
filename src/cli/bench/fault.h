#pragma once

#include "cli/bench/bench.h"
#include "cli/cluster/manifest.h"

namespace kintsugi::cli {

// The fault that the options ask for. Paused nodes are resumed on destruction.
class Fault {
 public:
  // Returns null if the options have no fault.
  static Result<std::unique_ptr<Fault>> Create(const BenchOptions& options);
  ~Fault();

  const std::string& description() const { return description_; }
  // Blocks while a fault command runs.
  Status Inject();

 private:
  Fault() = default;

  std::string description_;
  std::string command_;
  Manifest victims_;
  bool is_pause_ = false;
};

}  // namespace kintsugi::cli
