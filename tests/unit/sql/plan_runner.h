#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "sql/compiler.h"
#include "sql/ddl/draft.h"
#include "storage/execution/database.h"

namespace kintsugi::sql {

// Runs plans on one local connection per shard, without transactions. Has no system relations.
class PlanRunner : private SystemCatalog {
 public:
  static constexpr size_t kShardCount = 4;

  // `schema` holds DDL. `distribution` maps a table to its column, or to "" for a reference table.
  PlanRunner(std::string_view schema, const std::map<std::string, std::string>& distribution);

  Catalogs GetCatalogs() const { return {*catalog_, *this}; }
  Result<Plan> CompileText(std::string_view query) const;

  // These return rows as "1|a;2|NULL", the command's count as "count 2", or "error <SQLSTATE>".
  std::string RunQuery(std::string_view query, const std::vector<types::Value>& parameters = {});
  std::string RunPlan(const Plan& plan, const std::vector<types::Value>& parameters,
                      const std::vector<types::Value>& copy_rows = {});

  // Replaces Database::Execute for the steps that take locks.
  using WriteExecutor =
      std::function<storage::ExecuteResult(const Step&, rpc::Statement, storage::Database&)>;
  void set_write_executor(WriteExecutor executor) { write_executor_ = std::move(executor); }

  // SQLite's EXPLAIN QUERY PLAN for a step that runs on shards.
  std::string ExplainStep(const Step& step);

 private:
  struct RowSet {
    size_t column_count = 0;
    std::vector<types::Value> values;
    uint64_t changed_row_count = 0;
    Status deferred_error;
  };

  const SystemRelation* FindRelation(std::string_view, std::string_view) const override {
    return nullptr;
  }
  std::vector<const SystemFunction*> FindFunctions(std::string_view,
                                                   std::string_view) const override {
    return {};
  }

  storage::Database& GetShard(ColocationId colocation_id, size_t shard_index);
  types::Value GetValue(const ValueSource& source) const;
  RowSet GetInput(const RowSource& source) const;
  std::map<size_t, std::vector<RowSet>> RouteStep(const Step& step,
                                                  const std::vector<RowSet>& inputs);
  Result<RowSet> RunStep(const Step& step);
  Status RunStatement(const Step& step, const std::vector<RowSet>& inputs,
                      storage::Database& database, RowSet* result);
  void PublishReferenceTable(const catalog::Table& table);

  std::unique_ptr<catalog::Catalog> catalog_;
  std::map<std::pair<ColocationId, size_t>, std::unique_ptr<storage::Database>> shards_;
  std::shared_ptr<const storage::ReferenceSnapshot> reference_snapshot_;
  std::map<uint32_t, int64_t> sequence_values_;
  WriteExecutor write_executor_;
  uint64_t statement_count_ = 0;
  std::vector<types::Value> parameters_;
  std::vector<types::Value> copy_rows_;
  std::vector<RowSet> results_;
};

}  // namespace kintsugi::sql
