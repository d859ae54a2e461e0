#pragma once

#include <array>
#include <coroutine>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "common/column_mask.h"
#include "common/ids.h"
#include "common/members.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/delivered_rows.h"
#include "coordinator/schema/interruption.h"
#include "io/event_loop.h"
#include "io/working_set.h"
#include "rpc/operations.h"

namespace kintsugi::coordinator {

class ShardCall;
class ShardClient;
class WorkerConnection;

// The SQLSTATE of an internal outcome that no client may see: the statement needs a new snapshot.
inline constexpr std::string_view kSnapshotLost = "KS020";
// The same for a join without a snapshot, which has had no effect and must run again with one.
inline constexpr std::string_view kSnapshotRequired = "KS021";

// Decides whether a compiled statement may be sent under the loop's current schema version.
class SchemaGuard {
 public:
  virtual Status CheckSchema() = 0;
  // For CallOptions::is_direct_join: whether the running step needs a snapshot after all.
  virtual bool MayMissAnnouncedWrite() const { return false; }
  // Whether rpc::Snapshot::prefers_restart still holds for the statement.
  virtual bool IsRestartCheap() const { return false; }
  // A request has met a retired shard. Returns whether the statement can be routed again, which the
  // call then asks for with kSnapshotLost instead of 40001.
  virtual bool HandleSplit() { return false; }

 protected:
  ~SchemaGuard() = default;
};

// The pointers may be null, and must otherwise outlive the call.
struct CallOptions {
  Cancellation* cancellation = nullptr;
  // Without a guard, the statement is valid under every schema version.
  SchemaGuard* schema_guard = nullptr;
  // False if neither the statement nor its triggers read a reference table.
  bool reads_reference_tables = true;
  // The reference tables that the statement names, or null if they are not known.
  const std::vector<TableId>* reference_table_ids = nullptr;
  ColumnMask reference_column_mask = kAllColumnsMask;  // What it reads of them.
  // The statement reads them and the shard's rows without a snapshot, so the call may fail with
  // kSnapshotRequired. It needs `schema_guard`.
  bool is_direct_join = false;
  // The session's lock_timeout. Here it limits a WRITE's wait for an unreachable shard.
  int64_t lock_timeout_ms = 0;
  int32_t process_id = 0;  // See rpc::Write.
  // More fields of the request, already serialized, which many calls can share.
  std::string_view shared_fields;
  // If not zero, the worker that gets the request instead of the shard's leader.
  NodeId node_id = 0;
  // For a request on behalf of several shards: their followers, who are told of a silent leader.
  std::span<const NodeId> follower_node_ids;
  // For work that is costly to repeat, such as a schema change: an unavailable shard gives 40001
  // after request_timeout_ms instead of an early 55000. So it does without a `cancellation`.
  bool waits_through_outage = false;
  // For ShardClient::ListShardWaits(), if a commit has a `cancellation` of its own: that of the
  // statement which waits for it. It is only compared, and so need not outlive the call.
  const Cancellation* statement_cancellation = nullptr;
};

// Is told when a call has a response or has failed.
class CallListener {
 public:
  virtual void OnCallReady(ShardCall& call) = 0;

 protected:
  ~CallListener() = default;
};

// One request to one shard, sent again as data.proto allows until it has a definite outcome. It can
// be started again once it has finished, which reuses its buffers. Destruction abandons it.
class ShardCall final : private Cancellation::Observer {
 public:
  class [[nodiscard]] Awaiter {
   public:
    explicit Awaiter(ShardCall& call) : call_(call) {}
    Awaiter(const Awaiter&) = delete;
    // A coroutine that is destroyed while it waits abandons the request.
    ~Awaiter() {
      if (call_.waiter_) call_.Abandon();
    }

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> waiter) { call_.waiter_ = waiter; }
    const Status& await_resume() const { return call_.status_; }

   private:
    ShardCall& call_;
  };

  // Without a `listener`, Start() and Continue() must be followed at once by `co_await Wait()`.
  explicit ShardCall(ShardClient& client, CallListener* listener = nullptr);
  ShardCall(const ShardCall&) = delete;
  ShardCall& operator=(const ShardCall&) = delete;
  ~ShardCall() { Abandon(); }

