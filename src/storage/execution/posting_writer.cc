#include "storage/execution/posting_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "common/check.h"
#include "storage/execution/sqlite_connection.h"
#include "types/row.h"
#include "types/search_tokens.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

using types::ValueView;

constexpr size_t kFirstTokenArgument = 3;
constexpr size_t kMaxBlobHeaderBytes = 5;  // In the row codec.
// The postings of this many bytes of noted rows are sorted together.
constexpr size_t kBatchBytes = 1 << 20;
// A batch with more postings, which takes a large value, is written in several slices.
constexpr size_t kMaxSlicePostingCount = 1 << 18;

struct Posting {
  bool operator==(const Posting&) const = default;

  int64_t token = 0;
  std::string_view row_key;
};

// Writes the postings of one batch of noted rows in the order of the table. It adds only postings
// of present rows and removes only others, so the result does not depend on where a slice ends.
class PostingBatch {
 public:
  PostingBatch(SqliteConnection& connection, std::string table_name,
               absl::FunctionRef<bool()> must_stop)
      : connection_(connection), table_name_(std::move(table_name)), must_stop_(must_stop) {}

  int ReadRows(std::string_view noted_rows, const std::string& lookup_sql, size_t key_count) {
    StatementCache::Lease lookup;
    int code = Acquire(lookup_sql, &lookup);
    for (types::RowReader reader(noted_rows); code == SQLITE_OK && !reader.at_end();) {
      ValueView fields[2];
      KINTSUGI_CHECK(reader.ReadRow(fields));
      code = must_stop_() ? SQLITE_ERROR
                          : CompareRow(lookup.get(), static_cast<int>(key_count), fields[0].bytes(),
                                       fields[1].bytes());
    }
    return code;
  }

  int Write() {
    const int code =
        Run(fmt::format("DELETE FROM {} WHERE token = ?1 AND row_key = ?2", table_name_), removed_);
    return code != SQLITE_OK
               ? code
               : Run(fmt::format("INSERT OR IGNORE INTO {} VALUES (?1, ?2)", table_name_), added_);
  }

 private:
  int Acquire(const std::string& sql, StatementCache::Lease* lease) {
    return connection_.statement_cache().Acquire(connection_.handle(), sql, lease);
  }

  int AddPosting(Posting posting, std::vector<Posting>& postings) {
    postings.push_back(posting);
    return postings.size() < kMaxSlicePostingCount ? SQLITE_OK : Write();
  }

  int CompareRow(sqlite3_stmt* lookup, int key_count, std::string_view noted_tokens,
                 std::string_view noted_key) {
    types::RowReader key_reader(noted_key);
    int parameter_number = 0;
    for (ValueView value; key_reader.ReadValue(&value);) {
      if (const int code = types::BindValue(lookup, ++parameter_number, value); code != SQLITE_OK)
        return code;
    }
    const int code = sqlite3_step(lookup);
    if (code != SQLITE_ROW && code != SQLITE_DONE) return code;
    std::vector<int64_t> tokens;
    std::string key;
    for (int column = 0; code == SQLITE_ROW && column < sqlite3_column_count(lookup); ++column) {
      const ValueView value = types::GetColumnValue(lookup, column);
      if (column < key_count) {
        tokens.reserve(tokens.size() + value.bytes().size() / sizeof(int64_t));
        types::DecodeTokens(value.bytes(), &tokens);
      } else {
        types::AppendValue(value, &key);
      }
    }
    sqlite3_reset(lookup);
    // An equal key may have other bytes, as 1.0 and 1.00 do.
    const bool has_same_key = key == noted_key;
    const std::string_view present_key =
        has_same_key ? noted_key : std::string_view(other_keys_.emplace_back(std::move(key)));
    std::ranges::sort(tokens);
    std::vector<int64_t> old_tokens;
    for (size_t offset = 0; offset < noted_tokens.size(); offset += kBatchBytes) {
      old_tokens.clear();
      types::DecodeTokens(noted_tokens.substr(offset, kBatchBytes), &old_tokens);
      for (const int64_t token : old_tokens) {
        if (has_same_key && std::ranges::binary_search(tokens, token)) continue;
        if (const int result = AddPosting({token, noted_key}, removed_); result != SQLITE_OK)
          return result;
      }
    }
    for (const int64_t token : tokens) {
      if (const int result = AddPosting({token, present_key}, added_); result != SQLITE_OK)
        return result;
    }
    return SQLITE_OK;
  }

