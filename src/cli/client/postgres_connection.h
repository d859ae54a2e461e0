#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "cli/client/url.h"
#include "io/poller.h"
#include "io/system_event_loop.h"

struct pg_conn;
struct pg_result;

namespace kintsugi::cli {

// The answer to one request, with its rows in text format.
class Response {
 public:
  Status status;
  std::string command_tag;

  size_t row_count() const { return column_count_ == 0 ? 0 : cell_ends_.size() / column_count_; }
  // Both return an empty value (-1 for GetInteger) for NULL and for a column that does not exist.
  std::string_view GetText(size_t row, size_t column) const;
  int64_t GetInteger(size_t row, size_t column) const;

  void AddRow(std::span<const std::string_view> cells);
  void Clear();

 private:
  size_t column_count_ = 0;
  std::string text_;
  std::vector<size_t> cell_ends_;
};

// A libpq connection on an event loop. It serves either Query and Copy, one at a time, or Prepare
// and Execute, which are pipelined.
//
// Each request's handler runs once, in order. If the connection fails, the status is 08007 for a
// request that may have been sent, and otherwise the reason. Handlers must not destroy the object.
class PostgresConnection final : private Poller::Handler {
 public:
  using Handler = Function<void(Response&)>;

  PostgresConnection(SystemEventLoop& loop, const DatabaseUrl& url);
  PostgresConnection(const PostgresConnection&) = delete;
  PostgresConnection& operator=(const PostgresConnection&) = delete;
  ~PostgresConnection() override { Disconnect(); }

  // All requests require !is_closed().
  void Query(std::string_view sql, Handler handler);
  // `sql` is a COPY FROM STDIN. `data` must stay valid until the handler runs.
  void Copy(std::string_view sql, std::string_view data, Handler handler);
  void Prepare(std::string_view name, std::string_view sql, Handler handler);
  // Runs a prepared statement in its own transaction. Requires that its Prepare has ended.
  void Execute(std::string_view name, std::span<const int64_t> parameters, Handler handler);
  // Fails the outstanding requests.
  void Close(const Status& reason);

  // The server's last warning that it is not serving, or "".
  std::string GetOutageWarning() const { return is_ready_ ? *outage_warning_ : ""; }
  bool is_closed() const { return connection_ == nullptr; }
  size_t pending_count() const { return handlers_.size(); }

 private:
  // Passes a request to libpq, and returns whether it was accepted.
  using Sender = Function<bool()>;

  void HandleEvents(uint32_t events) override;
  // Zero stops watching the socket.
  void WatchSocket(uint32_t events);
  void Disconnect();
  void StartLoginStep();
  // Takes a PostgresPollingStatusType.
  void FinishLoginStep(int progress);
  void Submit(Sender send, Handler handler);
  void FinishSending(bool was_accepted);
  void CloseLater();
  Status GetConnectionError() const;
  void ReadResults();
  void HandleResult(pg_result* result);
  void FinishRequest();

  SystemEventLoop& loop_;
  Poller& poller_;
  Timer close_timer_;
  const std::shared_ptr<std::string> outage_warning_ = std::make_shared<std::string>();
  std::shared_ptr<pg_conn> connection_;  // A step of the login uses it on another thread.
  uint32_t watched_events_ = 0;
  bool is_ready_ = false;
  std::vector<Sender> unsent_requests_;  // Until the login ends.
  std::deque<Handler> handlers_;
  std::string_view copy_data_;
  Response response_;
  std::vector<std::string_view> cells_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::cli
