#include "coordinator/session/portal.h"

#include <algorithm>

#include "sql/parse_limits.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxPreparedStatementCount = 10000;
constexpr size_t kMaxPortalCount = 1000;

void MarkClosed(Portal& portal) {
  portal.state = Portal::State::kClosed;
  portal.pending_rows = nullptr;
  portal.start_settings = nullptr;
}

}  // namespace

size_t EstimatePlanBytes(const sql::Plan& plan) {
  size_t size_bytes = 0;
  for (const sql::Step& step : plan.steps) {
    size_bytes += sizeof(step) + step.sql.size();
    for (const sql::ValueSource& source : step.parameters) {
      size_bytes += sizeof(source) + source.constant.view().bytes().size();
    }
  }
  return size_bytes;
}

size_t EstimateMemoryBytes(const CompiledStatementPtr& statement) {
  const size_t size_bytes = sizeof(CompiledStatement) + EstimatePlanBytes(statement->plan()) +
                            sql::EstimateParseMemoryBytes(statement->parsed.text);
  // One reference may be the cache's.
  return size_bytes / std::max<size_t>(statement.use_count() - 1, 1);
}

Status PreparedStatementTable::Add(std::string_view name, PreparedStatement prepared,
                                   const SessionMemoryPtr& memory) {
  prepared.is_named = !name.empty();
  auto statement = std::make_shared<PreparedStatement>(std::move(prepared));
  if (name.empty()) {
    unnamed_ = std::move(statement);
    return {};
  }
  if (named_.size() >= kMaxPreparedStatementCount) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "a session can have at most {} prepared statements",
                     kMaxPreparedStatementCount);
  }
  statement->charge = {memory, name.size() + EstimateMemoryBytes(statement->compiled)};
  RETURN_IF_ERROR(memory->CheckLimits());
  if (named_.emplace(name, std::move(statement)).second) return {};
  return MakeError(sqlstate::kDuplicatePreparedStatement,
                   "prepared statement \"{}\" already exists", name);
}

Result<std::shared_ptr<PreparedStatement>> PreparedStatementTable::Find(
    std::string_view name) const {
  if (name.empty()) {
    if (unnamed_ != nullptr) return unnamed_;
    return MakeError(sqlstate::kInvalidSqlStatementName,
                     "unnamed prepared statement does not exist");
  }
  if (const auto entry = named_.find(name); entry != named_.end()) return entry->second;
  return MakeError(sqlstate::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist",
                   name);
}

void PreparedStatementTable::Remove(std::string_view name) {
  if (name.empty()) {
    unnamed_ = nullptr;
  } else if (const auto entry = named_.find(name); entry != named_.end()) {
    named_.erase(entry);
  }
}

void PreparedStatementTable::RemoveNamed() { named_.clear(); }

void PreparedStatementTable::AddToWorkingSet(WorkingSet& set) const {
  constexpr size_t kMaxPrefetchedStatementCount = 6;
  if (named_.size() > kMaxPrefetchedStatementCount) return;
  for (const auto& entry : named_) {
    set.AddNode(entry);
    set.AddNode(*entry.second);
  }
}

void PortalTable::AddToWorkingSet(WorkingSet& set) const {
  set.AddNode(*unnamed_);
  set.AddBuffer(unnamed_->parameters);
}

Result<std::shared_ptr<Portal>> PortalTable::Open(std::string_view name, size_t savepoint_count) {
  std::shared_ptr<Portal> portal;
  if (name.empty()) {
    portal = unnamed_;
    MarkClosed(*portal);
  } else if (named_.size() >= kMaxPortalCount) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "a session can have at most {} portals and cursors", kMaxPortalCount);
  } else {
    portal = std::make_shared<Portal>();
    if (!named_.emplace(name, portal).second) {
      return MakeError(sqlstate::kDuplicateCursor, "cursor \"{}\" already exists", name);
    }
  }
  portal->state = Portal::State::kReady;
  portal->savepoint_count = savepoint_count;
  return portal;
}

Result<std::shared_ptr<Portal>> PortalTable::Find(std::string_view name,
                                                  std::string_view kind) const {
  if (name.empty() && unnamed_->state != Portal::State::kClosed) return unnamed_;
  if (const auto entry = named_.find(name); entry != named_.end()) return entry->second;
  return MakeError(sqlstate::kInvalidCursorName, "{} \"{}\" does not exist", kind, name);
}

void PortalTable::Close(std::string_view name) {
  if (name.empty()) {
    MarkClosed(*unnamed_);
  } else if (const auto entry = named_.find(name); entry != named_.end()) {
    MarkClosed(*entry->second);
    named_.erase(entry);
  }
}

bool PortalTable::HasCursorOn(TableId table_id) const {
  return std::ranges::any_of(named_, [table_id](const auto& entry) {
    return !entry.second->is_held &&
           std::ranges::count(entry.second->tables, table_id, &sql::TableAccess::table_id) > 0;
  });
}

void PortalTable::RecordChanges(const sql::Plan& plan, std::span<const types::Value> parameters,
                                uint64_t row_count) {
  for (const sql::RowChange& change : plan.row_changes) {
    if (change.is_counted && row_count == 0) continue;
    const auto record = [&](const Portal& portal) {
      if (portal.pending_rows == nullptr || portal.pending_rows->locked_rows == nullptr) return;
      portal.pending_rows->locked_rows->RecordChange(change, parameters);
    };
    record(*unnamed_);
    for (const auto& [name, portal] : named_) record(*portal);
  }
}

template <typename Predicate>
void PortalTable::CloseIf(Predicate predicate) {
  if (predicate(*unnamed_)) MarkClosed(*unnamed_);
  for (auto entry = named_.begin(); entry != named_.end();) {
    if (predicate(*entry->second)) {
      MarkClosed(*entry->second);
      entry = named_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void PortalTable::CloseAll() {
  CloseIf([](const Portal&) { return true; });
}

void PortalTable::EndTransaction(bool is_committed) {
  for (const auto& [name, portal] : named_) {
    portal->is_held |= is_committed && portal->is_holdable;
    portal->savepoint_count = 0;
  }
  CloseIf([](const Portal& portal) { return !portal.is_held; });
}

void PortalTable::ReleaseSavepoint(size_t index) {
  unnamed_->savepoint_count = std::min(unnamed_->savepoint_count, index);
  for (const auto& [name, portal] : named_) {
    portal->savepoint_count = std::min(portal->savepoint_count, index);
  }
}

void PortalTable::RollBackToSavepoint(size_t index) {
  CloseIf([index](const Portal& portal) { return portal.savepoint_count > index; });
}

}  // namespace kintsugi::coordinator
