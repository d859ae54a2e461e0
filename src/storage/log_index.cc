#include "storage/log_index.h"

#include <algorithm>

namespace kintsugi::storage {

void LogIndex::ApplyRecord(const RecordHeader& header, LogOffset offset) {
  if (header.type == RecordType::kRemove) {
    shards_.erase(header.shard_id);
    return;
  }
  auto [position, is_new] = shards_.try_emplace(header.shard_id);
  Shard& shard = position->second;
  if (header.type == RecordType::kAppend) {
    if (is_new) shard.base_lsn = header.lsn - 1;
    KINTSUGI_CHECK(header.lsn == shard.GetLastLsn() + 1);
    shard.entries.push_back({offset, header.epoch, header.payload_size_bytes});
  } else if (header.type == RecordType::kTruncate && !is_new && header.lsn > shard.base_lsn) {
    shard.entries.resize(std::min<size_t>(shard.entries.size(), header.lsn - shard.base_lsn));
    shard.trim_lsn = std::min(shard.trim_lsn, header.lsn);
  } else {
    shard = {.base_lsn = header.lsn, .base_epoch = header.epoch};
  }
}

void LogIndex::DropRecordsBefore(LogOffset offset) {
  for (auto& [shard_id, shard] : shards_) {
    while (!shard.entries.empty() && shard.entries.front().offset < offset) {
      ++shard.base_lsn;
      shard.base_epoch = shard.entries.front().epoch;
      shard.entries.pop_front();
    }
  }
}

const LogIndex::Shard* LogIndex::FindShard(ShardId shard_id) const {
  const auto position = shards_.find(shard_id);
  return position == shards_.end() ? nullptr : &position->second;
}

std::optional<LogRange> LogIndex::GetRange(ShardId shard_id) const {
  const Shard* shard = FindShard(shard_id);
  if (shard == nullptr) return std::nullopt;
  return LogRange{
      .first_lsn = shard->base_lsn + 1,
      .last_lsn = shard->GetLastLsn(),
      .last_epoch = shard->entries.empty() ? shard->base_epoch : shard->entries.back().epoch};
}

std::optional<Epoch> LogIndex::GetEpoch(ShardId shard_id, Lsn lsn) const {
  const Shard* shard = FindShard(shard_id);
  if (shard == nullptr || lsn < shard->base_lsn || lsn > shard->GetLastLsn()) return std::nullopt;
  if (lsn > shard->base_lsn) return shard->entries[lsn - shard->base_lsn - 1].epoch;
  if (shard->base_epoch == 0 && lsn != 0) return std::nullopt;
  return shard->base_epoch;
}

const LogIndex::Entry& LogIndex::GetEntry(ShardId shard_id, Lsn lsn) const {
  const Shard* shard = FindShard(shard_id);
  return shard->entries[lsn - shard->base_lsn - 1];
}

std::vector<ShardId> LogIndex::ListShards() const {
  std::vector<ShardId> shard_ids;
  shard_ids.reserve(shards_.size());
  for (const auto& [shard_id, shard] : shards_) shard_ids.push_back(shard_id);
  std::sort(shard_ids.begin(), shard_ids.end());
  return shard_ids;
}

void LogIndex::SetTrimLsn(ShardId shard_id, Lsn lsn) {
  const auto position = shards_.find(shard_id);
  if (position != shards_.end()) position->second.trim_lsn = lsn;
}

LogOffset LogIndex::Shard::GetFirstRequiredOffset() const {
  const Lsn trimmable_count = trim_lsn - std::min(trim_lsn, base_lsn);
  return trimmable_count < entries.size() ? entries[trimmable_count].offset : UINT64_MAX;
}

LogOffset LogIndex::FindFirstRequiredOffset() const {
  LogOffset offset = UINT64_MAX;
  for (const auto& [shard_id, shard] : shards_) {
    offset = std::min(offset, shard.GetFirstRequiredOffset());
  }
  return offset;
}

std::vector<ShardId> LogIndex::ListShardsRequiredBefore(LogOffset offset) const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, shard] : shards_) {
    if (shard.GetFirstRequiredOffset() < offset) shard_ids.push_back(shard_id);
  }
  std::sort(shard_ids.begin(), shard_ids.end());
  return shard_ids;
}

}  // namespace kintsugi::storage
