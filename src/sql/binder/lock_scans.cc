#include "sql/binder/lock_scans.h"

#include <algorithm>

namespace kintsugi::sql {
namespace {

std::string_view GetScannedColumn(const LockScan& scan, const Expression& value) {
  if (value.kind == Expression::Kind::kCast) return GetScannedColumn(scan, *value.arguments[0]);
  if (value.kind != Expression::Kind::kVariable || !scan.contains(value.id)) return {};
  return scan.at(value.id);
}

// Whether a condition reads a column that the wait for a row or table lock does not have as in
// PostgreSQL.
bool SearchesWaitDetails(const LockScan& scan, const Relation& relation) {
  const auto is_detail = [&](const Expression& node) {
    const std::string_view column = GetScannedColumn(scan, node);
    return column == "mode" || column == "database";
  };
  return std::ranges::any_of(relation.conditions, [&](const ExpressionPtr& condition) {
    return ContainsNode(*condition, is_detail);
  });
}

bool ExcludesMissingLocks(const LockScan& scan, const Expression& condition,
                          StatementContext* context) {
  using Kind = Expression::Kind;
  const ExpressionList& arguments = condition.arguments;
  const auto excludes = [&](const ExpressionPtr& argument) {
    return ExcludesMissingLocks(scan, *argument, context);
  };
  if (condition.kind == Kind::kAnd) return std::ranges::any_of(arguments, excludes);
  if (condition.kind == Kind::kOr) return std::ranges::all_of(arguments, excludes);
  if (condition.kind == Kind::kNot) return GetScannedColumn(scan, *arguments[0]) == "granted";
  if (!IsNativeEquality(condition) && condition.kind != Kind::kIn) return false;
  for (size_t index = 0; index < (arguments.size() == 2 ? 2 : 1); ++index) {
    const std::string_view column = GetScannedColumn(scan, *arguments[index]);
    // It is NULL for the locks of tables and transactions.
    if (column == "objid") return true;
    const Expression& value = *arguments[1 - index];
    if (arguments.size() != 2 || value.kind != Kind::kConstant) continue;
    if (column == "locktype") return context->ReadConstant(value).bytes() == "advisory";
    if (column == "granted" && value.type.oid == types::oid::kBool) {
      return context->ReadConstant(value).integer() == 0;
    }
  }
  return false;
}

// Whether each row of the scan reaches the output of `relation` independently of the others.
bool PassesScannedRows(const LockScan& scan, const Relation& relation) {
  using Kind = Relation::Kind;
  if (relation.kind == Kind::kInput) {
    return !relation.variables.empty() && scan.contains(relation.variables[0]);
  }
  return (relation.kind == Kind::kFilter || relation.kind == Kind::kCompute ||
          relation.kind == Kind::kInnerJoin || relation.kind == Kind::kLeftJoin) &&
         std::ranges::any_of(relation.children, [&](const RelationPtr& child) {
           return PassesScannedRows(scan, *child);
         });
}

}  // namespace

Status CheckLockScans(std::span<const LockScan> scans, Relation* root, StatementContext* context) {
  for (LockScan scan : scans) {
    const auto searches_details = [&](const Relation* relation) {
      return SearchesWaitDetails(scan, *relation);
    };
    if (std::ranges::any_of(ListRelations(root), searches_details)) {
      std::erase_if(scan, [](const auto& column) { return column.second == "granted"; });
    }
    const auto restricts_scan = [&](const Relation* relation) {
      const bool is_left_join = relation->kind == Relation::Kind::kLeftJoin;
      return PassesScannedRows(scan, is_left_join ? *relation->children[1] : *relation) &&
             std::ranges::any_of(relation->conditions, [&](const ExpressionPtr& condition) {
               return ExcludesMissingLocks(scan, *condition, context);
             });
    };
    if (std::ranges::any_of(ListRelations(root), restricts_scan)) continue;
    return Error{
        .sqlstate = std::string(sqlstate::kFeatureNotSupported),
        .message =
            "reading the granted locks of tables and transactions from pg_locks is not supported",
        .hint =
            "Add the condition locktype = 'advisory' OR NOT granted. A search by mode or database "
            "needs the former."};
  }
  return {};
}

}  // namespace kintsugi::sql
