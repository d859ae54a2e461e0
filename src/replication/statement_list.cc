#include "replication/statement_list.h"

#include <algorithm>

#include "common/shrinkable_limit.h"
#include "storage/execution/replay_memory.h"

namespace kintsugi::replication {
namespace {

const ShrinkableLimit<uint64_t> kMaxHeadBytes("transaction.max_head_bytes", 64 << 10, 512);
const ShrinkableLimit<size_t> kMaxShortStatementCount("statement_list.max_short_statement_count",
                                                      64, 1);

}  // namespace

LoggedStatements& GetStatements(rpc::LogEntry& entry) {
  return entry.has_prepared() ? *entry.mutable_prepared()->mutable_statements()
                              : *entry.mutable_statements();
}

StatementList::StatementList(LoggedStatements head)
    : head_(std::move(head)),
      has_long_statement_(std::any_of(head_.begin(), head_.end(),
                                      [](const auto& logged) { return logged.is_long(); })) {}

StatementList::StatementList(storage::LoggedWrite write) : StatementList(std::move(write.head)) {
  tail_ = std::move(write.tail);
  has_long_statement_ |= tail_ != nullptr;
}

Result<StatementList> StatementList::FromTail(PooledStatements tail) {
  StatementList list;
  list.tail_ = std::make_unique<PooledStatements>(std::move(tail));
  for (const PooledStatements::Extent extent : list.tail_->extents) {
    list.has_long_statement_ |= extent.size_bytes >= storage::ReplayMemory::kMinLargeBlockBytes;
    if (list.is_long()) break;
    ASSIGN_OR_RETURN(const rpc::LoggedStatement statement, list.tail_->Read(extent));
    list.has_long_statement_ = statement.is_long();
  }
  return list;
}

bool StatementList::is_long() const {
  return has_long_statement_ || size() > kMaxShortStatementCount;
}

Status StatementList::Add(rpc::LoggedStatement statement,
                          const std::shared_ptr<storage::PagePool>& pool) {
  has_long_statement_ |= statement.is_long();
  added_bytes_ += statement.ByteSizeLong();
  if (!tail_ && added_bytes_ <= kMaxHeadBytes) {
    *head_.Add() = std::move(statement);
    return {};
  }
  if (!tail_)
    tail_ = std::make_unique<PooledStatements>(PooledStatements{storage::PooledBuffer(pool)});
  return tail_->Append(statement);
}

Status StatementList::AddWrite(storage::LoggedWrite write,
                               const std::shared_ptr<storage::PagePool>& pool) {
  for (rpc::LoggedStatement& statement : write.head)
    RETURN_IF_ERROR(Add(std::move(statement), pool));
  if (!write.tail) return {};
  has_long_statement_ = true;
  if (tail_) return tail_->Splice(std::move(*write.tail));
  tail_ = std::move(write.tail);
  return {};
}

Status StatementList::Truncate(size_t statement_count) {
  const int head_count = static_cast<int>(std::min<size_t>(statement_count, head_.size()));
  if (tail_) RETURN_IF_ERROR(tail_->Truncate(statement_count - head_count));
  head_.DeleteSubrange(head_count, head_.size() - head_count);
  return {};
}

StatementList StatementList::CopyPrefix(size_t count) const {
  KINTSUGI_CHECK(count <= size());
  const int head_count = static_cast<int>(std::min<size_t>(count, head_.size()));
  StatementList prefix(LoggedStatements(head_.begin(), head_.begin() + head_count));
  if (count > prefix.size()) {
    prefix.tail_ = std::make_unique<PooledStatements>(*tail_);
    prefix.tail_->extents.resize(count - head_count);
  }
  return prefix;
}

Status StatementList::VisitRange(
    size_t begin_index, size_t end_index,
    absl::FunctionRef<Status(const rpc::LoggedStatement&)> visit) const {
  const size_t head_count = head_.size();
  for (size_t index = begin_index; index < std::min(end_index, size()); ++index) {
    if (index < head_count) {
      RETURN_IF_ERROR(visit(head_[static_cast<int>(index)]));
      continue;
    }
    const PooledStatements::Extent extent = tail_->extents[index - head_count];
    // It is read, and then parsed.
    RETURN_IF_ERROR(storage::ReplayMemory::AdmitBlock(extent.size_bytes, /*copy_count=*/2));
    ASSIGN_OR_RETURN(const rpc::LoggedStatement statement, tail_->Read(extent));
    RETURN_IF_ERROR(visit(statement));
  }
  return {};
}

}  // namespace kintsugi::replication
