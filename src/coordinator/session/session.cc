#include "coordinator/session/session.h"

#include <algorithm>

#include "coordinator/admin/functions.h"
#include "coordinator/execution/shard_client.h"
#include "coordinator/session/compilation.h"
#include "coordinator/session/setting_defaults.h"
#include "coordinator/session/statement_runner.h"
#include "sql/lexer.h"

namespace kintsugi::coordinator {
namespace {

// A pipeline of statements that never wait yields to other clients after this many messages.
constexpr int kMessagesPerYield = 128;
// A session reuses its buffers, so their addresses rarely change.
constexpr uint32_t kRequestsPerWorkingSetUpdate = 8;
constexpr std::string_view kIdleSessionTimeout = "57P05";
constexpr std::string_view kTransactionTimeout = "25P04";
// No valid message has this type.
constexpr char kOversizedMessageType = 0;

// The detail of a constraint violation quotes stored values, of both tables for a foreign key.
bool MayReadDetail(const Error& error, const catalog::Catalog& catalog, catalog::RoleId role_id) {
  if (!error.sqlstate.starts_with("23") || catalog.IsSuperuser(role_id)) return true;
  auto may_read = [&](const catalog::Table* table) {
    return table != nullptr &&
           catalog.HasPrivileges(role_id, table->access(), catalog::PRIVILEGE_SELECT);
  };
  const catalog::Table* table = catalog.FindTable(error.table_name);
  if (!may_read(table)) return false;
  return std::all_of(table->constraints().begin(), table->constraints().end(),
                     [&](const catalog::Constraint& constraint) {
                       return constraint.name() != error.constraint_name ||
                              constraint.referenced_table_id() == 0 ||
                              may_read(catalog.FindTable(constraint.referenced_table_id()));
                     });
}

}  // namespace

Status MakeCatalogContentionError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "the schema changed during each of {} attempts to run the statement",
                   kMaxCompilationAttemptCount);
}

SessionMetrics::SessionMetrics(MetricRegistry& registry)
    : statement_count(
          registry.AddCounter("kintsugi_sql_statements_total", "Statements that clients ran.")),
      error_count(registry.AddCounter("kintsugi_sql_errors_total", "Errors sent to clients.")),
      statement_durations(registry.AddHistogram("kintsugi_sql_statement_duration_seconds",
                                                "Time to run a Query or Execute message.")) {}

Session::Session(LoopContext& context, ClientStream& stream, PlanCache& plan_cache,
                 SessionMetrics& metrics, PortableSessionState state, int32_t process_id,
                 Handlers handlers)
    : state_(context, stream, plan_cache, std::move(state), process_id),
      metrics_(metrics),
      handlers_(std::move(handlers)),
      idle_timer_(context.loop()),
      transaction_timer_(context.loop()) {
  // A statement that is cut off may still commit, so its client gets no error code.
  state_.advisory_locks.SetLossHandler(
      [this](const Status& reason) { handlers_.on_timeout(is_idle() ? reason : Status()); });
}

Status Session::CompleteStartup(const Login& login, int32_t secret_key) {
  state_.unconfirmed_login_catalog = login.unconfirmed_catalog;
  // ConfirmLogin() compares the defaults of that catalog.
  if (login.unconfirmed_catalog != nullptr) state_.SetCatalog(login.unconfirmed_catalog);
  ApplySettingDefaults(state_);
  for (const auto& [name, value] : login.settings) {
    RETURN_IF_ERROR(types::ValidateUtf8(value));
    RETURN_IF_ERROR(state_.settings.Set(name, value, Settings::Scope::kSession, *state_.catalog));
  }
  state_.settings.AdoptAsDefaults();
  state_.settings.AppendChanges(state_.stream.output());
  pgwire::AppendBackendKeyData(state_.process_id, secret_key, state_.stream.output());
  SendReadyForQuery();
  return {};
}

