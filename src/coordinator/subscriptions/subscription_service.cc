#include "coordinator/subscriptions/subscription_service.h"

#include "catalog/names.h"
#include "coordinator/session/authentication.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kTickIntervalUs = 250 * kMicrosecondsPerMillisecond;

// The parameters override the process's PG* variables, and the settings the defaults of the role
// and the database.
subscription::BlockingClient::Parameters MakeLogin(const NodeConfig& config,
                                                   const std::string& database_name) {
  const HostAndPort address = *ParseAddress(config.sql_listen_address);
  const std::string host = address.host == "0.0.0.0" ? "127.0.0.1"
                           : address.host == "::"    ? "::1"
                                                     : address.host;
  return {{"host", host},
          {"port", std::to_string(address.port)},
          {"user", std::string(kSubscriptionWorkerName)},
          {"password", GetSubscriptionWorkerPassword()},
          {"dbname", database_name},
          {"sslmode", config.sql_require_tls ? "require" : "disable"},
          {"sslrootcert", "/nonexistent"},
          {"sslcert", "/nonexistent"},
          {"channel_binding", "prefer"},
          {"gssencmode", "disable"},
          {"target_session_attrs", "any"},
          {"client_encoding", "UTF8"},
          {"application_name", "subscription worker"},
          {"options",
           "-c role=none -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 "
           "-c transaction_timeout=0 "
           "-c idle_in_transaction_session_timeout=0 -c default_transaction_read_only=off "
           "-c default_transaction_isolation=read\\ committed -c search_path=pg_catalog "
           "-c extra_float_digits=3"}};
}

metadata::Command MakeStatusCommand(uint32_t id, const subscription::WorkerStatus& status) {
  metadata::Command command;
  metadata::SubscriptionStatus& output = *command.mutable_subscription_status();
  output.set_subscription_id(id);
  output.set_phase(status.phase);
  output.set_received_lsn(status.received_lsn);
  output.set_applied_lsn(status.applied_lsn);
  output.set_source_lsn(status.source_lsn);
  output.set_last_send_time_us(status.send_time_us);
  output.set_last_receipt_time_us(status.receipt_time_us);
  output.set_applied_commit_time_us(status.applied_commit_time_us);
  output.set_row_count(status.row_count);
  output.set_last_error(status.last_error);
  return command;
}

}  // namespace

SubscriptionService::SubscriptionService(LoopContext& context)
    : context_(context),
      failed_count_(context.loop().metrics().AddGauge(
          "kintsugi_subscriptions_failed",
          "Subscriptions whose last attempt has failed. Only the primary counts them.")) {
  tasks_.Spawn(WatchCatalog());
}

Task<> SubscriptionService::WatchCatalog() {
  while (true) {
    co_await Sleep(context_.loop(), kTickIntervalUs);
    AssignWorkers();
    co_await PublishStatuses();
  }
}

void SubscriptionService::AssignWorkers() {
  const metadata::Snapshot& snapshot = *context_.snapshot();
  const catalog::CatalogData& data = snapshot.catalog->data();
  // A former primary must not take the subscription back from its successor.
  const bool is_primary =
      context_.is_serving() && snapshot.primary_node_id == context_.metadata().node_id();
  std::map<uint32_t, Assignment> previous = std::exchange(assignments_, {});
  for (const catalog::Subscription& entry : data.subscriptions()) {
    if (!is_primary || !entry.is_enabled()) continue;
    const std::string database_name(catalog::GetDatabaseName(
        *catalog::FindDatabase(data, entry.database_id()), context_.config().database_name));
    Assignment& assignment = assignments_[entry.id()] = std::move(previous[entry.id()]);
    if (const std::string definition = entry.SerializeAsString() + database_name;
        assignment.definition != definition) {
      assignment = {definition,
                    std::make_unique<subscription::Worker>(
                        entry, snapshot.catalog, MakeLogin(context_.config(), database_name))};
    }
    assignment.worker->SetCatalog(snapshot.catalog);
    assignment.worker->StartUnlessRunning();
  }
}

Task<> SubscriptionService::PublishStatuses() {
  int64_t failed_count = 0;
  for (auto& [id, assignment] : assignments_) {
    const subscription::WorkerStatus status = assignment.worker->GetStatus();
    failed_count += status.last_error.empty() ? 0 : 1;
    if (status == assignment.published_status) continue;
    const auto result = co_await context_.metadata().Propose(MakeStatusCommand(id, status));
    if (result.ok()) assignment.published_status = status;
  }
  failed_count_.Set(failed_count);
}

}  // namespace kintsugi::coordinator
