#include "coordinator/session/materialized_views.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "coordinator/session/create_table_as.h"
#include "coordinator/session/session.h"
#include "coordinator/session/statement_runner.h"
#include "sql/catalog_types.h"
#include "sql/view_query.h"

namespace kintsugi::coordinator {
namespace {

// With the view's OID, the advisory lock by which its refreshes take turns.
constexpr int kRefreshLockClass = -1259;

std::string FormatName(const SessionContext& session, const catalog::Table& view) {
  return sql::FormatObjectName(session.GetCatalogs().GetNames(), view.schema_id(), view.name(),
                               /*is_visible=*/false);
}

// Runs `text`, whose target is a materialized view, with the privileges of `owner_id`.
Task<Result<CommandTag>> WriteView(SessionContext& session, catalog::RoleId owner_id,
                                   std::string text, ResultWriter& writer) {
  CO_ASSIGN_OR_RETURN(const std::vector<sql::ParsedStatement> statements, sql::ParseQuery(text));
  sql::ParsedStatement statement = statements.at(0);
  auto node = std::make_shared<pg_query::Node>(*statement.node);
  (node->has_insert_stmt() ? node->mutable_insert_stmt()->mutable_relation()
                           : node->mutable_delete_stmt()->mutable_relation())
      ->set_relpersistence(std::string(sql::kRefreshedViewMark));
  statement.node = std::move(node);
  // Settings that the owner's functions change must not reach the caller's later statements.
  const absl::Cleanup restore = [&session, settings = session.settings.CreateSavepoint(),
                                 role_id = std::exchange(session.definer_role_id, owner_id)] {
    session.definer_role_id = role_id;
    session.settings.RollBackTo(settings);
  };
  auto part = RunStatementPart(session, std::move(statement), writer);
  Result<CommandTag> tag = co_await part;
  if (!tag.ok()) co_return sql::ClearErrorLocation(tag.status());
  co_return tag;
}

Task<Result<CommandTag>> InsertRows(SessionContext& session, const catalog::Table& view,
                                    ResultWriter& writer) {
  return WriteView(
      session, view.access().owner_role_id(),
      fmt::format("INSERT INTO {} SELECT * FROM ({}) AS query", FormatName(session, view),
                  sql::FormatViewQuery(*session.catalog, view)),
      writer);
}

// The result is valid until the session's catalog changes.
Result<const catalog::Table*> ResolveOwnedView(SessionContext& session,
                                               const pg_query::RangeVar& name) {
  session.UpdateCatalog();
  const catalog::ObjectId id = session.GetCatalogs().GetNames().FindRelationId(
      *session.catalog, name.schemaname(), name.relname());
  if (id == 0)
    return MakeError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name.relname());
  const catalog::Table* view = session.catalog->FindTable(id);
  if (view == nullptr || !view->has_materialized_query()) {
    return MakeError(view != nullptr ? sqlstate::kFeatureNotSupported : sqlstate::kWrongObjectType,
                     "\"{}\" is not a materialized view", name.relname());
  }
  if (session.catalog->HasPrivilegesOfRole(session.role_id(), view->access().owner_role_id()))
    return view;
  return MakeError(sqlstate::kInsufficientPrivilege, "must be owner of materialized view {}",
                   name.relname());
}

// Every refresh lets readers go on, but CONCURRENTLY keeps PostgreSQL's requirements.
Status CheckConcurrentRefresh(const SessionContext& session, const catalog::Table& view,
                              bool skips_data) {
  if (view.is_unpopulated())
    return MakeError(sqlstate::kFeatureNotSupported,
                     "CONCURRENTLY cannot be used when the materialized view is not populated");
  if (skips_data)
    return MakeError(sqlstate::kSyntaxError,
                     "CONCURRENTLY and WITH NO DATA options cannot be used together");
  const auto identifies_rows = [](const catalog::Index& index) {
    return index.is_unique() && !index.has_predicate() &&
           std::ranges::all_of(index.keys(), &catalog::IndexKey::column_id);
  };
  if (std::ranges::any_of(view.indexes(), identifies_rows)) return {};
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "cannot refresh materialized view \"{}\" concurrently",
                   FormatName(session, view));
}

