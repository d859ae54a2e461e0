#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Transactions at SERIALIZABLE or REPEATABLE READ that read objects and add their ids to them. A
// read thus shows which writers precede it, and the audit searches those dependencies for a cycle.
class IsolationWorkload final : public WorkloadModule {
 public:
  explicit IsolationWorkload(const WorkloadContext& context)
      : context_(context), is_serializable_(context.random->DrawPercent(75)) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  using Object = std::pair<std::string_view, int64_t>;  // A table and a key.
  using Ids = std::set<size_t>;                         // Indexes into `transactions_`.
  struct Transaction {
    std::vector<std::pair<Object, Ids>> reads;
    std::set<Object> written_objects;
    WriteState state = WriteState::kUncommitted;
  };

  // Reads or writes a random object. Returns whether that succeeded.
  Task<bool> RunStatement(Session& session, size_t id, bool is_write, bool is_in_block);
  Task<> RunTransaction(Session& session);
  Task<> RunSingleWrite(Session& session);
  void CheckAtomicity(const std::map<Object, Ids>& writers);
  void CheckDependencies(const std::map<Object, Ids>& writers) const;

  const WorkloadContext context_;
  const bool is_serializable_;
  std::vector<Transaction> transactions_;
};

}  // namespace kintsugi::simulator
