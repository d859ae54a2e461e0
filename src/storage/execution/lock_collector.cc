#include "storage/execution/lock_collector.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/probe.h"
#include "storage/execution/row_identity.h"
#include "storage/execution/sqlite_connection.h"
#include "types/hash.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

using Columns = google::protobuf::RepeatedPtrField<rpc::LockRules::Column>;
using UniqueKey = rpc::LockRules::UniqueKey;

// Hashes the value of a key, so that equal values agree whatever the order of the columns. A
// PREPARE entry stores the results.
class ValueHasher {
 public:
  explicit ValueHasher(uint32_t index_id = 0) : hash_(index_id) {}

  void AddColumn(uint32_t column_id, types::Oid type, types::ValueView value) {
    has_null_ |= value.is_null();
    hash_ += HashStoredValue(
        column_id, types::ValueView::Integer(static_cast<int64_t>(types::HashValue(type, value))));
  }
  // Placements may differ in the row ids that SQLite chose, so those rows share one lock.
  void AddRowId(int64_t row_id) {
    AddColumn(0, types::oid::kInt8,
              types::ValueView::Integer(std::max(row_id, kFirstReplicatedRowId - 1)));
  }
  // A value with a NULL equals no other, and needs no lock.
  std::optional<uint64_t> GetHash() const {
    return has_null_ ? std::nullopt : std::optional(hash_);
  }

 private:
  uint64_t hash_;
  bool has_null_ = false;
};

struct LockCall {
  LockedValue value;
  LockModes modes = 0;
  uint64_t key_id = 0;  // Of the table and the columns.
};

std::optional<LockCall> ParseLockCall(std::span<sqlite3_value*> arguments) {
  constexpr size_t kFirstColumnIndex = 4;
  if (arguments.size() < kFirstColumnIndex) return std::nullopt;
  const auto get_number = [&](size_t index) {
    return static_cast<uint32_t>(sqlite3_value_int64(arguments[index]));
  };
  ValueHasher hasher;
  uint64_t key_id = get_number(0);
  for (size_t index = kFirstColumnIndex; index + 2 < arguments.size(); index += 3) {
    const types::ValueView value = types::GetValue(arguments[index + 2]);
    key_id = HashStoredValue(key_id, types::GetValue(arguments[index]));
    if (get_number(index) == 0 && !value.is_null()) {
      hasher.AddRowId(value.integer());
    } else {
      hasher.AddColumn(get_number(index), get_number(index + 1), value);
    }
  }
  const std::optional<uint64_t> value_hash = hasher.GetHash();
  if (!value_hash) return std::nullopt;
  const uint64_t key_hash = types::HashValue(get_number(2), types::GetValue(arguments[3]));
  return LockCall{{get_number(0), key_hash, *value_hash}, get_number(1), key_id};
}

// Returns 0 unless `text` is a number.
uint32_t ParseId(std::string_view text) {
  uint32_t id = 0;
  return absl::SimpleAtoi({text.data(), text.size()}, &id) ? id : 0;
}

bool HasExpressionKey(const rpc::LockRules::Table& table) {
  return std::ranges::any_of(table.unique_keys(),
                             [](const UniqueKey& key) { return key.columns().empty(); });
}

}  // namespace

// Reads a row by the columns of the rules. All values of a row that does not exist are NULL.
class LockCollector::RowValues {
 public:
  // Clears `is_complete` when it is asked for a column that the row lacks.
  RowValues(const TableLayout& layout, const RowImage& row, bool& is_complete)
      : layout_(layout), row_(row), is_complete_(is_complete) {}

  types::ValueView GetValue(const Column& column) const {
    types::ValueView value;
    if (!row_.exists()) return value;
    const size_t index = layout_.FindColumnIndex(absl::StrCat("c", column.id()));
    if (index >= row_.values.size()) {
      is_complete_ = false;
    } else if (index < row_.stored_value_count ||
               !types::RowReader(column.initial_value()).ReadValue(&value)) {
      value = row_.values[index];
    }
    return value;
  }

  // Unlike equality, this tells 1.0 from 1.00, as a referential action does.
  bool HasSameValues(const RowValues& other, const Columns& columns) const {
    return std::ranges::all_of(
        columns, [&](const Column& column) { return GetValue(column) == other.GetValue(column); });
  }

  uint64_t HashDistributionKey(const Table& table) const {
    if (!table.has_distribution_column()) return 0;
    return types::HashValue(table.distribution_column().locked_type_oid(),
                            GetValue(table.distribution_column()));
  }

