// BEFORE row triggers. Those that only assign fields of NEW are inlined into the write. Otherwise a
// routine between the write's source and the write runs all of them.

#include <algorithm>

#include "catalog/functions.h"
#include "sql/binder/binder.h"
#include "sql/binder/write_target.h"
#include "sql/plpgsql/program_parser.h"
#include "sql/plpgsql/trigger_variables.h"
#include "sql/tree/constant.h"
#include "types/array.h"

namespace kintsugi::sql {
namespace {

using catalog::Trigger;
using plpgsql::kNewSlot;
using plpgsql::Statement;
namespace oid = types::oid;

constexpr uint32_t kBeforeRow = catalog::TRIGGER_BEFORE | catalog::TRIGGER_ROW;

bool ReturnsNew(const Statement& statement) {
  return statement.kind == Statement::Kind::kReturn &&
         statement.values[0].alternatives == std::vector{kNewSlot};
}

// Whether the row that the statement returns may differ from NEW in the column.
bool MayChangeColumn(const Statement& statement, const std::string& name) {
  const auto changes_any = [&](const plpgsql::StatementList& list) {
    return std::ranges::any_of(list,
                               [&](const auto& inner) { return MayChangeColumn(inner, name); });
  };
  if (statement.kind == Statement::Kind::kReturn) {
    const NodeList& values = statement.values[0].parsed.node->select_stmt().target_list();
    return !ReturnsNew(statement) &&
           !(values.size() == 1 && values[0].res_target().val().a_const().isnull());
  }
  const auto is_column = [&](const plpgsql::Target& target) {
    return target.slot == kNewSlot && (target.field_name.empty() || target.field_name == name);
  };
  return std::ranges::any_of(statement.targets, is_column) || changes_any(statement.body) ||
         std::ranges::any_of(statement.branches, changes_any, &plpgsql::Branch::body) ||
         std::ranges::any_of(statement.handlers, changes_any, &plpgsql::Handler::body);
}

// `values` is empty for a NULL row.
ScopeItem MakeRowVariable(std::string name, const catalog::Table& table,
                          const ExpressionList& values) {
  std::vector<NamedValue> fields;
  for (const catalog::Column& column : table.columns()) {
    fields.push_back(
        {column.name(), values.empty() ? MakeNull(GetColumnType(column)) : values[fields.size()]});
  }
  return MakeRecordVariable(std::move(name), std::move(fields), MakeBoolean(!values.empty()));
}

uint32_t GetEvent(Command command) {
  if (command == Command::kInsert) return catalog::TRIGGER_INSERT;
  return command == Command::kUpdate ? catalog::TRIGGER_UPDATE : catalog::TRIGGER_DELETE;
}

// Adds the generated columns that PostgreSQL computes again, and so counts for UPDATE OF.
void AddGeneratedColumns(const catalog::Table& table, std::vector<catalog::ColumnId>* column_ids) {
  const bool has_before_trigger = std::ranges::any_of(table.triggers(), [](const Trigger& trigger) {
    constexpr uint32_t kFlags = kBeforeRow | catalog::TRIGGER_UPDATE;
    return (trigger.flags() & kFlags) == kFlags;
  });
  for (const catalog::Column& column : table.columns()) {
    const auto& source_ids = column.generation().column_ids();
    if (column.has_generation() &&
        (has_before_trigger ||
         std::ranges::find_first_of(source_ids, *column_ids) != source_ids.end())) {
      column_ids->push_back(column.id());
    }
  }
}

// A generated column is computed after the BEFORE triggers, which see NULL.
void HideGeneratedValues(const catalog::Table& table, ExpressionList* values) {
  for (int i = 0; i < table.columns_size(); ++i) {
    if (table.columns(i).has_generation()) (*values)[i] = MakeNull(GetColumnType(table.columns(i)));
  }
}

// Fails with 0A000 unless `node` consists of constants and immutable calls.
Result<types::Value> EvaluateConstantTree(const Expression& node) {
  if (node.kind == Expression::Kind::kConstant) return node.value;
  const bool is_call = node.kind == Expression::Kind::kCall || node.kind == Expression::Kind::kCast;
  if (!is_call || IsHostNode(node) || GetNodeVolatility(node) != types::Volatility::kImmutable)
    return MakeUnsupportedError("a variable here");
  return EvaluateNode(node, EvaluateConstantTree, {});
}

// The planner evaluates such a node, and reports its error, even if no row reaches it.
bool IsFailingConstant(const Expression& node) {
  const Status status = EvaluateConstantTree(node).status();
  return !status.ok() && !status.HasCode(sqlstate::kFeatureNotSupported);
}

// Whether assigning `value` under `guard` may omit `previous_value`, and so its error.
bool MayOmitError(const Expression& previous_value, const Expression& value,
                  const ExpressionPtr& guard) {
  const auto is_previous = [&](const Expression& node) { return &node == &previous_value; };
  return !previous_value.arguments.empty() && !ContainsNode(value, is_previous) &&
         (guard == nullptr || !ContainsNode(*guard, is_previous));
}

// Returns `value`, after evaluating `discarded` for its error or its nextval.
ExpressionPtr EvaluateAfter(const ExpressionPtr& discarded, const ExpressionPtr& value) {
  const ExpressionPtr null = MakeNull(value->type);
  return MakeExpression(
      Expression::Kind::kCoalesce, value->type,
      {MakeExpression(Expression::Kind::kCase, value->type, {MakeIsNull(discarded), null, null}),
       value});
}

Status MakeNotInlinableError() { return MakeUnsupportedError("inlining this trigger"); }

}  // namespace

struct Binder::TriggeredRow {
  const catalog::Table& table;
  uint32_t event = 0;
  // Each is empty, or has a value for every column.
  ExpressionList old_values;
  ExpressionList new_values;
  AssignedValues assigned_values;
};

// The result may be evaluated any number of times, and on any node.
Result<ExpressionPtr> Binder::BindInlinedValue(const plpgsql::SqlText& text, types::Type type,
                                               Scope* scope) {
  const pg_query::SelectStmt& select = text.parsed.node->select_stmt();
  RETURN_IF_ERROR(CheckHandledFields(select, {"target_list"}));
  if (select.target_list_size() != 1) return MakeNotInlinableError();
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(select.target_list(0).res_target().val(),
                                                       {scope, kTriggerClauseName}));
  if (IsVolatile(*value) || ContainsNode(*value, IsHostNode)) return MakeNotInlinableError();
  ASSIGN_OR_RETURN(value, CoerceToVariable(std::move(value), type));
  if (ContainsNode(*value, IsFailingConstant)) return MakeNotInlinableError();
  return value;
}

