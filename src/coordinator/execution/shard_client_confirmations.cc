// ReadProof::kParallelConfirmation. A read is valid if its leader executed it in some epoch, and
// every follower, or the witness, still followed in that epoch at any time after the read began.
// These facts need no order between them, so the coordinator asks all workers at once. The same
// holds for the result of a write in a transaction.

#include <algorithm>
#include <span>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/shard_client.h"

namespace kintsugi::coordinator {
namespace {

// Repeating a read helps only if the leader reaches the follower and this loop does not. If the
// follower is merely slow, it adds to the load. So the timeout rises with the send interval, which
// follows the calls' mean latency.
uint64_t ComputeConfirmationTimeoutTickCount(int64_t send_interval_us) {
  constexpr int64_t kMinTickCount = 5;
  constexpr int64_t kMaxTickCount = 20;
  constexpr int64_t kSendIntervalPerTickUs = 250;
  return std::min(kMinTickCount + send_interval_us / kSendIntervalPerTickUs, kMaxTickCount);
}

void SetConfirmedBySender(rpc::Request& request, bool is_confirmed) {
  if (request.has_read()) request.mutable_read()->set_is_confirmed_by_sender(is_confirmed);
  if (request.has_write()) request.mutable_write()->set_is_confirmed_by_sender(is_confirmed);
}

std::span<const Member> ListConfirmingMembers(const Members& members) {
  if (!members.HasWitness()) return members.followers();
  return {static_cast<const Member*>(&members.witness()), 1};
}

}  // namespace

void ShardClient::RequestConfirmation(ShardCall& call, const ShardLocation& location) {
  rpc::Request& request = call.request_;
  SetConfirmedBySender(request, false);
  if (call.proof_ == ShardCall::Proof::kFailed) return;
  call.proof_ = ShardCall::Proof::kByLeader;
  const std::span<const Member> followers = ListConfirmingMembers(location.members);
  // A write whose confirmation fails runs again, which must be cheap.
  const bool is_repeatable =
      request.has_read() || (call.IsTransactionalWrite() && !request.write().is_last_write() &&
                             request.write().lock_rules_version() != 0);
  if (!is_repeatable || followers.empty()) return;
  call.unconfirmed_follower_ids_ = {};
  size_t follower_count = 0;
  for (const Member& follower : followers) {
    WorkerConnection* connection = OpenConnection(follower.node_id);
    if (connection == nullptr || connection->is_confirmation_overdue) return;
    rpc::Confirmation& confirmation = *GetControlFields(*connection).add_confirmations();
    confirmation.set_sequence(request.sequence());
    confirmation.set_shard_id(request.shard_id());
    confirmation.set_epoch(request.epoch());
    call.unconfirmed_follower_ids_[follower_count++] = follower.node_id;
  }
  SetConfirmedBySender(request, true);
  call.proof_ = ShardCall::Proof::kRequested;
}

void ShardClient::HandleUnprovenRows(ShardCall& call, rpc::Response& response) {
  if (call.proof_ == ShardCall::Proof::kConfirmed || !KINTSUGI_SAFETY_RULE("read_proof")) {
    return HandleRows(call, response);
  }
  call.may_be_applied_ |= call.IsTransactionalWrite();
  if (call.proof_ != ShardCall::Proof::kRequested) return ResendCall(call, /*is_delayed=*/false);
  call.proof_ = ShardCall::Proof::kAwaited;
  call.response_.Swap(&response);
  unconfirmed_reads_.emplace_back(tick_count_, call.request_.sequence());
}

void ShardClient::HandleConfirmation(NodeId follower_id, uint64_t sequence, bool is_granted) {
  const auto entry = calls_in_flight_.find(sequence);
  if (entry == calls_in_flight_.end()) return;
  ShardCall& call = *entry->second;
  auto& follower_ids = call.unconfirmed_follower_ids_;
  auto* const found = std::ranges::find(follower_ids, follower_id);
  if (found == follower_ids.end()) return;
  *found = 0;
  const bool is_last = std::ranges::all_of(follower_ids, [](NodeId id) { return id == 0; });
  if (is_last || !is_granted) FinishProof(call, is_granted);
}

void ShardClient::FinishProof(ShardCall& call, bool is_confirmed) {
  if (!call.IsProofPending()) return;
  const bool has_rows = call.proof_ == ShardCall::Proof::kAwaited;
  call.proof_ = is_confirmed ? ShardCall::Proof::kConfirmed : ShardCall::Proof::kFailed;
  if (!has_rows) return;
  if (is_confirmed) return HandleRows(call, call.response_);
  KINTSUGI_PROBE("coordinator.confirmation_failed");
  ResendCall(call, /*is_delayed=*/false);
}

void ShardClient::ExpireConfirmations() {
  const uint64_t timeout_tick_count =
      ComputeConfirmationTimeoutTickCount(send_interval_policy_.interval_us());
  for (const auto& [tick, sequence] : std::exchange(unconfirmed_reads_, {})) {
    const auto entry = calls_in_flight_.find(sequence);
    if (entry == calls_in_flight_.end()) continue;
    ShardCall& call = *entry->second;
    const std::optional<ShardLocation> location = cluster_.LocateShard(call.request_.shard_id());
    if (location && location->epoch == call.request_.epoch()) {
      if (tick_count_ - tick < timeout_tick_count) {
        unconfirmed_reads_.emplace_back(tick, sequence);
        continue;
      }
      for (const NodeId follower_id : call.unconfirmed_follower_ids_) {
        WorkerConnection* connection = FindOpenConnection(follower_id);
        // The request for the confirmation may have been lost with an earlier channel.
        if (connection != nullptr && !std::exchange(connection->is_confirmation_overdue, true)) {
          SendPing(follower_id);
        }
      }
    }
    FinishProof(call, /*is_confirmed=*/false);
  }
}

}  // namespace kintsugi::coordinator
