#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/qualified_names.h"

// Calls of nextval and of routines. Each becomes a step that runs for all rows before the next one.
namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using SequenceAccess = SystemFunction::SequenceAccess;
using pg_query::Node;
namespace oid = types::oid;

SequenceAccess GetSequenceAccess(const StepCall& call) {
  return call.routine == nullptr ? SequenceAccess::kChange : call.routine->sequence_access;
}

bool IsUnconditionalNextValue(const StepCall& call) {
  return call.routine == nullptr && call.arguments.empty();
}

// Whether `change` may change the sequence that `call` uses.
bool MayAffect(const StepCall& change, const StepCall& call) {
  return GetSequenceAccess(change) == SequenceAccess::kChange &&
         GetSequenceAccess(call) != SequenceAccess::kNone && change.variable != call.variable &&
         (change.sequence_id == 0 || call.sequence_id == 0 ||
          change.sequence_id == call.sequence_id);
}

// Whether one step can draw all of a row's values from a sequence.
bool CanMergeDraws(const std::vector<StepCall>& calls) {
  return std::all_of(calls.begin(), calls.end(), IsUnconditionalNextValue);
}

Status MakeUndefinedRelationError(std::string_view name) {
  return MakeError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
}

}  // namespace

Result<catalog::ObjectId> Binder::FindRelationId(std::string_view text) {
  ASSIGN_OR_RETURN(const std::vector<std::string> parts, SplitQualifiedName(text));
  pg_query::RangeVar name;
  name.set_relname(parts.back());
  if (parts.size() > 1) name.set_schemaname(parts[parts.size() - 2]);
  if (parts.size() > 2) name.set_catalogname(parts[0]);
  return FindRelationId(name);
}

std::optional<std::string> GetSequenceArgument(const pg_query::FuncCall& node) {
  if (GetNames(node.funcname()).back() != "nextval" || node.args_size() != 1) return std::nullopt;
  const Node* argument = &node.args(0);
  while (argument->has_type_cast()) {
    const std::string type = GetNames(argument->type_cast().type_name().names()).back();
    if (type != "regclass" && type != "text") return std::nullopt;
    argument = &argument->type_cast().arg();
  }
  if (!argument->a_const().has_sval()) return std::nullopt;
  return argument->a_const().sval().sval();
}

Result<ExpressionPtr> Binder::BindNextValue(const pg_query::FuncCall& node, const Clause& clause) {
  const std::optional<std::string> argument = GetSequenceArgument(node);
  if (options_.catalog == nullptr) {
    return MakeUnsupportedError(fmt::format("nextval as a part of {}", clause.name));
  }
  if (!argument) return MakeUnsupportedError("nextval of anything but a string constant");
  ASSIGN_OR_RETURN(const catalog::ObjectId id, FindRelationId(*argument));
  if (const catalog::Sequence* sequence = options_.catalog->FindSequence(id)) {
    checked_sequence_ids_.insert(sequence->id());
    return DeferNextValue(sequence->id(), clause);
  }
  if (const catalog::Table* table = options_.catalog->FindTableOrView(id)) {
    return MakeError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", table->name());
  }
  return MakeUndefinedRelationError(*argument);
}

Result<ExpressionPtr> Binder::DeferNextValue(uint32_t sequence_id, const Clause& clause) {
  RETURN_IF_ERROR(RefuseConditionalSubquery(*clause.scope, "nextval", /*has_side_effects=*/true));
  // The guard is evaluated for the draw, and its parts again for the expression.
  const ExpressionList& conditions = clause.scope->branch_conditions;
  const ExpressionPtr guard = conditions.empty() ? nullptr : MakeAnd(conditions);
  if (guard != nullptr) {
    if (IsVolatile(*guard)) return MakeUnsupportedError("nextval under a volatile condition");
    bound_node_count_ += guard->weight;
  }
  if (clause.Allows(Clause::kSingleNextValue)) {
    return MakeExpression(
        {.kind = Kind::kNextValue, .type = oid::kInt8, .id = sequence_id, .guard = guard});
  }
  if (!clause.Allows(Clause::kStepCalls)) {
    return MakeUnsupportedError(fmt::format("nextval in {}", clause.name));
  }
  StepCall call{.variable = context_->AddVariable(oid::kInt8), .sequence_id = sequence_id};
  if (guard != nullptr) call.arguments = {guard};
  return context_->MakeReference(clause.scope->step_calls.emplace_back(std::move(call)).variable);
}

