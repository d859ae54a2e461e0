#pragma once

#include <string_view>

#include "sql/binder/binder.h"
#include "sql/binder/citext_recorder.h"
#include "sql/binder/view_recorder.h"
#include "sql/compiler.h"

namespace kintsugi::sql {

// Binds the text of a view or of a trigger's condition while a ViewRecorder observes it.
class RecordedStatement {
 public:
  // The arguments must outlive this object.
  RecordedStatement(const ParsedStatement& statement, const Catalogs& catalogs,
                    const types::EvaluationContext& evaluation);
  RecordedStatement(const RecordedStatement&) = delete;
  RecordedStatement& operator=(const RecordedStatement&) = delete;

  Result<BoundStatement> BindQuery();
  // The statement is kConditionPrefix and the condition of a trigger on `table`.
  Status BindTriggerCondition(const catalog::Table& table);

  const ViewRecorder& recorder() const { return recorder_; }
  const CitextRecorder& citext_recorder() const { return citext_recorder_; }
  const UserCode& user_code() const { return context_.user_code; }

  static constexpr std::string_view kConditionPrefix = "SELECT WHERE ";

 private:
  const pg_query::Node& node_;
  ViewRecorder recorder_;
  CitextRecorder citext_recorder_;
  StatementContext context_;
  Binder binder_;
};

}  // namespace kintsugi::sql
