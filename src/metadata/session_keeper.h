#pragma once

#include <deque>
#include <optional>

#include "common/config.h"
#include "io/event_loop.h"
#include "metadata/admin_password.h"
#include "metadata/command_fragments.h"
#include "metadata/shared_state.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

inline constexpr size_t kMaxCommandBytes = size_t{64} << 20;

// This coordinator's session. It opens and renews it through the log, and gets the session's
// commands applied exactly once by sending them until it sees them applied.
//
// A renewal sent at time T extends the lease to T + session_lease_ms once this coordinator applies
// it. The primary expires the session only that long after it has applied the last renewal itself,
// which is later than T. It uses the holder's setting. No process opens a session
// while its name has one.
//
// It also reports the positions that this coordinator has seen of workers' ended processes. A
// session has no lease before those are applied, because they may stop a shard.
class SessionKeeper {
 public:
  using ResultHandler = Function<void(Result<CommandResult>)>;
  // Sends commands to the primary, if there is one.
  using Forwarder = Function<void(CommandBatch batch)>;

  SessionKeeper(EventLoop& loop, const NodeConfig& config, const State& state,
                SharedState& shared_state, AdminPassword& admin_password, Forwarder forward);

  // 0 until the state has this coordinator, which adds itself.
  NodeId node_id() const { return node_id_; }
  SessionId session_id() const { return session_id_; }
  int64_t lease_expiry_us() const { return lease_expiry_us_; }

  // `command.session_id()` is the session that the caller relies on. `on_result` may be null.
  // An empty `session_renewal` acts as a barrier that does not wait for the earlier commands, which
  // may be the fragments of a large one.
  void Submit(Command command, ResultHandler on_result);
  void Tick();
  // Call it when the primary has changed or messages to it may have been lost.
  void Resend();
  // Call it after entries were applied. It runs the handlers of finished commands.
  void OnApplied(const Changes& changes, bool was_restored);
  // Every SQL loop of this coordinator has applied the entries up to `index`.
  void OnAppliedByLoops(LogIndex index);
  // Every coordinator with a session has applied the entries up to `index`.
  void OnAppliedEverywhere(LogIndex index);
  // Gives up the lease at once and ends the session. No new one is opened.
  void Close();

 private:
  struct PendingCommand {
    Command command;
    size_t size_bytes = 0;
    ResultHandler on_result;
    int64_t sent_at_us = 0;
  };

  struct AppliedFragment {
    LogIndex index = 0;  // At or after its entry.
    int64_t sent_at_us = 0;
  };

  struct RenewalWaiter {
    int64_t sent_at_us = 0;
    ResultHandler on_result;
  };

  void SendRenewal();
  // Answers those whose renewal was sent up to `sent_at_us`.
  void FinishRenewalWaiters(int64_t sent_at_us, const Result<CommandResult>& result);
  void SendPositionReport();
  const std::string& GetOwnAddress() const;
  void AddAdminPassword(const Node& node, SessionRenewal& renewal);
  void SendCommands();
  void FinishOldestCommand(Result<CommandResult> result);

  EventLoop& loop_;
  const NodeConfig& config_;
  const State& state_;
  SharedState& shared_state_;
  AdminPassword& admin_password_;
  std::string admin_password_verifier_;  // Empty until the cluster id is known.
  Forwarder forward_;

  uint64_t nonce_;
  NodeId node_id_ = 0;
  SessionId session_id_ = 0;
  std::optional<Incarnation> replaced_session_id_;  // In the last request to open a session.
  int64_t lease_expiry_us_ = 0;
  int64_t next_renewal_at_us_ = 0;
  int64_t renewal_sent_at_us_ = 0;  // Differs for each renewal.
  std::deque<RenewalWaiter> renewal_waiters_;
  bool is_closed_ = false;
  LogIndex awaited_report_index_ = 0;  // See FindAwaitedReportIndex.
  LogIndex sent_report_index_ = 0;     // The last such index that has caused a report.

  uint64_t last_sequence_ = 0;
  std::deque<PendingCommand> pending_commands_;  // Consecutive sequences.
  size_t pending_bytes_ = 0;
  size_t sent_count_ = 0;           // A prefix of pending_commands_.
  size_t sent_fragment_count_ = 0;  // In that prefix.
  // Those that another coordinator may still lack. Its renewals wait behind them, so they stay in
  // the window.
  std::deque<AppliedFragment> applied_fragments_;
  FragmentWindow fragment_window_;
  int64_t progress_at_us_ = 0;
};

}  // namespace kintsugi::metadata
