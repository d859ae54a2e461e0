#include "coordinator/schema/table_move.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "metadata/splits.h"
#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// Reading goes on until this much is buffered, so that each shard's insert has many rows.
constexpr size_t kInsertBatchBytes = 4 << 20;
// Each read aims at that size too, judging by the rows of the previous one.
constexpr size_t kFirstReadRowCount = 256;
constexpr size_t kMaxReadRowCount = 4096;
constexpr size_t kReadGrowthFactor = 4;

class TableCopy {
 public:
  TableCopy(SchemaService& service, SchemaLocks& locks, const sql::ddl::TableMove& move,
            std::string* reference_rows)
      : service_(service), locks_(locks), move_(move), reference_rows_(reference_rows) {}

  Task<Status> Run() {
    for (const ShardId shard_id : service_.ListShards(move_.source_colocation_id)) {
      CO_RETURN_IF_ERROR(CheckSource(shard_id));
      CO_RETURN_IF_ERROR(co_await CopyShard(shard_id));
      CO_RETURN_IF_ERROR(CheckSource(shard_id));
    }
    co_return co_await Flush();
  }

 private:
  // A table that leaves its group is dropped on all placements of the source shard.
  Status CheckSource(ShardId shard_id) const {
    const metadata::Shard* shard = service_.metadata().snapshot()->FindShard(shard_id);
    if (shard == nullptr || move_.source_colocation_id == move_.colocation_id) return {};
    return metadata::CheckShardIsUndisputed(*shard);
  }

  Task<Status> CopyShard(ShardId shard_id) {
    rpc::Statement read;
    size_t row_limit = kFirstReadRowCount;
    while (true) {
      read.set_sql(fmt::format(
          "{} LIMIT {}", read.parameters().empty() ? move_.first_read_sql : move_.next_read_sql,
          row_limit));
      const Result<std::string> rows = co_await locks_.shard_runner().Read(shard_id, read);
      if (rows.status().HasCode(sqlstate::kProgramLimitExceeded) && row_limit > 1) {
        row_limit = 1;
        continue;
      }
      CO_RETURN_IF_ERROR(rows.status());
      if (rows->empty()) co_return Status();
      row_limit = std::clamp<size_t>(row_limit * kInsertBatchBytes / rows->size(), 1,
                                     std::min(row_limit * kReadGrowthFactor, kMaxReadRowCount));
      CO_ASSIGN_OR_RETURN(const std::string_view last_key, AddRows(*rows));
      read.set_parameters(std::string(last_key));
      if (move_.colocation_id == 0) {
        CO_RETURN_IF_ERROR(CheckReferenceChangeSize(buffered_bytes_));
      } else if (buffered_bytes_ >= kInsertBatchBytes) {
        CO_RETURN_IF_ERROR(co_await Flush());
      }
    }
  }

  // Returns the key of the last row.
  Result<std::string_view> AddRows(std::string_view rows) {
    const metadata::Group* group = service_.metadata().snapshot()->FindGroup(move_.colocation_id);
    if (group == nullptr && move_.colocation_id != 0) {
      return MakeError(sqlstate::kSerializationFailure, "the schema change was rolled back");
    }
    std::string_view key;
    for (types::RowReader reader(rows); !reader.at_end();) {
      ASSIGN_OR_RETURN(const std::string_view values,
                       ReadEncodedValues(reader, move_.column_count));
      ASSIGN_OR_RETURN(key, ReadEncodedValues(reader, move_.key_count));
      buffered_bytes_ += values.size();
      if (group != nullptr) {
        AddShardRow(*group, values);
        continue;
      }
      storage::AppendUpsertedRow({++last_row_id_, values, move_.table_id}, reference_rows_);
    }
    return key;
  }

  void AddShardRow(const metadata::Group& group, std::string_view values) {
    const types::ValueView key = GetColumn(values, move_.distribution_column_id);
    rpc::RowSet& batch = batches_[group.shard_map.GetShardIdForHash(
        types::HashValue(move_.distribution_type_oid, key))];
    batch.set_column_count(move_.column_count);
    batch.set_row_count(batch.row_count() + 1);
    batch.mutable_rows()->append(values);
  }

  Task<Status> Flush() {
    std::vector<ShardId> shard_ids;
    for (const auto& entry : batches_) shard_ids.push_back(entry.first);
    Task<Status> inserts =
        service_.VisitShards(std::move(shard_ids), [this](ShardId id) { return Insert(id); });
    CO_RETURN_IF_ERROR(co_await inserts);
    KINTSUGI_PROBE("schema.rows_moved");
    batches_.clear();
    buffered_bytes_ = 0;
    co_return Status();
  }

  Task<Status> Insert(ShardId shard_id) {
    rpc::Statement insert;
    insert.set_sql(move_.insert_sql);
    *insert.add_inputs() = std::move(batches_[shard_id]);
    Task<Result<std::string>> write = locks_.shard_runner().Write(
        shard_id, std::move(insert), {.table_ids = {rpc::GetJobTableId(move_.table_id)}});
    const Result<std::string> rows = co_await write;
    co_return rows.status();
  }

  SchemaService& service_;
  SchemaLocks& locks_;
  const sql::ddl::TableMove& move_;
  std::string* reference_rows_;
  std::map<ShardId, rpc::RowSet> batches_;
  size_t buffered_bytes_ = 0;
  uint64_t last_row_id_ = 0;
};

}  // namespace

Task<Status> MoveTable(SchemaService& service, SchemaLocks& locks, const sql::ddl::TableMove& move,
                       std::string* reference_rows) {
  TableCopy copy(service, locks, move, reference_rows);
  co_return co_await copy.Run();
}

}  // namespace kintsugi::coordinator
