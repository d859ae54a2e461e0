#pragma once

#include "coordinator/schema/edit_memory.h"
#include "coordinator/schema/interruption.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "coordinator/schema/schema_transaction.h"
#include "coordinator/schema/transaction_stage.h"

namespace kintsugi::coordinator {

// The resources that one SchemaTransaction holds until it ends.
struct TransactionContext {
  SchemaService& service;
  SessionShards& shards;
  SchemaTransaction::ShardUse& shard_use;
  Interruption interruption{service.loop()};
  SchemaLocks locks{service, shards};
  // See PlanAdmitter::AcquireLoadLock. It protects no data, so an idle transaction loses it without
  // failing.
  SchemaLocks load_lock{service, shards};
  TransactionStage stage{service, locks, shards, interruption};
  EditMemory edit_memory;
  Status lock_loss;  // An error once the idle timeout has released `locks`.
};

}  // namespace kintsugi::coordinator
