#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "sql/plan.h"

namespace kintsugi::sql {

std::vector<ResultColumn> ListResultColumns(const catalog::Table& table);
// The only column of a function without output parameters has no name.
std::vector<ResultColumn> ListResultColumns(const catalog::Function& function,
                                            const catalog::Catalog& catalog);

// "name(integer,text)", for messages.
std::string DescribeFunction(const catalog::Function& function);

}  // namespace kintsugi::sql
