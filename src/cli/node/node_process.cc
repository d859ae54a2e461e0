#include "cli/node/node_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/stacktrace.h>
#include <absl/debugging/symbolize.h>
#include <absl/strings/numbers.h>
#include <execinfo.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/node/certificate_monitor.h"
#include "cli/node/directory_monitor.h"
#include "cli/node/huge_pages.h"
#include "cli/node/memory_holder.h"
#include "cli/node/memory_limits.h"
#include "cli/node/metrics_server.h"
#include "cli/polling.h"
#include "common/log.h"
#include "common/probe.h"
#include "common/version.h"
#include "common/work_meter.h"
#include "coordinator/coordinator.h"
#include "io/background_pool.h"
#include "io/file_system.h"
#include "io/long_job_group.h"
#include "io/real_time.h"
#include "io/system_event_loop.h"
#include "io/thread_stacks.h"
#include "storage/pages/page_arena.h"
#include "worker/worker.h"

namespace kintsugi::cli {
namespace {

// A process that was just killed holds its lock until the kernel has torn it down.
constexpr int64_t kLockTimeoutUs = 2 * kMicrosecondsPerSecond;

// A worker's main loop and copy loop, or a coordinator's control loop and SQL loops.
using EventLoops = std::vector<std::unique_ptr<SystemEventLoop>>;

// Abseil's own unwinder needs frame pointers.
int UnwindStack(void** frames, int* sizes, int max_depth, int /*skip_count*/,
                const void* /*context*/, int* dropped_count) {
  if (sizes != nullptr) std::fill_n(sizes, max_depth, 0);
  if (dropped_count != nullptr) *dropped_count = 0;
  return backtrace(frames, max_depth);
}

void InstallCrashHandler() {
  void* frame = nullptr;
  backtrace(&frame, 1);  // The first call loads a library, which a signal handler must not do.
  absl::InitializeSymbolizer("/proc/self/exe");
  absl::SetStackUnwinder(UnwindStack);
  absl::InstallFailureSignalHandler({});
  // Without free memory the handler itself aborts, which must end the process.
  struct sigaction action {};
  sigaction(SIGABRT, nullptr, &action);
  action.sa_flags |= SA_RESETHAND;
  sigaction(SIGABRT, &action, nullptr);
}

// Process tests set KINTSUGI_FAULT to kill:PROBE or pause:PROBE, to stop a node at an exact step.
Status ArmFaultFromEnvironment() {
  const char* variable = std::getenv("KINTSUGI_FAULT");
  if (variable == nullptr) return {};
  const std::string_view fault = variable;
  const bool is_kill = fault.starts_with("kill:");
  const auto probe = GetProbes().find(fault.substr(fault.find(':') + 1));
  if ((!is_kill && !fault.starts_with("pause:")) || probe == GetProbes().end()) {
    return MakeError(sqlstate::kConfigFileError,
                     "invalid KINTSUGI_FAULT \"{}\": expected kill:PROBE or pause:PROBE", fault);
  }
  probe->second->set_on_first_hit(is_kill ? +[] { raise(SIGKILL); } : +[] { raise(SIGSTOP); });
  LOG_WARNING("fault injection is armed", "fault", fault);
  return {};
}

// Process tests set KINTSUGI_SIMULATED_RELEASE to a minor version, to act as another release.
Status SimulateReleaseFromEnvironment() {
  const char* variable = std::getenv("KINTSUGI_SIMULATED_RELEASE");
  if (variable == nullptr) return {};
  uint32_t version = 0;
  if (!absl::SimpleAtoi(variable, &version) || version < kFirstClusterVersion) {
    return MakeError(
        sqlstate::kConfigFileError,
        "invalid KINTSUGI_SIMULATED_RELEASE \"{}\": expected an integer of at least {}", variable,
        kFirstClusterVersion);
  }
  SimulateRelease(version);
  return {};
}

// A subscription logs in to its own coordinator through libpq, where no connection parameter
// overrides these variables.
void RemoveOverridingLibpqVariables() {
  for (const char* name : {"PGSERVICE", "PGHOSTADDR", "PGDATESTYLE", "PGTZ", "PGGEQO"})
    unsetenv(name);
}

[[noreturn]] void ExitProcess(int exit_code) {
  FlushLog();
  _exit(exit_code);
}

sigset_t GetShutdownSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

Result<EventLoops> CreateEventLoops(const NodeConfig& config) {
  const SystemEventLoop::Options options{
      config.io_backend,
      std::make_shared<BackgroundPool>(config.background_thread_count,
                                       config.long_statement_thread_count),
      std::make_shared<MetricRegistry>(),
      config.batch_interval_us,
      config.busy_poll_us,
      /*polls_on_suggestion=*/config.role == NodeRole::kWorker,
      /*measures_contention=*/config.role == NodeRole::kWorker};
  EventLoops loops(config.role == NodeRole::kWorker ? 1 : 1 + config.sql_thread_count);
  for (size_t index = 0; index < loops.size(); ++index) {
    SystemEventLoop::Options loop_options = options;
    // The Raft rounds for sole placements would keep a control loop polling throughout a repair.
    if (index == 0 && config.role != NodeRole::kWorker) loop_options.busy_poll_us = 0;
    ASSIGN_OR_RETURN(loops[index], SystemEventLoop::Create(loop_options));
  }
  // The nodes of a cluster on loopback addresses share their machine with each other and with
  // clients.
  if (!config.listen_address.starts_with("127.")) {
    ClaimRequestPathPriority(config.role == NodeRole::kWorker ? "worker" : "coordinator");
  }
  if (config.role == NodeRole::kWorker) {
    // The copy loop has its own background threads, because they inherit its low priority.
    ASSIGN_OR_RETURN(loops.emplace_back(), SystemEventLoop::Create({.metrics = options.metrics}));
  }
  return loops;
}

// The real-time priority needs RLIMIT_RTPRIO or CAP_SYS_NICE. Without it, a busy machine delays
// heartbeats, and its peers adapt their timeouts.
void StartProbeThread(SystemEventLoop& loop) {
  std::thread([&loop] {
    pthread_setname_np(pthread_self(), "probe-loop");
    if (!SetRealTimePriority(kProbePriority)) SetRealTimePriority(kRequestPathPriority);
    InstallSignalStack();
    loop.Run();
  }).detach();
}

// Under RLIMIT_DATA or RLIMIT_AS, the allocator may later retain the address space that a stack
// needs. A lane that has one thread can do without more.
void StartLaneThreads(EventLoop& loop) {
  for (int lane = 0; lane <= static_cast<int>(Lane::kLong); ++lane) {
    loop.RunInBackground(
        static_cast<Lane>(lane), [] {}, [] {});
  }
  loop.RunLongJob(
      long_job_group::kReplay, [] {}, [] {});
}

// Nothing is destroyed on exit: all that must survive is durable, as it has to be for a crash.
[[noreturn]] void ServeUntilSignal(const NodeConfig& config, EventLoops& loops,
                                   Function<void(Callback)> shut_down) {
  for (size_t i = 0; i < loops.size(); ++i) {
    std::thread([&loop = *loops[i], i, is_worker = config.role == NodeRole::kWorker] {
      const char* other_name = is_worker ? "copy-loop" : "sql-loop";
      pthread_setname_np(pthread_self(), i == 0 ? "main-loop" : other_name);
      if (is_worker) i == 0 ? storage::ReservePrefaultedPagesForThread() : LowerThreadPriority();
      // A failover waits for several rounds of a coordinator's main loop.
      if (i == 0) PrioritizeLoopThread(loop);
      InstallSignalStack();
      // A coordinator's loops share one pool.
      if (i == 0 || is_worker) loop.Post([&loop] { StartLaneThreads(loop); });
      loop.Run();
    }).detach();
  }
  LOG_INFO("node started", "version", GetReleaseName(), "pid", getpid(), "listen_address",
           config.listen_address);

  const sigset_t signals = GetShutdownSignals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  LOG_INFO("shutting down", "signal", signal_number);
  loops[0]->Post([&] {
    shut_down([] {
      LOG_INFO("node stopped");
      ExitProcess(EXIT_SUCCESS);
    });
  });
  const timespec timeout{config.shutdown_timeout_ms / 1000,
                         config.shutdown_timeout_ms % 1000 * 1000000};
  TEMP_FAILURE_RETRY(sigtimedwait(&signals, nullptr, &timeout));
  LOG_WARNING("node stopped before its graceful shutdown finished");
  ExitProcess(EXIT_SUCCESS);
}

[[noreturn]] void ExitOnFatalError(Status status) {
  LOG_ERROR("node stopped by a fatal error", "error", status.ToString());
  ExitProcess(EXIT_FAILURE);
}

template <typename Node>
[[noreturn]] void StartAndServe(const NodeConfig& config, EventLoops& loops,
                                SystemEventLoop& probe_loop, Node& node) {
  Status status = node.Start();
  if (status.ok()) {
    status = StartDirectoryMonitor(GetPosixFileSystem(), config.data_directory, ExitOnFatalError);
  }
  if (!status.ok()) ExitOnFatalError(std::move(status));
  StartCertificateMonitor(loops[0]->metrics());
  StartProbeThread(probe_loop);
  ServeUntilSignal(config, loops, [&](Callback done) { node.Shutdown(std::move(done)); });
}

void FitToDescriptorLimit(const char* key, int64_t& count, rlim_t divisor) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const rlim_t max_count = std::max<rlim_t>(limit.rlim_cur / divisor, 1);
  if (std::cmp_greater_equal(max_count, count)) return;
  LOG_WARNING(fmt::format("lowering {} to fit RLIMIT_NOFILE", key), key, max_count,
              "descriptor_limit", limit.rlim_cur);
  count = static_cast<int64_t>(max_count);
}

// Half of the limit is left for connections between nodes, logs and temporary files.
void FitSettingsToDescriptorLimit(NodeConfig& config) {
  if (config.role == NodeRole::kWorker) {
    // An open shard has two descriptors, and as many closed shards may keep theirs.
    FitToDescriptorLimit("max_open_shard_count", config.max_open_shard_count, 8);
  } else {
    // As many other sockets may be logging in.
    FitToDescriptorLimit("max_connections", config.max_connections, 4);
  }
}

}  // namespace

