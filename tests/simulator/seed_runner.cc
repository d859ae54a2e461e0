#include "simulator/seed_runner.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <sstream>

#include "common/check.h"

namespace kintsugi::simulator {
namespace {

constexpr rlim_t kCpuLimitSeconds = 300;

// The descriptors are of memory files.
struct Child {
  uint64_t seed;
  int report_descriptor;
  int error_descriptor;
};

std::string ReadAndClose(int descriptor) {
  std::string content(lseek(descriptor, 0, SEEK_END), '\0');
  KINTSUGI_CHECK(pread(descriptor, content.data(), content.size(), 0) == std::ssize(content));
  close(descriptor);
  return content;
}

[[noreturn]] void RunChild(const Child& child,
                           const std::function<SimulationReport(uint64_t)>& run_seed) {
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  dup2(child.error_descriptor, STDERR_FILENO);
  const SimulationReport report = run_seed(child.seed);
  std::string text = fmt::format("{} {}\n", report.trace_hash, report.counters.size());
  for (const auto& [name, count] : report.counters) text += fmt::format("{} {}\n", name, count);
  text += report.violation;
  _exit(write(child.report_descriptor, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
}

SimulationReport CollectReport(const Child& child, int wait_status) {
  std::istringstream text(ReadAndClose(child.report_descriptor));
  const std::string errors = ReadAndClose(child.error_descriptor);
  SimulationReport report;
  if (wait_status != 0) {
    report.violation = fmt::format(
        "process died: {}: {}",
        WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "nonzero exit status",
        errors.substr(0, errors.find_last_not_of('\n') + 1));
    return report;
  }
  size_t counter_count = 0;
  text >> report.trace_hash >> counter_count;
  for (std::string name; counter_count > 0 && text >> name; --counter_count) {
    text >> report.counters[name];
  }
  std::getline(text >> std::ws, report.violation, '\0');
  return report;
}

}  // namespace

void RunSeeds(uint64_t first_seed, uint64_t seed_count, int job_count,
              const std::function<SimulationReport(uint64_t seed)>& run_seed,
              const std::function<bool(uint64_t seed, const SimulationReport&)>& handle_report) {
  std::map<pid_t, Child> children;
  uint64_t started_count = 0;
  bool is_stopping = false;
  while (!children.empty() || (!is_stopping && started_count < seed_count)) {
    if (!is_stopping && started_count < seed_count && std::ssize(children) < job_count) {
      const Child child{first_seed + started_count++, memfd_create("report", 0),
                        memfd_create("errors", 0)};
      std::fflush(stdout);
      const pid_t pid = fork();
      KINTSUGI_CHECK(pid >= 0 && child.report_descriptor >= 0 && child.error_descriptor >= 0);
      if (pid == 0) RunChild(child, run_seed);
      children.emplace(pid, child);
      continue;
    }
    int wait_status = 0;
    const Child child = children.extract(wait(&wait_status)).mapped();
    const SimulationReport report = CollectReport(child, wait_status);
    if (is_stopping || handle_report(child.seed, report)) continue;
    is_stopping = true;
    for (const auto& [pid, other] : children) kill(pid, SIGKILL);
  }
}

}  // namespace kintsugi::simulator
