#include "subscription/blocking_client.h"

#include <absl/strings/ascii.h>
#include <poll.h>
#include <postgresql/libpq-fe.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>

#include "common/memory_account.h"

namespace kintsugi::subscription {
namespace {

constexpr int kStopCheckIntervalMs = 100;
constexpr int kMinCheckedMessageBytes = 1 << 20;
// Decoding a row, escaping it and sending it to the target hold this many copies at once.
constexpr int64_t kMessageCopyCount = 6;

Error ReadError(const PGresult* result) {
  const auto get_field = [&](int code, std::string_view fallback) {
    const char* value = PQresultErrorField(result, code);
    return std::string(value != nullptr ? value : fallback);
  };
  return {.sqlstate = get_field(PG_DIAG_SQLSTATE, sqlstate::kConnectionFailure),
          .message = get_field(PG_DIAG_MESSAGE_PRIMARY, "the connection was lost"),
          .detail = get_field(PG_DIAG_MESSAGE_DETAIL, "")};
}

QueryResult ReadRows(PGresult* result) {
  QueryResult output{.changed_row_count = std::strtoull(PQcmdTuples(result), nullptr, 10)};
  for (int row = 0; row < PQntuples(result); ++row) {
    std::vector<std::string>& cells = output.rows.emplace_back();
    for (int column = 0; column < PQnfields(result); ++column) {
      cells.emplace_back(PQgetvalue(result, row, column));
    }
  }
  return output;
}

}  // namespace

BlockingClient::BlockingClient(pg_conn* connection, std::stop_token stop)
    : connection_(connection, PQfinish), stop_(std::move(stop)) {}

Result<BlockingClient> BlockingClient::Connect(const std::string& connection_string,
                                               const Parameters& overrides, std::stop_token stop) {
  // libpq's message for a malformed string would quote it, with its password.
  PQconninfoOption* const options = PQconninfoParse(connection_string.c_str(), nullptr);
  if (options == nullptr) {
    return MakeError(sqlstate::kSyntaxError, "invalid connection string syntax");
  }
  PQconninfoFree(options);
  // A later parameter replaces an earlier one. A silent server is detected within 25 s.
  std::vector<const char*> names = {"connect_timeout",  "keepalives_idle",  "keepalives_interval",
                                    "keepalives_count", "tcp_user_timeout", "dbname"};
  std::vector<const char*> values = {"10", "10", "5", "3", "25000", connection_string.c_str()};
  for (const auto& [name, value] : overrides) {
    names.push_back(name.c_str());
    values.push_back(value.c_str());
  }
  names.push_back(nullptr);
  // Without a hook and sslpassword, OpenSSL would ask the terminal for the passphrase of sslkey.
  static std::once_flag hook_flag;
  std::call_once(hook_flag, PQsetSSLKeyPassHook_OpenSSL, PQdefaultSSLKeyPassHook_OpenSSL);
  BlockingClient client(PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1),
                        std::move(stop));
  PGconn* const connection = client.connection_.get();
  if (PQstatus(connection) != CONNECTION_OK || PQsetnonblocking(connection, 1) != 0) {
    return client.MakeConnectionError();
  }
  PQsetNoticeProcessor(
      connection, [](void* /*argument*/, const char* /*message*/) {}, nullptr);
  return client;
}

Status BlockingClient::MakeConnectionError() const {
  return MakeError(sqlstate::kConnectionFailure, "{}",
                   std::string(absl::StripAsciiWhitespace(PQerrorMessage(connection_.get()))));
}

Status BlockingClient::Transfer(int timeout_ms) {
  if (stop_.stop_requested()) return MakeError(sqlstate::kQueryCanceled, "the worker was stopped");
  const int has_output = PQflush(connection_.get());
  if (has_output < 0) return MakeConnectionError();
  pollfd socket{.fd = PQsocket(connection_.get()), .events = POLLIN};
  if (has_output != 0) socket.events |= POLLOUT;
  poll(&socket, 1, std::min(timeout_ms, kStopCheckIntervalMs));
  return PQconsumeInput(connection_.get()) == 1 ? Status() : MakeConnectionError();
}

