#pragma once

#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Builds, cancels and drops indexes while transactions change their rows. Some writes leave a
// duplicate, or a value on which an index expression fails, for a moment.
class IndexWorkload : public WorkloadModule {
 public:
  explicit IndexWorkload(const WorkloadContext& context);

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  std::string DrawWrite();
  Task<> RunWrite(Session& session);
  Task<> RunTransaction(Session& session, std::vector<std::string> statements, int64_t min_idle_us);
  Task<> InsertAndDeleteViolation(Session& session);
  // Replaces the table's index by a new one.
  Task<> RebuildIndex(Session& session);
  Task<> CreateAndCheckIndex(Session& session);
  Task<> ReadThroughIndex(Session& session);
  void CheckComparison(const QueryResult& result) const;

  const WorkloadContext context_;
  Random& random_;
  const bool has_primary_key_;
  const bool has_copied_rows_;  // Their row ids are not replicated.
  int64_t last_value_ = 1000;
  int64_t index_count_ = 0;
  std::vector<std::string> index_names_;  // Those that may exist.
  bool is_rebuilding_ = false;
  bool has_violation_row_ = false;
};

}  // namespace kintsugi::simulator
