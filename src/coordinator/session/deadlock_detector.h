#pragma once

#include "coordinator/execution/loop_context.h"
#include "io/task.h"
#include "rpc/sessions.pb.h"

namespace kintsugi::coordinator {

// Ends the deadlocks that involve a lock of the metadata. The workers' probes end those among row
// locks alone, and the lock table refuses a cycle of advisory locks alone.
//
// While such a lock is held or awaited for long, the primary collects the wait-for graph from all
// SQL loops twice a second. The loops answer at different times, so an edge counts only if two
// successive graphs have it for the same statements. The lock table's queues are taken from a
// snapshot between the two. A cycle needs no victim if one of its writes only yields to a
// reservation.
class DeadlockDetector {
 public:
  explicit DeadlockDetector(LoopContext& context);

 private:
  Task<> WatchLocks();
  // Has no edges of a coordinator that does not answer.
  Task<rpc::WaitGraph> CollectGraph();
  Task<> BreakCycle(rpc::SessionRequest request);

  LoopContext& context_;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
