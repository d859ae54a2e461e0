#include "sql/ddl/foreign_key.h"

#include <fmt/format.h>

#include "types/functions.h"

namespace kintsugi::sql::ddl {

ForeignKey::Scope ForeignKey::GetScope() const {
  if (child.colocation_id() == parent.colocation_id()) return Scope::kLocal;
  return parent.kind() == catalog::TABLE_REFERENCE ? Scope::kReference : Scope::kUnenforceable;
}

std::string ForeignKey::RenderChildExists(std::string_view relation, const Key& key) const {
  return RenderKeyExists(relation, child, child_column_ids(), key);
}

std::string ForeignKey::RenderParentExists(std::string_view relation, const Key& key) const {
  return RenderKeyExists(relation, parent, parent_column_ids(), key);
}

std::string ForeignKey::RenderIsOrphan(std::string_view parent_relation, const Key& key) const {
  return fmt::format("({} AND NOT {})",
                     constraint.is_match_full() ? RenderAnyNotNull(key) : RenderAllNotNull(key),
                     RenderParentExists(parent_relation, key));
}

std::string ForeignKey::RenderMissingParentError(const Key& key) const {
  std::string detail =
      RenderKeyDetail(child, child_column_ids(), key,
                      fmt::format(" is not present in table \"{}\".", parent.name()));
  if (constraint.is_match_full()) {
    detail = fmt::format(
        "iif({}, {}, 'MATCH FULL does not allow mixing of null and nonnull key values.')",
        RenderAllNotNull(key), detail);
  }
  return RenderRaise({.sqlstate = std::string(sqlstate::kForeignKeyViolation),
                      .message = fmt::format(
                          "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
                          child.name(), constraint.name()),
                      .table_name = catalog::GetFullName(child),
                      .constraint_name = constraint.name()},
                     detail);
}

std::string ForeignKey::RenderStillReferencedError(const Key& key) const {
  return RenderRaise(
      {.sqlstate = std::string(sqlstate::kForeignKeyViolation),
       .message = fmt::format("update or delete on table \"{}\" violates foreign key constraint "
                              "\"{}\" on table \"{}\"",
                              parent.name(), constraint.name(), child.name()),
       .table_name = catalog::GetFullName(child),
       .constraint_name = constraint.name()},
      RenderKeyDetail(parent, parent_column_ids(), key,
                      fmt::format(" is still referenced from table \"{}\".", child.name())));
}

std::string ForeignKey::RenderUnenforceableError() const {
  return RenderRaise(
      {.sqlstate = std::string(sqlstate::kFeatureNotSupported),
       .message = fmt::format(
           "a reference from plain table \"{}\" to distributed table \"{}\" is not supported",
           child.name(), parent.name()),
       .detail = "Distribute the referencing table before it gets rows, or distribute both tables "
                 "in one transaction.",
       .table_name = catalog::GetFullName(child),
       .constraint_name = constraint.name()});
}

std::string ForeignKey::RenderAssignments(const Key& new_key) const {
  std::vector<std::string> assignments;
  for (size_t i = 0; i < column_count(); ++i) {
    const catalog::Column& target = *catalog::FindColumn(child, child_column_ids()[i]);
    const catalog::Column& source = *catalog::FindColumn(parent, parent_column_ids()[i]);
    assignments.push_back(fmt::format(
        "{} = {}", catalog::GetPhysicalColumnName(target.id()),
        new_key.empty()
            ? "NULL"
            : types::RenderCast(new_key[i], GetColumnType(source), GetColumnType(target),
                                types::CoercionContext::kAssignment)));
  }
  return Join(assignments);
}

}  // namespace kintsugi::sql::ddl
