#include "storage/pages/disk_budget.h"

#include <algorithm>
#include <cstdlib>

namespace kintsugi::storage {
namespace {

constexpr int64_t kMaxUnmeasuredBytes = 2 << 20;
// Short multi-shard reads must succeed on a full disk too.
constexpr int64_t kMinRetentionLimitBytes = 16 << 20;
// A volume that is far below a large min_free_disk_bytes must still be able to recover.
constexpr int64_t kMaxRecoveryReserveBytes = 1 << 30;
// A trim frees whole segments.
constexpr int64_t kMinAwaitedExcessBytes = 1 << 20;

int64_t GetRecoveryReserveBytes(const DiskLimits& limits) {
  return std::min(limits.min_free_disk_bytes, kMaxRecoveryReserveBytes);
}

}  // namespace

DiskLimits DiskLimits::FromConfig(const NodeConfig& config) {
  return {config.min_free_disk_bytes, config.max_statement_temporary_bytes,
          config.max_node_temporary_bytes};
}

DiskBudget::DiskBudget(FileSystem* file_system, std::string directory, const DiskLimits& limits)
    : file_system_(file_system), directory_(std::move(directory)), limits_(limits) {
  Refresh();
}

void DiskBudget::Refresh() {
  if (file_system_ == nullptr) return;
  unmeasured_bytes_ = 0;
  if (const Result<DiskSpace> space = file_system_->GetDiskSpace(directory_); space.ok()) {
    free_bytes_ = static_cast<int64_t>(space->free_bytes);
    total_bytes_ = static_cast<int64_t>(space->total_bytes);
  }
}

uint64_t DiskBudget::GetRetentionLimitBytes() const {
  return std::max<int64_t>(free_bytes_, kMinRetentionLimitBytes);
}

bool DiskBudget::IsLogFull() const {
  return IsLogOversized() && free_bytes_ < GetRecoveryReserveBytes(limits_) / 8;
}

bool DiskBudget::ShouldAwaitTrim() const {
  const int64_t excess_bytes = log_excess_bytes_;
  // Uncommitted pages have no reservation yet. Each page may need space in the redo file, and for a
  // snapshot's old version.
  return may_await_trim_ && excess_bytes > kMinAwaitedExcessBytes &&
         free_bytes_ < excess_bytes + 2 * std::max<int64_t>(reserved_bytes_, excess_bytes);
}

void DiskBudget::NoteLogWrite(int64_t size_bytes) {
  log_excess_bytes_ += size_bytes;
  // The event loop measures only a volume that is nearly full.
  if (GetAvailableBytes() < log_excess_bytes_) NoteChange(size_bytes);
}

Status DiskBudget::CheckReceivedEntry(int64_t size_bytes, bool is_repair_target) {
  // A target leaves room for the checkpoint that releases its entries.
  const int64_t divisor = is_repair_target && IsLogOversized() ? 2 : 32;
  if (HasFreeBytes(size_bytes + GetRecoveryReserveBytes(limits_) / divisor)) return {};
  return MakeError(
      sqlstate::kDiskFull,
      "disk is full: a log entry would leave less than 1/{} of min_free_disk_bytes ({})", divisor,
      limits_.min_free_disk_bytes);
}

bool DiskBudget::HasFreeBytes(int64_t size_bytes) {
  if (free_bytes_ - kMaxUnmeasuredBytes < size_bytes) Refresh();
  return free_bytes_ >= size_bytes;
}

Status DiskBudget::CheckLogSpace(int64_t follower_bytes) const {
  const bool is_follower_full = follower_bytes == kLogFullBytes;
  if (!is_follower_full && !IsLogFull()) return {};
  return Error{
      .sqlstate = std::string(sqlstate::kDiskFull),
      .message = fmt::format("disk is nearly full: the log of the shard's {} cannot "
                             "be trimmed, and is using up min_free_disk_bytes ({})",
                             is_follower_full ? "follower" : "leader", limits_.min_free_disk_bytes),
      .hint = "Drop a table, or add disk space."};
}

Status DiskBudget::CheckWrite(int64_t available_bytes, bool enlarges_shard) const {
  const int64_t kept_bytes =
      enlarges_shard ? limits_.min_free_disk_bytes : GetRecoveryReserveBytes(limits_) / 4;
  if (available_bytes >= kept_bytes - limits_.min_free_disk_bytes) return {};
  return Error{.sqlstate = std::string(sqlstate::kDiskFull),
               .message = fmt::format("disk is nearly full: the write would leave a worker of the "
                                      "shard less than min_free_disk_bytes ({})",
                                      limits_.min_free_disk_bytes),
               .hint = enlarges_shard ? "Delete rows, drop a table, or add disk space."
                                      : "Change fewer rows in each transaction."};
}

Status DiskBudget::CheckTemporaryWrite(int64_t size_bytes) {
  NoteChange(size_bytes);
  const auto fits = [&] { return GetAvailableBytes() - size_bytes >= limits_.min_free_disk_bytes; };
  if (!fits()) Refresh();
  if (fits()) return {};
  return MakeError(sqlstate::kDiskFull,
                   "disk is nearly full: the statement's temporary files would leave less than "
                   "twice min_free_disk_bytes ({})",
                   limits_.min_free_disk_bytes);
}

Status DiskBudget::CheckSpillWrite(int64_t size_bytes) {
  NoteChange(size_bytes);
  if (HasFreeBytes(size_bytes + GetRecoveryReserveBytes(limits_) / 16)) return {};
  return MakeError(sqlstate::kDiskFull,
                   "disk is full: the last sixteenth of min_free_disk_bytes ({}) is for the log",
                   limits_.min_free_disk_bytes);
}

int64_t DiskBudget::MeasureCheckpointLimitBytes() {
  Refresh();
  return std::max(free_bytes_ - GetRecoveryReserveBytes(limits_) / 8, free_bytes_ / 4);
}

void DiskBudget::NoteChange(int64_t size_bytes) {
  if ((unmeasured_bytes_ += std::abs(size_bytes)) >= kMaxUnmeasuredBytes) Refresh();
}

void DiskReservation::Resize(int64_t size_bytes) {
  const int64_t growth_bytes = size_bytes - std::exchange(size_bytes_, size_bytes);
  if (growth_bytes == 0) return;
  // Pages that were written must show in the free space before they leave the reservation.
  budget_.NoteChange(growth_bytes);
  budget_.reserved_bytes_ += growth_bytes;
}

void DiskReservation::ResizeWithoutRefresh(int64_t size_bytes) {
  budget_.reserved_bytes_ += size_bytes - std::exchange(size_bytes_, size_bytes);
}

Status TemporarySpaceAccount::Add(int64_t size_bytes) {
  const DiskLimits& limits = budget_.limits_;
  const int64_t statement_limit_bytes = limits.max_statement_temporary_bytes != 0
                                            ? limits.max_statement_temporary_bytes
                                            : budget_.total_bytes_ / 2;
  const bool exceeds_statement_limit =
      (size_bytes_ += size_bytes) > statement_limit_bytes && has_statement_limit_;
  const bool exceeds_node_limit =
      (budget_.temporary_bytes_ += size_bytes) > limits.max_node_temporary_bytes &&
      limits.max_node_temporary_bytes != 0;
  if (!exceeds_statement_limit && !exceeds_node_limit) return {};
  Subtract(size_bytes);
  if (exceeds_statement_limit) {
    return MakeError(sqlstate::kConfigurationLimitExceeded,
                     "the statement's temporary files exceed max_statement_temporary_bytes ({})",
                     statement_limit_bytes);
  }
  return MakeError(sqlstate::kConfigurationLimitExceeded,
                   "the node's temporary files exceed max_node_temporary_bytes ({})",
                   limits.max_node_temporary_bytes);
}

void TemporarySpaceAccount::Subtract(int64_t size_bytes) {
  KINTSUGI_CHECK(size_bytes_.fetch_sub(size_bytes) >= size_bytes);
  budget_.temporary_bytes_ -= size_bytes;
}

}  // namespace kintsugi::storage
