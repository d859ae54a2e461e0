#pragma once

#include <utility>
#include <vector>

#include "common/status.h"
#include "sql/binder/scope.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Rewrites the expressions of a grouped query so that they read only its keys and aggregates.
class Grouping {
 public:
  Grouping(const Scope& scope, const ExpressionList& keys, StatementContext* context);

  // Fails with 42803 if `expression` reads an ungrouped column. Equal nodes give equal nodes.
  Result<ExpressionPtr> Rewrite(const ExpressionPtr& expression);
  // Call it after every Rewrite.
  RelationPtr MakeAggregation(RelationPtr child) const;
  // The tables whose primary keys have determined ungrouped columns.
  const std::vector<const catalog::Table*>& determining_tables() const {
    return determining_tables_;
  }

 private:
  Result<ExpressionPtr> RewriteNode(const ExpressionPtr& expression);
  Status CheckVariable(VariableId variable);
  bool IsKey(VariableId variable) const;
  bool HasGroupedPrimaryKey(const Relation& scan) const;

  const Scope& scope_;
  StatementContext* const context_;
  std::vector<Definition> keys_;
  std::vector<const catalog::Table*> determining_tables_;  // One for each dependent key.
  std::vector<std::pair<ExpressionPtr, ExpressionPtr>> rewritten_;
};

}  // namespace kintsugi::sql