// The first item of `scope` is NEW. `guard` is null if the statements run for every row.
Status Binder::InlineAssignments(std::span<const Statement> statements, const ExpressionPtr& guard,
                                 const catalog::Table& table, Scope* scope,
                                 AssignedValues* assigned) {
  for (const Statement& statement : statements) {
    if (statement.kind == Statement::Kind::kIf) {
      ExpressionList conditions = {guard != nullptr ? guard : MakeBoolean(true)};
      const AssignedValues earlier_values = *assigned;
      for (const plpgsql::Branch& branch : statement.branches) {
        ExpressionPtr condition = MakeBoolean(true);
        if (branch.condition) {
          ASSIGN_OR_RETURN(condition, BindInlinedValue(*branch.condition, oid::kBool, scope));
        }
        // CASE, unlike AND, evaluates the condition only where the branch is reached.
        const ExpressionPtr is_taken =
            MakeExpression(Expression::Kind::kCase, oid::kBool,
                           {MakeAnd(conditions), MakeNotDistinct(condition, MakeBoolean(true)),
                            MakeBoolean(false)});
        if (branch.body.empty()) return MakeNotInlinableError();
        AssignedValues branch_values = earlier_values;
        RETURN_IF_ERROR(InlineAssignments(branch.body, is_taken, table, scope, &branch_values));
        assigned->merge(branch_values);
        conditions.push_back(MakeNot(is_taken));
      }
      continue;
    }
    if (statement.kind != Statement::Kind::kAssign || statement.values.size() != 1 ||
        statement.targets[0].slot != kNewSlot) {
      return MakeNotInlinableError();
    }
    const catalog::Column* column = catalog::FindColumn(table, statement.targets[0].field_name);
    if (column == nullptr) return MakeNotInlinableError();
    const types::Type type = GetColumnType(*column);
    ASSIGN_OR_RETURN(const ExpressionPtr value, BindInlinedValue(statement.values[0], type, scope));
    for (const auto& [column_id, previous_value] : *assigned) {
      if (column_id == column->id() && MayOmitError(*previous_value, *value, guard)) {
        return MakeNotInlinableError();
      }
    }
    assigned->emplace(column->id(), value);
    ExpressionPtr& field = scope->items[0].columns[GetColumnIndex(table, column->id())].value;
    if (guard == nullptr) {
      field = value;
    } else {
      field = MakeExpression(Expression::Kind::kCase, type, {guard, value, field});
    }
    constexpr uint32_t kMaxInlinedWeight = 500;
    if (field->weight > kMaxInlinedWeight) return MakeNotInlinableError();
  }
  return {};
}

