#include "sql/binder/packed_common_tables.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
namespace oid = types::oid;

bool MayDifferBetweenReferences(const CommonTable& table) {
  const Relation& body = *table.body;
  return table.reference_count > 1 && IsMaterialized(table) &&
         (IsVolatile(body) || DependsOnRowOrder(body)) && IsCorrelated(body);
}

// Makes the body of `table` unpack a variable, and returns the row that defines it.
Result<RelationPtr> PackRows(CommonTable* table, StatementContext* context) {
  if (table->outputs.size() > types::kMaxPackedColumns) {
    return MakeUnsupportedError(
        fmt::format("several references to a correlated WITH query of more than {} columns",
                    types::kMaxPackedColumns));
  }
  Expression pack{.kind = Expression::Kind::kAggregate, .type = oid::kBytea};
  for (VariableId& output : table->outputs) {
    pack.arguments.push_back(context->MakeReference(output));
    output = context->AddVariable(context->GetVariable(output));
  }
  if (pack.arguments.empty()) pack.arguments.push_back(MakeNull(oid::kBool));
  pack.call = types::ResolvePackRows();
  for (const ExpressionPtr& column : pack.arguments) {
    pack.call.argument_types.push_back(column->type.oid);
  }
  pack.clauses.argument_count = pack.arguments.size();
  std::vector<Definition> definitions;
  const VariableId packed_rows = context->AddDefinition(
      MakeAggregateSubquery(table->body, MakeExpression(std::move(pack)), context), &definitions);
  table->body = MakeRelation(
      {.kind = Kind::kFunction,
       .variables = table->outputs,
       .function = MakeCall(types::ResolveUnpackRows(), {context->MakeReference(packed_rows)})});
  table->body->variables.push_back(context->AddVariable(oid::kInt8));
  return MakeCompute(MakeEmptyRow(), std::move(definitions));
}

}  // namespace

Result<RelationPtr> PackCorrelatedCommonTables(RelationPtr query,
                                               std::span<const CommonTableEntry> entries,
                                               StatementContext* context) {
  std::vector<RelationPtr> packed_rows;
  for (const CommonTableEntry& entry : entries) {
    if (!MayDifferBetweenReferences(*entry.table)) continue;
    ASSIGN_OR_RETURN(packed_rows.emplace_back(), PackRows(entry.table.get(), context));
  }
  if (packed_rows.empty()) return query;
  // A join does not keep the order of its operand.
  RelationPtr& rows = query->order_keys.empty() ? query : query->children[0];
  packed_rows.push_back(rows);
  rows = MakeRelation({.kind = Kind::kInnerJoin, .children = std::move(packed_rows)});
  return query;
}

}  // namespace kintsugi::sql