Task<Status> Session::Run() {
  ClientStream& stream = state_.stream;
  StartIdleTimer();
  for (int message_count = 0;;) {
    if (!stop_reason_.ok() && MayStop()) co_return stop_reason_;
    if (stream.IsOutputFull()) CO_RETURN_IF_ERROR(co_await stream.WaitUntilWritable(nullptr));
    if (++message_count % kMessagesPerYield == 0) co_await Sleep(state_.context.loop(), 0);
    pgwire::Frame frame;
    Status status = stream.PeekFrame(frame);
    if (status.HasCode(sqlstate::kProgramLimitExceeded) || status.HasCode(sqlstate::kOutOfMemory)) {
      // Drivers report a fatal error as a lost connection, whose outcome is unknown.
      const std::optional<char> type = co_await stream.SkipOversizedFrame();
      if (!type) co_return status;
      frame = {.type = *type};
      unstarted_portal_name_.reset();
    } else if (!status.ok()) {
      co_return status;
    } else if (frame.size == 0) {
      stream.Flush();
      // As in PostgreSQL, a cancel request does not outlast a wait for the client.
      is_waiting_for_message_ = true;
      cancel_reason_ = Status();
      if (!stop_reason_.ok() && MayStop()) co_return stop_reason_;
      co_await stream.WaitForInput();
      is_waiting_for_message_ = false;
      message_count = 0;
      continue;
    }
    if (unstarted_portal_name_ && MustStartPortalBefore(frame)) {
      BeginActivity();
      status = co_await StartPortal();
      EndActivity(status, /*is_statement=*/true);
      if (!status.ok()) CO_RETURN_IF_ERROR(HandleError(status));
      is_skipping_ = !status.ok();
      continue;
    }
    stream.ConsumeFrame(frame);
    if (frame.type == 'X') co_return Status();
    // The remains of a failed COPY.
    if (frame.type == 'd' || frame.type == 'c' || frame.type == 'f') continue;
    if (is_skipping_ && frame.type != 'S') continue;
    CO_RETURN_IF_ERROR(state_.ConfirmLogin());
    is_idle_ = false;
    idle_timer_.Cancel();
    UpdateTransactionTimer(/*is_running=*/true);
    if (GetMetadataAge() != 0) UpdateRetainedMetadata();

    switch (status.ok() ? frame.type : kOversizedMessageType) {
      case kOversizedMessageType:
        break;
      case 'B':
        if (frame.payload.size() > kMaxInlineParameterBytes) {
          BeginActivity();
          status = co_await ConvertLargeParameters(frame.payload);
          EndActivity(status, /*is_statement=*/false);
        }
        if (status.ok()) status = HandleBind(frame.payload);
        break;
      case 'C':
        status = HandleClose(frame.payload);
        break;
      case 'D':
        status = HandleDescribe(frame.payload);
        break;
      case 'E':
        BeginActivity();
        status = co_await stream.working_set().RecordFrames(HandleExecute(frame.payload));
        EndActivity(status, /*is_statement=*/true);
        break;
      case 'F':
        status = sql::MakeUnsupportedError("the function call message");
        break;
      case 'H':
        stream.Flush();
        break;
      case 'P':
        BeginActivity();
        status = co_await HandleParse(frame.payload);
        EndActivity(status, /*is_statement=*/false);
        break;
      case 'Q':
        BeginActivity();
        status = co_await stream.working_set().RecordFrames(HandleQuery(frame.payload));
        EndActivity(status, /*is_statement=*/true);
        break;
      case 'S':
        if (state_.transaction.state() == TransactionBlock::State::kImplicit) {
          BeginActivity();
          status = co_await state_.transaction.Commit();
          EndActivity(status, /*is_statement=*/false);
        }
        break;
      default:
        co_return MakeError(sqlstate::kProtocolViolation, "invalid frontend message type {}",
                            static_cast<int>(frame.type));
    }
    if (stale_statement_ != nullptr) status = co_await RevalidateAndRepeat(frame);
    converted_parameters_.clear();
    if (!status.ok()) CO_RETURN_IF_ERROR(HandleError(status));
    const bool ends_request = frame.type == 'S' || frame.type == 'Q' || frame.type == 'F';
    is_skipping_ = !status.ok() && !ends_request;
    if (ends_request && state_.advisory_locks.is_in_use()) {
      co_await FinishAdvisoryReleases();
    }
    if (ends_request) SendReadyForQuery();
    stream.FlushIfLarge();
    if (IsBetweenTransactions() && handlers_.should_migrate()) {
      stream.Flush();
      co_return Status();
    }
  }
}

uint64_t Session::GetMetadataVersion() const {
  const metadata::Snapshot& snapshot = *state_.context.snapshot();
  return snapshot.catalog->version() + snapshot.reference_version;
}

void Session::UpdateRetainedMetadata() {
  state_.UpdateCatalog();
  state_.executor.ReleaseStatementCatalog();
  if (!state_.executor.RetainsMetadata()) retained_metadata_version_ = GetMetadataVersion();
}

