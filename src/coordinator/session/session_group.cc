#include "coordinator/session/session_group.h"

#include <optional>

#include "common/log.h"
#include "coordinator/execution/shard_client.h"
#include "coordinator/schema/wait_graph.h"
#include "coordinator/session/authentication.h"
#include "coordinator/session/session_directory.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kAuthenticationTimeoutUs = 60 * kMicrosecondsPerSecond;
// A cancelled statement ends within a second, unless its client has stopped reading or sending.
constexpr int64_t kTerminationTimeoutUs = 2 * kMicrosecondsPerSecond;

}  // namespace

SessionGroup::SessionGroup(LoopContext& context, ServerState& server, size_t index)
    : context_(context),
      server_(server),
      index_(index),
      plan_cache_(context.loop().metrics()),
      session_metrics_(context.loop().metrics()),
      client_count_(
          context.loop().metrics().AddGauge("kintsugi_sql_connections", "Connected SQL clients.")),
      migration_count_(context.loop().metrics().AddCounter(
          "kintsugi_sql_session_migrations_total", "Sessions that moved to another SQL thread.")),
      lease_end_us_(context.loop().GetMonotonicTimeUs()),
      shutdown_timer_(context.loop()) {
  context.metadata().AddListener(lifetime_.Guard([this] {
    lease_end_us_ = std::max(lease_end_us_, context_.metadata().lease_expiry_us());
    ScheduleRetentionCheck();
  }));
}

SessionGroup::~SessionGroup() = default;

Status SessionGroup::MakeShutdownError() {
  return MakeError(sqlstate::kAdminShutdown, "terminating connection due to administrator command");
}

void SessionGroup::AddClient(std::unique_ptr<Connection> connection, uint64_t client_number) {
  if (is_shutting_down_) {
    --server_.socket_count;
    return;
  }
  Identity identity{.number = client_number,
                    .process_id = server_.processes.Add(index_),
                    .start_time_us = loop().GetWallTimeUs()};
  loop().FillSecureRandom(
      {reinterpret_cast<char*>(&identity.secret_key), sizeof(identity.secret_key)});
  Client& client = InsertClient(std::move(connection), identity);
  client.removal_timer.Start(kAuthenticationTimeoutUs, [this, id = identity.process_id] {
    RemoveClient(id,
                 MakeError(sqlstate::kQueryCanceled, "canceling authentication due to timeout"));
  });
  client.task.Spawn(RunClient(client, ServeClient(client)));
}

SessionGroup::Client& SessionGroup::InsertClient(std::unique_ptr<Connection> connection,
                                                 Identity identity) {
  const int32_t id = identity.process_id;
  Client& client = *(clients_[id] = std::make_unique<Client>(context_, std::move(connection),
                                                             [this, id] { RemoveClient(id, {}); }));
  client.identity = identity;
  client_count_.Add();
  return client;
}

Session& SessionGroup::CreateSession(Client& client, PortableSessionState state) {
  const int32_t id = client.identity.process_id;
  Session::Handlers handlers{
      .on_timeout = [this, id](Status reason) { RemoveClient(id, std::move(reason)); },
      .terminate = [this, &client](const Status& reason) { TerminateClient(client, reason); },
      .should_migrate = [this, &client] { return ShouldMigrate(client); }};
  return client.session.emplace(context_, client.stream, plan_cache_, session_metrics_,
                                std::move(state), client.identity.backend_pid, std::move(handlers));
}

Task<> SessionGroup::RunClient(Client& client, Task<Status> service) {
  const Status status = co_await service;
  const int32_t id = client.identity.process_id;
  if (client.migration_target != nullptr) {
    // The last reply is flushed before a posted callback runs.
    loop().Post(lifetime_.Guard([this, id] { MigrateClient(id); }));
  } else {
    loop().Defer(lifetime_.Guard([this, id, status] { RemoveClient(id, status); }));
  }
}

