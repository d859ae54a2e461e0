#include "sql/ddl/statement.h"

#include "common/memory_account.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/dump_annotations.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/syntax_visitor.h"

namespace kintsugi::sql {
namespace {

using pg_query::Node;

std::string GetObjectKeyword(pg_query::ObjectType type) {
  switch (type) {
    case pg_query::OBJECT_INDEX:
      return "INDEX";
    case pg_query::OBJECT_SEQUENCE:
      return "SEQUENCE";
    case pg_query::OBJECT_VIEW:
      return "VIEW";
    case pg_query::OBJECT_ROLE:
      return "ROLE";
    default:
      return "TABLE";
  }
}

// The built-in extension always exists. A tool that lists extensions may ask for it again.
Status CreateExtension(const pg_query::CreateExtensionStmt& statement) {
  // Every PostgreSQL database has plpgsql, so schema dumps name it whether they use it or not.
  const bool is_built_in = statement.extname() == "kintsugi" || statement.extname() == "plpgsql";
  if (is_built_in && statement.if_not_exists()) return {};
  return MakeUnsupportedError("CREATE EXTENSION");
}

Status DispatchStatement(ddl::Editor& editor, const ParsedStatement& statement) {
  const Node& node = *statement.node;
  switch (node.node_case()) {
    case Node::kCreateStmt:
      return ddl::CreateTable(editor, node.create_stmt());
    case Node::kAlterTableStmt:
      RETURN_IF_ERROR(ddl::AlterTable(editor, node.alter_table_stmt()));
      return ddl::ApplyDumpAnnotations(editor, statement);
    case Node::kViewStmt:
      return ddl::CreateView(editor, statement);
    case Node::kCreateExtensionStmt:
      return CreateExtension(node.create_extension_stmt());
    case Node::kIndexStmt:
      return ddl::CreateIndex(editor, node.index_stmt());
    case Node::kDropStmt:
      return ddl::DropObjects(editor, node.drop_stmt());
    case Node::kTruncateStmt:
      return ddl::TruncateTables(editor, node.truncate_stmt());
    case Node::kRenameStmt:
      return ddl::RenameObject(editor, node.rename_stmt());
    case Node::kCommentStmt:
      return ddl::SetComment(editor, node.comment_stmt());
    case Node::kCreateSeqStmt:
      return ddl::CreateSequence(editor, node.create_seq_stmt());
    case Node::kAlterSeqStmt:
      return ddl::AlterSequence(editor, node.alter_seq_stmt());
    case Node::kCreateRoleStmt:
      return ddl::CreateRole(editor, node.create_role_stmt());
    case Node::kAlterRoleStmt:
      return ddl::AlterRole(editor, node.alter_role_stmt());
    case Node::kAlterRoleSetStmt:
    case Node::kAlterDatabaseSetStmt:
      return ddl::AlterSettingDefault(editor, node);
    case Node::kDropRoleStmt:
      return ddl::DropRoles(editor, node.drop_role_stmt());
    case Node::kGrantRoleStmt:
      return ddl::GrantRoles(editor, node.grant_role_stmt());
    case Node::kGrantStmt:
      return ddl::GrantPrivileges(editor, node.grant_stmt());
    case Node::kVacuumStmt:
      return ddl::CheckVacuum(editor, node.vacuum_stmt());
    default:
      return MakeUnsupportedError(DescribeNode(node));
  }
}

// Replaces "type does not exist" with 0A000 if that type is the row type of a table or view.
Status TranslateUndefinedType(ddl::Editor& editor, const pg_query::Node& statement, Status status) {
  if (!status.HasCode(sqlstate::kUndefinedObject)) return status;
  const std::string message = status.error().message;
  pg_query::Node tree = statement;
  ddl::VisitSyntax<pg_query::TypeName>(&tree, [&](const pg_query::TypeName& type_name) {
    const Status type_status = ResolveTypeName(type_name).status();
    if (type_status.ok() || type_status.error().message != message) return;
    const std::string name = GetNames(type_name.names()).back();
    if (editor.FindRelation(name).table_or_view() != nullptr) status = MakeRowTypeError(name);
  });
  return status;
}

}  // namespace

bool IsDdlStatement(const Node& statement) { return !GetDdlCommandTag(statement).empty(); }

std::string GetDdlCommandTag(const Node& statement) {
  switch (statement.node_case()) {
    case Node::kCreateStmt:
      return "CREATE TABLE";
    case Node::kViewStmt:
      return "CREATE VIEW";
    case Node::kCreateExtensionStmt:
      return "CREATE EXTENSION";
    case Node::kAlterTableStmt:
      return "ALTER " + GetObjectKeyword(statement.alter_table_stmt().objtype());
    case Node::kIndexStmt:
      return "CREATE INDEX";
    case Node::kDropStmt:
      return "DROP " + GetObjectKeyword(statement.drop_stmt().remove_type());
    case Node::kTruncateStmt:
      return "TRUNCATE TABLE";
    case Node::kRenameStmt:
      if (statement.rename_stmt().relation_type() == pg_query::OBJECT_VIEW) return "ALTER VIEW";
      return "ALTER " + GetObjectKeyword(statement.rename_stmt().rename_type());
    case Node::kCommentStmt:
      return "COMMENT";
    case Node::kCreateSeqStmt:
      return "CREATE SEQUENCE";
    case Node::kAlterSeqStmt:
      return "ALTER SEQUENCE";
    case Node::kCreateRoleStmt:
      return "CREATE ROLE";
    case Node::kAlterRoleStmt:
    case Node::kAlterRoleSetStmt:
      return "ALTER ROLE";
    case Node::kAlterDatabaseSetStmt:
      return "ALTER DATABASE";
    case Node::kDropRoleStmt:
      return "DROP ROLE";
    case Node::kGrantRoleStmt:
      return statement.grant_role_stmt().is_grant() ? "GRANT ROLE" : "REVOKE ROLE";
    case Node::kGrantStmt:
      return statement.grant_stmt().is_grant() ? "GRANT" : "REVOKE";
    case Node::kVacuumStmt:
      return statement.vacuum_stmt().is_vacuumcmd() ? "VACUUM" : "ANALYZE";
    default:
      return "";
  }
}

Result<std::vector<Error>> ddl::ApplyStatement(const ParsedStatement& statement,
                                               const EditContext& context, Draft* draft) {
  // The editor is not exception-safe, so the account is checked only after each expression.
  MemoryAccount account;
  account.Attach();
  Editor editor(draft, context);
  RETURN_IF_ERROR(
      TranslateUndefinedType(editor, *statement.node, DispatchStatement(editor, statement)));
  ActivatePendingExpiries(context, &draft->catalog);
  for (const catalog::Table& table : draft->catalog.tables) RETURN_IF_ERROR(CheckExpiry(table));
  return editor.TakeNotices();
}

}  // namespace kintsugi::sql
