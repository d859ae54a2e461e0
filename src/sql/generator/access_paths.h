#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sql/tree/relation.h"

// Predicts which relations SQLite would scan once for each row of another. A wrong prediction
// changes no result. See journal/joins-and-offsets.md.
namespace kintsugi::sql {

// In increasing order of cost.
enum class AccessPath { kIndex, kTemporaryIndex, kScan };

// If `condition` equates an expression of only `variables` with an expression of only other
// variables, returns the argument index of the former.
std::optional<size_t> FindLookupKey(const Expression& condition, const VariableSet& variables);

// Whether `relation` filters a table by a whole unique key, whose values read no variables but
// `fixed_variables`.
bool IsUniqueLookup(const Relation& relation, const VariableSet& fixed_variables);

// Columns of tables, with the value that a filter gives them in the whole statement.
using ColumnConstants = std::map<VariableId, ExpressionPtr>;
ColumnConstants FindColumnConstants(const Relation& relation);
// If the table `relation`, in its filter or in `conditions`, equates columns with those of
// `constants`, returns a copy that filters them by those values too. Otherwise returns null.
RelationPtr AddImpliedFilter(const Relation& relation, const ExpressionList& conditions,
                             const ColumnConstants& constants);

// Whether SQLite can find the rows of `relation` that have a given `key` without a scan.
bool IsSearchable(const Relation& relation, const ExpressionPtr& key);

// Whether `conditions` look up rows of `relation` by an equality, and no index serves any of them.
// `fixed_variables` have one value in the whole statement.
bool NeedsTemporaryIndex(const Relation& relation, const ExpressionList& conditions,
                         const VariableSet& fixed_variables);

// Returns the filtered table below the select lists of `relation`, if one of its indexes is ordered
// by `key`. Otherwise returns null.
const Relation* FindOrderedScan(const Relation& relation, const ExpressionPtr& key);

// Whether `aggregation` scans a table, and no index yields its groups in order without a lookup for
// each row. If the reader `may_stop_early`, any index with that order will do.
bool GroupsManyUnorderedRows(const Relation& aggregation, bool may_stop_early);

struct JoinLoop {
  size_t child_index = 0;
  AccessPath path = AccessPath::kScan;
  bool is_order_forced = false;  // SQLite must not move it before the preceding loops.
};

// Returns the children of the inner join `join`, outermost first, in the order that needs the
// fewest repeated scans and then the fewest temporary indexes.
std::vector<JoinLoop> ChooseJoinOrder(const Relation& join, const VariableSet& fixed_variables);

}  // namespace kintsugi::sql
