#pragma once

#include <map>

#include "coordinator/expiry/shard_expiry.h"

namespace kintsugi::coordinator {

// Schedules the expiry of rows. The coordinators divide the workers among them, and each worker
// gets one request at a time, so the rate grows with the cluster. Two coordinators may briefly
// serve the same worker, which is harmless. It has no durable state.
class ExpiryService {
 public:
  explicit ExpiryService(LoopContext& context);

 private:
  Task<> AssignWorkers();
  std::vector<NodeId> ListAssignedWorkers() const;
  Task<> ServeWorker(NodeId node_id);
  Task<> ExpireTable(const catalog::Table& table, NodeId node_id);

  LoopContext& context_;
  RestoreDetector restores_;
  ExpiryMetrics metrics_;
  std::map<NodeId, TaskScope> worker_tasks_;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
