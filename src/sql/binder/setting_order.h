#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/status.h"
#include "sql/binder/scope.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// A step runs set_config for all its rows, apart from the expressions around it. This finds the
// statements in which current_setting or pg_settings would therefore show another value than in
// PostgreSQL.
class SettingOrder {
 public:
  // For each host call. `call_count` step calls of its query precede it in the text.
  void RecordHostCall(const ExpressionPtr& call, size_t call_count);
  // For each scan of pg_settings.
  void RecordScan(const RelationPtr& scan);
  // For each call of set_config.
  void RecordChange(VariableId result, ExpressionPtr name) { changes_[result] = std::move(name); }
  bool HasChange(std::span<const StepCall> calls) const;
  // `rows` are read before the first of `calls`, which their query makes.
  void RecordSource(const Relation& rows, std::span<const StepCall> calls);
  // `value` is evaluated once, after the first `call_count` of `calls` and before the others.
  void RecordEvaluation(const Expression& value, std::span<const StepCall> calls,
                        size_t call_count);
  // For each entry of a select list with `calls`, which may depend on TimeZone or the like.
  void RecordTarget(const Expression& value, std::span<const StepCall> calls, bool has_one_row);

  // Fails with 0A000 unless each read is known to be in order with each change of its parameter.
  Status Check(StatementContext& context) const;

 private:
  struct Read {
    ExpressionPtr call;
    size_t call_count = 0;
    VariableSet ordered_changes;
  };

  struct Scan {
    RelationPtr relation;
    VariableSet preceding_changes;  // In the text.
    VariableSet ordered_changes;
  };

  struct FormatUse {
    std::vector<VariableId> call_results;
    size_t max_change_count = 0;  // With more changes of a format, the value may see the wrong one.
  };

  Status CheckFormatUses(StatementContext& context) const;

  std::vector<Read> reads_;
  std::vector<Scan> scans_;
  std::vector<FormatUse> format_uses_;
  std::map<VariableId, ExpressionPtr> changes_;  // The names, by the variable of the result.
};

}  // namespace kintsugi::sql
