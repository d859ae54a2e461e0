#include "storage/execution/lock_collector.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/probe.h"
#include "rpc/deferred_checks.h"
#include "rpc/pseudo_tables.h"
#include "storage/execution/sqlite_connection.h"
#include "types/hash.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

using Columns = google::protobuf::RepeatedPtrField<rpc::LockRules::Column>;
using UniqueKey = rpc::LockRules::UniqueKey;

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

// Returns the distribution keys under which `request` uses its tables, or none for all their rows.
std::span<const uint64_t> GetKeyHashes(const rpc::Request& request) {
  if (request.write().has_row_key()) return {};
  return {request.key_hashes().data(), static_cast<size_t>(request.key_hashes_size())};
}
std::span<const uint64_t> GetKeyHashes(const rpc::Request& request,
                                       const rpc::LockRules::Table& table) {
  return table.has_distribution_column() ? GetKeyHashes(request) : std::span<const uint64_t>();
}

// Unlike RowChange::digest, this omits the row id of a new row, which differs between executions.
uint64_t HashChange(const RowChange& change) {
  uint64_t hash = HashStoredValue(change.old_row.row_id, types::ValueView::Text(change.table_name));
  hash = HashStoredValue(hash, types::ValueView::Integer(change.operation));
  for (const RowImage* row : {&change.old_row, &change.new_row}) {
    for (const types::ValueView value : row->values) hash = HashStoredValue(hash, value);
  }
  return hash;
}

bool DefersLock(const rpc::Request& request, const rpc::LockRules::ForeignKey& key) {
  return key.deferrable_constraint_id() != 0 && request.write().defers_reference_locks() &&
         !request.write().is_last_write() &&
         rpc::IsDeferred(request.statement().transaction_state(), key.deferrable_constraint_id(),
                         key.is_initially_deferred());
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
                             ConflictPredicate is_locked)
    : request_(request),
      is_locked_(std::move(is_locked)),
      locks_(max_value_count),
      is_complete_(rules_.ParseFromString(request.write().lock_rules())) {}

const LockCollector::Table* LockCollector::FindTable(TableId table_id) const {
  const auto table = std::ranges::find(rules_.tables(), table_id, &Table::id);
  return table != rules_.tables().end() ? &*table : nullptr;
}

Status LockCollector::AddChange(const RowChange& change) {
  ++change_count_;
  // The locks of an inserted row's values are exact, whereas a note ignores an index's predicate.
  if (change.operation == SQLITE_INSERT && !proposed_row_note_.empty()) {
    proposed_row_note_.clear();
    ++proposed_row_count_;
  }
  if (digest_) *digest_ += HashChange(change);
  const std::string_view name = change.table_name;
  const Table* table = name.starts_with('t') ? FindTable(ParseId(name.substr(1))) : nullptr;
  if (table == nullptr) {
    is_complete_ = false;
    return {};
  }
  if (change.old_row.exists()) NoteLockedTable(table->id());
  ASSIGN_OR_RETURN(const TableLayout* layout, change.GetLayout());
  const RowValues old_row(*layout, change.old_row, is_complete_);
  const RowValues new_row(*layout, change.new_row, is_complete_);
  // A new row without a unique value has no other lock that conflicts with kRead.
  if (KINTSUGI_SAFETY_RULE("lock_written_tables")) {
    const RowValues& row = change.new_row.exists() ? new_row : old_row;
    locks_.AddIntentions(table->id(), row.HashDistributionKey(*table), lock_mode::kWrite);
  }
  if (KINTSUGI_SAFETY_RULE("lock_referenced_rows")) LockParents(*table, old_row, new_row);
  LockReferenceKeys(*table, old_row, new_row);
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
    // A referential action also follows a change from 1.0 to 1.00.
    const bool is_removed =
        is_changed || (key.query().empty() && !old_row.HasSameValues(new_row, key.columns()));
    old_row.LockValue(table, table.id(), old_hash,
                      old_modes | (is_removed ? lock_mode::kRemove : 0), locks_);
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
    const std::optional<uint64_t> parent_hash = new_row.HashColumns(key.columns());
    if (parent_hash) ++parent_count_;
    new_row.LockValue(
        table, key.parent_table_id(), parent_hash,
        DefersLock(request_, key) ? lock_mode::kDeferredReference : lock_mode::kKeyShare, locks_);
  }
}

