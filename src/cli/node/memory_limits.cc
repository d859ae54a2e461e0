#include "cli/node/memory_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "common/log.h"
#include "common/memory_account.h"

// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier)
extern "C" {
// A build has either jemalloc or a sanitizer's allocator. The functions of the other are null.
[[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                          size_t new_size);
[[gnu::weak]] int __sanitizer_install_malloc_and_free_hooks(
    void (*on_allocation)(const volatile void*, size_t), void (*on_free)(const volatile void*));
[[gnu::weak]] size_t __sanitizer_get_allocated_size(const volatile void* pointer);

// The linker sends each call of operator new(size_t) here.
void* __real__Znwm(size_t size_bytes);
void* __wrap__Znwm(size_t size_bytes) {
  kintsugi::CheckAllocation(size_bytes);
  return __real__Znwm(size_bytes);
}
}
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

namespace kintsugi::cli {
namespace {

constexpr uint64_t kDefaultMemoryDivisor = 4;

constinit thread_local uint64_t sanitizer_allocated_bytes = 0;
constinit thread_local uint64_t sanitizer_freed_bytes = 0;

const uint64_t* GetJemallocCounter(const char* name) {
  uint64_t* counter = nullptr;
  size_t size = sizeof(counter);
  KINTSUGI_CHECK(mallctl(name, &counter, &size, nullptr, 0) == 0);
  return counter;
}

AllocationCounters GetThreadCounters() {
  if (mallctl == nullptr) return {&sanitizer_allocated_bytes, &sanitizer_freed_bytes};
  return {GetJemallocCounter("thread.allocatedp"), GetJemallocCounter("thread.deallocatedp")};
}

void CountSanitizerAllocations() {
  __sanitizer_install_malloc_and_free_hooks(
      [](const volatile void*, size_t size_bytes) { sanitizer_allocated_bytes += size_bytes; },
      [](const volatile void* pointer) {
        sanitizer_freed_bytes += __sanitizer_get_allocated_size(pointer);
      });
}

// Returns the lowest limit of the process's control group and its ancestors, in version 1 or 2.
uint64_t ReadControlGroupLimitBytes() {
  uint64_t limit_bytes = UINT64_MAX;
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const bool is_unified = line.starts_with("0::");
    if (!is_unified && line.find(":memory:") == std::string::npos) continue;
    const std::filesystem::path root = is_unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (std::filesystem::path group = line.substr(line.find(":/") + 2);;
         group = group.parent_path()) {
      std::ifstream file(root / group / (is_unified ? "memory.max" : "memory.limit_in_bytes"));
      if (uint64_t value = 0; file >> value) limit_bytes = std::min(limit_bytes, value);
      if (!group.has_relative_path()) break;
    }
  }
  return limit_bytes;
}

uint64_t GetUsableMemoryBytes() {
  uint64_t size_bytes = std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                                           ReadControlGroupLimitBytes());
  for (const int resource : {RLIMIT_DATA, RLIMIT_AS}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) == 0) size_bytes = std::min(size_bytes, limit.rlim_cur);
  }
  return size_bytes;
}

}  // namespace

void EnforceMemoryLimits(const NodeConfig& config) {
  if (__sanitizer_install_malloc_and_free_hooks != nullptr) CountSanitizerAllocations();
  const int64_t node_bytes =
      config.max_node_memory_bytes != 0
          ? config.max_node_memory_bytes
          : static_cast<int64_t>(GetUsableMemoryBytes() / kDefaultMemoryDivisor);
  LOG_INFO("statement memory is limited", "max_statement_memory_bytes",
           config.max_statement_memory_bytes, "max_node_memory_bytes", node_bytes);
  SetMemoryLimits({config.max_statement_memory_bytes, node_bytes, GetThreadCounters});
}

}  // namespace kintsugi::cli