  // The ShardClient sets sequence, epoch, schema_version, reference_version and is_cancelled.
  rpc::Request& request() { return request_; }
  void Start(const CallOptions& options);
  // Asks for the next part of a READ. Requires has_more_rows().
  void Continue();
  Awaiter Wait() { return Awaiter(*this); }
  // Stops the request, whose outcome stays unknown. Has no effect on a finished call.
  void Abandon();

  // Adds the call's messages to `set`, which must outlive the call. The set is prefetched whenever
  // the call is about to become ready.
  void UseWorkingSet(WorkingSet& set);

  // These are valid once the call is ready.
  const Status& status() const { return status_; }
  rpc::Response& response() { return response_; }
  bool has_more_rows() const { return status_.ok() && response_.is_partial(); }
  // After a success: the worker that answered.
  NodeId node_id() const { return node_id_; }
  bool was_sent() const { return node_id_ != 0; }
  // After a failure: whether the request may have been applied, or may still be.
  bool may_be_applied() const { return may_be_applied_; }
  // After a failure: whether a split has retired the shard, which then has no open transaction.
  bool has_met_split() const { return has_met_split_; }
  // Whether the last attempt has had an rpc::BlockerReport.
  bool was_blocked() const { return was_blocked_; }

 private:
  friend class ShardClient;

  enum class State {
    kIdle,
    kUnsent,    // Between attempts.
    kParked,    // Waits for a reachable leader or for newer metadata.
    kInFlight,  // On `connection_`.
  };

  // Who proves that the leader of a READ is current.
  enum class Proof {
    kByLeader,
    kRequested,  // From the followers.
    kAwaited,    // Likewise, and `response_` holds the leader's rows.
    kConfirmed,
    kFailed,  // Later attempts leave the proof to the leader.
  };

  void OnCancelled(const Status& reason) override;

  bool FailsFast() const {
    return options_.cancellation != nullptr && !options_.waits_through_outage;
  }
  bool IsProofPending() const { return proof_ == Proof::kRequested || proof_ == Proof::kAwaited; }
  bool IsExactlyOnce() const {
    return request_.has_commit() || (request_.has_write() && !request_.has_transaction());
  }
  bool IsTransactionalWrite() const { return request_.has_write() && request_.has_transaction(); }
  bool IsReadOnly() const {
    return request_.has_read() || request_.has_verify() || request_.has_open_snapshot() ||
           request_.has_get_unresolved();
  }
  bool HasStatement() const { return rpc::IsReadOrWrite(request_); }
  // Whether the request depends on transaction state that ends with its connection and its leader.
  bool IsBoundToConnection() const {
    return request_.has_transaction() && !request_.write().begins_transaction() &&
           (HasStatement() || request_.has_rollback_to());
  }

  ShardClient& client_;
  CallListener* const listener_;
  std::coroutine_handle<> waiter_;
  const WorkingSet* working_set_ = nullptr;
  CallOptions options_;
  rpc::Request request_;
  rpc::Response response_;
  Status status_;

  State state_ = State::kIdle;
  NodeId node_id_ = 0;
  WorkerConnection* connection_ = nullptr;
  int64_t start_time_us_ = 0;
  int64_t lock_timeout_ms_ = 0;  // For all attempts together.
  uint64_t first_sequence_ = 0;  // Each attempt has a sequence of its own.
  Epoch leader_epoch_ = 0;       // Under which the attempt in flight was sent.
  Proof proof_ = Proof::kByLeader;
  std::array<NodeId, kMaxMemberCount - 1> unconfirmed_follower_ids_{};  // Or zeros.
  // An earlier attempt may have been applied. Its schema version must then be kept.
  bool may_be_applied_ = false;
  bool has_met_split_ = false;
  bool was_blocked_ = false;
  uint64_t min_schema_version_ = 0;
  // The start and the latest observation of the shard's current unavailability, or zeros.
  int64_t unavailable_since_us_ = 0;
  int64_t last_unavailable_time_us_ = 0;

  int64_t batch_window_time_us_ = -1;  // For BatchIntervalPolicy::CountCall().

  // The 1-based index in the client's ready queue, or zero.
  size_t ready_position_ = 0;
  // The owner holds a partial response, and has not called Continue() yet.
  bool is_paused_ = false;
  Status deferred_status_;  // Of a call that failed while it was paused.
  std::unique_ptr<DeliveredRows> delivered_rows_;

  Status cancellation_reason_;
  Timer grace_timer_;
};

}  // namespace kintsugi::coordinator
