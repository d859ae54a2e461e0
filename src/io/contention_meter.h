#pragma once

#include <array>
#include <cstdint>

namespace kintsugi {

// Measures how long the calling thread has recently waited for a core. Unlike the machine's run
// queue, that reflects a restricted set of cores and the thread's scheduling group.
class ContentionMeter {
 public:
  // Call it often. It takes a few system calls four times a second.
  void Advance(int64_t now_us);
  // Returns the number of threads on one core at which a busy thread would wait as long as this one
  // has in its worst period of the last few seconds. A thread that sleeps shows no contention, so
  // the latest period is not enough. At least 1, which it also is if the kernel counts no waits.
  double MeasureThreadsPerCore(int64_t now_us) const;

 private:
  struct Sample {
    int64_t time_us = 0;
    int64_t wait_us = 0;
  };

  std::array<Sample, 16> samples_;  // The latest is first.
};

}  // namespace kintsugi