  std::optional<uint64_t> HashColumns(const Columns& columns, uint32_t index_id = 0) const {
    ValueHasher hasher(index_id);
    for (const Column& column : columns)
      hasher.AddColumn(column.locked_id(), column.locked_type_oid(), GetValue(column));
    return hasher.GetHash();
  }

  Result<std::optional<uint64_t>> HashUniqueKey(const UniqueKey& key,
                                                SqliteConnection& connection) const {
    if (!row_.exists()) return std::optional<uint64_t>();
    if (key.query().empty()) return HashColumns(key.columns());
    StatementCache::Lease query;
    int code = connection.statement_cache().Acquire(connection.handle(), key.query(), &query);
    for (int index = 0; index < key.query_columns_size() && code == SQLITE_OK; ++index) {
      code = types::BindValue(query.get(), index + 1, GetValue(key.query_columns(index)));
    }
    if (code == SQLITE_OK) code = sqlite3_step(query.get());
    if (code == SQLITE_DONE) return std::optional<uint64_t>();
    if (ExecuteOutcome outcome{}; code != SQLITE_ROW)
      return connection.TranslateError(code, &outcome);
    if (!key.columns().empty()) return HashColumns(key.columns(), key.index_id());
    ValueHasher hasher(key.index_id());
    for (int index = 0; index < key.result_type_oids_size(); ++index) {
      hasher.AddColumn(index, key.result_type_oids(index),
                       types::GetColumnValue(query.get(), index));
    }
    return hasher.GetHash();
  }

  // Locks `value_hash`, if there is one, in the table `table_id` under this row's distribution key.
  void LockValue(const Table& table, TableId table_id, std::optional<uint64_t> value_hash,
                 LockModes modes, RowLockSet& locks) const {
    if (value_hash) locks.LockValue({table_id, HashDistributionKey(table), *value_hash}, modes);
  }

 private:
  const TableLayout& layout_;
  const RowImage& row_;
  bool& is_complete_;
};

LockCollector::LockCollector(const rpc::Request& request, size_t max_value_count,
                             LockMap foreign_locks)
    : request_(request),
      foreign_locks_(std::move(foreign_locks)),
      locks_(max_value_count),
      is_complete_(rules_.ParseFromString(request.write().lock_rules())) {}

const LockCollector::Table* LockCollector::FindTable(TableId table_id) const {
  const auto table = std::ranges::find(rules_.tables(), table_id, &Table::id);
  return table != rules_.tables().end() ? &*table : nullptr;
}

Status LockCollector::AddChange(const RowChange& change) {
  ++change_count_;
  const std::string_view name = change.table_name;
  const Table* table = name.starts_with('t') ? FindTable(ParseId(name.substr(1))) : nullptr;
  if (table == nullptr) {
    is_complete_ = false;
    return {};
  }
  ASSIGN_OR_RETURN(const TableLayout* layout, change.GetLayout());
  const RowValues old_row(*layout, change.old_row, is_complete_);
  const RowValues new_row(*layout, change.new_row, is_complete_);
  if (KINTSUGI_SAFETY_RULE("lock_referenced_rows")) LockParents(*table, old_row, new_row);
  return LockUniqueKeys(*table, change, old_row, new_row);
}

Status LockCollector::LockUniqueKeys(const Table& table, const RowChange& change,
                                     const RowValues& old_row, const RowValues& new_row) {
  // As in PostgreSQL, a key is one that a foreign key could reference.
  const bool keeps_keys =
      change.operation == SQLITE_UPDATE &&
      std::ranges::all_of(table.unique_keys(), [&](const UniqueKey& key) {
        return !key.query().empty() || old_row.HasSameValues(new_row, key.columns());
      });
  LockModes old_modes =
      lock_mode::kWrite | (keeps_keys ? lock_mode::kNoKeyUpdate : lock_mode::kUpdate);
  if (!KINTSUGI_SAFETY_RULE("lock_changed_rows")) old_modes = 0;
  // No other transaction can get the row id of a new row.
  if (change.old_row.exists() && change.old_row.row_id != 0) {
    ValueHasher hasher;
    hasher.AddRowId(change.old_row.row_id);
    old_row.LockValue(table, table.id(), hasher.GetHash(), old_modes, locks_);
  }
  for (const UniqueKey& key : table.unique_keys()) {
    ASSIGN_OR_RETURN(const auto old_hash, old_row.HashUniqueKey(key, change.connection));
    ASSIGN_OR_RETURN(const auto new_hash, new_row.HashUniqueKey(key, change.connection));
    const bool is_changed = old_hash != new_hash;
    old_row.LockValue(table, table.id(), old_hash,
                      old_modes | (is_changed ? lock_mode::kRemove : 0), locks_);
    if (is_changed && KINTSUGI_SAFETY_RULE("lock_new_unique_values")) {
      new_row.LockValue(table, table.id(), new_hash, lock_mode::kWrite, locks_);
    }
  }
  return {};
}

