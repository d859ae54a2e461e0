#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/ddl/editor.h"
#include "sql/parser.h"

// The edits that statements are made of, by the file that implements them.
namespace kintsugi::sql::ddl {

// tables.cc
// Adds a plain table without columns.
catalog::Table* AddTable(Editor& editor, catalog::SchemaId schema_id,
                         const pg_query::RangeVar& name);
Status CreateTable(Editor& editor, const pg_query::CreateStmt& statement);
Status TruncateTables(Editor& editor, const pg_query::TruncateStmt& statement);
// Checks the statement and does nothing else: there are no dead rows or statistics to maintain.
Status CheckVacuum(Editor& editor, const pg_query::VacuumStmt& statement);

// views.cc
Status CreateView(Editor& editor, const ParsedStatement& parsed);
// These two leave the rows to their caller.
Status CreateMaterializedView(Editor& editor, const ParsedStatement& parsed);
Status SetPopulated(Editor& editor, const pg_query::RefreshMatViewStmt& statement);
Status AlterView(Editor& editor, catalog::Table* view, const NodeList& commands);
bool IsColumnUsedByView(const catalog::Definitions& catalog, TableId table_id,
                        catalog::ColumnId column_id);

// distribution.cc
// Adds the one-shard group of a new database.
ColocationId AddPlainGroup(Editor& editor);
// Ignores `request.table_name`.
Status DistributeTable(Editor& editor, const DistributionRequest& request, catalog::Table* table);
// Whether shards can enforce the foreign key between these kinds of tables.
bool IsForeignKeySupported(const catalog::Table& table, const catalog::Constraint& constraint,
                           const catalog::Table& referenced_table);

// alter_table.cc
Status AlterTable(Editor& editor, const pg_query::AlterTableStmt& statement);

// columns.cc
Status CheckColumnName(const std::string& name);
Status CheckColumnType(const std::string& column_name, types::Type type);
Result<types::Type> ResolveColumnType(Editor& editor, const pg_query::ColumnDef& definition,
                                      const std::string& column_name);
TableExpressionOptions MakeDefaultOptions(Editor& editor, const catalog::Table& table,
                                          const catalog::Column& column);
Result<catalog::Column*> AppendColumn(Editor& editor, catalog::Table* table,
                                      const std::string& name, types::Type type);
// Appends the column's checks, keys and foreign keys to `*constraints`, as table constraints. A
// generated column still needs SetGeneration.
Result<catalog::Column*> AddColumn(Editor& editor, catalog::Table* table,
                                   const pg_query::ColumnDef& definition,
                                   std::vector<pg_query::Constraint>* constraints);
// Gives the existing rows the default of `column`, which was just added.
Status SetInitialValue(Editor& editor, const catalog::Table& table, catalog::Column* column);
Status SetDefault(Editor& editor, const catalog::Table& table, catalog::Column* column,
                  const pg_query::Node& expression);
Status AddIdentity(Editor& editor, const catalog::Table& table, catalog::Column* column,
                   const pg_query::Constraint& identity);
std::string FormatSequenceDefault(const catalog::Sequence& sequence);
// Whether PostgreSQL would look the sequence of the default `source` up by name for each row.
inline bool IsLateBoundDefault(std::string_view source) { return source.starts_with("nextval(("); }

// column_changes.cc
// A table before its ALTER TABLE statement. Every USING clause reads these rows.
struct OriginalTable {
  catalog::Table table;
  Conversions conversions;
};
Status ChangeColumnType(Editor& editor, catalog::Table* table, catalog::Column* column,
                        const pg_query::ColumnDef& definition, const OriginalTable& original);
Status RenameColumn(Editor& editor, catalog::Table* table, const std::string& old_name,
                    const std::string& new_name);

// constraints.cc
// Adds checks, then keys, then foreign keys, as PostgreSQL does.
Status AddConstraints(Editor& editor, catalog::Table* table,
                      std::vector<pg_query::Constraint> constraints);
Status CheckConstraintNameIsFree(const catalog::Table& table, const std::string& name);
Status CheckForeignKeyTypes(const catalog::Table& table, const catalog::Constraint& constraint,
                            const catalog::Table& referenced_table);

// indexes.cc
Status CreateIndex(Editor& editor, const ParsedStatement& parsed);
Status AddKeyConstraint(Editor& editor, catalog::Table* table,
                        const pg_query::Constraint& definition);
// Requires that each key of `index`, if that is inverted, has an operator class for its type.
Status CheckOperatorClasses(const Editor& editor, const catalog::Table& table,
                            const catalog::Index& index);
// Makes the commit build global indexes again.
Status Reindex(Editor& editor, const pg_query::ReindexStmt& statement);

// sequences.cc
Status CreateSequence(Editor& editor, const pg_query::CreateSeqStmt& statement);
Status AlterSequence(Editor& editor, const pg_query::AlterSeqStmt& statement);
// For a serial or identity column.
Result<catalog::Sequence*> CreateOwnedSequence(Editor& editor, const catalog::Table& table,
                                               const catalog::Column& column,
                                               const NodeList& option_nodes);
// Returns the identity column that the sequence belongs to, or null.
const catalog::Column* FindIdentityColumn(Editor& editor, const catalog::Sequence& sequence);

// drop.cc
Status DropSequence(Editor& editor, const catalog::Sequence& sequence, bool cascades);
Status DropDatabaseContents(Editor& editor, catalog::DatabaseId database_id);
Status DropObjects(Editor& editor, const pg_query::DropStmt& statement);
Status DropColumn(Editor& editor, catalog::Table* table, const catalog::Column& column,
                  bool cascades);
Status DropConstraint(Editor& editor, catalog::Table* table, const catalog::Constraint& constraint,
                      bool cascades);

// rename.cc
Status RenameObject(Editor& editor, const pg_query::RenameStmt& statement);
Status SetComment(Editor& editor, const pg_query::CommentStmt& statement);

// roles.cc
Status CreateRole(Editor& editor, const pg_query::CreateRoleStmt& statement);
Status AlterRole(Editor& editor, const pg_query::AlterRoleStmt& statement);
// For ALTER ROLE ... SET and ALTER DATABASE ... SET. The caller has checked the
// parameter. The arguments are String nodes: the value of a SET, or the names that RESET ALL keeps.
Status AlterSettingDefault(Editor& editor, const pg_query::Node& statement);
Status DropRoles(Editor& editor, const pg_query::DropRoleStmt& statement);
Status RenameRole(Editor& editor, const std::string& old_name, const std::string& new_name);
Status GrantRoles(Editor& editor, const pg_query::GrantRoleStmt& statement);

// privileges.cc
Status GrantPrivileges(Editor& editor, const pg_query::GrantStmt& statement);
// For objects other than relations.
Status ChangeOwner(Editor& editor, const pg_query::AlterOwnerStmt& statement);
Status ChangeOwner(Editor& editor, const Relation& relation, const pg_query::RoleSpec& owner);

}  // namespace kintsugi::sql::ddl
