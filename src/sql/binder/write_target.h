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
  bool has_joined_source = false;
};

// Returns the named columns, or all columns if `names` is empty.
Result<std::vector<const catalog::Column*>> FindColumns(const catalog::Table& table,
                                                        const std::vector<std::string>& names);

// A row cannot move to another shard, so its distribution column may only be set to its own value.
ExpressionPtr GuardDistributionColumn(const catalog::Table& table, const catalog::Column& column,
                                      const ExpressionPtr& value, const ExpressionPtr& old_value);

}  // namespace kintsugi::sql
