#pragma once

#include "shard/request.h"
#include "shard/shard_history.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

enum class CommitVerdict { kProceed, kWait, kAbort };

// Orders the PREPARE or COMMIT `request` of `transaction` with the reads of serializable
// transactions: see "Isolation levels" in README.md.
//
// Its own reads must conflict with no write that is prepared, or committed after its snapshot. Its
// writes wait for the prepared transactions that have read their rows. Of two serializable ones
// only the older waits, so no cycle forms.
CommitVerdict ValidateCommit(const PendingRequest& request, const Transaction& transaction,
                             const TransactionTable& transactions, const ShardHistory& history);

// Keeps the validated reads of `request`, a PREPARE, true until `transaction` ends.
void LockReads(const PendingRequest& request, Transaction& transaction,
               TransactionTable& transactions);

}  // namespace kintsugi::shard
