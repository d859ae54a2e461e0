#pragma once

#include <optional>
#include <vector>

#include "shard/request.h"
#include "storage/execution/database.h"

namespace kintsugi::shard {

// Short statements of one shard, outside transactions, that one background job executes in order.
class StatementBatch {
 public:
  struct Item {
    RequestPointer request;
    storage::ExecuteOptions options;
    std::optional<storage::ExecuteResult> result;  // Empty unless it was executed.
  };

  std::vector<Item>& items() { return items_; }

  // Whether logging a write of this batch could make `request` a repeated or an expired one.
  bool Supersedes(const PendingRequest& request) const;
  // Stops after a statement that makes the connection unusable, or whose entry may need fragments.
  void Execute(storage::Database& database);

 private:
  std::vector<Item> items_;
};

}  // namespace kintsugi::shard
