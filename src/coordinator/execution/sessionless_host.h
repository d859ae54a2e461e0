#pragma once

#include "coordinator/execution/statement_host.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// For a coordinator's own plans and schema changes, which call no routine, fire no trigger and read
// no system relation.
class SessionlessHost final : public StatementHost {
 public:
  // Only DDL statements need `system_catalog`.
  explicit SessionlessHost(const sql::SystemCatalog* system_catalog = nullptr)
      : system_catalog_(system_catalog) {}

  Task<Result<RowBatch>> ReadSystemRelation(uint32_t /*relation_id*/) override {
    co_return sql::MakeUnsupportedError("a system relation without a session");
  }
  Task<Result<RowBatch>> CallRoutine(uint32_t /*routine_id*/,
                                     std::span<const types::ValueView> /*arguments*/) override {
    co_return sql::MakeUnsupportedError("a routine without a session");
  }
  Task<Status> FireStatementTriggers(const sql::Plan& /*plan*/, bool /*is_before*/) override {
    co_return Status();
  }
  Task<Status> FireRowTriggers(const sql::Plan& /*plan*/, std::string_view /*rows*/) override {
    co_return Status();
  }
  types::HostFunctions* GetHostFunctions() override { return nullptr; }
  const sql::SystemCatalog& GetSystemCatalog() const override {
    KINTSUGI_CHECK(system_catalog_ != nullptr);
    return *system_catalog_;
  }

 private:
  const sql::SystemCatalog* const system_catalog_;
};

}  // namespace kintsugi::coordinator
