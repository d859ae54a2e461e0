#include "coordinator/session/backend_functions.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "common/log.h"
#include "coordinator/session/session_directory.h"
#include "coordinator/system/relation.h"
#include "types/array.h"

namespace kintsugi::coordinator {
namespace {

using Description = rpc::SessionDescription;
using types::Value;

constexpr int64_t kTerminationPollIntervalUs = 20 * kMicrosecondsPerMillisecond;
// By Description::State.
constexpr std::string_view kStateNames[] = {"active", "idle", "idle in transaction",
                                            "idle in transaction (aborted)"};

std::string DescribeFailure(const SessionDirectory::Answer& answer) {
  return fmt::format("cannot reach the sessions of {}: {}", answer.coordinator_name,
                     answer.status.error().message);
}

// Returns, by process id, PostgreSQL's type of the row or table lock for which a session waits.
std::map<int64_t, std::string_view> FindLockWaits(const rpc::WaitGraph& graph) {
  std::map<int64_t, std::string_view> lock_types;
  for (const rpc::WaitGraph::Edge& edge : graph.edges()) {
    lock_types[edge.source()] = edge.target() > INT32_MAX ? "relation" : "transactionid";
  }
  return lock_types;
}

// Returns wait_event_type and wait_event, which are empty while the backend computes.
std::pair<std::string_view, std::string_view> GetWaitEvent(const Description& backend,
                                                           std::string_view lock_type) {
  if (backend.state() != Description::ACTIVE) return {"Client", "ClientRead"};
  if (!lock_type.empty()) return {"Lock", lock_type};
  if (backend.has_shard_wait()) return {"Shard", backend.shard_wait().event_name()};
  return {};
}

// `lock_type` is empty unless the backend waits for a lock.
void AddActivityRow(const SessionContext& session, const std::string& coordinator_name,
                    const Description& backend, std::string_view lock_type, RowBuilder& rows) {
  const catalog::Role* role = session.catalog->FindRole(backend.role_id());
  const bool is_visible =
      session.catalog->HasPrivilegesOfRole(session.role_id(), backend.role_id());
  const Description& details = is_visible ? backend : Description::default_instance();
  const auto [wait_type, wait_name] = GetWaitEvent(details, is_visible ? lock_type : "");
  const size_t separator = details.client_address().rfind(':');
  std::string host = details.client_address().substr(0, separator);
  std::erase_if(host, [](char byte) { return byte == '[' || byte == ']'; });
  int port = 0;
  const bool has_port = absl::SimpleAtoi(details.client_address().substr(separator + 1), &port);
  const catalog::Database* database =
      catalog::FindDatabase(session.catalog->data(), backend.database_id());
  rows.Add({catalog::GetDatabaseOid(backend.database_id()),
            database != nullptr
                ? Cell(catalog::GetDatabaseName(*database, session.context.config().database_name))
                : Cell(nullptr),
            backend.backend_pid(), backend.role_id(),
            role != nullptr ? Cell(role->name()) : Cell(nullptr), backend.application_name(),
            KeepIfNotEmpty(host), KeepIf(has_port, port), MakeTimestamp(details.backend_start_us()),
            MakeTimestamp(details.transaction_start_us()), MakeTimestamp(details.query_start_us()),
            MakeTimestamp(details.state_change_us()), KeepIfNotEmpty(wait_type),
            KeepIfNotEmpty(wait_name), KeepIf(is_visible, kStateNames[details.state()]),
            is_visible ? Cell(details.query()) : Cell("<insufficient privilege>"),
            KeepIf(is_visible, "client backend"), coordinator_name,
            KeepIf(details.shard_wait().shard_id() != 0, details.shard_wait().shard_id())});
}

Task<Result<std::vector<SessionDirectory::Answer>>> SendRequest(SessionContext& session,
                                                                rpc::SessionRequest request) {
  return session.context.session_directory().SendRequest(session.context, std::move(request),
                                                         &session.executor.cancellation());
}

// `request` has a pid, so the response has at most one session.
Task<Result<rpc::SessionResponse>> SendToBackend(SessionContext& session,
                                                 rpc::SessionRequest request) {
  CO_ASSIGN_OR_RETURN(auto answers, co_await SendRequest(session, std::move(request)));
  if (answers.empty()) co_return rpc::SessionResponse();
  if (answers[0].status.ok()) co_return std::move(answers[0].response);
  co_return MakeError(sqlstate::kIoError, "{}", DescribeFailure(answers[0]));
}

Status CheckSignalPrivilege(const SessionContext& session, const Description& backend,
                            bool terminates) {
  const catalog::Catalog& catalog = *session.catalog;
  if (catalog.IsSuperuser(session.role_id())) return {};
  if (catalog.IsSuperuser(backend.role_id())) {
    return MakeError(sqlstate::kInsufficientPrivilege, "must be a superuser to {}",
                     terminates ? "terminate superuser process" : "cancel superuser query");
  }
  if (catalog.HasPrivilegesOfRole(session.role_id(), backend.role_id())) return {};
  return MakeError(sqlstate::kInsufficientPrivilege, "must be a member of the role whose {}",
                   terminates ? "process is being terminated" : "query is being canceled");
}

Task<Result<Value>> WaitForTermination(SessionContext& session, rpc::SessionRequest request,
                                       int64_t timeout_ms) {
  EventLoop& loop = session.context.loop();
  const int64_t start_time_us = loop.GetMonotonicTimeUs();
  request.set_action(rpc::SessionRequest::DESCRIBE);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await SendToBackend(session, request));
    if (response.sessions().empty()) co_return Value::Boolean(true);
    const int64_t elapsed_us = loop.GetMonotonicTimeUs() - start_time_us;
    if (elapsed_us / kMicrosecondsPerMillisecond >= timeout_ms) break;
    co_await Sleep(loop, kTerminationPollIntervalUs);
  }
  session.SendWarning(kWarningCode,
                      fmt::format("backend with PID {} did not terminate within {} milliseconds",
                                  request.backend_pid(), timeout_ms));
  co_return Value::Boolean(false);
}

}  // namespace

