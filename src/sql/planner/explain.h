#pragma once

#include "catalog/catalog.h"
#include "sql/plan.h"

namespace kintsugi::sql {

// Returns a plan whose rows describe the steps of `plan`. `is_verbose` adds their SQLite text.
Plan MakeExplainPlan(const Plan& plan, const catalog::Catalog& catalog, bool is_verbose);

}  // namespace kintsugi::sql
