#include "replication/statement_list.h"

#include <algorithm>

namespace kintsugi::replication {
namespace {

constexpr uint64_t kMaxHeadBytes = 64 << 10;
constexpr size_t kMaxShortStatementCount = 64;

}  // namespace

LoggedStatements& GetStatements(rpc::LogEntry& entry) {
  return entry.has_prepared() ? *entry.mutable_prepared()->mutable_statements()
                              : *entry.mutable_statements();
}

StatementList::StatementList(LoggedStatements head)
    : head_(std::move(head)),
      has_long_statement_(std::any_of(head_.begin(), head_.end(),
                                      [](const auto& logged) { return logged.is_long(); })) {}

Result<StatementList> StatementList::FromTail(PooledStatements tail) {
  StatementList list;
  list.tail_ = std::make_unique<PooledStatements>(std::move(tail));
  for (const PooledStatements::Extent extent : list.tail_->extents) {
    if (list.is_long()) break;
    ASSIGN_OR_RETURN(const rpc::LoggedStatement statement, list.ReadFromTail(extent));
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
  const uint64_t offset = tail_->bytes.size_bytes();
  RETURN_IF_ERROR(tail_->bytes.Append(statement.SerializeAsString()));
  tail_->extents.push_back({offset, tail_->bytes.size_bytes() - offset});
  return {};
}

Result<rpc::LoggedStatement> StatementList::RemoveLast() {
  if (!tail_ || tail_->extents.empty()) {
    rpc::LoggedStatement statement = std::move(*head_.rbegin());
    head_.RemoveLast();
    return statement;
  }
  ASSIGN_OR_RETURN(rpc::LoggedStatement statement, ReadFromTail(tail_->extents.back()));
  RETURN_IF_ERROR(tail_->bytes.Truncate(tail_->extents.back().offset));
  tail_->extents.pop_back();
  return statement;
}

Status StatementList::VisitAll(absl::FunctionRef<Status(const rpc::LoggedStatement&)> visit) const {
  for (const rpc::LoggedStatement& statement : head_) RETURN_IF_ERROR(visit(statement));
  if (!tail_) return {};
  for (const PooledStatements::Extent extent : tail_->extents) {
    ASSIGN_OR_RETURN(const rpc::LoggedStatement statement, ReadFromTail(extent));
    RETURN_IF_ERROR(visit(statement));
  }
  return {};
}

Result<rpc::LoggedStatement> StatementList::ReadFromTail(PooledStatements::Extent extent) const {
  std::string bytes;
  bytes.reserve(extent.size_bytes);
  RETURN_IF_ERROR(tail_->bytes.Read(extent.offset, extent.size_bytes, &bytes));
  rpc::LoggedStatement statement;
  if (statement.ParseFromString(bytes)) return statement;
  return MakeError(sqlstate::kDataCorrupted,
                   "the statement at offset {} of a log entry is malformed", extent.offset);
}

}  // namespace kintsugi::replication
