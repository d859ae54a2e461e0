#include "coordinator/schema/constant_evaluator.h"

#include "io/long_work.h"
#include "storage/execution/database.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

constexpr uint64_t kInlineWorkBudget = 50'000;  // About a millisecond.

Result<types::Value> ComputeConstant(const std::string& sql, const rpc::StatementContext& context,
                                     uint64_t work_budget) {
  ASSIGN_OR_RETURN(const auto database, storage::Database::OpenLocal());
  rpc::Statement statement;
  statement.set_sql("SELECT " + sql);
  *statement.mutable_context() = context;
  const storage::ExecuteResult result = database->Execute(statement, {.work_budget = work_budget});
  if (result.outcome == storage::ExecuteOutcome::kBudgetExceeded) {
    return MakeError(kWorkBudgetExceededCode, "a constant exceeds its work budget");
  }
  RETURN_IF_ERROR(result.status);
  ASSIGN_OR_RETURN(std::vector<types::Value> values, types::DecodeValues(result.rows));
  return std::move(values.front());
}

}  // namespace

Result<types::Value> ConstantEvaluator::Evaluate(const std::string& sql) {
  if (const auto known = values_.find(sql); known != values_.end()) return known->second;
  Result<types::Value> value = ComputeConstant(sql, context_, has_budget_ ? kInlineWorkBudget : 0);
  if (value.ok()) values_.emplace(sql, *value);
  if (value.status().HasCode(kWorkBudgetExceededCode)) pending_sql_ = sql;
  return value;
}

Task<Status> ConstantEvaluator::EvaluatePendingConstant(EventLoop& loop) {
  const std::string sql = std::exchange(pending_sql_, {});
  const auto value = std::make_shared<types::Value>();
  auto work = [sql, context = context_, value]() -> Status {
    ASSIGN_OR_RETURN(*value, ComputeConstant(sql, context, /*work_budget=*/0));
    return {};
  };
  Task<Status> evaluation = RunLongWork(loop, std::move(work));
  CO_RETURN_IF_ERROR(co_await evaluation);
  values_.emplace(sql, std::move(*value));
  co_return Status();
}

}  // namespace kintsugi::coordinator
