#pragma once

#include <cstdint>
#include <map>

namespace kintsugi {

enum class FileCallKind { kRead, kWrite };  // A sync counts as a write.

// Shows a thread's blocking call on a file to every ReadMonitor of that kind. It takes no lock.
class MonitoredRead {
 public:
  explicit MonitoredRead(FileCallKind kind = FileCallKind::kRead);
  MonitoredRead(const MonitoredRead&) = delete;
  MonitoredRead& operator=(const MonitoredRead&) = delete;
  ~MonitoredRead();

  // Hides all later calls of the calling thread.
  static void ExemptThread();

 private:
  const FileCallKind kind_;
  int slot_index_ = -1;
};

class MonitoredWrite : MonitoredRead {
 public:
  MonitoredWrite() : MonitoredRead(FileCallKind::kWrite) {}
};

// Detects a read, or with FileCallKind::kWrite a write, that the disk does not answer.
class ReadMonitor {
 public:
  explicit ReadMonitor(FileCallKind kind = FileCallKind::kRead) : kind_(kind) {}

  // Call it periodically. Returns the longest time for which these calls have seen one read in
  // progress. An interval at whose end its thread waits for a core, and not for the disk, does not
  // count.
  int64_t MeasureStallUs(int64_t now_us);

 private:
  const FileCallKind kind_;
  std::map<uint64_t, int64_t> blocked_durations_us_;  // By read id.
  int64_t sample_time_us_ = 0;
};

}  // namespace kintsugi
