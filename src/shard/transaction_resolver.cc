#include "shard/transaction_resolver.h"

#include <algorithm>

#include "common/probe.h"
#include "rpc/operations.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kPollIntervalUs = 100 * kMicrosecondsPerMillisecond;
// Asking aborts a transaction that is still undecided, so a live coordinator gets time to finish.
constexpr int64_t kConnectedTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr int64_t kDisconnectedTimeoutUs = 1200 * kMicrosecondsPerMillisecond;
constexpr int64_t kDeliveryIntervalUs = 3 * kMicrosecondsPerSecond;
// A decision may have 64,000 participants.
constexpr int kDeliveryConcurrency = 64;

}  // namespace

rpc::Request MakeTransactionRequest(rpc::Operation operation, ShardId shard_id,
                                    const rpc::TransactionId& id) {
  rpc::Request request;
  rpc::SetOperation(request, operation);
  request.set_shard_id(shard_id);
  *request.mutable_transaction() = id;
  return request;
}

rpc::Request MakeCommitPreparedRequest(ShardId shard_id, const rpc::TransactionId& id,
                                       const rpc::Timestamp& timestamp) {
  rpc::Request request = MakeTransactionRequest(rpc::Request::kCommitPrepared, shard_id, id);
  *request.mutable_commit_prepared()->mutable_timestamp() = timestamp;
  return request;
}

bool TransactionResolver::Poll() {
  const ShardState& state = store_.state();
  const bool has_work = !state.prepared().empty() || !state.decisions().empty();
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < next_poll_time_us_) return has_work;
  next_poll_time_us_ = now_us + kPollIntervalUs;

  for (const auto& [key, prepared] : state.prepared()) {
    const std::shared_ptr<Transaction> transaction = transactions_.Find(prepared.header.id());
    if (!transaction) continue;
    const int64_t timeout_us =
        transaction->connection_id != 0 ? kConnectedTimeoutUs : kDisconnectedTimeoutUs;
    if (now_us - transaction->last_active_time_us >= timeout_us && asked_keys_.insert(key).second) {
      AskForOutcome(prepared.header);
    }
  }
  std::erase_if(deliveries_,
                [&](const auto& entry) { return !state.decisions().contains(entry.first); });
  for (const auto& [key, decision] : state.decisions()) {
    const auto [found, is_new] = deliveries_.try_emplace(key);
    Delivery& delivery = found->second;
    if (is_new) delivery.lsn = store_.last_lsn();
    if (now_us < delivery.next_attempt_time_us) continue;
    delivery.next_attempt_time_us = now_us + kDeliveryIntervalUs;
    const bool is_committed = delivery.lsn <= replicator_.commit_lsn() ||
                              !KINTSUGI_SAFETY_RULE("deliver_committed_decisions");
    if (!is_new && is_committed) DeliverDecision(decision, delivery);
  }
  return has_work;
}

void TransactionResolver::AskForOutcome(const rpc::PreparedTransaction& prepared) {
  host_.SendShardRequest(
      MakeTransactionRequest(rpc::Request::kResolve, prepared.deciding_shard_id(), prepared.id()),
      lifetime_.Guard([this, id = prepared.id()](const rpc::Response& response) {
        asked_keys_.erase(MakeTransactionKey(id));
        if (response.outcome() != rpc::OK) return;
        response.is_committed() ? KINTSUGI_PROBE("transaction.resolved_as_committed")
                                : KINTSUGI_PROBE("transaction.resolved_as_aborted");
        submit_(response.is_committed()
                    ? MakeCommitPreparedRequest(store_.shard_id(), id, response.timestamp())
                    : MakeTransactionRequest(rpc::Request::kAbort, store_.shard_id(), id));
      }));
}

void TransactionResolver::DeliverDecision(const rpc::CommitDecision& decision, Delivery& delivery) {
  if (!delivery.unsent_shard_ids.empty()) return;
  for (const ShardId shard_id : decision.participant_shard_ids()) {
    if (!delivery.committed_shard_ids.contains(shard_id))
      delivery.unsent_shard_ids.push_back(shard_id);
  }
  if (delivery.unsent_shard_ids.empty()) {
    KINTSUGI_PROBE("transaction.decision_delivered");
    return submit_(MakeTransactionRequest(rpc::Request::kForget, store_.shard_id(), decision.id()));
  }
  delivery.timestamp = decision.timestamp();
  std::reverse(delivery.unsent_shard_ids.begin(), delivery.unsent_shard_ids.end());
  for (int count = 0; count < kDeliveryConcurrency; ++count)
    SendNextCommit(decision.id(), delivery);
}

void TransactionResolver::SendNextCommit(const rpc::TransactionId& id, Delivery& delivery) {
  if (delivery.unsent_shard_ids.empty()) return;
  const ShardId shard_id = delivery.unsent_shard_ids.back();
  delivery.unsent_shard_ids.pop_back();
  host_.SendShardRequest(MakeCommitPreparedRequest(shard_id, id, delivery.timestamp),
                         lifetime_.Guard([this, shard_id, id](const rpc::Response& response) {
                           const auto found = deliveries_.find(MakeTransactionKey(id));
                           if (found == deliveries_.end()) return;
                           if (response.outcome() == rpc::OK)
                             found->second.committed_shard_ids.insert(shard_id);
                           SendNextCommit(id, found->second);
                         }));
}

}  // namespace kintsugi::shard
