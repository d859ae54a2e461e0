#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {

// A write while it is being bound.
struct Binder::WriteTarget {
  const catalog::Table* table = nullptr;
  std::string name;                             // The alias, or the table's name.
  std::optional<uint32_t> schema_id;            // See ScopeItem.
  std::vector<const catalog::Column*> columns;  // The column list of an INSERT.
  RelationPtr source;
  WriteAction action;
  std::vector<catalog::ColumnId> merge_column_ids;  // Those that any clause of its MERGE assigns.
  bool has_joined_source = false;
  bool has_value_row = false;  // `source` computes the only row of INSERT ... VALUES.
};

// Returns the named columns, or all columns if `names` is empty.
Result<std::vector<const catalog::Column*>> FindColumns(const catalog::Table& table,
                                                        const std::vector<std::string>& names);

// Assigns the step calls of `scope` that have no column yet to `column`.
void AssignCallsToColumn(const catalog::Table& table, const catalog::Column& column, Scope* scope);

// PostgreSQL evaluates the values of a written row in the order of the table's columns.
void SortByColumn(const catalog::Table& table, const WriteAction& action,
                  std::vector<Definition>* definitions);

// A row cannot move to another shard, so its distribution column may only be set to its own value.
ExpressionPtr GuardDistributionColumn(const catalog::Table& table, const catalog::Column& column,
                                      const ExpressionPtr& value, const ExpressionPtr& old_value);

}  // namespace kintsugi::sql
