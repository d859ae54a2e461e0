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
#include "catalog/names.h"
#include "common/memory_account.h"
#include "rpc/data.pb.h"
#include "sql/parser.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Returns the full names of the tables that PostgreSQL requires to be unused for the schema change
// `statement`, each with the name of the command.
std::map<std::string, std::string_view> ListAlteredTables(const pg_query::Node& statement,
                                                          const catalog::Catalog& catalog,
                                                          const catalog::SearchPath& path);

// The tables on which PostgreSQL would have pending trigger events for deferred foreign
// keys. It refuses to alter those. They are known by full name, since a migration may renumber
// them.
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
  // that. At most rpc::kMaxTrackedRowCount of them are kept, of which a write that
  // `runs_on_all_shards` reports an equal share from each.
  static void TrackRows(TableId table_id, const catalog::Catalog& catalog, bool runs_on_all_shards,
                        rpc::Statement& write);
  // Such an update also checks the key, which only a row that violates a NOT VALID one can fail.
  // This makes `write` report those rows of the table, and check the ones that were reported.
  void TrackViolations(TableId table_id, const catalog::Catalog& catalog,
                       rpc::Statement& write) const;
  // Counts all rows of the table as written.
  void RecordRewrite(const std::string& table_name) {
    written_tables_[table_name] = Extent::kAllRows;
  }
  // For SET CONSTRAINTS ... IMMEDIATE. An empty `constraint_ids` means all.
  void Remove(std::span<const catalog::ObjectId> constraint_ids, const catalog::Catalog& catalog);
  // Fails with 55006 if the schema change `statement` needs a table to have no pending events,
  // and with 54000 if that depends on rows that were not kept.
  Status AdmitStatement(const pg_query::Node& statement, const catalog::Catalog& catalog,
                        const catalog::SearchPath& path);

 private:
  // Which rows of a table the transaction has written, in rising order.
  enum class Extent : uint8_t { kKeptRows, kKeptAndUnknownRows, kAllRows };

  struct Check {
    // NOLINTNEXTLINE(modernize-use-nullptr): it mistakes the 0 of a defaulted <=> for a pointer.
    auto operator<=>(const Check&) const = default;

    std::string written_table_name;
    std::string child_table_name;
    std::string constraint_name;
    bool is_certain = true;
  };

  // The copies for savepoints share it, and each has a prefix of `ordered_hashes`.
  struct WrittenRows {
    std::vector<uint64_t> ordered_hashes;
    absl::flat_hash_set<uint64_t> hashes;
    NodeMemoryCharge charge;
  };

  void DiscardUndoneRows();
  void RecordViolations(const rpc::KeyEvent& event);
  void RecordUpdates(const catalog::Table& table, catalog::TableConstraint key,
                     const rpc::KeyEvent& event, const rpc::TransactionState* modes);
  void AddWrittenRows(const catalog::Table& table, const rpc::KeyEvent& event);
  // Returns false if it has not kept all of them.
  bool KeepRows(std::span<const uint64_t> row_hashes);
  void Record(const catalog::Table& table, catalog::TableConstraint key,
              const rpc::TransactionState* modes, bool is_certain = true);
  void RenameTable(const std::string& old_name, const std::string& new_name);
  void ApplyRename(const pg_query::RenameStmt& statement, const std::string& table_name);
  Status CheckTable(const std::string& table_name, std::string_view command) const;

  std::set<Check> checks_;
  std::map<std::string, Extent> written_tables_;
  std::shared_ptr<WrittenRows> written_rows_;  // Null before the first event.
  size_t written_row_count_ = 0;
  // The hashes of the updated reference rows that violate each NOT VALID key, by its id. A shard's
  // leader keeps those of its own rows.
  std::map<catalog::ObjectId, std::shared_ptr<const std::vector<uint64_t>>> violating_rows_;
};

}  // namespace kintsugi::coordinator
