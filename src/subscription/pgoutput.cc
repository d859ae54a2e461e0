#include "subscription/pgoutput.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace kintsugi::subscription {
namespace {

constexpr uint64_t kPostgresEpochUs = 946'684'800'000'000;

Status MakeMalformedError() {
  return MakeError(sqlstate::kProtocolViolation, "the source sent a malformed pgoutput message");
}

void AppendUint64(uint64_t value, std::string* output) {
  for (int shift = 56; shift >= 0; shift -= 8) output->push_back(static_cast<char>(value >> shift));
}

// Returns none unless `table` has all columns of `key`.
std::vector<size_t> ListKeyIndexes(const SourceKey& key, const SourceTable& table) {
  if (!key.generated_column_name.empty()) return {};
  std::vector<size_t> indexes;
  for (const std::string& name : key.sent_column_names) {
    const auto column = std::ranges::find(table.column_names, name);
    if (column == table.column_names.end()) return {};
    indexes.push_back(column - table.column_names.begin());
  }
  return indexes;
}

void MatchIdentity(const SourceKeyMap& keys, SourceTable* table) {
  const auto entry = keys.find({table->schema_name, table->name});
  if (entry == keys.end()) return;
  if (table->has_full_identity) {
    table->primary_key_indexes = ListKeyIndexes(entry->second.front(), *table);
    return;
  }
  std::vector<std::string> names;
  names.reserve(table->identity_indexes.size());
  for (const size_t index : table->identity_indexes) names.push_back(table->column_names[index]);
  for (const SourceKey& key : entry->second) {
    if (key.sent_column_names != names || table->has_unique_identity) continue;
    table->omitted_identity_name = key.generated_column_name;
    table->has_unique_identity = key.generated_column_name.empty();
  }
}

}  // namespace

// A read past the end returns zeros, and clears is_valid().
class StreamDecoder::Reader {
 public:
  explicit Reader(std::string_view input) : input_(input) {}

  bool is_valid() const { return is_valid_; }

  std::string_view ReadBytes(size_t size) {
    is_valid_ &= size <= input_.size();
    const std::string_view bytes = input_.substr(0, is_valid_ ? size : 0);
    input_.remove_prefix(bytes.size());
    return bytes;
  }

