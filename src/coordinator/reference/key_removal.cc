#include "coordinator/reference/key_removal.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "common/check.h"
#include "rpc/pseudo_tables.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/sqlite_text.h"
#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

// The SQL for a removal whose keys are a statement's input number `input_index`.
class RemovalSql {
 public:
  RemovalSql(const catalog::Catalog& catalog, const KeyRemoval& removal, int input_index)
      : catalog_(catalog),
        removal_(removal),
        keys_(sql::RenderRowSet(-1 - input_index, 2 * foreign_key_.column_count())) {
    std::vector<catalog::ColumnId> positions(foreign_key_.column_count());
    std::iota(positions.begin(), positions.end(), 1);
    old_key_ = ddl::RenderColumns(positions, "k.");
    std::iota(positions.begin(), positions.end(), positions.size() + 1);
    new_key_ = ddl::RenderColumns(positions, "k.");
  }

  std::string RenderSearch() const {
    if (!IsCascading(catalog_, removal_)) return RenderCheck();
    return fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1", child_, RenderIsReferencing());
  }

  std::string RenderAction() const {
    if (!IsCascading(catalog_, removal_)) return RenderCheck();
    if (WritesNewKeys(catalog_, removal_)) {
      return fmt::format("UPDATE {} SET {} FROM {} AS k WHERE {}", child_,
                         foreign_key_.RenderAssignments(new_key_), keys_,
                         ddl::RenderKeyEquality(foreign_key_.child, foreign_key_.child_column_ids(),
                                                child_key_, old_key_));
    }
    if (GetAction(catalog_, removal_) == catalog::ACTION_SET_NULL) {
      return fmt::format("UPDATE {} SET {} WHERE {}", child_, foreign_key_.RenderAssignments({}),
                         RenderIsReferencing());
    }
    return fmt::format("DELETE FROM {} WHERE {}", child_, RenderIsReferencing());
  }

 private:
  // A comparison in IN takes its collation from the left operand, which is the column.
  std::string RenderIsReferencing() const {
    return fmt::format("({}) IN (SELECT {} FROM {} AS k)", ddl::Join(child_key_),
                       ddl::Join(old_key_), keys_);
  }

  std::string RenderCheck() const {
    std::string violation = RenderIsReferencing();
    if (removal_.is_deferred) {
      const catalog::Table& parent = foreign_key_.parent;
      violation +=
          " AND NOT " + foreign_key_.RenderParentExists(
                            sql::RenderRowSet(parent.id(), parent.last_column_id()), child_key_);
    }
    return fmt::format("SELECT {} FROM {} WHERE {}",
                       foreign_key_.RenderStillReferencedError(child_key_), child_, violation);
  }

  const catalog::Catalog& catalog_;
  const KeyRemoval& removal_;
  const catalog::TableConstraint entry_ = catalog_.FindConstraint(removal_.constraint_id);
  const ddl::ForeignKey foreign_key_{catalog_, *entry_.table, *entry_.constraint};
  const std::string child_ = catalog::GetPhysicalTableName(foreign_key_.child.id());
  const ddl::Key child_key_ = ddl::RenderColumns(foreign_key_.child_column_ids(), child_ + ".");
  const std::string keys_;
  ddl::Key old_key_;
  ddl::Key new_key_;
};

// Returns a queued statement that runs `sql` after `count` more passes through the queue.
std::string RenderRequeuing(const std::string& sql, size_t count) {
  const std::string requeue = "SELECT kintsugi_defer(iif(?3 = 1, ?2, ?1), ?1, ?2, ?3 - 1)";
  return fmt::format("SELECT kintsugi_defer({0}, {1}, {2}, {3})",
                     ddl::RenderText(count == 1 ? sql : requeue), ddl::RenderText(requeue),
                     ddl::RenderText(sql), count - 1);
}

// Returns a write that changes no row by itself, but queues the actions as a trigger does.
rpc::Statement QueueActions(const catalog::Catalog& catalog,
                            std::vector<const KeyRemoval*> removals) {
  rpc::Statement statement;
  // No schema change can drop a column of the key meanwhile.
  const auto [table, key] = catalog.FindConstraint(removals.front()->constraint_id);
  statement.set_sql(
      fmt::format("INSERT INTO {} ({}) SELECT NULL FROM kintsugi_rows(-1) WHERE kintsugi_defer(c1)",
                  catalog::GetPhysicalTableName(table->id()),
                  catalog::GetPhysicalColumnName(key->column_ids(0))));
  rpc::RowSet& actions = *statement.add_inputs();
  actions.set_column_count(1);
  actions.set_row_count(removals.size());
  // The queue is first in, first out. A removal that cascades between reference tables have caused
  // takes the position of the first of those, and passes through the queue once for each.
  if (std::ranges::any_of(removals, [](auto* removal) { return !removal->cause_ids.empty(); })) {
    std::ranges::stable_sort(removals, {}, [](const KeyRemoval* removal) {
      return removal->cause_ids.empty() ? removal->constraint_id : removal->cause_ids.front();
    });
  }
  for (const KeyRemoval* removal : removals) {
    std::string sql = RemovalSql(catalog, *removal, statement.inputs_size()).RenderAction();
    if (!removal->cause_ids.empty()) sql = RenderRequeuing(sql, removal->cause_ids.size());
    types::AppendValue(types::ValueView::Text(sql), actions.mutable_rows());
    *statement.add_inputs() = removal->keys;
  }
  return statement;
}

}  // namespace

