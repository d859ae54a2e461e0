#include "cli/client/postgres_connection.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <postgresql/libpq-fe.h>
#include <re2/re2.h>

#include <array>
#include <charconv>

namespace kintsugi::cli {
namespace {

constexpr size_t kCopyChunkSizeBytes = size_t{64} << 10;

Status ConvertErrorResult(const PGresult* result) {
  const char* code = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  const char* detail = PQresultErrorField(result, PG_DIAG_MESSAGE_DETAIL);
  return Error{.sqlstate = std::string(code != nullptr ? code : sqlstate::kOutcomeUnknown),
               .message = message != nullptr ? message : PQresultErrorMessage(result),
               .detail = detail != nullptr ? detail : ""};
}

// `text` is a std::string.
void RecordOutageWarning(void* text, const PGresult* notice) {
  const Status warning = ConvertErrorResult(notice);
  if (warning.HasCode("57P03")) *static_cast<std::string*>(text) = warning.error().message;
}

bool SendCopyData(PGconn* connection, std::string_view data) {
  for (size_t offset = 0; offset < data.size(); offset += kCopyChunkSizeBytes) {
    const std::string_view chunk = data.substr(offset, kCopyChunkSizeBytes);
    if (PQputCopyData(connection, chunk.data(), static_cast<int>(chunk.size())) != 1) return false;
  }
  return PQputCopyEnd(connection, nullptr) == 1;
}

void SetCorked(PGconn* connection, int is_corked) {
  setsockopt(PQsocket(connection), IPPROTO_TCP, TCP_CORK, &is_corked, sizeof(is_corked));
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

PostgresConnection::PostgresConnection(SystemEventLoop& loop, const DatabaseUrl& url)
    : loop_(loop), poller_(loop.poller()), close_timer_(loop) {
  std::vector<const char*> keywords, values;
  for (const auto& [keyword, value] : url) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  connection_.reset(PQconnectStartParams(keywords.data(), values.data(), /*expand_dbname=*/0),
                    [warning = outage_warning_](PGconn* connection) { PQfinish(connection); });
  KINTSUGI_CHECK(connection_ != nullptr);
  // Only the verbose text has the SQLSTATE of a refused login.
  PQsetErrorVerbosity(connection_.get(), PQERRORS_VERBOSE);
  PQsetNoticeReceiver(connection_.get(), RecordOutageWarning, outage_warning_.get());
  PQstatus(connection_.get()) == CONNECTION_BAD ? CloseLater() : WatchSocket(EPOLLOUT);
}

void PostgresConnection::WatchSocket(uint32_t events) {
  const int socket = PQsocket(connection_.get());
  if (socket < 0) {
    watched_events_ = 0;
    return poller_.DiscardEvents(this);
  }
  const uint32_t previous_events = std::exchange(watched_events_, events);
  if (events == previous_events) return;
  if (events == 0) return poller_.Remove(socket, this);
  previous_events == 0 ? poller_.Add(socket, events, this) : poller_.Modify(socket, events, this);
}

void PostgresConnection::Disconnect() {
  if (is_closed()) return;
  if (watched_events_ != 0) WatchSocket(0);
  close_timer_.Cancel();
  connection_.reset();
}

Status PostgresConnection::GetConnectionError() const {
  static const RE2 refusal_pattern(R"((?:FATAL|ERROR):  ([0-9A-Z]{5}): (.*))");
  Error error{.sqlstate = std::string(sqlstate::kConnectionFailure)};
  const std::string text(absl::StripAsciiWhitespace(PQerrorMessage(connection_.get())));
  if (!RE2::PartialMatch(text, refusal_pattern, &error.sqlstate, &error.message))
    error.message = text;
  return error;
}

// No handler runs inside the call that submits a request.
void PostgresConnection::CloseLater() {
  WatchSocket(0);
  close_timer_.Start(0, [this, reason = GetConnectionError()] { Close(reason); });
}

void PostgresConnection::Close(const Status& reason) {
  Disconnect();
  const Status cause = response_.status.ok() ? reason : response_.status;
  const Status status =
      is_ready_ ? MakeError(sqlstate::kOutcomeUnknown, "connection lost: {}", cause.error().message)
                : cause;
  while (!handlers_.empty()) {
    response_.Clear();
    response_.status = status;
    FinishRequest();
  }
}

// Deriving the SCRAM key takes 5 ms, which must not delay the loop's other connections.
void PostgresConnection::StartLoginStep() {
  WatchSocket(0);  // libpq may replace its socket.
  auto progress = std::make_shared<int>();
  loop_.RunInBackground(
      Lane::kGeneral,
      [progress, connection = connection_] { *progress = PQconnectPoll(connection.get()); },
      lifetime_.Guard([this, progress] { FinishLoginStep(*progress); }));
}

void PostgresConnection::FinishLoginStep(int progress) {
  if (is_closed()) return;
  if (progress == PGRES_POLLING_FAILED) return Close(GetConnectionError());
  if (progress == PGRES_POLLING_READING) return WatchSocket(EPOLLIN);
  if (progress != PGRES_POLLING_OK) return WatchSocket(EPOLLOUT);
  is_ready_ = true;
  FinishSending(PQsetnonblocking(connection_.get(), 1) == 0);
  for (Sender& send : std::exchange(unsent_requests_, {})) FinishSending(send());
}

void PostgresConnection::Submit(Sender send, Handler handler) {
  KINTSUGI_CHECK(!is_closed());
  handlers_.push_back(std::move(handler));
  is_ready_ ? FinishSending(send()) : unsent_requests_.push_back(std::move(send));
}

void PostgresConnection::FinishSending(bool was_accepted) {
  const int flush_result = was_accepted ? PQflush(connection_.get()) : -1;
  if (flush_result < 0 || PQstatus(connection_.get()) == CONNECTION_BAD) return CloseLater();
  WatchSocket(flush_result == 0 ? uint32_t{EPOLLIN} : EPOLLIN | EPOLLOUT);
}

void PostgresConnection::Query(std::string_view sql, Handler handler) {
  Submit(
      [this, sql = std::string(sql)] { return PQsendQuery(connection_.get(), sql.c_str()) == 1; },
      std::move(handler));
}

void PostgresConnection::Copy(std::string_view sql, std::string_view data, Handler handler) {
  copy_data_ = data;
  Query(sql, std::move(handler));
}

void PostgresConnection::Prepare(std::string_view name, std::string_view sql, Handler handler) {
  auto send = [this, name = std::string(name), sql = std::string(sql)] {
    return PQenterPipelineMode(connection_.get()) == 1 &&
           PQsendPrepare(connection_.get(), name.c_str(), sql.c_str(), 0, nullptr) == 1 &&
           PQpipelineSync(connection_.get()) == 1;
  };
  Submit(std::move(send), std::move(handler));
}

void PostgresConnection::Execute(std::string_view name, std::span<const int64_t> parameters,
                                 Handler handler) {
  KINTSUGI_CHECK(is_ready_ && !is_closed());
  absl::InlinedVector<std::array<char, sizeof("-9223372036854775808")>, 4> texts(parameters.size());
  absl::InlinedVector<const char*, 4> values;
  for (size_t index = 0; index < parameters.size(); ++index) {
    *std::to_chars(texts[index].begin(), texts[index].end() - 1, parameters[index]).ptr = '\0';
    values.push_back(texts[index].data());
  }
  handlers_.push_back(std::move(handler));
  FinishSending(PQsendQueryPrepared(connection_.get(), std::string(name).c_str(),
                                    static_cast<int>(values.size()), values.data(), nullptr,
                                    nullptr, /*resultFormat=*/0) == 1 &&
                PQpipelineSync(connection_.get()) == 1);
}

void PostgresConnection::HandleEvents(uint32_t events) {
  if (!is_ready_) return StartLoginStep();
  if ((events & EPOLLOUT) != 0) FinishSending(true);
  if (PQconsumeInput(connection_.get()) != 1) return Close(GetConnectionError());
  // libpq sends each request by itself. Those that the handlers add should share a packet.
  const bool is_batch = handlers_.size() > 1;
  if (is_batch) SetCorked(connection_.get(), 1);
  ReadResults();
  if (is_batch && !is_closed()) SetCorked(connection_.get(), 0);
}

void PostgresConnection::ReadResults() {
  while (!is_closed() && PQisBusy(connection_.get()) == 0 && !handlers_.empty()) {
    if (PQstatus(connection_.get()) == CONNECTION_BAD) return Close(GetConnectionError());
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_.get()),
                                                               PQclear);
    if (result != nullptr) {
      HandleResult(result.get());
    } else if (PQpipelineStatus(connection_.get()) == PQ_PIPELINE_OFF) {
      FinishRequest();
    }
  }
}

void PostgresConnection::HandleResult(PGresult* result) {
  switch (PQresultStatus(result)) {
    case PGRES_PIPELINE_SYNC:
      return FinishRequest();
    case PGRES_COPY_IN:
      return FinishSending(SendCopyData(connection_.get(), std::exchange(copy_data_, {})));
    case PGRES_COMMAND_OK:
    case PGRES_TUPLES_OK:
    case PGRES_EMPTY_QUERY:
      break;
    default:
      response_.status = ConvertErrorResult(result);
      return;
  }
  response_.command_tag = PQcmdStatus(result);
  cells_.resize(PQnfields(result));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; std::cmp_less(column, cells_.size()); ++column) {
      cells_[column] =
          std::string_view(PQgetvalue(result, row, column), PQgetlength(result, row, column));
    }
    response_.AddRow(cells_);
  }
}

void PostgresConnection::FinishRequest() {
  Handler handler = std::move(handlers_.front());
  handlers_.pop_front();
  handler(response_);
  response_.Clear();
}

}  // namespace kintsugi::cli
