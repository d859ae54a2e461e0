#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "common/config.h"
#include "common/status.h"
#include "io/file_system.h"

namespace kintsugi::storage {

// The settings of the same names.
struct DiskLimits {
  static DiskLimits FromConfig(const NodeConfig& config);

  int64_t min_free_disk_bytes = 0;
  int64_t max_statement_temporary_bytes = INT64_MAX;
  int64_t max_node_temporary_bytes = 0;
};

// Divides the free space of a node's volume. With R = min_free_disk_bytes, each use stops at a
// level of free space, so that the less important cannot make the more important fail:
//
//   2 R    temporary files
//   R      writes that enlarge a shard
//   R / 2  a repair target's entries, while the log is oversized
//   R / 4  large writes that do not, such as deletes
//   R / 8  checkpoints, and small writes while the log cannot be trimmed
//   R / 16 spilled pages, such as those of a migration
//   R / 32 the entries of other workers' shards
//   0      the log
//
// Thread-safe. See journal/resource-limits.md.
class DiskBudget {
 public:
  // Below any real value, and far from an overflow.
  static constexpr int64_t kLogFullBytes = INT64_MIN / 2;

  // With a null `file_system` the volume is unlimited.
  DiskBudget(FileSystem* file_system, std::string directory, const DiskLimits& limits);

  // Measures the free space. Call it periodically; reservations call it too as they change.
  void Refresh();

  // What shards may still grow by, after all reservations. Negative if the volume is nearly full.
  int64_t GetAvailableBytes() const {
    return free_bytes_ - reserved_bytes_ - limits_.min_free_disk_bytes;
  }
  // The same for a leader of the worker's followers, after the `claimed_bytes` of other leaders:
  // kLogFullBytes if CheckLogSpace fails.
  int64_t GetReportedBytes(int64_t claimed_bytes = 0) const {
    return IsLogFull() ? kLogFullBytes : GetAvailableBytes() - claimed_bytes;
  }
  int64_t GetFreeBytes() const { return free_bytes_; }
  int64_t GetReservedBytes() const { return reserved_bytes_; }
  int64_t GetTemporaryBytes() const { return temporary_bytes_; }
  // Whether reserved pages should be written, and free pages returned, without delay.
  bool IsUnderPressure() const { return GetAvailableBytes() < 3 * reserved_bytes_; }

  // The most old pages and log that one snapshot or repair may retain: as much as it leaves free.
  uint64_t GetRetentionLimitBytes() const;
  // Notes by how much the log exceeds its retention, because shards still need its old records.
  void SetLogExcessBytes(int64_t size_bytes) { log_excess_bytes_ = size_bytes; }
  // Counts a new log entry until the next measurement, which a fast log would outrun.
  void NoteLogWrite(int64_t size_bytes);
  // Whether the log exceeds its retention by more than the space that it leaves free.
  bool IsLogOversized() const { return free_bytes_ < log_excess_bytes_; }
  // Whether writers must pause until the log has been trimmed, because the space that it leaves
  // would soon not hold the checkpoint that releases it.
  bool ShouldAwaitTrim() const;
  // False while no checkpoint can shorten the log.
  void set_may_await_trim(bool may_await_trim) { may_await_trim_ = may_await_trim; }

  // These fail with 53100.

  // For a follower's or a repair target's entries.
  Status CheckReceivedEntry(int64_t size_bytes, bool is_repair_target);
  // For a write of any size. `follower_bytes` is the GetReportedBytes() of the shard's follower.
  Status CheckLogSpace(int64_t follower_bytes) const;
  // `available_bytes` is a worker's GetAvailableBytes() after the write.
  Status CheckWrite(int64_t available_bytes, bool enlarges_shard) const;
  Status CheckTemporaryWrite(int64_t size_bytes);
  Status CheckSpillWrite(int64_t size_bytes);
  // The most that a checkpoint may write now.
  int64_t MeasureCheckpointLimitBytes();

 private:
  friend class DiskReservation;
  friend class TemporarySpaceAccount;

  bool IsLogFull() const;
  bool HasFreeBytes(int64_t size_bytes);
  void NoteChange(int64_t size_bytes);

  FileSystem* const file_system_;
  const std::string directory_;
  const DiskLimits limits_;
  std::atomic<int64_t> free_bytes_ = INT64_MAX / 2;
  std::atomic<int64_t> total_bytes_ = INT64_MAX / 2;
  std::atomic<int64_t> reserved_bytes_ = 0;
  std::atomic<int64_t> temporary_bytes_ = 0;
  std::atomic<int64_t> unmeasured_bytes_ = 0;
  std::atomic<int64_t> log_excess_bytes_ = 0;
  std::atomic<bool> may_await_trim_ = true;
};

// Space for pages that a checkpoint will have to write. It must not outlive its budget.
class DiskReservation {
 public:
  explicit DiskReservation(DiskBudget& budget) : budget_(budget) {}
  DiskReservation(const DiskReservation&) = delete;
  DiskReservation& operator=(const DiskReservation&) = delete;
  ~DiskReservation() { budget_.reserved_bytes_ -= size_bytes_; }

  // Cannot fail, because the pages may belong to a logged entry.
  void Resize(int64_t size_bytes);
  // The same without a measurement of the free space, so that an event loop may call it.
  void ResizeWithoutRefresh(int64_t size_bytes);

 private:
  DiskBudget& budget_;
  int64_t size_bytes_ = 0;
};

// The size of one statement's temporary files. Thread-safe. It must not outlive its budget.
class TemporarySpaceAccount {
 public:
  // Without `has_statement_limit`, only the node's limit applies.
  explicit TemporarySpaceAccount(DiskBudget& budget, bool has_statement_limit = true)
      : budget_(budget), has_statement_limit_(has_statement_limit) {}

  // Fails with 53400, and adds nothing, past a limit.
  Status Add(int64_t size_bytes);
  void Subtract(int64_t size_bytes);
  DiskBudget& budget() const { return budget_; }

 private:
  DiskBudget& budget_;
  const bool has_statement_limit_;
  std::atomic<int64_t> size_bytes_ = 0;
};

}  // namespace kintsugi::storage
