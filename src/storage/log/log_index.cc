#include "storage/log/log_index.h"

#include <algorithm>
#include <utility>

namespace kintsugi::storage {

void LogIndex::ApplyRecord(const RecordHeader& header, LogOffset offset) {
  if (header.type == RecordType::kRemove) {
    shards_.erase(header.shard_id);
    return;
  }
  auto [position, is_new] = shards_.try_emplace(header.shard_id);
  Shard& shard = position->second;
  const bool repeats_last_lsn = header.type == RecordType::kTruncate &&
                                header.lsn == shard.GetLastLsn() &&
                                header.epoch == shard.FindEpoch(header.lsn);
  if (std::exchange(shard.precedes_gap, false) && !repeats_last_lsn) {
    shard = {};
    is_new = true;
  }
  if (header.type == RecordType::kAppend) {
    if (is_new) shard.base_lsn = header.lsn - 1;
    KINTSUGI_CHECK(header.lsn == shard.GetLastLsn() + 1);
    KINTSUGI_CHECK(header.payload_size_bytes <= kMaxLogPayloadBytes);
    const uint64_t high_offset_bits = offset >> kOffsetBitCount;
    if (shard.runs.empty() || shard.runs.back().epoch != header.epoch ||
        shard.runs.back().high_offset_bits != high_offset_bits) {
      shard.runs.push_back({header.lsn, header.epoch, high_offset_bits});
    }
    shard.entries.push_back({offset, header.payload_size_bytes});
  } else if (header.type == RecordType::kTruncate && !is_new && header.lsn > shard.base_lsn) {
    shard.entries.resize(std::min<size_t>(shard.entries.size(), header.lsn - shard.base_lsn));
    std::erase_if(shard.runs, [&](const EntryRun& run) { return run.first_lsn > header.lsn; });
    shard.trim_lsn = std::min(shard.trim_lsn, header.lsn);
  } else {
    shard = {.base_lsn = header.lsn, .runs = {{header.lsn, header.epoch}}};
  }
  shard.last_offset = offset;
  if (repeats_last_lsn) return;
  shard.last_change_offset = offset;
  shard.is_idle = false;
}

void LogIndex::DropRecords(LogOffset start_offset, LogOffset end_offset) {
  for (auto& [shard_id, shard] : shards_) {
    if (shard.last_change_offset < start_offset) continue;
    while (shard.GetOffset(shard.base_lsn + 1) < end_offset) {
      ++shard.base_lsn;
      shard.entries.pop_front();
    }
    auto& runs = shard.runs;
    while (runs.size() > 1 && runs[1].first_lsn <= shard.base_lsn) runs.erase(runs.begin());
  }
}

void LogIndex::NoteGap() {
  for (auto& [shard_id, shard] : shards_) shard.precedes_gap = true;
}

void LogIndex::DropUnconfirmedShards() {
  absl::erase_if(shards_, [](const auto& entry) { return entry.second.precedes_gap; });
}

LogOffset LogIndex::FindFirstOffset() const {
  LogOffset offset = UINT64_MAX;
  for (const auto& [shard_id, shard] : shards_) {
    offset = std::min(offset, shard.GetOffset(shard.base_lsn + 1));
  }
  return offset;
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
  return {shard->GetOffset(lsn), shard->FindEpoch(lsn),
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
  if (position == shards_.end()) return;
  if (std::exchange(position->second.trim_lsn, lsn) != lsn) position->second.is_idle = false;
}

void LogIndex::MarkIdle(ShardId shard_id) { shards_.at(shard_id).is_idle = true; }

const LogIndex::EntryRun* LogIndex::Shard::FindRun(Lsn lsn) const {
  const auto run = std::find_if(runs.rbegin(), runs.rend(),
                                [lsn](const EntryRun& other) { return other.first_lsn <= lsn; });
  return run == runs.rend() ? nullptr : &*run;
}

Epoch LogIndex::Shard::FindEpoch(Lsn lsn) const {
  const EntryRun* run = FindRun(lsn);
  return run == nullptr ? Epoch() : run->epoch;
}

LogOffset LogIndex::Shard::GetOffset(Lsn lsn) const {
  const uint64_t entry_index = lsn - base_lsn - 1;
  if (entry_index >= entries.size()) return UINT64_MAX;
  return (FindRun(lsn)->high_offset_bits << kOffsetBitCount) + entries[entry_index].low_offset_bits;
}

LogOffset LogIndex::Shard::GetFirstRequiredOffset() const {
  return trim_lsn < GetLastLsn() ? GetOffset(std::max(trim_lsn, base_lsn) + 1) : UINT64_MAX;
}

LogOffset LogIndex::FindFirstRequiredOffset() const {
  LogOffset offset = UINT64_MAX;
  for (const auto& [shard_id, shard] : shards_) {
    if (!shard.is_idle) offset = std::min(offset, shard.GetFirstRequiredOffset());
  }
  return offset;
}

std::vector<std::pair<LogOffset, LogOffset>> LogIndex::ListIdleRanges() const {
  std::vector<std::pair<LogOffset, LogOffset>> ranges;
  for (const auto& [shard_id, shard] : shards_) {
    if (shard.is_idle)
      ranges.emplace_back(shard.GetFirstRequiredOffset(), shard.last_change_offset);
  }
  return ranges;
}

std::vector<ShardId> LogIndex::ListShardsRequiredBefore(LogOffset offset) const {
  std::vector<std::pair<LogOffset, ShardId>> required_offsets;
  for (const auto& [shard_id, shard] : shards_) {
    const LogOffset required_offset = shard.GetFirstRequiredOffset();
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
