#include "coordinator/session/locked_row_tracker.h"

#include <utility>

#include "coordinator/session/result_writer.h"
#include "types/array.h"
#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kBytesPerHash = 48;
constexpr size_t kMaxHashesPerChange = 100'000;

uint64_t CombineHashes(uint64_t prefix_hash, uint64_t value_hash) {
  const auto prefix = types::ValueView::Integer(static_cast<int64_t>(prefix_hash));
  return types::HashValue(types::oid::kInt8, prefix) + value_hash;
}

std::vector<uint64_t> HashValues(types::Oid type, std::span<const sql::KeySource> sources,
                                 std::span<const types::Value> parameters) {
  std::vector<uint64_t> hashes;
  for (const auto& [source, is_array] : sources) {
    const bool is_constant = source.kind == sql::ValueSource::Kind::kConstant;
    const types::ValueView value =
        (is_constant ? source.constant : parameters[source.index]).view();
    std::vector<types::ValueView> elements = {value};
    if (is_array && !value.is_null()) elements = types::DecodeArray(value).elements;
    for (const types::ValueView element : elements) {
      if (!element.is_null()) hashes.push_back(types::HashValue(type, element));
    }
  }
  return hashes;
}

Status MakeChangedRowError() {
  return Error{.sqlstate = std::string(sqlstate::kFeatureNotSupported),
               .message =
                   "fetching a locked row that the transaction may have changed since it opened "
                   "the cursor is not supported",
               .hint =
                   "Fetch the row first, or restrict the UPDATE or DELETE with = or IN on a "
                   "column that the cursor returns."};
}

}  // namespace

LockedRowTracker::LockedRowTracker(const sql::Plan& query, SessionMemoryPtr memory)
    : scans_(query.locked_scans), memory_(std::move(memory)) {
  for (const sql::ResultColumn& column : query.result_columns) {
    column_types_.push_back(column.type.oid);
  }
}

void LockedRowTracker::RecordChange(const sql::RowChange& change,
                                    std::span<const types::Value> parameters) {
  for (const sql::LockedScan& scan : scans_) {
    if (scan.table_id != change.table_id) continue;
    std::vector<size_t> indexes;
    std::vector<uint64_t> hashes = {0};
    for (const auto& [column_id, sources] : change.values) {
      const auto column = scan.result_indexes.find(column_id);
      if (column == scan.result_indexes.end()) continue;
      const auto value_hashes = HashValues(column_types_[column->second], sources, parameters);
      if (hashes.size() * value_hashes.size() > kMaxHashesPerChange) continue;
      indexes.push_back(column->second);
      for (const uint64_t prefix_hash : std::exchange(hashes, {})) {
        for (const uint64_t hash : value_hashes) hashes.push_back(CombineHashes(prefix_hash, hash));
      }
    }
    std::set<uint64_t>& changed_hashes = changed_hashes_[indexes];
    for (const uint64_t hash : hashes) hash_count_ += changed_hashes.insert(hash).second ? 1 : 0;
  }
  charge_ = {memory_, hash_count_ * kBytesPerHash};
  if (hash_count_ == 0 || memory_->CheckLimits().ok()) return;
  changed_hashes_.clear();
  changed_hashes_[{}].insert(0);
  hash_count_ = 0;
  charge_ = {};
}

Status LockedRowTracker::CheckRows(RowBatchView rows) const {
  if (changed_hashes_.empty()) return {};
  if (rows.column_count < column_types_.size()) return MakeMalformedRowError();
  types::RowReader reader(rows.rows);
  std::vector<types::ValueView> values(rows.column_count);
  for (uint64_t row = 0; row < rows.row_count; ++row) {
    for (types::ValueView& value : values) {
      if (!reader.ReadValue(&value)) return MakeMalformedRowError();
    }
    for (const auto& [indexes, hashes] : changed_hashes_) {
      uint64_t hash = 0;
      for (const size_t index : indexes) {
        hash = CombineHashes(hash, types::HashValue(column_types_[index], values[index]));
      }
      if (hashes.contains(hash)) return MakeChangedRowError();
    }
  }
  return {};
}

Status LockedRowTracker::CheckUnchanged() const {
  return changed_hashes_.empty() ? Status() : MakeChangedRowError();
}

}  // namespace kintsugi::coordinator
