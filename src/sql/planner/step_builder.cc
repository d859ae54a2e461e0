#include "sql/planner/step_builder.h"

#include <algorithm>
#include <set>

#include "catalog/catalog.h"
#include "sql/deferred_error.h"
#include "sql/planner/index_lookups.h"
#include "sql/planner/key_guards.h"
#include "sql/planner/key_restriction.h"
#include "sql/planner/key_search.h"
#include "sql/planner/normalize.h"
#include "sql/planner/replay_safety.h"
#include "sql/planner/row_changes.h"
#include "sql/planner/row_key.h"
#include "sql/planner/row_locks.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

constexpr size_t kMaxStepCount = 10'000;
// Below SQLite's limit on a result's columns.
constexpr size_t kMaxEvaluatedKeyCount = 1000;
constexpr size_t kMaxGuardedKeyCount = 100;

std::vector<VariableId> ListUsedVariables(const Relation& relation) {
  return {relation.used_variables.begin(), relation.used_variables.end()};
}

// A foreign key may refer to a later row of its statement, DO UPDATE must see all repeated keys,
// and a subquery must not see the statement's earlier rows.
bool IsSplittable(const Relation& write) {
  const WriteAction& action = *write.write;
  const auto& constraints = write.table->constraints();
  return action.command == Command::kInsert && GetSubqueries(write).empty() &&
         (!action.conflict || action.conflict->assignments.empty()) &&
         std::none_of(constraints.begin(), constraints.end(), [&](const auto& constraint) {
           return constraint.referenced_table_id() == write.table->id();
         });
}

// Whether each batch of a write would get the same result from this subquery.
bool IsIndependentOfBatches(const Expression* subquery) {
  return !IsVolatile(*subquery->relation) &&
         !ContainsRelation(*subquery->relation, [](const Relation& node) {
           return node.kind == Kind::kTable || node.kind == Kind::kInput || node.IsStep();
         });
}

// A referential action would run before the later batches, and skipped rows are counted in each.
bool IsBatchable(const Relation& write) {
  const WriteAction& action = *write.write;
  const Relation* source = write.children[0].get();
  while (source->kind == Kind::kCompute && GetSubqueries(*source).empty())
    source = source->children[0].get();
  return action.command == Command::kInsert &&
         std::ranges::all_of(GetSubqueries(write), IsIndependentOfBatches) &&
         action.cascade_targets.empty() && action.skipped_count_variable == 0 &&
         (action.partitioned_rows != nullptr || source->IsStep());
}

// Whether the parameter `value` is a step that PostgreSQL would evaluate only for a row.
bool MayGoUnread(const Expression& value) {
  return value.kind == Expression::Kind::kOnce &&
         (IsHostNode(*value.arguments[0]) || ContainsSubquery(*value.arguments[0]));
}

// `step` evaluates `relation`, and is about to be appended to `plan`. WITH TIES is a window.
void RecordLimitAfterEffects(const Relation& relation, const Step& step, const Plan& plan,
                             StatementContext* context) {
  if (!context->needs_fallback || context->limits_after_effects ||
      (!step.IsWrite() && std::ranges::none_of(plan.steps, &Step::HasIrreversibleEffects))) {
    return;
  }
  const auto limits_rows = [](const Relation& node) {
    return node.limit != nullptr || node.kind == Kind::kWindow;
  };
  context->limits_after_effects =
      limits_rows(relation) ||
      std::ranges::any_of(GetOperands(relation), [&](const Relation* operand) {
        return ContainsRelation(*operand, limits_rows);
      });
}

}  // namespace

// Collects the parameters, inputs and tables of one step while its SQL is generated.
class StepBuilder::Environment : public SqlEnvironment {
 public:
  Environment(StepBuilder* builder, Step* step, const Location& location)
      : builder_(builder), step_(step), location_(location) {}

  Result<size_t> AddParameter(const ExpressionPtr& value) override {
    const bool was_conditional = builder_->is_conditional_;
    builder_->is_conditional_ |= MayGoUnread(*value);
    ASSIGN_OR_RETURN(ValueSource source, builder_->GetValueSource(value));
    builder_->is_conditional_ = was_conditional;
    const auto [entry, is_new] =
        parameter_numbers_.try_emplace({source.kind, source.index}, step_->parameters.size() + 1);
    if (is_new) step_->parameters.push_back(std::move(source));
    return entry->second;
  }

  size_t AddErrorParameters(const ExpressionPtr& value) override {
    return MayGoUnread(*value) ? AddStepErrorParameters(builder_->value_sources_.at(value).index)
                               : 0;
  }

