#include "subscription/initial_copy.h"

#include <fmt/format.h>

#include <algorithm>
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
};

Result<std::vector<TableCopy>> ListCopies(Source& source, const catalog::Subscription& subscription,
                                          const catalog::Catalog& catalog) {
  ASSIGN_OR_RETURN(const std::vector<PublishedTable> tables, source.ListTables());
  std::vector<TableCopy> copies;
  for (const PublishedTable& published : tables) {
    if (!IsSubscribed(subscription, *published.table)) continue;
    ASSIGN_OR_RETURN(TargetTable table,
                     TargetTable::Resolve(catalog, subscription.database_id(), published.table));
    copies.push_back({std::move(table), published.copy_query});
  }
  std::ranges::stable_sort(copies, {}, [](const TableCopy& copy) { return copy.table.rank; });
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
  return target.client().Execute(fmt::format("TRUNCATE {}", fmt::join(names, ","))).status();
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

// Writes `part` and all later ones in one statement, at whose end the foreign keys are checked.
Status CopyRemainingRows(const TargetTable& table, std::string_view part, PartReader& reader,
                         Target& target) {
  const auto read_part = [&]() -> Result<std::string_view> {
    if (part.empty()) return reader.ReadPart();
    return std::exchange(part, {});
  };
  // The rows cannot be read again, so a failure restarts the whole copy.
  RETURN_IF_ERROR(target.client().Execute("ROLLBACK").status());
  RETURN_IF_ERROR(target.Begin());
  RETURN_IF_ERROR(target.client().CopyIn(table.RenderCopy(), read_part));
  return target.Commit(kCopying);
}

Status CopyTable(const TableCopy& copy, Source& source, Target& target,
                 const std::function<void(uint64_t)>& on_rows) {
  RETURN_IF_ERROR(source.client().Execute("COPY (" + copy.query + ") TO STDOUT").status());
  PartReader reader(source.client());
  for (;;) {
    ASSIGN_OR_RETURN(const std::string_view part, reader.ReadPart());
    if (part.empty()) return {};
    const auto write = [&] { return target.client().CopyIn(copy.table.RenderCopy(), part); };
    Status status = target.CommitWithRetries(kCopying, write);
    if (copy.table.references_itself && status.HasCode(sqlstate::kForeignKeyViolation))
      status = CopyRemainingRows(copy.table, part, reader, target);
    RETURN_IF_ERROR(copy.table.AddNameToError(status));
    on_rows(reader.TakeRowCount());
  }
}

}  // namespace

Status CopyTables(const catalog::Subscription& subscription, const catalog::Catalog& catalog,
                  Target& target, const std::stop_token& stop,
                  const std::function<void(uint64_t row_count)>& on_rows) {
  ASSIGN_OR_RETURN(Source source, Source::Connect(subscription, stop));
  ASSIGN_OR_RETURN(const std::vector<TableCopy> copies, ListCopies(source, subscription, catalog));
  RETURN_IF_ERROR(PrepareTables(copies, target));
  ASSIGN_OR_RETURN(const Lsn lsn,
                   source.BeginSnapshot(fmt::format("kintsugi_copy_{}", std::random_device()())));
  for (const TableCopy& copy : copies) RETURN_IF_ERROR(CopyTable(copy, source, target, on_rows));
  return target.CommitWithRetries({Progress::Phase::kStreaming, lsn}, [] { return Status(); });
}

}  // namespace kintsugi::subscription
