#include "simulator/row_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace kintsugi::simulator {
namespace {

// Returns the SQLSTATE of each constraint that `state` violates.
std::set<std::string_view> ListConstraintErrors(const ModelState& state) {
  std::set<std::string_view> errors;
  std::array<std::set<std::pair<int64_t, int64_t>>, kModelTableNames.size()> row_keys;
  for (size_t table = 0; table < state.size(); ++table) {
    for (const ModelRow& row : state[table]) {
      const bool is_duplicate = !row_keys[table].emplace(row.key, row.id).second;
      if (is_duplicate && HasPrimaryKey(static_cast<ModelTable>(table))) {
        errors.insert(sqlstate::kUniqueViolation);
      }
      if (row.amount < 0) errors.insert(sqlstate::kCheckViolation);
      if (table == kChildRows && !row_keys[kParentRows].contains({row.key, row.id})) {
        errors.insert(sqlstate::kForeignKeyViolation);
      }
    }
  }
  return errors;
}

// Requires sorted rows.
std::string CompareRows(const ModelRows& actual, const ModelRows& expected) {
  const auto [actual_row, expected_row] =
      std::mismatch(actual.begin(), actual.end(), expected.begin(), expected.end());
  if (actual_row == actual.end() && expected_row == expected.end()) return "";
  const bool is_missing =
      actual_row == actual.end() || (expected_row != expected.end() && *expected_row < *actual_row);
  const ModelRow& row = is_missing ? *expected_row : *actual_row;
  return fmt::format("{} row (key {}, id {}, amount {}, {} bytes of padding)",
                     is_missing ? "missing" : "unexpected", row.key, row.id, row.amount,
                     row.padding.size());
}

}  // namespace

ModelRows ApplyStatement(const ModelStatement& statement, ModelRows returned_rows,
                         ModelState& state) {
  ModelRows rows = statement.apply(state, std::move(returned_rows));
  std::sort(rows.begin(), rows.end());
  SortState(state);
  return rows;
}

void SortState(ModelState& state) {
  for (ModelRows& rows : state) std::sort(rows.begin(), rows.end());
}

const std::vector<std::string_view>& GetModelSqlstates() {
  static const std::vector<std::string_view> sqlstates = {
      sqlstate::kUniqueViolation, sqlstate::kCheckViolation, sqlstate::kForeignKeyViolation,
      sqlstate::kDivisionByZero};
  return sqlstates;
}

std::string CheckStatementResult(const ModelStatement& statement, const QueryResult& result,
                                 ModelState& state) {
  const auto& sqlstates = GetModelSqlstates();
  if (!result.ok() && std::count(sqlstates.begin(), sqlstates.end(), result.sqlstate) == 0) {
    return "";
  }
  if (statement.may_divide_by_zero && result.sqlstate == sqlstate::kDivisionByZero) return "";

  ModelRows actual_rows(result.rows.size());
  std::transform(result.rows.begin(), result.rows.end(), actual_rows.begin(), ParseModelRow);
  ModelState next_state = state;
  const ModelRows expected_rows = ApplyStatement(statement, actual_rows, next_state);
  const std::set<std::string_view> errors = ListConstraintErrors(next_state);
  if (errors.contains(result.sqlstate)) return "";
  if (!result.ok() || !errors.empty()) {
    return fmt::format("got {}{}, expected {}", result.sqlstate, result.command_tag,
                       errors.empty() ? "success" : *errors.begin());
  }
  if (!result.command_tag.ends_with(fmt::format(" {}", expected_rows.size()))) {
    return fmt::format("got {}, expected {} rows", result.command_tag, expected_rows.size());
  }
  state = std::move(next_state);
  if (!statement.returns_rows) return "";
  std::sort(actual_rows.begin(), actual_rows.end());
  return CompareRows(actual_rows, expected_rows);
}

std::string CompareStates(const ModelState& actual, const ModelState& expected) {
  for (size_t table = 0; table < actual.size(); ++table) {
    const std::string difference = CompareRows(actual[table], expected[table]);
    if (!difference.empty()) return fmt::format("{} in {}", difference, kModelTableNames[table]);
  }
  return "";
}

ModelRow ParseModelRow(const std::vector<std::string>& values) {
  return {std::stoll(values[0]), std::stoll(values[1]), std::stoll(values[2]), values[3]};
}

}  // namespace kintsugi::simulator
