#include "storage/index_backfill.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "storage/execution/row_change.h"
#include "storage/execution/row_identity.h"
#include "types/row.h"
#include "types/search_tokens.h"

namespace kintsugi::storage {
namespace {

const ShrinkableLimit<uint64_t> kFetchBytes("index_build.fetch_bytes", 256 << 10, 64);
const ShrinkableLimit<int64_t> kStepEntryCount("index_build.step_entry_count", 2048, 2);
constexpr size_t kStepBytes = 64 << 10;
// Reading a row again may wait for the disk, so it counts as this many entries.
constexpr int64_t kLookupCost = 64;
constexpr uint64_t kShardBytesPerFilterBit = 16;
constexpr uint64_t kMaxFilterBitCount = uint64_t{1} << 26;

Result<std::string> SelectRows(Database& database, std::string sql, std::string parameters = "") {
  rpc::Statement query;
  query.set_sql(std::move(sql));
  query.set_parameters(std::move(parameters));
  ExecuteResult result = database.Execute(query, {.is_read_only = true});
  RETURN_IF_ERROR(result.status);
  return std::move(result.rows);
}

}  // namespace

Result<std::unique_ptr<IndexBackfill>> IndexBackfill::Create(Database& database,
                                                             const rpc::HiddenIndex& index) {
  auto backfill = std::make_unique<IndexBackfill>();
  RETURN_IF_ERROR(backfill->ReadLayout(database, index));
  return backfill;
}

// An entry has the keys, and then the row id or the rest of the primary key.
Status IndexBackfill::ReadLayout(Database& database, const rpc::HiddenIndex& index) {
  constexpr int64_t kRowIdColumn = -1;
  index_name_ = index.name();
  table_name_ = index.table_name();
  if (index.predicate_sql().starts_with(types::kPostingCallPrefix)) {
    posting_range_start_ = "1";
    row_key_sql_ = fmt::format("{}", fmt::join(index.key_sql(), ", "));
    posting_call_sql_ = index.predicate_sql();
    return {};
  }
  ASSIGN_OR_RETURN(
      const std::string rows,
      SelectRows(database, fmt::format("SELECT x.cid, x.name, x.coll, x.\"desc\", ifnull(t.pk, 0) "
                                       "FROM pragma_index_xinfo('{}') AS x LEFT JOIN "
                                       "pragma_table_info('{}') AS t USING (cid) ORDER BY x.seqno",
                                       index_name_, table_name_)));
  std::vector<std::string> values;
  std::vector<std::string> orderings;
  std::map<int64_t, size_t> key_columns;  // From the position in a row to that in an entry.
  types::RowReader reader(rows);
  for (std::array<types::ValueView, 5> row; reader.ReadRow(row);) {
    const auto& [column_index, name, collation, is_descending, is_primary_key] = row;
    const bool is_row_id = column_index.integer() == kRowIdColumn;
    const int value_index = static_cast<int>(values.size());
    values.emplace_back(value_index < index.key_sql_size() ? index.key_sql(value_index)
                        : is_row_id                        ? std::string_view("rowid")
                                                           : name.bytes());
    orderings.push_back(fmt::format("{} COLLATE {}{}", values.size(), collation.bytes(),
                                    is_descending.integer() != 0 ? " DESC" : ""));
    if (is_row_id || is_primary_key.integer() != 0)
      key_columns[column_index.integer()] = value_index;
  }
  std::string key_condition;
  for (const auto& [column_index, value_index] : key_columns) {
    key_value_indexes_.push_back(value_index);
    key_condition += fmt::format(" AND {} = ?{}", values[value_index], key_value_indexes_.size());
  }
  KINTSUGI_CHECK(!key_value_indexes_.empty());
  column_count_ = values.size();
  // NOT INDEXED has no effect on a WITHOUT ROWID table. The + keeps the plan off the hidden index.
  select_sql_ = fmt::format("SELECT {} FROM {} NOT INDEXED WHERE +{}", fmt::join(values, ", "),
                            table_name_, index.predicate_sql());
  lookup_sql_ = select_sql_ + key_condition;
  sort_sql_ = select_sql_;
  if (key_columns.contains(kRowIdColumn)) {
    next_local_row_id_ = 0;
    sort_sql_ += fmt::format(" AND rowid >= {}", kFirstReplicatedRowId);
  }
  sort_sql_ += fmt::format(" ORDER BY {}", fmt::join(orderings, ", "));
  return {};
}

std::shared_ptr<ChangedRowFilter> IndexBackfill::Start(
    std::shared_ptr<const ShardSnapshot> snapshot) {
  changed_rows_ = std::make_shared<ChangedRowFilter>(
      table_name_,
      std::min(snapshot->GetSizeBytes() / kShardBytesPerFilterBit, kMaxFilterBitCount));
  if (!posting_range_start_) snapshot_ = std::move(snapshot);
  return changed_rows_;
}

ExecuteResult IndexBackfill::FetchEntries(const std::atomic<bool>& is_cancelled) {
  KINTSUGI_CHECK(needs_entries());
  if (!cursor_) {
    Result<std::unique_ptr<Database>> reader = snapshot_->OpenReader();
    if (!reader.ok()) return {.outcome = ExecuteOutcome::kStorageFault, .status = reader.status()};
    reader_ = *std::move(reader);
    rpc::Statement query;
    query.set_sql(sort_sql_);
    query.mutable_context();  // Applies the limits on memory and temporary files.
    cursor_ = reader_->OpenCursor(std::move(query), {.is_cancelled = &is_cancelled});
  }
  ExecuteResult result = cursor_->Fetch(kFetchBytes);
  entries_ = std::exchange(result.rows, {});
  remaining_entries_ = entries_;
  if (!result.has_more_rows) {
    cursor_.reset();
    reader_.reset();
    snapshot_.reset();
  }
  return result;
}

Result<rpc::SchemaStep> IndexBackfill::MakeStep(Database& database) {
  KINTSUGI_CHECK(changed_rows_ != nullptr && !needs_entries());
  rpc::SchemaStep step;
  step.set_kind(rpc::SchemaStep::ADD_INDEX_ENTRIES);
  step.set_name(index_name_);
  if (posting_range_start_) {
    RETURN_IF_ERROR(AddPostingRange(database, step));
    return step;
  }
  RETURN_IF_ERROR(remaining_entries_.empty() && next_local_row_id_
                      ? AddLocalRowRange(database, step)
                      : AddSortedEntries(database, step));
  return step;
}

Status IndexBackfill::AddSortedEntries(Database& database, rpc::SchemaStep& step) {
  std::string& output = *step.mutable_entries();
  std::vector<types::ValueView> entry(column_count_);
  types::RowReader reader(remaining_entries_);
  for (int64_t cost = 0; !reader.at_end() && cost < kStepEntryCount && output.size() < kStepBytes;
       ++cost, ++entry_count_) {
    const std::string_view start = reader.remaining();
    KINTSUGI_CHECK(reader.ReadRow(entry));
    uint64_t row_hash = 0;
    for (const size_t index : key_value_indexes_)
      row_hash = HashStoredValue(row_hash, entry[index]);
    if (!changed_rows_->MayContain(row_hash) || !KINTSUGI_SAFETY_RULE("backfill_rereads_rows")) {
      output += start.substr(0, start.size() - reader.remaining().size());
      continue;
    }
    KINTSUGI_PROBE("index_build.row_reread");
    std::string key;
    for (const size_t index : key_value_indexes_) types::AppendValue(entry[index], &key);
    ASSIGN_OR_RETURN(const std::string live_entry, SelectRows(database, lookup_sql_, key));
    output += live_entry;
    cost += kLookupCost;
  }
  remaining_entries_ = reader.remaining();
  return {};
}

Status IndexBackfill::AddPostingRange(Database& database, rpc::SchemaStep& step) {
  constexpr int64_t kEntriesPerRow = 16;
  const int64_t row_count = std::max<int64_t>(kStepEntryCount / kEntriesPerRow, 1);
  std::string range = std::exchange(posting_range_start_, std::nullopt).value_or("");
  ASSIGN_OR_RETURN(
      const std::string row,
      SelectRows(database,
                 fmt::format("SELECT {0} FROM {1} WHERE {2} ORDER BY {0} LIMIT 1 OFFSET {3}",
                             row_key_sql_, table_name_, range, row_count - 1)));
  ASSIGN_OR_RETURN(const std::vector<types::Value> last_key, types::DecodeValues(row));
  if (!last_key.empty()) {
    std::vector<std::string> literals(last_key.size());
    std::ranges::transform(last_key, literals.begin(), types::RenderLiteral);
    range += fmt::format(" AND ({}) <= ({})", row_key_sql_, fmt::join(literals, ", "));
    posting_range_start_ = fmt::format("({}) > ({})", row_key_sql_, fmt::join(literals, ", "));
    entry_count_ += row_count;
  }
  step.set_sql(
      fmt::format("SELECT count({}) FROM {} WHERE {}", posting_call_sql_, table_name_, range));
  return SelectRows(database, step.sql()).status();
}

Status IndexBackfill::AddLocalRowRange(Database& database, rpc::SchemaStep& step) {
  const int64_t first_row_id = std::exchange(next_local_row_id_, std::nullopt).value_or(0);
  ASSIGN_OR_RETURN(
      const std::string row,
      SelectRows(database, fmt::format("SELECT count(*), max(id) FROM (SELECT rowid AS id FROM {} "
                                       "WHERE rowid >= {} AND rowid < {} ORDER BY rowid LIMIT {})",
                                       table_name_, first_row_id, kFirstReplicatedRowId,
                                       kStepEntryCount.value())));
  ASSIGN_OR_RETURN(const std::vector<types::Value> values, types::DecodeValues(row));
  entry_count_ += values[0].integer();
  if (values[0].integer() == kStepEntryCount) next_local_row_id_ = values[1].integer() + 1;
  step.set_sql(fmt::format("{} AND rowid >= {} AND rowid < {}", select_sql_, first_row_id,
                           next_local_row_id_.value_or(kFirstReplicatedRowId)));
  return SelectRows(database, step.sql()).status();
}

}  // namespace kintsugi::storage
