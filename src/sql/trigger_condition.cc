#include "sql/trigger_condition.h"

#include "sql/recorded_statement.h"

namespace kintsugi::sql {

Result<TriggerCondition> CompileTriggerCondition(std::string_view text, const catalog::Table& table,
                                                 const Catalogs& catalogs,
                                                 const types::EvaluationContext& evaluation) {
  constexpr std::string_view kPrefix = RecordedStatement::kConditionPrefix;
  ASSIGN_OR_RETURN(const auto statements, ParseQuery(fmt::format("{}{}", kPrefix, text)));
  RecordedStatement statement(statements.at(0), catalogs, evaluation);
  RETURN_IF_ERROR(statement.BindTriggerCondition(table));
  return TriggerCondition{statement.recorder().MakeQuery().text().substr(kPrefix.size()),
                          statement.user_code().function_ids};
}

}  // namespace kintsugi::sql
