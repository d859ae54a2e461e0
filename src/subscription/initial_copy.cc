#include "subscription/initial_copy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>

#include "subscription/source.h"
#include "subscription/target_table.h"

namespace kintsugi::subscription {
namespace {

constexpr size_t kPartSizeBytes = 8 << 20;
constexpr int kReadTimeoutMs = 100;
constexpr Progress kCopying{.phase = Progress::Phase::kCopying};

struct TableCopy {
  TargetTable table;
  std::string query;
  // The highest index of a copy whose table this one references, or -1.
  ptrdiff_t last_parent_index = -1;
};

// Also locks the tables at the source, which is in the copy's transaction.
Result<std::vector<TableCopy>> ListCopies(Source& source, const catalog::Subscription& subscription,
                                          const catalog::Catalog& catalog) {
  ASSIGN_OR_RETURN(const std::vector<PublishedTable> tables, source.ListTables());
  std::vector<TableCopy> copies;
  for (const PublishedTable& published : tables) {
    if (!IsSubscribed(subscription, *published.table)) continue;
    ASSIGN_OR_RETURN(TargetTable table,
                     TargetTable::Resolve(catalog, subscription.database_id(), published.table));
    RETURN_IF_ERROR(source.LockTable(published));
    copies.push_back({std::move(table), published.copy_query});
  }
  std::ranges::stable_sort(copies, {}, [](const TableCopy& copy) { return copy.table.rank; });
  std::map<TableId, ptrdiff_t> indexes;
  for (const TableCopy& copy : copies) indexes[copy.table.id] = &copy - copies.data();
  for (TableCopy& copy : copies) {
    for (const TableId id : copy.table.parent_ids) {
      if (indexes.contains(id))
        copy.last_parent_index = std::max(copy.last_parent_index, indexes[id]);
    }
  }
  return copies;
}

Status PrepareTables(std::span<const TableCopy> copies, Target& target) {
  std::vector<std::string_view> names;
  for (const TableCopy& copy : copies) {
    ASSIGN_OR_RETURN(const QueryResult found,
                     target.client().Execute("SELECT FROM " + copy.table.quoted_name + " LIMIT 1"));
    names.push_back(copy.table.quoted_name);
    if (found.rows.empty() || target.progress().phase == Progress::Phase::kCopying) continue;
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "table {} has rows: empty it, or subscribe with copy_data = false",
                     names.back());
  }
  if (names.empty() || target.progress().phase == Progress::Phase::kNew) return {};
  // The commit fails if another worker has taken over, and may have finished the copy.
  const std::string truncation = fmt::format("TRUNCATE {}", fmt::join(names, ","));
  return target.CommitWithRetries(kCopying,
                                  [&] { return target.client().Execute(truncation).status(); });
}

// Divides the rows of a running COPY TO.
class PartReader {
 public:
  explicit PartReader(BlockingClient& source) : source_(source) {}

  // The result is valid until the next call, and empty after the last part.
  Result<std::string_view> ReadPart() {
    part_.clear();
    while (!has_ended_ && part_.size() < kPartSizeBytes) {
      ASSIGN_OR_RETURN(const auto row, source_.ReadCopyData(kReadTimeoutMs));
      has_ended_ = !row.has_value();
      if (has_ended_ || row->empty()) continue;
      part_ += *row;
      ++row_count_;
    }
    return std::string_view(part_);
  }

  // Of the parts since the last call.
  uint64_t TakeRowCount() { return std::exchange(row_count_, 0); }

 private:
  BlockingClient& source_;
  std::string part_;
  uint64_t row_count_ = 0;
  bool has_ended_ = false;
};

// Commits each part by itself, unless a row precedes the one that it references. One transaction
// then has all parts up to the end of the last table that its rows may reference.
class PartWriter {
 public:
  explicit PartWriter(Target& target) : target_(target) {}

  // `index` is that of `copy`.
  Status WritePart(const TableCopy& copy, ptrdiff_t index, std::string_view part) {
    const auto write = [&] { return target_.client().CopyIn(copy.table.RenderCopy(), part); };
    if (!commit_index_) {
      Status status = target_.CommitWithRetries(kCopying, write);
      if (!status.HasCode(sqlstate::kForeignKeyViolation) || copy.last_parent_index < index)
        return status;
      // The rows cannot be read again, so a failure from here on restarts the whole copy.
      RETURN_IF_ERROR(target_.client().Execute("ROLLBACK").status());
      RETURN_IF_ERROR(target_.Begin());
    }
    commit_index_ = std::max(commit_index_.value_or(index), copy.last_parent_index);
    return write();
  }

  Status FinishTable(ptrdiff_t index) {
    if (commit_index_ != index) return {};
    commit_index_.reset();
    return target_.Commit(kCopying);
  }

 private:
  Target& target_;
  std::optional<ptrdiff_t> commit_index_;  // Of the copy that ends the open transaction.
};

Status CopyTable(const TableCopy& copy, ptrdiff_t index, Source& source, PartWriter& writer,
                 const std::function<void(uint64_t)>& on_rows) {
  RETURN_IF_ERROR(source.client().Execute("COPY (" + copy.query + ") TO STDOUT").status());
  PartReader reader(source.client());
  for (;;) {
    ASSIGN_OR_RETURN(const std::string_view part, reader.ReadPart());
    if (part.empty()) return copy.table.AddNameToError(writer.FinishTable(index));
    RETURN_IF_ERROR(copy.table.AddNameToError(writer.WritePart(copy, index, part)));
    on_rows(reader.TakeRowCount());
  }
}

}  // namespace

Status CopyTables(const catalog::Subscription& subscription, const catalog::Catalog& catalog,
                  Target& target, const std::stop_token& stop,
                  const std::function<void(uint64_t row_count)>& on_rows) {
  ASSIGN_OR_RETURN(Source source, Source::Connect(subscription, stop));
  ASSIGN_OR_RETURN(const Lsn lsn,
                   source.BeginSnapshot(fmt::format("kintsugi_copy_{}", std::random_device()())));
  ASSIGN_OR_RETURN(const std::vector<TableCopy> copies, ListCopies(source, subscription, catalog));
  RETURN_IF_ERROR(PrepareTables(copies, target));
  PartWriter writer(target);
  for (ptrdiff_t index = 0; index < std::ssize(copies); ++index) {
    RETURN_IF_ERROR(CopyTable(copies[index], index, source, writer, on_rows));
  }
  return target.CommitWithRetries({Progress::Phase::kStreaming, lsn}, [] { return Status(); });
}

}  // namespace kintsugi::subscription
