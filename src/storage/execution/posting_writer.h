#pragma once

#include <absl/functional/function_ref.h>
#include <sqlite3.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "storage/pages/pooled_buffer.h"

// An inverted index has two parts. Its posting table has a (token, row_key) for each token of each
// row, where row_key is the primary key or the rowid in the row codec. Its SQLite index is empty,
// and has the predicate
//
//   kintsugi_note_postings(index_name, lookup_sql, key_count, tokens..., primary key...)
//
// which SQLite evaluates for the old and the new version of every row whose entries may change, on
// each placement and in each replay. `lookup_sql` selects the last two lists by the primary key.
namespace kintsugi::storage {

class SqliteConnection;

inline constexpr std::string_view kPostingTablePrefix = "kintsugi_postings_";

inline std::string GetPostingTableName(std::string_view index_name) {
  return std::string(kPostingTablePrefix).append(index_name);
}
std::string RenderCreatePostingTable(std::string_view index_name);

// Updates the posting tables after one statement.
class PostingWriter {
 public:
  explicit PostingWriter(SqliteConnection& connection) : connection_(connection) {}

  // Records a call of kintsugi_note_postings.
  Status NoteRow(std::span<sqlite3_value*> arguments);
  bool has_noted_rows() const { return !indexes_.empty(); }
  // Gives each noted row the postings of its present version. No statement may be running. Returns
  // SQLite's result code, with any other error in the connection's context.
  int Flush(absl::FunctionRef<bool()> must_stop);

 private:
  struct NotedRows {
    std::string lookup_sql;
    size_t key_count = 0;
    std::string recent;  // The tokens and the row key of each, in the row codec.
    std::optional<PooledBuffer> spilled;
    std::vector<uint64_t> spilled_sizes;
  };

  SqliteConnection& connection_;
  std::map<std::string, NotedRows, std::less<>> indexes_;
};

}  // namespace kintsugi::storage
