#include "shard/statement_batch.h"

#include <algorithm>

#include "replication/entry_fragments.h"

namespace kintsugi::shard {
namespace {

// Half of a fragment is left for the entry's other fields, and for the rows' tags and lengths.
bool MayNeedFragments(const rpc::Statement& statement, const storage::ExecuteResult& result) {
  if (result.effect_digest == 0) return false;
  return std::max<uint64_t>(storage::EstimateLoggedBytes(statement, result), result.rows.size()) >
         replication::kFragmentSizeBytes / 4;
}

}  // namespace

bool StatementBatch::Supersedes(const PendingRequest& request) const {
  const uint64_t sequence = request.GetFirstSequence();
  return std::ranges::any_of(items_, [&](const Item& item) {
    const PendingRequest& earlier = *item.request;
    return !item.options.is_read_only && earlier.origin == request.origin &&
           (sequence == earlier.GetFirstSequence() || sequence < earlier.sequence_floor);
  });
}

void StatementBatch::Execute(storage::Database& database) {
  for (Item& item : items_) {
    const rpc::Statement& statement = item.request->request.statement();
    const storage::ExecuteResult& result =
        item.result.emplace(database.Execute(statement, item.options));
    if (result.is_transaction_rolled_back ||
        result.outcome == storage::ExecuteOutcome::kStorageFault ||
        MayNeedFragments(statement, result)) {
      return;
    }
  }
}

}  // namespace kintsugi::shard
