#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/session/advisory_locks.h"
#include "coordinator/session/client_stream.h"
#include "coordinator/session/plan_cache.h"
#include "coordinator/session/portal.h"
#include "coordinator/session/session_host.h"
#include "coordinator/session/settings.h"
#include "coordinator/session/transaction_block.h"
#include "rpc/logical_time.h"
#include "sql/catalog_types.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// The tag of CommandComplete: `name`, followed by `row_count` if there is one.
struct CommandTag {
  std::string name;
  std::optional<uint64_t> row_count;
};

// A session's running or last statement. Times are Unix times, and zero before the first one.
struct StatementActivity {
  // If it is null, the ClientStream has retained the text.
  std::shared_ptr<const PreparedStatement> statement;
  int64_t start_time_us = 0;
  int64_t end_time_us = 0;
};

// The state of a session between transactions. It refers to no event loop.
struct PortableSessionState {
  SessionMemoryPtr memory;
  Settings settings;
  PreparedStatementTable prepared_statements;
  SequenceValues sequences;
  LogicalTime clock;           // Keeps the session's writes in order.
  int64_t commit_time_us = 0;  // Likewise, for restores to a time.
  StatementActivity activity;
  std::string retained_text;
};

// What the statements of one authenticated session act on.
struct SessionContext {
  SessionContext(LoopContext& loop_context, ClientStream& client_stream, PlanCache& loop_plan_cache,
                 PortableSessionState state, int32_t session_process_id);

  catalog::RoleId role_id() const {
    return definer_role_id != 0 ? definer_role_id : settings.effective().role_id;
  }
  sql::Catalogs GetCatalogs() const { return {*catalog, system_catalog, *search_path}; }
  // Brings `catalog`, `evaluation` and the executor's settings up to date. Call it before a
  // statement is compiled, bound or run, and never while one is running.
  void PrepareForStatement();
  // The same for a statement of a function.
  void PrepareForNestedStatement();
  void UpdateCatalog();
  void SetCatalog(catalog::CatalogPtr new_catalog);
  void ResolveSearchPath();
  void ApplySettings();
  // Resets `preparation_cancellation`, and applies statement_timeout to it while the timer lives.
  Timer StartPreparationTimeout();
  // Waits, cancellably, until the loop's catalog has every acknowledged change, and confirms the
  // login.
  Task<Status> WaitUntilServing();
  // Fails with 28000, which is fatal, if the lease is back and shows that the login used a stale
  // catalog.
  Status ConfirmLogin();
  void Cancel(const Status& reason);

  // Fails with 25P02 in a failed transaction block, unless the statement can end the failure.
  Status CheckTransactionUsable(const CompiledStatement* statement) const;
  // Both fail with 25006 in a READ ONLY transaction. The first also fails with 0A000 in a block
  // that has one snapshot. `write_name` is for the message.
  Status CheckSchemaWritable(std::string_view write_name) const;
  Status CheckWritable(std::string_view write_name) const;

  // Honours client_min_messages.
  void SendNotice(pgwire::Severity severity, const Error& notice);
  void SendWarning(std::string_view sqlstate, std::string message);

  LoopContext& context;
  ClientStream& stream;
  PlanCache& plan_cache;
  const int32_t process_id;

  const SessionMemoryPtr memory;
  // Login::unconfirmed_catalog, until ConfirmLogin() has succeeded under a lease.
  catalog::CatalogPtr unconfirmed_login_catalog;
  StatementActivity activity;
  Settings settings;
  uint64_t applied_settings_version = 0;
  catalog::RoleId definer_role_id = 0;  // Set inside a SECURITY DEFINER function.
  int call_depth = 0;                   // Of users' functions.
  // The catalog of the current statement. Host functions read it from background threads.
  catalog::CatalogPtr catalog;
  const sql::SystemCatalog& system_catalog;
  // These follow `catalog`, and the setting search_path and the role that `resolved_setting` has.
  catalog::SearchPathPtr search_path;
  sql::CatalogTypes user_types;
  std::pair<std::string, catalog::RoleId> resolved_setting;
  // For the conversion of parameters and results.
  types::EvaluationContext evaluation;
  // For the waits before the executor has the statement.
  Cancellation preparation_cancellation;
  PreparedStatementTable prepared_statements;
  PortalTable portals;
  AdvisoryLocks advisory_locks;
  SequenceLocks sequence_locks;
  SessionHost host;
  Executor executor;
  TransactionBlock transaction;
};

}  // namespace kintsugi::coordinator
