#pragma once

#include <map>
#include <set>
#include <span>

#include "catalog/catalog.h"
#include "subscription/blocking_client.h"
#include "subscription/target_table.h"

namespace kintsugi::subscription {

// Writes a sequence of changes in the client's open transaction.
//
// It merges the changes of each row, and writes the results in few statements: inserts and updates
// with parents first, and then deletes with children first. If that order gives a duplicate key,
// it deletes all of that table's changed rows, and inserts the new ones. After any other violation
// it writes each half of the sequence in the same way, down to single changes. So the subscriber's
// constraints stay enforced, and only a change that conflicts in the source's order fails.
//
// The foreign keys of subscribed tables run no actions, and are checked at the commit: see
// coordinator::DeferSubscribedKeys.
class ChangeApplier {
 public:
  // The arguments outlive it.
  ChangeApplier(BlockingClient& client, const catalog::Catalog& catalog,
                const catalog::Subscription& subscription)
      : client_(client), catalog_(catalog), subscription_(subscription) {}

  Status Apply(std::span<const Change> changes);

 private:
  Status AddTable(const SourceTablePtr& source);
  const TargetTable& GetTable(const Change& change) const {
    return tables_.at(change.tables[0].get());
  }
  bool CanMerge(const Change& change) const;
  Status ApplyAlone(const Change& change);
  Status ApplyInHalves(std::span<const Change> changes);
  // It replaces the rows of the tables of `replaced_ids`, and adds one for which that may avoid its
  // error.
  Status ApplyMerged(std::span<const Change> changes, std::set<TableId>& replaced_ids);

  BlockingClient& client_;
  const catalog::Catalog& catalog_;
  const catalog::Subscription& subscription_;
  std::map<const SourceTable*, TargetTable> tables_;
};

}  // namespace kintsugi::subscription
