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
  // Whether a statement that needs the writes of `transaction` runs on a view.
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
  // Frees the views that are no longer needed, or no longer worth keeping.
  void Poll();

 private:
  struct Entry;
  using EntryPointer = std::shared_ptr<Entry>;

  const Entry* FindEntry(const Transaction& transaction) const;
  bool NeedsLongCatchUp(const Entry& entry) const;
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
