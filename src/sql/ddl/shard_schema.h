#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "rpc/schema_steps.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/triggers.h"

// A group's SQLite schema is a function of the catalog, schema jobs included. A migration is
// the difference between two of them, and cannot fail on data that has been validated.
namespace kintsugi::sql::ddl {

// Empty if the table has row ids, as a reference table always does.
std::vector<catalog::ColumnId> GetClusteringColumnIds(const catalog::Table& table);
// Compares the primary and the clustering keys.
bool HasSameKeys(const catalog::Table& old_table, const catalog::Table& new_table);
std::string RenderCreateTable(const catalog::Table& table, const std::string& name);
// A select list with the table's columns, over its stored ones.
std::string RenderConvertedColumns(const catalog::Table& table, const Conversions& conversions);
// The column or the collated expression, without its direction.
std::string RenderIndexKey(const catalog::IndexKey& key);
std::vector<SchemaObject> GenerateIndexes(const catalog::Table& table);

// Whether the migration between two definitions copies the table's rows.
bool IsRebuilt(const catalog::Table& old_table, const catalog::Table& new_table,
               const Conversions& conversions);

// The definition of the table into which a moved table's rows are copied: the new columns, and the
// primary key only if the rows are known to satisfy it.
catalog::Table MakeStagedTable(const catalog::Table& old_table, const catalog::Table& new_table);

// The tables that differ between the catalogs, or that only one of them has.
std::set<TableId> FindChangedTables(const catalog::Catalog& old_catalog,
                                    const catalog::Catalog& new_catalog);
// Adds the tables that reference `table`, and those that it references.
void AddRelatedTables(const catalog::Catalog& catalog, const catalog::Table& table,
                      std::set<TableId>* table_ids);
// Adds the tables that are referenced by those foreign keys of `table` that `other`, another
// version of it, does not have in the same state. Either may be null.
void AddParentsOfChangedKeys(const catalog::Table* table, const catalog::Table* other,
                             std::set<TableId>* table_ids);

struct MigrationOptions {
  std::set<TableId> truncated_table_ids;
  // The staged table that becomes each moved table. Without one, a moved table starts empty.
  std::map<TableId, std::string> staged_table_names;
  // The hidden index that becomes each new index, by its physical name.
  std::map<std::string, std::string> hidden_index_names;
  Conversions conversions;
};

// Returns the steps for each group of `new_catalog` that needs any. A widening gets an empty list:
// only its schema version shows that a shard may hold wider values, if the change is lost.
std::map<ColocationId, rpc::SchemaSteps> GenerateMigrations(const catalog::Catalog& old_catalog,
                                                            const catalog::Catalog& new_catalog,
                                                            const MigrationOptions& options = {});

// If the catalogs' tables differ only by added and dropped nullable columns, returns the physical
// names of the added ones. A shard may put off such a migration: see rpc::DeferrableChange.
std::optional<std::vector<std::string>> FindDeferrableColumns(const catalog::Catalog& old_catalog,
                                                              const catalog::Catalog& new_catalog,
                                                              const MigrationOptions& options);

// Returns scripts that each rebuild part of the old schema in an empty database, migrate it and
// compile its writes. A migration that fails on a shard disables the shard, so whatever SQLite
// refuses, such as too deep an expression, must be found by running these first.
std::vector<std::string> GenerateDryRuns(const catalog::Catalog& old_catalog,
                                         const catalog::Catalog& new_catalog,
                                         const MigrationOptions& options = {});

}  // namespace kintsugi::sql::ddl
