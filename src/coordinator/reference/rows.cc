#include "coordinator/reference/rows.h"

#include <map>
#include <utility>

namespace kintsugi::coordinator {

Status CheckReferenceChangeSize(size_t size_bytes) {
  if (size_bytes <= kMaxReferenceChangeBytes) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "a transaction can write at most {} MiB of reference table rows",
                   kMaxReferenceChangeBytes >> 20);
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

rpc::ReferenceChange MergeEffects(std::span<const ReferenceEffect> effects) {
  if (effects.size() == 1) return effects.front().change;
  std::map<std::pair<TableId, uint64_t>, std::pair<const rpc::ReferenceRow*, bool>> last_writes;
  for (const ReferenceEffect& effect : effects) {
    for (const rpc::ReferenceRow& row : effect.change.deleted_rows()) {
      last_writes[{row.table_id(), row.row_id()}] = {&row, true};
    }
    for (const rpc::ReferenceRow& row : effect.change.upserted_rows()) {
      last_writes[{row.table_id(), row.row_id()}] = {&row, false};
    }
  }
  rpc::ReferenceChange change;
  for (const auto& [key, write] : last_writes) {
    const auto [row, is_deleted] = write;
    *(is_deleted ? change.add_deleted_rows() : change.add_upserted_rows()) = *row;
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

rpc::RowSet ExportRows(const catalog::Table& table, const storage::ReferenceSnapshot& references) {
  rpc::RowSet rows;
  rows.set_column_count(table.last_column_id());
  rows.set_row_count(references.GetRowCount(table.id()));
  references.VisitRows(table.id(), [&](const rpc::ReferenceRow& row) {
    std::string values = row.values();
    PadRow(table, &values);
    rows.mutable_rows()->append(values);
  });
  return rows;
}

}  // namespace kintsugi::coordinator