  bool IsInput(const Relation& relation) const override {
    return relation.IsStep() || relation.kind == Kind::kInput || IsDirectRowList(relation);
  }

  Result<Input> AddInput(const Relation& relation) override {
    ASSIGN_OR_RETURN(Rows rows, builder_->GetRows(relation));
    const bool is_values = rows.source.kind == RowSource::Kind::kValues;
    const InputKey key = {rows.source.kind, rows.source.index, is_values ? rows.columns[0] : 0};
    const auto [entry, is_new] = input_numbers_.try_emplace(key, step_->inputs.size() + 1);
    const size_t error_parameter = rows.source.kind == RowSource::Kind::kStepResult
                                       ? AddStepErrorParameters(rows.source.index)
                                       : 0;
    if (is_new) step_->inputs.push_back(std::move(rows.source));
    if (!is_new) repeated_input_numbers_.insert(entry->second);
    return Input{entry->second, std::move(rows.columns), error_parameter};
  }

  Result<Input> AddConditionalInput(const Relation& relation) override {
    const bool was_conditional = std::exchange(builder_->is_conditional_, true);
    Result<Input> input = AddInput(relation);
    builder_->is_conditional_ = was_conditional;
    return input;
  }

  // Sets the step's `keyed_input_index`, if the rows of `key` have no other use in its SQL.
  Status SetKeyedInput(const ShardKey& key) {
    ASSIGN_OR_RETURN(const Rows rows, builder_->GetRows(*key.rows));
    const auto entry = input_numbers_.find({RowSource::Kind::kStepResult, rows.source.index, 0});
    const auto column = std::ranges::find(rows.columns, key.value->id);
    if (rows.source.kind == RowSource::Kind::kStepResult && entry != input_numbers_.end() &&
        !repeated_input_numbers_.contains(entry->second) && column != rows.columns.end()) {
      step_->keyed_input_index = entry->second - 1;
      step_->key_column = column - rows.columns.begin();
    }
    return {};
  }

  // By their first variables.
  const std::map<VariableId, TableScan>& scans() const { return scans_; }

  void AddScan(const Relation& scan) override {
    step_->locks_rows |= scan.is_locked && !step_->IsWrite();
    step_->fails_if_locked |= scan.fails_if_locked;
    step_->skips_locked_rows |= scan.skips_locked_rows;
    step_->scans_shard_tables |= scan.table->kind() != catalog::TABLE_REFERENCE;
    if (scan.table->is_entry_table()) step_->global_index_id = scan.table->indexes(0).id();
    if (scan.table->kind() != catalog::TABLE_REFERENCE) {
      scans_[scan.variables[0]] = {.table_id = scan.table->id()};
      return;
    }
    std::vector<TableId>& ids = step_->reference_table_ids;
    if (std::find(ids.begin(), ids.end(), scan.table->id()) == ids.end()) {
      ids.push_back(scan.table->id());
    }
    for (int index = 0; index < scan.table->columns_size(); ++index) {
      if (!scan.used_variables.contains(scan.variables[index])) continue;
      step_->reference_column_mask |= GetColumnMask(scan.table->columns(index).id());
    }
  }

  ExpressionPtr SimplifyCondition(const ExpressionPtr& condition) override {
    if (!IsLongKeyList(condition, location_)) return condition;
    const ExpressionPtr& operand = condition->arguments[0];
    // The keys are unpadded literals, so they lack the column's length.
    const VariableId key = builder_->context_->AddVariable(operand->type.oid);
    const RelationPtr keys = builder_->evaluations_.emplace_back(
        MakeRelation({.kind = Kind::kInput,
                      .variables = {key},
                      .source = {.kind = RowSource::Kind::kShardKeys, .column_count = 1},
                      .used_variables = {key}}));
    return MakeExpression({.kind = Expression::Kind::kInSubquery,
                           .type = types::oid::kBool,
                           .arguments = {operand},
                           .relation = keys,
                           .outputs = {key}});
  }

 private:
  using InputKey = std::tuple<RowSource::Kind, size_t, VariableId>;

  // Returns the number of the first parameter, or 0 if that step does not defer its error.
  size_t AddStepErrorParameters(size_t step_index) {
    if (!builder_->plan_->steps[step_index].defers_error) return 0;
    const auto [entry, is_new] = parameter_numbers_.try_emplace(
        {ValueSource::Kind::kStepError, step_index}, step_->parameters.size() + 1);
    for (size_t field = 0; is_new && field < kDeferredErrorFieldCount; ++field) {
      step_->parameters.push_back({ValueSource::Kind::kStepError, step_index, field});
    }
    return entry->second;
  }

