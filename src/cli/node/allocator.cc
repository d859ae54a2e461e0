#include "cli/node/allocator.h"

#include <jemalloc/jemalloc.h>
#include <sys/resource.h>

// Null in a build without jemalloc.
#pragma weak mallctl

// jemalloc reads this option string. With one arena, a thread reuses the memory that another has
// freed. A separate arena for large allocations would retain addresses that small ones cannot use.
const char* malloc_conf = "narenas:1,oversize_threshold:0";

namespace kintsugi::cli {
namespace {

// Each unmapped range may split a mapping, and vm.max_map_count limits their number.
constexpr size_t kMinUnmappedBytes = 1 << 20;

constinit bool returns_addresses = false;
constinit extent_hooks_t* default_hooks = nullptr;
constinit extent_hooks_t limited_hooks{};

bool HasResourceLimit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

// Retained addresses count toward these limits, and are too fragmented for large blocks.
void ChooseAllocatorOptions() {
  if (mallctl == nullptr) return;
  returns_addresses = HasResourceLimit(RLIMIT_DATA) || HasResourceLimit(RLIMIT_AS);
  if (returns_addresses) malloc_conf = "narenas:1,oversize_threshold:0,retain:false,dss:disabled";
}

// The constructors of shared libraries already allocate.
[[gnu::used,
  gnu::section(".preinit_array")]] void (*const kChooseOptions)() = ChooseAllocatorOptions;

// Returns true if jemalloc must keep the range.
bool UnmapLargeRange(extent_hooks_t* /*hooks*/, void* address, size_t size_bytes, bool is_committed,
                     unsigned arena_index) {
  return size_bytes < kMinUnmappedBytes ||
         default_hooks->dalloc(default_hooks, address, size_bytes, is_committed, arena_index);
}

// Returns false, which permits the merge. The default hook would initialize the thread's cache, and
// so allocate, while jemalloc holds the arena's mutex. It refuses only ranges from sbrk.
bool PermitMerge(extent_hooks_t* /*hooks*/, void* /*first_address*/, size_t /*first_bytes*/,
                 void* /*second_address*/, size_t /*second_bytes*/, bool /*is_committed*/,
                 unsigned /*arena_index*/) {
  return false;
}

}  // namespace

void ConfigureAllocator() {
  if (mallctl == nullptr) return;
  size_t threshold_bytes = kMinLargeBlockBytes;
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold_bytes,
          sizeof(threshold_bytes));
  size_t pointer_bytes = sizeof(void*);
  if (!returns_addresses ||
      mallctl("arena.0.extent_hooks", &default_hooks, &pointer_bytes, nullptr, 0) != 0) {
    return;
  }
  limited_hooks = *default_hooks;
  limited_hooks.dalloc = UnmapLargeRange;
  limited_hooks.merge = PermitMerge;
  extent_hooks_t* hooks = &limited_hooks;
  mallctl("arena.0.extent_hooks", nullptr, nullptr, &hooks, pointer_bytes);
}

}  // namespace kintsugi::cli
