#include "cli/client/postgres_connection.h"

#include <fmt/format.h>

#include <array>
#include <charconv>

#include "io/tls.h"
#include "pgwire/bytes.h"

namespace kintsugi::cli {
namespace {

using pgwire::AppendCString;
using pgwire::AppendInt16;
using pgwire::AppendInt32;
using pgwire::ByteReader;

constexpr int32_t kProtocolVersion = 3 << 16;
constexpr int32_t kTlsRequestCode = 80877103;
constexpr size_t kHeaderSizeBytes = 5;
constexpr size_t kCopyChunkSizeBytes = size_t{64} << 10;

enum AuthenticationRequest { kOk = 0, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };

// Appends a message whose body `append_body` writes. Start-up messages have type 0.
template <typename AppendBody>
void AppendMessage(char type, std::string& output, AppendBody append_body) {
  if (type != 0) output.push_back(type);
  const size_t offset = output.size();
  AppendInt32(0, output);
  append_body();
  pgwire::StoreInt32(output.size() - offset, output.data() + offset);
}

Status ParseErrorResponse(std::string_view body) {
  Error error;
  ByteReader reader(body);
  while (const char field = reader.ReadByte()) {
    const std::string_view value = reader.ReadCString();
    if (field == 'C') error.sqlstate = value;
    if (field == 'M') error.message = value;
    if (field == 'D') error.detail = value;
  }
  return error;
}

Status MakeProtocolError(std::string_view problem) {
  return MakeError(sqlstate::kProtocolViolation, "the server sent {}", problem);
}

}  // namespace

std::string_view Response::GetText(size_t row, size_t column) const {
  const size_t index = row * column_count_ + column;
  if (column >= column_count_ || index >= cell_ends_.size()) return {};
  const size_t begin = index == 0 ? 0 : cell_ends_[index - 1];
  return std::string_view(text_).substr(begin, cell_ends_[index] - begin);
}

int64_t Response::GetInteger(size_t row, size_t column) const {
  const std::string_view text = GetText(row, column);
  int64_t value = -1;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

void Response::AddRow(std::span<const std::string_view> cells) {
  column_count_ = cells.size();
  for (std::string_view cell : cells) cell_ends_.push_back(text_.append(cell).size());
}

void Response::Clear() {
  status = {};
  command_tag.clear();
  text_.clear();
  cell_ends_.clear();
}

PostgresConnection::PostgresConnection(EventLoop& loop, DatabaseUrl url)
    : loop_(loop), url_(std::move(url)), connection_(loop.Connect(url_.address)) {
  connection_->Start({.on_data = [this](std::string_view input) { return ConsumeInput(input); },
                      .on_close = [this](Status reason) { Close(reason); }});
  if (!url_.requests_tls) {
    SendStartup();
    return;
  }
  std::string& output = connection_->GetOutputBuffer();
  AppendMessage(0, output, [&] { AppendInt32(kTlsRequestCode, output); });
  is_awaiting_tls_reply_ = true;
}

void PostgresConnection::SendStartup() {
  std::string& output = connection_->GetOutputBuffer();
  AppendMessage(0, output, [&] {
    AppendInt32(kProtocolVersion, output);
    for (const char* text : {"user", url_.user.c_str(), "database", url_.database.c_str(), ""}) {
      AppendCString(text, output);
    }
  });
}

std::string& PostgresConnection::GetOutputBuffer() {
  KINTSUGI_CHECK(!is_closed());
  return is_ready_ ? connection_->GetOutputBuffer() : queued_output_;
}

void PostgresConnection::Query(std::string_view sql, Handler handler) {
  std::string& output = GetOutputBuffer();
  AppendMessage('Q', output, [&] { AppendCString(sql, output); });
  handlers_.push_back(std::move(handler));
}

void PostgresConnection::Copy(std::string_view sql, std::string_view data, Handler handler) {
  Query(sql, std::move(handler));
  std::string& output = GetOutputBuffer();
  for (size_t offset = 0; offset < data.size(); offset += kCopyChunkSizeBytes) {
    AppendMessage('d', output, [&] { output.append(data.substr(offset, kCopyChunkSizeBytes)); });
  }
  AppendMessage('c', output, [] {});
}

void PostgresConnection::Prepare(std::string_view name, std::string_view sql, Handler handler) {
  std::string& output = GetOutputBuffer();
  AppendMessage('P', output, [&] {
    AppendCString(name, output);
    AppendCString(sql, output);
    AppendInt16(0, output);
  });
  AppendMessage('S', output, [] {});
  handlers_.push_back(std::move(handler));
}

void PostgresConnection::Execute(std::string_view name, std::span<const int64_t> parameters,
                                 Handler handler) {
  std::string& output = GetOutputBuffer();
  AppendMessage('B', output, [&] {
    AppendCString("", output);
    AppendCString(name, output);
    AppendInt16(0, output);
    AppendInt16(parameters.size(), output);
    for (const int64_t parameter : parameters) {
      const fmt::format_int text(parameter);
      AppendInt32(text.size(), output);
      output.append(text.data(), text.size());
    }
    AppendInt16(0, output);
  });
  AppendMessage('E', output, [&] {
    AppendCString("", output);
    AppendInt32(0, output);
  });
  AppendMessage('S', output, [] {});
  handlers_.push_back(std::move(handler));
}

void PostgresConnection::Close(const Status& reason) {
  connection_.reset();
  const Status cause = response_.status.ok() ? reason : response_.status;
  const Status status =
      is_ready_ ? MakeError(sqlstate::kOutcomeUnknown, "connection lost: {}", cause.error().message)
                : cause;
  while (!handlers_.empty()) {
    Handler handler = std::move(handlers_.front());
    handlers_.pop_front();
    response_.Clear();
    response_.status = status;
    handler(response_);
  }
}

size_t PostgresConnection::ConsumeInput(std::string_view input) {
  if (std::exchange(is_awaiting_tls_reply_, false)) {
    if (Status status = HandleTlsReply(input[0]); !status.ok()) Close(status);
    return 1;
  }
  size_t offset = 0;
  while (!is_closed() && input.size() - offset >= kHeaderSizeBytes) {
    const int32_t length = pgwire::LoadInt32(input.data() + offset + 1);
    if (length < 4) {
      Close(MakeProtocolError("an invalid message length"));
      break;
    }
    if (input.size() - offset - 1 < static_cast<size_t>(length)) break;
    Status status =
        HandleMessage(input[offset], input.substr(offset + kHeaderSizeBytes, length - 4));
    if (!status.ok()) Close(status);
    offset += size_t{1} + length;
  }
  return offset;
}

Status PostgresConnection::HandleTlsReply(char reply) {
  if (reply == 'S') {
    ASSIGN_OR_RETURN(tls_context_, TlsContext::Load("", "", url_.tls_ca_file, url_.tls_host));
    connection_->StartTls(tls_context_, TlsRole::kClient);
  } else if (reply != 'N' || url_.requires_tls) {
    return MakeProtocolError("a refusal to use TLS");
  }
  SendStartup();
  return {};
}

Status PostgresConnection::HandleMessage(char type, std::string_view body) {
  switch (type) {
    case 'D':
      return HandleDataRow(body);
    case 'C':
      response_.command_tag = ByteReader(body).ReadCString();
      return {};
    case 'Z':
      return HandleReadyForQuery();
    case 'E':
      response_.status = ParseErrorResponse(body);
      return {};
    case 'R':
      return HandleAuthentication(body);
    default:
      return {};
  }
}

Status PostgresConnection::HandleAuthentication(std::string_view body) {
  ByteReader reader(body);
  const int32_t request = reader.ReadInt32();
  std::string& output = connection_->GetOutputBuffer();
  if (request == kOk) return {};
  if (request == kSasl) {
    std::array<char, 18> random_bytes{};
    loop_.FillSecureRandom(random_bytes);
    scram_.emplace(url_.password, std::string_view(random_bytes.data(), random_bytes.size()));
    const std::string message = scram_->GetFirstMessage();
    AppendMessage('p', output, [&] {
      AppendCString("SCRAM-SHA-256", output);
      AppendInt32(message.size(), output);
      output.append(message);
    });
    return {};
  }
  if (request == kSaslContinue && scram_) {
    ASSIGN_OR_RETURN(const std::string message, scram_->HandleServerFirst(reader.remaining()));
    AppendMessage('p', output, [&] { output.append(message); });
    return {};
  }
  if (request == kSaslFinal && scram_) return scram_->HandleServerFinal(reader.remaining());
  return MakeError(sqlstate::kInvalidAuthorization,
                   "unsupported authentication request {}: expected SCRAM-SHA-256 or trust",
                   request);
}

Status PostgresConnection::HandleDataRow(std::string_view body) {
  ByteReader reader(body);
  cells_.resize(reader.ReadUint16());
  for (std::string_view& cell : cells_) cell = reader.ReadBytes(std::max(reader.ReadInt32(), 0));
  if (!reader.is_complete()) return MakeProtocolError("a malformed DataRow");
  response_.AddRow(cells_);
  return {};
}

Status PostgresConnection::HandleReadyForQuery() {
  if (!std::exchange(is_ready_, true)) {
    connection_->Write(std::exchange(queued_output_, {}));
    return {};
  }
  if (handlers_.empty()) return MakeProtocolError("an unexpected ReadyForQuery");
  Handler handler = std::move(handlers_.front());
  handlers_.pop_front();
  handler(response_);
  response_.Clear();
  return {};
}

}  // namespace kintsugi::cli
