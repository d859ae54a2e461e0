#include "sql/ddl/triggers.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "rpc/deferred_checks.h"
#include "sql/catalog_types.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/index_plan.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/unique_violation.h"
#include "types/hash.h"

namespace kintsugi::sql::ddl {
namespace {

// Keeps the detail's expression and arguments below SQLite's limits.
constexpr int kMaxDetailColumnCount = 100;

// A NOT NULL or CHECK constraint.
struct RowRule {
  std::string violation;  // A condition on NEW.
  std::string_view code;
  std::string message;
  std::string column_name = "NULL";
  std::string constraint_name = "NULL";
};

// Returns the rules in the order in which PostgreSQL checks them.
std::vector<RowRule> ListRowRules(const catalog::Table& table) {
  std::vector<RowRule> rules;
  for (const catalog::Column& column : table.columns()) {
    if (!column.is_not_null()) continue;
    rules.push_back(
        {.violation = fmt::format("NEW.{} ISNULL", catalog::GetPhysicalColumnName(column.id())),
         .code = sqlstate::kNotNullViolation,
         .message = fmt::format(
             "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
             column.name(), table.name()),
         .column_name = RenderText(column.name())});
  }
  std::vector<const catalog::Constraint*> checks;
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (constraint.kind() == catalog::CONSTRAINT_CHECK) checks.push_back(&constraint);
  }
  std::sort(checks.begin(), checks.end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  ptrdiff_t domain_rule_count = 0;
  for (const catalog::Constraint* check : checks) {
    if (check->has_domain_rule()) {
      const std::string& name = check->domain_rule().check_name();
      rules.insert(rules.begin() + domain_rule_count++,
                   {.violation = "NOT " + check->check().trigger_sql(),
                    .code = name.empty() ? sqlstate::kNotNullViolation : sqlstate::kCheckViolation,
                    .message = DescribeDomainViolation(check->domain_rule().domain_name(), name),
                    .constraint_name = RenderText(name)});
      continue;
    }
    rules.push_back(
        {.violation = "NOT " + check->check().trigger_sql(),
         .code = sqlstate::kCheckViolation,
         .message = fmt::format("new row for relation \"{}\" violates check constraint \"{}\"",
                                table.name(), check->name()),
         .constraint_name = RenderText(check->name())});
  }
  return rules;
}

std::string RenderFailingRow(const catalog::Table& table, const Key& operands) {
  std::vector<std::string> values;
  for (int i = 0; i < table.columns_size(); ++i) {
    const catalog::Column& column = table.columns(i);
    if (!column.name().empty())
      values.push_back(RenderValueText(operands[i], column.type_oid(), column.enum_labels()));
  }
  return fmt::format("'Failing row contains (' || {} || ').'", Join(values, " || ', ' || "));
}

// SQLite computes the entry of the newest index first, and PostgreSQL that of the oldest. Returns
// an expression that is NULL, or raises the violation of a unique index that precedes an index
// whose expression may fail. Returns "" if the table has no such indexes.
std::string RenderEarlyDuplicateCheck(const catalog::Table& table, bool is_update) {
  std::string cases;
  for (const catalog::Index& index : table.indexes()) {
    if (HasExpressions(index)) return cases.empty() ? "" : fmt::format("CASE{} END", cases);
    if (!index.is_unique()) continue;
    std::vector<catalog::ColumnId> ids;
    for (const catalog::IndexKey& key : index.keys()) ids.push_back(key.column_id());
    const Key key = RenderColumns(ids, "NEW.");
    const std::string is_duplicate =
        RenderKeyExists(catalog::GetPhysicalTableName(table.id()), table, ids, key);
    cases += fmt::format(
        " WHEN {} AND {} THEN {}",
        is_update ? RenderKeyDifference(table, ids, RenderColumns(ids, "OLD."), key) : is_duplicate,
        is_update ? is_duplicate : "NOT kintsugi_is_upsert()",
        RenderRaise(MakeUniqueViolation(table, index),
                    RenderKeyDetail(table, ids, key, " already exists.")));
  }
  return "";
}

// Adds the triggers for NOT NULL and CHECK. One CASE finds the first violation. The statement that
// builds the error is a string, which a shard compiles only for a violation: see
// journal/cost-per-shard.md.
void AddRowCheckTriggers(const catalog::Table& table, std::vector<SchemaObject>* triggers) {
  std::vector<std::string> cases;
  std::vector<std::string> errors;
  for (const RowRule& rule : ListRowRules(table)) {
    cases.push_back(fmt::format("WHEN {} THEN {}", rule.violation, cases.size() + 1));
    errors.push_back(fmt::format("({}, '{}', {}, {}, {})", cases.size(), rule.code,
                                 RenderText(rule.message), rule.column_name, rule.constraint_name));
  }
  if (cases.empty()) return;

  const std::string violation = fmt::format("CASE {} END", Join(cases, " "));
  Key arguments;
  std::string detail = "NULL";
  if (table.columns_size() <= kMaxDetailColumnCount) {
    arguments = RenderColumns(GetColumnIds(table), "NEW.");
    detail = RenderFailingRow(table, RenderParameters(arguments.size()));
  }
  arguments.push_back(violation);
  const std::string raise = fmt::format(
      "SELECT kintsugi_raise(column2, column3, {}, {}, column4, column5) FROM (VALUES {}) "
      "WHERE column1 = ?{}",
      detail, RenderText(catalog::GetFullName(table)), Join(errors), arguments.size());
  const std::string body =
      fmt::format("SELECT kintsugi_execute({}, {})", RenderText(raise), Join(arguments));
  const std::string name = catalog::GetPhysicalTableName(table.id());
  const std::string note = RenderKeyNote(table);
  const std::string condition = note.empty() ? violation : note + " AND " + violation;
  for (const bool is_update : {false, true}) {
    const std::string duplicate_check = RenderEarlyDuplicateCheck(table, is_update);
    triggers->push_back(MakeTrigger(
        name + (is_update ? "_bu" : "_bi"), table.id(),
        is_update ? "BEFORE UPDATE" : "BEFORE INSERT", {body},
        duplicate_check.empty() ? condition : fmt::format("{} OR {}", condition, duplicate_check)));
  }
}

std::string RenderDeferral(const std::string& sql, const Key& arguments) {
  return fmt::format("kintsugi_defer({}, {})", RenderText(sql), Join(arguments));
}

bool HasPendingCascade(const catalog::Catalog& catalog, const catalog::Constraint& constraint) {
  return std::ranges::any_of(catalog.data().schema_jobs(), [&](const auto& job) {
    return Contains(job.cascading_constraint_ids(), constraint.id());
  });
}

// Whether an ON UPDATE CASCADE, other than that of `ignored_key`, can write one of these columns.
bool IsCascadeTarget(const catalog::Table& table, ColumnIdSpan column_ids,
                     const catalog::Constraint& ignored_key) {
  return std::ranges::any_of(table.constraints(), [&](const catalog::Constraint& key) {
    return key.id() != ignored_key.id() && key.on_update() == catalog::ACTION_CASCADE &&
           std::ranges::find_first_of(column_ids, key.column_ids()) != column_ids.end();
  });
}

// Whether a child can get a parent's old key between the parent's update and its queued action.
bool MayGetChildLater(const ForeignKey& foreign_key) {
  return foreign_key.child.id() == foreign_key.parent.id() ||
         IsCascadeTarget(foreign_key.parent, foreign_key.parent_column_ids(),
                         foreign_key.constraint) ||
         IsCascadeTarget(foreign_key.child, foreign_key.child_column_ids(), foreign_key.constraint);
}

// Returns the query `check`, marked if the constraint may be deferred.
std::string MarkDeferrable(const ForeignKey& foreign_key, const std::string& check) {
  const catalog::Constraint& constraint = foreign_key.constraint;
  if (!constraint.is_deferrable()) return check;
  return rpc::RenderDeferrableMarker(constraint.id(), constraint.is_initially_deferred()) + check;
}

// Whether the child table has a row whose key is partly NULL.
std::string RenderAnyPartlyNullChild(const ForeignKey& foreign_key) {
  const Key columns = RenderColumns(foreign_key.child_column_ids());
  return fmt::format("EXISTS (SELECT 1 FROM {} WHERE {} AND NOT {})",
                     catalog::GetPhysicalTableName(foreign_key.child.id()),
                     RenderAnyNotNull(columns), RenderAllNotNull(columns));
}

// Whether a child row has `key`, with NULL in the same columns.
std::string RenderNotDistinctChild(const ForeignKey& foreign_key, const Key& key) {
  const ColumnIdSpan column_ids = foreign_key.child_column_ids();
  return fmt::format(
      "EXISTS (SELECT 1 FROM {} WHERE {})", catalog::GetPhysicalTableName(foreign_key.child.id()),
      RenderKeyNotDistinct(foreign_key.child, column_ids, RenderColumns(column_ids), key));
}

// Whether a child row still has `key`. An immediate check assumes so if `key` has a NULL.
std::string RenderChildRemains(const ForeignKey& foreign_key, const Key& key) {
  const std::string child = catalog::GetPhysicalTableName(foreign_key.child.id());
  const std::string has_child = foreign_key.RenderChildExists(child, key);
  if (!foreign_key.constraint.is_deferrable()) {
    return fmt::format("(NOT {} OR {})", RenderAllNotNull(key), has_child);
  }
  // MATCH SIMPLE queues no key with a NULL. Its text must equal that of the stored triggers, which
  // DeferForeignKey() and GenerateInsertChecks() rely on.
  const std::string has_partly_null_child = foreign_key.constraint.is_match_full()
                                                ? RenderNotDistinctChild(foreign_key, key)
                                                : RenderAnyPartlyNullChild(foreign_key);
  return fmt::format("iif({}, {}, {})", RenderAllNotNull(key), has_child, has_partly_null_child);
}

// Evaluates `if_missing` unless the reference table has `key`.
std::string RenderReferenceLookUp(const ForeignKey& foreign_key, const Key& key,
                                  const std::string& if_missing) {
  const catalog::Table& parent = foreign_key.parent;
  const Error retiring_error = {
      .sqlstate = std::string(sqlstate::kSerializationFailure),
      .message = fmt::format("could not serialize access: the referenced row of table \"{}\" is "
                             "being deleted or updated",
                             parent.name())};
  return fmt::format(
      "CASE (SELECT is_retiring FROM {} WHERE {}) WHEN 0 THEN NULL WHEN 1 THEN {} ELSE {} END",
      RenderRowSet(parent.id(), parent.last_column_id()),
      RenderKeyEquality(parent, foreign_key.parent_column_ids(),
                        RenderColumns(foreign_key.parent_column_ids()), key),
      RenderRaise(retiring_error), if_missing);
}

// The statement that a child's write queues if it finds no parent. With `may_change_again`, a later
// action of the same statement may replace the child's key.
std::string RenderQueuedCheck(const ForeignKey& foreign_key, bool may_change_again) {
  const Key parameters = RenderParameters(foreign_key.column_count());
  std::string check = foreign_key.RenderMissingParentError(parameters);
  if (foreign_key.GetScope() == ForeignKey::Scope::kLocal) {
    // The statement may yet insert the parent, or change the child again.
    const std::string parent = catalog::GetPhysicalTableName(foreign_key.parent.id());
    check = fmt::format("{} WHERE NOT {} AND {}", check,
                        foreign_key.RenderParentExists(parent, parameters),
                        RenderChildRemains(foreign_key, parameters));
  } else if (foreign_key.constraint.is_deferrable() || may_change_again) {
    check = fmt::format("{} WHERE {}", RenderReferenceLookUp(foreign_key, parameters, check),
                        RenderChildRemains(foreign_key, parameters));
  }
  return MarkDeferrable(foreign_key, "SELECT " + check);
}

// Returns the text of RenderQueuedCheck()'s `sql` in a trigger that version 0.5 has created.
std::string ConvertToFormerCheck(const ForeignKey& foreign_key, const std::string& sql) {
  const Key parameters = RenderParameters(foreign_key.column_count());
  return absl::StrReplaceAll(sql, {{RenderNotDistinctChild(foreign_key, parameters),
                                    RenderAnyPartlyNullChild(foreign_key)}});
}

// The statement that checks a written child `key`. `conditions` restrict it to changed keys.
std::string RenderChildCheck(const ForeignKey& foreign_key, const Key& key,
                             std::vector<std::string> conditions, bool may_change_again = false) {
  const std::string has_key =
      foreign_key.constraint.is_match_full() ? RenderAnyNotNull(key) : RenderAllNotNull(key);
  std::string action = RenderDeferral(RenderQueuedCheck(foreign_key, may_change_again), key);
  if (foreign_key.GetScope() == ForeignKey::Scope::kLocal) {
    conditions.push_back(
        foreign_key.RenderIsOrphan(catalog::GetPhysicalTableName(foreign_key.parent.id()), key));
  } else {
    conditions.push_back(has_key);
    action = foreign_key.GetScope() == ForeignKey::Scope::kReference
                 ? RenderReferenceLookUp(foreign_key, key, action)
                 : foreign_key.RenderUnenforceableError();
  }
  return fmt::format("SELECT {} WHERE {}", action, Join(conditions, " AND "));
}

// Whether the parameters of RenderQueuedAction() have the parent's new key after its old one.
bool NeedsNewKey(const ForeignKey& foreign_key, bool is_update) {
  return is_update && foreign_key.constraint.on_update() == catalog::ACTION_CASCADE;
}

// The referential action for a deleted or updated parent row.
std::string RenderQueuedAction(const ForeignKey& foreign_key, bool is_update) {
  const std::string child = catalog::GetPhysicalTableName(foreign_key.child.id());
  const size_t column_count = foreign_key.column_count();
  const Key parameters = RenderParameters(column_count);
  const std::string is_child =
      RenderKeyEquality(foreign_key.child, foreign_key.child_column_ids(),
                        RenderColumns(foreign_key.child_column_ids()), parameters);
  const catalog::ReferentialAction action =
      is_update ? foreign_key.constraint.on_update() : foreign_key.constraint.on_delete();
  if (action == catalog::ACTION_SET_NULL) {
    return fmt::format("UPDATE {} SET {} WHERE {}", child, foreign_key.RenderAssignments({}),
                       is_child);
  }
  if (NeedsNewKey(foreign_key, is_update)) {
    return fmt::format(
        "UPDATE {} SET {} WHERE {}", child,
        foreign_key.RenderAssignments(RenderParameters(column_count, column_count + 1)), is_child);
  }
  if (action == catalog::ACTION_CASCADE)
    return fmt::format("DELETE FROM {} WHERE {}", child, is_child);
  std::string sql =
      fmt::format("SELECT {} WHERE {}", foreign_key.RenderStillReferencedError(parameters),
                  foreign_key.RenderChildExists(child, parameters));
  if (action != catalog::ACTION_NO_ACTION) return sql;
  sql += " AND NOT " + foreign_key.RenderParentExists(
                           catalog::GetPhysicalTableName(foreign_key.parent.id()), parameters);
  return MarkDeferrable(foreign_key, sql);
}

// The statement that queues that action.
std::string RenderParentAction(const ForeignKey& foreign_key, bool is_update) {
  const std::string child = catalog::GetPhysicalTableName(foreign_key.child.id());
  const Key old_key = RenderColumns(foreign_key.parent_column_ids(), "OLD.");
  const Key new_key = RenderColumns(foreign_key.parent_column_ids(), "NEW.");
  const std::string sql = RenderQueuedAction(foreign_key, is_update);
  Key arguments = old_key;
  if (NeedsNewKey(foreign_key, is_update))
    arguments.insert(arguments.end(), new_key.begin(), new_key.end());
  std::string condition = is_update && MayGetChildLater(foreign_key)
                              ? RenderAllNotNull(old_key)
                              : foreign_key.RenderChildExists(child, old_key);
  if (is_update) {
    condition = fmt::format(
        "{} AND {}",
        RenderKeyChange(foreign_key.parent, foreign_key.parent_column_ids(), old_key, new_key),
        condition);
  }
  return fmt::format("SELECT {} WHERE {}", RenderDeferral(sql, arguments), condition);
}

std::string RenderEvent(const catalog::Constraint& constraint, const catalog::Table& table) {
  return fmt::format("SELECT kintsugi_note_event({}, {})", constraint.id(), table.id());
}

// What foreign keys contribute to the triggers of one table.
struct TriggerBodies {
  bool operator==(const TriggerBodies&) const = default;

