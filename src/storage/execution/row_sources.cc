#include "storage/execution/row_sources.h"

#include <algorithm>

#include "common/work_meter.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

// Returns nothing for a missing trailing value.
std::string_view GetEncodedValue(std::string_view row, uint32_t column_index) {
  types::RowReader reader(row);
  if (!reader.SkipValues(column_index)) return {};
  const std::string_view start = reader.remaining();
  return reader.SkipValues(1) ? start.substr(0, start.size() - reader.remaining().size()) : "";
}

}  // namespace

Result<TableScan> RowSources::StartScan(int64_t source, const RowFilter& filter) {
  if (source >= 0 && options_.recorded_reference_rows == nullptr) {
    ASSIGN_OR_RETURN(const ReferenceSnapshot* snapshot, GetReferenceSnapshot());
    const ReferenceTable* table = snapshot == nullptr ? nullptr : snapshot->FindTable(source);
    if (table == nullptr) return TableScan();
    if (filter.kind != RowFilter::Kind::kKey) return TableScan::Start(*table, filter);
    std::vector<PinnedIndex>& indexes = pinned_indexes_[source];
    for (const PinnedIndex& pinned : indexes) {
      if (pinned.index->columns() == filter.key_columns)
        return TableScan::Start(*table, filter, &pinned);
    }
    ASSIGN_OR_RETURN(PinnedIndex pinned, table->PinIndex(filter.key_columns));
    return TableScan::Start(*table, filter, &indexes.emplace_back(std::move(pinned)));
  }
  auto list = lists_.find(source);
  if (list == lists_.end()) {
    std::vector<RowView> rows;
    if (source >= 0) {
      rows = ListRecordedRows(source);
    } else {
      ASSIGN_OR_RETURN(rows, ListInputRows(source));
    }
    list = lists_.try_emplace(source, std::move(rows)).first;
  }
  return TableScan(list->second, filter);
}

Result<const ReferenceSnapshot*> RowSources::GetReferenceSnapshot() {
  if (!statement_.has_transaction_state()) return options_.reference_snapshot;
  const std::string& change = statement_.transaction_state().reference_change();
  if (change.empty() || options_.reference_snapshot == nullptr) return options_.reference_snapshot;
  if (private_snapshot_ == nullptr) {
    RETURN_IF_ERROR(AdmitWork(change.size()));
    const ReferenceChangeView view(change);
    private_snapshot_ = options_.reference_snapshot->Apply(view);
    for (const TableId id : view.ListTableIds()) private_table_ids_.push_back(id);
  }
  return private_snapshot_.get();
}

Result<std::vector<RowView>> RowSources::ListInputRows(int64_t source) const {
  if (source < -statement_.inputs_size()) {
    return MakeError(sqlstate::kInternalError, "kintsugi_rows({}) is used with {} inputs", source,
                     statement_.inputs_size());
  }
  constexpr uint64_t kIndexingWorkPerRow = 4;
  const rpc::RowSet& input = statement_.inputs(-source - 1);
  RETURN_IF_ERROR(AdmitWork(input.row_count() * kIndexingWorkPerRow));
  return ListRows(input, /*first_row_id=*/1);
}

BatchedInput* RowSources::FindBatchedInput(int64_t source) {
  if (source >= 0 || source < -std::ssize(options_.batched_inputs)) return nullptr;
  const InputBatches* batches = options_.batched_inputs[-source - 1];
  return batches == nullptr ? nullptr : &batched_inputs_.try_emplace(source, batches).first->second;
}

std::vector<RowView> RowSources::ListRecordedRows(int64_t table_id) const {
  std::vector<RowView> rows;
  for (const rpc::ReferenceRow& row : *options_.recorded_reference_rows) {
    if (row.table_id() == table_id)
      rows.push_back({row.row_id(), row.values(), row.table_id(), row.is_retiring()});
  }
  return rows;
}

bool RowSources::IsRetiring(const RowView& row, const RowFilter& filter) const {
  const ReferenceSnapshot* latest = options_.latest_reference_snapshot;
  if (latest == nullptr || latest == options_.reference_snapshot || row.table_id == 0 ||
      std::ranges::binary_search(private_table_ids_, row.table_id)) {
    return row.is_retiring;
  }
  const RowView* latest_row = latest->FindRow(row.table_id, row.row_id);
  if (latest_row == nullptr || latest_row->is_retiring) return true;
  return std::ranges::any_of(filter.key_columns, [&](uint32_t column_index) {
    return GetEncodedValue(latest_row->values, column_index) !=
           GetEncodedValue(row.values, column_index);
  });
}

void RowSources::CopyVisitedRows(ReferenceRows* output) const {
  std::vector<const RowView*> rows(visited_rows_.begin(), visited_rows_.end());
  std::ranges::sort(rows, {},
                    [](const RowView* row) { return std::pair(row->table_id, row->row_id); });
  for (const RowView* row : rows) {
    rpc::ReferenceRow& copy = *output->Add();
    copy.set_table_id(row->table_id);
    copy.set_row_id(row->row_id);
    copy.set_values(std::string(row->values));
    copy.set_is_retiring(row->is_retiring);
  }
}

}  // namespace kintsugi::storage
