#include "storage/execution/logged_write.h"

#include "common/probe.h"

namespace kintsugi::storage {

bool IsResolved(const rpc::Statement& statement) {
  return !statement.is_replay_safe() && KINTSUGI_SAFETY_RULE("resolve_unsafe_writes");
}

LoggedWrite TakeLoggedWrite(rpc::Request& request, ExecuteResult& result, bool is_long) {
  if (result.effect_digest == 0) return {};
  LoggedWrite write = result.resolved_write ? std::move(*result.resolved_write) : LoggedWrite();
  if (IsResolved(request.statement())) {
    KINTSUGI_CHECK(write.resolved_digest == result.effect_digest);
    return write;
  }
  rpc::LoggedStatement& logged = *write.head.Add();
  logged.set_allocated_statement(request.release_statement());
  logged.set_effect_digest(result.effect_digest - write.resolved_digest);
  logged.mutable_statement()->clear_transaction_state();
  logged.set_is_long(is_long);
  logged.set_previous_row_id(result.previous_row_id);
  if (logged.statement().is_replay_safe()) {
    // Another placement may not know the zone, and the statement does not use it.
    if (logged.statement().has_context()) {
      logged.mutable_statement()->mutable_context()->clear_time_zone();
      logged.mutable_statement()->mutable_context()->clear_zone_database_id();
    }
    logged.mutable_statement()->clear_insert_checks();
  } else {
    logged.mutable_reference_rows()->Swap(&result.reference_rows);
    logged.set_may_skip_triggers(result.may_skip_triggers);
  }
  // Cascades follow their statement.
  KINTSUGI_CHECK(write.head.size() <= 2);
  if (write.head.size() == 2) write.head.SwapElements(0, 1);
  return write;
}

uint64_t EstimateLoggedBytes(const rpc::Statement& statement, const ExecuteResult& result) {
  if (result.effect_digest == 0) return 0;
  uint64_t size_bytes = IsResolved(statement) ? 0 : statement.ByteSizeLong();
  for (const rpc::ReferenceRow& row : result.reference_rows) size_bytes += row.ByteSizeLong() + 1;
  if (!result.resolved_write) return size_bytes;
  if (result.resolved_write->tail) return UINT64_MAX;
  for (const rpc::LoggedStatement& part : result.resolved_write->head) {
    size_bytes += part.ByteSizeLong();
  }
  return size_bytes;
}

}  // namespace kintsugi::storage
