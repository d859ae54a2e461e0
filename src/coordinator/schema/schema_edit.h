#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/status.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/statement.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// The catalog's counters before an edit, and how many ids it drew from them.
struct AllocatedIds {
  bool operator==(const AllocatedIds&) const = default;

  catalog::ObjectId previous_object_id = 0;
  ColocationId previous_colocation_id = 0;
  size_t object_count = 0;
  size_t group_count = 0;
};

// A DDL statement or a distribution call, with all that is needed to apply it again.
struct SchemaEdit {
  // Returns the notices, and appends the ids that it drew to `*ids`.
  Result<std::vector<Error>> ApplyTo(sql::ddl::Draft* draft, std::vector<AllocatedIds>* ids) const;
  bool CreatesRole() const {
    return statement.has_value() && statement->node->has_create_role_stmt();
  }
  bool MayAddRules() const {
    return statement.has_value() &&
           (statement->node->has_alter_table_stmt() || statement->node->has_index_stmt());
  }
  bool IsTruncation() const {
    return statement.has_value() && statement->node->has_truncate_stmt();
  }

  std::optional<sql::ParsedStatement> statement;
  sql::DistributionRequest distribution;
  sql::ddl::EditContext context;
  // If set, it replaces the above: the transaction's own record of what it has done to rows.
  std::function<void(sql::ddl::Draft*)> adjustment;
  // Has a value once the catalog reserves these ids. All copies of the edit share it.
  std::shared_ptr<std::optional<AllocatedIds>> pinned_ids =
      std::make_shared<std::optional<AllocatedIds>>();
};

// Applies `edits` to `*draft`, a newer catalog than `old_base`, on which the client has seen them
// succeed. Fails with 40001 if they now have another effect, since names may resolve to other
// objects.
Result<std::vector<AllocatedIds>> ReplayEdits(std::span<const SchemaEdit> edits,
                                              catalog::Definitions old_base,
                                              sql::ddl::Draft* draft);

// `base` will be replaced by `successor` or stay as it is. If `edits` change the two in the same
// way, and only in what they have in common, returns both results, with ids that neither has used.
struct CommutingEdits {
  sql::ddl::Draft draft;
  catalog::Definitions successor;
};
std::optional<CommutingEdits> ApplyCommutingEdits(std::span<const SchemaEdit> edits,
                                                  catalog::Definitions base,
                                                  catalog::Definitions successor);

Status MakeConcurrentSchemaChangeError();

}  // namespace kintsugi::coordinator
