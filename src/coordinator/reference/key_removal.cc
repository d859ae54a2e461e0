#include "coordinator/reference/key_removal.h"

#include <fmt/format.h>

#include <numeric>

#include "sql/ddl/foreign_key.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::coordinator {

namespace ddl = sql::ddl;

catalog::ReferentialAction GetAction(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  const catalog::Constraint& constraint = *catalog.FindConstraint(removal.constraint_id).constraint;
  return removal.is_update ? constraint.on_update() : constraint.on_delete();
}

bool IsCascading(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  const catalog::ReferentialAction action = GetAction(catalog, removal);
  return action == catalog::ACTION_CASCADE || action == catalog::ACTION_SET_NULL;
}

RemovalStatements CompileRemoval(const catalog::Catalog& catalog, const KeyRemoval& removal,
                                 const std::string& reference_change) {
  const catalog::TableConstraint entry = catalog.FindConstraint(removal.constraint_id);
  const ddl::ForeignKey foreign_key(catalog, *entry.table, *entry.constraint);
  const size_t column_count = foreign_key.column_count();
  std::vector<catalog::ColumnId> positions(2 * column_count);
  std::iota(positions.begin(), positions.end(), 1);
  const ddl::ColumnIdSpan old_positions = ddl::ColumnIdSpan(positions).first(column_count);
  const ddl::ColumnIdSpan new_positions = ddl::ColumnIdSpan(positions).last(column_count);

  const std::string child = catalog::GetPhysicalTableName(foreign_key.child.id());
  const std::string keys = sql::RenderRowSet(-1, positions.size());
  const ddl::Key child_key = ddl::RenderColumns(foreign_key.child_column_ids(), child + ".");
  // A comparison in IN takes its collation from the left operand, which is the column.
  const std::string is_referencing =
      fmt::format("({}) IN (SELECT {} FROM {} AS k)", ddl::Join(child_key),
                  ddl::Join(ddl::RenderColumns(old_positions, "k.")), keys);
  const catalog::ReferentialAction action = GetAction(catalog, removal);

  RemovalStatements statements;
  statements.colocation_id = foreign_key.child.colocation_id();
  statements.is_cascading = IsCascading(catalog, removal);
  statements.writes_new_keys = action == catalog::ACTION_CASCADE && removal.is_update;
  *statements.probe.add_inputs() = removal.keys;
  statements.action = statements.probe;
  if (!reference_change.empty() && (removal.is_deferred || statements.is_cascading)) {
    statements.action.mutable_transaction_state()->set_reference_change(reference_change);
  }
  statements.probe.set_sql(fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1", child, is_referencing));
  if (statements.writes_new_keys) {
    statements.action.set_sql(
        fmt::format("UPDATE {} SET {} FROM {} AS k WHERE {}", child,
                    foreign_key.RenderAssignments(ddl::RenderColumns(new_positions, "k.")), keys,
                    ddl::RenderKeyEquality(foreign_key.child, foreign_key.child_column_ids(),
                                           child_key, ddl::RenderColumns(old_positions, "k."))));
  } else if (action == catalog::ACTION_SET_NULL) {
    statements.action.set_sql(fmt::format("UPDATE {} SET {} WHERE {}", child,
                                          foreign_key.RenderAssignments({}), is_referencing));
  } else if (action == catalog::ACTION_CASCADE) {
    statements.action.set_sql(fmt::format("DELETE FROM {} WHERE {}", child, is_referencing));
  } else {
    std::string violation = is_referencing;
    if (removal.is_deferred) {
      const catalog::Table& parent = foreign_key.parent;
      violation +=
          " AND NOT " + foreign_key.RenderParentExists(
                            sql::RenderRowSet(parent.id(), parent.last_column_id()), child_key);
    }
    statements.action.set_sql(fmt::format("SELECT {} FROM {} WHERE {}",
                                          foreign_key.RenderStillReferencedError(child_key), child,
                                          violation));
  }
  return statements;
}

}  // namespace kintsugi::coordinator
