#pragma once

#include "shard/connection_scheduler.h"
#include "shard/entry_writer.h"
#include "shard/request_queues.h"
#include "shard/responder.h"
#include "shard/shard_history.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

// What a leader's reader, executor and transaction participant share. Each member depends only on
// those above it.
struct LeaderContext {
  Host& host;
  ShardStore& store;
  const ColocationId colocation_id;
  const Epoch leader_epoch;
  Epoch epoch = 0;

  Replicator replicator{host, store, leader_epoch};
  TransactionTable transactions{};
  ConnectionScheduler scheduler{store, replicator, transactions};
  ShardHistory history{host.snapshots(), store};
  EntryWriter writer{host, store, replicator};
  RequestQueues queues{host, store, scheduler, transactions};
  Responder responder{host, store, replicator, scheduler, transactions};

  // The leadership is being handed over, and nothing more is logged in this epoch.
  bool is_log_final = false;

  bool MayLog() const {
    return store.fault().ok() && store.is_state_current() && !writer.is_busy() && !is_log_final;
  }
};

}  // namespace kintsugi::shard
