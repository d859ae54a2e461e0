#pragma once

#include <atomic>
#include <span>
#include <string_view>

#include "coordinator/execution/statement_host.h"
#include "coordinator/system/system_context.h"
#include "types/context.h"

namespace kintsugi::coordinator {

struct SessionContext;

// Gives a session's plans the system relations, the catalog functions and the routines.
class SessionHost final : public StatementHost, public types::HostFunctions, private SettingSource {
 public:
  explicit SessionHost(SessionContext& session) : session_(session) {}

  Task<Result<RowBatch>> ReadSystemRelation(uint32_t relation_id) override;
  Task<Result<RowBatch>> CallRoutine(uint32_t routine_id,
                                     std::span<const types::ValueView> arguments) override;
  Task<Status> FireStatementTriggers(const sql::Plan& plan, bool is_before) override;
  Task<Status> FireRowTriggers(const sql::Plan& plan, std::string_view captured_rows) override;
  uint64_t GetIrreversibleEffectCount() const override { return irreversible_effect_count_; }
  uint64_t GetUnrepeatableEffectCount() const override { return unrepeatable_effect_count_; }
  void RecordIrreversibleEffect(bool is_repeatable = false) {
    ++irreversible_effect_count_;
    if (!is_repeatable) ++unrepeatable_effect_count_;
  }
  // Waits while the client is behind.
  Task<Status> FlushNotices();
  // For each unit of work in users' code. Fails once the statement is cancelled.
  Task<Status> YieldPeriodically();
  bool HasReadCatalog() const override { return has_read_catalog_; }
  void ClearCatalogRead() override {
    has_read_catalog_.store(false, std::memory_order_relaxed);
    has_read_system_relation_ = has_system_input_;
  }
  bool has_read_system_relation() const { return has_read_system_relation_; }
  // While it is set, the statements continue one that has read a system relation.
  void set_has_system_input(bool has_system_input) {
    has_system_input_ = has_system_input;
    has_read_system_relation_ |= has_system_input;
  }
  bool RunsWithoutLease(const sql::Plan& plan) const override;
  std::shared_ptr<void> ShareAdvisoryLocks() override;
  int32_t GetProcessId() const override;
  types::HostFunctions* GetHostFunctions() override { return this; }
  const sql::SystemCatalog& GetSystemCatalog() const override;
  const types::UserTypes* GetUserTypes() const override;
  Result<types::Value> Call(std::string_view name,
                            std::span<const types::ValueView> arguments) override;

  void set_step_observer(Function<void(size_t step_index, uint64_t row_count)> observer) {
    step_observer_ = std::move(observer);
  }
  void NoteStepEnd(size_t step_index, uint64_t row_count) override;

 private:
  using Arguments = std::span<const types::ValueView>;

  Result<std::string> GetSetting(std::string_view name) const override;
  std::vector<std::string_view> ListSettingNames() const override;
  // With `uses_snapshot`, the catalog is that of the transaction's snapshot, if it has one.
  SystemContext GetSystemContext(bool uses_snapshot = true) const;

  Task<Result<types::Value>> CallScalarRoutine(uint32_t routine_id, Arguments arguments);
  Task<Result<types::Value>> DistributeTable(Arguments arguments);
  Task<Result<types::Value>> SetSequenceValue(Arguments arguments);
  Task<Result<types::Value>> CallAdvisoryFunction(uint32_t flags, Arguments arguments);
  Task<Result<types::Value>> SleepFor(types::ValueView seconds);
  Result<types::Value> GetSequenceValue(Arguments arguments) const;
  Result<types::Value> SetConfig(Arguments arguments);
  Status CheckSequenceAccess(int64_t sequence_id, uint32_t any_of_privileges) const;

  SessionContext& session_;
  std::atomic<bool> has_read_catalog_ = false;  // Call() may run on a background thread.
  bool has_read_system_relation_ = false;       // In the current statement.
  bool has_system_input_ = false;
  uint64_t irreversible_effect_count_ = 0;
  uint64_t unrepeatable_effect_count_ = 0;
  uint64_t work_unit_count_ = 0;
  Function<void(size_t, uint64_t)> step_observer_;
};

}  // namespace kintsugi::coordinator