void Session::ReleaseMetadata(const Status& snapshot_expiry) {
  if (!is_idle()) return;
  if (!snapshot_expiry.ok()) state_.executor.ExpireSnapshot(snapshot_expiry);
  UpdateRetainedMetadata();
}

bool Session::CanMigrate() const {
  // Held cursors, advisory locks and the cached values of a sequence belong to the loop.
  const auto& values = state_.executor.sequence_values().current_values;
  return !is_terminating_ && state_.unconfirmed_login_catalog == nullptr &&
         state_.context.loop().CanTransferActiveConnections() &&
         !state_.portals.has_named_portals() && !state_.advisory_locks.is_in_use() &&
         std::none_of(values.begin(), values.end(), [this](const auto& entry) {
           const catalog::Sequence* sequence = state_.catalog->FindSequence(entry.first);
           return sequence != nullptr && sequence->cache_size() > 1;
         });
}

PortableSessionState Session::ExportState() {
  return {state_.memory,
          std::move(state_.settings),
          std::move(state_.prepared_statements),
          state_.executor.sequence_values(),
          state_.context.shard_client().clock(),
          state_.context.shard_client().commit_time_us(),
          std::move(state_.activity),
          std::string(state_.stream.GetRetainedText())};
}

void Session::Cancel() {
  Cancel(MakeError(sqlstate::kQueryCanceled, "canceling statement due to user request"));
}

void Session::Cancel(Status reason) {
  if (is_idle()) return;
  cancel_reason_ = std::move(reason);
  state_.Cancel(cancel_reason_);
}

bool Session::RequestStop(Status reason) {
  stop_reason_ = std::move(reason);
  return MayStop() && !state_.stream.IsOutputFull();
}

void Session::Terminate(Status reason) {
  stop_reason_ = std::move(reason);
  is_terminating_ = true;
  Cancel();
}

void Session::EndActivity(const Status& status, bool is_statement) {
  state_.executor.settings().statement_start_us.reset();
  StatementActivity& activity = state_.activity;
  activity.end_time_us = state_.context.loop().GetWallTimeUs();
  const int64_t duration_us = activity.end_time_us - activity.start_time_us;
  if (is_statement) metrics_.statement_durations.Record(duration_us);
  if (duration_us >= state_.settings.effective().min_logged_duration_us) {
    LogSlowStatement(duration_us, status);
  }
}

Task<> Session::FinishAdvisoryReleases() {
  if (!state_.transaction.is_in_block()) state_.advisory_locks.ReleaseTransactionLocks();
  Task<bool> wait = state_.advisory_locks.WaitForReleases([this] {
    const int64_t timeout_ms = state_.settings.effective().statement_timeout_ms;
    const int64_t elapsed_us =
        state_.context.loop().GetWallTimeUs() - state_.activity.start_time_us;
    return !cancel_reason_.ok() ||
           (timeout_ms > 0 && elapsed_us >= timeout_ms * kMicrosecondsPerMillisecond);
  });
  if (const bool is_finished = co_await wait; is_finished) co_return;
  state_.SendWarning("01000",
                     "canceling the wait for the release of advisory locks: other sessions may "
                     "still find them locked");
}

bool Session::IsBetweenTransactions() const {
  return is_idle_ && state_.transaction.state() == TransactionBlock::State::kNone;
}

bool Session::MayStop() const {
  return is_idle() &&
         (is_terminating_ || state_.transaction.state() == TransactionBlock::State::kNone);
}

void Session::UpdateWorkingSet() {
  state_.stream.ResetWorkingSet();
  WorkingSet& set = state_.stream.working_set();
  set.AddObject(*this);
  set.AddBuffer(bind_.parameters);
  set.AddObject(state_.settings.effective());
  state_.executor.UseWorkingSet(set);
  state_.portals.AddToWorkingSet(set);
  state_.prepared_statements.AddToWorkingSet(set);
}

void Session::StartIdleTimer() {
  const EffectiveSettings& settings = state_.settings.effective();
  const bool is_in_block = state_.transaction.is_in_block();
  const int64_t timeout_ms =
      is_in_block ? settings.idle_in_transaction_timeout_ms : settings.idle_session_timeout_ms;
  if (timeout_ms == 0) return;
  idle_timer_.Start(timeout_ms * kMicrosecondsPerMillisecond, [this, is_in_block] {
    handlers_.on_timeout(
        MakeError(is_in_block ? sqlstate::kIdleInTransactionTimeout : kIdleSessionTimeout,
                  "terminating connection due to idle-{} timeout",
                  is_in_block ? "in-transaction" : "session"));
  });
}

