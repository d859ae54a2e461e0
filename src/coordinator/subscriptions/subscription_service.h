#pragma once

#include <map>
#include <memory>

#include "coordinator/execution/loop_context.h"
#include "io/task.h"
#include "subscription/worker.h"

namespace kintsugi::coordinator {

// On the primary, runs a worker for each enabled subscription, and publishes its status.
class SubscriptionService {
 public:
  explicit SubscriptionService(LoopContext& context);

 private:
  struct Assignment {
    std::string definition;  // The serialized subscription, and its database's name.
    std::unique_ptr<subscription::Worker> worker;
    subscription::WorkerStatus published_status{.phase = ""};
  };

  Task<> WatchCatalog();
  void AssignWorkers();
  Task<> PublishStatuses();

  LoopContext& context_;
  Metric& failed_count_;
  std::map<uint32_t, Assignment> assignments_;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