catalog::ReferentialAction GetAction(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  if (removal.is_deferred) return catalog::ACTION_NO_ACTION;
  const catalog::Constraint& constraint = *catalog.FindConstraint(removal.constraint_id).constraint;
  return removal.is_update ? constraint.on_update() : constraint.on_delete();
}

bool IsCascading(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  const catalog::ReferentialAction action = GetAction(catalog, removal);
  return action == catalog::ACTION_CASCADE || action == catalog::ACTION_SET_NULL;
}

bool WritesNewKeys(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  return removal.is_update && GetAction(catalog, removal) == catalog::ACTION_CASCADE;
}

void LockRemovedKeys(const catalog::Catalog& catalog, const KeyRemoval& removal,
                     storage::RowLockSet* locks) {
  const auto [child, constraint] = catalog.FindConstraint(removal.constraint_id);
  const ddl::ForeignKey key(catalog, *child, *constraint);
  locks->LockKeys(rpc::kAnyReferenceTableId, {}, lock_mode::kUpdate);
  std::vector<const catalog::Column*> columns;
  for (size_t index = 0; index < key.column_count(); ++index) {
    columns.push_back(catalog::FindColumn(key.parent, key.parent_column_ids()[index]));
    const catalog::Column& child_column =
        *catalog::FindColumn(*child, key.child_column_ids()[index]);
    if (!types::AreHashCompatible(child_column.type_oid(), columns.back()->type_oid()))
      return locks->LockKeys(key.parent.id(), {}, lock_mode::kUpdate);
  }
  std::vector<types::ValueView> values(removal.keys.column_count());
  for (types::RowReader reader(removal.keys.rows()); !reader.at_end();) {
    KINTSUGI_CHECK(reader.ReadRow(values));
    storage::ValueHasher hasher;
    for (size_t index = 0; index < columns.size(); ++index)
      hasher.AddColumn(columns[index]->id(), columns[index]->type_oid(), values[index]);
    if (const std::optional<uint64_t> hash = hasher.GetHash())
      locks->LockValue({key.parent.id(), 0, *hash}, lock_mode::kUpdate);
  }
}

std::map<ColocationId, RemovalStatements> CompileRemovals(const catalog::Catalog& catalog,
                                                          std::span<const KeyRemoval> removals,
                                                          const std::string& reference_change,
                                                          const rpc::StatementContext& context) {
  std::map<ColocationId, std::vector<const KeyRemoval*>> removals_by_group;
  for (const KeyRemoval& removal : removals) {
    const catalog::Table& child = *catalog.FindConstraint(removal.constraint_id).table;
    removals_by_group[child.colocation_id()].push_back(&removal);
  }
  const auto attach_state = [&](bool reads_references, rpc::Statement& statement) {
    *statement.mutable_context() = context;
    if (!reads_references || reference_change.empty()) return;
    statement.mutable_transaction_state()->set_reference_change(reference_change);
  };
  std::map<ColocationId, RemovalStatements> result;
  for (const auto& [group_id, group_removals] : removals_by_group) {
    RemovalStatements& statements = result[group_id];
    bool reads_references = false;
    for (const KeyRemoval* removal : group_removals) {
      rpc::Statement& search = statements.searches.emplace_back();
      search.set_sql(RemovalSql(catalog, *removal, 0).RenderSearch());
      *search.add_inputs() = removal->keys;
      attach_state(removal->is_deferred, search);
      statements.table_ids.insert(catalog.FindConstraint(removal->constraint_id).table->id());
      statements.is_cascading |= IsCascading(catalog, *removal);
      reads_references |= removal->is_deferred || WritesNewKeys(catalog, *removal);
    }
    statements.action = QueueActions(catalog, group_removals);
    attach_state(reads_references, statements.action);
  }
  return result;
}

}  // namespace kintsugi::coordinator
