#include "unit/sql/plan_runner.h"

#include "sql/ddl/shard_schema.h"
#include "sql/deferred_error.h"
#include "types/array.h"
#include "types/hash.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::sql {
namespace {

void CheckStatus(const Status& status) {
  if (!status.ok()) FailCheck(status.ToString(), __FILE__, __LINE__);
}

size_t GetShardIndex(const Step& step, types::ValueView key) {
  return types::HashValue(step.key_type.oid, key) % PlanRunner::kShardCount;
}

}  // namespace

PlanRunner::PlanRunner(std::string_view schema,
                       const std::map<std::string, std::string>& distribution)
    : reference_snapshot_(std::make_shared<storage::ReferenceSnapshot>()) {
  const catalog::Catalog empty(catalog::MakeInitialCatalog("kintsugi", ""));
  ddl::Draft draft{.catalog = empty.definitions()};
  const ddl::EditContext context{.role_id = catalog::kBootstrapRoleId,
                                 .session_role_id = catalog::kBootstrapRoleId,
                                 .default_shard_count = kShardCount};
  const Result<std::vector<ParsedStatement>> statements = ParseQuery(schema);
  CheckStatus(statements.status());
  for (const ParsedStatement& statement : *statements) {
    CheckStatus(ddl::ApplyStatement(statement, context, &draft).status());
  }
  for (const auto& entry : distribution) {
    DistributionRequest request{.table_name = entry.first};
    if (!entry.second.empty()) request.column_name = entry.second;
    CheckStatus(ddl::ApplyDistribution(request, context, &draft).status());
  }
  catalog_ = std::make_unique<catalog::Catalog>(draft.catalog);
  for (const auto& migration : ddl::GenerateMigrations(empty, *catalog_)) {
    for (size_t i = 0; i < kShardCount && migration.first != 0; ++i) {
      for (const rpc::SchemaStep& step : migration.second) {
        CheckStatus(GetShard(migration.first, i).ExecuteScript(step.sql()).status);
      }
    }
  }
  for (const catalog::Table* table : catalog_->GetGroupTables(0)) {
    const std::string name = catalog::GetPhysicalTableName(table->id());
    CheckStatus(GetShard(0, 1).ExecuteScript(ddl::RenderCreateTable(*table, name)).status);
  }
}

// Group 0 holds the coordinator's connection, at index 0, and the reference writer's.
storage::Database& PlanRunner::GetShard(ColocationId colocation_id, size_t shard_index) {
  std::unique_ptr<storage::Database>& database = shards_[{colocation_id, shard_index}];
  if (database == nullptr) database = *storage::Database::OpenLocal();
  return *database;
}

Result<Plan> PlanRunner::CompileText(std::string_view query) const {
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(query));
  if (statements[0].node->has_copy_stmt()) return CompileCopyFrom(statements[0], GetCatalogs());
  return Compile(statements[0], GetCatalogs());
}

types::Value PlanRunner::GetValue(const ValueSource& source) const {
  if (source.kind == ValueSource::Kind::kParameter) return parameters_.at(source.index);
  if (source.kind == ValueSource::Kind::kConstant) return source.constant;
  if (source.kind == ValueSource::Kind::kStepError) {
    return types::Value(GetErrorField(results_.at(source.index).deferred_error, source.column));
  }
  const std::vector<types::Value>& values = results_.at(source.index).values;
  return values.empty() ? types::Value() : values[source.column];
}

PlanRunner::RowSet PlanRunner::GetInput(const RowSource& source) const {
  if (source.kind == RowSource::Kind::kStepResult) return results_.at(source.index);
  RowSet rows{source.column_count};
  if (source.kind == RowSource::Kind::kCopyRows) rows.values = copy_rows_;
  for (const ValueSource& value : source.values) rows.values.push_back(GetValue(value));
  return rows;
}

// Returns the inputs for each index of a connection on which the step runs.
std::map<size_t, std::vector<PlanRunner::RowSet>> PlanRunner::RouteStep(
    const Step& step, const std::vector<RowSet>& inputs) {
  std::map<size_t, std::vector<RowSet>> routes;
  if (step.route == Route::kKeys) {
    for (const KeySource& key : step.keys) {
      const types::Value value = GetValue(key.value);
      std::vector<types::ValueView> keys = {value};
      if (key.is_array && !value.is_null()) keys = types::DecodeArray(value).elements;
      if (keys.empty()) keys.emplace_back();
      for (const types::ValueView element : keys) {
        auto& routed = routes.try_emplace(GetShardIndex(step, element), inputs).first->second;
        for (size_t i = 0; i < inputs.size(); ++i) {
          if (step.inputs[i].kind == RowSource::Kind::kShardKeys) {
            routed[i].values.emplace_back(element);
          }
        }
      }
    }
  } else if (step.route == Route::kPartitionedInput) {
    const RowSet& rows = inputs[0];
    std::vector<RowSet> empty_inputs = inputs;
    empty_inputs[0].values.clear();
    for (size_t i = 0; i < rows.values.size(); ++i) {
      const types::Value& key = rows.values[i - i % rows.column_count + step.key_column];
      const auto route = routes.try_emplace(GetShardIndex(step, key), empty_inputs).first;
      route->second[0].values.push_back(rows.values[i]);
    }
  } else if (step.route == Route::kAllShards) {
    for (size_t i = 0; i < kShardCount; ++i) routes[i] = inputs;
  } else {
    routes[step.route == Route::kReferenceWrite ? 1 : 0] = inputs;
  }
  return routes;
}