Task<Status> SessionGroup::ServeClient(Client& client) {
  const auto tls_context = server_.tls_files ? server_.tls_files->GetSqlContext() : nullptr;
  CO_ASSIGN_OR_RETURN(const Startup startup, co_await ReadStartup(client.stream, tls_context));
  if (startup.packet.kind == pgwire::StartupPacket::Kind::kCancelRequest) {
    // The client takes the end of this connection as the sign that the request has been delivered;
    // closing earlier could cancel its next statement.
    const Promise<> delivery(loop());
    request_tasks_.Spawn(ForwardResult(
        ForwardCancelRequest(startup.packet.process_id, startup.packet.secret_key), delivery));
    co_await delivery.GetFuture();
    co_return Status();
  }
  client.is_counted_as_session = true;
  if (const int64_t limit = context_.config().max_connections; ++server_.session_count > limit) {
    co_return Error{.sqlstate = std::string(sqlstate::kTooManyConnections),
                    .message = "sorry, too many clients already",
                    .detail = fmt::format("This coordinator's max_connections is {}.", limit)};
  }
  CO_ASSIGN_OR_RETURN(const Login login, co_await Authenticate(client.stream, context_, startup,
                                                               tls_context.get(), lease_end_us_));
  // A superuser must be able to end other sessions.
  if (!login.role.is_superuser()) CO_RETURN_IF_ERROR(CheckProcessMemory(0));
  client.removal_timer.Cancel();
  client.identity.backend_pid =
      SessionDirectory::MakeBackendPid(context_, client.identity.process_id);
  const auto memory = std::make_shared<SessionMemory>();
  Settings settings(login.role, login.database_id, context_.config().max_connections, memory);
  if (login.is_subscription_worker) settings.SkipTriggers();
  Session& session = CreateSession(client, {memory, std::move(settings)});
  CO_RETURN_IF_ERROR(session.CompleteStartup(login, client.identity.secret_key));
  co_return co_await session.Run();
}

// It may outlive its client, so it counts as a socket of its own.
Task<> SessionGroup::ForwardCancelRequest(int32_t backend_pid, int32_t secret_key) {
  rpc::SessionRequest request;
  request.set_action(rpc::SessionRequest::CANCEL);
  request.set_backend_pid(backend_pid);
  request.set_secret_key(secret_key);
  ++server_.socket_count;
  std::ignore = co_await context_.session_directory().SendRequest(context_, request, nullptr);
  --server_.socket_count;
}

void SessionGroup::AddChannel(std::unique_ptr<rpc::Channel> channel) {
  request_tasks_.Spawn(context_.session_directory().ServeChannel(loop(), std::move(channel)));
}

SessionGroup::RequestResult SessionGroup::ApplyRequest(const rpc::SessionRequest& request,
                                                       const std::vector<int32_t>& process_ids) {
  RequestResult result;
  if (request.action() == rpc::SessionRequest::LIST_WAITS)
    DescribeWaits(*result.response.mutable_wait_graph());
  if (request.action() == rpc::SessionRequest::READ_STATEMENTS)
    session_metrics_.statements.Export(*result.response.mutable_statistics());
  if (request.action() == rpc::SessionRequest::READ_TRAFFIC)
    context_.shard_client().traffic().Export(*result.response.mutable_statistics());
  if (request.action() == rpc::SessionRequest::RESET_STATEMENTS)
    session_metrics_.statements.Clear();
  if (request.action() == rpc::SessionRequest::RESET_TRAFFIC)
    context_.shard_client().traffic().Clear();
  const ShardClient::ShardWaits shard_waits = request.action() == rpc::SessionRequest::DESCRIBE
                                                  ? context_.shard_client().ListShardWaits()
                                                  : ShardClient::ShardWaits();
  for (const int32_t process_id : process_ids) {
    const auto entry = clients_.find(process_id);
    if (entry == clients_.end()) {
      result.absent_ids.push_back(process_id);
      continue;
    }
    Client& client = *entry->second;
    const Identity& identity = client.identity;
    if (!client.session ||
        (request.has_backend_pid() && request.backend_pid() != identity.backend_pid) ||
        (request.has_backend_start_us() && request.backend_start_us() != identity.start_time_us) ||
        (request.has_secret_key() && request.secret_key() != identity.secret_key)) {
      // An authenticated client without a session is waiting for this loop's metadata.
      if (!client.session && identity.backend_pid != 0) result.absent_ids.push_back(process_id);
      continue;
    }
    if (request.action() == rpc::SessionRequest::FIND_RESTORE) {
      if (client.session->IsRestoring()) result.response.set_has_restore(true);
      continue;
    }
    rpc::SessionDescription& description = *result.response.add_sessions();
    description.set_backend_start_us(identity.start_time_us);
    description.set_client_address(client.stream.connection().GetPeerAddress());
    client.session->Describe(shard_waits, description);
    if (request.action() == rpc::SessionRequest::CANCEL) client.session->Cancel();
    if (request.action() == rpc::SessionRequest::TERMINATE)
      TerminateClient(client, MakeShutdownError());
    if (request.action() == rpc::SessionRequest::END_DEADLOCK)
      client.session->EndDeadlock(request.statement_start_us());
    if (request.action() == rpc::SessionRequest::END_YIELDING) {
      context_.shard_client().EndYielding(identity.backend_pid);
      context_.metadata().EndLockAttempt(identity.backend_pid);
    }
  }
  return result;
}

