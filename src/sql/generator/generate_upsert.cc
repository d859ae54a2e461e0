#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/ddl/index_plan.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/unique_violation.h"
#include "sql/generator/sql_generator.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

// SQLite 3.40 takes for the conflict target any unique index with as many keys that are all in the
// target: (b, b) for (b, c). Returns such an index, or null.
const catalog::Index* FindMistakenIndex(const catalog::Table& table,
                                        const ConflictClause& conflict) {
  const std::set<std::string> target_keys(conflict.keys.begin(), conflict.keys.end());
  for (const catalog::Index& index : table.indexes()) {
    if (!index.is_unique() || index.keys_size() != std::ssize(conflict.keys) ||
        (index.has_predicate() && index.predicate().sql() != conflict.predicate)) {
      continue;
    }
    std::set<std::string> keys;
    for (const catalog::IndexKey& key : index.keys()) keys.insert(RenderIndexKey(key));
    if (keys != target_keys && std::ranges::includes(target_keys, keys)) return &index;
  }
  return nullptr;
}

// Whether the existing and the proposed row conflict in the arbiter index. Its expressions name
// columns without a table, which are those of the existing row unless a subquery hides them.
std::string RenderArbiterMatch(const catalog::Table& table, const ConflictClause& conflict) {
  std::vector<std::string> columns;
  for (const catalog::Column& column : table.columns()) {
    columns.push_back(
        fmt::format("excluded.{0} AS {0}", catalog::GetPhysicalColumnName(column.id())));
  }
  const auto render_proposed = [&](const std::string& sql) {
    return fmt::format("(SELECT {} FROM (SELECT {}))", sql, fmt::join(columns, ", "));
  };
  std::vector<std::string> tests;
  if (!conflict.predicate.empty())
    tests = {conflict.predicate, render_proposed(conflict.predicate)};
  for (size_t i = 0; i < conflict.keys.size(); ++i) {
    tests.push_back(fmt::format("{} = {}", AddCollation(conflict.keys[i], conflict.key_types[i]),
                                render_proposed(conflict.keys[i])));
  }
  return JoinOperands(std::move(tests), "AND");
}

std::string RenderIdentity(const catalog::Table& table) {
  std::vector<std::string> columns;
  for (const size_t index : GetIdentityIndexes(table)) {
    columns.push_back(GetPhysicalName(table, index));
  }
  return ddl::Join(columns);
}

// Returns the arguments of the functions that count skipped rows.
std::string RenderTypedKey(const catalog::Table& table) {
  const catalog::Column& column = *catalog::FindColumn(table, table.distribution_column_id());
  return fmt::format("{}, {}", column.type_oid(), catalog::GetPhysicalColumnName(column.id()));
}

// Texts that SQLite takes for one expression when it resolves a conflict target give equal results.
std::string NormalizeExpression(std::string sql) {
  constexpr std::string_view kCollate = " COLLATE ";
  for (size_t start = sql.find(kCollate); start != std::string::npos; start = sql.find(kCollate)) {
    sql.erase(start, sql.find_first_of(" ,)", start + kCollate.size()) - start);
  }
  std::erase_if(sql, [](char byte) { return byte == '(' || byte == ')'; });
  return sql;
}

struct ConflictTarget {
  // Whether SQLite may take the index of `other` for this target. A conflict in this target's
  // index is then one in that index too.
  bool MayResolveTo(const ConflictTarget& other) const {
    return key_count == other.key_count && std::ranges::includes(keys, other.keys) &&
           (other.predicate.empty() || predicate == other.predicate);
  }

  std::string sql;
  int key_count = 0;
  // These are normalized.
  std::set<std::string> keys;
  std::string predicate;
};

ConflictTarget DescribeTarget(const catalog::Index& index) {
  ConflictTarget target{.key_count = index.keys_size(),
                        .predicate = NormalizeExpression(index.predicate().sql())};
  std::vector<std::string> keys;
  for (const catalog::IndexKey& key : index.keys()) {
    target.keys.insert(NormalizeExpression(keys.emplace_back(RenderIndexKey(key))));
  }
  target.sql = fmt::format("({})", fmt::join(keys, ", "));
  if (index.has_predicate()) target.sql += " WHERE " + index.predicate().sql();
  return target;
}

