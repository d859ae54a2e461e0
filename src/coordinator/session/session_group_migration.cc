// How a SessionGroup passes a session to another loop. A session migrates only between two
// transactions, when it holds no lock and has no call in flight.

#include <algorithm>
#include <utility>

#include "coordinator/execution/shard_client.h"
#include "coordinator/session/session_group.h"

namespace kintsugi::coordinator {
namespace {

// A session stays on a loop for at least this many transactions. Logins, short connections and bulk
// loads, which gain nothing from batching, thus stay spread over all loops.
constexpr int kTransactionsPerMigrationCheck = 8;
// At this utilization the LoopBalancer keeps two loops, and tries to reduce a higher count.
constexpr double kMaxUtilizationWithShortIterations = 0.6;

}  // namespace

bool SessionGroup::ShouldMigrate(Client& client) {
  if (++client.transaction_count % kTransactionsPerMigrationCheck != 0) return false;
  ReportUtilization();
  const size_t loop_index =
      AssignLoop(client.identity.number, server_.balancer.active_loop_count());
  if (loop_index == index_ || !client.session->CanMigrate()) return false;
  client.migration_target = server_.groups[loop_index];
  return true;
}

void SessionGroup::ReportUtilization() {
  const int64_t now_us = loop().GetMonotonicTimeUs();
  if (now_us - report_time_us_ < LoopBalancer::kReportIntervalUs) return;
  report_time_us_ = now_us;
  double utilization = loop().MeasureUtilization();
  if (context_.shard_client().send_interval_policy().has_short_iterations()) {
    utilization = std::min(utilization, kMaxUtilizationWithShortIterations);
  }
  server_.balancer.ReportUtilization(index_, utilization, now_us);
}

void SessionGroup::MigrateClient(int32_t process_id) {
  const auto entry = clients_.find(process_id);
  if (entry == clients_.end()) return;
  Client& client = *entry->second;
  SessionGroup* target = std::exchange(client.migration_target, nullptr);
  if (is_shutting_down_ || client.stream.HasPendingOutput() ||
      !client.stream.connection().IsIdle()) {
    return client.task.Spawn(RunClient(client, client.session->Run()));
  }
  migration_count_.Add();
  Migration migration{.identity = client.identity,
                      .session = client.session->ExportState(),
                      .unread_input = client.stream.GetUnreadInput(),
                      .metadata_index = context_.snapshot()->index};
  loop().TransferConnection(
      client.stream.ReleaseConnection(), target->loop(),
      [target, migration = std::move(migration)](std::unique_ptr<Connection> connection) mutable {
        target->AdoptClient(std::move(connection), std::move(migration));
      });
  EraseClient(process_id);
}

void SessionGroup::AdoptClient(std::unique_ptr<Connection> connection, Migration migration) {
  server_.processes.SetLoop(migration.identity.process_id, index_);
  Client& client = InsertClient(std::move(connection), migration.identity);
  client.is_counted_as_session = true;
  if (is_shutting_down_) return RemoveClient(client.identity.process_id, MakeShutdownError());
  client.stream.ResumeSession(std::move(migration.unread_input));
  client.task.Spawn(RunClient(
      client, ResumeSession(client, std::move(migration.session), migration.metadata_index)));
}

Task<Status> SessionGroup::ResumeSession(Client& client, PortableSessionState state,
                                         metadata::LogIndex metadata_index) {
  // The session must not see an older schema, or older reference rows, than it has seen.
  while (context_.snapshot()->index < metadata_index) {
    CO_RETURN_IF_ERROR(co_await context_.WaitForMetadataChange(nullptr));
  }
  Session& session = CreateSession(client, std::move(state));
  co_return co_await session.Run();
}

}  // namespace kintsugi::coordinator
