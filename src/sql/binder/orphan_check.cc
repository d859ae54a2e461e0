#include "sql/binder/orphan_check.h"

#include "sql/binder/write_order.h"
#include "sql/parser.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

// The lock makes the scan see the latest rows.
RelationPtr MakeLockedScan(const catalog::Table& table, StatementContext* context) {
  Relation scan{.kind = Relation::Kind::kTable,
                .table = &table,
                .is_locked = table.kind() != catalog::TABLE_REFERENCE};
  for (const catalog::Column& column : table.columns()) {
    scan.variables.push_back(context->AddVariable(GetColumnType(column)));
  }
  scan.variables.push_back(context->AddVariable(oid::kInt8));
  return MakeRelation(std::move(scan));
}

ExpressionList GetColumns(const Relation& relation, ddl::ColumnIdSpan column_ids,
                          const StatementContext& context) {
  ExpressionList columns;
  for (const catalog::ColumnId column_id : column_ids) {
    columns.push_back(
        context.MakeReference(relation.variables[GetColumnIndex(*relation.table, column_id)]));
  }
  return columns;
}

ExpressionPtr MakeIsOrphan(const ddl::ForeignKey& key, const ExpressionList& child_key,
                           StatementContext* context) {
  const RelationPtr parent = MakeLockedScan(key.parent, context);
  const ExpressionList parent_key = GetColumns(*parent, key.parent_column_ids(), *context);
  ExpressionList equalities;
  ExpressionList value_tests;
  for (size_t i = 0; i < child_key.size(); ++i) {
    equalities.push_back(MakeOperatorCall("=", parent_key[i], child_key[i]));
    value_tests.push_back(MakeNot(MakeIsNull(child_key[i])));
  }
  const ExpressionPtr has_parent = MakeExpression(
      {.kind = Kind::kExists, .type = oid::kBool, .relation = MakeFilter(parent, equalities)});
  return MakeAnd({key.constraint.is_match_full() ? MakeOr(value_tests) : MakeAnd(value_tests),
                  MakeNot(has_parent)});
}

bool WritesChild(const ddl::ForeignKey& key, const Relation& write) {
  return write.table == &key.child && write.write->command != Command::kDelete;
}

// Whether the rows of `write` have the keys of all possible orphans. Otherwise every child row is
// checked.
bool ReturnsKeys(const ddl::ForeignKey& key, const Relation& write) {
  if (write.table == &key.parent && AssignsAny(write, key.parent_column_ids())) return false;
  return WritesChild(key, write)
             ? !key.constraint.is_match_full()
             : write.table == &key.parent && write.write->command == Command::kDelete;
}

}  // namespace

// The final rows do not show which orphans are older, nor whether a key moved to another row.
bool CanCheckOrphans(const ddl::ForeignKey& key, const Relation& write) {
  const catalog::Constraint& constraint = key.constraint;
  const bool returns_keys = ReturnsKeys(key, write);
  const bool only_writes_child =
      WritesChild(key, write) &&
      !(write.table == &key.parent && AssignsAny(write, key.parent_column_ids()));
  return !constraint.is_deferrable() &&
         (!constraint.is_not_valid() ||
          (returns_keys && write.write->command != Command::kUpdate)) &&
         (only_writes_child || returns_keys || constraint.on_update() != catalog::ACTION_RESTRICT);
}

Result<RelationPtr> MakeOrphanCheck(const ddl::ForeignKey& key, const RelationPtr& write,
                                    StatementContext* context) {
  const bool writes_child = WritesChild(key, *write);
  if (!CanCheckOrphans(key, *write)) {
    return MakeUnsupportedError(fmt::format(
        "updating keys on both sides of the RESTRICT, NOT VALID or DEFERRABLE foreign key \"{}\" "
        "in one statement",
        key.constraint.name()));
  }

  const RelationPtr child = MakeLockedScan(key.child, context);
  const ExpressionList child_key = GetColumns(*child, key.child_column_ids(), *context);
  ExpressionList conditions;
  if (ReturnsKeys(key, *write)) {
    Expression is_written{
        .kind = Kind::kInSubquery, .type = oid::kBool, .arguments = child_key, .relation = write};
    for (const ExpressionPtr& column : GetColumns(
             *write, writes_child ? key.child_column_ids() : key.parent_column_ids(), *context)) {
      is_written.outputs.push_back(column->id);
    }
    conditions.push_back(MakeExpression(std::move(is_written)));
  }
  conditions.push_back(MakeIsOrphan(key, child_key, context));

  const ddl::Key parameters = ddl::RenderParameters(child_key.size());
  const std::string failure = writes_child ? key.RenderMissingParentError(parameters)
                                           : key.RenderStillReferencedError(parameters);
  std::vector<Definition> definitions;
  context->AddDefinition(MakeExpression({.kind = Kind::kStoredSql,
                                         .type = oid::kBool,
                                         .arguments = child_key,
                                         .text = "SELECT " + failure}),
                         &definitions);
  return MakeCompute(MakeFilter(child, std::move(conditions)), std::move(definitions));
}

}  // namespace kintsugi::sql
