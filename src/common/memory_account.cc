#include "common/memory_account.h"

#include <algorithm>
#include <atomic>
#include <exception>

namespace kintsugi {
namespace {

// Reservations are rounded down to this size, so a small statement never touches the shared total.
constexpr int64_t kReservationUnitBytes = 1 << 20;
constexpr size_t kChargeUnitBytes = 256 << 10;
// A statement above this share of the node's limit must leave as much for the others.
constexpr int64_t kLargeStatementDivisor = 8;
// See MemoryLimits::min_throwing_growth_bytes for smaller ones.
constexpr size_t kMinThrowingAllocationBytes = 256 << 10;
constexpr int64_t kOutsideScope = INT64_MAX;
constexpr int64_t kNeverThrow = kOutsideScope - 1;

constexpr uint64_t kZeroBytes = 0;

struct ThreadState {
  int64_t GetNetBytes() const {
    return static_cast<int64_t>(*counters.allocated_bytes - *counters.freed_bytes);
  }

  AllocationCounters counters;
  MemoryAccount* account = nullptr;
  // The net allocation above which small allocations may throw.
  int64_t throw_threshold_bytes = kOutsideScope;
};

constinit MemoryLimits process_limits;
constinit std::atomic<int64_t> total_reserved_bytes = 0;
constinit std::atomic<int64_t> total_cache_bytes = 0;
constinit std::atomic<int64_t> total_metadata_bytes = 0;
constinit thread_local ThreadState thread_state;

// With `leaves_share`, the last share of the node's limit stays free for small statements.
Status ReserveNodeMemory(int64_t growth_bytes, bool leaves_share) {
  if (growth_bytes > 0) RETURN_IF_ERROR(CheckProcessMemory(growth_bytes));
  const int64_t share_bytes = process_limits.node_bytes / kLargeStatementDivisor;
  const int64_t limit_bytes = process_limits.node_bytes - (leaves_share ? share_bytes : 0);
  int64_t total_bytes = total_reserved_bytes;
  do {
    if (growth_bytes > 0 && total_bytes + growth_bytes > limit_bytes) {
      return MakeError(sqlstate::kOutOfMemory,
                       "out of memory: the node's statements exceed max_node_memory_bytes ({})",
                       process_limits.node_bytes);
    }
  } while (!total_reserved_bytes.compare_exchange_weak(total_bytes, total_bytes + growth_bytes));
  return {};
}

}  // namespace

void SetMemoryLimits(const MemoryLimits& limits) {
  process_limits = limits;
  thread_state.counters = {};
}

int64_t GetNodeMemoryLimitBytes() { return process_limits.node_bytes; }

Status CheckProcessMemory(int64_t growth_bytes) {
  const auto check = process_limits.check_process_memory;
  return check != nullptr ? check(growth_bytes) : Status();
}

Status CheckRowsInTransit(size_t size_bytes) {
  constexpr size_t kMinCheckedBytes = 64 << 10;
  return size_bytes < kMinCheckedBytes ? Status()
                                       : CheckProcessMemory(static_cast<int64_t>(size_bytes));
}

int64_t GetStatementMemoryBytes() { return total_reserved_bytes; }

bool IsStatementMemoryScarce() { return total_reserved_bytes > process_limits.node_bytes / 2; }

MemoryAccount::~MemoryAccount() {
  Detach();
  if (reserved_bytes_ != 0) total_reserved_bytes -= reserved_bytes_;
}

MemoryAccount* MemoryAccount::GetCurrent() { return thread_state.account; }

void MemoryAccount::Exempt(int64_t size_bytes) {
  if (thread_state.account != nullptr) thread_state.account->offset_bytes_ -= size_bytes;
}

void MemoryAccount::Attach() {
  KINTSUGI_CHECK(!is_attached_);
  if (thread_state.counters.allocated_bytes == nullptr) {
    thread_state.counters = process_limits.get_counters != nullptr
                                ? process_limits.get_counters()
                                : AllocationCounters{&kZeroBytes, &kZeroBytes};
  }
  is_attached_ = true;
  outer_account_ = std::exchange(thread_state.account, this);
  offset_bytes_ -= thread_state.GetNetBytes();
}

void MemoryAccount::Detach() {
  if (!std::exchange(is_attached_, false)) return;
  KINTSUGI_CHECK(thread_state.account == this);
  thread_state.account = outer_account_;
  offset_bytes_ = std::max<int64_t>(offset_bytes_ + thread_state.GetNetBytes(), 0);
  if (offset_bytes_ < reserved_bytes_) SetUsage(offset_bytes_);
}

bool MemoryAccount::Admit(size_t size_bytes) {
  if (!failure_.ok()) return false;
  if (process_limits.should_refuse != nullptr && process_limits.should_refuse(size_bytes)) {
    failure_ = MakeError(sqlstate::kOutOfMemory, "out of memory: injected failure");
    return false;
  }
  const int64_t used_bytes = std::max<int64_t>(offset_bytes_ + thread_state.GetNetBytes(), 0) +
                             static_cast<int64_t>(std::min<size_t>(size_bytes, INT64_MAX / 4));
  return SetUsage(used_bytes);
}

bool MemoryAccount::SetUsage(int64_t size_bytes) {
  const int64_t needed_bytes = size_bytes / kReservationUnitBytes * kReservationUnitBytes;
  return needed_bytes == reserved_bytes_ || Reserve(needed_bytes);
}

bool MemoryAccount::Reserve(int64_t size_bytes) {
  if (size_bytes > std::min(limit_bytes_, process_limits.statement_bytes)) {
    failure_ = MakeError(sqlstate::kOutOfMemory,
                         "out of memory: the statement exceeds max_statement_memory_bytes ({})",
                         process_limits.statement_bytes);
    return false;
  }
  const bool is_large = size_bytes > process_limits.node_bytes / kLargeStatementDivisor;
  if (Status status = ReserveNodeMemory(size_bytes - reserved_bytes_, is_large); !status.ok()) {
    failure_ = std::move(status);
    return false;
  }
  reserved_bytes_ = size_bytes;
  return true;
}

Status NodeMemoryCharge::Resize(size_t size_bytes) {
  const int64_t needed_bytes =
      std::min(static_cast<int64_t>(size_bytes / kChargeUnitBytes * kChargeUnitBytes),
               process_limits.node_bytes / 2);
  if (needed_bytes == reserved_bytes_) return {};
  RETURN_IF_ERROR(ReserveNodeMemory(needed_bytes - reserved_bytes_, /*leaves_share=*/true));
  reserved_bytes_ = needed_bytes;
  return {};
}

void NodeMemoryCharge::Release() {
  if (reserved_bytes_ != 0) total_reserved_bytes -= std::exchange(reserved_bytes_, 0);
}

bool CacheMemoryCharge::IsLimitExceeded() {
  return total_cache_bytes > process_limits.node_bytes / 2;
}

void CacheMemoryCharge::Resize(size_t size_bytes) {
  total_cache_bytes += static_cast<int64_t>(size_bytes) - static_cast<int64_t>(size_bytes_);
  size_bytes_ = size_bytes;
}

MetadataMemoryCharge::MetadataMemoryCharge(size_t size_bytes)
    : size_bytes_(static_cast<int64_t>(size_bytes)) {
  total_metadata_bytes += size_bytes_;
}

MetadataMemoryCharge::~MetadataMemoryCharge() { total_metadata_bytes -= size_bytes_; }

int64_t MetadataMemoryCharge::GetTotalBytes() { return total_metadata_bytes; }

ThrowingAllocationScope::ThrowingAllocationScope(bool may_throw)
    : outer_threshold_bytes_(thread_state.throw_threshold_bytes) {
  thread_state.throw_threshold_bytes =
      may_throw && thread_state.account != nullptr
          ? thread_state.GetNetBytes() + process_limits.min_throwing_growth_bytes
          : kNeverThrow;
}

ThrowingAllocationScope::~ThrowingAllocationScope() {
  thread_state.throw_threshold_bytes = outer_threshold_bytes_;
}

bool ThrowingAllocationScope::IsActive() {
  return thread_state.throw_threshold_bytes != kOutsideScope;
}

bool ThrowingAllocationScope::MayThrow() {
  return thread_state.throw_threshold_bytes < kNeverThrow && std::uncaught_exceptions() == 0;
}

void CheckAllocation(size_t size_bytes) {
  const ThreadState& state = thread_state;
  if (state.throw_threshold_bytes >= kNeverThrow) return;
  if (size_bytes < kMinThrowingAllocationBytes && state.GetNetBytes() < state.throw_threshold_bytes)
    return;
  // Building the error allocates too.
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  if (state.account->Admit(size_bytes) || std::uncaught_exceptions() != 0) return;
  throw MemoryLimitError(state.account->failure());
}

void CheckFailedAllocation(size_t size_bytes) {
  if (ThrowingAllocationScope::MayThrow())
    throw MemoryLimitError(ReportFailedAllocation(size_bytes));
}

Status ReportFailedAllocation(size_t size_bytes) {
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  Status failure = MakeError(sqlstate::kOutOfMemory,
                             "out of memory: the node cannot allocate {} bytes", size_bytes);
  if (thread_state.account != nullptr) thread_state.account->Fail(failure);
  return failure;
}

Status ReserveCapacity(std::string& buffer, size_t capacity) {
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  try {
    buffer.reserve(capacity);
    return {};
  } catch (const std::bad_alloc&) {
    return ReportFailedAllocation(capacity);
  }
}

Status AdmitMemory(size_t size_bytes) {
  MemoryAccount* account = thread_state.account;
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  return account == nullptr || account->Admit(size_bytes) ? Status() : account->failure();
}

}  // namespace kintsugi
