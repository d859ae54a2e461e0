#include "cli/node/memory_limits.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "cli/node/allocator.h"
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
  try {
    return __real__Znwm(size_bytes);
  } catch (const std::bad_alloc&) {
    kintsugi::CheckFailedAllocation(size_bytes);
    throw;
  }
}
}
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier)

namespace kintsugi::cli {
namespace {

// Statements get this share of the memory by default, and so does the page cache.
constexpr int64_t kDefaultMemoryDivisor = 4;
// What a worker may need beside those two: stacks, log buffers and the allocator's free memory.
constexpr int64_t kBaseMemoryBytes = 512 << 20;
// CheckProcessHeadroom keeps this share of each limit, up to a maximum, for allocations that cannot
// fail.
constexpr uint64_t kHeadroomDivisor = 8;
constexpr uint64_t kMaxHeadroomBytes = 512 << 20;

// Set once, before other threads start.
constinit int statm_descriptor = -1;
constinit uint64_t resident_limit_bytes = UINT64_MAX;
constinit std::atomic<int64_t>* refusal_countdown = nullptr;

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

uint64_t GetResourceLimit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

uint64_t ReadResidentLimitBytes() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                            ReadControlGroupLimitBytes());
}

// The processes share the machine and the control group, and each has its own rlimits.
int64_t ComputeUsableMemoryBytes(int process_count = 1) {
  return static_cast<int64_t>(
      std::min({ReadResidentLimitBytes() / process_count, GetResourceLimit(RLIMIT_DATA),
                GetResourceLimit(RLIMIT_AS)}));
}

// The cache allocates where a failure cannot be reported, so it must always fit.
void FitCacheToMemory(NodeConfig& config) {
  if (config.cache_size_bytes == 0) config.cache_size_bytes = ComputeDefaultCacheBytes(1);
  const int64_t usable_bytes = ComputeUsableMemoryBytes();
  const int64_t max_bytes =
      std::max(usable_bytes / kDefaultMemoryDivisor,
               usable_bytes - usable_bytes / kDefaultMemoryDivisor - kBaseMemoryBytes);
  if (config.cache_size_bytes > max_bytes) {
    LOG_WARNING("lowering cache_size_bytes to fit the memory limit", "cache_size_bytes", max_bytes,
                "memory_limit_bytes", usable_bytes);
    config.cache_size_bytes = max_bytes;
  }
  LOG_INFO("the page cache is limited", "cache_size_bytes", config.cache_size_bytes);
}

uint64_t ReadJemallocStatistic(const char* name) {
  size_t value = 0;
  size_t size = sizeof(value);
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

// Returns the resident memory, or else the address space, that the allocator holds for reuse.
uint64_t MeasureReusableBytes(bool is_resident) {
  if (mallctl == nullptr) return 0;
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  // The index 4096 is MALLCTL_ARENAS_ALL.
  const uint64_t dirty_bytes =
      ReadJemallocStatistic("stats.arenas.4096.pdirty") * ReadJemallocStatistic("arenas.page");
  // Free address space is fragmented, so only a part of it serves large allocations.
  return is_resident ? dirty_bytes : (dirty_bytes + ReadJemallocStatistic("stats.retained")) / 2;
}

// Retained addresses are in separate ranges, so their sum does not show that a large block fits.
bool CanAllocateBlock(int64_t size_bytes) {
  if (size_bytes < kMinLargeBlockBytes) return true;
  // The compiler may remove an allocation that is not used.
  void* volatile block = std::malloc(size_bytes);
  const bool is_allocated = block != nullptr;
  std::free(block);
  return is_allocated;
}

Status CheckProcessHeadroom(int64_t growth_bytes) {
  // The fields of statm in proc(5), in pages.
  enum Field { kSize, kResident, kShared, kText, kLibrary, kData, kFieldCount };
  std::array<char, 160> text{};
  if (pread(statm_descriptor, text.data(), text.size() - kFieldCount, 0) <= 0) return {};
  std::array<uint64_t, kFieldCount> page_counts{};
  const char* position = text.data();
  for (uint64_t& count : page_counts)
    position = std::from_chars(position, text.end(), count).ptr + 1;

  struct Limit {
    std::string_view name;
    uint64_t size_bytes;
    uint64_t used_page_count;
    bool is_resident;
  };
  for (const Limit& limit :
       {Limit{"the memory of its machine or cgroup", resident_limit_bytes,
              page_counts[kResident] - page_counts[kShared], true},
        Limit{"RLIMIT_DATA", GetResourceLimit(RLIMIT_DATA), page_counts[kData], false},
        Limit{"RLIMIT_AS", GetResourceLimit(RLIMIT_AS), page_counts[kSize], false}}) {
    const uint64_t needed_bytes = limit.used_page_count * sysconf(_SC_PAGESIZE) + growth_bytes +
                                  std::min(limit.size_bytes / kHeadroomDivisor, kMaxHeadroomBytes);
    if (needed_bytes > limit.size_bytes &&
        (needed_bytes - limit.size_bytes > MeasureReusableBytes(limit.is_resident) ||
         (!limit.is_resident && !CanAllocateBlock(growth_bytes)))) {
      return MakeError(sqlstate::kOutOfMemory,
                       "out of memory: the node has nearly exhausted {} ({})", limit.name,
                       limit.size_bytes);
    }
  }
  return {};
}

// Process tests set KINTSUGI_REFUSAL_COUNTDOWN_FILE to a file with a 64-bit integer. Each request
// for memory that could be refused decrements it, and the one that reaches zero is refused.
void ArmRefusalsFromEnvironment(MemoryLimits& limits) {
  const char* path = std::getenv("KINTSUGI_REFUSAL_COUNTDOWN_FILE");
  if (path == nullptr) return;
  const int descriptor = open(path, O_RDWR | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(int64_t), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  KINTSUGI_CHECK(mapping != MAP_FAILED);
  close(descriptor);
  refusal_countdown = static_cast<std::atomic<int64_t>*>(mapping);
  limits.should_refuse = [](size_t /*size_bytes*/) { return --*refusal_countdown == 0; };
  limits.min_throwing_growth_bytes = INT32_MIN;
  LOG_WARNING("fault injection is armed", "refusal_countdown_file", path);
}

}  // namespace

int64_t ComputeDefaultCacheBytes(int worker_count) {
  return ComputeUsableMemoryBytes(worker_count) / kDefaultMemoryDivisor;
}

void EnforceMemoryLimits(NodeConfig& config) {
  if (config.role == NodeRole::kWorker) FitCacheToMemory(config);
  if (__sanitizer_install_malloc_and_free_hooks != nullptr) CountSanitizerAllocations();
  ConfigureAllocator();
  statm_descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  resident_limit_bytes = ReadResidentLimitBytes();
  const int64_t node_bytes = config.max_node_memory_bytes != 0
                                 ? config.max_node_memory_bytes
                                 : ComputeUsableMemoryBytes() / kDefaultMemoryDivisor;
  LOG_INFO("statement memory is limited", "max_statement_memory_bytes",
           config.max_statement_memory_bytes, "max_node_memory_bytes", node_bytes);
  MemoryLimits limits{.statement_bytes = config.max_statement_memory_bytes,
                      .node_bytes = node_bytes,
                      .get_counters = GetThreadCounters,
                      .check_process_memory = CheckProcessHeadroom};
  ArmRefusalsFromEnvironment(limits);
  SetMemoryLimits(limits);
}

}  // namespace kintsugi::cli
