#pragma once

#include <compare>
#include <map>
#include <set>
#include <span>
#include <string>

#include "catalog/catalog.h"
#include "rpc/data.pb.h"
#include "sql/parser.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Returns the tables that PostgreSQL requires to be unused for the schema change `statement`, each
// with the name of the command.
std::map<std::string, std::string_view> ListAlteredTables(const pg_query::Node& statement,
                                                          const catalog::Catalog& catalog);

// The tables on which PostgreSQL would certainly have pending trigger events for deferred foreign
// keys. It refuses to alter those. They are known by name, since a migration may renumber them.
class QueuedChecks {
 public:
  // Call it if the counted step of `plan` has changed rows. `modes` may be null.
  void RecordWrite(const sql::Plan& plan, const catalog::Catalog& catalog,
                   const rpc::TransactionState* modes);
  // Call it with the events that a statement's triggers have reported.
  void RecordEvents(std::span<const rpc::KeyEvent> events, const catalog::Catalog& catalog,
                    const rpc::TransactionState* modes);
  // For SET CONSTRAINTS ... IMMEDIATE. An empty `constraint_ids` means all.
  void Remove(std::span<const catalog::ObjectId> constraint_ids, const catalog::Catalog& catalog);
  // Fails with 55006 if the schema change `statement` needs a table to have no pending events.
  Status AdmitStatement(const pg_query::Node& statement, const catalog::Catalog& catalog);

 private:
  struct Check {
    // NOLINTNEXTLINE(modernize-use-nullptr): it mistakes the 0 of a defaulted <=> for a pointer.
    auto operator<=>(const Check&) const = default;

    std::string written_table_name;
    std::string child_table_name;
    std::string constraint_name;
  };

  void Record(const catalog::Table& table, catalog::TableConstraint key,
              const rpc::TransactionState* modes);
  void ApplyRename(const pg_query::RenameStmt& statement);
  Status CheckTable(const std::string& table_name, std::string_view command) const;

  std::set<Check> checks_;
};

}  // namespace kintsugi::coordinator
