#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/config.h"
#include "common/ids.h"
#include "simulator/history.h"
#include "simulator/io/file_system.h"
#include "simulator/io/network.h"
#include "simulator/io/process.h"

namespace kintsugi::coordinator {
class Coordinator;
}
namespace kintsugi::metadata {
class ClusterInitializer;
}
namespace kintsugi::worker {
class Worker;
}

namespace kintsugi::simulator {

// For this long after its end, a fault explains refusals: nodes reconnect and register meanwhile.
inline constexpr int64_t kFaultEffectUs = 2 * kMicrosecondsPerSecond;

// One node's machine, with a supervisor that restarts the node whenever it is not held down.
class Machine {
 public:
  Machine(Scheduler* scheduler, Network* network, Verdict* verdict, Disk* shared_disk,
          NodeConfig config);
  ~Machine();

  const std::string& name() const { return config_.name; }
  // Equals name(), except for a machine of Cluster::AddSuccessor.
  std::string GetHost() const;
  const NodeConfig& config() const { return config_; }
  bool is_coordinator() const { return config_.role == NodeRole::kCoordinator; }
  bool is_running() const { return process_ != nullptr && process_->is_alive(); }
  // These require is_running().
  Process& process() { return *process_; }
  SimulatedFileSystem& file_system() { return *file_system_; }
  Disk& disk() { return disk_; }

  // Kills the node, if it runs. May be called from the node's own code.
  void Crash(bool is_power_loss);
  // Asks the node to hand over its roles and exit, if it runs.
  void Shutdown();
  // Holds are counted. The node is not restarted while there is one.
  void HoldDown() { ++hold_count_; }
  void ReleaseHold();
  // Takes effect when the node next starts.
  void ReplaceDisk(Disk disk) {
    replacement_disk_ = std::move(disk);
    has_had_disk_replaced = true;
  }
  // Stops the node, which starts again at another address on the same host.
  void ChangePort();

  // Conditions that outlast restarts. Each count is of the faults that impose it.
  struct Conditions {
    int pause_count = 0;
    int full_disk_count = 0;
    int failing_disk_count = 0;
    int slow_disk_count = 0;
    int process_fault_count = 0;

    bool operator==(const Conditions&) const = default;
  };
  void AdjustCondition(int Conditions::*count, int delta);
  // Whether an injected fault can make the current process's reads or writes fail.
  bool MayHaveStorageErrors() const;
  // Notes a fault that a scenario imposes on the process itself. The function notes its end.
  std::function<void()> BeginProcessFault();
  // Whether the node has been stopped, or had a condition or a fault of its links, at or after
  // `time_us`. Its first start does not count.
  bool HasHadFaultSince(int64_t time_us) const;

  // Whether a fault has destroyed data on this machine that nothing has made up for yet.
  bool may_have_lost_data = false;
  // Damage at rest may stay unnoticed for any time.
  bool has_flipped_bits = false;
  // The shards of which it has received a copy with a lost page.
  std::set<ShardId> lost_page_shard_ids;
  // Whether the machine has had such a fault at any time of the run.
  bool has_had_full_disk = false;
  bool has_had_disk_errors = false;  // A full or failing disk.
  bool has_had_disk_replaced = false;
  bool has_had_allocation_fault = false;
  // A backup from some earlier time of the run.
  std::optional<Disk> backup;

 private:
  void ScheduleStart(int64_t delay_us);
  void Start();
  Status StartNode();
  void HandleFatalError(const Status& error);
  void DestroyProcess();
  void ApplyConditions();

  Scheduler* scheduler_;
  Network* network_;
  Verdict* verdict_;
  Disk* shared_disk_;
  NodeConfig config_;
  Disk disk_;
  std::optional<Disk> replacement_disk_;
  Conditions conditions_;
  int64_t fault_time_us_ = INT64_MIN;  // When it last restarted, or a condition changed.
  int hold_count_ = 0;
  bool has_lost_power_ = false;
  bool has_had_disk_fault_ = false;  // Since the process started.

  std::unique_ptr<SimulatedFileSystem> file_system_;
  std::unique_ptr<Process> process_;
  std::unique_ptr<coordinator::Coordinator> coordinator_;
  std::unique_ptr<worker::Worker> worker_;
  bool is_shutting_down_ = false;
};

// Three coordinators, a few workers and a client host, with settings drawn from the seed.
class Cluster {
 public:
  // For a `detect_` scenario it has heartbeats, and six workers in three racks. For a `three_`
  // scenario, and in some runs without a scenario, the default is three placements.
  Cluster(Scheduler* scheduler, Verdict* verdict, std::string_view scenario_name = "none");
  ~Cluster();

  Scheduler& scheduler() { return *scheduler_; }
  Network& network() { return network_; }
  Disk& shared_disk() { return shared_disk_; }
  EventLoop& client_loop() { return client_process_.loop(); }

  const std::vector<Machine*>& machines() const { return machines_; }
  const std::vector<Machine*>& coordinators() const { return coordinators_; }
  const std::vector<Machine*>& workers() const { return workers_; }
  // Returns null if there is none.
  Machine* FindMachine(const std::string& name) const;
  // See Machine::HasHadFaultSince.
  bool HasWorkerHadFaultSince(int64_t time_us) const;
  // Starts what `kintsugi init` does. The constructor calls it.
  void Initialize();
  // Starts a coordinator that no other node's setting lists.
  Machine& AddCoordinator();
  // Starts the worker on a second host from a copy of its disk. The lists above do not include it.
  Machine& AddSuccessor(Machine& worker);

  // Whether the workers are in three racks, and the run may use three placements.
  bool allows_third_placement = false;
  // Set from the end of the set-up until the first fault or scenario.
  bool is_fault_free = false;

 private:
  void AddMachine(NodeConfig config, NodeRole role, std::string name, int rack_number);

  Scheduler* scheduler_;
  Verdict* verdict_;
  Network network_;
  Disk shared_disk_;
  Process client_process_;
  std::unique_ptr<metadata::ClusterInitializer> initializer_;
  std::vector<std::unique_ptr<Machine>> owned_machines_;
  std::vector<Machine*> machines_;
  std::vector<Machine*> coordinators_;
  std::vector<Machine*> workers_;
};

}  // namespace kintsugi::simulator
