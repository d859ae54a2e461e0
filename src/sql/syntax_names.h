#pragma once

#include <string>
#include <string_view>

#include "pg_query.pb.h"

// The SQL spelling of the names in pg_query.proto, for error messages.
namespace kintsugi::sql {

// `name` is a field's name: create_trig_stmt gives "CREATE TRIGGER".
std::string DescribeField(std::string_view name);
// OBJECT_MATVIEW gives "materialized view".
std::string DescribeObjectType(pg_query::ObjectType type);
// AT_EnableTrigAll gives "ENABLE TRIGGER ALL".
std::string DescribeAlterTableAction(pg_query::AlterTableType action);

}  // namespace kintsugi::sql