  StepBuilder* const builder_;
  Step* const step_;
  const Location& location_;
  std::map<std::pair<ValueSource::Kind, size_t>, size_t> parameter_numbers_;
  std::map<InputKey, size_t> input_numbers_;
  std::set<size_t> repeated_input_numbers_;
  std::map<VariableId, TableScan> scans_;
};

Result<ValueSource> StepBuilder::GetValueSource(const ExpressionPtr& value) {
  if (value->kind == Expression::Kind::kParameter) {
    return ValueSource{.kind = ValueSource::Kind::kParameter, .index = value->id};
  }
  if (value->kind == Expression::Kind::kConstant && !value->DependsOnLiteral()) {
    return ValueSource{.kind = ValueSource::Kind::kConstant, .constant = value->value};
  }
  if (const auto found = value_sources_.find(value); found != value_sources_.end()) {
    return found->second;
  }
  ValueSource source{.kind = ValueSource::Kind::kStepResult};
  if (value->kind == Expression::Kind::kConstant) {
    source = {.kind = ValueSource::Kind::kParameter, .index = template_parameters_.size()};
    template_parameters_.push_back(value);
  } else if (value->kind == Expression::Kind::kNextValue) {
    Step step{.route = Route::kNextSequenceValue, .sequence_id = value->id};
    if (value->guard != nullptr) {
      ASSIGN_OR_RETURN(const ExpressionPtr guard, SimplifyExpression(value->guard, context_));
      ASSIGN_OR_RETURN(const ValueSource result, AddEvaluation({guard}));
      step.inputs = {{.index = result.index, .column_count = 1}};
      step.argument_count = source.column = 1;
    }
    source.index =
        AppendStep(std::move(step), std::vector<VariableId>(source.column + 1)).source.index;
  } else if (const Expression* subquery = FindEntrySubquery(*value)) {
    // It has at most one row, so no further step has to check that.
    RETURN_IF_ERROR(distributor_->Distribute(subquery->relation.get()));
    MarkUsedVariables(subquery->relation.get(), {subquery->outputs[0]});
    ASSIGN_OR_RETURN(const Rows rows, GetRows(*subquery->relation));
    source.index = rows.source.index;
    source.column = std::ranges::find(rows.columns, subquery->outputs[0]) - rows.columns.begin();
  } else {
    const bool is_wrapped = value->kind == Expression::Kind::kOnce;
    ASSIGN_OR_RETURN(source, AddEvaluation({is_wrapped ? value->arguments[0] : value}));
  }
  return value_sources_[value] = source;
}

Result<ValueSource> StepBuilder::AddEvaluation(const ExpressionList& values) {
  std::vector<Definition> definitions;
  std::vector<VariableId> results;
  results.reserve(values.size());
  for (const ExpressionPtr& value : values) {
    results.push_back(context_->AddDefinition(value, &definitions));
  }
  Relation* row = evaluations_.emplace_back(MakeCompute(MakeEmptyRow(), definitions)).get();
  PushDownConditions(row);
  RETURN_IF_ERROR(distributor_->Distribute(row));
  MarkUsedVariables(row, VariableSet(results.begin(), results.end()));
  ASSIGN_OR_RETURN(const Rows rows, AddQuery(*row, results));
  return ValueSource{.kind = ValueSource::Kind::kStepResult, .index = rows.source.index};
}

Status StepBuilder::EvaluateKeys(const std::vector<ShardKey>& keys) {
  ExpressionList values;
  for (const ShardKey& key : keys) {
    const Expression::Kind kind = key.value->kind;
    const bool is_computed = kind == Expression::Kind::kCall || kind == Expression::Kind::kCast ||
                             kind == Expression::Kind::kCase;
    if (is_computed && key.rows == nullptr && !ContainsSubquery(*key.value) &&
        !value_sources_.contains(key.value) && values.size() < kMaxEvaluatedKeyCount) {
      values.push_back(key.value);
    }
  }
  if (values.size() < 2) return {};
  ASSIGN_OR_RETURN(ValueSource source, AddEvaluation(values));
  for (; source.column < values.size(); ++source.column) {
    value_sources_[values[source.column]] = source;
  }
  return {};
}

