#include "sql/function_result.h"

#include <fmt/format.h>

#include "catalog/functions.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {

std::vector<ResultColumn> ListResultColumns(const catalog::Table& table) {
  std::vector<ResultColumn> columns;
  for (const catalog::Column& column : table.columns()) {
    columns.push_back({column.name(), GetColumnType(column)});
  }
  return columns;
}

std::vector<ResultColumn> ListResultColumns(const catalog::Function& function,
                                            const catalog::Catalog& catalog) {
  if (function.result_table_id() != 0) {
    return ListResultColumns(*catalog.FindTableOrView(function.result_table_id()));
  }
  std::vector<ResultColumn> columns;
  for (const catalog::FunctionParameter& parameter : function.parameters()) {
    if (!parameter.is_output()) continue;
    const bool needs_name =
        parameter.name().empty() && function.result_type_oid() == types::oid::kRecord;
    columns.push_back({needs_name ? fmt::format("column{}", columns.size() + 1) : parameter.name(),
                       parameter.type_oid()});
  }
  if (columns.empty()) columns.push_back({"", function.result_type_oid()});
  return columns;
}

std::string DescribeFunction(const catalog::Function& function) {
  std::vector<std::string> names;
  for (const types::Oid type : catalog::ListInputTypes(function)) {
    names.push_back(types::FormatType(type));
  }
  return fmt::format("{}({})", function.name(), fmt::join(names, ","));
}

}  // namespace kintsugi::sql