uint32_t Binder::FindSequenceId(const Expression& argument) {
  if (argument.kind == Kind::kCast) {
    return argument.type.typmod < 0 ? FindSequenceId(*argument.arguments[0]) : 0;
  }
  const auto read_text = [&](const Expression& value) {
    const bool is_text =
        value.kind == Kind::kConstant && value.value.storage_class() == types::StorageClass::kText;
    return is_text ? context_->ReadConstant(value).bytes() : std::string_view();
  };
  const bool names_owner =
      argument.kind == Kind::kHostCall && argument.text == "pg_get_serial_sequence";
  const Result<catalog::ObjectId> id =
      FindRelationId(read_text(names_owner ? *argument.arguments[0] : argument));
  if (!id.ok()) return 0;
  if (!names_owner) {
    const catalog::Sequence* sequence = options_.catalog->FindSequence(*id);
    return sequence == nullptr ? 0 : sequence->id();
  }
  const catalog::Table* table = options_.catalog->FindTable(*id);
  if (table == nullptr) return 0;
  const catalog::Column* column = catalog::FindColumn(*table, read_text(*argument.arguments[1]));
  for (const catalog::Sequence& sequence : options_.catalog->data().sequences()) {
    if (column != nullptr && sequence.owner_table_id() == table->id() &&
        sequence.owner_column_id() == column->id()) {
      return sequence.id();
    }
  }
  return 0;
}

Result<ExpressionPtr> Binder::DeferRoutine(const SystemFunction& routine, std::string_view name,
                                           ExpressionList arguments, const Clause& clause) {
  if (!clause.Allows(Clause::kStepCalls) || !clause.Allows(Clause::kRoutines)) {
    return MakeUnsupportedError(
        fmt::format("{} in a conditional expression, or outside FROM and the select list,", name));
  }
  RETURN_IF_ERROR(RefuseConditionalSubquery(*clause.scope, name,
                                            routine.sequence_access != SequenceAccess::kRead));
  StepCall call{.variable = context_->AddVariable(routine.result_columns[0].type),
                .routine = &routine,
                .arguments = std::move(arguments)};
  if (routine.sequence_access != SequenceAccess::kNone && !call.arguments.empty()) {
    call.sequence_id = FindSequenceId(*call.arguments[0]);
  }
  std::vector<StepCall>& calls = clause.scope->step_calls;
  // After a nextval of the same row, currval and lastval are that row's value.
  if (routine.sequence_access == SequenceAccess::kRead &&
      (call.arguments.empty() || call.sequence_id != 0)) {
    const auto change = std::find_if(calls.rbegin(), calls.rend(),
                                     [&](const StepCall& other) { return MayAffect(other, call); });
    if (change != calls.rend() && IsUnconditionalNextValue(*change)) {
      return context_->MakeReference(change->variable);
    }
  }
  return context_->MakeReference(calls.emplace_back(std::move(call)).variable);
}

RelationPtr Binder::MakeRoutine(RelationPtr child, const SystemFunction& routine,
                                ExpressionList arguments, std::vector<VariableId> results) {
  std::vector<Definition> definitions;
  std::vector<VariableId> argument_variables;
  for (ExpressionPtr& argument : arguments) {
    argument_variables.push_back(context_->AddDefinition(std::move(argument), &definitions));
  }
  return MakeRelation({.kind = Relation::Kind::kRoutine,
                       .children = {MakeCompute(std::move(child), std::move(definitions))},
                       .variables = std::move(results),
                       .awaits_transaction_lock = routine.awaits_transaction_lock,
                       .child_outputs = {std::move(argument_variables)},
                       .object_id = routine.routine_id});
}

