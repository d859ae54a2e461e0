#pragma once

#include <deque>
#include <optional>

#include "simulator/row_model.h"
#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Runs generated statements, alone and in transactions, and checks each result against a model.
//
// One operation at a time uses a key group, so the model knows every result exactly. The groups
// share shards, so their transactions evict each other and scan each other's rows.
class GeneratedWorkload : public WorkloadModule {
 public:
  explicit GeneratedWorkload(const WorkloadContext& context);

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  struct KeyGroup {
    int64_t first_key = 0;
    ModelState state;
    // The state if a write with an unknown outcome commits. Only the audit uses such a group again.
    std::optional<ModelState> undecided_state;
    bool is_in_use = false;
  };
  using GroupOperation = Task<> (GeneratedWorkload::*)(Session&, KeyGroup&);

  KeyGroup& AcquireGroup();
  Task<> RunOnGroup(GroupOperation operation, Session& session);

  Task<> RunAutocommitStatement(Session& session, KeyGroup& group);
  Task<> RunTransaction(Session& session, KeyGroup& group);
  Task<> ReadGroup(Session& session, KeyGroup& group);
  Task<> InsertAndDeleteZeroId(Session& session);
  Task<> ChangeSchema(Session& session);

  // Returns whether the transaction can continue.
  Task<bool> RunInSavepoint(Session& session, int64_t first_key, ModelState& state);
  Task<QueryResult> RunStatement(Session& session, int64_t first_key, ModelState& state,
                                 bool is_in_transaction);
  static void RecordCommit(KeyGroup& group, ModelState new_state, const QueryResult& result);
  void CheckGroup(const KeyGroup& group, const QueryResult& result) const;

  const WorkloadContext context_;
  Random& random_;
  const bool has_timeouts_;
  const std::vector<ModelTable> table_mix_;
  std::deque<KeyGroup> groups_;
};

}  // namespace kintsugi::simulator
