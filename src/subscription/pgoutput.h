#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

// PostgreSQL's streaming replication protocol, with version 1 of pgoutput's messages in text.
namespace kintsugi::subscription {

using Lsn = uint64_t;

// "16/B374D848".
std::string FormatLsn(Lsn lsn);
Result<Lsn> ParseLsn(std::string_view text);

struct SourceTable {
  std::string schema_name;
  std::string name;
  std::vector<std::string> column_names;
  std::vector<size_t> identity_indexes;
  bool has_full_identity = false;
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
