#include "simulator/sql_client.h"

namespace kintsugi::simulator {
namespace {

using namespace std::string_literals;

constexpr std::string_view kNotSent = "08001";
constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr uint32_t kAuthenticationSasl = 10;
constexpr uint32_t kAuthenticationSaslContinue = 11;

std::string EncodeInteger(uint32_t value, int size) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(value >> (8 * size));
  return bytes;
}

std::string_view TakeBytes(std::string_view& input, size_t size) {
  KINTSUGI_CHECK(size <= input.size());
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

uint32_t TakeInteger(std::string_view& input, int size) {
  uint32_t value = 0;
  for (const char byte : TakeBytes(input, size)) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::string TakeString(std::string_view& input) {
  std::string text(TakeBytes(input, input.find('\0')));
  input.remove_prefix(1);
  return text;
}

}  // namespace

Task<> SqlClient::Connect(std::string address, int64_t timeout_us) {
  connection_ = loop_.Connect(address);
  connection_->Start({.on_data = [this](std::string_view input) { return HandleInput(input); },
                      .on_close = [this](const Status&) { Disconnect(); }});
  const std::string body =
      EncodeInteger(kProtocolVersion, 4) + "user\0kintsugi\0database\0kintsugi\0\0"s;
  connection_->Write(EncodeInteger(body.size() + 4, 4) + body);
  const QueryResult result = co_await AwaitResult(timeout_us);
  if (!result.ok()) Disconnect();
}

void SqlClient::Disconnect() {
  connection_.reset();
  if (is_ready_) is_ready_->Set(false);
}

Task<QueryResult> SqlClient::Query(std::string sql, std::vector<std::string> parameters,
                                   int64_t timeout_us) {
  if (!is_connected()) {
    QueryResult result;
    result.sqlstate = kNotSent;
    co_return result;
  }
  if (parameters.empty()) {
    SendMessage('Q', sql + '\0');
  } else {
    std::string bind = "\0\0\0\0"s + EncodeInteger(parameters.size(), 2);
    for (const std::string& parameter : parameters) {
      bind += EncodeInteger(parameter.size(), 4) + parameter;
    }
    SendMessage('P', '\0' + sql + "\0\0\0"s);
    SendMessage('B', bind + "\0\0"s);
    SendMessage('E', "\0\0\0\0\0"s);
    SendMessage('S', "");
  }
  co_return co_await AwaitResult(timeout_us);
}

Task<QueryResult> SqlClient::AwaitResult(int64_t timeout_us) {
  result_ = {};
  const Future<bool> future = is_ready_.emplace(loop_).GetFuture();
  const std::optional<bool> is_ready = co_await future.WaitFor(timeout_us);
  if (!is_ready.value_or(false)) {
    Disconnect();
    result_.sqlstate = sqlstate::kOutcomeUnknown;
    result_.message = is_ready ? "connection lost" : "client timeout";
  }
  co_return std::move(result_);
}

void SqlClient::SendMessage(char type, std::string_view body) {
  connection_->Write(type + EncodeInteger(body.size() + 4, 4));
  connection_->Write(body);
}

size_t SqlClient::HandleInput(std::string_view input) {
  size_t consumed_size = 0;
  while (input.size() - consumed_size >= 5) {
    std::string_view rest = input.substr(consumed_size + 1);
    const uint32_t body_size = TakeInteger(rest, 4) - 4;
    if (rest.size() < body_size) break;
    HandleMessage(input[consumed_size], rest.substr(0, body_size));
    consumed_size += 5 + body_size;
  }
  return consumed_size;
}

void SqlClient::HandleMessage(char type, std::string_view body) {
  // An error after ReadyForQuery announces the end of the connection, and is not the query's.
  if (is_ready_->is_set()) return;
  if (type == 'R') {
    HandleAuthentication(body);
  } else if (type == 'D') {
    for (std::string& value : result_.rows.emplace_back(TakeInteger(body, 2))) {
      const uint32_t size = TakeInteger(body, 4);
      if (size != UINT32_MAX) value = TakeBytes(body, size);
    }
  } else if (type == 'C') {
    result_.command_tag = TakeString(body);
  } else if (type == 'E') {
    for (std::string field; !(field = TakeString(body)).empty();) {
      if (field[0] == 'C') result_.sqlstate = field.substr(1);
      if (field[0] == 'M') result_.message = field.substr(1);
    }
  } else if (type == 'Z') {
    is_ready_->Set(true);
  }
}

void SqlClient::HandleAuthentication(std::string_view body) {
  const uint32_t request = TakeInteger(body, 4);
  if (request == kAuthenticationSasl) {
    scram_.emplace(std::string(kAdminPassword), fmt::format("{:015x}", loop_.GetRandom() >> 4));
    const std::string message = scram_->GetFirstMessage();
    SendMessage('p', "SCRAM-SHA-256\0"s + EncodeInteger(message.size(), 4) + message);
  } else if (request == kAuthenticationSaslContinue) {
    const Result<std::string> response = scram_->HandleServerFirst(body);
    KINTSUGI_CHECK(response.ok());
    SendMessage('p', *response);
  }
}

}  // namespace kintsugi::simulator
