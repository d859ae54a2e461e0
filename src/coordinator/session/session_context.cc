#include "coordinator/session/session_context.h"

#include "coordinator/execution/shard_client.h"
#include "coordinator/session/authentication.h"
#include "coordinator/system/object_names.h"
#include "coordinator/system/system_catalog.h"
#include "sql/qualified_names.h"
#include "types/zone_database.h"

namespace kintsugi::coordinator {

SessionContext::SessionContext(LoopContext& loop_context, ClientStream& client_stream,
                               PlanCache& loop_plan_cache, PortableSessionState state,
                               int32_t session_process_id)
    : context(loop_context),
      stream(client_stream),
      plan_cache(loop_plan_cache),
      process_id(session_process_id),
      memory(std::move(state.memory)),
      activity(std::move(state.activity)),
      settings(std::move(state.settings)),
      system_catalog(GetSystemCatalog()),
      prepared_statements(std::move(state.prepared_statements)),
      advisory_locks(loop_context.metadata(), session_process_id, settings.database_id()),
      sequence_locks(loop_context),
      host(*this),
      executor(loop_context, host),
      transaction(executor, settings, portals, advisory_locks, sequence_locks) {
  stream.RetainCopy(state.retained_text);
  evaluation.host_functions = &host;
  SetCatalog(executor.GetCatalog());
  executor.ImportSequenceValues(std::move(state.sequences));
  context.shard_client().AdvanceClock(state.clock);
  context.shard_client().AdvanceCommitTime(state.commit_time_us);
}

void SessionContext::UpdateCatalog() {
  if (catalog->version() != executor.GetCatalogVersion()) SetCatalog(executor.GetCatalog());
}

void SessionContext::SetCatalog(catalog::CatalogPtr new_catalog) {
  if (new_catalog == catalog && resolved_setting.second == role_id()) return;
  catalog = std::move(new_catalog);
  ResolveSearchPath();
}

void SessionContext::ResolveSearchPath() {
  resolved_setting = {settings.effective().search_path, role_id()};
  catalog::SearchPath path =
      catalog::ResolveSearchPath(catalog->data(), settings.database_id(), role_id(),
                                 *sql::ParseSearchPath(resolved_setting.first));
  if (const catalog::Database* database =
          catalog::FindDatabase(catalog->data(), path.database_id)) {
    path.database_name = catalog::GetDatabaseName(*database, context.config().database_name);
  }
  path.skips_triggers = settings.skips_triggers();
  if (path.skips_triggers) path.key += " without triggers";
  search_path = executor.settings().search_path =
      std::make_shared<const catalog::SearchPath>(std::move(path));
  user_types = sql::CatalogTypes(GetCatalogs().GetNames());
}

void SessionContext::PrepareForNestedStatement() {
  // The statement fails with this status when it runs, unless it ends or rolls back the edits.
  (void)executor.RebaseCatalog();
  UpdateCatalog();
  if (applied_settings_version != settings.version()) ApplySettings();
  if (resolved_setting.second != role_id()) ResolveSearchPath();
}

void SessionContext::PrepareForStatement() {
  PrepareForNestedStatement();
  evaluation.zone_database_id = executor.settings().zone_database_id =
      types::GetCurrentZoneDatabase();
  if (const std::string& name = executor.settings().time_zone; !name.empty()) {
    evaluation.time_zone = *types::FindTimeZone(name, nullptr, evaluation.zone_database_id);
  }
  evaluation.statement_timestamp = types::ConvertUnixToTimestamp(context.loop().GetWallTimeUs());
  evaluation.transaction_timestamp = executor.is_in_transaction() ? executor.transaction_timestamp()
                                                                  : evaluation.statement_timestamp;
}

void SessionContext::ApplySettings() {
  const EffectiveSettings& effective = settings.effective();
  evaluation.time_zone = effective.time_zone;
  evaluation.extra_float_digits = effective.extra_float_digits;
  evaluation.interval_style = effective.interval_style;
  if (resolved_setting.first != effective.search_path || resolved_setting.second != role_id())
    ResolveSearchPath();
  executor.settings() = {
      .time_zone = effective.time_zone_name == "UTC" ? "" : effective.time_zone_name,
      .extra_float_digits = effective.extra_float_digits,
      .interval_style = effective.interval_style,
      .search_path = search_path,
      .statement_timeout_ms = effective.statement_timeout_ms,
      .statement_start_us = executor.settings().statement_start_us,
      .lock_timeout_ms = effective.lock_timeout_ms,
      .is_repeatable_read = effective.is_repeatable_read,
      .is_serializable = effective.is_serializable,
      .is_read_only = effective.is_read_only,
      .is_long_reader = effective.is_long_reader,
  };
  applied_settings_version = settings.version();
}

Timer SessionContext::StartPreparationTimeout() {
  preparation_cancellation.Reset();
  Timer timer(context.loop());
  const int64_t timeout_ms = executor.settings().GetRemainingTimeMs(
      settings.effective().statement_timeout_ms, context.loop());
  if (timeout_ms > 0) {
    timer.Start(timeout_ms * kMicrosecondsPerMillisecond, [this] {
      preparation_cancellation.Cancel(
          MakeError(sqlstate::kQueryCanceled, "canceling statement due to statement timeout"));
    });
  }
  return timer;
}

Task<Status> SessionContext::WaitUntilServing() {
  const Timer timeout = StartPreparationTimeout();
  do {
    CO_RETURN_IF_ERROR(co_await context.WaitUntilServing(&preparation_cancellation));
    CO_RETURN_IF_ERROR(ConfirmLogin());
  } while (unconfirmed_login_catalog != nullptr);
  co_return Status();
}

Status SessionContext::ConfirmLogin() {
  if (unconfirmed_login_catalog == nullptr || !context.is_serving()) return {};
  if (!IsLoginUnchanged(settings.session_role_id(), settings.database_id(),
                        *unconfirmed_login_catalog, *context.snapshot()->catalog)) {
    return MakeError(sqlstate::kInvalidAuthorization,
                     "terminating connection: it began while this coordinator had no lease, and "
                     "its role has been changed");
  }
  unconfirmed_login_catalog = nullptr;
  return {};
}

void SessionContext::Cancel(const Status& reason) {
  preparation_cancellation.Cancel(reason);
  executor.Cancel(reason);
}

Status SessionContext::CheckTransactionUsable(const CompiledStatement* statement) const {
  if (advisory_locks.is_in_use()) RETURN_IF_ERROR(advisory_locks.CheckLease());
  if (transaction.state() != TransactionBlock::State::kFailed ||
      (statement != nullptr && statement->IsTransactionExit())) {
    return {};
  }
  return MakeError(
      sqlstate::kInFailedSqlTransaction,
      "current transaction is aborted, commands ignored until end of transaction block");
}

Status SessionContext::CheckWritable(std::string_view write_name) const {
  if (settings.effective().is_read_only) {
    return MakeError(sqlstate::kReadOnlySqlTransaction,
                     "cannot execute {} in a read-only transaction", write_name);
  }
  return {};
}

Status SessionContext::CheckSchemaWritable(std::string_view write_name) const {
  RETURN_IF_ERROR(CheckWritable(write_name));
  if (!settings.effective().is_repeatable_read || !executor.is_in_transaction()) return {};
  return Error{
      .sqlstate = std::string(sqlstate::kFeatureNotSupported),
      .message = fmt::format(
          "{} is not supported in a REPEATABLE READ or SERIALIZABLE transaction block", write_name),
      .hint = "Run it outside the block, or under READ COMMITTED."};
}

void SessionContext::SendNotice(pgwire::Severity severity, const Error& notice) {
  if (severity < settings.effective().min_severity && severity != pgwire::Severity::kInfo) return;
  pgwire::AppendDiagnostic(severity, notice, stream.output());
}

void SessionContext::SendWarning(std::string_view sqlstate, std::string message) {
  SendNotice(pgwire::Severity::kWarning,
             {.sqlstate = std::string(sqlstate), .message = std::move(message)});
}

}  // namespace kintsugi::coordinator
