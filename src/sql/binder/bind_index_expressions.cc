// Binds the expressions of global indexes over each scan, for the planner to match.

#include "sql/binder/binder.h"
#include "sql/former_rules.h"

namespace kintsugi::sql {

ExpressionPtr Binder::BindIndexExpression(const catalog::Expression& stored,
                                          const catalog::Table& table,
                                          std::span<const VariableId> variables) {
  const auto node = ParseExpression(stored.source());
  if (!node.ok()) return nullptr;
  Scope scope;
  ScopeItem& item = scope.items.emplace_back(ScopeItem{.name = table.name()});
  for (int i = 0; i < table.columns_size(); ++i) {
    item.columns.push_back({table.columns(i).name(), context_->MakeReference(variables[i])});
  }
  ++system_text_depth_;
  const Result<ExpressionPtr> value = BindExpression(**node, {&scope, "index expressions"});
  --system_text_depth_;
  return value.ok() ? *value : nullptr;
}

void Binder::BindIndexExpressions(const Relation& scan) {
  const catalog::Table& table = *scan.table;
  const auto bind = [&](const catalog::Expression& stored, TableExpressionKind kind) {
    // The entries of a stale index follow other rules than a query.
    if (stored.sql().empty() || RecompileIfStale(table, stored, kind, options_.names).has_value())
      return;
    if (const ExpressionPtr value = BindIndexExpression(stored, table, scan.variables))
      context_->index_expressions[{scan.variables[0], &stored}] = value;
  };
  for (const catalog::Index& index : table.indexes()) {
    if (!index.has_global()) continue;
    bind(index.predicate(), TableExpressionKind::kIndexPredicate);
    for (const catalog::IndexKey& key : index.keys()) {
      bind(key.expression(), TableExpressionKind::kIndexExpression);
    }
  }
}

}  // namespace kintsugi::sql
