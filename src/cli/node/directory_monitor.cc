#include "cli/node/directory_monitor.h"

#include <pthread.h>

#include <set>
#include <thread>

#include "io/thread_stacks.h"

namespace kintsugi::cli {
namespace {

constexpr std::chrono::seconds kCheckInterval(1);
// A running node deletes none of these.
constexpr const char* kEntryNames[] = {"log", "shards", "metadata.log"};

// Adds the entries that exist to `known_paths`, and fails if one of those is gone.
Status CheckEntries(FileSystem& file_system, const std::string& data_directory,
                    std::set<std::string>& known_paths) {
  for (const char* name : kEntryNames) {
    const std::string path = fmt::format("{}/{}", data_directory, name);
    const Result<bool> exists = file_system.Exists(path);
    if (!exists.ok()) continue;
    if (*exists) {
      known_paths.insert(path);
    } else if (known_paths.contains(path)) {
      return MakeError(sqlstate::kUndefinedFile, "\"{}\" was deleted while in use", path);
    }
  }
  return {};
}

}  // namespace

Status StartDirectoryMonitor(FileSystem& file_system, const std::string& data_directory,
                             void (*fatal_handler)(Status)) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> directory,
                   file_system.Open(data_directory, OpenMode::kReadOnly));
  std::set<std::string> known_paths;
  RETURN_IF_ERROR(CheckEntries(file_system, data_directory, known_paths));
  return StartDetachedThread([=, &file_system, directory = std::move(directory)]() mutable {
    pthread_setname_np(pthread_self(), "data-directory");
    Status status;
    while (status.ok()) {
      std::this_thread::sleep_for(kCheckInterval);
      status = directory->CheckPath();
      if (status.ok()) status = CheckEntries(file_system, data_directory, known_paths);
    }
    fatal_handler(std::move(status));
  });
}

}  // namespace kintsugi::cli
