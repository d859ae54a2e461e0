#include "storage/execution/key_event_collector.h"

#include <algorithm>
#include <utility>

#include "rpc/deferred_checks.h"

namespace kintsugi::storage {

Status KeyEventCollector::AddChange(const RowChange& change) {
  for (const rpc::TrackedKey& key : state_.tracked_keys()) {
    if (!change.new_row.exists() || key.table_name() != change.table_name) continue;
    ASSIGN_OR_RETURN(const TableLayout* table, change.GetLayout());
    AddToEvent(key, *table, change);
  }
  return {};
}

void KeyEventCollector::AddToEvent(const rpc::TrackedKey& key, const TableLayout& table,
                                   const RowChange& change) {
  rpc::KeyEvent empty_event;
  empty_event.set_constraint_id(key.constraint_id());
  empty_event.set_table_id(key.table_id());
  empty_event.set_is_conditional(true);
  rpc::KeyEvent& event = rpc::AddKeyEvent(empty_event, &events_);
  const uint64_t seed = HashStoredValue(salt_, types::ValueView::Text(table.name));
  if (std::cmp_less(event.new_row_hashes_size(), key.max_row_count())) {
    event.add_new_row_hashes(change.new_row.HashIdentity(table, seed));
  } else {
    event.set_has_more_new_rows(true);
  }
  const auto is_null = [&](const std::string& name) {
    const size_t index = table.FindColumnIndex(name);
    return index >= change.new_row.values.size() || change.new_row.values[index].is_null();
  };
  if (!change.old_row.exists() || std::ranges::any_of(key.column_names(), is_null)) return;
  if (std::cmp_less(event.old_row_hashes_size(), key.max_row_count())) {
    event.add_old_row_hashes(change.old_row.HashIdentity(table, seed));
  } else {
    event.set_has_more_old_rows(true);
  }
}

}  // namespace kintsugi::storage
