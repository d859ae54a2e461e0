#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/client/url.h"
#include "io/event_loop.h"
#include "pgwire/scram_client.h"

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

// A pipelining client of the PostgreSQL protocol. libpq is not used because Debian's cannot be
// linked statically.
//
// Each request's handler runs once, in order. If the connection fails, the status is 08007 for a
// request that may have been sent, and otherwise the reason. Handlers must not destroy the object.
class PostgresConnection {
 public:
  using Handler = Function<void(Response&)>;

  PostgresConnection(EventLoop& loop, DatabaseUrl url);

  // All requests require !is_closed().
  void Query(std::string_view sql, Handler handler);
  // `sql` is a COPY FROM STDIN.
  void Copy(std::string_view sql, std::string_view data, Handler handler);
  void Prepare(std::string_view name, std::string_view sql, Handler handler);
  // Runs a prepared statement in its own transaction.
  void Execute(std::string_view name, std::span<const int64_t> parameters, Handler handler);
  // Fails the outstanding requests.
  void Close(const Status& reason);

  bool is_closed() const { return connection_ == nullptr; }
  size_t pending_count() const { return handlers_.size(); }

 private:
  std::string& GetOutputBuffer();
  void SendStartup();
  size_t ConsumeInput(std::string_view input);
  Status HandleTlsReply(char reply);
  Status HandleMessage(char type, std::string_view body);
  Status HandleAuthentication(std::string_view body);
  Status HandleDataRow(std::string_view body);
  Status HandleReadyForQuery();

  EventLoop& loop_;
  DatabaseUrl url_;
  std::shared_ptr<const TlsContext> tls_context_;
  std::unique_ptr<Connection> connection_;
  std::optional<pgwire::ScramClient> scram_;
  bool is_awaiting_tls_reply_ = false;
  bool is_ready_ = false;
  std::string queued_output_;
  std::deque<Handler> handlers_;
  Response response_;
  std::vector<std::string_view> cells_;
};

}  // namespace kintsugi::cli
