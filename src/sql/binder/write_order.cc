#include "sql/binder/write_order.h"

#include <algorithm>

#include "catalog/names.h"
#include "sql/binder/orphan_check.h"
#include "types/postponed_checks.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using TableSet = std::set<const catalog::Table*>;

bool ChangesRows(catalog::ReferentialAction action) {
  return action == catalog::ACTION_CASCADE || action == catalog::ACTION_SET_NULL;
}

// Adds the tables that referential actions may change after `write` to `table`, or after any change
// of `table` if `write` is null.
void AddCascadeTargets(const catalog::Catalog& catalog, const catalog::Table& table,
                       const Relation* write, TableSet* targets) {
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table.id())) {
    const catalog::Constraint& constraint = *entry.constraint;
    const bool deletes = write == nullptr || write->write->command == Command::kDelete;
    const bool updates =
        write == nullptr || AssignsAny(*write, ddl::GetSpan(constraint.referenced_column_ids()));
    if (((deletes && ChangesRows(constraint.on_delete())) ||
         (updates && ChangesRows(constraint.on_update()))) &&
        targets->insert(entry.table).second) {
      AddCascadeTargets(catalog, *entry.table, nullptr, targets);
    }
  }
}

struct WriteEffect {
  // Whether a value of these columns may disappear from `table`, or appear in it.
  bool MayRemoveKey(const catalog::Table& table, ddl::ColumnIdSpan column_ids) const {
    return cascade_targets.contains(&table) || ChangesKey(Command::kDelete, table, column_ids);
  }
  bool MayAddKey(const catalog::Table& table, ddl::ColumnIdSpan column_ids) const {
    return ChangesKey(Command::kInsert, table, column_ids);
  }
  bool ChangesKey(Command command, const catalog::Table& table,
                  ddl::ColumnIdSpan column_ids) const {
    return write->table == &table &&
           (write->write->command == command || AssignsAny(*write, column_ids));
  }

  RelationPtr write;
  TableSet cascade_targets;
};

// A scan of a changed table must be in the write's own source, or else be read before every write.
void MarkEarlyReads(const WriteEffect& effect, const std::vector<Relation*>& relations) {
  const std::vector<Relation*> source = ListRelations(effect.write->children[0].get());
  std::set<const Relation*> own(source.begin(), source.end());
  for (const Relation* reference : source) {
    // A common table may also be read outside the source, and later.
    if (reference->common_table == nullptr || reference->common_table->reference_count == 1)
      continue;
    for (const Relation* shared : ListRelations(reference->common_table->body.get()))
      own.erase(shared);
  }
  for (Relation* scan : relations) {
    const bool is_changed =
        scan->table == effect.write->table || effect.cascade_targets.contains(scan->table);
    scan->is_read_first |= scan->kind == Kind::kTable && is_changed && !own.contains(scan);
  }
}

Status RefuseOverlap(const WriteEffect& earlier, const WriteEffect& later, Command command) {
  const catalog::Table* table = later.write->table;
  // The writes of MERGE change different rows.
  if (earlier.write->table == table && command != Command::kMerge) {
    return MakeUnsupportedError(
        fmt::format("modifying table \"{}\" twice in one statement", table->name()));
  }
  if (!earlier.cascade_targets.contains(table)) {
    table = earlier.write->table;
    if (!later.cascade_targets.contains(table)) return {};
  }
  return MakeUnsupportedError(fmt::format(
      "modifying table \"{}\" both directly and by a foreign key's action in one statement",
      table->name()));
}

// Whether one write of MERGE may remove a referenced key, and a later one add it again. Only NO
// ACTION permits that.
bool MayRestoreKey(const ddl::ForeignKey& key, const WriteEffect& earlier,
                   const WriteEffect& later) {
  const bool deletes = earlier.write->write->command == Command::kDelete;
  const catalog::Constraint& constraint = key.constraint;
  return earlier.ChangesKey(Command::kDelete, key.parent, key.parent_column_ids()) &&
         later.MayAddKey(key.parent, key.parent_column_ids()) &&
         (deletes ? constraint.on_delete() : constraint.on_update()) == catalog::ACTION_NO_ACTION;
}