Task<Result<RowBatch>> ReadActivity(SessionContext& session) {
  const rpc::SessionRequest request;
  CO_ASSIGN_OR_RETURN(const auto answers, co_await SendRequest(session, request));
  RowBuilder rows(*FindSystemRelation(kActivityRelationOid));
  for (const SessionDirectory::Answer& answer : answers) {
    if (!answer.status.ok()) session.SendWarning(kWarningCode, DescribeFailure(answer));
    auto lock_types = FindLockWaits(answer.response.wait_graph());
    for (const auto& lock : session.context.snapshot()->locks) {
      if (lock->mode == metadata::LOCK_ADVISORY && lock->grant_index == 0) {
        lock_types[lock->advisory.process_id()] = "advisory";
      }
    }
    for (const Description& backend : answer.response.sessions()) {
      AddActivityRow(session, answer.coordinator_name, backend, lock_types[backend.backend_pid()],
                     rows);
    }
  }
  co_return rows.TakeRows();
}

Task<Status> AppendLockWaits(SessionContext& session, RowBatch& locks) {
  const rpc::SessionRequest request;
  CO_ASSIGN_OR_RETURN(const auto answers, co_await SendRequest(session, request));
  RowBuilder rows(*FindSystemRelation(kLocksRelationOid));
  for (const SessionDirectory::Answer& answer : answers) {
    if (!answer.status.ok()) session.SendWarning(kWarningCode, DescribeFailure(answer));
    auto lock_types = FindLockWaits(answer.response.wait_graph());
    std::map<int32_t, std::string_view> table_lock_modes;
    for (const rpc::WaitGraph::Statement& statement : answer.response.wait_graph().statements()) {
      table_lock_modes[statement.process_id()] = statement.table_lock_mode();
    }
    for (const Description& backend : answer.response.sessions()) {
      const std::string_view type = lock_types[backend.backend_pid()];
      if (type.empty()) continue;
      rows.Add({type, KeepIf(type == "relation", catalog::GetDatabaseOid(backend.database_id())),
                nullptr, nullptr, nullptr, backend.backend_pid(),
                type == "transactionid" ? Cell("ShareLock")
                                        : KeepIfNotEmpty(table_lock_modes[backend.backend_pid()]),
                false});
    }
  }
  const RowBatch waits = rows.TakeRows();
  locks.rows += waits.rows;
  locks.row_count += waits.row_count;
  co_return Status();
}

Task<Result<rpc::SessionResponse>> AskAllCoordinators(SessionContext& session,
                                                      rpc::SessionRequest::Action action) {
  rpc::SessionRequest request;
  request.set_action(action);
  CO_ASSIGN_OR_RETURN(const auto answers, co_await SendRequest(session, request));
  rpc::SessionResponse response;
  for (const SessionDirectory::Answer& answer : answers) {
    if (!answer.status.ok()) session.SendWarning(kWarningCode, DescribeFailure(answer));
    response.MergeFrom(answer.response);
  }
  co_return response;
}

