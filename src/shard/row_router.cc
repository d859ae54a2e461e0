#include "shard/row_router.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/replay.h"
#include "storage/execution/schema_reversal.h"
#include "storage/execution/sqlite_connection.h"
#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<uint64_t> kCopyBatchBytes("split.copy_batch_bytes", 192 << 10, 256);

storage::RowImage ProjectRow(const storage::RowImage& row, std::span<const size_t> column_indexes) {
  storage::RowImage projected{.row_id = row.row_id};
  if (!row.exists()) return projected;
  for (const size_t index : column_indexes) projected.values.push_back(row.values[index]);
  return projected;
}

}  // namespace

Status RowRouter::Open() {
  if (database_) return {};
  ASSIGN_OR_RETURN(database_, image_->OpenPrivateWriter());
  ASSIGN_OR_RETURN(state_, replication::ShardState::Parse(image_->state()));
  for (const rpc::SplitOrder::Table& table : order_.tables()) tables_[table.name()] = &table;
  children_.resize(order_.boundaries_size() + 1);
  return state_.ReadPreparedTables(*database_, image_->pool());
}

Result<RowRouter::Imports> RowRouter::CopyRows() {
  RETURN_IF_ERROR(Open());
  for (size_t size_bytes = 0; is_copying() && size_bytes < kCopyBatchBytes;) {
    ASSIGN_OR_RETURN(const size_t fetched_bytes, CopyTableRows());
    size_bytes += fetched_bytes;
  }
  return TakeImports();
}

Result<size_t> RowRouter::CopyTableRows() {
  const std::string& table_name = order_.tables(table_index_).name();
  storage::RowChange change{.connection = database_->connection(),
                            .table_name = table_name.c_str()};
  if (!cursor_) {
    const storage::SqliteConnection::Use use(database_->connection());
    ASSIGN_OR_RETURN(const storage::TableLayout* layout, change.GetLayout());
    has_row_ids_ = layout->key_indexes.empty();
    rpc::Statement query;
    query.set_sql(
        fmt::format("SELECT {}, * FROM {} NOT INDEXED", has_row_ids_ ? "rowid" : "0", table_name));
    cursor_ = database_->OpenCursor(std::move(query), {.is_cancelled = &is_cancelled_});
  }
  const storage::ExecuteResult result = cursor_->Fetch(kCopyBatchBytes);
  RETURN_IF_ERROR(result.status);
  if (!result.has_more_rows) {
    cursor_ = nullptr;
    ++table_index_;
  }
  const storage::SqliteConnection::Use use(database_->connection());
  change.digest = 1;  // The child computes the digests, and skips a statement without one.
  change.new_row.values.resize(result.column_count - 1);
  for (types::RowReader reader(result.rows); !reader.at_end();) {
    const size_t remaining_bytes = reader.remaining().size();
    types::ValueView row_id;
    KINTSUGI_CHECK(reader.ReadValue(&row_id) && reader.ReadRow(change.new_row.values));
    change.old_row.row_id = change.new_row.row_id = row_id.integer();
    change.size_bytes = remaining_bytes - reader.remaining().size();
    RETURN_IF_ERROR(AddChange(change));
  }
  return result.rows.size();
}

Result<RowRouter::Imports> RowRouter::ReplayEntries(std::span<const storage::LogRecord> records) {
  RETURN_IF_ERROR(Open());
  database_->connection().row_change_consumer = this;
  const absl::Cleanup remove_consumer = [this] {
    database_->connection().row_change_consumer = nullptr;
  };
  const replication::ReplayTarget target = {*database_, state_, shard_id_, image_->pool()};
  for (const storage::LogRecord& record : records) {
    KINTSUGI_CHECK(record.lsn == state_.applied_lsn() + 1);
    ASSIGN_OR_RETURN(const auto kind, replication::ReplayEntry(target, record.lsn, record.payload));
    if (kind == rpc::LogEntry::SCHEMA_CHANGE &&
        KINTSUGI_SAFETY_RULE("schema_change_abandons_split")) {
      return MakeError(sqlstate::kSerializationFailure, "the schema of its tables changed");
    }
  }
  return TakeImports();
}

Status RowRouter::AddChange(const storage::RowChange& change) {
  if (is_cancelled_) return MakeError(sqlstate::kQueryCanceled, "the split has ended");
  const storage::RowImage& row = change.new_row.exists() ? change.new_row : change.old_row;
  ASSIGN_OR_RETURN(const size_t index, FindChildIndex(change, row));
  if (change.operation == SQLITE_UPDATE) {
    ASSIGN_OR_RETURN(const size_t old_index, FindChildIndex(change, change.old_row));
    if (old_index != index) {
      return MakeError(sqlstate::kSerializationFailure,
                       "an update moved a row of table {} to another child", change.table_name);
    }
  }
  Child& child = children_[index];
  if (!child.resolver)
    child.resolver = std::make_unique<storage::ChangeResolver>(database_->connection());
  ++child.change_count;
  ASSIGN_OR_RETURN(const storage::TableLayout* layout, change.GetLayout());
  const Projection& projection = GetProjection(*layout);
  if (projection.source_indexes.size() == layout->column_names.size()) {
    return child.resolver->AddChange(*layout, change);
  }
  storage::RowChange projected = change;
  projected.old_row = ProjectRow(change.old_row, projection.source_indexes);
  projected.new_row = ProjectRow(change.new_row, projection.source_indexes);
  return child.resolver->AddChange(projection.layout, projected);
}

const RowRouter::Projection& RowRouter::GetProjection(const storage::TableLayout& source) {
  const auto [entry, is_new] = projections_.try_emplace(source.name);
  Projection& projection = entry->second;
  if (!is_new) return projection;
  projection.layout.name = source.name;
  for (size_t index = 0; index < source.column_names.size(); ++index) {
    if (storage::IsLostColumnName(source.column_names[index])) continue;
    projection.layout.column_names.push_back(source.column_names[index]);
    projection.source_indexes.push_back(index);
  }
  for (const int index : source.key_indexes) {
    projection.layout.key_indexes.push_back(
        static_cast<int>(projection.layout.FindColumnIndex(source.column_names[index])));
  }
  return projection;
}

Result<size_t> RowRouter::FindChildIndex(const storage::RowChange& change,
                                         const storage::RowImage& row) const {
  ASSIGN_OR_RETURN(const storage::TableLayout* layout, change.GetLayout());
  const auto table = tables_.find(layout->name);
  const size_t column_index =
      table == tables_.end() ? SIZE_MAX
                             : layout->FindColumnIndex(table->second->distribution_column_name());
  if (column_index >= row.values.size()) {
    return MakeError(sqlstate::kInternalError, "table {} has no distribution column", layout->name);
  }
  const uint64_t hash =
      types::HashValue(table->second->distribution_type_oid(), row.values[column_index]);
  return static_cast<size_t>(std::ranges::upper_bound(order_.boundaries(), hash) -
                             order_.boundaries().begin());
}

Result<RowRouter::Imports> RowRouter::TakeImports() {
  Imports imports(children_.size());
  for (size_t index = 0; index < imports.size(); ++index) {
    const Child child = std::exchange(children_[index], {});
    if (!child.resolver) continue;
    ASSIGN_OR_RETURN(storage::LoggedWrite write, child.resolver->Finish());
    imports[index] = {replication::StatementList(std::move(write)), child.change_count,
                      state_.last_row_id()};
  }
  return imports;
}

}  // namespace kintsugi::shard