// Postpones the check of `key` if `earlier` may violate it and `later` may satisfy it again.
Status PostponeCheck(const ddl::ForeignKey& key, const WriteEffect& earlier,
                     const WriteEffect& later, StatementContext* context) {
  const bool precedes_parent = earlier.MayAddKey(key.child, key.child_column_ids()) &&
                               later.MayAddKey(key.parent, key.parent_column_ids());
  const bool precedes_child = earlier.MayRemoveKey(key.parent, key.parent_column_ids()) &&
                              later.MayRemoveKey(key.child, key.child_column_ids());
  // Actions run in the order of their writes, so a later one does not satisfy an earlier check.
  const bool may_restore_child =
      precedes_parent || (precedes_child && later.write->table == &key.child);
  if ((!may_restore_child && !MayRestoreKey(key, earlier, later)) ||
      key.GetScope() != ddl::ForeignKey::Scope::kLocal) {
    return {};
  }
  WriteAction& action = *earlier.write->write;
  if (!may_restore_child && !CanCheckOrphans(key, *earlier.write)) {
    if (std::ranges::count(action.postponed_constraint_ids, key.constraint.id()) == 0)
      action.postponed_constraint_ids.push_back(key.constraint.id());
    return {};
  }
  ASSIGN_OR_RETURN(RelationPtr check, MakeOrphanCheck(key, earlier.write, context));
  // The check refers to the earlier write, so the later one owns it.
  later.write->write->final_checks.push_back(std::move(check));
  action.sql_prefix +=
      types::RenderPostponedCheck(catalog::GetFullName(key.child), key.constraint.name());
  return {};
}

Status PostponeChecks(const catalog::Catalog& catalog, const WriteEffect& earlier,
                      const WriteEffect& later, StatementContext* context) {
  const catalog::Table& table = *later.write->table;
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table.id())) {
    RETURN_IF_ERROR(
        PostponeCheck({catalog, *entry.table, *entry.constraint}, earlier, later, context));
  }
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    RETURN_IF_ERROR(PostponeCheck({catalog, table, constraint}, earlier, later, context));
  }
  return {};
}

// Sets keeps_order for the writes from whose rows those of `relation` take their order.
void MarkOrderedWrites(const Relation& relation, std::set<const Relation*>* visited) {
  if (!visited->insert(&relation).second) return;
  const auto depends_on_order = [](const Definition& call) {
    const types::Function* function = call.expression->call.function;
    return function != nullptr && function->is_order_sensitive &&
           call.expression->clauses.sort_orders.empty();
  };
  const bool loses_order = (relation.kind == Kind::kOrder && !relation.order_keys.empty()) ||
                           (relation.kind == Kind::kAggregate &&
                            std::ranges::none_of(relation.definitions, depends_on_order));
  if (loses_order) return;
  for (Relation* operand : GetOperands(relation)) {
    if (operand->write) operand->write->keeps_order = true;
    MarkOrderedWrites(*operand, visited);
  }
}

}  // namespace

bool AssignsAny(const Relation& write, std::span<const catalog::ColumnId> column_ids) {
  const WriteAction& action = *write.write;
  return std::ranges::any_of(column_ids, [&](catalog::ColumnId column_id) {
    if (!action.conflict) {
      return action.command == Command::kUpdate && action.values.contains(column_id);
    }
    return std::ranges::any_of(action.conflict->assignments,
                               [&](const auto& item) { return item.first == column_id; });
  });
}

Status HideWriteOrder(const catalog::Catalog& catalog, const BoundStatement& statement,
                      StatementContext* context) {
  std::vector<RelationPtr> writes = statement.modifying_tables;
  if (statement.write != nullptr) writes.push_back(statement.write);
  if (writes.empty()) return {};
  Relation all{.kind = Kind::kInnerJoin, .children = statement.modifying_tables};
  all.children.push_back(statement.query.relation);
  const std::vector<Relation*> relations = ListRelations(&all);

  if (!statement.modifying_tables.empty()) {
    std::set<const Relation*> visited;
    for (const RelationPtr& root : all.children) MarkOrderedWrites(*root, &visited);
  }

  std::vector<WriteEffect> effects;
  for (const RelationPtr& write : writes) {
    WriteEffect effect{write};
    AddCascadeTargets(catalog, *write->table, write.get(), &effect.cascade_targets);
    std::vector<const catalog::Table*>& targets = write->write->cascade_targets;
    targets.assign(effect.cascade_targets.begin(), effect.cascade_targets.end());
    std::ranges::sort(targets, {}, &catalog::Table::id);
    MarkEarlyReads(effect, relations);
    for (const WriteEffect& earlier : effects) {
      RETURN_IF_ERROR(RefuseOverlap(earlier, effect, statement.command));
      RETURN_IF_ERROR(PostponeChecks(catalog, earlier, effect, context));
    }
    effects.push_back(std::move(effect));
  }
  return {};
}

}  // namespace kintsugi::sql
