#pragma once

#include <cstdint>

#include "common/function.h"

namespace kintsugi {

// Background work, by descending priority. Control work (probes, Raft, log syncs) and short
// statements are above all of these: they never wait for admission, and only report their I/O.
enum class WorkClass {
  kRepair,       // Copies and catch-up of shards that have one placement.
  kLong,         // Scans, reports and mass writes.
  kMaintenance,  // Moves, index builds, scrub, backup and cache warming.
  kCheckpoint,   // Spread evenly over time. Its share rises with its urgency.
};

// What reaches the disk. Pages that a cache holds cost nothing.
struct DiskCost {
  int64_t operation_count = 0;
  int64_t size_bytes = 0;
};

// Gives background work what short statements leave of a worker's resources, and each class a
// minimum share. Work is submitted in slices of at most about 5 ms of CPU time, 32 disk operations
// and 1 MiB. Slices of one class start in the order of the calls, so jobs that submit one slice at
// a time share their class fairly.
//
// Methods are called on the scheduler's event loop unless they say otherwise, and none runs a
// callback before it returns. Slices cannot be withdrawn: guard callbacks with a Lifetime.
class ResourceScheduler {
 public:
  virtual ~ResourceScheduler() = default;

  // Calls `start` when a slice with the estimated `cost` may run. Report its duration
  // with RecordSlice().
  virtual void Admit(WorkClass work_class, DiskCost cost, Callback start) = 0;
  virtual void RecordSlice(WorkClass work_class, int64_t duration_us) = 0;
  // Admit(), and then EventLoop::RunInBackground() at a low CPU priority.
  virtual void RunSlice(WorkClass work_class, DiskCost cost, Callback work, Callback done) = 0;
  // Accounts for a slice's I/O beyond its estimate, which delays later slices. Thread-safe.
  virtual void Charge(WorkClass work_class, DiskCost cost) = 0;
  // Reports finished I/O of the control and short classes, which took `latency_us` from its
  // submission. Thread-safe.
  virtual void RecordForegroundIo(DiskCost cost, int64_t latency_us) = 0;
};

}  // namespace kintsugi
