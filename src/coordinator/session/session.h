#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/metrics.h"
#include "coordinator/session/authentication.h"
#include "coordinator/session/session_context.h"
#include "coordinator/session/statement_statistics.h"
#include "pgwire/client_messages.h"

namespace kintsugi::rpc {
class SessionDescription;
}  // namespace kintsugi::rpc

namespace kintsugi::coordinator {

// The counters of one event loop's sessions.
struct SessionMetrics {
  explicit SessionMetrics(MetricRegistry& registry);

  Metric& statement_count;
  Metric& error_count;
  Histogram& statement_durations;
  StatementStatistics statements;
};

// The simple and extended query protocols of one authenticated client.
class Session {
 public:
  struct Handlers {
    // Receives the error that ends an idle session, and may destroy the session.
    Function<void(Status)> on_timeout;
    // Receives the error that ends a session in any state, and may destroy the session.
    Function<void(Status)> terminate;
    // Runs after each transaction. If it returns true, Run() returns.
    Function<bool()> should_migrate;
  };

  Session(LoopContext& context, ClientStream& stream, PlanCache& plan_cache,
          SessionMetrics& metrics, PortableSessionState state, int32_t process_id,
          Handlers handlers);

  // Applies the run-time parameters of the startup packet, and sends the messages that end a login.
  Status CompleteStartup(const Login& login, int32_t secret_key);
  // Serves the client until it terminates or should migrate, or until the returned fatal error.
  Task<Status> Run();

  // These require that the session is between transactions. It is unusable after ExportState().
  bool CanMigrate() const;
  PortableSessionState ExportState();

  // Whether the session waits for the next request, or for the next message of one.
  bool is_idle() const { return is_idle_ || is_waiting_for_message_; }
  // Cancels the running statement, if there is one.
  void Cancel();
  void Cancel(Status reason);
  // How often the catalog or the reference rows have changed since the oldest version that the
  // session may retain.
  uint64_t GetMetadataAge() const { return GetMetadataVersion() - retained_metadata_version_; }
  // Makes an idle session release the catalog of its last statement. Unless `snapshot_expiry` is
  // OK, it also releases its transaction's snapshot, whose later queries fail with that error.
  void ReleaseMetadata(const Status& snapshot_expiry);
  // Makes Run() return `reason` once the session is outside a transaction. Returns true if it is so
  // already, in which case the caller ends the session.
  bool RequestStop(Status reason);
  // Cancels the current request. Run() returns `reason` when it ends, or 08007.
  void Terminate(Status reason);
  bool is_terminating() const { return is_terminating_; }
  // Completes a description that has the connection's address and start.
  void Describe(const ShardClient::ShardWaits& shard_waits, rpc::SessionDescription& description);
  // Whether the session is loading the output of pg_dump, or may continue to.
  bool IsRestoring() const;
  // See Executor.
  void DescribeWaits(rpc::WaitGraph& graph) const { state_.executor.DescribeWaits(graph); }
  void EndDeadlock(int64_t start_time_us) { state_.executor.EndDeadlock(start_time_us); }

 private:
  void BeginActivity() {
    state_.activity.start_time_us = state_.context.loop().GetWallTimeUs();
    RestartStatementTimeout();
  }
  void RestartStatementTimeout() {
    state_.executor.settings().statement_start_us = state_.context.loop().GetMonotonicTimeUs();
  }
  // `query` is a part of the current frame.
  void SetQueryText(std::string_view query) {
    state_.stream.RetainText(query);
    state_.activity.statement = nullptr;
  }
  // A Parse, and the commit at a Sync, may be logged but are not in the histogram.
  void EndActivity(const Status& status, bool is_statement);
  // Precedes ReadyForQuery. A cancellation cannot undo a release, so it gives only a warning.
  Task<> FinishAdvisoryReleases();
  bool IsBetweenTransactions() const;
  bool MayStop() const;
  void UpdateWorkingSet();
  uint64_t GetMetadataVersion() const;
  void UpdateRetainedMetadata();
  void StartIdleTimer();
  // Applies transaction_timeout. `is_running` says that a statement of the transaction is next.
  void UpdateTransactionTimer(bool is_running);
  // Returns the fatal error that replaces `status`, or else reports `status`.
  Status HandleError(const Status& status);
  void ReportError(const Status& status);
  void SendReadyForQuery();
  void SendCommandTag(const CommandTag& tag);
  // Whether the catalog may be stale for `query`, so that the session must wait before compiling.
  bool MustWaitForLease(std::string_view query) const;

  // session_activity.cc
  std::string_view GetQueryText() const;
  void LogSlowStatement(int64_t duration_us, const Status& status) const;
  void RecordStatement(const CompiledStatement& statement, const CommandTag& tag);

  // simple_query.cc
  Task<Status> HandleQuery(std::string_view payload);
  Task<Status> RunSimpleStatement(CompiledStatementPtr statement, bool is_last);
  Task<Status> RunParsedStatements(std::string_view query);

  // extended_query.cc
  Task<Status> HandleParse(std::string_view payload);
  // Converting this much takes a few milliseconds.
  static constexpr size_t kMaxInlineParameterBytes = 64 << 10;
  Status HandleBind(std::string_view payload);
  // Precedes HandleBind() for a large message, and sets `converted_parameters_`.
  Task<Status> ConvertLargeParameters(std::string_view payload);
  Status BindParameters(const sql::Plan& plan, Portal& portal);
  Status HandleDescribe(std::string_view payload);
  Task<Status> RevalidateAndRepeat(pgwire::Frame frame);
  Status HandleClose(std::string_view payload);
  Task<Status> HandleExecute(std::string_view payload);
  // A query has the snapshot of its Bind, so it runs then unless its Execute is next. Both require
  // `unstarted_portal_name_`.
  bool MustStartPortalBefore(const pgwire::Frame& frame);
  Task<Status> StartPortal();
  Task<Status> ResumePortal(std::shared_ptr<Portal> portal, uint64_t max_row_count);

  SessionContext state_;
  SessionMetrics& metrics_;
  Handlers handlers_;
  Timer idle_timer_;
  Timer transaction_timer_;
  // While that timer runs: the TransactionBlock::ended_count() at its start.
  std::optional<uint64_t> timed_transaction_;
  Status stop_reason_;
  bool is_terminating_ = false;
  // Set from ReadyForQuery until the next message.
  bool is_idle_ = true;
  bool is_waiting_for_message_ = false;
  // A cancel request for the current request, in case it arrives between two of its statements.
  Status cancel_reason_;
  // After an error in the extended protocol, messages are skipped until Sync.
  bool is_skipping_ = false;
  uint32_t request_count_ = 0;
  int64_t recorded_time_us_ = 0;  // The end of the last statement that RecordStatement() counted.
  uint64_t retained_metadata_version_ = GetMetadataVersion();

  // Set by a Bind or Describe that needs RevalidateAndRepeat(), and until that ends.
  std::shared_ptr<PreparedStatement> stale_statement_;

  // Set from the Bind of a query until it runs.
  std::optional<std::string> unstarted_portal_name_;

  // Reused between messages.
  pgwire::BindMessage bind_;
  // By index, those parameters of the current Bind that a background thread has converted.
  std::vector<std::optional<Result<types::Value>>> converted_parameters_;
  std::vector<types::Value> literals_;
  std::string scratch_;
};

// How often a statement is recompiled before it fails with MakeCatalogContentionError().
inline constexpr int kMaxCompilationAttemptCount = 100;
Status MakeCatalogContentionError();

}  // namespace kintsugi::coordinator
