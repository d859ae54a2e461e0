#pragma once

#include <cstdint>
#include <map>

namespace kintsugi {

// Shows a thread's blocking read of a file to every ReadMonitor of the process. It takes no lock.
class MonitoredRead {
 public:
  MonitoredRead();
  MonitoredRead(const MonitoredRead&) = delete;
  MonitoredRead& operator=(const MonitoredRead&) = delete;
  ~MonitoredRead();

  // Hides all later reads of the calling thread.
  static void ExemptThread();

 private:
  int slot_index_ = -1;
};

// Detects a read that the disk does not answer.
class ReadMonitor {
 public:
  // Call it periodically. Returns the longest time for which these calls have seen one read in
  // progress. A read whose thread waits for a core, and not for the disk, does not count.
  int64_t MeasureStallUs(int64_t now_us);

 private:
  std::map<uint64_t, int64_t> first_seen_us_;  // By read id.
};

}  // namespace kintsugi
