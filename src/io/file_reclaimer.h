#pragma once

#include <string>

#include "io/file_descriptor.h"

// The last close of an unlinked file frees all its blocks in one journal transaction, for which
// every sync on that file system waits. These functions free a large file in paced steps instead,
// on a thread of their own. They are thread-safe. See journal/paced-deletion.md.
namespace kintsugi {

// Closes `descriptor`. If nothing else refers to its file, the space may be freed later.
void CloseAndReclaim(FileDescriptor descriptor);

// Call it before `path` is removed or replaced, and pass the result to CloseAndReclaim()
// afterwards. The result is closed unless the file is large.
FileDescriptor OpenForReclamation(const std::string& path);

}  // namespace kintsugi