StepBuilder::Rows StepBuilder::AppendStep(Step step, std::vector<VariableId> columns) {
  step.column_count = columns.size();
  plan_->steps.push_back(std::move(step));
  return {{.kind = RowSource::Kind::kStepResult,
           .index = plan_->steps.size() - 1,
           .column_count = columns.size()},
          std::move(columns)};
}

Status StepBuilder::SetRoute(const Relation& relation, Environment* environment, Step* step) {
  const Location& location = step->IsWrite() ? relation.write->location : relation.location;
  if (plan_->steps.size() >= kMaxStepCount) {
    return MakeError(sqlstate::kStatementTooComplex, "statement needs more than {} steps",
                     kMaxStepCount);
  }
  if (location.kind == Location::Kind::kAnywhere) return {};
  step->colocation_id = location.colocation_id;
  step->key_type = location.key_type;
  step->route = location.keys.empty() ? Route::kAllShards : Route::kKeys;
  if (location.is_plain) {
    step->route = Route::kPlainShard;
    if (const ExpressionPtr key = FindRowKey(relation)) {
      step->key_type = key->type;
      ASSIGN_OR_RETURN(step->row_key, GetValueSource(key));
    }
  }
  std::vector<ShardKey> keys = location.keys;
  if (keys.size() == 1 && keys[0].rows != nullptr && step->TakesLocks()) {
    RETURN_IF_ERROR(environment->SetKeyedInput(keys[0]));
    if (keys[0].partitions_rows) {
      KINTSUGI_CHECK(step->keyed_input_index == 0);
      step->keyed_input_index.reset();
      step->route = Route::kPartitionedInput;
      step->touches_only_keys = true;
      return {};
    }
  }
  for (ShardKey& key : keys) {
    // Each guard takes a pass over the relation.
    if (key.rows != nullptr || keys.size() <= kMaxGuardedKeyCount)
      key.value = MakeGuardedKey(relation, key, context_);
  }
  RETURN_IF_ERROR(EvaluateKeys(keys));
  for (const ShardKey& key : keys) {
    ASSIGN_OR_RETURN(ValueSource source, GetValueSource(key.value));
    step->keys.push_back({std::move(source), key.is_array || key.rows != nullptr});
  }
  // Tables are joined on shards only through equal keys, so no other key's rows matter.
  step->touches_only_keys = step->route == Route::kKeys && (step->IsWrite() || step->locks_rows);
  return {};
}

Result<StepBuilder::Rows> StepBuilder::AddQuery(const Relation& relation,
                                                std::vector<VariableId> columns) {
  Step step;
  Environment environment(this, &step, relation.location);
  ASSIGN_OR_RETURN(step.sql, SqlGenerator(context_, &environment).GenerateQuery(relation, columns));
  RETURN_IF_ERROR(SetRoute(relation, &environment, &step));
  RETURN_IF_ERROR(AddScans(relation, environment, &step));
  if (step.locks_rows) RETURN_IF_ERROR(AddKeySearch(relation, columns, &environment, &step));
  step.defers_error = is_conditional_ && !step.locks_rows;
  if (columns.empty()) columns.push_back(0);
  RecordLimitAfterEffects(relation, step, *plan_, context_);
  return AppendStep(std::move(step), std::move(columns));
}

Result<StepBuilder::Rows> StepBuilder::AddWriteStep(const Relation& write,
                                                    std::vector<VariableId> columns) {
  const WriteAction& action = *write.write;
  if (columns.empty() && action.is_read) columns.push_back(0);
  Step step{.written_table_id = write.table->id(),
            .is_splittable = IsSplittable(write),
            .postponed_constraint_ids = action.postponed_constraint_ids};
  if (action.conflict) {
    step.conflict_action = action.conflict->assignments.empty() ? ConflictAction::kDoNothing
                                                                : ConflictAction::kDoUpdate;
  }
  for (const catalog::Table* table : action.cascade_targets) {
    step.cascade_table_ids.push_back(table->id());
  }
  const Location no_keys;
  const bool is_routed_by_keys =
      action.partitioned_rows == nullptr && write.table->kind() != catalog::TABLE_REFERENCE;
  Environment environment(this, &step, is_routed_by_keys ? action.location : no_keys);
  if (action.partitioned_rows != nullptr) {
    ASSIGN_OR_RETURN(const SqlEnvironment::Input input,
                     environment.AddInput(*action.partitioned_rows));
    step.key_column =
        std::find(input.columns.begin(), input.columns.end(), action.partition_variable) -
        input.columns.begin();
  }
  SqlGenerator generator(context_, &environment);
  step.is_replay_safe = IsReplaySafe(write);
  generator.set_checks_work(!step.is_replay_safe);
  ASSIGN_OR_RETURN(step.sql, generator.GenerateWrite(write, columns));
  RETURN_IF_ERROR(SetRoute(write, &environment, &step));
  RETURN_IF_ERROR(AddScans(write, environment, &step));
  RETURN_IF_ERROR(AddUniqueChecks(write, &step));
  if (write.table->kind() == catalog::TABLE_REFERENCE) step.route = Route::kReferenceWrite;
  if (action.partitioned_rows != nullptr) {
    step.route = Route::kPartitionedInput;
    step.touches_only_keys = true;
  }
  step.is_batchable =
      IsBatchable(write) && (action.partitioned_rows != nullptr || step.inputs.size() == 1);
  RETURN_IF_ERROR(AddKeySearch(write, columns, &environment, &step));
  if (action.is_counted) plan_->counted_step = plan_->steps.size();
  RecordLimitAfterEffects(write, step, *plan_, context_);
  return AppendStep(std::move(step), std::move(columns));
}

