#include "sql/ddl/unique_violation.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "catalog/global_indexes.h"
#include "catalog/null_guards.h"
#include "sql/ddl/sqlite_text.h"
#include "types/io.h"
#include "types/row.h"
#include "types/user_types.h"

namespace kintsugi::sql {
namespace {

// Below SQLite's limit on a function's arguments.
constexpr size_t kMaxNotedColumnCount = 100;

// Returns the number that follows the first `prefix` in `text`, or 0.
uint32_t ParseIdAfter(std::string_view text, std::string_view prefix) {
  const size_t offset = text.find(prefix);
  uint32_t id = 0;
  if (offset == std::string_view::npos) return id;
  std::from_chars(text.data() + offset + prefix.size(), text.data() + text.size(), id);
  return id;
}

// SQLite names an index that has expressions ("index 'i7'"), and else its columns ("t5.c1, t5.c2").
catalog::TableIndex FindViolatedIndex(std::string_view message, const catalog::Catalog& catalog) {
  if (const uint32_t index_id = ParseIdAfter(message, "index 'i")) {
    return catalog.FindIndex(index_id);
  }
  const catalog::Table* table = catalog.FindTable(ParseIdAfter(message, ": t"));
  if (table == nullptr) return {};
  for (const catalog::Index& index : table->indexes()) {
    std::string columns;
    for (const catalog::IndexKey& key : index.keys()) {
      columns +=
          fmt::format("{} t{}.c{}", columns.empty() ? ":" : ",", table->id(), key.column_id());
    }
    if (index.is_unique() && message.ends_with(columns)) return {table, &index};
  }
  return {};
}

std::vector<catalog::ColumnId> ListUniqueColumnIds(const catalog::Table& table) {
  std::set<catalog::ColumnId> ids;
  for (const catalog::Index& index : table.indexes()) {
    for (const catalog::IndexKey& key : index.keys()) {
      if (index.is_unique() && key.column_id() != 0) ids.insert(key.column_id());
    }
  }
  return {ids.begin(), ids.end()};
}

// The first value of a note, which identifies the others.
std::string MakeNoteHeader(const catalog::Table& table, ddl::ColumnIdSpan column_ids) {
  return fmt::format("{}:{}", table.id(), fmt::join(column_ids, ","));
}

// Returns "" unless `note` has the whole key of `index`.
std::string DescribeKey(const catalog::Table& table, const catalog::Index& index,
                        std::string_view note) {
  const std::vector<catalog::ColumnId> ids = ListUniqueColumnIds(table);
  std::vector<types::ValueView> values(1 + ids.size());
  if (!types::RowReader(note).ReadRow(values) || values[0].bytes() != MakeNoteHeader(table, ids)) {
    return "";
  }
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
    const catalog::Column* column = catalog::FindColumn(table, key->column_id());
    if (column == nullptr) return "";
    const types::ValueView value = values[1 + (std::ranges::find(ids, column->id()) - ids.begin())];
    if (value.is_null() && !index.are_nulls_equal()) return "";
    names.push_back(types::QuoteIdentifier(column->name()));
    const types::EnumLabelScope scope(column->enum_labels());
    texts.push_back(value.is_null() ? "null" : types::FormatText(column->type_oid(), value, {}));
  }
  return fmt::format("Key ({})=({}) already exists.", ddl::Join(names), ddl::Join(texts));
}

}  // namespace

std::string RenderKeyNote(const catalog::Table& table) {
  const std::vector<catalog::ColumnId> ids = ListUniqueColumnIds(table);
  if (ids.empty() || ids.size() > kMaxNotedColumnCount) return "";
  return fmt::format("kintsugi_note_key('{}', {})", MakeNoteHeader(table, ids),
                     ddl::Join(ddl::RenderColumns(ids, "NEW.")));
}

Error MakeUniqueViolation(const catalog::Table& table, const catalog::Index& index) {
  return {
      .sqlstate = std::string(sqlstate::kUniqueViolation),
      .message = fmt::format("duplicate key value violates unique constraint \"{}\"", index.name()),
      .table_name = catalog::GetFullName(table),
      .constraint_name = index.name()};
}

Status TranslateUniqueViolation(const Status& status, const catalog::Catalog& catalog) {
  if (!status.HasCode(sqlstate::kUniqueViolation) || !status.error().constraint_name.empty()) {
    return status;
  }
  const std::string_view detail = status.error().detail;
  const std::string_view message = detail.substr(0, detail.find('\n'));
  const catalog::TableIndex match = FindViolatedIndex(message, catalog);
  if (match.index == nullptr) return status;
  const std::string note = absl::HexStringToBytes(
      std::string(detail.substr(std::min(message.size() + 1, detail.size()))));
  const catalog::TableIndex named =
      match.table->is_entry_table() ? catalog::FindIndexOfEntryTable(catalog, *match.table) : match;
  Error error = MakeUniqueViolation(*named.table, *named.index);
  if (std::ranges::count(catalog::GetVisibleIndex(*named.table, *named.index).keys(), 0U,
                         &catalog::IndexKey::column_id) == 0) {
    error.detail =
        DescribeKey(*match.table, catalog::GetVisibleIndex(*match.table, *match.index), note);
  }
  error.context = status.error().context;
  return error;
}

}  // namespace kintsugi::sql