  std::vector<std::string> after_insert;
  std::vector<std::string> after_update;
  std::vector<std::string> after_delete;
  std::set<catalog::ColumnId> key_column_ids;
};

void AddRemovalRefusal(const ForeignKey& foreign_key, TriggerBodies& bodies) {
  const Status error = MakeUnsupportedError(fmt::format(
      "deleting or changing a key of table \"{}\" before its referencing table \"{}\" is "
      "distributed too",
      foreign_key.parent.name(), foreign_key.child.name()));
  const ColumnIdSpan column_ids = foreign_key.parent_column_ids();
  const std::string refusal = "SELECT " + RenderRaise(error.error());
  bodies.after_delete.push_back(refusal);
  bodies.after_update.push_back(refusal + " WHERE " +
                                RenderKeyChange(foreign_key.parent, column_ids,
                                                RenderColumns(column_ids, "OLD."),
                                                RenderColumns(column_ids, "NEW.")));
}

void AddParentStatements(const ForeignKey& foreign_key, TriggerBodies& bodies) {
  if (foreign_key.GetScope() == ForeignKey::Scope::kLocal) {
    bodies.after_delete.push_back(RenderParentAction(foreign_key, false));
    bodies.after_update.push_back(RenderParentAction(foreign_key, true));
    AddParentEvent(foreign_key, false, &bodies.after_delete);
    AddParentEvent(foreign_key, true, &bodies.after_update);
  } else if (foreign_key.constraint.refuses_key_removal()) {
    AddRemovalRefusal(foreign_key, bodies);
  } else {
    return;
  }
  bodies.key_column_ids.insert(foreign_key.parent_column_ids().begin(),
                               foreign_key.parent_column_ids().end());
}

void AddChildStatements(const catalog::Catalog& catalog, const ForeignKey& foreign_key,
                        TriggerBodies& bodies) {
  const catalog::Table& table = foreign_key.child;
  const catalog::Constraint& constraint = foreign_key.constraint;
  const ColumnIdSpan column_ids = foreign_key.child_column_ids();
  const Key new_key = RenderColumns(column_ids, "NEW.");
  std::vector<std::string> conditions = {
      RenderKeyDifference(table, column_ids, RenderColumns(column_ids, "OLD."), new_key)};
  // This makes a reference write's cascade replace the trigger, which an earlier version may
  // have created without `may_change_again`.
  if (HasPendingCascade(catalog, constraint)) conditions.emplace_back("1");
  bodies.after_insert.push_back(RenderChildCheck(foreign_key, new_key, {}));
  bodies.after_update.push_back(RenderChildCheck(foreign_key, new_key, conditions,
                                                 IsCascadeTarget(table, column_ids, constraint)));
  if (constraint.is_deferrable()) {
    bodies.after_insert.push_back(RenderEvent(constraint, table));
    bodies.after_update.push_back(fmt::format("{} WHERE {} AND {}", RenderEvent(constraint, table),
                                              RenderAllNotNull(new_key), conditions.front()));
  }
  bodies.key_column_ids.insert(column_ids.begin(), column_ids.end());
}

// Of the foreign keys between `table` and the table `other_id`, or of all its keys if that is 0.
TriggerBodies RenderTriggerBodies(const catalog::Catalog& catalog, const catalog::Table& table,
                                  TableId other_id) {
  TriggerBodies bodies;
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table.id())) {
    if (other_id != 0 && entry.table->id() != other_id) continue;
    AddParentStatements(ForeignKey(catalog, *entry.table, *entry.constraint), bodies);
  }
  for (const catalog::Constraint& key : table.constraints()) {
    if (key.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    if (other_id != 0 && key.referenced_table_id() != other_id) continue;
    AddChildStatements(catalog, ForeignKey(catalog, table, key), bodies);
  }
  return bodies;
}

void AddForeignKeyTriggers(const catalog::Catalog& catalog, const catalog::Table& table,
                           std::vector<SchemaObject>* triggers) {
  const auto [after_insert, after_update, after_delete, key_column_ids] =
      RenderTriggerBodies(catalog, table, /*other_id=*/0);
  const std::string name = catalog::GetPhysicalTableName(table.id());
  const auto add_trigger = [&](const char* suffix, const std::string& event, const auto& body) {
    if (!body.empty()) triggers->push_back(MakeTrigger(name + suffix, table.id(), event, body));
  };
  const std::vector<catalog::ColumnId> watched_ids(key_column_ids.begin(), key_column_ids.end());
  add_trigger("_ai", "AFTER INSERT", after_insert);
  add_trigger("_au", "AFTER UPDATE OF " + Join(RenderColumns(watched_ids)), after_update);
  add_trigger("_ad", "AFTER DELETE", after_delete);
}

}  // namespace

