#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include "io/file_descriptor.h"

namespace kintsugi {

// Opens the same inode, which may no longer have a name. The result is closed after a failure.
inline FileDescriptor ReopenFile(const FileDescriptor& descriptor, int flags) {
  const std::string link = fmt::format("/proc/self/fd/{}", descriptor.get());
  return FileDescriptor(open(link.c_str(), flags | O_CLOEXEC));
}

}  // namespace kintsugi
