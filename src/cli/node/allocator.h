#pragma once

namespace kintsugi::cli {

// Free ranges of this size return to the kernel at once, and smaller ones within seconds.
inline constexpr int kMinLargeBlockBytes = 8 << 20;

// Completes the settings of jemalloc, if the build has it.
// A process that starts under RLIMIT_DATA or RLIMIT_AS then returns free addresses too.
void ConfigureAllocator();

}  // namespace kintsugi::cli
