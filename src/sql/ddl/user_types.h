#pragma once

#include <string>

#include "sql/ddl/editor.h"

// The edits of enums and domains, by the file that implements them.
namespace kintsugi::sql::ddl {

inline bool IsTypeKind(pg_query::ObjectType kind) {
  return kind == pg_query::OBJECT_TYPE || kind == pg_query::OBJECT_DOMAIN;
}

// user_types.cc
// Adds a type without values or a base type.
Result<catalog::UserType*> AddType(Editor& editor, const NodeList& name);
// With OBJECT_DOMAIN, fails for any other type.
Result<catalog::UserType*> ResolveOwnedType(Editor& editor, const NodeList& name,
                                            pg_query::ObjectType kind);
Status RenameType(Editor& editor, const pg_query::RenameStmt& statement);
void SetColumnType(Editor& editor, types::Type type, catalog::Column* column);
// Updates everything that has copied a part of `type`, which has changed.
Status PropagateType(Editor& editor, const catalog::UserType& type);

// enums.cc
Status CreateEnum(Editor& editor, const pg_query::CreateEnumStmt& statement);
Status AlterEnum(Editor& editor, const ParsedStatement& parsed);

// domains.cc
Status CreateDomain(Editor& editor, const pg_query::CreateDomainStmt& statement);
Status AlterDomain(Editor& editor, const pg_query::AlterDomainStmt& statement);
// Gives the column the current checks and default of its domain, or removes them if it has none.
Status ApplyDomain(Editor& editor, catalog::Table* table, catalog::Column* column);
// Whether the type of `column` is a domain with NOT NULL or a check.
bool HasDomainRules(Editor& editor, const catalog::Column& column);

}  // namespace kintsugi::sql::ddl
