#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "shard/leader_context.h"
#include "shard/transaction_participant.h"

namespace kintsugi::shard {

// Determines which of a shard's writes a snapshot contains (see rpc::Snapshot). It asks other
// shards about the transactions that are prepared here, and answers for those that this shard
// decides.
class SnapshotResolver {
 public:
  SnapshotResolver(LeaderContext& context, TransactionParticipant& participant)
      : context_(context), participant_(participant) {}

  // Returns a Step while the request covers a prepared transaction that may have been decided
  // before the request arrived. Its sender may have seen that transaction on another shard, or
  // taken its lock there.
  std::optional<Step> AwaitDecidedCommits(PendingRequest& request);

  // These require a request with a snapshot, and return a Step if it cannot go on.

  // Sets the WRITE's `references`, and enforces rpc::Write::needs_snapshot_rows unless the caller
  // `compares_outcomes`.
  std::optional<Step> ResolveWrite(PendingRequest& request, bool compares_outcomes);
  // Makes the READ's set of writes final. If the shard's latest rows may have others, it sets
  // `commit` to the base of a private view. The result lasts only until the next write.
  std::optional<Step> ResolveRead(PendingRequest& request, PinnedCommitPointer& commit);

  // Whether the keys of `request` may have writes that its snapshot lacks.
  bool MayHaveLaterWrites(const PendingRequest& request);
  // The same for a WRITE that `needs_snapshot_rows`. False for any other request.
  bool MayScanLaterWrites(const PendingRequest& request);

  Step RefuseSnapshot(const PendingRequest& request);
  Step RunGetDecision(const PendingRequest& request);

 private:
  std::optional<Step> ResolveReferences(PendingRequest& request);
  // Returns a Step until no further write can enter the request's snapshot.
  std::optional<Step> CloseSnapshot(PendingRequest& request);
  SnapshotRegistry::State UseSnapshot(const PendingRequest& request);
  // Returns a Step while a prepared transaction that the request covers may commit in its snapshot.
  std::optional<Step> AskAboutPreparedTransactions(PendingRequest& request);
  // Asks about each prepared transaction that the request covers and for which `needs_outcome`
  // holds. Returns a Step if there is one. A READ fails after request_timeout_ms, and a WRITE after
  // its lock timeout.
  std::optional<Step> AwaitOutcomes(PendingRequest& request,
                                    absl::FunctionRef<bool(const Transaction&)> needs_outcome);
  Step BlockWrite(PendingRequest& request);
  void AskDecidingShard(Transaction& transaction);
  // Lets the sender give up if the deciding shard is unavailable.
  void ReportWait(PendingRequest& request, const Transaction& prepared);

  LeaderContext& context_;
  Host& host_ = context_.host;
  SnapshotRegistry& registry_ = host_.snapshots();
  ShardStore& store_ = context_.store;
  ShardHistory& history_ = context_.history;
  TransactionParticipant& participant_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
