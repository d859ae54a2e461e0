#include "coordinator/reference/key_removal.h"

#include <fmt/format.h>

#include <numeric>

#include "sql/ddl/foreign_key.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::coordinator {

namespace ddl = sql::ddl;

RemovalStatements CompileRemoval(const catalog::Catalog& catalog, const KeyRemoval& removal) {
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
  const catalog::ReferentialAction action =
      removal.is_update ? entry.constraint->on_update() : entry.constraint->on_delete();

  RemovalStatements statements;
  statements.colocation_id = foreign_key.child.colocation_id();
  statements.is_cascading = action == catalog::ACTION_CASCADE || action == catalog::ACTION_SET_NULL;
  statements.writes_new_keys = action == catalog::ACTION_CASCADE && removal.is_update;
  *statements.probe.add_inputs() = removal.keys;
  statements.action = statements.probe;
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
    statements.action.set_sql(fmt::format("SELECT {} FROM {} WHERE {}",
                                          foreign_key.RenderStillReferencedError(child_key), child,
                                          is_referencing));
  }
  return statements;
}

}  // namespace kintsugi::coordinator
