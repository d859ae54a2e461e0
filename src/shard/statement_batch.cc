#include "shard/statement_batch.h"

#include <algorithm>

#include "replication/entry_fragments.h"

namespace kintsugi::shard {
namespace {

// EntryWriter splits an entry of changed rows above a quarter of a fragment. Half of that is left
// for the entry's other fields, and for the rows' tags and lengths.
bool MayNeedFragments(const rpc::Statement& statement, const storage::ExecuteResult& result) {
  if (result.effect_digest == 0) return false;
  constexpr uint64_t kMaxBytes = replication::kFragmentSizeBytes / 8;
  return result.rows.size() > kMaxBytes ||
         storage::EstimateLoggedBytes(statement, result) > kMaxBytes - result.rows.size();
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
