#pragma once

#include <absl/container/flat_hash_set.h>

#include <compare>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/memory_account.h"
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
  // PostgreSQL also queues an event if an UPDATE keeps the key of a row that the transaction has
  // written before. This makes `write` report the rows of the table that RecordEvents needs for
  // that. At most rpc::kMaxTrackedRowCount of them are kept.
  static void TrackRows(TableId table_id, const catalog::Catalog& catalog, rpc::Statement& write);
  // Counts all rows of the table as written.
  void RecordRewrite(const std::string& table_name) { rewritten_table_names_.insert(table_name); }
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

  // The copies for savepoints share it, and each has a prefix of `ordered_hashes`.
  struct WrittenRows {
    std::vector<uint64_t> ordered_hashes;
    absl::flat_hash_set<uint64_t> hashes;
    NodeMemoryCharge charge;
  };

  void DiscardUndoneRows();
  bool UpdatesWrittenRow(const catalog::Table& table, const rpc::KeyEvent& event) const;
  void AddWrittenRows(const rpc::KeyEvent& event);
  void Record(const catalog::Table& table, catalog::TableConstraint key,
              const rpc::TransactionState* modes);
  void ApplyRename(const pg_query::RenameStmt& statement);
  Status CheckTable(const std::string& table_name, std::string_view command) const;

  std::set<Check> checks_;
  std::set<std::string> rewritten_table_names_;
  std::shared_ptr<WrittenRows> written_rows_;  // Null before the first event.
  size_t written_row_count_ = 0;
};

}  // namespace kintsugi::coordinator
