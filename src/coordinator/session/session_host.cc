#include "coordinator/session/session_host.h"

#include <algorithm>

#include "catalog/object_databases.h"
#include "coordinator/admin/functions.h"
#include "coordinator/session/backend_functions.h"
#include "coordinator/session/cluster_statistics.h"
#include "coordinator/session/routines/function_calls.h"
#include "coordinator/session/routines/trigger_calls.h"
#include "coordinator/session/session_context.h"
#include "coordinator/session/setting_commands.h"
#include "coordinator/system/relation.h"
#include "coordinator/system/setting_definitions.h"
#include "coordinator/system/system_catalog.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

using types::Value;
using types::ValueView;

Value MakeVoid() { return Value::Text(""); }

Status CheckRelationDatabase(const SessionContext& session, ValueView oid) {
  if (oid.is_null() ||
      !catalog::IsInOtherDatabase(*session.catalog, *session.search_path, oid.integer())) {
    return {};
  }
  return MakeError(sqlstate::kUndefinedTable, "relation with OID {} does not exist", oid.integer());
}

bool HasNull(std::span<const ValueView> values) {
  return std::any_of(values.begin(), values.end(), [](ValueView value) { return value.is_null(); });
}

// The views for monitoring must answer while a coordinator is silent.
bool ShowsSchema(const Relation& relation) {
  const std::string_view name = relation.definition.name;
  if (relation.schema.oid == kKintsugiSchema.oid) return name == "tables";
  return name != "pg_locks" && name != "pg_settings";
}

bool ShowsSchema(std::string_view function_name) {
  constexpr std::string_view kPrefixes[] = {"has_", "pg_get_", "pg_table_", "reg", "to_reg"};
  return function_name.ends_with("_description") ||
         std::ranges::any_of(kPrefixes,
                             [&](auto prefix) { return function_name.starts_with(prefix); });
}

// Whether a second call within the same transaction has no further lasting effect.
bool IsRepeatable(uint32_t routine_id) {
  const auto routine = static_cast<SessionRoutine>(routine_id);
  if (routine < SessionRoutine::kFirstAdvisoryFunction ||
      routine >= SessionRoutine::kFirstAdminFunction)
    return routine == SessionRoutine::kSleep;
  const uint32_t flags = routine_id - static_cast<uint32_t>(SessionRoutine::kFirstAdvisoryFunction);
  return (flags & advisory_flag::kTransactionLevel) != 0;
}

}  // namespace

SystemContext SessionHost::GetSystemContext(bool uses_snapshot) const {
  const catalog::Catalog* catalog =
      uses_snapshot ? session_.executor.GetSnapshotCatalog() : nullptr;
  return {.catalog = (catalog != nullptr ? *catalog : *session_.catalog)
                         .GetDatabaseView(session_.settings.database_id()),
          .config = session_.context.config(),
          .settings = *this,
          .role_id = session_.role_id(),
          .session_role_id = session_.settings.session_role_id(),
          .process_id = session_.process_id,
          .search_path = *session_.search_path};
}

const types::UserTypes* SessionHost::GetUserTypes() const { return &session_.user_types; }

Result<std::string> SessionHost::GetSetting(std::string_view name) const {
  return session_.settings.Get(name);
}

std::vector<std::string_view> SessionHost::ListSettingNames() const {
  std::vector<std::string_view> names;
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    names.push_back(definition.name);
  }
  return names;
}

Task<Result<RowBatch>> SessionHost::ReadSystemRelation(uint32_t relation_id) {
  has_read_system_relation_ = true;
  if (relation_id == kActivityRelationOid) co_return co_await ReadActivity(session_);
  if (relation_id == kStatementStatisticsOid) co_return co_await ReadStatementStatistics(session_);
  if (relation_id == kShardStatisticsOid) co_return co_await ReadShardStatistics(session_);
  if (relation_id == kTableStatisticsOid) {
    co_return co_await ReadTableStatistics(session_, GetSystemContext());
  }
  if (relation_id == kSequenceValuesOid && session_.executor.HasPrivateSequence()) {
    co_return sql::MakeUnsupportedError(
        "reading a sequence as a table in a transaction that has created or restarted one");
  }
  if (ShowsSchema(*FindSystemRelation(relation_id))) has_read_catalog_ = true;
  Result<RowBatch> rows =
      co_await ReadSystemRows(relation_id, GetSystemContext(), session_.context);
  if (rows.ok() && relation_id == kLocksRelationOid) {
    CO_RETURN_IF_ERROR(co_await AppendLockWaits(session_, *rows));
  }
  co_return rows;
}

