#pragma once

#include <array>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/sql_client.h"

namespace kintsugi::simulator {

// The model of the tables of generated statements. It shares no code with the server.

// All tables have these columns.
struct ModelRow {
  auto operator<=>(const ModelRow&) const = default;  // NOLINT(modernize-use-nullptr)

  int64_t key = 0;
  int64_t id = 0;
  int64_t amount = 0;  // CHECK (amount >= 0)
  std::string padding;
};
using ModelRows = std::vector<ModelRow>;

enum ModelTable {
  kParentRows,    // PRIMARY KEY (key, id)
  kReversedRows,  // PRIMARY KEY (id, key), so a condition on `key` scans other keys' rows.
  kHeapRows,      // No primary key.
  kChildRows,     // No primary key. References kParentRows, with ON DELETE CASCADE.
  kPlainRows,     // No primary key, and not distributed.
};
inline constexpr std::array<std::string_view, 5> kModelTableNames = {
    "parent_rows", "reversed_rows", "heap_rows", "child_rows", "plain_rows"};
inline bool HasPrimaryKey(ModelTable table) { return table <= kReversedRows; }

// The rows of a few distribution keys, by ModelTable. Each table is sorted between statements.
using ModelState = std::array<ModelRows, kModelTableNames.size()>;

struct ModelStatement {
  std::string sql;
  // Changes `state` without checking constraints, and returns the rows that RETURNING would.
  // A statement with a random condition affects only the rows that lead to `returned_rows`.
  std::function<ModelRows(ModelState& state, ModelRows returned_rows)> apply;
  bool returns_rows = false;
  // It fails with 22012 if the plan evaluates its condition on another key's row with id 0.
  bool may_divide_by_zero = false;
};

// Calls `statement.apply`, and sorts both `state` and the rows that it returns.
ModelRows ApplyStatement(const ModelStatement& statement, ModelRows returned_rows,
                         ModelState& state);
void SortState(ModelState& state);

// The errors whose correctness CheckStatementResult() decides.
const std::vector<std::string_view>& GetModelSqlstates();

// Compares `result` with the model's, and returns the difference or "". A successful statement is
// applied to `state`.
std::string CheckStatementResult(const ModelStatement& statement, const QueryResult& result,
                                 ModelState& state);

// Returns the first difference, or "".
std::string CompareStates(const ModelState& actual, const ModelState& expected);

// `values` starts with the columns of ModelRow.
ModelRow ParseModelRow(const std::vector<std::string>& values);

}  // namespace kintsugi::simulator
