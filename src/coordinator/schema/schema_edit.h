#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/status.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/statement.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// A DDL statement or a distribution call, with all that is needed to apply it again.
struct SchemaEdit {
  Result<std::vector<Error>> ApplyTo(sql::ddl::Draft* draft) const {
    return statement.has_value() ? sql::ddl::ApplyStatement(*statement, context, draft)
                                 : sql::ddl::ApplyDistribution(distribution, context, draft);
  }
  bool IsTruncation() const {
    return statement.has_value() && statement->node->has_truncate_stmt();
  }

  std::optional<sql::ParsedStatement> statement;
  sql::DistributionRequest distribution;
  sql::ddl::EditContext context;
};

inline Status ReplayEdits(std::span<const SchemaEdit> edits, sql::ddl::Draft* draft) {
  for (const SchemaEdit& edit : edits) RETURN_IF_ERROR(edit.ApplyTo(draft).status());
  return {};
}

}  // namespace kintsugi::coordinator
