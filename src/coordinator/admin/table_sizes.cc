#include "coordinator/admin/table_sizes.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/execution/cancellable_task.h"
#include "coordinator/schema/schema_service.h"
#include "metadata/snapshot.h"
#include "storage/execution/posting_writer.h"
#include "storage/reference/reference_snapshot.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxSampledShardCount = 32;
constexpr size_t kMaxSampledPageCount = 512;

struct Tree {
  ColocationId group_id = 0;
  std::string name;
  bool has_row_ids = false;  // Such a B-tree has entries only in its leaves.
};

// Takes the pages of a B-tree in depth-first order.
class TreeWalk {
 public:
  explicit TreeWalk(bool has_row_ids) : has_row_ids_(has_row_ids) {}

  // The arguments are columns of SQLite's dbstat.
  void AddPage(std::string_view path, std::string_view type, int64_t cell_count,
               int64_t size_bytes) {
    seen_.size_bytes += static_cast<double>(size_bytes);
    if (type == "overflow") return;
    shares_.resize(std::ranges::count(path, '/'), 1);
    const double share = shares_.back();
    if (type == "leaf") {
      seen_share_ += share;
    } else {
      shares_.push_back(share / static_cast<double>(cell_count + 1));
    }
    if (type == "leaf" || !has_row_ids_) seen_.entry_count += static_cast<double>(cell_count);
  }

  TreeSize GetSize(bool is_complete) const {
    if (is_complete || seen_share_ == 0) return seen_;
    return {seen_.size_bytes / seen_share_, seen_.entry_count / seen_share_};
  }

 private:
  const bool has_row_ids_;
  TreeSize seen_;
  double seen_share_ = 0;
  // By depth: the share of the tree below one page, if all its siblings are alike.
  std::vector<double> shares_;
};

Task<Status> AddShardTree(ShardRunner* runner, ShardId shard_id, const Tree* tree, TreeSize* sum) {
  constexpr size_t kColumnCount = 4;
  rpc::Statement statement;
  statement.set_sql(
      fmt::format("SELECT path, pagetype, ncell, pgsize FROM dbstat WHERE name = '{}' LIMIT {}",
                  tree->name, kMaxSampledPageCount + 1));
  CO_ASSIGN_OR_RETURN(const std::string rows,
                      co_await runner->Read(shard_id, std::move(statement)));
  CO_ASSIGN_OR_RETURN(const std::vector<types::Value> values, types::DecodeValues(rows));
  TreeWalk walk(tree->has_row_ids);
  for (size_t index = 0; index + kColumnCount <= values.size(); index += kColumnCount) {
    walk.AddPage(values[index].bytes(), values[index + 1].bytes(), values[index + 2].integer(),
                 values[index + 3].integer());
  }
  const TreeSize size = walk.GetSize(values.size() / kColumnCount <= kMaxSampledPageCount);
  sum->size_bytes += size.size_bytes;
  sum->entry_count += size.entry_count;
  co_return Status();
}

Task<Result<TreeSize>> MeasureTree(LoopContext& context, Tree tree, Cancellation* cancellation) {
  const metadata::SnapshotPtr& snapshot = context.snapshot();  // Unused after a suspension.
  const metadata::Group* group = snapshot->FindGroup(tree.group_id);
  if (group == nullptr) co_return TreeSize();
  const metadata::ShardMap& map = group->shard_map;
  const size_t sample_count = std::min<size_t>(map.shard_count(), kMaxSampledShardCount);
  std::vector<ShardId> shard_ids;
  double sampled_share = 0;  // Of the hash range.
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const auto index = static_cast<uint32_t>(sample * map.shard_count() / sample_count);
    const ShardId id = map.GetShardId(index);
    // If no shard is available, the last one reports that.
    const bool is_required = shard_ids.empty() && sample + 1 == sample_count;
    if (!is_required && !snapshot->DescribeUnavailability(*snapshot->FindShard(id)).empty()) {
      continue;
    }
    shard_ids.push_back(id);
    const auto [first_hash, last_hash] = map.GetRange(index);
    sampled_share += (static_cast<double>(last_hash - first_hash) + 1) / 0x1p64;
  }
  TreeSize sum;
  SchemaService& service = context.schema_service();
  Task<Status> reads = service.VisitShards(std::move(shard_ids), [&](ShardId id) {
    return AddShardTree(&service.shard_runner(), id, &tree, &sum);
  });
  CO_RETURN_IF_ERROR(co_await RunUntilCancelled(context.loop(), std::move(reads), cancellation));
  co_return TreeSize{sum.size_bytes / sampled_share, sum.entry_count / sampled_share};
}

}  // namespace

Task<Result<TreeSize>> MeasureTable(LoopContext& context, const catalog::Table& table,
                                    Cancellation* cancellation) {
  if (table.kind() == catalog::TABLE_REFERENCE) {
    TreeSize size;
    context.snapshot()->references->VisitRows(table.id(), [&](const storage::RowView& row) {
      size.size_bytes += static_cast<double>(row.values.size());
      ++size.entry_count;
    });
    co_return size;
  }
  Tree tree{table.colocation_id(), catalog::GetPhysicalTableName(table.id()),
            catalog::FindClusteringKey(table) == nullptr};
  co_return co_await MeasureTree(context, std::move(tree), cancellation);
}

Task<Result<TreeSize>> MeasureIndex(LoopContext& context, const catalog::Table& table,
                                    const catalog::Index& index, Cancellation* cancellation) {
  TreeSize size;
  if (table.kind() == catalog::TABLE_REFERENCE) co_return size;
  if (&index != catalog::FindClusteringKey(table)) {
    Tree tree{table.colocation_id(), catalog::GetPhysicalIndexName(index.id())};
    if (index.is_inverted()) tree.name = storage::GetPostingTableName(tree.name);
    CO_ASSIGN_OR_RETURN(size, co_await MeasureTree(context, std::move(tree), cancellation));
  }
  const catalog::CatalogPtr catalog = context.snapshot()->catalog;
  if (const catalog::Table* entry_table = catalog->FindTable(index.global().entry_table_id())) {
    CO_ASSIGN_OR_RETURN(const TreeSize entries,
                        co_await MeasureTable(context, *entry_table, cancellation));
    size.size_bytes += entries.size_bytes;
  }
  co_return size;
}

}  // namespace kintsugi::coordinator