void SessionGroup::DescribeWaits(rpc::WaitGraph& graph) const {
  for (const auto& [id, client] : clients_) {
    if (client->session) client->session->DescribeWaits(graph);
  }
  context_.shard_client().DescribeWaits(graph);
  for (const auto& [lock_id, owner] : context_.metadata().lock_owners()) {
    const auto lock = static_cast<WaitVertex>(lock_id);
    owner.is_acquired ? AddWaitEdge(lock, owner.process_id, graph)
                      : AddWaitEdge(owner.process_id, lock, graph, owner.can_yield);
  }
}

void SessionGroup::TerminateClient(Client& client, const Status& reason) {
  const int32_t id = client.identity.process_id;
  if (client.session->is_idle()) return RemoveClient(id, reason);
  if (client.session->is_terminating()) return;
  client.session->Terminate(reason);
  client.removal_timer.Start(kTerminationTimeoutUs, [this, id] { RemoveClient(id, {}); });
}

void SessionGroup::RemoveClient(int32_t process_id, Status reason) {
  const auto entry = clients_.find(process_id);
  if (entry == clients_.end()) return;
  Client& client = *entry->second;
  if (!reason.ok()) {
    if (!is_shutting_down_) {
      LOG_INFO("client connection ended", "peer", client.stream.connection().GetPeerAddress(),
               "reason", reason.ToString());
    }
    pgwire::AppendDiagnostic(pgwire::Severity::kFatal, reason.error(), client.stream.output());
  }
  client.stream.Flush();
  server_.session_count -= client.is_counted_as_session ? 1 : 0;
  --server_.socket_count;
  server_.processes.Remove(process_id);
  EraseClient(process_id);
}

void SessionGroup::EraseClient(int32_t process_id) {
  client_count_.Add(-1);
  clients_.erase(process_id);
  if (clients_.empty() && on_shutdown_ != nullptr) std::exchange(on_shutdown_, nullptr)();
}

void SessionGroup::Shutdown(Callback done) {
  is_shutting_down_ = true;
  if (clients_.empty()) return done();
  on_shutdown_ = std::move(done);
  const int64_t timeout_us =
      context_.config().shutdown_timeout_ms * kMicrosecondsPerMillisecond / 2;
  shutdown_timer_.Start(timeout_us, [this] {
    // A statement that is cut off may still commit, so its client gets no error code.
    while (!clients_.empty()) {
      const Client& client = *clients_.begin()->second;
      const bool is_idle = client.session && client.session->is_idle();
      RemoveClient(client.identity.process_id, is_idle ? MakeShutdownError() : Status());
    }
  });
  std::vector<int32_t> idle_ids;
  for (const auto& [id, client] : clients_) {
    if (!client->session || client->session->RequestStop(MakeShutdownError())) {
      idle_ids.push_back(id);
    }
  }
  for (const int32_t id : idle_ids) RemoveClient(id, MakeShutdownError());
}

}  // namespace kintsugi::coordinator