// A removal of the old key waits too, because the row may no longer refuse it.
void LockCollector::LockReferenceKeys(const Table& table, const RowValues& old_row,
                                      const RowValues& new_row) {
  if (!table.lists_reference_keys())
    locks_.LockKeys(rpc::kAnyReferenceTableId, {}, lock_mode::kKeyShare);
  for (const rpc::LockRules::ForeignKey& key : table.reference_keys()) {
    if (old_row.HasSameValues(new_row, key.columns())) continue;
    for (const RowValues* row : {&old_row, &new_row}) {
      const std::optional<uint64_t> hash = row->HashColumns(key.columns());
      if (hash && KINTSUGI_SAFETY_RULE("lock_reference_keys"))
        locks_.LockValue({key.parent_table_id(), 0, *hash}, lock_mode::kKeyShare);
    }
  }
}

void LockCollector::LockRow(std::span<sqlite3_value*> arguments) {
  const std::optional<LockCall> call = ParseLockCall(arguments);
  if (!call || !KINTSUGI_SAFETY_RULE("lock_selected_rows")) return;
  has_several_locked_rows_ |= first_locked_key_ == call->key_id;
  if (!first_locked_key_) first_locked_key_ = call->key_id;
  NoteLockedTable(call->value.table_id);
  if (digest_) *digest_ += call->key_id ^ call->value.value_hash;
  locks_.LockValue(call->value, call->modes);
}

void LockCollector::NoteLockedTable(TableId table_id) {
  has_several_locked_rows_ |= locked_table_id_.value_or(table_id) != table_id;
  locked_table_id_ = table_id;
}

bool LockCollector::HasSeveralRows() const {
  return change_count_ > 1 || has_several_locked_rows_ ||
         parent_count_ + (locked_table_id_ ? 1 : 0) > 1;
}

bool LockCollector::IsRowLocked(std::span<sqlite3_value*> arguments) const {
  if (!is_locked_) return false;
  const std::optional<LockCall> call = ParseLockCall(arguments);
  return call && IsValueLocked(is_locked_, call->value, call->modes);
}

void LockCollector::NoteProposedRow(std::string_view note) {
  if (!request_.write().skips_duplicates()) return;
  AwaitSkippedRow();
  proposed_row_note_ = note;
}

void LockCollector::AwaitSkippedRow() {
  if (!proposed_row_note_.empty() && AwaitNotedValues(proposed_row_note_)) ++proposed_row_count_;
  proposed_row_note_.clear();
}

void LockCollector::NoteUniqueViolation(const Error& error, std::string_view note) {
  // SQLite names an index only if that has an expression.
  const bool has_expression = error.detail.find("index '") != std::string::npos;
  if (!has_expression) locks_.UpgradeKeyUpdates();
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
    locks_.LockKeys(table.id(), GetKeyHashes(request_, table), lock_mode::kAwaitRemove);
  }
}

void LockCollector::LockTables() {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  for (const Table& table : rules_.tables()) {
    const std::span<const uint64_t> key_hashes = GetKeyHashes(request_, table);
    locks_.LockKeys(table.id(), key_hashes, kWrite | kUpdate | kRemove);
    for (const rpc::LockRules::ForeignKey& key : table.foreign_keys()) {
      locks_.LockKeys(key.parent_table_id(), key_hashes, kKeyShare | kDereference);
    }
    if (!table.lists_reference_keys() || !table.reference_keys().empty())
      locks_.LockKeys(rpc::kAnyReferenceTableId, {}, kKeyShare);
  }
  for (const TableId id : request_.write().table_use().locked_table_ids()) {
    locks_.LockKeys(id, GetKeyHashes(request_), kUpdate);
  }
}

void LockCollector::LockScannedTables() {
  const rpc::TableUse& use = request_.write().table_use();
  for (const auto* ids : {&use.scanned_table_ids(), &use.locked_table_ids()}) {
    for (const TableId id : *ids) {
      locks_.LockKeys(id, GetKeyHashes(request_),
                      id == rpc::kBulkLoadTableId ? lock_mode::kUpdate : lock_mode::kRead);
    }
  }
}

uint64_t LockCollector::HashOutcome(const Status& status, std::string_view rows) const {
  if (!status.ok()) return HashStoredValue(0, types::ValueView::Text(status.error().sqlstate));
  return HashStoredValue(digest_.value_or(0), types::ValueView::Blob(rows));
}

void LockCollector::AppendLocks(std::vector<ShardLock>* locks) {
  AwaitSkippedRow();
  // A table without NOT NULL or CHECK constraints has no notes.
  if (request_.write().skips_duplicates() &&
      (proposed_row_count_ == 0 || (proposed_row_count_ != change_count_ &&
                                    std::ranges::any_of(rules_.tables(), HasExpressionKey)))) {
    AwaitAllRemovals();
  }
  locks_.AppendLocks(locks);
}

}  // namespace kintsugi::storage