Status PlanRunner::RunStatement(const Step& step, const std::vector<RowSet>& inputs,
                                storage::Database& database, RowSet* result) {
  rpc::Statement statement;
  statement.set_sql(step.sql);
  statement.mutable_context()->set_random_seed(++statement_count_);
  for (const ValueSource& source : step.parameters) {
    types::AppendValue(GetValue(source), statement.mutable_parameters());
  }
  for (const RowSet& input : inputs) {
    rpc::RowSet* rows = statement.add_inputs();
    rows->set_column_count(input.column_count);
    rows->set_row_count(input.values.size() / input.column_count);
    types::AppendRow(std::span<const types::Value>(input.values), rows->mutable_rows());
  }
  const storage::ExecuteResult executed =
      write_executor_ && step.TakesLocks()
          ? write_executor_(step, statement, database)
          : database.Execute(statement, {.reference_snapshot = reference_snapshot_.get()});
  RETURN_IF_ERROR(executed.status);
  result->changed_row_count += executed.changed_row_count;
  ASSIGN_OR_RETURN(const std::vector<types::Value> values, types::DecodeValues(executed.rows));
  KINTSUGI_CHECK(values.size() == executed.row_count * result->column_count);
  result->values.insert(result->values.end(), values.begin(), values.end());
  return {};
}

void PlanRunner::PublishReferenceTable(const catalog::Table& table) {
  RowSet rows{static_cast<size_t>(table.columns_size())};
  const Step scan{.sql = "SELECT * FROM " + catalog::GetPhysicalTableName(table.id())};
  CheckStatus(RunStatement(scan, {}, GetShard(0, 1), &rows));
  rpc::ReferenceChange change;
  change.add_cleared_table_ids(table.id());
  for (size_t start = 0; start < rows.values.size(); start += rows.column_count) {
    rpc::ReferenceRow* row = change.add_upserted_rows();
    row->set_table_id(table.id());
    row->set_row_id(start + 1);
    types::AppendRow(std::span<const types::Value>(&rows.values[start], rows.column_count),
                     row->mutable_values());
  }
  reference_snapshot_ = reference_snapshot_->Apply(change.SerializeAsString());
}

Result<PlanRunner::RowSet> PlanRunner::RunStep(const Step& step) {
  for (const size_t index : ListRequiredSteps(step))
    RETURN_IF_ERROR(results_[index].deferred_error);
  std::vector<RowSet> inputs;
  for (const RowSource& source : step.inputs) inputs.push_back(GetInput(source));
  RowSet result{step.column_count};
  if (step.route == Route::kNextSequenceValue) {
    const auto draw = [&] {
      result.values.push_back(types::Value::Integer(++sequence_values_[step.sequence_id]));
    };
    if (inputs.empty()) draw();
    for (size_t i = 0; !inputs.empty() && i < inputs[0].values.size(); ++i) {
      result.values.push_back(inputs[0].values[i]);
      if ((i + 1) % inputs[0].column_count == 0) draw();
    }
    return result;
  }
  for (const auto& route : RouteStep(step, inputs)) {
    RETURN_IF_ERROR(
        RunStatement(step, route.second, GetShard(step.colocation_id, route.first), &result));
  }
  if (step.route == Route::kReferenceWrite)
    PublishReferenceTable(*catalog_->FindTable(step.written_table_id));
  return result;
}

std::string PlanRunner::RunPlan(const Plan& plan, const std::vector<types::Value>& parameters,
                                const std::vector<types::Value>& copy_rows) {
  parameters_ = parameters;
  copy_rows_ = copy_rows;
  results_.clear();
  for (const Step& step : plan.steps) {
    Result<RowSet> result = RunStep(step);
    if (!result.ok() && DefersError(step, result.status())) {
      result = RowSet{.column_count = step.column_count, .deferred_error = result.status()};
    }
    if (result.status().HasCode(sqlstate::kInternalError))
      return result.status().ToString() + step.sql;
    if (!result.ok()) return "error " + result.status().error().sqlstate;
    results_.push_back(*result);
  }
  if (!plan.returns_rows) {
    return fmt::format("count {}", results_[plan.counted_step.value_or(0)].changed_row_count);
  }
  std::string text;
  const RowSet& rows = results_.back();
  for (size_t i = 0; i < rows.values.size(); ++i) {
    const size_t column = i % rows.column_count;
    if (column >= plan.result_columns.size()) continue;
    if (i > 0) text += column == 0 ? ';' : '|';
    const types::Oid type = plan.result_columns[column].type.oid;
    text += rows.values[i].is_null() ? "NULL" : types::FormatText(type, rows.values[i], {});
  }
  return text;
}

std::string PlanRunner::RunQuery(std::string_view query,
                                 const std::vector<types::Value>& parameters) {
  const Result<Plan> plan = CompileText(query);
  return plan.ok() ? RunPlan(*plan, parameters) : "error " + plan.status().error().sqlstate;
}

std::string PlanRunner::ExplainStep(const Step& step) {
  Step explain{.sql = "EXPLAIN QUERY PLAN " + step.sql};
  explain.parameters.resize(step.parameters.size());
  RowSet rows{4};
  CheckStatus(RunStatement(explain, {}, GetShard(step.colocation_id, 0), &rows));
  std::string text;
  for (size_t i = 3; i < rows.values.size(); i += 4) text.append(rows.values[i].bytes()) += '\n';
  return text;
}

}  // namespace kintsugi::sql
