#pragma once

#include <span>
#include <vector>

#include "catalog/names.h"
#include "common/status.h"
#include "sql/parser.h"
#include "sql/plan.h"
#include "sql/system_catalog.h"
#include "types/context.h"
#include "types/type.h"

// namespace kintsugi::catalog

// Compiles statements into plans. Every function is pure and thread-safe.
namespace kintsugi::sql {

struct Catalogs {
  const catalog::Catalog& user;
  const SystemCatalog& system;
  const catalog::SearchPath& search_path = catalog::GetDefaultSearchPath();

  catalog::NameResolver GetNames() const { return {user.definitions(), search_path}; }
};

// Whether Compile takes `statement`: SELECT, VALUES, TABLE, INSERT, UPDATE, DELETE or EXPLAIN.
bool IsPlannable(const pg_query::Node& statement);

// `parameter_types` are the types that the client declared. 0, unknown and missing ones are
// inferred. A caller that supplies no parameters must refuse a plan that has some (42P02).
// With `preparation_context` the plan is that of a prepared statement: literals are converted in
// that context, and an error in a constant expression is raised only when the plan runs.
Result<Plan> Compile(const ParsedStatement& statement, const Catalogs& catalogs,
                     std::span<const types::Oid> parameter_types = {},
                     const types::EvaluationContext* preparation_context = nullptr);

// The next two functions read only the relation, column list, query and WHERE of `statement`, a
// CopyStmt, and leave its options to the caller.

// Compiles COPY ... FROM into an INSERT of the input RowSource::Kind::kCopyRows, with defaults and
// sequence values. `result_columns` describes the columns of that input; `returns_rows` is false.
// Run the plan once per batch of rows, all in one transaction.
Result<Plan> CompileCopyFrom(const ParsedStatement& statement, const Catalogs& catalogs);

// Compiles COPY ... TO into the query that produces its rows.
Result<Plan> CompileCopyTo(const ParsedStatement& statement, const Catalogs& catalogs);

}  // namespace kintsugi::sql
