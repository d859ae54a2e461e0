#include "coordinator/session/table_accesses.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "sql/ddl/shard_schema.h"
#include "storage/execution/database.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// The objects that a step's SQLite text names.
struct StepObjects {
  std::map<std::string, const catalog::Table*> tables;  // By physical name, and by alias.
  std::vector<catalog::TableIndex> inverted_indexes;
};

StepObjects FindStepObjects(const sql::Step& step, const catalog::Catalog& catalog) {
  // The second alternative skips string constants.
  static const RE2& pattern =
      *new RE2(R"(kintsugi_search\('i(\d+)'|'[^']*'|\bt(\d+)\b(?: AS (r\d+))?)", RE2::Latin1);
  StepObjects objects;
  re2::StringPiece text(step.sql);
  std::string index_number, table_number, alias;
  while (RE2::FindAndConsume(&text, pattern, &index_number, &table_number, &alias)) {
    catalog::ObjectId id = 0;
    if (absl::SimpleAtoi(index_number, &id)) {
      objects.inverted_indexes.push_back(catalog.FindIndex(id));
    } else if (absl::SimpleAtoi(table_number, &id) && catalog.FindTable(id) != nullptr) {
      objects.tables[catalog::GetPhysicalTableName(id)] = catalog.FindTable(id);
      if (!alias.empty()) objects.tables[alias] = catalog.FindTable(id);
    }
  }
  return objects;
}

// Translates a line of EXPLAIN QUERY PLAN. Returns "" unless it reads one of the user's tables.
std::string DescribeAccess(const std::string& detail, const StepObjects& objects) {
  static const RE2& pattern = *new RE2(
      R"((SCAN|SEARCH) (\w+)(?: USING (?:(INTEGER )?(PRIMARY KEY)|(?:COVERING )?INDEX i(\d+)))?.*)");
  std::string action, name, row_id, primary_key, index_number;
  if (!RE2::FullMatch(detail, pattern, &action, &name, &row_id, &primary_key, &index_number)) {
    return "";
  }
  const auto entry = objects.tables.find(name);
  // The step's own line names a global index.
  if (entry == objects.tables.end() || entry->second->is_entry_table()) return "";
  const catalog::Table& table = *entry->second;
  if (!row_id.empty()) return fmt::format("Search {} by row id", table.name());
  const catalog::Index* index = primary_key.empty() ? nullptr : catalog::FindClusteringKey(table);
  if (catalog::ObjectId id = 0; absl::SimpleAtoi(index_number, &id)) {
    index = catalog::FindIndex(table, id);
  }
  // A search of an automatic index scans the table to build it.
  if (index == nullptr) return "Scan " + table.name();
  return fmt::format("{} {} using {}", action == "SCAN" ? "Scan" : "Search", table.name(),
                     index->name());
}

// An empty shard, whose tables are created when a step first names them.
class ModelShard {
 public:
  // Returns the `detail` column of the step's EXPLAIN QUERY PLAN.
  Result<std::vector<std::string>> ReadQueryPlan(const sql::Step& step,
                                                 const StepObjects& objects) {
    if (database_ == nullptr) {
      ASSIGN_OR_RETURN(database_, storage::Database::OpenLocal());
    }
    for (const auto& entry : objects.tables) RETURN_IF_ERROR(CreateTable(*entry.second));
    rpc::Statement statement;
    statement.set_sql("EXPLAIN QUERY PLAN " + step.sql);
    types::AppendRow(std::vector<types::ValueView>(step.parameters.size()),
                     statement.mutable_parameters());
    const storage::ExecuteResult result = database_->Execute(statement);
    RETURN_IF_ERROR(result.status);
    ASSIGN_OR_RETURN(const std::vector<types::Value> values, types::DecodeValues(result.rows));
    constexpr size_t kColumnCount = 4;
    std::vector<std::string> details;
    for (size_t index = kColumnCount - 1; index < values.size(); index += kColumnCount) {
      details.emplace_back(values[index].bytes());
    }
    return details;
  }

 private:
  Status CreateTable(const catalog::Table& table) {
    if (!table_ids_.insert(table.id()).second) return {};
    std::string script =
        sql::ddl::RenderCreateTable(table, catalog::GetPhysicalTableName(table.id()));
    for (const auto& index : sql::ddl::GenerateIndexes(table)) script += ";" + index.create_sql;
    return database_->ExecuteScript(script).status;
  }

  std::unique_ptr<storage::Database> database_;
  std::set<TableId> table_ids_;
};

}  // namespace

Result<std::vector<std::vector<std::string>>> ListTableAccesses(const sql::Plan& plan,
                                                                const catalog::Catalog& catalog) {
  ModelShard shard;
  std::vector<std::vector<std::string>> accesses;
  for (const sql::Step& step : plan.steps) {
    std::vector<std::string>& lines = accesses.emplace_back();
    if (!step.RunsOnShards()) continue;
    const auto add_line = [&](std::string line) {
      if (line.empty() || std::find(lines.begin(), lines.end(), line) != lines.end()) return;
      lines.push_back(std::move(line));
    };
    const StepObjects objects = FindStepObjects(step, catalog);
    for (const catalog::TableIndex& entry : objects.inverted_indexes) {
      add_line(fmt::format("Search {} using {}", entry.table->name(), entry.index->name()));
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> details, shard.ReadQueryPlan(step, objects));
    for (const std::string& detail : details) add_line(DescribeAccess(detail, objects));
  }
  return accesses;
}

}  // namespace kintsugi::coordinator
