#include "sql/recorded_statement.h"

#include "sql/statement_compiler.h"

namespace kintsugi::sql {
namespace {

BinderOptions MakeRecordingOptions(const ParsedStatement& statement, const Catalogs& catalogs,
                                   const types::EvaluationContext& evaluation,
                                   ViewRecorder* recorder, CitextRecorder* citext_recorder) {
  BinderOptions options = MakeBinderOptions(statement, catalogs);
  options.literal_context = &evaluation;
  options.view_recorder = recorder;
  options.citext_recorder = citext_recorder;
  return options;
}

}  // namespace

RecordedStatement::RecordedStatement(const ParsedStatement& statement, const Catalogs& catalogs,
                                     const types::EvaluationContext& evaluation)
    : node_(*statement.node),
      recorder_(*statement.query),
      binder_(MakeRecordingOptions(statement, catalogs, evaluation, &recorder_, &citext_recorder_),
              &context_) {}

Result<BoundStatement> RecordedStatement::BindQuery() {
  Result<BoundStatement> bound = binder_.BindStatement(node_);
  RETURN_IF_ERROR(ClearErrorLocation(bound.status()));
  return bound;
}

Status RecordedStatement::BindTriggerCondition(const catalog::Table& table) {
  return ClearErrorLocation(
      binder_.CheckTriggerCondition(table, node_.select_stmt().where_clause()));
}

}  // namespace kintsugi::sql
