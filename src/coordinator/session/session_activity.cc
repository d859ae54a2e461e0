// How a Session measures its statements, and shows them to operators.
#include "common/log.h"
#include "coordinator/session/session.h"
#include "rpc/sessions.pb.h"
#include "sql/redaction.h"

namespace kintsugi::coordinator {

// A plan that is shared between literals has the text of whichever session compiled it, so a simple
// query's text must come from the stream.
std::string_view Session::GetQueryText() const {
  std::string_view text = state_.stream.GetRetainedText();
  if (state_.activity.statement != nullptr) {
    const sql::ParsedStatement& parsed = state_.activity.statement->compiled->parsed;
    text = parsed.query != nullptr ? std::string_view(*parsed.query) : std::string_view();
  }
  text = text.substr(0, ClientStream::kMaxRetainedTextBytes);
  // The limit may have split a character.
  constexpr int kMaxCharacterBytes = 4;
  for (int count = 0; count < kMaxCharacterBytes; ++count, text.remove_suffix(1)) {
    if (types::ValidateUtf8(text).ok()) return text;
  }
  return "<invalid UTF-8>";
}

void Session::LogSlowStatement(int64_t duration_us, const Status& status) const {
  LOG_INFO("slow statement", "duration_ms", duration_us / kMicrosecondsPerMillisecond, "pid",
           state_.process_id, "user", *state_.settings.Get("session_authorization"),
           "application_name", *state_.settings.Get("application_name"), "sqlstate",
           status.ok() ? "00000" : status.error().sqlstate, "query",
           sql::RedactLiterals(GetQueryText()));
}

void Session::RecordStatement(const CompiledStatement& statement, const CommandTag& tag) {
  if (statement.kind == CompiledStatement::Kind::kEmpty) return;
  // One request may have several statements.
  const int64_t start_time_us = std::max(state_.activity.start_time_us, recorded_time_us_);
  recorded_time_us_ = state_.context.loop().GetWallTimeUs();
  metrics_.statements.Record(statement, state_.role_id(), state_.settings.database_id(),
                             std::max<int64_t>(recorded_time_us_ - start_time_us, 0),
                             tag.row_count.value_or(0));
}

// Every dump begins with these settings, in each format and each job of pg_restore. They stay
// when an interactive psql has read the dump, so an idle session stops counting.
bool Session::IsRestoring() const {
  constexpr int64_t kIdleTimeoutUs = 600 * kMicrosecondsPerSecond;
  if (*state_.settings.Get("check_function_bodies") != "off" ||
      *state_.settings.Get("row_security") != "off" ||
      !state_.settings.Get("search_path")->empty()) {
    return false;
  }
  const int64_t last_use_us = std::max(state_.activity.start_time_us, state_.activity.end_time_us);
  return !is_idle_ || state_.transaction.is_in_block() ||
         state_.context.loop().GetWallTimeUs() - last_use_us < kIdleTimeoutUs;
}

void Session::Describe(const ShardClient::ShardWaits& shard_waits,
                       rpc::SessionDescription& description) {
  using Description = rpc::SessionDescription;
  description.set_backend_pid(state_.process_id);
  description.set_database_id(state_.settings.database_id());
  description.set_role_id(state_.settings.session_role_id());
  description.set_application_name(*state_.settings.Get("application_name"));
  description.set_query(std::string(GetQueryText()));
  description.set_query_start_us(state_.activity.start_time_us);
  description.set_state_change_us(
      std::max({description.backend_start_us(), state_.activity.start_time_us,
                state_.activity.end_time_us}));
  if (state_.executor.is_in_transaction()) {
    description.set_transaction_start_us(state_.executor.transaction_timestamp() -
                                         types::ConvertUnixToTimestamp(0));
  } else if (!is_idle_) {
    description.set_transaction_start_us(state_.activity.start_time_us);
  }
  if (!is_idle_) {
    description.set_state(Description::ACTIVE);
    const auto wait = shard_waits.find(&state_.executor.cancellation());
    if (wait != shard_waits.end()) *description.mutable_shard_wait() = wait->second;
  } else if (state_.transaction.state() == TransactionBlock::State::kFailed) {
    description.set_state(Description::IDLE_IN_FAILED_TRANSACTION);
  } else {
    description.set_state(state_.transaction.is_in_block() ? Description::IDLE_IN_TRANSACTION
                                                           : Description::IDLE);
  }
}

}  // namespace kintsugi::coordinator
