#pragma once

#include "replication/host.h"
#include "replication/replicator.h"
#include "replication/responses.h"
#include "replication/shard_store.h"

namespace kintsugi::shard {

// The names of the replication library that this one uses throughout.
using replication::ConnectionId;
using replication::ConnectionOwner;
using replication::Host;
using replication::MakeErrorResponse;
using replication::MakeResponse;
using replication::MakeResultResponse;
using replication::MakeTransactionKey;
using replication::NextPoll;
using replication::Replica;
using replication::Replicator;
using replication::ShardState;
using replication::ShardStore;
using replication::StatementList;
using replication::TransactionKey;
using replication::WriteResult;

}  // namespace kintsugi::shard
