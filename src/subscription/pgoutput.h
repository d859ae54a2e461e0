#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "types/type.h"

// PostgreSQL's streaming replication protocol, with version 1 of pgoutput's messages in text.
namespace kintsugi::subscription {

using Lsn = uint64_t;

// "16/B374D848".
std::string FormatLsn(Lsn lsn);
Result<Lsn> ParseLsn(std::string_view text);

// A primary key or replica identity in the source's catalog.
struct SourceKey {
  std::vector<std::string> sent_column_names;  // In the table's order.
  std::string generated_column_name;           // pgoutput omits it. Empty if the key has none.
};
// By the names of the schema and the table.
using SourceKeyMap = std::map<std::pair<std::string, std::string>, std::vector<SourceKey>>;

struct SourceTable {
  std::string schema_name;
  std::string name;
  std::vector<std::string> column_names;
  std::vector<types::Type> column_types;  // Only a stream has them.
  std::vector<size_t> identity_indexes;
  bool has_full_identity = false;
  // With `has_full_identity`: the whole primary key when the stream began, or none.
  std::vector<size_t> primary_key_indexes;
  // Whether `identity_indexes` were a whole key of the source's catalog when the stream began.
  bool has_unique_identity = false;
  // Not empty if they were a key only together with this generated column.
  std::string omitted_identity_name;
};
using SourceTablePtr = std::shared_ptr<const SourceTable>;

struct Field {
  bool operator==(const Field&) const = default;

  // The source omits a large value that an UPDATE has not changed.
  enum class Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't' };
  Kind kind = Kind::kNull;
  std::string text;
};
using Tuple = std::vector<Field>;

struct Change {
  enum class Kind : char { kInsert = 'I', kUpdate = 'U', kDelete = 'D', kTruncate = 'T' };
  Kind kind = Kind::kInsert;
  std::vector<SourceTablePtr> tables;  // Only a TRUNCATE has several.
  Tuple old_row;  // Has at least the identity. An UPDATE that keeps its identity may have none.
  Tuple new_row;
  bool restarts_identity = false;
};

// The state that a stream's messages have built.
class StreamDecoder {
 public:
  explicit StreamDecoder(SourceKeyMap keys = {}) : keys_(std::move(keys)) {}

  // Appends the change of `message`, a CopyData payload, if it has one.
  Status Decode(std::string_view message, std::vector<Change>* changes);

  bool is_in_transaction() const { return is_in_transaction_; }
  // No transaction that ends at or before it is still to come.
  Lsn complete_lsn() const { return complete_lsn_; }
  Lsn source_lsn() const { return source_lsn_; }
  // Unix times on the source's clock.
  int64_t send_time_us() const { return send_time_us_; }
  int64_t commit_time_us() const { return commit_time_us_; }

 private:
  class Reader;

  Status DecodeRecord(Reader& reader, std::vector<Change>* changes);
  Status DecodeRowChange(Change::Kind kind, Reader& reader, std::vector<Change>* changes);
  void DecodeRelation(Reader& reader);
  Result<SourceTablePtr> FindTable(Reader& reader) const;

  SourceKeyMap keys_;
  std::map<uint32_t, SourceTablePtr> tables_;
  bool is_in_transaction_ = false;
  Lsn complete_lsn_ = 0;
  Lsn source_lsn_ = 0;
  int64_t send_time_us_ = 0;
  int64_t commit_time_us_ = 0;
};

// Lets the source discard its log up to `durable_lsn`, and asks for a reply.
std::string EncodeStatusUpdate(Lsn durable_lsn, int64_t unix_time_us);

}  // namespace kintsugi::subscription