  int Run(const std::string& sql, std::vector<Posting>& postings) {
    if (postings.empty()) return SQLITE_OK;
    std::ranges::sort(postings, {},
                      [](const Posting& entry) { return std::pair(entry.token, entry.row_key); });
    postings.erase(std::unique(postings.begin(), postings.end()), postings.end());
    StatementCache::Lease statement;
    if (const int code = Acquire(sql, &statement); code != SQLITE_OK) return code;
    for (const Posting& posting : postings) {
      if (must_stop_()) return SQLITE_ERROR;
      sqlite3_reset(statement.get());
      int code = sqlite3_bind_int64(statement.get(), 1, posting.token);
      if (code == SQLITE_OK)
        code = types::BindValue(statement.get(), 2, ValueView::Blob(posting.row_key));
      if (code == SQLITE_OK) code = sqlite3_step(statement.get());
      if (code != SQLITE_DONE) return code;
    }
    postings.clear();
    return SQLITE_OK;
  }

  SqliteConnection& connection_;
  const std::string table_name_;
  const absl::FunctionRef<bool()> must_stop_;
  std::vector<Posting> removed_;
  std::vector<Posting> added_;
  std::list<std::string> other_keys_;
};

}  // namespace

std::string RenderCreatePostingTable(std::string_view index_name) {
  return fmt::format(
      "CREATE TABLE {} (token INTEGER, row_key BLOB, PRIMARY KEY (token, row_key)) WITHOUT ROWID",
      GetPostingTableName(index_name));
}

Status PostingWriter::NoteRow(std::span<sqlite3_value*> arguments) {
  const size_t key_count =
      arguments.size() > kFirstTokenArgument ? sqlite3_value_int(arguments[2]) : 0;
  if (key_count == 0 || key_count >= arguments.size() - kFirstTokenArgument) {
    return MakeError(sqlstate::kInternalError,
                     "kintsugi_note_postings has {} arguments for {} keys", arguments.size(),
                     key_count);
  }
  std::string tokens;
  for (sqlite3_value* blob : arguments.subspan(kFirstTokenArgument, key_count))
    tokens += types::GetValue(blob).bytes();
  if (tokens.empty()) return {};
  std::string row_key;
  for (sqlite3_value* value : arguments.subspan(kFirstTokenArgument + key_count))
    types::AppendValue(types::GetValue(value), &row_key);

  NotedRows& rows = indexes_[std::string(types::GetValue(arguments[0]).bytes())];
  if (std::exchange(rows.key_count, key_count) == 0)
    rows.lookup_sql = types::GetValue(arguments[1]).bytes();
  // Appending `row_key` must not double a large buffer.
  rows.recent.reserve(rows.recent.size() + tokens.size() + row_key.size() +
                      2 * kMaxBlobHeaderBytes);
  types::AppendValue(ValueView::Blob(tokens), &rows.recent);
  types::AppendValue(ValueView::Blob(row_key), &rows.recent);
  if (rows.recent.size() < kBatchBytes || connection_.vfs().writer() == nullptr) return {};
  if (!rows.spilled) rows.spilled.emplace(connection_.vfs().shared_pool());
  rows.spilled_sizes.push_back(rows.recent.size());
  return rows.spilled->Append(std::exchange(rows.recent, {}));
}

int PostingWriter::Flush(absl::FunctionRef<bool()> must_stop) {
  for (const auto& [index_name, rows] : std::exchange(indexes_, {})) {
    uint64_t offset = 0;
    for (size_t i = 0; i <= rows.spilled_sizes.size(); ++i) {
      std::string spilled;
      if (i < rows.spilled_sizes.size() && rows.spilled) {
        connection_.context().error = rows.spilled->Read(offset, rows.spilled_sizes[i], &spilled);
        if (!connection_.context().error.ok()) return SQLITE_ERROR;
        offset += spilled.size();
      }
      PostingBatch batch(connection_, GetPostingTableName(index_name), must_stop);
      int code =
          batch.ReadRows(spilled.empty() ? rows.recent : spilled, rows.lookup_sql, rows.key_count);
      if (code == SQLITE_OK) code = batch.Write();
      if (code != SQLITE_OK) return code;
    }
  }
  return SQLITE_OK;
}

}  // namespace kintsugi::storage
