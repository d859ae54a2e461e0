#include "coordinator/schema/validation.h"

#include <map>
#include <utility>

#include "coordinator/reference/rows.h"
#include "io/long_work.h"
#include "storage/execution/database.h"
#include "types/hash.h"

namespace kintsugi::coordinator {
namespace {

// Stands for the reference rows on this coordinator.
constexpr ShardId kLocalShardId = 0;

class Validator {
 public:
  Validator(SchemaService& service, ShardRunner& shards, ReferenceSnapshotPtr references,
            const sql::ddl::Validation& validation)
      : service_(service),
        shards_(shards),
        references_(std::move(references)),
        validation_(validation) {
    statement_.set_sql(validation.sql);
    KINTSUGI_CHECK(statement_.mutable_context()->ParseFromString(validation.context));
  }

  Task<Status> Run(const catalog::Catalog& catalog) {
    if (validation_.key_source.has_value()) {
      const sql::ddl::KeySource& source = *validation_.key_source;
      return service_.VisitShards(ListShards(source.colocation_id),
                                  [this, &source](ShardId id) { return ValidateKeys(source, id); });
    }
    if (validation_.input_table_id != 0) {
      *statement_.add_inputs() =
          ExportRows(*catalog.FindTable(validation_.input_table_id), *references_);
    }
    return service_.VisitShards(
        ListShards(validation_.colocation_id),
        [this](ShardId id) { return ValidateShard(id, statement_); }, statement_.ByteSizeLong());
  }

 private:
  std::vector<ShardId> ListShards(ColocationId group_id) const {
    return group_id == 0 ? std::vector(1, kLocalShardId) : service_.ListShards(group_id);
  }

  Task<Result<std::string>> Read(ShardId shard_id, rpc::Statement statement) {
    if (shard_id != kLocalShardId) co_return co_await shards_.Read(shard_id, std::move(statement));
    const auto rows = std::make_shared<std::string>();
    auto work = [statement = std::move(statement), references = references_, rows]() -> Status {
      ASSIGN_OR_RETURN(const auto database, storage::Database::OpenLocal());
      storage::ExecuteResult result =
          database->Execute(statement, {.reference_snapshot = references.get()});
      *rows = std::move(result.rows);
      return result.status;
    };
    Task<Status> execution = RunLongWork(service_.loop(), std::move(work));
    CO_RETURN_IF_ERROR(co_await execution);
    co_return std::move(*rows);
  }

  Task<Status> ValidateShard(ShardId shard_id, rpc::Statement statement) {
    const Result<std::string> rows = co_await Read(shard_id, std::move(statement));
    co_return rows.status();
  }

  Result<std::map<ShardId, rpc::RowSet>> PartitionKeys(const sql::ddl::KeySource& source,
                                                       std::string_view keys) const {
    const metadata::Group* group =
        service_.metadata().snapshot()->FindGroup(validation_.colocation_id);
    std::map<ShardId, rpc::RowSet> inputs;
    for (types::RowReader reader(keys); !reader.at_end();) {
      ASSIGN_OR_RETURN(const std::string_view key, ReadEncodedValues(reader, source.column_count));
      uint64_t hash = 0;
      if (source.distribution_column_index != 0) {
        const types::ValueView value = GetColumn(key, source.distribution_column_index);
        if (!value.is_null()) hash = types::HashValue(source.distribution_type_oid, value);
      }
      // A group that is not published has only empty tables, which the query does not name.
      rpc::RowSet& input =
          inputs[group != nullptr ? group->shard_map.GetShardIdForHash(hash) : kLocalShardId];
      input.set_column_count(source.column_count);
      input.set_row_count(input.row_count() + 1);
      input.mutable_rows()->append(key);
    }
    return inputs;
  }

  Task<Status> ValidateKeys(const sql::ddl::KeySource& source, ShardId source_shard_id) {
    rpc::Statement query = statement_;
    query.set_sql(source.sql);
    CO_ASSIGN_OR_RETURN(const std::string keys, co_await Read(source_shard_id, std::move(query)));
    CO_ASSIGN_OR_RETURN(auto inputs, PartitionKeys(source, keys));
    for (auto& entry : inputs) {
      rpc::Statement statement = statement_;
      *statement.add_inputs() = std::move(entry.second);
      CO_RETURN_IF_ERROR(co_await ValidateShard(entry.first, std::move(statement)));
    }
    co_return Status();
  }

  SchemaService& service_;
  ShardRunner& shards_;
  const ReferenceSnapshotPtr references_;
  const sql::ddl::Validation& validation_;
  rpc::Statement statement_;
};

}  // namespace

Task<Status> RunValidation(SchemaService& service, ShardRunner& shards,
                           const catalog::Catalog& catalog, ReferenceSnapshotPtr references,
                           const sql::ddl::Validation& validation) {
  Validator validator(service, shards, std::move(references), validation);
  co_return co_await validator.Run(catalog);
}

}  // namespace kintsugi::coordinator
