#include "storage/execution/row_capture.h"

#include "storage/execution/sqlite_connection.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kMaxCapturedBytes = 64 << 20;

int64_t GetEventCode(int operation) {
  if (operation == SQLITE_INSERT) return rpc::CapturedTable::INSERT;
  return operation == SQLITE_DELETE ? rpc::CapturedTable::DELETE : rpc::CapturedTable::UPDATE;
}

}  // namespace

Status RowCapture::AddChange(const RowChange& change) {
  for (const rpc::CapturedTable& table : state_.captured_tables()) {
    if (table.table_name() != change.table_name) continue;
    ASSIGN_OR_RETURN(const TableLayout* layout, change.GetLayout());
    const bool is_cascade =
        is_in_cascades_ || sqlite3_preupdate_depth(change.connection.handle()) > 0;
    for (const int64_t number :
         {int64_t{table.table_id()}, GetEventCode(change.operation), int64_t{is_cascade}}) {
      types::AppendValue(types::ValueView::Integer(number), &output_);
    }
    if (change.old_row.exists()) RETURN_IF_ERROR(AppendImage(table, *layout, change.old_row));
    if (change.new_row.exists()) RETURN_IF_ERROR(AppendImage(table, *layout, change.new_row));
  }
  if (output_.size() <= kMaxCapturedBytes) return {};
  return MakeError(
      sqlstate::kProgramLimitExceeded,
      "a statement's changed rows for triggers and global indexes exceed {} bytes on one shard",
      kMaxCapturedBytes);
}

Status RowCapture::AppendImage(const rpc::CapturedTable& table, const TableLayout& layout,
                               const RowImage& image) {
  types::RowReader initial_values(table.initial_values());
  for (const std::string& name : table.column_names()) {
    const size_t index = layout.FindColumnIndex(name);
    types::ValueView initial_value;
    if (index >= image.values.size() || !initial_values.ReadValue(&initial_value)) {
      return MakeError(sqlstate::kInternalError, "captured table {} has no column {}",
                       table.table_name(), name);
    }
    // A key column may follow an absent one, since keys are stored first.
    const bool is_absent = index >= image.stored_value_count && image.values[index].is_null();
    types::AppendValue(is_absent ? initial_value : image.values[index], &output_);
  }
  return {};
}

}  // namespace kintsugi::storage