Result<Value> SessionHost::Call(std::string_view name, std::span<const ValueView> arguments) {
  if (name == kClockFunction) {
    return Value::Integer(types::ConvertUnixToTimestamp(session_.context.loop().GetWallTimeUs()));
  }
  if (ShowsSchema(name)) has_read_catalog_ = true;
  // Definitions match the rows of the system relations, and names resolve as in statements.
  return CallHostFunction(name, arguments, GetSystemContext(name.ends_with("def")));
}

bool SessionHost::RunsWithoutLease(const sql::Plan& plan) const {
  return plan.tables.empty() && std::ranges::any_of(plan.steps, [](const sql::Step& step) {
           const AdminFunction* function =
               step.route == sql::Route::kRoutine ? FindAdminRoutine(step.routine_id) : nullptr;
           return function != nullptr && function->runs_without_lease;
         });
}

void SessionHost::NoteStepEnd(size_t step_index, uint64_t row_count) {
  if (step_observer_ && session_.call_depth == 0) step_observer_(step_index, row_count);
}

Task<Status> SessionHost::FireStatementTriggers(const sql::Plan& plan, bool is_before) {
  return coordinator::FireStatementTriggers(session_, plan, is_before);
}

Task<Status> SessionHost::FireRowTriggers(const sql::Plan& plan, std::string_view captured_rows) {
  return FireAfterRows(session_, plan, captured_rows);
}

Task<Status> SessionHost::FlushNotices() {
  session_.stream.FlushIfLarge();
  if (!session_.stream.IsOutputFull()) co_return Status();
  co_return co_await session_.stream.WaitUntilWritable(&session_.executor.cancellation());
}

Task<Status> SessionHost::YieldPeriodically() {
  constexpr uint64_t kWorkUnitsPerYield = 32;
  if (++work_unit_count_ % kWorkUnitsPerYield == 0) co_await Sleep(session_.context.loop(), 0);
  co_return session_.executor.cancellation().reason();
}

Task<Result<RowBatch>> SessionHost::CallRoutine(uint32_t routine_id, Arguments arguments) {
  if (routine_id >= sql::user_routine::kStableFunction) {
    co_return co_await CallUserRoutine(session_, routine_id, arguments);
  }
  RecordIrreversibleEffect(IsRepeatable(routine_id));
  // Each call may send a warning, even if its row goes elsewhere.
  CO_RETURN_IF_ERROR(co_await FlushNotices());
  if (const AdminFunction* function = FindAdminRoutine(routine_id)) {
    std::vector<std::string> warnings;
    AdminCall call{.context = session_.context,
                   .role_id = session_.role_id(),
                   .cancellation = &session_.executor.cancellation(),
                   .has_read_system_relation = has_read_system_relation_,
                   .has_transaction_writes = session_.executor.HasWrites(),
                   .warnings = &warnings};
    for (const ValueView argument : arguments) {
      if (function->declaration.arguments[call.arguments.size()].type.oid == types::oid::kRegclass)
        CO_RETURN_IF_ERROR(CheckRelationDatabase(session_, argument));
      call.arguments.emplace_back(argument);
    }
    Result<RowBatch> result = co_await CallAdminFunction(*function, std::move(call));
    for (const std::string& warning : warnings) session_.SendWarning(kWarningCode, warning);
    co_return result;
  }
  CO_ASSIGN_OR_RETURN(const Value value, co_await CallScalarRoutine(routine_id, arguments));
  RowBatch batch{.row_count = 1, .column_count = 1};
  types::AppendValue(value, &batch.rows);
  co_return batch;
}

const sql::SystemCatalog& SessionHost::GetSystemCatalog() const {
  return coordinator::GetSystemCatalog();
}

