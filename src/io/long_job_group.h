#pragma once

#include <cstdint>

// The group ids of EventLoop::RunLongJob(). Their two highest bits choose how jobs get threads.
namespace kintsugi::long_job_group {

// Writes wait for the job, so it runs in a LongJobPool that no report uses.
inline constexpr uint64_t kWriteFlag = uint64_t{1} << 63;
// The job gets a thread however many are preempted. Something else must bound such groups.
inline constexpr uint64_t kUnlimitedFlag = uint64_t{1} << 62;
inline constexpr uint64_t kAllFlags = kWriteFlag | kUnlimitedFlag;

// A node's own work. All jobs of one kind share one statement's CPU time.
inline constexpr uint64_t kReplay = kAllFlags | 1;
inline constexpr uint64_t kCatchUp = kAllFlags | 2;
inline constexpr uint64_t kMigration = kAllFlags | 3;
inline constexpr uint64_t kSplitImport = kAllFlags | 4;
inline constexpr uint64_t kPageRecovery = kAllFlags | 5;
inline constexpr uint64_t kSplitRouting = kAllFlags | 6;
inline constexpr uint64_t kIndexBuild = kUnlimitedFlag | 1;
inline constexpr uint64_t kSplitCopy = kUnlimitedFlag | 2;
inline constexpr uint64_t kTreeScan = kUnlimitedFlag | 3;
inline constexpr uint64_t kDamageScan = kUnlimitedFlag | 4;

// Returns the group of a step of the statement `statement_id` that holds no shard's connection.
constexpr uint64_t MakeStatementId(uint64_t statement_id, bool serves_write) {
  return (statement_id & ~kAllFlags) | (serves_write ? kWriteFlag : 0);
}
// The same for a step that holds one. Each shard has at most one such job.
constexpr uint64_t MakeConnectionOwnerId(uint64_t statement_id) { return statement_id | kAllFlags; }

}  // namespace kintsugi::long_job_group
