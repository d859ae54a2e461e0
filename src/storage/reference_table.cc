#include "storage/reference_table.h"

#include <algorithm>

namespace kintsugi::storage {
namespace {

// The delta is merged when the square of its size exceeds this multiple of the base's size.
constexpr uint64_t kMergeFactor = 16;

template <typename RowHandle>
std::vector<RowView> CreateViews(const std::vector<RowHandle>& rows) {
  std::vector<RowView> views;
  views.reserve(rows.size());
  for (const RowHandle& row : rows)
    views.push_back({row->row_id(), row->values(), row.get(), row->is_retiring()});
  return views;
}

// Sorts a vector whose first `middle` elements and other elements are each sorted.
template <typename RowHandle>
void MergeRows(std::vector<RowHandle>& rows, size_t middle) {
  std::inplace_merge(rows.begin(), rows.begin() + middle, rows.end(),
                     [](const auto& a, const auto& b) { return a->row_id() < b->row_id(); });
}

}  // namespace

ReferenceTable::Layer::Layer(std::vector<RowHandle> sorted_rows)
    : rows(std::move(sorted_rows)), list(CreateViews(rows)) {}

ReferenceTable::ReferenceTable()
    : base_(std::make_shared<const Layer>(std::vector<RowHandle>())), delta_(base_) {}

std::shared_ptr<const ReferenceTable> ReferenceTable::Apply(const Changes& changes) const {
  auto table = std::make_shared<ReferenceTable>(*this);
  std::vector<RowHandle> delta_rows;
  for (const RowHandle& row : delta_->rows) {
    if (!changes.contains(row->row_id())) delta_rows.push_back(row);
  }
  const size_t kept_row_count = delta_rows.size();
  std::vector<uint64_t>& masked = table->masked_row_ids_;
  for (const auto& [row_id, row] : changes) {
    if (const rpc::ReferenceRow* old_row = FindRow(row_id)) {
      table->size_bytes_ -= old_row->values().size();
    }
    if (base_->list.FindRow(row_id) != nullptr && !IsMasked(row_id)) masked.push_back(row_id);
    if (row == nullptr) continue;
    table->size_bytes_ += row->values().size();
    delta_rows.push_back(std::make_shared<const rpc::ReferenceRow>(*row));
  }
  std::inplace_merge(masked.begin(), masked.begin() + masked_row_ids_.size(), masked.end());
  MergeRows(delta_rows, kept_row_count);
  const uint64_t change_count = delta_rows.size() + masked.size();
  table->delta_ = std::make_shared<const Layer>(std::move(delta_rows));
  if (change_count * change_count > kMergeFactor * base_->rows.size()) table->MergeDeltaIntoBase();
  return table;
}

void ReferenceTable::MergeDeltaIntoBase() {
  std::vector<RowHandle> rows;
  rows.reserve(GetRowCount());
  for (const RowHandle& row : base_->rows) {
    if (!IsMasked(row->row_id())) rows.push_back(row);
  }
  const size_t kept_row_count = rows.size();
  rows.insert(rows.end(), delta_->rows.begin(), delta_->rows.end());
  MergeRows(rows, kept_row_count);
  base_ = std::make_shared<const Layer>(std::move(rows));
  delta_ = std::make_shared<const Layer>(std::vector<RowHandle>());
  masked_row_ids_.clear();
}

bool ReferenceTable::IsMasked(uint64_t row_id) const {
  return std::binary_search(masked_row_ids_.begin(), masked_row_ids_.end(), row_id);
}

const rpc::ReferenceRow* ReferenceTable::FindRow(uint64_t row_id) const {
  const RowView* row = delta_->list.FindRow(row_id);
  if (row == nullptr && !IsMasked(row_id)) row = base_->list.FindRow(row_id);
  return row == nullptr ? nullptr : row->reference_row;
}

uint64_t ReferenceTable::GetMaxRowId() const {
  const uint64_t delta_maximum = delta_->rows.empty() ? 0 : delta_->rows.back()->row_id();
  for (auto row = base_->rows.rbegin(); row != base_->rows.rend(); ++row) {
    if (!IsMasked((*row)->row_id())) return std::max(delta_maximum, (*row)->row_id());
  }
  return delta_maximum;
}

uint64_t ReferenceTable::GetRowCount() const {
  return base_->rows.size() - masked_row_ids_.size() + delta_->rows.size();
}

TableScan::TableScan(const ReferenceTable& table, const RowFilter& filter)
    : table_(&table),
      base_scan_(table.base_->list, filter),
      delta_scan_(table.delta_->list, filter) {
  SkipMaskedRows();
}

void TableScan::Advance() {
  if (IsBaseNext()) {
    base_scan_.Advance();
    SkipMaskedRows();
  } else {
    delta_scan_.Advance();
  }
}

void TableScan::SkipMaskedRows() {
  while (base_scan_.row() != nullptr && table_->IsMasked(base_scan_.row()->row_id)) {
    base_scan_.Advance();
  }
}

}  // namespace kintsugi::storage