Task<Result<Value>> SessionHost::CallScalarRoutine(uint32_t routine_id, Arguments arguments) {
  constexpr auto kFirstAdvisoryId = static_cast<uint32_t>(SessionRoutine::kFirstAdvisoryFunction);
  if (routine_id >= kFirstAdvisoryId) {
    co_return co_await CallAdvisoryFunction(routine_id - kFirstAdvisoryId, arguments);
  }
  switch (static_cast<SessionRoutine>(routine_id)) {
    case SessionRoutine::kDistributeTable: {
      co_return co_await DistributeTable(arguments);
    }
    case SessionRoutine::kSetConfig: {
      co_return SetConfig(arguments);
    }
    case SessionRoutine::kSetSequenceValue: {
      co_return co_await SetSequenceValue(arguments);
    }
    case SessionRoutine::kGetSequenceValue: {
      co_return GetSequenceValue(arguments);
    }
    case SessionRoutine::kSignalBackend: {
      co_return co_await SignalBackend(session_, arguments);
    }
    case SessionRoutine::kListBlockingPids: {
      co_return co_await ListBlockingPids(session_, arguments[0]);
    }
    case SessionRoutine::kResetStatements: {
      CO_RETURN_IF_ERROR(co_await ResetStatistics(session_, /*of_statements=*/true));
      co_return MakeVoid();
    }
    case SessionRoutine::kResetTraffic: {
      CO_RETURN_IF_ERROR(co_await ResetStatistics(session_, /*of_statements=*/false));
      co_return MakeVoid();
    }
    case SessionRoutine::kSleep: {
      co_return co_await SleepFor(arguments[0]);
    }
    case SessionRoutine::kAdvisoryUnlockAll: {
      session_.advisory_locks.ReleaseSessionLocks();
      co_return MakeVoid();
    }
    case SessionRoutine::kFirstAdvisoryFunction:
    case SessionRoutine::kFirstAdminFunction:
      break;
  }
  co_return MakeError(sqlstate::kInternalError, "unknown routine id {}", routine_id);
}

// The arguments are those of create_distributed_table, or of create_reference_table.
Task<Result<Value>> SessionHost::DistributeTable(Arguments arguments) {
  if (HasNull(arguments.first(std::min<size_t>(arguments.size(), 4)))) co_return Value::Null();
  CO_RETURN_IF_ERROR(session_.CheckSchemaWritable("a distribution function"));
  sql::DistributionRequest request{.table_name = std::string(arguments[0].bytes())};
  if (arguments.size() > 1) {
    request.column_name = arguments[1].bytes();
    request.distribution_type = arguments[2].bytes();
    request.colocate_with = arguments[3].bytes();
    if (!arguments[4].is_null()) request.shard_count = arguments[4].integer();
    if (!arguments[5].is_null()) request.placement_count = arguments[5].integer();
  }
  CO_ASSIGN_OR_RETURN(const DdlResult result, co_await session_.executor.DistributeTable(
                                                  std::move(request), session_.role_id(),
                                                  session_.settings.session_role_id()));
  for (const Error& notice : result.notices) session_.SendNotice(pgwire::Severity::kNotice, notice);
  co_return MakeVoid();
}

Status SessionHost::CheckSequenceAccess(int64_t sequence_id, uint32_t any_of_privileges) const {
  RETURN_IF_ERROR(CheckRelationDatabase(session_, ValueView::Integer(sequence_id)));
  const catalog::Catalog& catalog = *session_.catalog;
  const catalog::Sequence* sequence = catalog.FindSequence(sequence_id);
  if (sequence == nullptr) {
    return MakeError(sqlstate::kWrongObjectType, "relation with OID {} is not a sequence",
                     sequence_id);
  }
  for (uint32_t privilege = 1; privilege <= any_of_privileges; privilege <<= 1) {
    if ((privilege & any_of_privileges) != 0 &&
        catalog.HasPrivileges(session_.role_id(), sequence->access(), privilege)) {
      return {};
    }
  }
  return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for sequence {}",
                   sequence->name());
}

Task<Result<Value>> SessionHost::SetSequenceValue(Arguments arguments) {
  if (HasNull(arguments)) co_return Value::Null();
  CO_RETURN_IF_ERROR(CheckSequenceAccess(arguments[0].integer(), catalog::PRIVILEGE_UPDATE));
  CO_RETURN_IF_ERROR(session_.CheckWritable("setval()"));
  const Status status = co_await session_.executor.SetSequenceValue(
      arguments[0].integer(), arguments[1].integer(), arguments[2].integer() != 0);
  // The session's catalog has the sequence, but the committed one does not.
  if (status.HasCode(sqlstate::kUndefinedTable) && session_.executor.is_in_transaction()) {
    co_return sql::MakeUnsupportedError("setval of a sequence that is not committed");
  }
  CO_RETURN_IF_ERROR(status);
  co_return Value(arguments[1]);
}

