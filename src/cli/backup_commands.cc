#include "cli/backup_commands.h"

#include <algorithm>
#include <chrono>

#include "backup/metadata_history.h"
#include "backup/verification.h"
#include "types/io.h"

namespace kintsugi::cli {

using backup::FormatTime;

constexpr int64_t kMaxUsualLagUs = 5'000'000;

Status ListBackups(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto archive, backup::Archive::Open(GetPosixFileSystem(), directory));
  ASSIGN_OR_RETURN(const auto history, backup::MetadataHistory::Load(archive));
  fmt::print("{:<12} {:<30} {}\n", "backup_id", "started_at", "completed_at");
  for (const backup::MetadataHistory::Backup& entry : history.backups()) {
    fmt::print("{:<12} {:<30} {}\n", entry.id,
               entry.started_at_us == 0 ? "unknown" : FormatTime(entry.started_at_us),
               entry.completed_at_us == 0 ? "incomplete" : FormatTime(entry.completed_at_us));
  }
  RETURN_IF_ERROR(history.FindRestorePoint(std::nullopt).status());
  fmt::print("Restorable {}.\n", history.DescribeCoverage());
  if (const std::vector<int64_t> gaps_us = history.ListMetadataGapsUs(); !gaps_us.empty()) {
    fmt::print(
        "Excepted are {} intervals of up to {} ms without metadata. A restore names their ends.\n",
        gaps_us.size(), std::ranges::max(gaps_us) / 1000);
  }
  if (const int64_t time_us = history.GetLegacyEndTimeUs(); time_us != 0) {
    fmt::print("Version 0.4 recorded no gaps until {}. Check such a time with verify --time.\n",
               FormatTime(time_us));
  }
  const int64_t end_time_us = history.GetTimeUs(UINT64_MAX);
  if (end_time_us - history.GetTimeUs(history.restorable_index()) > kMaxUsualLagUs) {
    fmt::print("Some shards may reach {}. A restore to such a time names the others.\n",
               FormatTime(end_time_us));
  }
  return {};
}

Status VerifyBackups(const std::string& directory, const std::string& time) {
  std::optional<int64_t> time_us;
  if (!time.empty()) {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    const types::EvaluationContext context{
        .transaction_timestamp = types::ConvertUnixToTimestamp(now / std::chrono::microseconds(1))};
    ASSIGN_OR_RETURN(const types::Value value,
                     types::ParseText(types::oid::kTimestamptz, time, context));
    time_us = backup::ConvertToUnixTime(value.integer());
  }
  ASSIGN_OR_RETURN(const auto archive, backup::Archive::Open(GetPosixFileSystem(), directory));
  ASSIGN_OR_RETURN(const backup::Verification result, backup::VerifyArchive(archive, time_us));
  fmt::print("{} files of {} bytes are intact. All {} shards can be restored to {}.\n",
             result.file_count, result.size_bytes, result.shard_count, FormatTime(result.time_us));
  if (!result.clock_warning.empty()) fmt::print("Warning: {}.\n", result.clock_warning);
  return {};
}

}  // namespace kintsugi::cli
