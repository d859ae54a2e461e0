#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/ddl/draft.h"

// A staged table is the definition that shards have while an open transaction uses a table that it
// has created or changed. It enforces the transaction's constraints, but keeps everything that a
// rollback needs, and the migrations to and from it cannot fail on the committed rows.
namespace kintsugi::sql::ddl {

// Whether `key` is a foreign key with an action that changes the referencing rows.
bool ChangesRows(const catalog::Constraint& key);

// Replaces the table with the same id, or adds `table` in id order.
void PutTable(const catalog::Table& table,
              google::protobuf::RepeatedPtrField<catalog::Table>* tables);

// Returns the catalog that describes the shards: the staged tables replace their published
// definitions. Returns null if there are none.
catalog::CatalogPtr OverlayStagedTables(const catalog::Catalog& catalog);
// The same, but returns `catalog` instead of null.
catalog::CatalogPtr GetStoredCatalog(const catalog::CatalogPtr& catalog);

// Returns `table_ids` and all tables that foreign keys connect to them in either catalog.
std::set<TableId> FindConnectedTables(const catalog::Catalog& old_catalog,
                                      const catalog::Catalog& new_catalog,
                                      std::set<TableId> table_ids);
// Returns `table_ids` and the tables whose triggers on shards can, directly or through cascades,
// read or change their rows, or be fired by them.
std::set<TableId> FindInteractingTables(const catalog::Catalog& catalog,
                                        std::set<TableId> table_ids);
// Returns those of `table_ids` that exist, and the tables whose writes can cascade to them.
std::set<TableId> FindCascadeSources(const catalog::Catalog& catalog, std::set<TableId> table_ids);

// Whether rows that are stored for `old_table` stay where they are, and keep their stored values,
// as rows of `new_table`.
bool HasSameStorage(const catalog::Table& old_table, const catalog::Table& new_table,
                    const Draft& draft);

Status MakeUnusableTableError(const catalog::Table& table, const Draft& draft);

struct StagingRequest {
  const catalog::Catalog& stored_catalog;
  const catalog::Catalog& private_catalog;
  const Draft& draft;
  const std::set<TableId>& table_ids;
  const std::set<TableId>& written_table_ids;
  // Whether the table has neither committed nor uncommitted rows.
  std::function<bool(TableId)> is_empty;
};

// Returns the definitions that must be staged before a statement of `private_catalog` can use
// `table_ids`. Fails with 0A000 if that would move or rewrite rows.
Result<std::vector<catalog::Table>> PlanStaging(const StagingRequest& request);

// Returns `table` without the constraints that `validated_table` lacks.
catalog::Table RemoveUnvalidatedRules(catalog::Table table, const catalog::Table& validated_table);

}  // namespace kintsugi::sql::ddl
