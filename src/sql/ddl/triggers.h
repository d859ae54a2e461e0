#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "rpc/data.pb.h"
#include "sql/ddl/foreign_key.h"

// Constraints are triggers because SQLite cannot add its own to an existing table, and because its
// errors are not PostgreSQL's. NOT NULL and CHECK fire before the row is written. Foreign keys fire
// after it and, unless one look-up settles the matter, queue a statement with kintsugi_defer, which
// runs after the whole statement, as PostgreSQL's trigger queue does.
namespace kintsugi::sql::ddl {

// A table, an index or a trigger in SQLite.
struct SchemaObject {
  enum class Kind { kTable, kIndex, kTrigger, kHiddenIndex };

  Kind kind = Kind::kTable;
  std::string name;
  std::string create_sql;  // For kHiddenIndex: the serialized rpc::HiddenIndex.
  TableId table_id = 0;    // 0 for a staged object.
};

// `event` is, for example, "AFTER UPDATE OF c2".
SchemaObject MakeTrigger(std::string name, TableId table_id, std::string_view event,
                         const std::vector<std::string>& statements,
                         const std::string& condition = "");

// Appends the trigger statement, if any, that reports the rpc::KeyEvent of a referenced row.
void AddParentEvent(const ForeignKey& foreign_key, bool is_update, std::vector<std::string>* body);

// Makes a write of the key's parent or child treat it as NO ACTION DEFERRABLE INITIALLY DEFERRED.
void DeferForeignKey(const catalog::Catalog& catalog, const ForeignKey& foreign_key,
                     bool is_parent_write, rpc::TransactionState* state);

// The result has no `updated_row_hashes`. Requires an enforceable key.
rpc::UnvalidatedKey DescribeUnvalidatedKey(const ForeignKey& foreign_key);

// The triggers that enforce the table's constraints, and the foreign keys that reference it from
// the same database.
std::vector<SchemaObject> GenerateTriggers(const catalog::Catalog& catalog,
                                           const catalog::Table& table);

// Returns the equivalent of those triggers for inserts, unless the table has a CHECK constraint.
std::optional<rpc::InsertChecks> GenerateInsertChecks(const catalog::Catalog& catalog,
                                                      const catalog::Table& table);

// Whether the change of the table `changed_id` changes the triggers of `table_id`, which has the
// same definition in both catalogs.
bool AffectsTriggers(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                     TableId changed_id, TableId table_id);

}  // namespace kintsugi::sql::ddl
