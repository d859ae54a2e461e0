#pragma once

#include <string>

#include "common/status.h"
#include "io/file_system.h"

namespace kintsugi::cli {

// Starts a thread that calls `fatal_handler` once `data_directory` is deleted, emptied or replaced.
// The logs notice that at their next write, but an idle node would count as a copy until then.
Status StartDirectoryMonitor(FileSystem& file_system, const std::string& data_directory,
                             void (*fatal_handler)(Status));

}  // namespace kintsugi::cli
