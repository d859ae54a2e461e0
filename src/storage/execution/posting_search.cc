#include "storage/execution/posting_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "storage/execution/posting_writer.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/execution/statement_run.h"
#include "storage/execution/virtual_table.h"
#include "types/row.h"
#include "types/search_tokens.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

using types::TokenQuery;
using types::ValueView;

constexpr int kKeyColumnCount = 32;
constexpr int kArgumentCount = 3;
constexpr size_t kMinFetchCount = 2;
constexpr size_t kMaxFetchCount = 256;

// Reads the postings of one token at a time.
struct PostingReader {
  // Appends the first `count` row keys from `first_key` on. After a failure it appends nothing.
  void Fetch(int64_t token, const std::string& first_key, size_t count,
             std::deque<std::string>* keys) {
    if (code == SQLITE_OK && connection->current_run()->MustStop()) code = SQLITE_ERROR;
    if (code == SQLITE_OK) code = sqlite3_bind_int64(statement.get(), 1, token);
    if (code == SQLITE_OK) code = types::BindValue(statement.get(), 2, ValueView::Blob(first_key));
    for (; code == SQLITE_OK && count > 0; --count) {
      const int step_code = sqlite3_step(statement.get());
      if (step_code == SQLITE_DONE) break;
      if (step_code != SQLITE_ROW) code = step_code;
      if (step_code == SQLITE_ROW)
        keys->emplace_back(types::GetColumnValue(statement.get(), 0).bytes());
    }
    sqlite3_reset(statement.get());
  }

  SqliteConnection* connection = nullptr;
  StatementCache::Lease statement;
  int code = SQLITE_OK;
};

// The sorted row keys that match a query.
class KeyStream {
 public:
  explicit KeyStream(const TokenQuery& query)
      : kind_(query.kind),
        token_(query.token),
        operands_(query.operands.begin(), query.operands.end()) {}

  // Returns the first key from `target` on, or null. `target` may never decrease.
  const std::string* Seek(const std::string& target, PostingReader& reader) {
    if (kind_ == TokenQuery::Kind::kToken) return SeekToken(target, reader);
    if (is_exhausted_) return nullptr;
    if (!key_.empty() && key_ >= target) return &key_;
    const std::string* key =
        kind_ == TokenQuery::Kind::kAnd ? SeekAll(target, reader) : SeekAny(target, reader);
    is_exhausted_ = key == nullptr;
    return key;
  }

 private:
  const std::string* SeekToken(const std::string& target, PostingReader& reader) {
    while (!keys_.empty() && keys_.front() < target) keys_.pop_front();
    if (keys_.empty() && !is_exhausted_) {
      // A stream whose keys are mostly skipped fetches few at a time.
      const size_t count =
          std::clamp(2 * std::exchange(seek_count_, 0), kMinFetchCount, kMaxFetchCount);
      reader.Fetch(token_, target, count, &keys_);
      is_exhausted_ = keys_.size() < count;
    }
    if (keys_.empty()) return nullptr;
    if (key_ != keys_.front()) ++seek_count_;
    return &(key_ = keys_.front());
  }

  const std::string* SeekAll(const std::string& target, PostingReader& reader) {
    key_ = target;
    for (size_t i = 0, match_count = 0; match_count < operands_.size();
         i = (i + 1) % operands_.size()) {
      const std::string* key = operands_[i].Seek(key_, reader);
      if (key == nullptr) return nullptr;
      match_count = *key == key_ ? match_count + 1 : 1;
      key_ = *key;
    }
    return &key_;
  }

  const std::string* SeekAny(const std::string& target, PostingReader& reader) {
    const std::string* first = nullptr;
    for (KeyStream& operand : operands_) {
      const std::string* key = operand.Seek(target, reader);
      if (key != nullptr && (first == nullptr || *key < *first)) first = key;
    }
    return first == nullptr ? nullptr : &(key_ = *first);
  }

  TokenQuery::Kind kind_;
  int64_t token_;
  std::vector<KeyStream> operands_;
  std::string key_;  // The last result.
  std::deque<std::string> keys_;
  size_t seek_count_ = 0;  // The distinct results since the last fetch.
  bool is_exhausted_ = false;
};

struct SearchTable : sqlite3_vtab {
  SqliteConnection* connection = nullptr;
};

