#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

struct pg_conn;

namespace kintsugi::subscription {

struct QueryResult {
  std::vector<std::vector<std::string>> rows;  // NULL is "".
  uint64_t changed_row_count = 0;
};

// A libpq connection for a thread that may block. Once `stop` is requested, waits fail with 57014.
// A failure of the connection has the code 08006.
class BlockingClient {
 public:
  using Parameters = std::map<std::string, std::string>;

  // `overrides` replace the parameters of `connection_string`.
  static Result<BlockingClient> Connect(const std::string& connection_string,
                                        const Parameters& overrides, std::stop_token stop);

  // A null parameter is NULL. A command that starts a copy returns once that has begun.
  Result<QueryResult> Execute(const std::string& sql, std::span<const char* const> parameters = {});
  // Runs a COPY FROM STDIN.
  Status CopyIn(const std::string& sql, std::string_view data);

  // Returns the next message of the running copy, or "" if none arrives within `timeout_ms`, or
  // nullopt at the copy's end.
  Result<std::optional<std::string>> ReadCopyData(int timeout_ms);
  Status WriteCopyData(std::string_view data);

 private:
  BlockingClient(pg_conn* connection, std::stop_token stop);

  Status MakeConnectionError() const;
  // Sends pending output, and receives what arrives within `timeout_ms`.
  Status Transfer(int timeout_ms);
  Status FinishSending();
  Result<QueryResult> ReadResults();

  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::stop_token stop_;
};

}  // namespace kintsugi::subscription
