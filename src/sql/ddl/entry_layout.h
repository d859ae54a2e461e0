#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"

// The columns of a global index's entry table, and the SQLite text that computes and stores them.
//
// An entry of a unique index has the declared keys, and one of another index has the first key and
// the row's primary key. These are the entry table's primary key. Its last column is the row's
// distribution value. A row has no entry if it fails the predicate, or one of those keys is NULL.
namespace kintsugi::sql::ddl {

struct EntryLayout {
  // A non-unique `index` requires a table with a primary key.
  EntryLayout(const catalog::Table& table, const catalog::Index& index);

  // The entries of `rows`, a relation with at least the source columns. `passed_columns` of it are
  // appended to each.
  std::string RenderEntries(const std::string& rows,
                            const std::vector<std::string>& passed_columns = {}) const;

  std::vector<catalog::Column> columns;
  std::vector<std::string> values;                   // For each column, over the table's columns.
  std::vector<catalog::ColumnId> value_column_ids;   // Those that `values` read, ascending.
  std::vector<catalog::ColumnId> source_column_ids;  // Those whose change must write the entry.
  // Otherwise an entry is a copy of the row's `copied_column_ids`.
  bool needs_evaluation = false;
  std::vector<catalog::ColumnId> copied_column_ids;
};

// Adds the entries of input 0 to the physical table `target_name`, and raises the error of CREATE
// UNIQUE INDEX for a duplicate. While the index is building, writes add entries too, so one with
// the same distribution value is no duplicate.
std::string RenderEntryLoad(const catalog::Table& table, const catalog::Index& index,
                            const catalog::Table& entry_table, const std::string& target_name);

}  // namespace kintsugi::sql::ddl
