#pragma once

#include <cstddef>
#include <cstdint>
#include <new>

#include "common/status.h"

// The limits on the memory of statements. A statement uses what its threads allocate and do not
// free while its account is attached, in any library. See journal/resource-limits.md.
namespace kintsugi {

// The allocator's running totals for one thread.
struct AllocationCounters {
  const volatile uint64_t* allocated_bytes = nullptr;
  const volatile uint64_t* freed_bytes = nullptr;
};

struct MemoryLimits {
  int64_t statement_bytes = INT64_MAX;
  int64_t node_bytes = INT64_MAX;
  // Returns the counters of the calling thread. If it is null, only estimates count.
  AllocationCounters (*get_counters)() = nullptr;
  // For fault injection. If it returns true, a request for `size_bytes` exceeds the limit.
  bool (*should_refuse)(size_t size_bytes) = nullptr;
  // A small allocation throws only in a scope that has grown by this much, which spares the lazy
  // initialization of tables that are not exception-safe. Fault injection lowers it.
  int64_t min_throwing_growth_bytes = 4 << 20;
  // Implements CheckProcessMemory, which always succeeds if this is null.
  Status (*check_process_memory)(int64_t growth_bytes) = nullptr;
};

// Applies to the whole process. Call it before other threads use an account.
void SetMemoryLimits(const MemoryLimits& limits);
// max_node_memory_bytes, with its default resolved.
int64_t GetNodeMemoryLimitBytes();
// Fails with 53200 if `growth_bytes` more would bring the whole process close to what the machine,
// its cgroup or its rlimits allow. This also covers memory that nothing is charged for. It makes
// system calls.
Status CheckProcessMemory(int64_t growth_bytes);
// CheckProcessMemory for rows in transit between nodes. Few rows always pass.
Status CheckRowsInTransit(size_t size_bytes);
// What all accounts use beyond their first MiB, plus each NodeMemoryCharge.
int64_t GetStatementMemoryBytes();
// Whether that is over half of the node's limit, so that whatever can spill should do so.
bool IsStatementMemoryScarce();

// One statement's memory. Only one thread at a time may use it.
class MemoryAccount {
 public:
  // `limit_bytes` may lower the statement's limit.
  explicit MemoryAccount(int64_t limit_bytes = INT64_MAX) : limit_bytes_(limit_bytes) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount();

  // The account that was last attached to the calling thread, or null.
  static MemoryAccount* GetCurrent();
  // Takes `size_bytes` off the current account, if any, because another owner limits them.
  static void Exempt(int64_t size_bytes);

  // Attachments to a thread must nest. Detach does nothing if the account is not attached.
  void Attach();
  void Detach();

  // Returns whether the usage plus `size_bytes` is within the limits. Once false, always false.
  // Requires that the account is attached.
  bool Admit(size_t size_bytes = 0);
  // For an account that is never attached: sets its usage, and returns whether that is allowed.
  bool SetUsage(int64_t size_bytes);
  // For an allocation that the process could not make.
  void Fail(Status failure) { failure_ = std::move(failure); }
  // 53200 with the name of the limit, after either has returned false.
  const Status& failure() const { return failure_; }

 private:
  bool Reserve(int64_t size_bytes);

  const int64_t limit_bytes_;
  MemoryAccount* outer_account_ = nullptr;
  bool is_attached_ = false;
  // The usage. While attached, the thread's net allocation must be added to it.
  int64_t offset_bytes_ = 0;
  int64_t reserved_bytes_ = 0;
  Status failure_;
};

// Memory that sessions can multiply, but whose size has a limit of its own, such as a message or a
// copy of the catalog. It counts only toward the node's limit, and as at most half of that, so it
// is always granted on an idle node. Only one thread at a time may use it.
class NodeMemoryCharge {
 public:
  NodeMemoryCharge() = default;
  NodeMemoryCharge(const NodeMemoryCharge&) = delete;
  NodeMemoryCharge& operator=(const NodeMemoryCharge&) = delete;
  ~NodeMemoryCharge() { Release(); }

  // Fails with 53200, and then keeps the previous size. Shrinking always succeeds.
  Status Resize(size_t size_bytes);
  void Release();
  bool is_empty() const { return reserved_bytes_ == 0; }

 private:
  int64_t reserved_bytes_ = 0;
};

// The size of a cache that exists once for each shard or event loop. Together, those may hold half
// as much as the node's limit, besides it. Only one thread at a time may use it.
class CacheMemoryCharge {
 public:
  CacheMemoryCharge() = default;
  CacheMemoryCharge(const CacheMemoryCharge&) = delete;
  CacheMemoryCharge& operator=(const CacheMemoryCharge&) = delete;
  ~CacheMemoryCharge() { Resize(0); }

  // Whether a cache that has grown must evict.
  static bool IsLimitExceeded();

  void Resize(size_t size_bytes);
  size_t size_bytes() const { return size_bytes_; }

 private:
  size_t size_bytes_ = 0;
};

// The size of an immutable part of the metadata: a catalog, or a chunk of reference rows. Sessions
// share these, so the process counts them while they exist.
class MetadataMemoryCharge {
 public:
  explicit MetadataMemoryCharge(size_t size_bytes);
  MetadataMemoryCharge(const MetadataMemoryCharge&) = delete;
  MetadataMemoryCharge& operator=(const MetadataMemoryCharge&) = delete;
  ~MetadataMemoryCharge();

  static int64_t GetTotalBytes();

  int64_t size_bytes() const { return size_bytes_; }

 private:
  const int64_t size_bytes_;
};

// Thrown by operator new inside a ThrowingAllocationScope.
struct MemoryLimitError : std::bad_alloc {
  explicit MemoryLimitError(Status failure) : status(std::move(failure)) {}

  Status status;
};

// Chooses whether operator new throws MemoryLimitError once the current account is past a limit.
// With `may_throw`, the code inside must be exception-safe, and must not be called back from C.
class ThrowingAllocationScope {
 public:
  explicit ThrowingAllocationScope(bool may_throw = true);
  ThrowingAllocationScope(const ThrowingAllocationScope&) = delete;
  ThrowingAllocationScope& operator=(const ThrowingAllocationScope&) = delete;
  ~ThrowingAllocationScope();

  // Whether the calling thread is in any scope, even one that never throws.
  static bool IsActive();
  static bool MayThrow();

 private:
  int64_t outer_threshold_bytes_;
};

// For operator new.
void CheckAllocation(size_t size_bytes);
// For operator new, after a real failure. Throws MemoryLimitError where that is allowed.
void CheckFailedAllocation(size_t size_bytes);
// Returns 53200 for a real failure, with which the current account, if any, fails too.
Status ReportFailedAllocation(size_t size_bytes);
// Like reserve(), but a real failure is reported.
Status ReserveCapacity(std::string& buffer, size_t capacity);
// Returns the failure of the current account, if any, unless it admits `size_bytes`.
Status AdmitMemory(size_t size_bytes);

// Runs the exception-safe `body`, which returns a Status or Result, as a statement of its own.
template <typename Body>
auto RunWithMemoryLimit(Body&& body) -> decltype(body()) {
  MemoryAccount account;
  account.Attach();
  try {
    const ThrowingAllocationScope scope;
    return body();
  } catch (const MemoryLimitError& error) {
    return error.status;
  }
}

}  // namespace kintsugi
