#include "coordinator/execution/session_state.h"

#include "coordinator/execution/shard_requests.h"
#include "types/context.h"

namespace kintsugi::coordinator {

SessionState::SessionState(LoopContext& loop_context, StatementHost& statement_host)
    : context(loop_context),
      host(statement_host),
      statement(loop_context,
                [this](Status reason) { schema_transaction.Interrupt(std::move(reason)); }),
      schema_transaction(loop_context.schema_service()) {}

uint32_t SessionState::GetLockTimeoutMs() const {
  return static_cast<uint32_t>(settings.lock_timeout_ms != 0 ? settings.lock_timeout_ms
                                                             : context.config().request_timeout_ms);
}

catalog::CatalogPtr SessionState::GetCatalog() const {
  catalog::CatalogPtr catalog = schema_transaction.GetPrivateCatalog();
  return catalog != nullptr ? catalog : context.snapshot()->catalog;
}

ShardTransaction& SessionState::GetShardTransaction() {
  if (shard_transaction == nullptr) {
    shard_transaction = std::make_unique<ShardTransaction>(
        context.shard_client(), context.background_tasks(), transaction_start_time_us);
  }
  return *shard_transaction;
}

void SessionState::SetWaitingForClient(bool is_waiting) {
  statement.SetWaitingForClient(is_waiting);
  if (shard_transaction != nullptr) shard_transaction->SetBusy(!is_waiting);
}

void SessionState::FillContext(rpc::StatementContext& statement_context) const {
  statement_context.set_transaction_timestamp_us(
      types::ConvertUnixToTimestamp(transaction_start_time_us));
  statement_context.set_statement_timestamp_us(
      types::ConvertUnixToTimestamp(statement.start_time_us()));
  if (statement_context.time_zone() != settings.time_zone) {
    statement_context.set_time_zone(settings.time_zone);
  }
  statement_context.set_zone_database_id(settings.zone_database_id);
  statement_context.clear_extra_float_digits();
  if (settings.extra_float_digits <= 0) {
    statement_context.set_extra_float_digits(settings.extra_float_digits);
  }
  statement_context.set_interval_style(static_cast<uint32_t>(settings.interval_style));
  SeedRandomValues(context.loop(), statement_context);
}

}  // namespace kintsugi::coordinator
