#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/executor.h"
#include "coordinator/session/advisory_locks.h"
#include "coordinator/session/portal.h"
#include "coordinator/session/sequence_locks.h"
#include "coordinator/session/settings.h"
#include "pgwire/server_messages.h"

namespace kintsugi::coordinator {

// PostgreSQL's transaction state machine. It keeps the executor, the settings and the portals in
// step with each other.
class TransactionBlock {
 public:
  enum class State {
    kNone,      // Each statement commits by itself.
    kImplicit,  // Several statements of one Query message, or before one Sync.
    kExplicit,
    kFailed,
  };

  TransactionBlock(Executor& executor, Settings& settings, PortalTable& portals,
                   AdvisoryLocks& advisory_locks, SequenceLocks& sequence_locks)
      : executor_(executor),
        settings_(settings),
        portals_(portals),
        advisory_locks_(advisory_locks),
        sequence_locks_(sequence_locks) {}

  State state() const { return state_; }
  bool is_in_block() const { return state_ == State::kExplicit || state_ == State::kFailed; }
  // Whether the client may send a command that needs a block, such as LOCK TABLE.
  bool AcceptsBlockCommands() const { return is_in_block() || is_multi_statement_query_; }
  size_t savepoint_count() const { return savepoints_.size(); }
  // How many transactions have ended, including those of single statements.
  uint64_t ended_count() const { return ended_count_; }
  pgwire::TransactionStatus GetStatus() const;

  // Whether a plan has run in this transaction, after which its characteristics are fixed.
  bool has_run_query() const { return has_run_query_; }
  void MarkQueryRun() { has_run_query_ = true; }

  // The settings outside all savepoints and before any failure, which AND CHAIN carries over.
  Settings::Savepoint GetOutermostSettings() const;

  // No effect inside a transaction.
  void BeginImplicit();
  // The same for the statements of one Query message, which PostgreSQL treats as a block.
  void BeginMultiStatementQuery();
  // An implicit transaction becomes explicit.
  void BeginExplicit();
  // Requires that the state is not kFailed. Ends the transaction whatever the result.
  Task<Status> Commit();
  void Rollback();
  // Requires the state kNone. Commits the effects on settings and portals.
  void EndAutocommit() { End(/*is_committed=*/true); }
  // Applies the effect of an error. Returns the role that was in effect when the error occurred.
  catalog::RoleId Fail();

  // These require a transaction, and fail with 3B001 for an unknown name.
  Status CreateSavepoint(std::string name);
  Status ReleaseSavepoint(std::string_view name);
  Task<Status> RollBackToSavepoint(std::string name);

 private:
  struct Savepoint {
    std::string name;
    Settings::Savepoint settings;
  };

  Result<size_t> FindSavepoint(std::string_view name) const;
  void End(bool is_committed);

  Executor& executor_;
  Settings& settings_;
  PortalTable& portals_;
  AdvisoryLocks& advisory_locks_;
  SequenceLocks& sequence_locks_;
  State state_ = State::kNone;
  bool is_multi_statement_query_ = false;
  bool has_run_query_ = false;
  uint64_t ended_count_ = 0;
  // Set from a failed Commit(), which rolls the settings back, until Fail().
  std::optional<catalog::RoleId> failed_commit_role_id_;
  Settings::Savepoint failed_settings_;  // Set if Fail() has rolled the settings back.
  std::vector<Savepoint> savepoints_;    // Parallel to the executor's stack.
};

}  // namespace kintsugi::coordinator
