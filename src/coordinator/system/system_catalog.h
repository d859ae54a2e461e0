#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "coordinator/admin/functions.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/system/system_context.h"
#include "sql/system_catalog.h"
#include "types/value.h"

// The relations of pg_catalog, information_schema and kintsugi, and the functions that need the
// catalog or the session.
namespace kintsugi::coordinator {

// The host function that the session evaluates itself.
inline constexpr std::string_view kClockFunction = "clock_timestamp";

// The routine ids of the functions that the session implements.
enum class SessionRoutine : uint32_t {
  kDistributeTable = 1,  // create_distributed_table and create_reference_table
  kSetConfig,
  kSetSequenceValue,
  kGetSequenceValue,  // currval and lastval
  kSignalBackend,     // pg_cancel_backend and pg_terminate_backend
  kSleep,
  kAdvisoryUnlockAll,
  kListBlockingPids,
  kResetStatements,
  kResetTraffic,
  kFirstAdvisoryFunction = 32,  // Plus a mask of advisory_flag.
  kFirstAdminFunction = 48,
};

namespace advisory_flag {
inline constexpr uint32_t kShared = 1;
inline constexpr uint32_t kTransactionLevel = 2;
inline constexpr uint32_t kTry = 4;
inline constexpr uint32_t kUnlock = 8;
}  // namespace advisory_flag

// Immutable and thread-safe.
const sql::SystemCatalog& GetSystemCatalog();

// Each overload that GetSystemCatalog() has in pg_catalog, with its name.
std::vector<std::pair<std::string_view, const sql::SystemFunction*>> ListCatalogSchemaFunctions();

// Returns null for a SessionRoutine.
const AdminFunction* FindAdminRoutine(uint32_t routine_id);

// Returns the current rows of a relation of GetSystemCatalog().
Task<Result<RowBatch>> ReadSystemRows(uint32_t relation_id, SystemContext context,
                                      LoopContext& loop_context);

// Implements types::HostFunctions. It only reads `context`, so it may run on any thread.
Result<types::Value> CallHostFunction(std::string_view name,
                                      std::span<const types::ValueView> arguments,
                                      const SystemContext& context);

}  // namespace kintsugi::coordinator
