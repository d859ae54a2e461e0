#pragma once

#include <memory>
#include <vector>

#include "common/function.h"
#include "common/ids.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/schema/shard_runner.h"
#include "coordinator/schema/wait_graph.h"
#include "io/task.h"
#include "rpc/operations.h"

// Requests to shards without a plan, for administration. They
// take no table lock. The caller sets `operation`, `statement`, and optionally `key_hashes` and
// `lock_timeout_ms`. The other fields come from the loop's current snapshot, so wait until it holds
// any change that the request depends on. A statement without a context gets the current time.
//
// Requests are retried across failover, a WRITE exactly once. They fail with the statement's error,
// with the cancellation's reason, with 40001 if the shard has no reachable leader for
// request_timeout_ms, or with 08007 if a WRITE's outcome is then unknown.
namespace kintsugi::coordinator {

// A READ's response holds all its rows, and is limited to 64 MiB (54000). An error stops the
// fan-out.
using ResponseHandler = Function<Status(ShardId shard_id, rpc::Response& response)>;

class ShardTransaction;

rpc::Request MakeRequest(rpc::Operation operation, ShardId shard_id, rpc::Statement statement);
// In a transaction, a fence waits until no other one has written its tables.
rpc::Request MakeWriteRequest(LoopContext& context, ShardId shard_id, rpc::Statement statement,
                              WriteScope scope);
// Draws a statement's `random_seed` and UUID key.
void SeedRandomValues(EventLoop& loop, rpc::StatementContext& context);
void FillMissingContext(EventLoop& loop, rpc::Request& request);

// Runs a WRITE of `transaction`, and returns its rows. See MakeShardRunner() for `fails_fast`.
Task<Result<std::string>> CallShardInTransaction(LoopContext& context,
                                                 ShardTransaction& transaction,
                                                 rpc::Request request, int32_t process_id,
                                                 bool fails_fast);

// Runs a READ, a VERIFY, or a WRITE that commits by itself, on request.shard_id().
Task<Result<rpc::Response>> CallShard(LoopContext& context, rpc::Request request,
                                      Cancellation* cancellation = nullptr, int32_t process_id = 0,
                                      bool fails_fast = false);

// Runs `request` on each of `shard_ids`, a bounded number at a time. WRITEs commit separately.
// Returns the first error, after which some shards may not have been called. `on_response` may be
// null.
Task<Status> CallShards(LoopContext& context, std::vector<ShardId> shard_ids, rpc::Request request,
                        ResponseHandler on_response, Cancellation* cancellation = nullptr);

// Returns those of `shard_ids` whose response to GET_UNRESOLVED passes `filter`, in ascending
// order.
using UnresolvedFilter = Function<bool(const rpc::Response&)>;
Task<Result<std::vector<ShardId>>> FindUnresolvedShards(LoopContext& context,
                                                        std::vector<ShardId> shard_ids,
                                                        UnresolvedFilter filter,
                                                        Cancellation* cancellation = nullptr);

// The same requests for schema changes and reference writes, on behalf of `process_id`. With
// `fails_fast`, an unavailable shard gives an early 55000, as it does for a statement.
std::unique_ptr<ShardRunner> MakeShardRunner(LoopContext& context,
                                             int32_t process_id = kRecoveryProcessId,
                                             bool fails_fast = false);

}  // namespace kintsugi::coordinator
