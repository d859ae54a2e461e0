#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "sql/plan.h"

namespace kintsugi::sql {

struct ExplainOptions {
  bool is_verbose = false;  // Adds the SQLite text of each step.
  bool analyzes = false;
  bool shows_timing = true;
  bool shows_summary = true;
};

// What EXPLAIN ANALYZE runs, and the lines to which it adds the measurements.
struct Analysis {
  Plan plan;
  ExplainOptions options;
  std::vector<std::vector<std::string>> step_descriptions;
};

struct ExplainedStatement {
  Plan plan;
  ExplainOptions options;
  // Empty, or for each step the lines that say how it reads its tables.
  std::vector<std::vector<std::string>> table_accesses;
};

// Returns a plan whose rows describe the steps of statement.plan.
Plan MakeExplainPlan(ExplainedStatement statement, const catalog::Catalog& catalog);

}  // namespace kintsugi::sql