Status StepBuilder::AddScans(const Relation& relation, const Environment& environment, Step* step) {
  if (environment.scans().empty()) return {};
  // A scan with several parents maps to null.
  std::map<VariableId, const Relation*> filters;
  for (const Relation* parent : ListRelations(const_cast<Relation*>(&relation))) {
    for (const Relation* child : GetOperands(*parent)) {
      if (child->kind != Kind::kTable) continue;
      const bool is_filter = parent->kind == Kind::kFilter && parent->children[0].get() == child;
      const auto [entry, is_new] = filters.emplace(child->variables[0], parent);
      if (!is_new || !is_filter) entry->second = nullptr;
    }
  }
  for (const auto& [variable, scan] : environment.scans()) {
    step->scans.push_back(scan);
    if (const Relation* filter = filters[variable])
      RETURN_IF_ERROR(SetUniqueKey(*filter, &step->scans.back()));
  }
  return {};
}

Status StepBuilder::SetUniqueKey(const Relation& filter, TableScan* scan) {
  const catalog::Table& table = *filter.children[0]->table;
  const std::map<uint32_t, std::vector<ShardKey>> values = FindListedValues(&filter);
  for (const catalog::Index& index : table.indexes()) {
    if (scan->unique_key.empty()) RETURN_IF_ERROR(SetUniqueKey(table, index, values, scan));
  }
  return {};
}

Status StepBuilder::SetUniqueKey(const catalog::Table& table, const catalog::Index& index,
                                 const std::map<uint32_t, std::vector<ShardKey>>& values,
                                 TableScan* scan) {
  const std::set<catalog::ColumnId> ids = ListKeyColumns(index);
  // The locks of a value are under its distribution key.
  const bool has_key =
      table.kind() != catalog::TABLE_DISTRIBUTED || ids.contains(table.distribution_column_id());
  if (!has_key || !std::ranges::all_of(ids, [&](auto id) { return values.contains(id); }))
    return {};
  for (const catalog::ColumnId id : ids) {
    TableScan::Column column{
        id, catalog::FindColumn(table, id)->type_oid(),
        table.kind() == catalog::TABLE_DISTRIBUTED && id == table.distribution_column_id()};
    for (const ShardKey& key : values.at(id)) {
      ASSIGN_OR_RETURN(ValueSource source, GetValueSource(key.value));
      column.values.push_back({std::move(source), key.is_array});
    }
    scan->unique_key.push_back(std::move(column));
  }
  return {};
}

Status StepBuilder::AddUniqueChecks(const Relation& write, Step* step) {
  const catalog::Table& table = *write.table;
  if (table.kind() == catalog::TABLE_REFERENCE) return {};
  // No value may need a further step.
  const auto is_available = [this](const ShardKey& key) {
    return key.value->kind == Expression::Kind::kConstant ||
           key.value->kind == Expression::Kind::kParameter || value_sources_.contains(key.value);
  };
  for (const catalog::Index* index : ListCheckedIndexes(write)) {
    std::map<uint32_t, std::vector<ShardKey>> values = FindWrittenValues(write, *index);
    std::erase_if(values, [&](const auto& column) {
      return !std::ranges::all_of(column.second, is_available);
    });
    step->unique_checks.push_back({.table_id = table.id()});
    RETURN_IF_ERROR(SetUniqueKey(table, *index, values, &step->unique_checks.back()));
  }
  return {};
}

