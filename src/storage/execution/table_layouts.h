#pragma once

#include <absl/container/node_hash_map.h>
#include <sqlite3.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace kintsugi::storage {

// A table as the shard has it, which may be behind the catalog and includes dropped columns.
struct TableLayout {
  // Returns the number of columns if none has that name.
  size_t FindColumnIndex(std::string_view column_name) const {
    return std::ranges::find(column_names, column_name) - column_names.begin();
  }

  std::string name;
  std::vector<std::string> column_names;
  // The columns of a WITHOUT ROWID table's primary key. Empty if the table has row ids.
  std::vector<int> key_indexes;
};

// The layouts of the tables of one connection.
class TableLayouts {
 public:
  // Returns SQLite's result code. `*layout` is valid until Clear().
  int Find(sqlite3* connection, const char* table_name, const TableLayout** layout);
  // Call it after each schema change.
  void Clear() { layouts_.clear(); }

 private:
  absl::node_hash_map<std::string, TableLayout> layouts_;
};

}  // namespace kintsugi::storage
