#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Validations, cascades and writes of whole tables, beside slow transactions of the same tables and
// of their co-located ones. A fence that misses a writer leaves an orphan or a violated constraint.
// A table lock that misses one mixes two snapshots, or fails the replay of a commit.
class FenceWorkload final : public WorkloadModule {
 public:
  explicit FenceWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  Task<> WriteRows(Session& session);
  Task<> WriteTable(Session& session);
  Task<> ReplaceZone(Session& session);
  Task<> ValidateConstraint(Session& session);
  Task<> CascadeIntoNewConstraint(Session& session);
  Task<> SearchOrphans(Session& session);
  // Returns whether `sql` has succeeded. Reports `violation` if it has returned a row.
  Task<bool> RunStatement(Session& session, std::string sql, std::string_view violation = "");

  const WorkloadContext context_;
  int last_constraint_number_ = 0;
  int first_constraint_number_ = 1;  // Earlier constraints have been dropped.
  bool is_validating_ = false;
};

}  // namespace kintsugi::simulator