// SQLite computes each index's key as it checks that index, and starts with the conflict targets.
// These clauses make it skip a duplicate before the expression of a later index can fail on it.
// SQLite 3.40 damages the indexes if two clauses resolve to the same one.
std::string RenderEarlyConflicts(const catalog::Table& table) {
  if (std::ranges::none_of(table.indexes(), ddl::HasExpressions)) return "";
  std::vector<ConflictTarget> targets;
  for (const catalog::Index& index : table.indexes()) {
    if (index.is_unique()) targets.push_back(DescribeTarget(index));
  }
  std::string sql;
  for (const ConflictTarget& target : targets) {
    const bool is_redundant = std::ranges::any_of(targets, [&](const ConflictTarget& other) {
      return target.MayResolveTo(other) && (&other < &target || !other.MayResolveTo(target));
    });
    if (!is_redundant) sql += fmt::format(" ON CONFLICT {} DO NOTHING", target.sql);
  }
  return sql;
}

}  // namespace

std::string RenderSkippedCount(const catalog::Table& table) {
  return fmt::format("kintsugi_get_skipped_count({})", RenderTypedKey(table));
}

std::string RenderWrittenRowMark(const catalog::Table& table, const std::string& returned_column) {
  return fmt::format("coalesce(kintsugi_mark_written({}), {})", RenderIdentity(table),
                     returned_column);
}

std::string SqlGenerator::RenderConflictClause(const Relation& write) {
  const catalog::Table& table = *write.table;
  const ConflictClause& conflict = *write_->conflict;
  std::string sql = " ON CONFLICT";
  if (!conflict.keys.empty()) sql += fmt::format(" ({})", fmt::join(conflict.keys, ", "));
  if (!conflict.predicate.empty()) sql += " WHERE " + conflict.predicate;

  std::string failures;  // The WHEN clauses of a CASE.
  if (const catalog::Index* index = FindMistakenIndex(table, conflict)) {
    failures = fmt::format(" WHEN ({}) IS NOT 1 THEN {}", RenderArbiterMatch(table, conflict),
                           ddl::RenderRaise(MakeUniqueViolation(table, *index)));
  }
  if (conflict.assignments.empty()) {
    if (conflict.keys.empty()) sql = RenderEarlyConflicts(table) + sql;
    if (failures.empty()) return sql + " DO NOTHING";
    return fmt::format("{0} DO UPDATE SET {1} = {1} WHERE CASE{2} END", sql,
                       GetPhysicalName(table, 0), failures);
  }
  if (write_->may_meet_written_row) {
    failures +=
        fmt::format(" WHEN kintsugi_is_written({}) THEN {}", RenderIdentity(table),
                    RenderRaise(sqlstate::kCardinalityViolation,
                                "ON CONFLICT DO UPDATE command cannot affect row a second time"));
  }

  const std::string table_name = catalog::GetPhysicalTableName(table.id());
  for (size_t i = 0; i < conflict.existing_variables.size(); ++i) {
    const std::string column = GetPhysicalName(table, i);
    bindings_[conflict.existing_variables[i]] = {fmt::format("{}.{}", table_name, column)};
    bindings_[conflict.excluded_variables[i]] = {"excluded." + column};
  }
  std::vector<std::string> assignments;
  assignments.reserve(conflict.assignments.size());
  for (const auto& assignment : conflict.assignments) {
    assignments.push_back(catalog::GetPhysicalColumnName(assignment.first) + " = " +
                          Render(assignment.second));
  }
  sql += fmt::format(" DO UPDATE SET {}", fmt::join(assignments, ", "));
  if (conflict.condition == nullptr && failures.empty()) return sql;
  const std::string condition =
      conflict.condition == nullptr ? "1" : Render(conflict.condition, Usage::kFilter);
  if (failures.empty()) return sql + " WHERE " + condition;
  const std::string count =
      write_->skipped_count_variable == 0
          ? ""
          : fmt::format(" ELSE kintsugi_count_skipped({})", RenderTypedKey(table));
  return fmt::format("{} WHERE CASE{} WHEN {} THEN 1{} END", sql, failures, condition, count);
}

}  // namespace kintsugi::sql
