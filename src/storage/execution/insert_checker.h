#pragma once

#include <absl/container/flat_hash_set.h>
#include <sqlite3.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/data.pb.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// Collects what rpc::InsertChecks need to know about the rows of one statement.
class InsertChecker final : public RowChangeConsumer {
 public:
  struct KeyCheck {
    std::string_view sql;
    std::vector<int> column_indexes;
    absl::flat_hash_set<std::string> keys;  // Row codec.
  };

  // Returns null unless `checks` stand for exactly the table's present triggers. `checks` must
  // outlive the checker. Requires that no trigger is pending.
  static std::unique_ptr<InsertChecker> Create(sqlite3* connection,
                                               const rpc::InsertChecks& checks);

  Status AddChange(const RowChange& change) override;

  bool has_forbidden_null() const { return has_forbidden_null_; }
  const std::vector<KeyCheck>& key_checks() const { return key_checks_; }

 private:
  size_t column_count_ = 0;
  std::vector<int> not_null_indexes_;
  std::vector<KeyCheck> key_checks_;
  std::string key_buffer_;
  bool has_forbidden_null_ = false;
};

}  // namespace kintsugi::storage
