#include "cli/cluster/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace kintsugi::cli {
namespace {

std::string ReadProcessFile(pid_t pid, std::string_view name) {
  std::ostringstream content;
  content << std::ifstream(fmt::format("/proc/{}/{}", pid, name)).rdbuf();
  return content.str();
}

}  // namespace

std::optional<ProcessStatistics> ReadProcessStatistics(pid_t pid) {
  const std::string line = ReadProcessFile(pid, "stat");
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(line.substr(name_end + 2), ' ');
  // Numbered as in proc(5), where the state is field 3.
  auto get_field = [&](size_t number) { return std::stoll(fields.at(number - 3)); };
  return ProcessStatistics{
      .has_exited = (fields[0] == "Z" || fields[0] == "X") && get_field(20) <= 1,
      .parent_pid = static_cast<pid_t>(get_field(4)),
      .cpu_time_us = (get_field(14) + get_field(15)) * 1000000 / sysconf(_SC_CLK_TCK),
      .start_time = static_cast<uint64_t>(get_field(22))};
}

std::string ReadCommandLine(pid_t pid) { return ReadProcessFile(pid, "cmdline"); }

bool IsBeingKilled(pid_t pid) {
  constexpr std::string_view kPendingSignalsKey = "ShdPnd:";
  const std::string status = ReadProcessFile(pid, "status");
  const size_t offset = status.find(kPendingSignalsKey);
  if (offset == std::string::npos || ReadCommandLine(pid).empty()) return true;
  const uint64_t mask = std::stoull(status.substr(offset + kPendingSignalsKey.size()), nullptr, 16);
  return (mask >> (SIGKILL - 1) & 1) != 0;
}

std::vector<pid_t> ListProcesses() {
  std::vector<pid_t> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    if (pid_t pid = 0; absl::SimpleAtoi(entry.path().filename().string(), &pid))
      pids.push_back(pid);
  }
  return pids;
}

Result<pid_t> SpawnDetached(const std::vector<std::string>& arguments,
                            const std::string& log_file) {
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> pointers = {program.data()};
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, program.c_str(), &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return MakeError(sqlstate::kIoError, "could not start {} with log file {}: {}", program,
                     log_file, std::generic_category().message(error));
  }
  return pid;
}

void LowerProcessPriority(pid_t pid) {
  constexpr int kNiceValue = 15;
  setpriority(PRIO_PROCESS, pid, kNiceValue);
  // A kernel that schedules each session as a group uses this value instead. It lets users other
  // than root set only ten per second, and the remaining processes keep their share.
  std::ofstream(fmt::format("/proc/{}/autogroup", pid)) << kNiceValue;
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void ReserveDescriptorTable() {
  constexpr int64_t kReservedCount = 16384;  // Eight bytes of kernel memory each.
  const int64_t last_descriptor = std::min<int64_t>(sysconf(_SC_OPEN_MAX), kReservedCount) - 1;
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(last_descriptor));
  if (descriptor >= 0) close(descriptor);
}

}  // namespace kintsugi::cli