void Session::UpdateTransactionTimer(bool is_running) {
  const int64_t timeout_ms = state_.settings.effective().transaction_timeout_ms;
  if (timeout_ms == 0 && !timed_transaction_) return;
  const TransactionBlock& transaction = state_.transaction;
  // A failed transaction without savepoints has been rolled back already.
  const bool is_open = transaction.state() == TransactionBlock::State::kFailed
                           ? transaction.savepoint_count() > 0
                           : is_running || transaction.is_in_block();
  if (timeout_ms == 0 || !is_open) {
    transaction_timer_.Cancel();
    timed_transaction_.reset();
  } else if (timed_transaction_ != transaction.ended_count()) {
    timed_transaction_ = transaction.ended_count();
    transaction_timer_.Start(timeout_ms * kMicrosecondsPerMillisecond, [this] {
      handlers_.terminate(
          MakeError(kTransactionTimeout, "terminating connection due to transaction timeout"));
    });
  }
}

Status Session::HandleError(const Status& status) {
  // Any other error says that the request was not applied, as `stop_reason_` does.
  if (is_terminating_) return status.HasCode(sqlstate::kOutcomeUnknown) ? status : stop_reason_;
  RETURN_IF_ERROR(state_.ConfirmLogin());
  ReportError(status);
  return {};
}

void Session::ReportError(const Status& status) {
  metrics_.error_count.Add();
  const catalog::RoleId role_id = state_.transaction.Fail();
  Error error = status.error();
  if (state_.catalog && !MayReadDetail(error, *state_.catalog, role_id)) {
    error.detail.clear();
  }
  // JDBC and asyncpg identify this error by the name of the PostgreSQL routine that raises it.
  const std::string_view routine =
      error.message == kResultTypeChangedMessage ? "RevalidateCachedQuery" : "";
  const catalog::FullNameParts table = catalog::SplitFullName(error.table_name);
  error.table_name = table.name;
  const std::string_view schema_name =
      table.name.empty() ? "" : state_.GetCatalogs().GetNames().GetSchemaName(table.schema_id);
  pgwire::AppendDiagnostic(pgwire::Severity::kError, error, state_.stream.output(), routine,
                           schema_name);
}

void Session::SendReadyForQuery() {
  if (state_.transaction.state() == TransactionBlock::State::kNone) {
    state_.transaction.EndAutocommit();
  }
  std::string& output = state_.stream.output();
  state_.settings.AppendChanges(output);
  pgwire::AppendReadyForQuery(state_.transaction.GetStatus(), output);
  state_.stream.FlushReply();
  is_idle_ = true;
  cancel_reason_ = Status();
  StartIdleTimer();
  UpdateTransactionTimer(/*is_running=*/false);
  if (++request_count_ % kRequestsPerWorkingSetUpdate == 0) UpdateWorkingSet();
}

void Session::SendCommandTag(const CommandTag& tag) {
  std::string& output = state_.stream.output();
  if (tag.row_count) {
    pgwire::AppendCommandComplete(tag.name, *tag.row_count, output);
  } else if (tag.name.empty()) {
    pgwire::AppendSignal(pgwire::Signal::kEmptyQueryResponse, output);
  } else {
    pgwire::AppendCommandComplete(tag.name, output);
  }
}

// A client can always end its transaction, and an operator can always call the functions that
// restore a majority. The executor decides what the statement itself may do.
bool Session::MustWaitForLease(std::string_view query) const {
  if (state_.context.is_serving()) return false;
  sql::Lexer lexer(query);
  sql::Token token = lexer.ReadToken();
  for (const std::string_view keyword : {"rollback", "abort", "commit", "end", "begin", "set"}) {
    if (token.IsKeyword(keyword) && query.find(';') >= query.size() - 1) return false;
  }
  for (; token.kind != sql::Token::Kind::kEnd; token = lexer.ReadToken()) {
    for (const AdminFunction& function : GetAdminFunctions()) {
      if (function.runs_without_lease && token.IsKeyword(function.name)) return false;
    }
  }
  return true;
}

}  // namespace kintsugi::coordinator
