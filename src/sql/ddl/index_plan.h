#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "rpc/schema.pb.h"

// The SQLite text that validates a new index, and that builds it beside writes.
namespace kintsugi::sql::ddl {

// Whether computing a row's entry evaluates an expression, which may fail.
bool HasExpressions(const catalog::Index& index);

// Everything about an index that existing rows can violate.
std::string DescribeIndexRules(const catalog::Index& index);

// The values of a row's entry, over unqualified columns. They are NULL outside the predicate.
std::vector<std::string> RenderKeyValues(const catalog::Index& index);
// A condition on unqualified columns that is never true, and fails where computing the entry would.
std::string RenderKeyEvaluation(const catalog::Index& index);
// A relation with the keys k0, k1, ... of the relation `rows`. They are NULL outside the predicate.
std::string RenderIndexKeys(const catalog::Index& index, const std::string& rows);
// A query that raises PostgreSQL's error if such a relation of `keys` has a duplicate.
std::string RenderUniquenessCheck(const catalog::Table& table, const catalog::Index& index,
                                  const std::string& keys);
// A trigger's statement that raises the error of a unique index if NEW duplicates another row.
std::string RenderUniquenessTrigger(const catalog::Table& table, const catalog::Index& index);

// Returns it without completion steps. Shards do not have the columns above `last_column_id` yet,
// so their initial values replace them.
rpc::HiddenIndex MakeHiddenIndex(const catalog::Table& table, const catalog::Index& index,
                                 catalog::ColumnId last_column_id, std::string name);
// The keys of a complete hidden index, like RenderIndexKeys.
std::string RenderHiddenIndexKeys(const rpc::HiddenIndex& index);
// Whether a complete hidden index has two entries with the keys r.k0, r.k1, ...
std::string RenderHasDuplicate(const rpc::HiddenIndex& index);

}  // namespace kintsugi::sql::ddl
