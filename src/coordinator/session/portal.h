#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "coordinator/session/compiled_statement.h"
#include "coordinator/session/result_writer.h"
#include "coordinator/session/settings.h"
#include "io/working_set.h"

namespace kintsugi::coordinator {

// `compiled` is replaced after a catalog change; its parameter and result types never change.
struct PreparedStatement {
  CompiledStatementPtr compiled;
  bool is_named = false;
  // If set, `compiled` is the session's own, with its literals converted in this context.
  std::shared_ptr<const types::EvaluationContext> preparation_context;
  SessionMemory::Charge charge;
};

// Sessions share a cached plan, so each pays for a part.
size_t EstimateMemoryBytes(const CompiledStatementPtr& statement);
size_t EstimatePlanBytes(const sql::Plan& plan);

struct Portal {
  enum class State { kClosed, kReady, kSuspended, kDone };

  // Also drops the charge. Requires that no statement is using the parameters.
  void ReleaseParameters() {
    parameters.clear();
    charge = {};
  }

  State state = State::kClosed;
  std::shared_ptr<PreparedStatement> statement;  // Null for a cursor.
  std::vector<types::Value> parameters;
  std::string result_formats;                 // As pgwire::FormatCodes encodes them.
  std::shared_ptr<PendingRows> pending_rows;  // Set while suspended.
  SessionMemory::Charge charge;               // Without its rows.
  // The settings under which `pending_rows` were computed. Null if they depend on none.
  Settings::Savepoint start_settings;
  std::set<std::string> setting_names;   // Of the plan.
  std::vector<sql::TableAccess> tables;  // Of a cursor.
  // The number of savepoints at creation, less those released since.
  size_t savepoint_count = 0;
  bool is_holdable = false;
  bool is_held = false;  // Holdable, and its transaction has committed.
};

// A session's prepared statements. "" names the unnamed one.
class PreparedStatementTable {
 public:
  // Fails with 42P05 for a name in use, and with 54000 or 53200 above a limit.
  Status Add(std::string_view name, PreparedStatement prepared, const SessionMemoryPtr& memory);
  // Fails with 26000.
  Result<std::shared_ptr<PreparedStatement>> Find(std::string_view name) const;
  void Remove(std::string_view name);
  void RemoveNamed();
  void AddToWorkingSet(WorkingSet& set) const;

 private:
  std::shared_ptr<PreparedStatement> unnamed_;
  std::map<std::string, std::shared_ptr<PreparedStatement>, std::less<>> named_;
};

// A session's portals and cursors. "" names the unnamed portal, whose memory is reused. Closing a
// portal does not invalidate its statement or parameters, since that statement may be running.
class PortalTable {
 public:
  // Returns a portal in the state kReady. Fails with 42P03 for a name in use, and with 54000 above
  // the limit.
  Result<std::shared_ptr<Portal>> Open(std::string_view name, size_t savepoint_count);
  // Fails with 34000. `kind` is "portal" or "cursor".
  Result<std::shared_ptr<Portal>> Find(std::string_view name, std::string_view kind) const;
  void Close(std::string_view name);
  void CloseAll();
  void AddToWorkingSet(WorkingSet& set) const;
  bool has_named_portals() const { return !named_.empty(); }
  // Whether a cursor of the open transaction reads the table.
  bool HasCursorOn(TableId table_id) const;
  // Call it after `plan` has run. `row_count` is the count in its command tag.
  void RecordChanges(const sql::Plan& plan, std::span<const types::Value> parameters,
                     uint64_t row_count);

  void EndTransaction(bool is_committed);
  // For the savepoint with the 0-based `index`.
  void ReleaseSavepoint(size_t index);
  void RollBackToSavepoint(size_t index);

 private:
  template <typename Predicate>
  void CloseIf(Predicate predicate);

  std::shared_ptr<Portal> unnamed_ = std::make_shared<Portal>();
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> named_;
};

}  // namespace kintsugi::coordinator
