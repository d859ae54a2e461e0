#include "replication/replay_prefetcher.h"

#include <algorithm>
#include <vector>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "rpc/peer.pb.h"

namespace kintsugi::replication {
namespace {

const ShrinkableLimit<size_t> kMinGroupSize("replay.min_prefetch_group_size", 4, 1);
// Prefetching doubles the CPU time of a replay, so it is only for one that has fallen behind.
const ShrinkableLimit<size_t> kMinBacklogCount("replay.min_prefetch_backlog_count", 64, 1);
constexpr size_t kMaxGroupSize = 32;
// Trying an entry costs far less than waiting for half a read.
constexpr size_t kMaxEntriesPerRead = 2;
constexpr int kMaxRoundCount = 8;
constexpr size_t kMaxEntryBytes = 16 << 10;

std::vector<rpc::LoggedStatement> CollectShortWrites(std::span<const storage::LogRecord> records) {
  std::vector<rpc::LoggedStatement> writes;
  rpc::LogEntry entry;
  for (const storage::LogRecord& record : records) {
    if (record.payload.size() > kMaxEntryBytes || !entry.ParseFromString(record.payload)) break;
    if (entry.kind() == rpc::LogEntry::SCHEMA_CHANGE) break;
    if (entry.kind() != rpc::LogEntry::WRITE) continue;
    for (rpc::LoggedStatement& logged : *entry.mutable_statements()) {
      // Only these have a bounded cost on any data.
      const bool is_replay_safe = logged.has_resolved() || logged.statement().is_replay_safe();
      if (is_replay_safe && !logged.is_long() && logged.effect_digest() != 0) {
        writes.push_back(std::move(logged));
      }
    }
  }
  return writes;
}

}  // namespace

ReplayPrefetcher::ReplayPrefetcher(storage::ShardFile& file)
    : file_(file),
      group_size_(kMinGroupSize),
      remaining_count_(group_size_),
      start_read_count_(storage::GetThreadDiskReads().operation_count) {}

Status ReplayPrefetcher::PrepareNextRecord(std::span<const storage::LogRecord> records) {
  if (remaining_count_ == 0) {
    const int64_t read_count = storage::GetThreadDiskReads().operation_count;
    const size_t group_read_count = read_count - std::exchange(start_read_count_, read_count);
    const bool is_cold = group_read_count * kMaxEntriesPerRead >= group_size_;
    remaining_count_ = group_size_ = is_cold ? kMaxGroupSize : kMinGroupSize;
    if (is_cold && records.size() >= kMinBacklogCount) {
      RETURN_IF_ERROR(PrefetchGroup(records.first(std::min(records.size(), group_size_))));
    }
  }
  --remaining_count_;
  return {};
}

Status ReplayPrefetcher::PrefetchGroup(std::span<const storage::LogRecord> records) {
  storage::Database& database = file_.database();
  std::vector<rpc::LoggedStatement> writes = CollectShortWrites(records);
  for (int round = 0; round < kMaxRoundCount && writes.size() > 1; ++round) {
    KINTSUGI_PROBE("replay.prefetch_round");
    std::vector<uint32_t> page_numbers;
    RETURN_IF_ERROR(database.PushSavepoint());
    for (rpc::LoggedStatement& write : std::exchange(writes, {})) {
      const storage::ExecuteResult result =
          database.Replay(write, {.avoids_disk_reads = true, .random_salt = file_.shard_id()});
      // Other errors are expected, because earlier writes may be missing.
      if (result.outcome == storage::ExecuteOutcome::kStorageFault ||
          result.is_transaction_rolled_back) {
        return result.status;
      }
      if (result.outcome != storage::ExecuteOutcome::kPageNotInMemory) continue;
      page_numbers.push_back(result.missing_page_number);
      writes.push_back(std::move(write));
    }
    RETURN_IF_ERROR(database.RollBackSavepoint());
    for (const uint32_t page_number : page_numbers) file_.StartPrefetch(page_number);
    for (const uint32_t page_number : page_numbers) file_.FinishPrefetch(page_number);
  }
  return {};
}

}  // namespace kintsugi::replication
