#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/status.h"
#include "sql/binder/scope.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// A step runs set_config for all its rows, apart from the expressions around it. This finds the
// statements in which current_setting would therefore see another value than in PostgreSQL.
class SettingOrder {
 public:
  // For each host call. `call_count` step calls of its query precede it in the text.
  void RecordHostCall(const ExpressionPtr& call, size_t call_count);
  // For each call of set_config.
  void RecordChange(VariableId result, ExpressionPtr name) { changes_[result] = std::move(name); }
  bool HasChange(std::span<const StepCall> calls) const;
  // `value` is evaluated once, after the first `call_count` of `calls` and before the others.
  void RecordEvaluation(const Expression& value, std::span<const StepCall> calls,
                        size_t call_count);

  // Fails with 0A000 unless each read is known to be in order with each change of its parameter.
  Status Check(StatementContext& context) const;

 private:
  struct Read {
    ExpressionPtr call;
    size_t call_count = 0;
    VariableSet ordered_changes;
  };

  std::vector<Read> reads_;
  std::map<VariableId, ExpressionPtr> changes_;  // The names, by the variable of the result.
};

}  // namespace kintsugi::sql