Status BlockingClient::FinishSending() {
  while (PQflush(connection_.get()) != 0) RETURN_IF_ERROR(Transfer(kStopCheckIntervalMs));
  return {};
}

Result<QueryResult> BlockingClient::ReadResults() {
  RETURN_IF_ERROR(FinishSending());
  Status status;
  QueryResult output;
  MemoryAccount account;  // As in ReadCopyData, for the first message of a copy.
  account.Attach();
  while (true) {
    while (PQisBusy(connection_.get()) != 0) {
      const Status transfer = Transfer(kStopCheckIntervalMs);
      if (!transfer.ok()) return status.ok() ? transfer : status;
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_.get()),
                                                               PQclear);
    if (result == nullptr) break;
    const ExecStatusType kind = PQresultStatus(result.get());
    if (kind == PGRES_COPY_IN || kind == PGRES_COPY_OUT || kind == PGRES_COPY_BOTH) {
      if (!account.Admit()) return account.failure();
      break;
    }
    if (kind == PGRES_FATAL_ERROR && status.ok()) status = ReadError(result.get());
    output = ReadRows(result.get());
  }
  RETURN_IF_ERROR(status);
  return output;
}

Result<QueryResult> BlockingClient::Execute(const std::string& sql,
                                            std::span<const char* const> parameters) {
  // A replication connection has only the simple protocol.
  const int is_sent =
      parameters.empty()
          ? PQsendQuery(connection_.get(), sql.c_str())
          : PQsendQueryParams(connection_.get(), sql.c_str(), static_cast<int>(parameters.size()),
                              nullptr, parameters.data(), nullptr, nullptr, 0);
  if (is_sent != 1) return MakeConnectionError();
  return ReadResults();
}

Status BlockingClient::CopyIn(const std::string& sql, std::string_view data) {
  constexpr size_t kMessageSizeBytes = 256 << 10;
  RETURN_IF_ERROR(Execute(sql).status());
  // After the server's error, libpq refuses further data, and the results have the cause.
  bool is_accepted = true;
  for (size_t offset = 0; is_accepted && offset < data.size(); offset += kMessageSizeBytes) {
    is_accepted = WriteCopyData(data.substr(offset, kMessageSizeBytes)).ok();
  }
  is_accepted = is_accepted && PQputCopyEnd(connection_.get(), nullptr) == 1;
  RETURN_IF_ERROR(ReadResults().status());
  return is_accepted ? Status() : MakeConnectionError();
}

Status BlockingClient::WriteCopyData(std::string_view data) {
  if (PQputCopyData(connection_.get(), data.data(), static_cast<int>(data.size())) != 1) {
    return MakeConnectionError();
  }
  return FinishSending();
}

Result<std::optional<std::string>> BlockingClient::ReadCopyData(int timeout_ms) {
  // libpq reserves a whole message once it has the header, so this refuses a large one early.
  MemoryAccount account;
  account.Attach();
  char* buffer = nullptr;
  int size = PQgetCopyData(connection_.get(), &buffer, /*async=*/1);
  if (size == 0 && account.Admit()) {
    RETURN_IF_ERROR(Transfer(timeout_ms));
    size = PQgetCopyData(connection_.get(), &buffer, /*async=*/1);
  }
  const std::unique_ptr<char, decltype(&PQfreemem)> owner(buffer, PQfreemem);
  if (!account.Admit()) return account.failure();
  account.Detach();
  if (size >= kMinCheckedMessageBytes)
    RETURN_IF_ERROR(CheckProcessMemory(kMessageCopyCount * size));
  if (size >= 0) return std::optional(size == 0 ? std::string() : std::string(buffer, size));
  if (size != -1) return MakeConnectionError();
  RETURN_IF_ERROR(ReadResults().status());
  return std::optional<std::string>();
}

}  // namespace kintsugi::subscription
