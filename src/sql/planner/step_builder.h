#pragma once

#include <map>
#include <vector>

#include "common/status.h"
#include "sql/generator/sql_generator.h"
#include "sql/plan.h"
#include "sql/planner/distributor.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Turns distributed operators into the steps of a plan, each after the steps that it reads.
class StepBuilder {
 public:
  StepBuilder(StatementContext* context, Distributor* distributor, Plan* plan)
      : context_(context), distributor_(distributor), plan_(plan) {}

  // These require that the relation is distributed and that its used variables are marked.
  // Adds the steps of a write or of a gathered relation, unless they exist.
  Status AddSteps(const Relation& relation);
  // Adds steps of which the last returns `columns`.
  Status AddResult(const Relation& relation, const std::vector<VariableId>& columns);
  // Adds no step for a constant or a parameter.
  Result<ValueSource> GetValueSource(const ExpressionPtr& value);

  // The constants of a statement template that the plan takes as its parameters.
  ExpressionList& template_parameters() { return template_parameters_; }

 private:
  class Environment;
  struct Rows {
    RowSource source;
    std::vector<VariableId> columns;
  };

  // Adds steps that evaluate expressions of no variables into one row. Returns its first column.
  Result<ValueSource> AddEvaluation(const ExpressionList& values);
  // Evaluates the computed keys in one step, where GetValueSource() would add a step for each.
  Status EvaluateKeys(const std::vector<ShardKey>& keys);
  // Returns an input that holds the rows of `relation`, with at least its used variables.
  Result<Rows> GetRows(const Relation& relation);
  Result<Rows> AddRows(const Relation& relation);
  Result<Rows> AddQuery(const Relation& relation, std::vector<VariableId> columns);
  Result<Rows> AddWriteStep(const Relation& write, std::vector<VariableId> columns);
  Status AddKeySearch(const Relation& relation, const std::vector<VariableId>& columns,
                      Environment* environment, Step* step);
  Status AddRestrictedSql(const Relation& relation, const std::vector<VariableId>& columns,
                          VariableId key, Environment* environment, Step* step);
  // Sets the `scans` of the step of `relation`, after its SQL has been generated.
  Status AddScans(const Relation& relation, const Environment& environment, Step* step);
  Status SetUniqueKey(const Relation& filter, TableScan* scan);
  // `values` has what the rows may hold in some of the table's columns, by id.
  Status SetUniqueKey(const catalog::Table& table, const catalog::Index& index,
                      const std::map<uint32_t, std::vector<ShardKey>>& values, TableScan* scan);
  // Sets the step's `unique_checks`, after its SQL has been generated.
  Status AddUniqueChecks(const Relation& write, Step* step);
  Result<Rows> AddCall(const Relation& call);
  Rows AppendStep(Step step, std::vector<VariableId> columns);
  Status SetRoute(const Relation& relation, Environment* environment, Step* step);

  StatementContext* const context_;
  Distributor* const distributor_;
  Plan* const plan_;
  std::map<const Relation*, Rows> rows_;
  std::map<ExpressionPtr, ValueSource> value_sources_;
  ExpressionList template_parameters_;
  bool is_conditional_ = false;           // Whether the rows of the new steps may go unread.
  std::vector<RelationPtr> evaluations_;  // Keeps the keys of rows_ alive.
};

}  // namespace kintsugi::sql