// Returns false, and leaves `*row` unspecified, if the trigger needs the interpreter.
Result<bool> Binder::InlineTrigger(const Trigger& trigger, TriggeredRow* row) {
  const auto& function = *catalog::FindFunction(options_.catalog->data(), trigger.function_id());
  const auto bind = [&]() -> Result<ExpressionPtr> {
    ASSIGN_OR_RETURN(const plpgsql::Program program, plpgsql::ParseFunction(function));
    const std::span<const Statement> body = program.block.body;
    if (row->new_values.empty() || body.empty() || !ReturnsNew(body.back()) ||
        !program.block.declarations.empty() || !program.block.handlers.empty()) {
      return MakeNotInlinableError();
    }
    const ExpressionList no_arguments;
    Scope scope{.items = {MakeRowVariable("new", row->table, row->new_values),
                          MakeRowVariable("old", row->table, row->old_values)},
                .macro_arguments = &no_arguments};
    for (auto& [type, value] :
         plpgsql::ListTriggerConstants(*options_.catalog, row->table, trigger, row->event)) {
      const std::string name(plpgsql::kTriggerVariableNames[scope.items.size()]);
      scope.items.push_back(MakeScalarVariable(function.name(), name, MakeConstant(type, value)));
    }
    ExpressionPtr guard;
    if (!trigger.condition().empty()) {
      ASSIGN_OR_RETURN(const auto condition, plpgsql::ParseTriggerCondition(trigger.condition()));
      ASSIGN_OR_RETURN(guard, BindInlinedValue(condition.block.values[0], oid::kBool, &scope));
    }
    RETURN_IF_ERROR(InlineAssignments(body.first(body.size() - 1), guard, row->table, &scope,
                                      &row->assigned_values));
    std::ranges::transform(scope.items[0].columns, row->new_values.begin(), &NamedValue::value);
    return MakeBoolean(true);
  };
  ASSIGN_OR_RETURN(const ExpressionPtr result, BindInlined(function, bind));
  return result != nullptr;
}

Result<bool> Binder::InlineTriggers(std::span<const Trigger* const> triggers, TriggeredRow* row) {
  TriggeredRow result = *row;
  for (const Trigger* trigger : triggers) {
    ASSIGN_OR_RETURN(const bool is_inlined, InlineTrigger(*trigger, &result));
    if (!is_inlined) return false;
  }
  row->new_values = std::move(result.new_values);
  return true;
}

