#include "cli/client/sql_client.h"

namespace kintsugi::cli {

bool IsRetryable(const Status& status) {
  return status.HasCode("40001") || status.HasCode("40P01") ||
         (!status.ok() && status.error().sqlstate.starts_with("57P"));
}

bool IsOutcomeUnknown(const Status& status) {
  return !status.ok() && status.error().sqlstate.starts_with("08");
}

Result<Response> SqlClient::Query(std::string_view sql) {
  return Call([&](auto& connection, auto handler) { connection.Query(sql, std::move(handler)); });
}

Result<Response> SqlClient::Read(std::string_view sql) {
  // One attempt more than there are URLs: the first may use a connection that has gone stale.
  for (size_t attempt = 0; attempt < urls_.size(); ++attempt) {
    Result<Response> response = Query(sql);
    if (!IsOutcomeUnknown(response.status()) && !IsRetryable(response.status())) return response;
    connection_.reset();
  }
  return Query(sql);
}

Result<Response> SqlClient::Copy(std::string_view sql, std::string_view data) {
  return Call(
      [&](auto& connection, auto handler) { connection.Copy(sql, data, std::move(handler)); });
}

Result<Response> SqlClient::Call(Sender send) {
  if (connection_ == nullptr || connection_->is_closed()) {
    connection_ =
        std::make_unique<PostgresConnection>(*loop_, urls_[connect_count_++ % urls_.size()]);
  }
  std::optional<Response> result;
  send(*connection_, [&](Response& response) { result = std::move(response); });
  if (!loop_->RunUntil([&] { return result.has_value(); }, timeout_us_)) {
    connection_->Close(MakeError(sqlstate::kConnectionFailure, "no answer within {} ms",
                                 timeout_us_ / kMicrosecondsPerMillisecond));
  }
  if (!result->status.ok()) return result->status;
  return *std::move(result);
}

}  // namespace kintsugi::cli