Status StepBuilder::AddKeySearch(const Relation& relation, const std::vector<VariableId>& columns,
                                 Environment* environment, Step* step) {
  if (step->skips_locked_rows) return {};
  const std::optional<SearchedRows> searched = FindSearchedRows(relation);
  if (!searched || step->is_replay_safe) return {};
  // A postponed foreign key check must see the statement's writes, which the snapshot lacks.
  if (!step->IsWrite() && std::ranges::any_of(plan_->steps, &Step::IsWrite)) return {};
  KeySearch& search = step->key_search.emplace();
  ASSIGN_OR_RETURN(
      search.sql,
      SqlGenerator(context_, environment).GenerateQuery(*searched->rows, {searched->key}));
  return AddRestrictedSql(relation, columns, searched->key, environment, step);
}

Status StepBuilder::AddRestrictedSql(const Relation& relation,
                                     const std::vector<VariableId>& columns, VariableId key,
                                     Environment* environment, Step* step) {
  const size_t input_count = step->inputs.size();
  SqlGenerator generator(context_, environment);
  generator.set_checks_work(step->IsWrite());
  generator.RestrictScan(key, input_count + 1);
  ASSIGN_OR_RETURN(step->key_search->restricted_sql,
                   step->IsWrite() ? generator.GenerateWrite(relation, columns)
                                   : generator.GenerateQuery(relation, columns));
  KINTSUGI_CHECK(step->inputs.size() == input_count);
  return {};
}

Result<StepBuilder::Rows> StepBuilder::AddCall(const Relation& call) {
  const Relation& child = *call.children[0];
  Step step{.route = Route::kRoutine, .routine_id = call.object_id};
  if (call.kind == Kind::kSequence) {
    step = {.route = Route::kNextSequenceValue,
            .sequence_id = call.object_id,
            .sequence_value_count = call.variables.size()};
  }
  if (call.limit != nullptr) {
    ASSIGN_OR_RETURN(step.parameters.emplace_back(), GetValueSource(call.limit));
  }
  Result<Rows> input = Rows();
  if (call.child_outputs.empty()) {
    input = GetRows(child);
  } else {
    const std::vector<VariableId>& arguments = call.child_outputs[0];
    step.argument_count = arguments.size();
    std::vector<VariableId> columns = ListUsedVariables(child);
    std::erase_if(columns, [&](VariableId column) {
      return std::find(arguments.begin(), arguments.end(), column) != arguments.end();
    });
    columns.insert(columns.end(), arguments.begin(), arguments.end());
    input = AddQuery(child, std::move(columns));
  }
  RETURN_IF_ERROR(input.status());
  step.inputs = {input->source};
  input->columns.insert(input->columns.end(), call.variables.begin(), call.variables.end());
  return AppendStep(std::move(step), input->columns);
}

Result<StepBuilder::Rows> StepBuilder::AddRows(const Relation& relation) {
  if (relation.kind == Kind::kInput) return Rows{relation.source, relation.variables};
  if (relation.kind == Kind::kWrite) return AddWriteStep(relation, ListUsedVariables(relation));
  if (relation.IsStep()) return AddCall(relation);
  if (!IsDirectRowList(relation)) return AddQuery(relation, ListUsedVariables(relation));
  Rows rows{{.kind = RowSource::Kind::kValues, .column_count = relation.variables.size()},
            relation.variables};
  for (const ExpressionList& row : relation.rows) {
    for (const ExpressionPtr& value : row) {
      ASSIGN_OR_RETURN(rows.source.values.emplace_back(), GetValueSource(value));
    }
  }
  return rows;
}

Result<StepBuilder::Rows> StepBuilder::GetRows(const Relation& relation) {
  const Relation& identity = GetRowsIdentity(relation);
  if (const auto found = rows_.find(&identity); found != rows_.end()) return found->second;
  ASSIGN_OR_RETURN(Rows rows, AddRows(identity));
  return rows_[&identity] = std::move(rows);
}

Status StepBuilder::AddSteps(const Relation& relation) { return GetRows(relation).status(); }

Status StepBuilder::AddResult(const Relation& relation, const std::vector<VariableId>& columns) {
  const bool is_new_write = relation.kind == Kind::kWrite && !rows_.contains(&relation);
  RETURN_IF_ERROR(
      (is_new_write ? AddWriteStep(relation, columns) : AddQuery(relation, columns)).status());
  RestrictDeferredErrors(plan_);
  return {};
}

}  // namespace kintsugi::sql