Status Binder::CallTriggers(std::span<const Trigger* const> triggers, TriggeredRow* row,
                            RelationPtr* source) {
  const catalog::Table& table = row->table;
  if (table.kind() == catalog::TABLE_REFERENCE && row->event != catalog::TRIGGER_INSERT) {
    return MakeUnsupportedError(
        "a BEFORE UPDATE or BEFORE DELETE trigger of a reference table that does more than assign "
        "fields of NEW");
  }
  std::vector<types::Value> ids;
  std::vector<plpgsql::Program> programs;
  for (const Trigger* trigger : triggers) {
    ids.push_back(types::Value::Integer(trigger->id()));
    const auto* function = catalog::FindFunction(options_.catalog->data(), trigger->function_id());
    ASSIGN_OR_RETURN(programs.emplace_back(), plpgsql::ParseFunction(*function));
  }
  ExpressionList arguments = {MakeInteger(oid::kOid, table.id()),
                              MakeInteger(oid::kOid, row->event),
                              MakeConstant(oid::kOidArray, types::MakeArray(oid::kOid, ids))};
  arguments.insert(arguments.end(), row->old_values.begin(), row->old_values.end());
  arguments.insert(arguments.end(), row->new_values.begin(), row->new_values.end());
  std::vector<VariableId> results;
  for (const catalog::Column& column : table.columns()) {
    results.push_back(context_->AddVariable(GetColumnType(column)));
    const auto changes = [&](const auto& program) {
      return MayChangeColumn(program.block, column.name());
    };
    if (row->event == catalog::TRIGGER_INSERT ||
        (row->event == catalog::TRIGGER_UPDATE && std::ranges::any_of(programs, changes))) {
      row->new_values[results.size() - 1] = context_->MakeReference(results.back());
    }
  }
  *source = MakeRoutine(*source, {.routine_id = user_routine::kBeforeTriggers}, arguments, results);
  context_->user_code.is_run = true;
  return {};
}

std::vector<const Trigger*> Binder::RecordEvent(const catalog::Table& table,
                                                const TriggerEvent& event) {
  const auto list = [&](uint32_t timing) {
    return catalog::ListTriggers(table, timing, event.event, event.assigned_column_ids);
  };
  UserCode& code = context_->user_code;
  if (!list(catalog::TRIGGER_ROW).empty()) code.captured_table_ids.insert(table.id());
  code.is_run |= !list(0).empty() || !list(catalog::TRIGGER_BEFORE).empty();
  code.trigger_events.push_back(event);
  return list(kBeforeRow);
}

Status Binder::ApplyConflictTriggers(const catalog::Table& table, ConflictClause* conflict) {
  TriggeredRow row{.table = table, .event = catalog::TRIGGER_UPDATE};
  TriggerEvent event{.table_id = table.id(), .event = row.event};
  for (int i = 0; i < table.columns_size(); ++i) {
    row.old_values.push_back(context_->MakeReference(conflict->existing_variables[i]));
  }
  row.new_values = row.old_values;
  bool is_repeatable = true;
  for (const auto& [column_id, value] : conflict->assignments) {
    event.assigned_column_ids.push_back(column_id);
    row.new_values[GetColumnIndex(table, column_id)] = value;
    is_repeatable &= !IsVolatile(*value) && !ContainsSubquery(*value);
  }
  AddGeneratedColumns(table, &event.assigned_column_ids);
  HideGeneratedValues(table, &row.new_values);
  const std::vector<const Trigger*> triggers = RecordEvent(table, event);
  if (triggers.empty()) return {};
  const ExpressionList proposed_values = row.new_values;
  ASSIGN_OR_RETURN(const bool is_inlined, InlineTriggers(triggers, &row));
  if (!is_inlined || !is_repeatable) {
    return MakeUnsupportedError(
        "ON CONFLICT DO UPDATE with a BEFORE UPDATE trigger, if that does more than assign fields "
        "of NEW or the statement assigns a subquery or a volatile value,");
  }
  for (int i = 0; i < table.columns_size(); ++i) {
    if (row.new_values[i] == proposed_values[i]) continue;
    const catalog::Column& column = table.columns(i);
    const auto is_column = [&](const auto& item) { return item.first == column.id(); };
    if (std::erase_if(conflict->assignments, is_column) > 0)
      row.new_values[i] = EvaluateAfter(proposed_values[i], row.new_values[i]);
    conflict->assignments.emplace_back(
        column.id(), GuardDistributionColumn(table, column, row.new_values[i], row.old_values[i]));
  }
  return {};
}

