#include "storage/row_sources.h"

#include <algorithm>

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
    const ReferenceSnapshot* snapshot = options_.reference_snapshot;
    const ReferenceTable* table = snapshot == nullptr ? nullptr : snapshot->FindTable(source);
    return table == nullptr ? TableScan() : TableScan(*table, filter);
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

Result<std::vector<RowView>> RowSources::ListInputRows(int64_t source) const {
  if (source < -statement_.inputs_size()) {
    return MakeError(sqlstate::kInternalError, "kintsugi_rows({}) is used with {} inputs", source,
                     statement_.inputs_size());
  }
  return ListRows(statement_.inputs(-source - 1), /*first_row_id=*/1);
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
      rows.push_back({row.row_id(), row.values(), &row, row.is_retiring()});
  }
  return rows;
}

bool RowSources::IsRetiring(const RowView& row, const RowFilter& filter) const {
  const ReferenceSnapshot* latest = options_.latest_reference_snapshot;
  if (latest == nullptr || latest == options_.reference_snapshot || row.reference_row == nullptr) {
    return row.is_retiring;
  }
  const rpc::ReferenceRow* latest_row = latest->FindRow(row.reference_row->table_id(), row.row_id);
  if (latest_row == nullptr || latest_row->is_retiring()) return true;
  return std::ranges::any_of(filter.key_columns, [&](uint32_t column_index) {
    return GetEncodedValue(latest_row->values(), column_index) !=
           GetEncodedValue(row.values, column_index);
  });
}

void RowSources::CopyVisitedRows(ReferenceRows* output) const {
  absl::InlinedVector<const rpc::ReferenceRow*, 4> rows(visited_rows_.begin(), visited_rows_.end());
  std::sort(rows.begin(), rows.end(), [](const auto* a, const auto* b) {
    return std::pair(a->table_id(), a->row_id()) < std::pair(b->table_id(), b->row_id());
  });
  for (const rpc::ReferenceRow* row : rows) *output->Add() = *row;
}

}  // namespace kintsugi::storage