// The methods return SQLite's result code.
struct SearchCursor : sqlite3_vtab_cursor {
  int Start(sqlite3_value** arguments) {
    SqliteConnection& connection = *static_cast<SearchTable*>(pVtab)->connection;
    reader.statement.Release();
    reader.connection = &connection;
    stream.reset();
    row_key.clear();
    is_at_end = true;
    const ValueView encoded_query = types::GetValue(arguments[2]);
    if (encoded_query.is_null()) return SQLITE_OK;
    const std::optional<TokenQuery> query = TokenQuery::Decode(encoded_query.bytes());
    if (!query) return SQLITE_ERROR;
    const std::string table_name = GetPostingTableName(types::GetValue(arguments[0]).bytes());
    const int table_code =
        sqlite3_table_column_metadata(connection.handle(), "main", table_name.c_str(), nullptr,
                                      nullptr, nullptr, nullptr, nullptr, nullptr);
    if (table_code != SQLITE_OK && table_code != SQLITE_ERROR) return table_code;
    std::string sql(types::GetValue(arguments[1]).bytes());
    if (table_code == SQLITE_OK && !query->MatchesAll()) {
      stream.emplace(*query);
      sql = fmt::format(
          "SELECT row_key FROM {} WHERE token = ?1 AND row_key >= ?2 ORDER BY row_key", table_name);
    }
    reader.code = connection.statement_cache().Acquire(connection.handle(), sql, &reader.statement);
    return reader.code == SQLITE_OK ? Advance() : reader.code;
  }

  int Advance() {
    if (stream) {
      const std::string* key = stream->Seek(row_key + '\0', reader);
      is_at_end = key == nullptr;
      if (key != nullptr) row_key = *key;
      return reader.code;
    }
    if (reader.connection->current_run()->MustStop()) return SQLITE_ERROR;
    const int code = sqlite3_step(reader.statement.get());
    is_at_end = code != SQLITE_ROW;
    return code == SQLITE_ROW || code == SQLITE_DONE ? SQLITE_OK : code;
  }

  int GetColumn(sqlite3_context* call, int column) const {
    ValueView value;
    if (!stream) {
      value = types::GetColumnValue(reader.statement.get(), column);
    } else if (types::RowReader values(row_key);
               !values.SkipValues(column) || !values.ReadValue(&value)) {
      return SQLITE_CORRUPT;
    }
    types::SetResult(call, value);
    return SQLITE_OK;
  }

  PostingReader reader;
  std::optional<KeyStream> stream;  // Without it, the reader's statement scans the table.
  std::string row_key;
  bool is_at_end = true;
};

SearchCursor& GetCursor(sqlite3_vtab_cursor* cursor) { return *static_cast<SearchCursor*>(cursor); }

int ConnectTable(sqlite3* handle, void* connection, int, const char* const*, sqlite3_vtab** output,
                 char**) {
  std::string declaration = "CREATE TABLE x(";
  for (int column = 1; column <= kKeyColumnCount; ++column)
    declaration += fmt::format("c{},", column);
  declaration += "index_name HIDDEN,scan_sql HIDDEN,query HIDDEN)";
  if (const int code = sqlite3_declare_vtab(handle, declaration.c_str()); code != SQLITE_OK)
    return code;
  sqlite3_vtab_config(handle, SQLITE_VTAB_INNOCUOUS);
  *output = new SearchTable{{}, static_cast<SqliteConnection*>(connection)};
  return SQLITE_OK;
}

int ChoosePlan(sqlite3_vtab* /*table*/, sqlite3_index_info* info) {
  int argument_count = 0;
  for (int i = 0; i < info->nConstraint; ++i) {
    const auto& constraint = info->aConstraint[i];
    if (constraint.usable == 0 || constraint.iColumn < kKeyColumnCount) continue;
    info->aConstraintUsage[i] = {.argvIndex = constraint.iColumn - kKeyColumnCount + 1, .omit = 1};
    ++argument_count;
  }
  info->estimatedRows = 1;
  info->estimatedCost = 1;
  return argument_count == kArgumentCount ? SQLITE_OK : SQLITE_CONSTRAINT;
}

constexpr sqlite3_module kModule = {
    .xConnect = ConnectTable,
    .xBestIndex = ChoosePlan,
    .xDisconnect = DisconnectTable<SearchTable>,
    .xOpen = OpenCursor<SearchCursor>,
    .xClose = CloseCursor<SearchCursor>,
    .xFilter = [](sqlite3_vtab_cursor* cursor, int, const char*, int,
                  sqlite3_value** arguments) { return GetCursor(cursor).Start(arguments); },
    .xNext = [](sqlite3_vtab_cursor* cursor) { return GetCursor(cursor).Advance(); },
    .xEof = [](sqlite3_vtab_cursor* cursor) { return GetCursor(cursor).is_at_end ? 1 : 0; },
    .xColumn = [](sqlite3_vtab_cursor* cursor, sqlite3_context* call,
                  int column) { return GetCursor(cursor).GetColumn(call, column); },
    .xRowid = [](sqlite3_vtab_cursor*, sqlite3_int64*) { return SQLITE_ERROR; },
};

}  // namespace

int InstallSearchModule(SqliteConnection* connection) {
  return sqlite3_create_module(connection->handle(), "kintsugi_search", &kModule, connection);
}

}  // namespace kintsugi::storage
