#pragma once

#include <string>

#include "catalog/catalog.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::sql::ddl {

// A foreign key with both its tables, and the SQLite text about it. The child references the
// parent.
struct ForeignKey {
  enum class Scope {
    kLocal,      // Both tables are in one database.
    kReference,  // A shard's table references a reference table.
    // A plain table references a distributed one. The child may hold only NULL keys.
    kUnenforceable,
  };

  ForeignKey(const catalog::Catalog& catalog, const catalog::Table& child_table,
             const catalog::Constraint& definition)
      : child(child_table),
        parent(*catalog.FindTable(definition.referenced_table_id())),
        constraint(definition) {}

  Scope GetScope() const;
  ColumnIdSpan child_column_ids() const { return GetSpan(constraint.column_ids()); }
  ColumnIdSpan parent_column_ids() const { return GetSpan(constraint.referenced_column_ids()); }
  size_t column_count() const { return constraint.column_ids_size(); }

  // Conditions. The relation has the columns of the child or the parent, respectively.
  std::string RenderChildExists(std::string_view relation, const Key& key) const;
  std::string RenderParentExists(std::string_view relation, const Key& key) const;
  // Whether a child row with this key violates the constraint.
  std::string RenderIsOrphan(std::string_view parent_relation, const Key& key) const;

  // Calls that raise PostgreSQL's errors for a child's key, and for a parent's removed key.
  std::string RenderMissingParentError(const Key& key) const;
  std::string RenderStillReferencedError(const Key& key) const;
  std::string RenderUnenforceableError() const;

  // The SET list that gives the child's columns the parent's `new_key`, or NULL if that is empty.
  std::string RenderAssignments(const Key& new_key) const;

  const catalog::Table& child;
  const catalog::Table& parent;
  const catalog::Constraint& constraint;
};

}  // namespace kintsugi::sql::ddl
