#include "storage/execution/violation_tracker.h"

#include <algorithm>
#include <span>
#include <utility>

#include "rpc/deferred_checks.h"
#include "storage/execution/sqlite_connection.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

Result<bool> ReturnsRow(SqliteConnection& connection, std::string_view sql,
                        std::span<const types::ValueView> parameters) {
  StatementCache::Lease query;
  int code = connection.statement_cache().Acquire(connection.handle(), sql, &query);
  for (int index = 0; index < std::ssize(parameters) && code == SQLITE_OK; ++index)
    code = types::BindValue(query.get(), index + 1, parameters[index]);
  if (code == SQLITE_OK) code = sqlite3_step(query.get());
  if (code == SQLITE_ROW || code == SQLITE_DONE) return code == SQLITE_ROW;
  ExecuteOutcome outcome{};
  return connection.TranslateError(code, &outcome);
}

}  // namespace

Status ViolatingRows::AddWrite(size_t write_index, std::vector<rpc::KeyEvent>& events) {
  constexpr size_t kBytesPerRow = 32;
  for (const rpc::KeyEvent& event : events) {
    if (!event.lists_violations()) continue;
    RETURN_IF_ERROR(charge_.Resize((hashes_.size() + event.new_row_hashes_size()) * kBytesPerRow));
    writes_.push_back({write_index, ordered_hashes_.size()});
    for (const uint64_t row_hash : event.new_row_hashes()) {
      const uint64_t hash = row_hash + event.constraint_id();
      if (hashes_.insert(hash).second) ordered_hashes_.push_back(hash);
    }
  }
  std::erase_if(events, [](const rpc::KeyEvent& event) { return event.lists_violations(); });
  return {};
}

void ViolatingRows::RollBack(size_t write_count) {
  for (; !writes_.empty() && writes_.back().index >= write_count; writes_.pop_back()) {
    for (; ordered_hashes_.size() > writes_.back().earlier_row_count; ordered_hashes_.pop_back())
      hashes_.erase(ordered_hashes_.back());
  }
}

ViolationTracker::ViolationTracker(const rpc::TransactionState& state,
                                   const ViolatingRows* earlier_rows, uint64_t salt,
                                   std::vector<rpc::KeyEvent>& events, CheckQueue queue_check)
    : earlier_rows_(earlier_rows),
      salt_(salt),
      events_(events),
      queue_check_(std::move(queue_check)) {
  for (const rpc::UnvalidatedKey& key : state.unvalidated_keys())
    keys_.push_back({&key, {key.updated_row_hashes().begin(), key.updated_row_hashes().end()}});
}

Status ViolationTracker::AddChange(const RowChange& change) {
  if (change.operation != SQLITE_UPDATE) return {};
  for (Key& key : keys_) {
    if (key.definition->table_name() == change.table_name) RETURN_IF_ERROR(AddUpdate(change, key));
  }
  return {};
}

Status ViolationTracker::AddUpdate(const RowChange& change, Key& key) {
  const rpc::UnvalidatedKey& definition = *key.definition;
  ASSIGN_OR_RETURN(const TableLayout* table, change.GetLayout());
  std::vector<types::ValueView> values;
  for (const std::string& name : definition.column_names()) {
    const size_t index = table->FindColumnIndex(name);
    if (index >= change.new_row.values.size()) {
      return MakeError(sqlstate::kInternalError, "table {} has no key column {}", table->name,
                       name);
    }
    values.push_back(change.new_row.values[index]);
  }
  ASSIGN_OR_RETURN(const bool is_violation,
                   ReturnsRow(change.connection, definition.violation_sql(), values));
  if (!is_violation) return {};
  const uint64_t old_hash = change.old_row.HashIdentity(*table, salt_);
  // Only MATCH FULL makes a key with a NULL a violation. PostgreSQL checks it on every update.
  const bool is_partly_null = std::ranges::any_of(values, &types::ValueView::is_null);
  if (is_partly_null || key.row_hashes.contains(old_hash) ||
      (earlier_rows_ != nullptr && earlier_rows_->Contains(definition.constraint_id(), old_hash))) {
    std::string parameters;
    for (const types::ValueView value : values) types::AppendValue(value, &parameters);
    queue_check_(definition.check_sql(), std::move(parameters));
  }
  const uint64_t hash = change.new_row.HashIdentity(*table, salt_);
  if (!key.row_hashes.insert(hash).second) return {};
  rpc::KeyEvent event;
  event.set_constraint_id(definition.constraint_id());
  event.set_table_id(definition.table_id());
  event.set_lists_violations(true);
  rpc::AddKeyEvent(event, &events_).add_new_row_hashes(hash);
  return {};
}

}  // namespace kintsugi::storage
