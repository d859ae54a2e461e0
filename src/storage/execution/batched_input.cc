#include "storage/execution/batched_input.h"

#include <algorithm>

#include "common/shrinkable_limit.h"

namespace kintsugi::storage {
namespace {

const ShrinkableLimit<uint64_t> kMaxCachedBytes("batched_input.max_cached_bytes", 128 << 20, 1024);
// A row's view, and its entry in the batch's hash index.
constexpr uint64_t kRowOverheadBytes = sizeof(RowView) + 16;

}  // namespace

// Every batch is first loaded after its predecessor, which gives its first row id.
Result<std::shared_ptr<const BatchedInput::Batch>> BatchedInput::LoadBatch(size_t index) {
  if (index < cached_batches_.size() && cached_batches_[index]) return cached_batches_[index];
  if (last_batch_ && last_batch_->index == index) return last_batch_;
  auto batch = std::make_shared<Batch>();
  batch->index = index;
  ASSIGN_OR_RETURN(batch->row_set, batches_->ReadBatch(index));
  ASSIGN_OR_RETURN(std::vector<RowView> rows, ListRows(batch->row_set, first_row_ids_[index]));
  if (first_row_ids_.size() == index + 1) {
    first_row_ids_.push_back(first_row_ids_.back() + rows.size());
  }
  batch->rows = std::make_unique<RowList>(std::move(rows));
  last_batch_ = std::move(batch);
  return last_batch_;
}

void BatchedInput::CacheBatch(const std::shared_ptr<const Batch>& batch) {
  cached_batches_.resize(batches_->GetBatchCount());
  if (cached_batches_[batch->index] || cached_bytes_ >= kMaxCachedBytes) return;
  cached_batches_[batch->index] = batch;
  cached_bytes_ += batch->row_set.rows().size() + batch->rows->rows().size() * kRowOverheadBytes;
}

Result<const BatchedInput::KeyIndex*> BatchedInput::GetKeyIndex(const ColumnIndexes& columns) {
  if (const auto entry = key_indexes_.find(columns); entry != key_indexes_.end()) {
    return &entry->second;
  }
  KeyIndex index;
  for (size_t batch_index = 0; batch_index < batches_->GetBatchCount(); ++batch_index) {
    ASSIGN_OR_RETURN(const auto batch, LoadBatch(batch_index));
    for (const RowView& row : batch->rows->rows()) {
      index.emplace_back(HashRowKey(row, columns), batch_index);
    }
  }
  std::sort(index.begin(), index.end());
  return &(key_indexes_[columns] = std::move(index));
}

Result<size_t> BatchedInput::Scan::FindNextBatch() const {
  if (filter_->kind != RowFilter::Kind::kKey) return next_batch_index_;
  ASSIGN_OR_RETURN(const KeyIndex* index, input_->GetKeyIndex(filter_->key_columns));
  const auto entry =
      std::lower_bound(index->begin(), index->end(), std::pair(filter_->value, next_batch_index_));
  const bool is_found = entry != index->end() && entry->first == filter_->value;
  return is_found ? entry->second : input_->batches_->GetBatchCount();
}

Status BatchedInput::Scan::Advance() {
  if (scan_.row() != nullptr) scan_.Advance();
  while (scan_.row() == nullptr) {
    ASSIGN_OR_RETURN(const size_t batch_index, FindNextBatch());
    if (batch_index >= input_->batches_->GetBatchCount()) break;
    ASSIGN_OR_RETURN(batch_, input_->LoadBatch(batch_index));
    if (filter_->kind == RowFilter::Kind::kKey) input_->CacheBatch(batch_);
    scan_ = RowList::Scan(*batch_->rows, *filter_);
    next_batch_index_ = batch_index + 1;
  }
  return {};
}

}  // namespace kintsugi::storage
