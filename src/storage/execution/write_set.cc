#include "storage/execution/write_set.h"

#include <algorithm>

#include "storage/execution/row_identity.h"
#include "storage/execution/sqlite_connection.h"

namespace kintsugi::storage {

Status WriteSet::AddChange(RowChange& change) {
  SqliteConnection& connection = change.connection;
  const int code = change.ReadValues();
  if (connection.vfs().has_missing_page()) return {};
  if (ExecuteOutcome outcome{}; code != SQLITE_OK) return connection.TranslateError(code, &outcome);
  if (change.new_row.row_id != 0 && digests_row_ids_) {
    const int64_t replicated_row_id = std::max(change.new_row.row_id, kFirstReplicatedRowId - 1);
    change.digest = HashStoredValue(change.digest, types::ValueView::Integer(replicated_row_id));
  }
  connection.written_row_bytes += change.size_bytes;
  digest_ += change.digest;
  ++change_count_;
  has_only_inserts_ &= change.operation == SQLITE_INSERT;
  for (RowChangeConsumer* consumer : consumers_) RETURN_IF_ERROR(consumer->AddChange(change));
  return {};
}

}  // namespace kintsugi::storage
