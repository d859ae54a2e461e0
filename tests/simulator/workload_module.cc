#include "simulator/workload_module.h"

#include <algorithm>

#include "simulator/backup_workload.h"
#include "simulator/constraint_race_workload.h"
#include "simulator/costly_workload.h"
#include "simulator/fence_workload.h"
#include "simulator/generated_workload.h"
#include "simulator/global_index_workload.h"
#include "simulator/index_workload.h"
#include "simulator/isolation_workload.h"
#include "simulator/migration_workload.h"
#include "simulator/row_lock_workload.h"
#include "simulator/snapshot_workload.h"

namespace kintsugi::simulator {
namespace {

struct ModuleDefinition {
  std::unique_ptr<WorkloadModule> (*create)(const WorkloadContext&);
  // The share of runs that have the module.
  int percent;
  // A run of one of these scenarios alone always has it.
  std::vector<std::string_view> scenario_names;
};

template <typename Module>
std::unique_ptr<WorkloadModule> CreateModule(const WorkloadContext& context) {
  return std::make_unique<Module>(context);
}

const std::vector<ModuleDefinition>& GetModuleDefinitions() {
  static const std::vector<ModuleDefinition> definitions = {
      {CreateModule<SnapshotWorkload>,
       50,
       {"delay_snapshot_reads", "delay_metadata", "fail_over_during_snapshots",
        "hide_reference_write", "hide_reference_write_from_reader", "overtake_reference_join",
        "hide_cascade_commit", "forget_decision_during_read", "commit_on_deposed_leader",
        "lose_uncommitted_decision", "decide_between_reads", "delay_announcement_barrier",
        "time_out_beside_hidden_table", "overtake_announced_write"}},
      {CreateModule<MigrationWorkload>, 20, {"interrupt_migrations"}},
      {CreateModule<IndexWorkload>, 20, {"interrupt_index_builds"}},
      {CreateModule<GeneratedWorkload>, 50, {"restart_with_cold_caches"}},
      {CreateModule<BackupWorkload>,
       25,
       {"stall_commits_during_backup", "write_with_stale_metadata", "remove_key_after_clock_jump"}},
      {CreateModule<CostlyWorkload>, 30, {}},
      {CreateModule<RowLockWorkload>, 30, {"contend_for_row_lock"}},
      {CreateModule<ConstraintRaceWorkload>, 25, {}},
      {CreateModule<FenceWorkload>, 0, {"interrupt_fences"}},
      {CreateModule<GlobalIndexWorkload>, 0, {"interrupt_global_indexes"}},
      {CreateModule<IsolationWorkload>,
       15,
       {"delay_validated_commits", "fail_over_during_validation"}},
  };
  return definitions;
}

}  // namespace

std::vector<std::unique_ptr<WorkloadModule>> DrawWorkloadModules(const WorkloadContext& context,
                                                                 std::string_view scenario_name) {
  std::vector<std::unique_ptr<WorkloadModule>> modules;
  for (const ModuleDefinition& definition : GetModuleDefinitions()) {
    const auto& names = definition.scenario_names;
    if ((definition.percent > 0 && context.random->DrawPercent(definition.percent)) ||
        std::count(names.begin(), names.end(), scenario_name) != 0) {
      modules.push_back(definition.create(context));
    }
  }
  return modules;
}

}  // namespace kintsugi::simulator
