#pragma once

#include <memory>

#include "rpc/peer.pb.h"
#include "storage/execution/execution.h"
#include "storage/execution/pooled_statements.h"

// The form in which a write is logged, so that its replay can neither fail nor differ.
//
// A statement with is_replay_safe is logged as written. Every other change, the cascades of such a
// statement included, is resolved: logged as an insert of a constant row, or an update or delete by
// the row's identity. Replay runs no trigger, and so no constraint but the unique indexes.
namespace kintsugi::storage {

// Begins the names of the tables of replication/prepared_tables.h, which differ between placements.
inline constexpr std::string_view kPreparedTablePrefix = "kintsugi_prepared_";

using LoggedStatements = google::protobuf::RepeatedPtrField<rpc::LoggedStatement>;

// The statements of one write: those of `head`, and then those of `tail`.
struct LoggedWrite {
  LoggedStatements head;
  std::unique_ptr<PooledStatements> tail;  // Null unless the write is too long for an event loop.
  uint64_t resolved_digest = 0;            // The resolved statements' part of the effect digest.
};

// Takes what must be logged out of `request`, and out of the successful `result` of its statement
// under ExecuteOptions::is_logged. `is_long` tells that it was too slow for an event loop. Returns
// no statement if no row changed.
LoggedWrite TakeLoggedWrite(rpc::Request& request, ExecuteResult& result, bool is_long);

// Returns about the serialized size of those statements, or UINT64_MAX if they have a tail.
uint64_t EstimateLoggedBytes(const rpc::Statement& statement, const ExecuteResult& result);

// Whether the changes that `statement` itself makes are resolved.
bool IsResolved(const rpc::Statement& statement);

}  // namespace kintsugi::storage
