#include "sql/ddl/statement.h"

#include <absl/strings/ascii.h>

#include "common/memory_account.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/dump_annotations.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/edits.h"
#include "sql/ddl/expiry.h"
#include "sql/ddl/global_indexes.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/subscriptions.h"
#include "sql/ddl/user_types.h"

namespace kintsugi::sql {
namespace {

using pg_query::Node;

std::string GetObjectKeyword(pg_query::ObjectType type) {
  const bool is_table_part =
      type == pg_query::OBJECT_COLUMN || type == pg_query::OBJECT_TABCONSTRAINT;
  return is_table_part ? "TABLE" : absl::AsciiStrToUpper(DescribeObjectType(type));
}

Status DispatchStatement(ddl::Editor& editor, const ParsedStatement& statement) {
  const Node& node = *statement.node;
  switch (node.node_case()) {
    case Node::kCreateStmt:
      return ddl::CreateTable(editor, node.create_stmt());
    case Node::kAlterTableStmt:
      RETURN_IF_ERROR(ddl::AlterTable(editor, node.alter_table_stmt()));
      return ddl::ApplyDumpAnnotations(editor, statement);
    case Node::kCreateTableAsStmt:
      return ddl::CreateMaterializedView(editor, statement);
    case Node::kRefreshMatViewStmt:
      return ddl::SetPopulated(editor, node.refresh_mat_view_stmt());
    case Node::kViewStmt:
      return ddl::CreateView(editor, statement);
    case Node::kCreateExtensionStmt:
      return ddl::CreateExtension(editor, node.create_extension_stmt());
    case Node::kAlterSubscriptionStmt:
      return ddl::UpdateSubscription(editor, node.alter_subscription_stmt());
    case Node::kDropSubscriptionStmt:
      return ddl::RemoveSubscription(editor, node.drop_subscription_stmt());
    case Node::kCreatedbStmt:
      return ddl::CreateDatabase(editor, node.createdb_stmt());
    case Node::kDropdbStmt:
      return ddl::DropDatabase(editor, node.dropdb_stmt());
    case Node::kCreateSchemaStmt:
      return ddl::CreateSchema(editor, node.create_schema_stmt());
    case Node::kAlterObjectSchemaStmt:
      return ddl::MoveToSchema(editor, node.alter_object_schema_stmt());
    case Node::kAlterOwnerStmt:
      return ddl::ChangeOwner(editor, node.alter_owner_stmt());
    case Node::kCreateEnumStmt:
      return ddl::CreateEnum(editor, node.create_enum_stmt());
    case Node::kAlterEnumStmt:
      return ddl::AlterEnum(editor, statement);
    case Node::kCreateDomainStmt:
      return ddl::CreateDomain(editor, node.create_domain_stmt());
    case Node::kAlterDomainStmt:
      return ddl::AlterDomain(editor, node.alter_domain_stmt());
    case Node::kIndexStmt:
      return ddl::CreateIndex(editor, statement);
    case Node::kReindexStmt:
      return ddl::Reindex(editor, node.reindex_stmt());
    case Node::kDropStmt:
      return ddl::DropObjects(editor, node.drop_stmt());
    case Node::kTruncateStmt:
      return ddl::TruncateTables(editor, node.truncate_stmt());
    case Node::kRenameStmt:
      return ddl::RenameObject(editor, node.rename_stmt());
    case Node::kCommentStmt:
      return ddl::SetComment(editor, node.comment_stmt());
    case Node::kCreateFunctionStmt:
      return ddl::CreateFunction(editor, statement);
    case Node::kAlterFunctionStmt:
      return ddl::AlterFunction(editor, node.alter_function_stmt());
    case Node::kCreateTrigStmt:
      return ddl::CreateTrigger(editor, statement);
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

}  // namespace

bool IsDdlStatement(const Node& statement) { return !GetDdlCommandTag(statement).empty(); }

std::string GetDdlCommandTag(const Node& statement) {
  switch (statement.node_case()) {
    case Node::kCreateStmt:
      return "CREATE TABLE";
    case Node::kCreateTableAsStmt:
      return statement.create_table_as_stmt().objtype() == pg_query::OBJECT_MATVIEW
                 ? "CREATE MATERIALIZED VIEW"
                 : "";
    case Node::kRefreshMatViewStmt:
      return "REFRESH MATERIALIZED VIEW";
    case Node::kViewStmt:
      return "CREATE VIEW";
    case Node::kCreateExtensionStmt:
      return "CREATE EXTENSION";
    case Node::kCreateSubscriptionStmt:
      return "CREATE SUBSCRIPTION";
    case Node::kAlterSubscriptionStmt:
      return "ALTER SUBSCRIPTION";
    case Node::kDropSubscriptionStmt:
      return "DROP SUBSCRIPTION";
    case Node::kCreatedbStmt:
      return "CREATE DATABASE";
    case Node::kDropdbStmt:
      return "DROP DATABASE";
    case Node::kCreateSchemaStmt:
      return "CREATE SCHEMA";
    case Node::kAlterObjectSchemaStmt:
      return "ALTER " + GetObjectKeyword(statement.alter_object_schema_stmt().object_type());
    case Node::kAlterOwnerStmt:
      return "ALTER " + GetObjectKeyword(statement.alter_owner_stmt().object_type());
    case Node::kCreateEnumStmt:
      return "CREATE TYPE";
    case Node::kAlterEnumStmt:
      return "ALTER TYPE";
    case Node::kCreateDomainStmt:
      return "CREATE DOMAIN";
    case Node::kAlterDomainStmt:
      return "ALTER DOMAIN";
    case Node::kAlterTableStmt:
      return "ALTER " + GetObjectKeyword(statement.alter_table_stmt().objtype());
    case Node::kIndexStmt:
      return "CREATE INDEX";
    case Node::kReindexStmt:
      return "REINDEX";
    case Node::kDropStmt:
      return "DROP " + GetObjectKeyword(statement.drop_stmt().remove_type());
    case Node::kTruncateStmt:
      return "TRUNCATE TABLE";
    case Node::kRenameStmt:
      if (statement.rename_stmt().relation_type() == pg_query::OBJECT_VIEW) return "ALTER VIEW";
      if (statement.rename_stmt().relation_type() == pg_query::OBJECT_MATVIEW)
        return "ALTER MATERIALIZED VIEW";
      return "ALTER " + GetObjectKeyword(statement.rename_stmt().rename_type());
    case Node::kCommentStmt:
      return "COMMENT";
    case Node::kCreateFunctionStmt:
      return "CREATE FUNCTION";
    case Node::kAlterFunctionStmt:
      return "ALTER FUNCTION";
    case Node::kCreateTrigStmt:
      return "CREATE TRIGGER";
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
  RETURN_IF_ERROR(DispatchStatement(editor, statement));
  // A new table or domain has no rows to evaluate.
  if (!statement.node->has_create_stmt() && !statement.node->has_create_table_as_stmt() &&
      !statement.node->has_create_domain_stmt()) {
    RETURN_IF_ERROR(editor.CheckExecutions());
  }
  ActivatePendingExpiries(&draft->catalog);
  for (const catalog::Table& table : draft->catalog.tables) RETURN_IF_ERROR(CheckExpiry(table));
  RETURN_IF_ERROR(CheckExpiryTriggers(draft->catalog));
  RETURN_IF_ERROR(UpdateGlobalIndexes(draft));
  return editor.TakeNotices();
}

}  // namespace kintsugi::sql
