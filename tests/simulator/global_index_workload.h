#pragma once

#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Moves unique keys between shards while others look them up, and builds global indexes beside
// writes of their rows.
class GlobalIndexWorkload : public WorkloadModule {
 public:
  explicit GlobalIndexWorkload(const WorkloadContext& context)
      : context_(context), random_(*context.random) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  std::string DrawWrite();
  Task<> RunWrite(Session& session);
  Task<> RunTransaction(Session& session, std::vector<std::string> statements, int64_t max_idle_us);
  Task<> MovePermanentCode(Session& session);
  Task<> FindPermanentCode(Session& session);
  Task<> RebuildIndex(Session& session);
  // Returns false unless the query has succeeded.
  bool ExpectNoRows(const QueryResult& result, std::string_view violation) const;

  const WorkloadContext context_;
  Random& random_;
  int64_t last_id_ = 1000;
  bool is_rebuilding_ = false;
};

}  // namespace kintsugi::simulator