Status RunNode(NodeConfig config) {
  RETURN_IF_ERROR(ValidateConfig(config));
  RETURN_IF_ERROR(SimulateReleaseFromEnvironment());
  RemoveOverridingLibpqVariables();
  LogLevel log_level{};
  ParseLogLevel(config.log_level, log_level);
  SetLogLevel(log_level);
  SetLogContext("node=" + config.name);
  const sigset_t signals = GetShutdownSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // Inherited by all threads.
  std::signal(SIGHUP, SIG_IGN);                   // Sent by a closed terminal, and by log rotation.
  InstallCrashHandler();
  SetThreadStackSize();
  StartLogThread();
  const absl::Cleanup flush_log = [] { FlushLog(); };
  EnforceMemoryLimits(config);
  FitSettingsToDescriptorLimit(config);
  EnableWorkClock();
  if (config.role == NodeRole::kWorker) StartMemoryHolder();
  UseHugePagesAbove(config.role == NodeRole::kWorker ? config.huge_page_threshold_bytes : 0);
  RETURN_IF_ERROR(ArmFaultFromEnvironment());

  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(
      AttributeToSetting("data_directory", file_system.CreateDirectories(config.data_directory)));
  const auto lock = RetryUntilOk(kLockTimeoutUs,
                                 [&] { return file_system.LockDirectory(config.data_directory); });
  RETURN_IF_ERROR(AttributeToSetting("data_directory", lock.status()));
  ASSIGN_OR_RETURN(EventLoops loops, CreateEventLoops(config));
  const std::unique_ptr<SystemEventLoop> probe_loop = SystemEventLoop::Create();
  MetricsServer metrics_server(*loops[0]);
  if (!config.metrics_listen_address.empty()) {
    RETURN_IF_ERROR(AttributeToSetting("metrics_listen_address",
                                       metrics_server.Listen(config.metrics_listen_address)));
  }

  if (config.role == NodeRole::kWorker) {
    worker::Worker node(config, *loops[0], *loops[1], *probe_loop, file_system);
    node.set_fatal_handler(ExitOnFatalError);
    StartAndServe(config, loops, *probe_loop, node);
  }
  std::vector<EventLoop*> sql_loops;
  for (size_t i = 1; i < loops.size(); ++i) sql_loops.push_back(loops[i].get());
  coordinator::Coordinator node(config, *loops[0], sql_loops, *probe_loop, file_system);
  metrics_server.AddClusterMetrics([&node] { return node.FormatMetrics(); });
  metrics_server.SetReasonProvider([&node] { return node.GetUnavailabilityReason(); });
  StartAndServe(config, loops, *probe_loop, node);
}

}  // namespace kintsugi::cli