// The arguments are those of currval, or of lastval.
Result<Value> SessionHost::GetSequenceValue(Arguments arguments) const {
  if (HasNull(arguments)) return Value::Null();
  if (arguments.empty()) {
    ASSIGN_OR_RETURN(const int64_t value, session_.executor.GetLastSequenceValue());
    RETURN_IF_ERROR(CheckSequenceAccess(session_.executor.sequence_values().last_sequence_id,
                                        catalog::PRIVILEGE_SELECT | catalog::PRIVILEGE_USAGE));
    return Value::Integer(value);
  }
  const int64_t sequence_id = arguments[0].integer();
  RETURN_IF_ERROR(
      CheckSequenceAccess(sequence_id, catalog::PRIVILEGE_SELECT | catalog::PRIVILEGE_USAGE));
  ASSIGN_OR_RETURN(const int64_t value, session_.executor.GetCurrentSequenceValue(sequence_id));
  return Value::Integer(value);
}

Result<Value> SessionHost::SetConfig(Arguments arguments) {
  if (arguments[0].is_null()) {
    return MakeError(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
  }
  std::optional<std::string_view> value;
  if (!arguments[1].is_null()) value = arguments[1].bytes();
  const bool is_local = !arguments[2].is_null() && arguments[2].integer() != 0;
  RETURN_IF_ERROR(ChangeSetting(session_, arguments[0].bytes(), value, is_local));
  session_.ApplySettings();  // For the statement's later steps and its result.
  ASSIGN_OR_RETURN(std::string result, session_.settings.Get(arguments[0].bytes()));
  return Value::Text(std::move(result));
}

std::shared_ptr<void> SessionHost::ShareAdvisoryLocks() {
  return session_.advisory_locks.ShareLocks();
}

int32_t SessionHost::GetProcessId() const { return session_.process_id; }

Task<Result<Value>> SessionHost::CallAdvisoryFunction(uint32_t flags, Arguments arguments) {
  if (HasNull(arguments)) co_return Value::Null();
  AdvisoryLocks::Key key{.value = arguments[0].integer(),
                         .is_pair = arguments.size() == 2,
                         .is_shared = (flags & advisory_flag::kShared) != 0};
  if (key.is_pair) key.value = key.value << 32 | static_cast<uint32_t>(arguments[1].integer());
  if ((flags & advisory_flag::kUnlock) != 0) {
    const bool was_held = session_.advisory_locks.ReleaseSessionLock(key);
    if (!was_held) {
      session_.SendWarning("01000", fmt::format("you don't own a lock of type {}",
                                                key.is_shared ? "ShareLock" : "ExclusiveLock"));
    }
    co_return Value::Boolean(was_held);
  }
  const int64_t timeout_ms = session_.settings.effective().lock_timeout_ms;
  const AdvisoryLocks::Request request{
      .key = key,
      .is_transaction_level = (flags & advisory_flag::kTransactionLevel) != 0,
      .waits = (flags & advisory_flag::kTry) == 0,
      .timeout_us = timeout_ms * kMicrosecondsPerMillisecond,
      .savepoint_count = session_.transaction.savepoint_count()};
  const Result<bool> is_acquired =
      co_await session_.advisory_locks.Acquire(request, &session_.executor.cancellation());
  CO_RETURN_IF_ERROR(is_acquired.status());
  co_return request.waits ? MakeVoid() : Value::Boolean(*is_acquired);
}

Task<Result<Value>> SessionHost::SleepFor(ValueView seconds) {
  if (seconds.is_null()) co_return Value::Null();
  constexpr double kMaxSeconds = 1e9;
  if (seconds.storage_class() != types::StorageClass::kReal || seconds.real() <= 0) {
    co_return MakeVoid();
  }
  const auto duration_us =
      static_cast<int64_t>(std::min(seconds.real(), kMaxSeconds) * kMicrosecondsPerSecond) + 1;
  const Promise<> unset_signal(session_.context.loop());
  CO_RETURN_IF_ERROR(
      co_await WaitForSignal(unset_signal, &session_.executor.cancellation(), duration_us));
  co_return MakeVoid();
}

}  // namespace kintsugi::coordinator
