#include "cli/node/huge_pages.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <thread>

#include "storage/pages/page_arena.h"

extern "C" {
// Null in a build without jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
[[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                          size_t new_size);
}

namespace kintsugi::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

int64_t ReadResidentBytes() {
  int64_t virtual_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

// Without this thread, jemalloc returns free memory only during later allocations.
void StartPurgingThread() {
  bool is_enabled = true;
  if (mallctl != nullptr)
    mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
}

}  // namespace

void UseHugePagesAbove(int64_t threshold_bytes) {
  prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  if (threshold_bytes == 0) return;
  std::thread([threshold_bytes] {
    while (ReadResidentBytes() <= threshold_bytes) std::this_thread::sleep_for(kPollInterval);
    prctl(PR_SET_THP_DISABLE, 0UL, 0UL, 0UL, 0UL);
    StartPurgingThread();
    storage::PrefaultPageArena();
  }).detach();
}

}  // namespace kintsugi::cli
