#pragma once

#include <memory>

#include "io/file_system.h"

namespace kintsugi {

// Returns a view of `file_system` that can have more open files in `directory` than the process has
// descriptors. If any Open() fails with 53000, it closes the descriptors of some that are idle, and
// each of those is opened again by its next use. That use may block, and fails with 53000 if no
// descriptor can be freed.
//
// A file keeps its descriptor while it has unsynced writes, whose errors another descriptor might
// not report, and once it is locked, removed or replaced. So its path must be renamed and removed
// only through the view, with the same spelling. `file_system` must outlive the view and its files.
std::unique_ptr<FileSystem> CreateDescriptorCache(FileSystem& file_system,
                                                  const std::string& directory);

}  // namespace kintsugi
