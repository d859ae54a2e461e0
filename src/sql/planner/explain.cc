#include "sql/planner/explain.h"

#include <fmt/format.h>

#include <set>

#include "catalog/global_indexes.h"
#include "sql/index_maintenance.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

std::string DescribeKey(const KeySource& key, types::Oid type) {
  const ValueSource& source = key.value;
  std::string text = "NULL";
  if (source.kind == ValueSource::Kind::kParameter) {
    text = fmt::format("${}", source.index + 1);
  } else if (source.kind == ValueSource::Kind::kStepResult) {
    text = fmt::format("result of step {}", source.index + 1);
  } else if (!source.constant.is_null()) {
    text = types::FormatText(key.is_array ? types::GetArrayType(type) : type, source.constant, {});
  }
  return key.is_array ? fmt::format("ANY ({})", text) : text;
}

std::string DescribeRoute(const Step& step, const catalog::Catalog& catalog) {
  const catalog::ColocationGroup* group = catalog.FindGroup(step.colocation_id);
  const std::string shards =
      fmt::format("{} shards of co-location group {}", group == nullptr ? 0 : group->shard_count(),
                  step.colocation_id);
  switch (step.route) {
    case Route::kCoordinator:
      return "on the coordinator";
    case Route::kKeys: {
      std::vector<std::string> keys;
      for (const KeySource& key : step.keys) keys.push_back(DescribeKey(key, step.key_type.oid));
      const bool is_single = keys.size() == 1 && !step.keys[0].is_array;
      return fmt::format("on {} of {}, by key: {}", is_single ? "one" : "some", shards,
                         fmt::join(keys, ", "));
    }
    case Route::kAllShards:
      return "on all " + shards;
    case Route::kPlainShard:
      return "on the shard of the plain tables";
    case Route::kPartitionedInput:
      return fmt::format("on some of {}, by the key of each input row", shards);
    default:
      return "in the reference writer";
  }
}

std::string DescribeIndex(TableId entry_table_id, const catalog::Catalog& catalog) {
  return "global index " +
         catalog::FindIndexOfEntryTable(catalog, *catalog.FindTable(entry_table_id)).index->name();
}

std::string DescribeStep(const Step& step, const catalog::Catalog& catalog) {
  if (step.route == Route::kRoutine) return "Call a function for each row";
  if (step.route == Route::kNextSequenceValue) {
    return "Draw from sequence " + catalog.FindSequence(step.sequence_id)->name();
  }
  std::string action = step.locks_rows ? "Lock and read" : "Read";
  if (step.global_index_id != 0) {
    action = "Read " + DescribeIndex(catalog.FindIndex(step.global_index_id).table->id(), catalog);
  }
  if (step.IsWrite()) action = "Write " + catalog.FindTable(step.written_table_id)->name();
  return action + " " + DescribeRoute(step, catalog);
}

std::set<size_t> GetReadStepNumbers(const Step& step) {
  std::set<size_t> numbers;
  for (const ValueSource& parameter : step.parameters) {
    if (parameter.kind == ValueSource::Kind::kStepResult) numbers.insert(parameter.index + 1);
  }
  for (const RowSource& input : step.inputs) {
    if (input.kind == RowSource::Kind::kStepResult) numbers.insert(input.index + 1);
  }
  return numbers;
}

std::vector<std::string> ListStepLines(const ExplainedStatement& statement, size_t index,
                                       const catalog::Catalog& catalog) {
  const Step& step = statement.plan.steps[index];
  std::vector<std::string> lines = {
      fmt::format("Step {}: {}", index + 1, DescribeStep(step, catalog))};
  if (const std::set<size_t> numbers = GetReadStepNumbers(step); !numbers.empty()) {
    lines.push_back(fmt::format("  Input steps: {}", fmt::join(numbers, ", ")));
  }
  if (!statement.table_accesses.empty()) {
    for (const std::string& access : statement.table_accesses[index])
      lines.push_back("  " + access);
  }
  if (step.colocation_id != 0 && (step.IsWrite() || step.locks_rows)) {
    lines.emplace_back(step.route != Route::kAllShards || step.key_search
                           ? "  Locks: its rows"
                           : "  Locks: whole shards");
  }
  if (statement.options.is_verbose && !step.sql.empty()) lines.push_back("  SQLite: " + step.sql);
  return lines;
}

}  // namespace

Plan MakeExplainPlan(ExplainedStatement statement, const catalog::Catalog& catalog) {
  Plan& plan = statement.plan;
  const ExplainOptions& options = statement.options;
  std::vector<std::vector<std::string>> descriptions;
  RowSource lines{.kind = RowSource::Kind::kValues, .column_count = 1};
  for (const Step& step : plan.steps) {
    descriptions.push_back(ListStepLines(statement, descriptions.size(), catalog));
    for (const auto& index : plan.index_maintenance) {
      if (&step != &plan.steps.back()) break;
      descriptions.back().push_back("  Then update " +
                                    DescribeIndex(index->entry_table_id, catalog));
    }
    for (const std::string& line : descriptions.back()) {
      lines.values.push_back({.constant = types::Value::Text(line)});
    }
  }
  if (options.analyzes) {
    plan.analysis = std::make_shared<Analysis>(Analysis{plan, options, std::move(descriptions)});
  } else {
    plan.checked_sequence_ids.clear();
  }
  plan.command = Command::kExplain;
  plan.returns_rows = true;
  plan.result_columns = {{.name = "QUERY PLAN", .type = types::oid::kText}};
  plan.steps = {
      {.sql = "SELECT c1 FROM kintsugi_rows(-1)", .inputs = {std::move(lines)}, .column_count = 1}};
  plan.counted_step.reset();
  plan.is_unique_lookup = false;
  return std::move(plan);
}

}  // namespace kintsugi::sql
