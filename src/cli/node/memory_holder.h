#pragma once

namespace kintsugi::cli {

// Starts a process that shares this one's address space, holds none of its files, and exits just
// after it. A failure is logged.
//
// Linux frees a dying process's memory before it closes its sockets, so the peers of a crashed
// worker would see silence for a time that grows with its heap. With this, the sockets close at
// once and the holder frees the memory. See journal/rack-loss.md.
void StartMemoryHolder();

}  // namespace kintsugi::cli