void AddParentEvent(const ForeignKey& foreign_key, bool is_update, std::vector<std::string>* body) {
  const catalog::Constraint& key = foreign_key.constraint;
  const catalog::ReferentialAction action = is_update ? key.on_update() : key.on_delete();
  if (!key.is_deferrable() || action != catalog::ACTION_NO_ACTION) return;
  const ColumnIdSpan column_ids = foreign_key.parent_column_ids();
  const Key old_key = RenderColumns(column_ids, "OLD.");
  body->push_back(RenderEvent(key, foreign_key.parent) + " WHERE " + RenderAllNotNull(old_key));
  if (!is_update) return;
  body->back() += " AND " + RenderKeyChange(foreign_key.parent, column_ids, old_key,
                                            RenderColumns(column_ids, "NEW."));
}

void DeferForeignKey(const catalog::Catalog& catalog, const ForeignKey& foreign_key,
                     bool is_parent_write, rpc::TransactionState* state) {
  catalog::Constraint constraint = foreign_key.constraint;
  constraint.set_is_deferrable(true);
  constraint.set_is_initially_deferred(true);
  constraint.set_on_delete(catalog::ACTION_NO_ACTION);
  constraint.set_on_update(catalog::ACTION_NO_ACTION);
  const ForeignKey deferred_key(catalog, foreign_key.child, constraint);
  std::map<std::string, std::string> checks;  // By the statement that each replaces.
  for (const bool is_update : {false, true}) {
    if (!is_parent_write) {
      const std::string sql = RenderQueuedCheck(foreign_key, /*may_change_again=*/is_update);
      checks[sql] = checks[ConvertToFormerCheck(foreign_key, sql)] =
          RenderQueuedCheck(deferred_key, /*may_change_again=*/true);
    } else if (foreign_key.GetScope() == ForeignKey::Scope::kLocal) {
      std::string& check = checks[RenderQueuedAction(foreign_key, is_update)] =
          RenderQueuedAction(deferred_key, is_update);
      // It must have as many parameters as the action.
      if (NeedsNewKey(foreign_key, is_update))
        check += fmt::format(" AND coalesce(1, ?{})", 2 * foreign_key.column_count());
    } else {
      checks.try_emplace("");
    }
  }
  for (const auto& [sql, check] : checks) {
    rpc::CheckSubstitution& substitution = *state->add_check_substitutions();
    substitution.set_constraint_id(constraint.id());
    substitution.set_replaced_sql(sql);
    substitution.set_check_sql(check);
  }
}

