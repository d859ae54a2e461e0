#pragma once

#include <map>
#include <memory>
#include <optional>

#include "shard/leader_context.h"
#include "shard/transaction_view.h"

namespace kintsugi::shard {

// Gives a long transaction that has lost the shard's connection a TransactionView, so that its
// writes are not undone and repeated each time that another request needs that connection.
//
// A view is only a cache of the transaction's writes and the log. After a failure it is built
// again, and after a second one the transaction uses the shard's connection.
class TransactionViews {
 public:
  // Gets no result if the request must run again.
  using ResultHandler = Function<void(std::optional<storage::ExecuteResult>)>;

  explicit TransactionViews(LeaderContext& context) : context_(context) {}
  ~TransactionViews();

  // Must precede each execution of a statement of `transaction`, on any connection.
  void NoteRollbacks(const Transaction& transaction);
  bool MayUseView(const Transaction& transaction) const;
  // Whether a statement that needs the latest rows and the writes of `transaction` runs on a view.
  bool ShouldUseView(const Transaction& transaction) const;
  // Whether a statement's overrun of its work budget has cost `transaction` a view.
  bool HasOverrunBudget(const Transaction& transaction) const;
  // Returns a Step unless Execute() may follow. Long work on the view leaves the shard to others.
  std::optional<Step> PrepareView(const RequestPointer& request,
                                  const std::shared_ptr<Transaction>& transaction);
  // Runs the statement in the background. It holds the shard's connection, so that no entry is
  // logged before `handle_result` has taken the statement's locks.
  void Execute(const RequestPointer& request, const Transaction& transaction,
               const storage::ExecuteOptions& options, ResultHandler handle_result);
  // Runs a READ whose snapshot lacks the latest writes, while others use the shard. `commit` has
  // none of those. Returns a Step until it has ended. `result` then stays empty if the view could
  // not serve it.
  std::optional<Step> ReadSnapshot(const RequestPointer& request,
                                   const std::shared_ptr<Transaction>& transaction,
                                   const replication::PinnedCommitPointer& commit,
                                   std::optional<storage::ExecuteResult>& result);
  // Frees the views that are no longer needed, or no longer worth keeping.
  void Poll();

 private:
  struct Entry;
  using EntryPointer = std::shared_ptr<Entry>;

  const Entry* FindEntry(const Transaction& transaction) const;
  const EntryPointer& AddWaiter(const RequestPointer& request,
                                const std::shared_ptr<Transaction>& transaction);
  // These set `entry.is_busy`, and the time from which another transaction may take its slot.
  static void BeginUse(Entry& entry);
  void EndUse(Entry& entry);
  // Makes the view follow the transaction's rollbacks, or discards it.
  void TruncateView(Entry& entry);
  // Discards the view if catching up to `commit`, which may be null, would copy too many pages.
  void DiscardOutdatedView(Entry& entry, const replication::PinnedCommitPointer& commit);
  void CreateView(Entry& entry, replication::PinnedCommitPointer commit);
  // Discards the view if `result` has made it unusable, and resets `result` after a fault.
  void CheckResult(Entry& entry, std::optional<storage::ExecuteResult>& result);
  bool NeedsLongCatchUp(const Entry& entry) const;
  // Then runs the entry's SnapshotRead, if it has one.
  void StartCatchUp(const PendingRequest& request, const EntryPointer& entry);
  bool IsExpired(const Entry& entry) const;
  void DiscardView(Entry& entry);

  LeaderContext& context_;
  Host& host_ = context_.host;
  ShardStore& store_ = context_.store;
  std::map<const Transaction*, EntryPointer> entries_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
