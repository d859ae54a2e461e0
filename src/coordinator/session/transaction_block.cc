#include "coordinator/session/transaction_block.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxSavepointCount = 10000;

}  // namespace

pgwire::TransactionStatus TransactionBlock::GetStatus() const {
  if (state_ == State::kExplicit) return pgwire::TransactionStatus::kInBlock;
  return state_ == State::kFailed ? pgwire::TransactionStatus::kFailed
                                  : pgwire::TransactionStatus::kIdle;
}

Settings::Savepoint TransactionBlock::GetOutermostSettings() const {
  if (failed_settings_ != nullptr) return failed_settings_;
  return savepoints_.empty() ? settings_.CreateSavepoint() : savepoints_.front().settings;
}

void TransactionBlock::BeginImplicit() {
  if (state_ != State::kNone || executor_.is_in_transaction()) return;
  executor_.Begin();
  state_ = State::kImplicit;
}

void TransactionBlock::BeginMultiStatementQuery() {
  BeginImplicit();
  is_multi_statement_query_ = true;
}

void TransactionBlock::BeginExplicit() {
  BeginImplicit();
  state_ = State::kExplicit;
}

Task<Status> TransactionBlock::Commit() {
  KINTSUGI_CHECK(state_ != State::kFailed);
  Status status;
  if (state_ != State::kNone) status = co_await executor_.Commit();
  if (!status.ok()) failed_commit_role_id_ = settings_.effective().role_id;
  End(status.ok());
  co_return status;
}

void TransactionBlock::Rollback() {
  executor_.Rollback();
  End(/*is_committed=*/false);
}

void TransactionBlock::End(bool is_committed) {
  if (is_committed) {
    settings_.Commit();
  } else {
    settings_.Rollback();
  }
  portals_.EndTransaction(is_committed);
  if (advisory_locks_.is_in_use()) advisory_locks_.ReleaseTransactionLocks();
  sequence_locks_.Release();
  savepoints_.clear();
  state_ = State::kNone;
  has_run_query_ = is_multi_statement_query_ = false;
  ++ended_count_;
  failed_settings_ = nullptr;
}

catalog::RoleId TransactionBlock::Fail() {
  const catalog::RoleId role_id =
      std::exchange(failed_commit_role_id_, std::nullopt).value_or(settings_.effective().role_id);
  const bool was_in_block = is_in_block();
  // Without a savepoint nothing can be kept, so the locks go now and not at ROLLBACK.
  if (savepoints_.empty()) {
    Settings::Savepoint settings = GetOutermostSettings();
    Rollback();
    if (was_in_block) failed_settings_ = std::move(settings);
  } else {
    advisory_locks_.ReleaseTransactionLocks(savepoints_.size());
  }
  if (was_in_block) state_ = State::kFailed;
  return role_id;
}

Status TransactionBlock::CreateSavepoint(std::string name) {
  if (savepoints_.size() >= kMaxSavepointCount) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "a transaction can have at most {} savepoints", kMaxSavepointCount);
  }
  const size_t index = executor_.CreateSavepoint();
  KINTSUGI_CHECK(index == savepoints_.size());
  savepoints_.push_back({std::move(name), settings_.CreateSavepoint()});
  return {};
}

Result<size_t> TransactionBlock::FindSavepoint(std::string_view name) const {
  for (size_t count = savepoints_.size(); count > 0; --count) {
    if (savepoints_[count - 1].name == name) return count - 1;
  }
  return MakeError(sqlstate::kInvalidSavepoint, "savepoint \"{}\" does not exist", name);
}

Status TransactionBlock::ReleaseSavepoint(std::string_view name) {
  ASSIGN_OR_RETURN(const size_t index, FindSavepoint(name));
  executor_.ReleaseSavepoint(index);
  portals_.ReleaseSavepoint(index);
  advisory_locks_.ReleaseSavepoint(index);
  settings_.Release(savepoints_[index].settings);
  savepoints_.resize(index);
  return {};
}

Task<Status> TransactionBlock::RollBackToSavepoint(std::string name) {
  CO_ASSIGN_OR_RETURN(const size_t index, FindSavepoint(name));
  const Status status = co_await executor_.RollbackToSavepoint(index);
  if (!status.ok()) {
    savepoints_.clear();
    co_return status;
  }
  savepoints_.resize(index + 1);
  settings_.RollBackTo(savepoints_.back().settings);
  portals_.RollBackToSavepoint(index);
  advisory_locks_.ReleaseTransactionLocks(index + 1);
  if (state_ == State::kFailed) state_ = State::kExplicit;
  co_return Status();
}

}  // namespace kintsugi::coordinator
