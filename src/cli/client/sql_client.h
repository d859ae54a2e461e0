#pragma once

#include <memory>
#include <vector>

#include "cli/client/postgres_connection.h"
#include "io/system_event_loop.h"

namespace kintsugi::cli {

// Whether the server promises that a request that failed with `status` was not applied, and that it
// may succeed later.
bool IsRetryable(const Status& status);
// Whether a request that failed with `status` may have been applied.
bool IsOutcomeUnknown(const Status& status);

// A blocking client. It connects on demand, and moves to the next URL when a connection fails.
class SqlClient {
 public:
  SqlClient(std::vector<DatabaseUrl> urls, int64_t timeout_us)
      : urls_(std::move(urls)), timeout_us_(timeout_us) {}

  Result<Response> Query(std::string_view sql) { return Query(sql, timeout_us_); }
  // Query() for a statement without effects: tries each URL before it gives up. A new
  // connection has a short timeout while other URLs remain, because its machine may be dead.
  Result<Response> Read(std::string_view sql);
  Result<Response> Copy(std::string_view sql, std::string_view data);
  void Disconnect() { connection_.reset(); }

 private:
  using Sender = Function<void(PostgresConnection&, PostgresConnection::Handler)>;

  bool is_connected() const { return connection_ != nullptr && !connection_->is_closed(); }
  Result<Response> Query(std::string_view sql, int64_t timeout_us);
  Result<Response> Call(Sender send, int64_t timeout_us);

  std::vector<DatabaseUrl> urls_;
  int64_t timeout_us_;
  size_t connect_count_ = 0;
  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  std::unique_ptr<PostgresConnection> connection_;
};

}  // namespace kintsugi::cli
