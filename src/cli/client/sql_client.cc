#include "cli/client/sql_client.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kConnectTimeoutUs = 2 * kMicrosecondsPerSecond;

}  // namespace

bool IsRetryable(const Status& status) {
  return status.HasCode("40001") || status.HasCode("40P01") ||
         (!status.ok() && status.error().sqlstate.starts_with("57P"));
}

bool IsOutcomeUnknown(const Status& status) {
  return !status.ok() && status.error().sqlstate.starts_with("08");
}

Result<Response> SqlClient::Query(std::string_view sql, int64_t timeout_us) {
  return Call([&](auto& connection, auto handler) { connection.Query(sql, std::move(handler)); },
              timeout_us);
}

Result<Response> SqlClient::Read(std::string_view sql) {
  // One attempt more than there are URLs: the first may use a connection that has gone stale.
  for (size_t attempt = 0; attempt < urls_.size(); ++attempt) {
    const Status status =
        is_connected() || urls_.size() == 1
            ? Status()
            : Query("SELECT 1", std::min(timeout_us_, kConnectTimeoutUs)).status();
    Result<Response> response = status.ok() ? Query(sql) : status;
    if (!IsOutcomeUnknown(response.status()) && !IsRetryable(response.status())) return response;
    Disconnect();
  }
  return Query(sql);
}

Result<Response> SqlClient::Copy(std::string_view sql, std::string_view data) {
  return Call(
      [&](auto& connection, auto handler) { connection.Copy(sql, data, std::move(handler)); },
      timeout_us_);
}

Result<Response> SqlClient::Call(Sender send, int64_t timeout_us) {
  if (!is_connected()) {
    connection_ =
        std::make_unique<PostgresConnection>(*loop_, urls_[connect_count_++ % urls_.size()]);
  }
  std::optional<Response> result;
  send(*connection_, [&](Response& response) { result = std::move(response); });
  if (!loop_->RunUntil([&] { return result.has_value(); }, timeout_us)) {
    std::string cause = connection_->GetOutageWarning();
    if (cause.empty()) {
      cause = fmt::format("no answer within {} ms", timeout_us / kMicrosecondsPerMillisecond);
    }
    connection_->Close(MakeError(sqlstate::kConnectionFailure, "{}", cause));
  }
  if (!result->status.ok()) return result->status;
  return *std::move(result);
}

}  // namespace kintsugi::cli
