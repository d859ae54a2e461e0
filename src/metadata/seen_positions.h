#pragma once

#include <cstdint>
#include <vector>

#include "metadata/snapshot.h"

namespace kintsugi::metadata {

struct SharedState;

// The highest durable position of each worker process in one SQL loop's responses.
class SeenPositions {
 public:
  void Record(NodeId node_id, Incarnation incarnation, uint64_t position);
  // Returns 0 if the process has sent none.
  uint64_t GetPosition(NodeId node_id, Incarnation incarnation) const;
  // Forgets the worker's ended processes that `worker` no longer lists.
  void RemoveUnlisted(const Node& worker);

 private:
  struct Process {
    Incarnation incarnation = 0;
    uint64_t position = 0;
  };

  std::vector<std::vector<Process>> processes_;  // By node id.
};

// Returns the highest EndedProcess.end_index that awaits the coordinator's report, or 0.
LogIndex FindAwaitedReportIndex(const Snapshot& state, NodeId coordinator_id);

// Lists the positions that `state` awaits from the coordinator, and those that prove a rollback. A
// process is left out until every SQL loop has applied its end, and so has stopped using it.
PositionReport MakePositionReport(const Snapshot& state, NodeId coordinator_id,
                                  SharedState& shared_state);

}  // namespace kintsugi::metadata
