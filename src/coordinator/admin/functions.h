#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/row_sink.h"
#include "io/task.h"
#include "sql/system_catalog.h"
#include "types/value.h"

namespace kintsugi::coordinator {

// One call of an administration function. The references stay valid until its task ends.
struct AdminCall {
  LoopContext& context;
  catalog::RoleId role_id = 0;
  std::vector<types::Value> arguments;  // As declared, with defaults filled in.
  Cancellation* cancellation = nullptr;
  // The statement has read a system relation, so its author may not know the arguments.
  bool has_read_system_relation = false;
  bool has_transaction_writes = false;           // See Executor::HasWrites().
  std::vector<std::string>* warnings = nullptr;  // For the client, also if the call fails.
};

// A routine that inspects or changes the cluster. It is not part of the caller's transaction.
struct AdminFunction {
  std::string schema;  // kintsugi or pg_catalog.
  std::string name;
  sql::SystemFunction declaration;  // The caller assigns routine_id.
  bool requires_superuser = true;
  // The function is the way out of a lost majority: run its statement even without a lease.
  bool runs_without_lease = false;
  Task<Result<RowBatch>> (*implementation)(AdminCall call) = nullptr;
};

// The functions of the schema kintsugi, and get_shard_id_for_distribution_column.
const std::vector<AdminFunction>& GetAdminFunctions();

// Checks the caller's privilege (42501) and runs the function.
Task<Result<RowBatch>> CallAdminFunction(const AdminFunction& function, AdminCall call);

}  // namespace kintsugi::coordinator