  uint64_t ReadInteger(size_t size_bytes) {
    uint64_t value = 0;
    for (const char byte : ReadBytes(size_bytes)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }

  char ReadTag() { return static_cast<char>(ReadInteger(1)); }
  int64_t ReadUnixTimeUs() { return static_cast<int64_t>(ReadInteger(8) + kPostgresEpochUs); }

  std::string ReadString() {
    std::string text(ReadBytes(input_.find('\0')));
    ReadBytes(1);
    return text;
  }

  Tuple ReadTuple(const SourceTable& table) {
    is_valid_ &= ReadInteger(2) == table.column_names.size();
    Tuple tuple(table.column_names.size());
    for (Field& field : tuple) {
      const char tag = ReadTag();
      is_valid_ &= tag == 'n' || tag == 'u' || tag == 't';
      if (!is_valid_) break;
      field.kind = static_cast<Field::Kind>(tag);
      if (field.kind == Field::Kind::kText) field.text = ReadBytes(ReadInteger(4));
    }
    return tuple;
  }

 private:
  std::string_view input_;
  bool is_valid_ = true;
};

std::string FormatLsn(Lsn lsn) { return fmt::format("{:X}/{:X}", lsn >> 32, lsn & UINT32_MAX); }

Result<Lsn> ParseLsn(std::string_view text) {
  const size_t separator = text.find('/');
  uint32_t high = 0;
  uint32_t low = 0;
  if (separator == std::string_view::npos ||
      !absl::SimpleHexAtoi(std::string(text.substr(0, separator)), &high) ||
      !absl::SimpleHexAtoi(std::string(text.substr(separator + 1)), &low)) {
    return MakeError(sqlstate::kProtocolViolation, "invalid log position \"{}\"", text);
  }
  return Lsn{high} << 32 | low;
}

Status StreamDecoder::Decode(std::string_view message, std::vector<Change>* changes) {
  Reader reader(message);
  const char tag = reader.ReadTag();
  if (tag != 'k' && tag != 'w') return MakeMalformedError();
  if (tag == 'w') reader.ReadInteger(8);
  const Lsn lsn = reader.ReadInteger(8);
  source_lsn_ = std::max(source_lsn_, lsn);
  send_time_us_ = reader.ReadUnixTimeUs();
  if (tag == 'w') RETURN_IF_ERROR(DecodeRecord(reader, changes));
  // A keepalive has the position up to which the source has sent every commit.
  if (tag == 'k' && !is_in_transaction_) complete_lsn_ = std::max(complete_lsn_, lsn);
  return reader.is_valid() ? Status() : MakeMalformedError();
}

Status StreamDecoder::DecodeRecord(Reader& reader, std::vector<Change>* changes) {
  switch (const char tag = reader.ReadTag()) {
    case 'B':
      is_in_transaction_ = true;
      return {};
    case 'C':
      reader.ReadBytes(1 + 8);  // The flags, and the start of the commit record.
      complete_lsn_ = std::max(complete_lsn_, reader.ReadInteger(8));
      commit_time_us_ = reader.ReadUnixTimeUs();
      is_in_transaction_ = false;
      return {};
    case 'R':
      DecodeRelation(reader);
      return {};
    case 'I':
    case 'U':
    case 'D':
      return DecodeRowChange(static_cast<Change::Kind>(tag), reader, changes);
    case 'T': {
      const uint64_t table_count = reader.ReadInteger(4);
      Change change{.kind = Change::Kind::kTruncate,
                    .restarts_identity = (reader.ReadInteger(1) & 2) != 0};
      while (change.tables.size() < table_count) {
        ASSIGN_OR_RETURN(change.tables.emplace_back(), FindTable(reader));
      }
      if (table_count > 0) changes->push_back(std::move(change));
      return {};
    }
    case 'O':  // A transaction's origin.
    case 'Y':  // A type's name. Values are parsed as those of the target's column.
      return {};
    default:
      return MakeMalformedError();
  }
}

Result<SourceTablePtr> StreamDecoder::FindTable(Reader& reader) const {
  const auto table = tables_.find(reader.ReadInteger(4));
  if (table == tables_.end() || !reader.is_valid()) return MakeMalformedError();
  return table->second;
}

Status StreamDecoder::DecodeRowChange(Change::Kind kind, Reader& reader,
                                      std::vector<Change>* changes) {
  ASSIGN_OR_RETURN(const SourceTablePtr table, FindTable(reader));
  Change change{.kind = kind, .tables = {table}};
  char tag = reader.ReadTag();
  if (tag == 'K' || tag == 'O') {
    change.old_row = reader.ReadTuple(*table);
    if (kind != Change::Kind::kDelete) tag = reader.ReadTag();
  }
  if ((tag == 'N') == (kind == Change::Kind::kDelete)) return MakeMalformedError();
  if (tag == 'N') change.new_row = reader.ReadTuple(*table);
  if (change.old_row.empty() && kind == Change::Kind::kDelete) return MakeMalformedError();
  changes->push_back(std::move(change));
  return {};
}

void StreamDecoder::DecodeRelation(Reader& reader) {
  const uint32_t id = reader.ReadInteger(4);
  auto table = std::make_shared<SourceTable>();
  table->schema_name = reader.ReadString();
  table->name = reader.ReadString();
  table->has_full_identity = reader.ReadTag() == 'f';
  const uint64_t column_count = reader.ReadInteger(2);
  for (size_t index = 0; index < column_count && reader.is_valid(); ++index) {
    if ((reader.ReadInteger(1) & 1) != 0) table->identity_indexes.push_back(index);
    table->column_names.push_back(reader.ReadString());
    types::Type& type = table->column_types.emplace_back();
    type.oid = reader.ReadInteger(4);
    type.typmod = static_cast<int32_t>(reader.ReadInteger(4));
  }
  MatchIdentity(keys_, table.get());
  tables_[id] = std::move(table);
}

std::string EncodeStatusUpdate(Lsn durable_lsn, int64_t unix_time_us) {
  std::string message = "r";
  for (int i = 0; i < 3; ++i) AppendUint64(durable_lsn, &message);  // Written, flushed and applied.
  AppendUint64(unix_time_us - kPostgresEpochUs, &message);
  return message + '\1';
}

}  // namespace kintsugi::subscription
