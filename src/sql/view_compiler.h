#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "sql/compiler.h"

namespace kintsugi::sql {

struct CompiledView {
  catalog::ViewQuery query;
  std::vector<ResultColumn> columns;
  std::set<uint32_t> named_schema_ids;
};

// Checks the query of a new view, and returns its stored form. `text` has no TABLE shorthand.
// `evaluation` is that of the session that defines the view.
Result<CompiledView> CompileView(const std::string& text, const Catalogs& catalogs,
                                 const types::EvaluationContext& evaluation);

}  // namespace kintsugi::sql
