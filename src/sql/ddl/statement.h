#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/parser.h"

namespace kintsugi::sql {

// Whether the statement is a schema change, TRUNCATE, role or privilege statement, COMMENT, VACUUM
// or ANALYZE.
bool IsDdlStatement(const pg_query::Node& statement);

// The command tag of such a statement, such as "CREATE TABLE".
std::string GetDdlCommandTag(const pg_query::Node& statement);

// The arguments of create_distributed_table or, without `column_name`, of create_reference_table.
struct DistributionRequest {
  // As a regclass literal: optionally quoted and schema-qualified, or an OID.
  std::string table_name;
  std::optional<std::string> column_name;
  std::string distribution_type = "hash";
  std::string colocate_with = "default";
  std::optional<int64_t> shard_count;
  std::optional<int64_t> placement_count;
  uint32_t dumped_group_id = 0;  // With 'none': tables that have the same one share a group.
};

// Fails with 22023 unless `placement_count` is in its range.
Status CheckPlacementCountArgument(int64_t placement_count);

}  // namespace kintsugi::sql
