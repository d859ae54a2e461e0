#include "coordinator/reference/rows.h"

#include <algorithm>
#include <utility>

namespace kintsugi::coordinator {

Status CheckReferenceChangeSize(size_t size_bytes) {
  if (size_bytes <= kMaxReferenceChangeBytes) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "a transaction can write at most {} MiB of reference table rows",
                   kMaxReferenceChangeBytes >> 20);
}

storage::ExecuteResult ReadReferenceRows(storage::Database& database, const rpc::Statement& query) {
  // A query may return row ids in a longer form than a change has.
  constexpr size_t kMaxResultBytes = 4 * kMaxReferenceChangeBytes;
  storage::ExecuteResult result = database.Execute(query, {.max_result_bytes = kMaxResultBytes});
  if (result.outcome == storage::ExecuteOutcome::kResultTooLarge) {
    result.status = CheckReferenceChangeSize(kMaxResultBytes);
  }
  return result;
}

uint64_t GetMaxReferenceBytes() {
  return std::min<uint64_t>(kMaxReferenceBytes, GetNodeMemoryLimitBytes() / 4);
}

Status CheckReferenceGrowth(const catalog::Catalog& catalog,
                            const storage::ReferenceSnapshot& old_rows,
                            const storage::ReferenceSnapshot& new_rows, uint64_t max_bytes) {
  constexpr uint64_t kRowOverheadBytes = 20;
  const auto measure_bytes = [&](const storage::ReferenceSnapshot& rows) {
    uint64_t size_bytes = rows.GetSizeBytes();
    for (const catalog::Table* table : catalog.GetGroupTables(0)) {
      size_bytes += kRowOverheadBytes * rows.GetRowCount(table->id());
    }
    return size_bytes;
  };
  if (measure_bytes(new_rows) <= std::max(max_bytes, measure_bytes(old_rows))) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "all reference tables together can hold at most {} MiB of rows{}",
                   max_bytes >> 20,
                   max_bytes < kMaxReferenceBytes ? ", a quarter of max_node_memory_bytes" : "");
}

Result<std::string_view> ReadEncodedValues(types::RowReader& reader, size_t value_count) {
  const std::string_view bytes = reader.remaining();
  if (!reader.SkipValues(value_count)) {
    return MakeError(sqlstate::kDataCorrupted, "a row has fewer than {} values", value_count);
  }
  return bytes.substr(0, bytes.size() - reader.remaining().size());
}

types::ValueView GetColumn(std::string_view values, catalog::ColumnId column_id) {
  types::RowReader reader(values);
  types::ValueView value;
  return reader.SkipValues(column_id - 1) && reader.ReadValue(&value) ? value : types::ValueView();
}

std::string MergeEffects(std::span<const ReferenceEffect> effects) {
  if (effects.size() == 1) return effects.front().change;
  using Write = std::pair<storage::RowView, bool>;  // A row, and whether it is deleted.
  const auto get_key = [](const Write& write) {
    return std::pair(write.first.table_id, write.first.row_id);
  };
  std::vector<Write> writes;
  for (const ReferenceEffect& effect : effects) {
    const storage::ReferenceChangeView view(effect.change);
    for (const storage::RowView& row : view.deleted_rows) writes.emplace_back(row, true);
    for (const storage::RowView& row : view.upserted_rows) writes.emplace_back(row, false);
  }
  if (!std::ranges::is_sorted(writes, {}, get_key)) std::ranges::stable_sort(writes, {}, get_key);
  std::string change;
  for (size_t index = 0; index < writes.size(); ++index) {
    if (index + 1 < writes.size() && get_key(writes[index]) == get_key(writes[index + 1])) continue;
    const auto& [row, is_deleted] = writes[index];
    (is_deleted ? storage::AppendDeletedRow : storage::AppendUpsertedRow)(row, &change);
  }
  return change;
}

void PadRow(const catalog::Table& table, std::string* values) {
  catalog::ColumnId value_count = 0;
  for (types::RowReader reader(*values); reader.SkipValues(1);) ++value_count;
  for (catalog::ColumnId id = value_count + 1; id <= table.last_column_id(); ++id) {
    const catalog::Column* column = catalog::FindColumn(table, id);
    if (column != nullptr && !column->initial_value().empty()) {
      values->append(column->initial_value());
    } else {
      types::AppendValue(types::ValueView::Null(), values);
    }
  }
}

Status AppendPaddedRows(const catalog::Table& table, const storage::ReferenceSnapshot& references,
                        std::string* change) {
  references.VisitRows(table.id(), [&](const storage::RowView& row) {
    if (change->size() > kMaxReferenceChangeBytes) return;
    std::string values(row.values);
    PadRow(table, &values);
    storage::AppendUpsertedRow({row.row_id, values, table.id(), row.is_retiring}, change);
  });
  return CheckReferenceChangeSize(change->size());
}

rpc::RowSet ExportRows(const catalog::Table& table, const storage::ReferenceSnapshot& references) {
  rpc::RowSet rows;
  rows.set_column_count(table.last_column_id());
  rows.set_row_count(references.GetRowCount(table.id()));
  references.VisitRows(table.id(), [&](const storage::RowView& row) {
    std::string values(row.values);
    PadRow(table, &values);
    rows.mutable_rows()->append(values);
  });
  return rows;
}

}  // namespace kintsugi::coordinator