Task<Status> LockView(SessionContext& session, catalog::ObjectId id, ResultWriter& writer) {
  CO_ASSIGN_OR_RETURN(const std::vector<sql::ParsedStatement> statements,
                      sql::ParseQuery(fmt::format(
                          "DO 'BEGIN PERFORM pg_catalog.pg_advisory_xact_lock({}, {}); END'",
                          kRefreshLockClass, id)));
  auto part = RunStatementPart(session, statements.at(0), writer);
  co_return (co_await part).status();
}

}  // namespace

Task<Result<CommandTag>> ExecuteCreateMaterializedView(SessionContext& session,
                                                       const sql::ParsedStatement& parsed,
                                                       ResultWriter& writer) {
  const pg_query::IntoClause& target = parsed.node->create_table_as_stmt().into();
  if (target.skip_data() || FindCreatedRelationId(session, target.rel()) != 0)
    co_return co_await RunDdl(session, parsed);
  const bool owns_transaction = !session.executor.is_in_transaction();
  if (owns_transaction) session.transaction.BeginImplicit();
  CO_RETURN_IF_ERROR((co_await RunDdl(session, parsed)).status());
  session.UpdateCatalog();
  const catalog::Table* view =
      session.catalog->FindTable(FindCreatedRelationId(session, target.rel()));
  if (view == nullptr || !view->is_unwritten() || !view->has_materialized_query())
    co_return MakeCatalogContentionError();
  auto insertion = InsertRows(session, *view, writer);
  CO_ASSIGN_OR_RETURN(const CommandTag tag, co_await insertion);
  if (owns_transaction) CO_RETURN_IF_ERROR(co_await session.transaction.Commit());
  co_return MakePlanTag(sql::Command::kSelect, tag.row_count.value_or(0));
}

Task<Result<CommandTag>> ExecuteRefresh(SessionContext& session, const sql::ParsedStatement& parsed,
                                        ResultWriter& writer) {
  const pg_query::RefreshMatViewStmt& statement = parsed.node->refresh_mat_view_stmt();
  CO_RETURN_IF_ERROR(session.CheckWritable("REFRESH MATERIALIZED VIEW"));
  CO_ASSIGN_OR_RETURN(const catalog::Table* view, ResolveOwnedView(session, statement.relation()));
  const bool owns_transaction = !session.executor.is_in_transaction();
  if (owns_transaction) session.transaction.BeginImplicit();
  CO_RETURN_IF_ERROR(co_await LockView(session, view->id(), writer));
  CO_ASSIGN_OR_RETURN(view, ResolveOwnedView(session, statement.relation()));
  if (statement.concurrent())
    CO_RETURN_IF_ERROR(CheckConcurrentRefresh(session, *view, statement.skip_data()));
  const bool was_populated = !view->is_unpopulated();
  if (was_populated) {
    auto deletion = WriteView(session, view->access().owner_role_id(),
                              "DELETE FROM " + FormatName(session, *view), writer);
    CO_RETURN_IF_ERROR((co_await deletion).status());
  }
  if (was_populated == statement.skip_data())
    CO_RETURN_IF_ERROR((co_await RunDdl(session, parsed)).status());
  if (!statement.skip_data()) {
    CO_ASSIGN_OR_RETURN(view, ResolveOwnedView(session, statement.relation()));
    auto insertion = InsertRows(session, *view, writer);
    CO_RETURN_IF_ERROR((co_await insertion).status());
  }
  if (owns_transaction) CO_RETURN_IF_ERROR(co_await session.transaction.Commit());
  co_return CommandTag{"REFRESH MATERIALIZED VIEW"};
}

}  // namespace kintsugi::coordinator
