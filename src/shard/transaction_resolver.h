#pragma once

#include <map>
#include <set>
#include <vector>

#include "replication/replicator.h"
#include "replication/shard_store.h"
#include "rpc/operations.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

rpc::Request MakeTransactionRequest(rpc::Operation operation, ShardId shard_id,
                                    const rpc::TransactionId& id);
rpc::Request MakeCommitPreparedRequest(ShardId shard_id, const rpc::TransactionId& id,
                                       const rpc::Timestamp& timestamp);

// Finishes two-phase commits whose coordinator has gone quiet. A participant asks the deciding
// shard for the outcome. A deciding shard commits its participants, and then forgets the decision.
class TransactionResolver {
 public:
  // `submit` queues a request on this shard's own leader.
  TransactionResolver(Host& host, const ShardStore& store, const Replicator& replicator,
                      const TransactionTable& transactions, Function<void(rpc::Request)> submit)
      : host_(host),
        store_(store),
        replicator_(replicator),
        transactions_(transactions),
        submit_(std::move(submit)) {}

  // Requires store.is_state_current(). Returns whether anything is unresolved.
  bool Poll();

 private:
  struct Delivery {
    Lsn lsn =
        0;  // At or after the decision's entry. Until it is committed, a failover may lose that.
    int64_t next_attempt_time_us = 0;
    rpc::Timestamp timestamp;
    std::set<ShardId> committed_shard_ids;
    std::vector<ShardId> unsent_shard_ids;  // Of the current attempt, in reverse order.
  };

  void AskForOutcome(const rpc::PreparedTransaction& prepared);
  void DeliverDecision(const rpc::CommitDecision& decision, Delivery& delivery);
  void SendNextCommit(const rpc::TransactionId& id, Delivery& delivery);

  Host& host_;
  const ShardStore& store_;
  const Replicator& replicator_;
  const TransactionTable& transactions_;
  Function<void(rpc::Request)> submit_;
  int64_t next_poll_time_us_ = 0;
  std::set<TransactionKey> asked_keys_;
  std::map<TransactionKey, Delivery> deliveries_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