Task<Result<Value>> ListBlockingPids(SessionContext& session, types::ValueView pid) {
  if (pid.is_null()) co_return Value::Null();
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await AskAllCoordinators(session, rpc::SessionRequest::LIST_WAITS));
  std::set<int64_t> seen_vertices = {pid.integer()};
  std::vector<int64_t> sources = {pid.integer()};
  std::vector<Value> pids;
  while (!sources.empty()) {
    const int64_t source = sources.back();
    sources.pop_back();
    for (const rpc::WaitGraph::Edge& edge : response.wait_graph().edges()) {
      if (edge.source() != source || !seen_vertices.insert(edge.target()).second) continue;
      // A higher vertex is a metadata lock, whose edges lead to sessions.
      if (edge.target() > INT32_MAX) {
        sources.push_back(edge.target());
      } else if (edge.target() > 0) {
        pids.push_back(Value::Integer(edge.target()));
      }
    }
  }
  co_return types::MakeArray(types::oid::kInt4, pids);
}

Task<Result<Value>> SignalBackend(SessionContext& session,
                                  std::span<const types::ValueView> arguments) {
  if (std::ranges::any_of(arguments, &types::ValueView::is_null)) co_return Value::Null();
  const bool terminates = arguments.size() == 2;
  const int64_t timeout_ms = terminates ? arguments[1].integer() : 0;
  if (timeout_ms < 0) {
    co_return MakeError(sqlstate::kNumericValueOutOfRange, "\"timeout\" must not be negative");
  }
  rpc::SessionRequest request;
  request.set_backend_pid(static_cast<int32_t>(arguments[0].integer()));
  CO_ASSIGN_OR_RETURN(const auto found, co_await SendToBackend(session, request));
  if (found.sessions().empty()) {
    session.SendWarning(kWarningCode, fmt::format("PID {} is not a PostgreSQL backend process",
                                                  request.backend_pid()));
    co_return Value::Boolean(false);
  }
  CO_RETURN_IF_ERROR(CheckSignalPrivilege(session, found.sessions(0), terminates));
  request.set_action(terminates ? rpc::SessionRequest::TERMINATE : rpc::SessionRequest::CANCEL);
  request.set_backend_start_us(found.sessions(0).backend_start_us());
  LOG_INFO(terminates ? "terminating a session" : "cancelling a statement", "pid",
           request.backend_pid(), "requester_pid", session.process_id);
  const Result<rpc::SessionResponse> signalled = co_await SendToBackend(session, request);
  CO_RETURN_IF_ERROR(signalled.status());
  if (timeout_ms == 0) co_return Value::Boolean(true);
  co_return co_await WaitForTermination(session, std::move(request), timeout_ms);
}

Task<Status> WaitUntilDatabaseIsUnused(SessionContext& session,
                                       const pg_query::DropdbStmt& statement) {
  constexpr int64_t kTimeoutUs = 5 * kMicrosecondsPerSecond;
  const catalog::Database* database = catalog::FindDatabase(
      session.catalog->data(), statement.dbname(), session.context.config().database_name);
  if (database == nullptr || database->id() == catalog::kInitialDatabaseId ||
      database->id() == session.settings.database_id() || session.executor.is_in_transaction() ||
      !session.catalog->HasPrivilegesOfRole(session.role_id(),
                                            database->access().owner_role_id())) {
    co_return Status();
  }
  const catalog::DatabaseId database_id = database->id();
  EventLoop& loop = session.context.loop();
  const int64_t deadline_us = loop.GetMonotonicTimeUs() + kTimeoutUs;
  const rpc::SessionRequest request;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto answers, co_await SendRequest(session, request));
    bool is_used = false;
    for (const SessionDirectory::Answer& answer : answers) {
      if (!answer.status.ok())
        co_return MakeError(sqlstate::kObjectInUse, "{}", DescribeFailure(answer));
      for (const Description& backend : answer.response.sessions()) {
        if (backend.database_id() != database_id) continue;
        is_used = true;
        if (statement.options().empty()) continue;  // FORCE is the only option.
        const std::array arguments = {types::ValueView::Integer(backend.backend_pid()),
                                      types::ValueView::Integer(0)};
        const Result<Value> is_terminated = co_await SignalBackend(session, arguments);
        CO_RETURN_IF_ERROR(is_terminated.status());
      }
    }
    if (!is_used) co_return Status();
    if (loop.GetMonotonicTimeUs() >= deadline_us) break;
    co_await Sleep(loop, kTerminationPollIntervalUs);
  }
  co_return MakeError(sqlstate::kObjectInUse, "database \"{}\" is being accessed by other users",
                      statement.dbname());
}

}  // namespace kintsugi::coordinator