rpc::UnvalidatedKey DescribeUnvalidatedKey(const ForeignKey& foreign_key) {
  const catalog::Table& parent = foreign_key.parent;
  const std::string parent_rows = foreign_key.GetScope() == ForeignKey::Scope::kLocal
                                      ? catalog::GetPhysicalTableName(parent.id())
                                      : RenderRowSet(parent.id(), parent.last_column_id());
  const Key names = RenderColumns(foreign_key.child_column_ids());
  rpc::UnvalidatedKey key;
  key.set_constraint_id(foreign_key.constraint.id());
  key.set_table_id(foreign_key.child.id());
  key.set_table_name(catalog::GetPhysicalTableName(foreign_key.child.id()));
  key.mutable_column_names()->Add(names.begin(), names.end());
  key.set_violation_sql("SELECT 1 WHERE " +
                        foreign_key.RenderIsOrphan(parent_rows, RenderParameters(names.size())));
  key.set_check_sql(RenderQueuedCheck(foreign_key, /*may_change_again=*/true));
  return key;
}

SchemaObject MakeTrigger(std::string name, TableId table_id, std::string_view event,
                         const std::vector<std::string>& statements, const std::string& condition) {
  std::string sql =
      fmt::format("CREATE TRIGGER {} {} ON {}{}{} BEGIN {}; END", name, event,
                  catalog::GetPhysicalTableName(table_id), condition.empty() ? "" : " WHEN ",
                  condition, Join(statements, "; "));
  return {SchemaObject::Kind::kTrigger, std::move(name), std::move(sql), table_id};
}

