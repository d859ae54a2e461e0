#include "simulator/cluster.h"

#include "common/log.h"
#include "common/shrinkable_limit.h"
#include "coordinator/coordinator.h"
#include "io/allowed_disk_wait.h"
#include "metadata/cluster_initializer.h"
#include "simulator/sql_client.h"
#include "worker/worker.h"

namespace kintsugi::simulator {
namespace {

constexpr int kCoordinatorCount = 3;
constexpr int kFailingDiskErrorPercent = 10;
constexpr int kSlowDiskFactor = 100;

NodeConfig DrawCommonConfig(Random& random) {
  NodeConfig config;
  config.data_directory = "/data";
  config.cluster_secret = "simulated-cluster-secret";
  config.admin_password = kAdminPassword;
  config.allow_plaintext = true;
  config.cache_size_bytes = int64_t{2} << 30;
  for (int number = 1; number <= kCoordinatorCount; ++number) {
    const std::string name = fmt::format("coordinator-{}", number);
    config.coordinators.push_back({name, name + ":7440"});
  }
  config.sql_thread_count = random.DrawBetween(1, 2);
  config.read_proof =
      random.DrawPercent(30) ? ReadProof::kConfirmation : ReadProof::kParallelConfirmation;
  config.repair_mode = random.DrawPercent(10) ? RepairMode::kBlockWrites : RepairMode::kOnline;
  config.repair_grace_ms = random.DrawElement<int64_t>({100, 500, 2000});
  config.repair_bytes_per_second = random.DrawElement<int64_t>({0, 0, 1 << 20, 256 << 10});
  config.repair_concurrency = random.DrawElement<int64_t>({1, 4});
  // Small limits make eviction, spilling and trimming happen in a short run.
  if (random.DrawPercent(40)) config.cache_size_bytes = 1 << 20;
  if (random.DrawPercent(30)) config.max_open_shard_count = 1;
  if (random.DrawPercent(50)) config.scrub_interval_ms = 1000;
  config.log_retention_bytes = random.DrawElement<int64_t>({16 << 10, 64 << 10, 1 << 30});
  if (random.DrawPercent(50)) config.loop_utilization_percent = 0;
  config.use_witnesses = random.DrawPercent(85);
  return config;
}

void DrawShrunkLimits(Random& random) {
  const int percent = random.DrawElement<int>({0, 25, 25, 75});
  const uint64_t salt = random.DrawBits();
  for (const auto& [name, limit] : GetShrinkableLimits()) {
    limit->set_shrunk(Random(salt, name).DrawPercent(percent));
    if (limit->is_shrunk()) LOG_INFO("limit shrunk", "name", name);
  }
}

}  // namespace

Machine::Machine(Scheduler* scheduler, Network* network, Verdict* verdict, Disk* shared_disk,
                 NodeConfig config)
    : scheduler_(scheduler),
      network_(network),
      verdict_(verdict),
      shared_disk_(shared_disk),
      config_(std::move(config)) {
  ScheduleStart(scheduler_->random().DrawLogarithmic(1, 50'000));
}

Machine::~Machine() {
  Crash(/*is_power_loss=*/false);
  DestroyProcess();
}

std::string Machine::GetHost() const {
  return config_.listen_address.substr(0, config_.listen_address.find(':'));
}

void Machine::Crash(bool is_power_loss) {
  has_lost_power_ |= is_power_loss;
  if (!is_running()) return;
  file_system_->Disconnect();
  process_->Kill(is_power_loss);
  ScheduleStart(scheduler_->random().DrawLogarithmic(5'000, 500'000));
}

void Machine::Shutdown() {
  if (!is_running() || std::exchange(is_shutting_down_, true)) return;
  process_->loop().Post([this] {
    Callback exit = [this] { Crash(/*is_power_loss=*/false); };
    if (is_coordinator()) {
      coordinator_->Shutdown(std::move(exit));
    } else {
      worker_->Shutdown(std::move(exit));
    }
  });
  process_->loop().AddTimer(config_.shutdown_timeout_ms * kMicrosecondsPerMillisecond,
                            [this] { Crash(/*is_power_loss=*/false); });
}

void Machine::ChangePort() {
  Crash(/*is_power_loss=*/false);
  const int port = std::stoi(config_.listen_address.substr(GetHost().size() + 1));
  config_.listen_address = config_.advertise_address = fmt::format("{}:{}", GetHost(), port + 1);
}

void Machine::ReleaseHold() {
  --hold_count_;
  ScheduleStart(0);
}

void Machine::AdjustCondition(int Conditions::*count, int delta) {
  conditions_.*count += delta;
  fault_time_us_ = scheduler_->now_us();
  has_had_full_disk |= conditions_.full_disk_count > 0;
  has_had_disk_errors |= has_had_full_disk || conditions_.failing_disk_count > 0;
  if (is_running()) ApplyConditions();
}

bool Machine::MayHaveStorageErrors() const {
  // A process that dies inside a disk operation gets errors until its callback returns.
  return has_had_disk_fault_ || has_flipped_bits || !is_running();
}

std::function<void()> Machine::BeginProcessFault() {
  ++conditions_.process_fault_count;
  return [this] {
    --conditions_.process_fault_count;
    fault_time_us_ = scheduler_->now_us();
  };
}

bool Machine::HasHadFaultSince(int64_t time_us) const {
  return !is_running() || is_shutting_down_ || conditions_ != Conditions() ||
         fault_time_us_ >= time_us || network_->HasHadFaultSince(GetHost(), time_us);
}

void Machine::ApplyConditions() {
  has_had_disk_fault_ |= conditions_.full_disk_count + conditions_.failing_disk_count > 0;
  process_->SetPaused(conditions_.pause_count > 0);
  process_->set_disk_slowdown(conditions_.slow_disk_count > 0 ? kSlowDiskFactor : 1);
  file_system_->set_is_full(conditions_.full_disk_count > 0);
  file_system_->set_error_percent(conditions_.failing_disk_count > 0 ? kFailingDiskErrorPercent
                                                                     : 0);
}

void Machine::ScheduleStart(int64_t delay_us) {
  scheduler_->Schedule(delay_us, [this] {
    if (!is_running() && hold_count_ == 0) Start();
  });
}

void Machine::DestroyProcess() {
  coordinator_.reset();
  worker_.reset();
  process_.reset();
  file_system_.reset();
}

void Machine::Start() {
  scheduler_->SetCurrentHost(GetHost());
  if (process_ != nullptr) fault_time_us_ = scheduler_->now_us();
  DestroyProcess();
  if (std::exchange(has_lost_power_, false)) disk_.LosePower(scheduler_->random());
  if (replacement_disk_) disk_ = *std::exchange(replacement_disk_, std::nullopt);
  disk_.CreateDirectories(config_.data_directory);
  is_shutting_down_ = has_had_disk_fault_ = false;
  file_system_ = std::make_unique<SimulatedFileSystem>(&disk_, scheduler_->random().DrawBits());
  file_system_->set_shared_disk(shared_disk_);
  const int loop_count = is_coordinator() ? 2 + config_.sql_thread_count : 3;
  process_ = std::make_unique<Process>(scheduler_, network_, GetHost(), loop_count);
  file_system_->set_wait_observer([this](const std::string& path) {
    if (!process_->IsInLoopIteration() || AllowedDiskWait::is_active()) return;
    verdict_->ReportViolation(fmt::format("event loop waits for the disk: {}: {}", name(), path));
  });
  ApplyConditions();
  LOG_INFO("process starts");
  if (const Status status = StartNode(); !status.ok()) HandleFatalError(status);
}

Status Machine::StartNode() {
  if (!is_coordinator()) {
    worker_ = std::make_unique<worker::Worker>(config_, process_->loop(), process_->loop(1),
                                               process_->loop(2), *file_system_);
    worker_->set_fatal_handler([this](const Status& error) { HandleFatalError(error); });
    return worker_->Start();
  }
  std::vector<EventLoop*> sql_loops;
  for (int i = 1; i <= config_.sql_thread_count; ++i) sql_loops.push_back(&process_->loop(i));
  coordinator_ = std::make_unique<coordinator::Coordinator>(
      config_, process_->loop(), sql_loops, process_->loop(1 + sql_loops.size()), *file_system_);
  return coordinator_->Start();
}

void Machine::HandleFatalError(const Status& error) {
  if (!is_running()) return;
  LOG_INFO("process exits", "error", error.ToString());
  const bool is_disk_fault =
      error.HasCode(sqlstate::kIoError) || error.HasCode(sqlstate::kDiskFull);
  // The primary refuses a successor whose predecessor has reached it first.
  const bool is_refused_successor =
      GetHost() != name() && error.ToString().find("is running at") != std::string::npos;
  if (!is_refused_successor && (!is_disk_fault || !has_had_disk_fault_)) {
    verdict_->ReportViolation(fmt::format("node exited: {}: {}", name(), error.ToString()));
  }
  Crash(/*is_power_loss=*/false);
}

Cluster::Cluster(Scheduler* scheduler, Verdict* verdict, std::string_view scenario_name)
    : scheduler_(scheduler),
      verdict_(verdict),
      network_(scheduler),
      client_process_(scheduler, &network_, "client", 1) {
  Random& random = scheduler->random();
  const bool tests_detector = scenario_name.find("detect_") != std::string_view::npos;
  const bool has_zones = scenario_name.ends_with("_zone");
  DrawShrunkLimits(random);
  // A run must not depend on this machine's tzdata.
  setenv("TZDIR", "/nonexistent", /*replace=*/1);
  // Without heartbeats only the timeouts detect failures, and a run is much cheaper.
  network_.set_has_datagrams(tests_detector || random.DrawPercent(25));
  NodeConfig config = DrawCommonConfig(random);
  allows_third_placement =
      scenario_name.empty() ? random.DrawPercent(40) : scenario_name.starts_with("three_");
  if (allows_third_placement && random.DrawPercent(75)) config.default_placement_count = 3;
  const int min_count = allows_third_placement ? 3 : 2;
  const auto assign_zone = [&](size_t index) {
    if (has_zones) config.zone = fmt::format("zone-{}", 1 + index % 3);
  };
  for (const CoordinatorAddress& coordinator : config.coordinators) {
    assign_zone(coordinators_.size());
    AddMachine(config, NodeRole::kCoordinator, coordinator.name, 1 + coordinators_.size());
  }
  const int worker_count = tests_detector ? 6 : random.DrawBetween(min_count, 5);
  const int rack_count = has_zones ? 6 : tests_detector ? 3 : random.DrawBetween(min_count, 3);
  for (int i = 0; i < worker_count; ++i) {
    assign_zone(i);
    AddMachine(config, NodeRole::kWorker, fmt::format("worker-{}", i + 1), 1 + i % rack_count);
  }
  Initialize();
}

void Cluster::Initialize() {
  const NodeConfig& config = coordinators_.front()->config();
  initializer_ = std::make_unique<metadata::ClusterInitializer>(
      client_loop(), config.coordinators, rpc::Credentials{"client", config.cluster_secret},
      /*discovery_time_us=*/0);
}

Cluster::~Cluster() = default;

void Cluster::AddMachine(NodeConfig config, NodeRole role, std::string name, int rack_number) {
  config.role = role;
  config.rack = fmt::format("rack-{}", rack_number);
  config.listen_address = name + ":7440";
  config.sql_listen_address = name + ":5440";
  config.name = std::move(name);
  if (const Status status = ValidateConfig(config); !status.ok()) {
    FailCheck(status.ToString(), __FILE__, __LINE__);
  }
  owned_machines_.push_back(
      std::make_unique<Machine>(scheduler_, &network_, verdict_, &shared_disk_, std::move(config)));
  machines_.push_back(owned_machines_.back().get());
  (role == NodeRole::kCoordinator ? coordinators_ : workers_).push_back(machines_.back());
}

Machine& Cluster::AddCoordinator() {
  NodeConfig config = coordinators_.back()->config();
  const std::string name = fmt::format("coordinator-{}", coordinators_.size() + 1);
  config.coordinators.push_back({name, name + ":7440"});
  config.advertise_address.clear();
  AddMachine(std::move(config), NodeRole::kCoordinator, name,
             scheduler_->random().DrawBetween(1, 4));
  return *coordinators_.back();
}

Machine& Cluster::AddSuccessor(Machine& worker) {
  NodeConfig config = worker.config();
  config.listen_address = config.advertise_address =
      fmt::format("{}-host-{}:7440", worker.name(), owned_machines_.size());
  Machine& successor = *owned_machines_.emplace_back(
      std::make_unique<Machine>(scheduler_, &network_, verdict_, &shared_disk_, std::move(config)));
  successor.ReplaceDisk(worker.disk().CreateBackup(scheduler_->random()));
  return successor;
}

bool Cluster::HasWorkerHadFaultSince(int64_t time_us) const {
  return std::ranges::any_of(owned_machines_, [time_us](const auto& machine) {
    return !machine->is_coordinator() && machine->HasHadFaultSince(time_us);
  });
}

Machine* Cluster::FindMachine(const std::string& name) const {
  for (Machine* machine : machines_) {
    if (machine->name() == name) return machine;
  }
  return nullptr;
}

}  // namespace kintsugi::simulator
