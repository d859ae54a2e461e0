#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "replication/shard_state.h"
#include "replication/statement_list.h"
#include "rpc/control.pb.h"
#include "storage/execution/change_resolver.h"
#include "storage/execution/database.h"
#include "storage/log/statement_log.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::shard {

// Changes of single rows, each of which must change exactly one row.
struct RowImport {
  replication::StatementList statements;
  int64_t change_count = 0;
  int64_t last_row_id = 0;  // At least each of their row ids.
};

// Divides a shard's content among the children of its split: first the rows of an image, and then
// the changes of the later log entries, which it replays on a private connection. One thread may
// use it at a time, and its methods block. It is unusable after an error.
class RowRouter final : private storage::RowChangeConsumer {
 public:
  using Imports = std::vector<RowImport>;  // One for each child.

  RowRouter(ShardId shard_id, rpc::SplitOrder order,
            std::shared_ptr<const storage::ShardSnapshot> image)
      : shard_id_(shard_id), order_(std::move(order)), image_(std::move(image)) {}

  bool is_copying() const { return table_index_ < order_.tables_size(); }
  // Returns the next rows of the image. Requires is_copying().
  Result<Imports> CopyRows();
  // Requires !is_copying(), and `records` that continue the image and the earlier calls.
  Result<Imports> ReplayEntries(std::span<const storage::LogRecord> records);
  // Makes the running call fail soon. Thread-safe.
  void Cancel() { is_cancelled_ = true; }

 private:
  struct Child {
    std::unique_ptr<storage::ChangeResolver> resolver;  // Null without a change.
    int64_t change_count = 0;
  };

  // The columns of a table that the children have too: all but those of lost schema changes.
  struct Projection {
    storage::TableLayout layout;
    std::vector<size_t> source_indexes;  // For each column of `layout`, its index in the parent.
  };

  Status Open();
  // Returns the size of the rows.
  Result<size_t> CopyTableRows();
  Status AddChange(const storage::RowChange& change) override;
  const Projection& GetProjection(const storage::TableLayout& source);
  Result<size_t> FindChildIndex(const storage::RowChange& change,
                                const storage::RowImage& row) const;
  Result<Imports> TakeImports();

  const ShardId shard_id_;
  const rpc::SplitOrder order_;
  const std::shared_ptr<const storage::ShardSnapshot> image_;
  std::atomic<bool> is_cancelled_ = false;
  absl::flat_hash_map<std::string_view, const rpc::SplitOrder::Table*> tables_;
  absl::flat_hash_map<std::string, Projection> projections_;  // By table name.
  std::unique_ptr<storage::Database> database_;
  replication::ShardState state_;
  int table_index_ = 0;
  bool has_row_ids_ = false;  // The table of `cursor_`.
  std::unique_ptr<storage::Cursor> cursor_;
  std::vector<Child> children_;
};

}  // namespace kintsugi::shard
