#include "storage/log/log_index.h"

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
    KINTSUGI_CHECK(header.payload_size_bytes <= kMaxLogPayloadBytes);
    if (shard.FindEpoch(header.lsn) != header.epoch) {
      shard.epoch_starts.emplace_back(header.lsn, header.epoch);
    }
    shard.entries.push_back({offset, header.payload_size_bytes});
    last_offset_ = offset;
  } else if (header.type == RecordType::kTruncate && !is_new && header.lsn > shard.base_lsn) {
    shard.entries.resize(std::min<size_t>(shard.entries.size(), header.lsn - shard.base_lsn));
    std::erase_if(shard.epoch_starts, [&](const auto& start) { return start.first > header.lsn; });
    shard.trim_lsn = std::min(shard.trim_lsn, header.lsn);
  } else {
    shard = {.base_lsn = header.lsn, .epoch_starts = {{header.lsn, header.epoch}}};
  }
  shard.last_offset = offset;
}

void LogIndex::DropRecordsBefore(LogOffset offset) {
  for (auto& [shard_id, shard] : shards_) {
    while (!shard.entries.empty() && UnpackOffset(shard.entries.front()) < offset) {
      ++shard.base_lsn;
      shard.entries.pop_front();
    }
    auto& starts = shard.epoch_starts;
    while (starts.size() > 1 && starts[1].first <= shard.base_lsn) starts.erase(starts.begin());
  }
}

const LogIndex::Shard* LogIndex::FindShard(ShardId shard_id) const {
  const auto position = shards_.find(shard_id);
  return position == shards_.end() ? nullptr : &position->second;
}

std::optional<LogRange> LogIndex::GetRange(ShardId shard_id) const {
  const Shard* shard = FindShard(shard_id);
  if (shard == nullptr) return std::nullopt;
  return LogRange{.first_lsn = shard->base_lsn + 1,
                  .last_lsn = shard->GetLastLsn(),
                  .last_epoch = shard->FindEpoch(shard->GetLastLsn())};
}

std::optional<Epoch> LogIndex::GetEpoch(ShardId shard_id, Lsn lsn) const {
  const Shard* shard = FindShard(shard_id);
  if (shard == nullptr || lsn < shard->base_lsn || lsn > shard->GetLastLsn()) return std::nullopt;
  const Epoch epoch = shard->FindEpoch(lsn);
  if (epoch == 0 && lsn == shard->base_lsn && lsn != 0) return std::nullopt;
  return epoch;
}

LogIndex::Entry LogIndex::GetEntry(ShardId shard_id, Lsn lsn) const {
  const Shard* shard = FindShard(shard_id);
  const PackedEntry entry = shard->entries[lsn - shard->base_lsn - 1];
  return {UnpackOffset(entry), shard->FindEpoch(lsn),
          static_cast<uint32_t>(entry.payload_size_bytes)};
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

Epoch LogIndex::Shard::FindEpoch(Lsn lsn) const {
  const auto start = std::find_if(epoch_starts.rbegin(), epoch_starts.rend(),
                                  [lsn](const auto& other) { return other.first <= lsn; });
  return start == epoch_starts.rend() ? Epoch() : start->second;
}

// The log is far smaller than the 4 TiB that the stored bits span.
LogOffset LogIndex::UnpackOffset(PackedEntry entry) const {
  constexpr uint64_t kMask = (uint64_t{1} << kOffsetBitCount) - 1;
  return last_offset_ - ((last_offset_ - entry.low_offset_bits) & kMask);
}

LogOffset LogIndex::GetFirstRequiredOffset(const Shard& shard) const {
  const Lsn trimmable_count = shard.trim_lsn - std::min(shard.trim_lsn, shard.base_lsn);
  return trimmable_count < shard.entries.size() ? UnpackOffset(shard.entries[trimmable_count])
                                                : UINT64_MAX;
}

LogOffset LogIndex::FindFirstRequiredOffset() const {
  LogOffset offset = UINT64_MAX;
  for (const auto& [shard_id, shard] : shards_) {
    offset = std::min(offset, GetFirstRequiredOffset(shard));
  }
  return offset;
}

std::vector<ShardId> LogIndex::ListShardsRequiredBefore(LogOffset offset) const {
  std::vector<std::pair<LogOffset, ShardId>> required_offsets;
  for (const auto& [shard_id, shard] : shards_) {
    const LogOffset required_offset = GetFirstRequiredOffset(shard);
    if (required_offset < offset) required_offsets.emplace_back(required_offset, shard_id);
  }
  std::ranges::sort(required_offsets);
  std::vector<ShardId> shard_ids;
  shard_ids.reserve(required_offsets.size());
  for (const auto& entry : required_offsets) shard_ids.push_back(entry.second);
  return shard_ids;
}

Lsn LogIndex::GetLastUnrequiredLsn(ShardId shard_id) const {
  const Shard& shard = *FindShard(shard_id);
  return std::clamp(shard.trim_lsn, shard.base_lsn, shard.GetLastLsn());
}

std::vector<ShardId> LogIndex::ListShardsUnchangedSince(LogOffset offset) const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, shard] : shards_) {
    if (shard.last_offset < offset) shard_ids.push_back(shard_id);
  }
  std::sort(shard_ids.begin(), shard_ids.end());
  return shard_ids;
}

std::optional<LogOffset> LogIndex::FindLastOffset(ShardId shard_id) const {
  const Shard* shard = FindShard(shard_id);
  return shard == nullptr ? std::nullopt : std::optional(shard->last_offset);
}

}  // namespace kintsugi::storage