RelationPtr Binder::ApplyStepCalls(RelationPtr relation, const std::vector<StepCall>& calls) {
  if (calls.empty()) return relation;
  step_call_lists_.push_back({calls, !HasAtMostOneRow(*relation)});
  const bool merges_draws = CanMergeDraws(calls);
  std::map<uint32_t, std::vector<VariableId>> pending_draws;
  for (auto call = calls.begin(); call != calls.end(); ++call) {
    if (call->routine != nullptr) {
      relation =
          MakeRoutine(std::move(relation), *call->routine, call->arguments, {call->variable});
      relation->is_select_item = true;
      continue;
    }
    pending_draws[call->sequence_id].push_back(call->variable);
    const auto has_same_sequence = [&](const StepCall& other) { return MayAffect(*call, other); };
    if (merges_draws && std::any_of(call + 1, calls.end(), has_same_sequence)) continue;
    Relation draw{.kind = Relation::Kind::kSequence,
                  .variables = std::exchange(pending_draws[call->sequence_id], {}),
                  .object_id = call->sequence_id};
    std::vector<Definition> guards;
    for (const ExpressionPtr& guard : call->arguments) {
      draw.child_outputs = {{context_->AddDefinition(guard, &guards)}};
    }
    draw.children = {MakeCompute(std::move(relation), std::move(guards))};
    relation = MakeRelation(std::move(draw));
  }
  return relation;
}

// The binder numbers variables in the order of the text, which is PostgreSQL's order of the calls.
Binder::SubqueryOrder Binder::FindSubqueryOrder(const Expression& value,
                                                const std::vector<StepCall>& calls) const {
  SubqueryOrder order;
  if (calls.empty() || step_call_lists_.empty()) return order;
  VariableSet results;
  const auto add_results = [&](const Relation& node) {
    results.insert(node.variables.begin(), node.variables.end());
    return false;
  };
  ContainsNode(value, [&](const Expression& node) {
    return node.relation != nullptr &&
           ContainsRelation(*node.relation, add_results, /*enters_steps=*/true);
  });
  for (const StepCallList& list : step_call_lists_) {
    for (const StepCall& inner : list.calls) {
      if (!results.contains(inner.variable)) continue;
      order.uses_sequence |= GetSequenceAccess(inner) != SequenceAccess::kNone;
      for (const StepCall& own : calls) {
        if (!MayAffect(own, inner) && !MayAffect(inner, own)) continue;
        (own.variable < inner.variable ? order.follows_call : order.precedes_call) = true;
      }
    }
  }
  return order;
}

Status Binder::MakeSubqueryOrderError() {
  return MakeUnsupportedError("using a sequence in this order in a query and in its subquery");
}

// PostgreSQL leaves the order of the nextval calls of different queries to its plan.
Status Binder::CheckSequenceCallOrder() const {
  std::vector<std::pair<const StepCall*, const StepCallList*>> uses;
  for (const StepCallList& list : step_call_lists_) {
    for (const StepCall& call : list.calls) uses.emplace_back(&call, &list);
  }
  RETURN_IF_ERROR(CheckListSize(uses.size(), "sequence and routine calls"));
  for (const auto& [change, list] : uses) {
    if (!list->has_many_rows) continue;
    const bool is_merged = CanMergeDraws(list->calls);
    for (const auto& [call, other_list] : uses) {
      const bool are_draws = change->routine == nullptr && call->routine == nullptr;
      if (!MayAffect(*change, *call) || (are_draws && (is_merged || other_list != list))) continue;
      return MakeUnsupportedError(
          "using a sequence in one call while another call changes it for several rows");
    }
  }
  return {};
}

}  // namespace kintsugi::sql
