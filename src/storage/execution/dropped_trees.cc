#include "storage/execution/dropped_trees.h"

#include <fmt/format.h>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "storage/execution/internal_sql.h"

namespace kintsugi::storage {
namespace {

// Detaching reloads the schema, which costs more than freeing a smaller tree.
const ShrinkableLimit<int> kMinDetachedPageCount("dropped_trees.min_detached_page_count", 32, 1);

}  // namespace

bool HasDroppedTrees(sqlite3* connection) {
  return sqlite3_table_column_metadata(connection, "main", kDroppedTreeTable, nullptr, nullptr,
                                       nullptr, nullptr, nullptr, nullptr) == SQLITE_OK;
}

int MeasureTree(sqlite3* connection, const std::string& name, bool* is_large) {
  std::string page_number;
  const int code =
      RunStatement(connection,
                   fmt::format("SELECT pageno FROM dbstat WHERE name = ? LIMIT 1 OFFSET {}",
                               kMinDetachedPageCount.value() - 1),
                   {name}, &page_number);
  *is_large = !page_number.empty();
  return code;
}

int DetachTrees(sqlite3* connection, const std::string& name) {
  KINTSUGI_PROBE("storage.tree_detached");
  int code = RunScript(connection,
                       fmt::format("CREATE TABLE IF NOT EXISTS {}(root_page)", kDroppedTreeTable));
  if (code != SQLITE_OK) return code;
  code = RunStatement(connection,
                      fmt::format("INSERT INTO {} SELECT rootpage FROM sqlite_schema "
                                  "WHERE ? IN (name, tbl_name) AND rootpage > 0",
                                  kDroppedTreeTable),
                      {name});
  if (code != SQLITE_OK) return code;
  return EditSchema(connection, "DELETE FROM sqlite_schema WHERE ? IN (name, tbl_name)", {name});
}

int ForgetDroppedTrees(sqlite3* connection, std::span<const uint32_t> root_page_numbers) {
  const int code =
      RunScript(connection, fmt::format("DELETE FROM {} WHERE root_page IN ({})", kDroppedTreeTable,
                                        fmt::join(root_page_numbers, ",")));
  return code == SQLITE_OK ? DropTableIfEmpty(connection, kDroppedTreeTable) : code;
}

}  // namespace kintsugi::storage