Status Binder::ApplyTriggers(WriteTarget* target) {
  const catalog::Table& table = *target->table;
  WriteAction& action = target->action;
  if (table.triggers().empty() || options_.names.path().skips_triggers) return {};
  TriggeredRow row{.table = table, .event = GetEvent(action.command)};
  TriggerEvent event{
      .table_id = table.id(), .event = row.event, .assigned_column_ids = target->merge_column_ids};
  for (int i = 0; i < table.columns_size(); ++i) {
    if (action.command != Command::kInsert) {
      row.old_values.push_back(context_->MakeReference(action.target_variables[i]));
    }
    if (const auto value = action.values.find(table.columns(i).id());
        value != action.values.end()) {
      event.assigned_column_ids.push_back(value->first);
      row.new_values.push_back(context_->MakeReference(value->second));
    } else if (action.command == Command::kUpdate) {
      row.new_values.push_back(row.old_values.back());
    }
  }
  if (action.command == Command::kUpdate) {
    AddGeneratedColumns(table, &event.assigned_column_ids);
    HideGeneratedValues(table, &row.new_values);
  }
  const std::vector<const Trigger*> triggers = RecordEvent(table, event);
  const ExpressionList proposed_values = row.new_values;
  ASSIGN_OR_RETURN(const bool is_inlined, InlineTriggers(triggers, &row));
  if (!is_inlined) RETURN_IF_ERROR(CallTriggers(triggers, &row, &target->source));
  std::vector<Definition> definitions;
  for (size_t i = 0; i < proposed_values.size(); ++i) {
    const catalog::Column& column = table.columns(static_cast<int>(i));
    ExpressionPtr value = row.new_values[i];
    if (value == proposed_values[i]) continue;
    if (is_inlined && action.values.contains(column.id()))
      value = EvaluateAfter(proposed_values[i], value);
    if (!row.old_values.empty())
      value = GuardDistributionColumn(table, column, value, row.old_values[i]);
    action.values[column.id()] = context_->AddDefinition(std::move(value), &definitions);
  }
  target->source = MakeCompute(target->source, std::move(definitions));
  if (!action.conflict || action.conflict->assignments.empty()) return {};
  return ApplyConflictTriggers(table, &*action.conflict);
}

Status Binder::RecordCascadeTriggers(const Relation& write) {
  if (options_.names.path().skips_triggers) return {};
  for (const catalog::Table* table : write.write->cascade_targets) {
    uint32_t events = 0;
    for (const catalog::Constraint& key : table->constraints()) {
      events |= catalog::GetActionEvents(key, catalog::TRIGGER_DELETE | catalog::TRIGGER_UPDATE);
    }
    for (const Trigger& trigger : table->triggers()) {
      if (trigger.is_disabled() || (trigger.flags() & events) == 0) continue;
      const bool leaves_reference_tables = write.table->kind() == catalog::TABLE_REFERENCE &&
                                           table->kind() != catalog::TABLE_REFERENCE;
      if (leaves_reference_tables || (trigger.flags() & catalog::TRIGGER_ROW) == 0) {
        return MakeUnsupportedError(fmt::format(
            "a foreign key's action that may fire the trigger \"{}\", {},", trigger.name(),
            leaves_reference_tables ? "from a reference table" : "which is for each statement"));
      }
      context_->user_code.captured_table_ids.insert(table->id());
    }
  }
  return {};
}

Status Binder::CheckTriggerCondition(const catalog::Table& table, const pg_query::Node& node) {
  const ExpressionList no_arguments;
  Scope scope{.items = {MakeRowVariable("new", table, {}), MakeRowVariable("old", table, {})},
              .macro_arguments = &no_arguments};
  return BindCondition(node, {&scope, kTriggerClauseName, Clause::kStepCalls}).status();
}

}  // namespace kintsugi::sql
