#pragma once

#include <map>
#include <string>

#include "common/status.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "rpc/data.pb.h"
#include "types/value.h"

namespace kintsugi::coordinator {

// Computes the constants of one schema edit, each once. They are SQLite expressions that name no
// column.
class ConstantEvaluator {
 public:
  explicit ConstantEvaluator(rpc::StatementContext context) : context_(std::move(context)) {}

  // If the constant is too slow for an event loop, this fails and sets has_pending_constant().
  Result<types::Value> Evaluate(const std::string& sql);
  bool has_pending_constant() const { return !pending_sql_.empty(); }
  // Computes that constant in the background, for the next Evaluate().
  Task<Status> EvaluatePendingConstant(EventLoop& loop);
  // For the replays of the edit, which cannot wait. They rarely meet a new constant.
  void RemoveBudget() { has_budget_ = false; }

 private:
  const rpc::StatementContext context_;
  std::map<std::string, types::Value> values_;  // By their SQL.
  std::string pending_sql_;
  bool has_budget_ = true;
};

}  // namespace kintsugi::coordinator
