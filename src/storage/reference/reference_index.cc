#include "storage/reference/reference_index.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <numeric>

#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

// Each version of the table copies them.
const ShrinkableLimit<size_t> kMaxAdditionCount("reference_index.max_addition_count", 8192, 2);
constexpr uint64_t kBuildWorkPerRow = 2;
// Two entries and up to two bucket offsets.
constexpr uint64_t kBuildBytesPerRow = 2 * (sizeof(ReferenceIndex::Entry) + sizeof(uint32_t));
constexpr int64_t kOverheadBytes = 1024;

// May return false for equal keys.
bool HaveEqualPrefix(const RowView& left, const RowView& right, size_t value_count) {
  types::RowReader reader(left.values);
  return reader.SkipValues(value_count) && right.values.starts_with(left.values.substr(
                                               0, left.values.size() - reader.remaining().size()));
}

}  // namespace

uint64_t ReferenceIndex::Candidates::TakeRowId() {
  const uint64_t row_id = std::min(bucket.empty() ? UINT64_MAX : bucket[0].second,
                                   additions.empty() ? UINT64_MAX : additions[0].second);
  if (!bucket.empty() && bucket[0].second == row_id) {
    SkipOtherHashes(std::exchange(bucket, bucket.subspan(1))[0].first);
  }
  if (!additions.empty() && additions[0].second == row_id) additions = additions.subspan(1);
  return row_id;
}

void ReferenceIndex::Candidates::SkipOtherHashes(uint64_t key_hash) {
  while (!bucket.empty() && bucket[0].first != key_hash) bucket = bucket.subspan(1);
}

ReferenceIndex::ReferenceIndex(ColumnIndexes columns, RowChunks chunks, uint64_t row_count) {
  base_->columns = std::move(columns);
  base_->chunks = std::move(chunks);
  base_->row_count = row_count;
}

// A counting sort by bucket, which keeps the order of the rows.
std::shared_ptr<const ReferenceIndex::Buckets> ReferenceIndex::Base::Build() {
  auto result = std::make_shared<Buckets>();
  auto& [bucket_mask, bucket_offsets, entries] = *result;
  bucket_mask = std::bit_ceil(row_count) - 1;
  std::vector<Entry> unsorted_entries;
  unsorted_entries.reserve(row_count);
  bucket_offsets.assign(bucket_mask + 3, 0);
  entries.resize(row_count);
  for (const auto& chunk : std::exchange(chunks, {})) {
    for (const RowView& row : chunk->rows)
      unsorted_entries.emplace_back(HashRowKey(row, columns), row.row_id);
  }
  for (const Entry& entry : unsorted_entries) ++bucket_offsets[(entry.first & bucket_mask) + 2];
  std::partial_sum(bucket_offsets.begin(), bucket_offsets.end(), bucket_offsets.begin());
  for (const Entry& entry : unsorted_entries) {
    entries[bucket_offsets[(entry.first & bucket_mask) + 1]++] = entry;
  }
  return result;
}

bool ReferenceIndex::AddToCache(int64_t size_bytes) const {
  struct Cache {
    std::mutex mutex;
    std::deque<std::pair<std::weak_ptr<Base>, int64_t>> entries;  // Oldest first, with their sizes.
  };
  static Cache& cache = *new Cache();
  const std::lock_guard lock(cache.mutex);
  std::erase_if(cache.entries, [](const auto& entry) { return entry.first.expired(); });
  int64_t total_bytes = size_bytes;
  for (const auto& entry : cache.entries) total_bytes += entry.second;
  bool has_evicted = false;
  while (total_bytes > GetNodeMemoryLimitBytes() / 2 && !cache.entries.empty()) {
    if (const std::shared_ptr<Base> base = cache.entries.front().first.lock()) {
      const std::lock_guard base_lock(base->mutex);
      base->is_evicted = has_evicted = true;
      base->buckets = nullptr;
    }
    total_bytes -= cache.entries.front().second;
    cache.entries.pop_front();
  }
  cache.entries.emplace_back(base_, size_bytes);
  return has_evicted;
}

Result<std::shared_ptr<const ReferenceIndex::Buckets>> ReferenceIndex::GetBuckets() const {
  if (!base_->is_built) RETURN_IF_ERROR(AdmitWork(base_->row_count * kBuildWorkPerRow));
  std::unique_lock lock(base_->mutex);
  if (base_->is_built) return base_->buckets;
  NodeMemoryCharge build_memory;
  // Work without an account has no memory limit, and must not fail.
  if (MemoryAccount::GetCurrent() != nullptr) {
    RETURN_IF_ERROR(AdmitMemory(0));  // For the indexes that the statement has pinned so far.
    RETURN_IF_ERROR(build_memory.Resize(base_->row_count * kBuildBytesPerRow));
  }
  std::shared_ptr<const Buckets> buckets = base_->buckets = base_->Build();
  base_->is_built = true;
  lock.unlock();
  const auto size_bytes = static_cast<int64_t>(std::span(buckets->entries).size_bytes() +
                                               std::span(buckets->offsets).size_bytes());
  // After an eviction, the statement is charged for the growth: a pinned index is not freed.
  if (!AddToCache(size_bytes + kOverheadBytes)) MemoryAccount::Exempt(size_bytes);
  return buckets;
}

ReferenceIndex::Candidates ReferenceIndex::FindCandidates(const Buckets& buckets,
                                                          uint64_t key_hash) const {
  const uint32_t* offsets = &buckets.offsets[key_hash & buckets.mask];
  Candidates candidates{
      std::span(buckets.entries).subspan(offsets[0], offsets[1] - offsets[0]),
      {std::lower_bound(additions_.begin(), additions_.end(), Entry(key_hash, 0)),
       std::upper_bound(additions_.begin(), additions_.end(), Entry(key_hash, UINT64_MAX))}};
  candidates.SkipOtherHashes(key_hash);
  return candidates;
}

void ReferenceIndex::NoteChangedRow(const RowView* old_row, const RowView& new_row) {
  if (additions_.size() > kMaxAdditionCount) return;
  if (old_row != nullptr && HaveEqualPrefix(new_row, *old_row, columns().back() + 1)) return;
  const uint64_t key_hash = HashRowKey(new_row, columns());
  if (old_row == nullptr || HashRowKey(*old_row, columns()) != key_hash) {
    additions_.emplace_back(key_hash, new_row.row_id);
  }
}

bool ReferenceIndex::FinishChanges(size_t* total_addition_count) {
  if (*total_addition_count + additions_.size() > kMaxAdditionCount) return false;
  std::ranges::sort(additions_);
  additions_.erase(std::unique(additions_.begin(), additions_.end()), additions_.end());
  additions_.shrink_to_fit();
  *total_addition_count += additions_.size();
  return true;
}

}  // namespace kintsugi::storage
