#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "simulator/history.h"
#include "simulator/session.h"

namespace kintsugi::simulator {

// What the modules of one run share. Everything in it outlives them.
struct WorkloadContext {
  Cluster* cluster;
  Verdict* verdict;
  History* history;
  Random* random;
  // Whether operations may change the schema: see ReplayMonitor.
  bool has_schema_changes;
};

struct WorkloadOperation {
  std::function<Task<>(Session&)> run;
  // Relative frequency. The weights of Workload's own operations add up to about 100.
  int weight;
};

// Tables, operations on them and their checks, which a run may add to those of Workload. The
// clients of Workload run the operations, each on a session that is outside a transaction.
class WorkloadModule {
 public:
  virtual ~WorkloadModule() = default;

  // They run after Workload's own, so a table may be co-located with `lists`.
  virtual std::vector<std::string> ListSetupStatements() const = 0;
  virtual std::vector<WorkloadOperation> ListOperations() = 0;
  // Checks the final data. Returns false if a query failed, and is then called again.
  virtual bool AuditData(Session& session) = 0;
  // Runs last, and may replace the machines' disks.
  virtual void RunDestructiveChecks(bool /*has_clock_jumps*/) {}
};

// Creates the modules that the seed chooses for this run, and those that the scenario needs.
std::vector<std::unique_ptr<WorkloadModule>> DrawWorkloadModules(const WorkloadContext& context,
                                                                 std::string_view scenario_name);

}  // namespace kintsugi::simulator
