#pragma once

#include <cstddef>
#include <string>

#include "simulator/io/scheduler.h"

namespace kintsugi::simulator {

// While it exists, statements on the machine `host` exceed their memory limit at random checks:
// in SQLite's allocator, in our functions, and between instructions.
class AllocationFault {
 public:
  AllocationFault(Scheduler* scheduler, std::string host);
  AllocationFault(const AllocationFault&) = delete;
  AllocationFault& operator=(const AllocationFault&) = delete;
  ~AllocationFault();

 private:
  static bool ShouldRefuse(size_t size_bytes);

  Scheduler* const scheduler_;
  const std::string host_;
  // One of this many checks fails, on average.
  const int64_t small_request_period_;
  const int64_t large_request_period_;
};

}  // namespace kintsugi::simulator