// A foreign key of a distributed table includes the distribution key.
void LockCollector::LockParents(const Table& table, const RowValues& old_row,
                                const RowValues& new_row) {
  for (const rpc::LockRules::ForeignKey& key : table.foreign_keys()) {
    if (old_row.HasSameValues(new_row, key.columns())) continue;
    old_row.LockValue(table, key.parent_table_id(), old_row.HashColumns(key.columns()),
                      lock_mode::kDereference, locks_);
    new_row.LockValue(table, key.parent_table_id(), new_row.HashColumns(key.columns()),
                      lock_mode::kKeyShare, locks_);
  }
}

void LockCollector::LockRow(std::span<sqlite3_value*> arguments) {
  const std::optional<LockCall> call = ParseLockCall(arguments);
  if (!call || !KINTSUGI_SAFETY_RULE("lock_selected_rows")) return;
  has_several_locked_rows_ |= first_locked_key_ == call->key_id;
  if (!first_locked_key_) first_locked_key_ = call->key_id;
  locks_.LockValue(call->value, call->modes);
}

bool LockCollector::IsRowLocked(std::span<sqlite3_value*> arguments) const {
  const std::optional<LockCall> call = ParseLockCall(arguments);
  return call && HasConflict(foreign_locks_, call->value, call->modes);
}

void LockCollector::NoteProposedRow(std::string_view note) {
  if (request_.write().skips_duplicates() && AwaitNotedValues(note)) ++proposed_row_count_;
}

void LockCollector::NoteUniqueViolation(const Error& error, std::string_view note) {
  // SQLite names an index only if that has an expression.
  const bool has_expression = error.detail.find("index '") != std::string::npos;
  if (!AwaitNotedValues(note) || has_expression) AwaitAllRemovals();
}

// A note starts with "<table id>:<column id>,<column id>...", and has those columns' values.
bool LockCollector::AwaitNotedValues(std::string_view note) {
  types::RowReader reader(note);
  types::ValueView header;
  if (!reader.ReadValue(&header)) return false;
  const std::vector<std::string> ids =
      absl::StrSplit(std::string(header.bytes()), absl::ByAnyChar(":,"));
  const Table* table = FindTable(ParseId(ids.front()));
  TableLayout layout;
  for (const std::string& id : std::span(ids).subspan(1)) layout.column_names.push_back("c" + id);
  RowImage image;
  image.values.resize(layout.column_names.size());
  if (table == nullptr || !reader.ReadRow(image.values)) return false;
  bool has_all_columns = true;
  const RowValues row(layout, image, has_all_columns);
  for (const UniqueKey& key : table->unique_keys()) {
    if (key.columns().empty()) continue;
    row.LockValue(*table, table->id(), row.HashColumns(key.columns(), key.index_id()),
                  lock_mode::kAwaitWrite, locks_);
  }
  return has_all_columns;
}

void LockCollector::AwaitAllRemovals() {
  for (const Table& table : rules_.tables()) {
    if (!table.has_distribution_column() || request_.key_hashes().empty()) {
      locks_.LockTable(table.id(), lock_mode::kAwaitRemove);
      continue;
    }
    for (const uint64_t key_hash : request_.key_hashes())
      locks_.LockKey(table.id(), key_hash, lock_mode::kAwaitRemove);
  }
}

void LockCollector::AppendLocks(std::vector<ShardLock>* locks) {
  // A table without NOT NULL or CHECK constraints has no notes.
  if (request_.write().skips_duplicates() &&
      (proposed_row_count_ == 0 || (proposed_row_count_ != change_count_ &&
                                    std::ranges::any_of(rules_.tables(), HasExpressionKey)))) {
    AwaitAllRemovals();
  }
  locks_.AppendLocks(locks);
}

}  // namespace kintsugi::storage
