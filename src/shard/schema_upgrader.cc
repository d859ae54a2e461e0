#include "shard/schema_upgrader.h"

#include "common/probe.h"
#include "replication/migration_script.h"
#include "replication/replay.h"

namespace kintsugi::shard {

SchemaUpgrader::SchemaUpgrader(LeaderContext& context)
    : context_(context),
      host_(context.host),
      store_(context.store),
      scheduler_(context.scheduler),
      writer_(context.writer),
      responder_(context.responder) {}

std::optional<Step> SchemaUpgrader::CheckVersions(PendingRequest& request) {
  const rpc::Request& message = request.request;
  const uint64_t schema_version = store_.state().schema_version();
  if (message.schema_version() < schema_version) {
    return responder_.Answer(request, MakeResponse(message.sequence(), rpc::STALE_SCHEMA));
  }
  if (message.reference_version() > host_.cluster().reference_version) return Step::kBlocked;
  if (message.schema_version() == schema_version) return std::nullopt;
  if (CanRunOnOldSchema(request) && !host_.AdmitDeferredMigration()) {
    KINTSUGI_PROBE("leader.migration_deferred");
    return std::nullopt;
  }
  request.needs_migration = true;
  return UpgradeSchema(message.schema_version());
}

bool SchemaUpgrader::CanRunOnOldSchema(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  // A migration would change the effect digests of a transaction's earlier writes.
  if (request.needs_migration || message.has_transaction() || message.statement().sql().empty())
    return false;
  // Only a write on the event loop is repeated after a failure.
  if (message.operation() == rpc::WRITE && (request.is_long || request.HasLargeInput()))
    return false;
  return replication::CanDeferMigration(host_.cluster(), context_.colocation_id,
                                        store_.state().schema_version(), message.schema_version(),
                                        message.statement().sql());
}

Step SchemaUpgrader::UpgradeSchema(uint64_t version) {
  // A prepared transaction must be able to commit as it was prepared.
  if (!store_.state().prepared().empty()) return Step::kBlocked;
  if (!context_.MayLog() || store_.is_busy()) return Step::kStalled;
  std::optional<replication::MigrationScript> script = replication::BuildMigrationScript(
      host_.cluster(), context_.colocation_id, store_.state().schema_version(), version);
  if (!script) return Step::kBlocked;
  if (scheduler_.Acquire(nullptr, /*is_long=*/true) == nullptr) return Step::kStalled;
  auto entry = std::make_shared<rpc::LogEntry>();
  entry->set_kind(rpc::LogEntry::SCHEMA_CHANGE);
  entry->set_schema_version(script->final_version);
  entry->add_statements()->mutable_statement()->set_sql(std::move(script->sql));
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [entry, status](auto& connection) {
        *status = replication::ReplaySchemaChange(connection, entry->statements(0));
      },
      lifetime_.Guard([this, entry, status] {
        if (!status->ok()) return store_.ReportFault(*status);
        context_.history.NoteSchemaChange();
        writer_.Write(std::move(*entry), nullptr);
        writer_.NoteChangedKeys({});
      }));
  return Step::kStalled;
}

}  // namespace kintsugi::shard
