#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/event_loop.h"
#include "io/future.h"
#include "simulator/scram_client.h"

namespace kintsugi::simulator {

inline constexpr std::string_view kAdminPassword = "simulated-password";

struct QueryResult {
  bool ok() const { return sqlstate.empty(); }
  // The statement may have been applied although it failed.
  bool is_outcome_unknown() const { return sqlstate == sqlstate::kOutcomeUnknown; }

  // 08001 if the statement was not sent, and 08007 if the connection failed afterwards.
  std::string sqlstate;
  std::string message;
  std::string command_tag;
  // In text format. NULL is the empty string.
  std::vector<std::vector<std::string>> rows;
};

// A PostgreSQL client. It shares no code with the server's side of the protocol.
class SqlClient {
 public:
  explicit SqlClient(EventLoop& loop) : loop_(loop) {}

  bool is_connected() const { return connection_ != nullptr; }
  // Connects and authenticates with SCRAM-SHA-256. On failure the client is not connected.
  Task<> Connect(std::string address, int64_t timeout_us);
  void Disconnect();
  // Sends raw protocol messages. Their replies are dropped, so no Query() may follow.
  void SendBytes(std::string_view bytes) { connection_->Write(bytes); }

  // Uses the extended protocol if there are parameters. Disconnects after the timeout.
  Task<QueryResult> Query(std::string sql, std::vector<std::string> parameters, int64_t timeout_us);

 private:
  Task<QueryResult> AwaitResult(int64_t timeout_us);
  size_t HandleInput(std::string_view input);
  void HandleMessage(char type, std::string_view body);
  void HandleAuthentication(std::string_view body);
  void SendMessage(char type, std::string_view body);

  EventLoop& loop_;
  std::unique_ptr<Connection> connection_;
  std::optional<pgwire::ScramClient> scram_;
  QueryResult result_;
  // Set to true by ReadyForQuery, and to false by a closed connection.
  std::optional<Promise<bool>> is_ready_;
};

}  // namespace kintsugi::simulator
