#include "metadata/changed_columns.h"

#include <optional>
#include <string_view>
#include <utility>

#include "common/probe.h"
#include "types/row.h"

namespace kintsugi::metadata {
namespace {

// The comparison runs on an event loop.
constexpr size_t kMaxComparedRowCount = 1024;

// Returns the encoding of the next value, or nullopt at the end of the row.
std::optional<std::string_view> ReadEncodedValue(types::RowReader& reader) {
  const std::string_view bytes = reader.remaining();
  if (!reader.SkipValues(1)) return std::nullopt;
  return bytes.substr(0, bytes.size() - reader.remaining().size());
}

ColumnMask CompareRows(const storage::RowView& old_row, const storage::RowView& new_row) {
  ColumnMask mask = old_row.is_retiring == new_row.is_retiring ? 0 : kRowSetMask;
  types::RowReader old_reader(old_row.values);
  types::RowReader new_reader(new_row.values);
  for (catalog::ColumnId id = 1;; ++id) {
    const std::optional<std::string_view> old_value = ReadEncodedValue(old_reader);
    const std::optional<std::string_view> new_value = ReadEncodedValue(new_reader);
    if (!old_value && !new_value) return mask;
    if (old_value != new_value) mask |= GetColumnMask(id);
  }
}

ColumnMask FindReferencedColumns(const catalog::Catalog& catalog, TableId table_id) {
  ColumnMask mask = 0;
  for (const catalog::TableConstraint& key : catalog.GetReferencingConstraints(table_id)) {
    for (const catalog::ColumnId id : key.constraint->referenced_column_ids()) {
      mask |= GetColumnMask(id);
    }
  }
  return mask;
}

}  // namespace

ColumnMask FindChangedColumns(const catalog::Catalog& catalog,
                              const storage::ReferenceSnapshot& references,
                              const storage::ReferenceChangeView& change) {
  if (change.is_schema_change || !change.cleared_table_ids.empty() ||
      !change.deleted_rows.empty() || change.upserted_rows.size() > kMaxComparedRowCount) {
    return kRowSetMask;
  }
  ColumnMask mask = 0;
  ColumnMask key_mask = kRowSetMask;
  TableId last_table_id = 0;
  for (const storage::RowView& row : change.upserted_rows) {
    if (std::exchange(last_table_id, row.table_id) != row.table_id &&
        KINTSUGI_SAFETY_RULE("changed_keys_change_row_set")) {
      key_mask |= FindReferencedColumns(catalog, row.table_id);
    }
    const storage::RowView* old_row = references.FindRow(row.table_id, row.row_id);
    mask |= old_row == nullptr ? kRowSetMask : CompareRows(*old_row, row);
  }
  return (mask & key_mask) != 0 ? kRowSetMask : mask;
}

}  // namespace kintsugi::metadata