std::vector<SchemaObject> GenerateTriggers(const catalog::Catalog& catalog,
                                           const catalog::Table& table) {
  std::vector<SchemaObject> triggers;
  AddRowCheckTriggers(table, &triggers);
  AddForeignKeyTriggers(catalog, table, &triggers);
  for (const catalog::Index& index : table.indexes()) {
    if (!index.has_uniqueness_trigger()) continue;
    for (const std::string_view event : {"INSERT", "UPDATE"}) {
      triggers.push_back(MakeTrigger(fmt::format("unique{}_{}", index.id(), event), table.id(),
                                     fmt::format("AFTER {}", event),
                                     {RenderUniquenessTrigger(table, index)}));
    }
  }
  return triggers;
}

bool AffectsTriggers(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                     TableId changed_id, TableId table_id) {
  return RenderTriggerBodies(old_catalog, *old_catalog.FindTable(table_id), changed_id) !=
         RenderTriggerBodies(new_catalog, *new_catalog.FindTable(table_id), changed_id);
}

std::optional<rpc::InsertChecks> GenerateInsertChecks(const catalog::Catalog& catalog,
                                                      const catalog::Table& table) {
  rpc::InsertChecks checks;
  checks.set_table_name(catalog::GetPhysicalTableName(table.id()));
  for (const catalog::Column& column : table.columns()) {
    if (column.is_not_null())
      checks.add_not_null_column_names(catalog::GetPhysicalColumnName(column.id()));
  }
  if (std::ssize(ListRowRules(table)) != checks.not_null_column_names_size()) return std::nullopt;
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    const ForeignKey foreign_key(catalog, table, constraint);
    const Key names = RenderColumns(foreign_key.child_column_ids());
    rpc::InsertChecks::KeyCheck& check = *checks.add_key_checks();
    check.mutable_column_names()->Add(names.begin(), names.end());
    check.set_sql(RenderChildCheck(foreign_key, RenderParameters(names.size()), {}));
  }
  uint64_t digest = 0;
  for (const SchemaObject& trigger : GenerateTriggers(catalog, table)) {
    digest += types::HashValue(types::oid::kText, types::ValueView::Text(trigger.create_sql));
  }
  checks.set_trigger_digest(digest);
  return checks;
}

}  // namespace kintsugi::sql::ddl
