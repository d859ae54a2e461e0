#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Runs migrations that change the schema, a reference table and shards in one transaction, beside
// readers, writers, other schema changes, and transactions that defer foreign keys.
class MigrationWorkload : public WorkloadModule {
 public:
  // Returns the versions that have some, but not all, of their effects.
  static constexpr const char* kPartialVersionsQuery =
      "SELECT version FROM (TABLE applied_migrations UNION ALL TABLE migration_notes UNION ALL "
      "SELECT substr(attname, 8)::int FROM pg_attribute WHERE attname LIKE 'filled\\_%') AS v "
      "GROUP BY version HAVING count(*) <> 4";

  explicit MigrationWorkload(const WorkloadContext& context)
      : context_(context), random_(*context.random) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  // Returns the first failure, or else the result of the last statement, which ends the
  // transaction.
  Task<QueryResult> RunTransaction(Session& session, std::vector<std::string> statements,
                                   std::string_view allowed_sqlstate);
  std::vector<std::string> DrawMigration(int version, bool leaves_null);
  Task<> RunMigration(Session& session);
  Task<> WriteRow(Session& session);
  Task<> CreateSequence(Session& session);
  Task<> ReadVersions(Session& session);
  Task<> ReadVersionsRepeatably(Session& session);
  Task<> DeferForeignKeys(Session& session);
  Task<> ReplaceCarrier(Session& session);
  // Returns whether the query succeeded.
  bool RequireNoRows(const QueryResult& result, std::string_view violation) const;

  const WorkloadContext context_;
  Random& random_;
  int last_version_ = 0;
  int running_migration_count_ = 0;
  std::set<int> committed_versions_;
  std::set<int> refused_versions_;
  int last_sequence_number_ = 0;
  std::vector<std::string> sequence_names_;
  int last_order_id_ = 0;
};

}  // namespace kintsugi::simulator
