#include "sql/view_compiler.h"

#include <algorithm>

#include "sql/recorded_statement.h"

namespace kintsugi::sql {
namespace {

Status CheckQuery(const BoundStatement& bound) {
  if (!bound.parameter_types.empty()) {
    return MakeError(sqlstate::kUndefinedParameter, "there is no parameter ${}",
                     bound.parameter_types.size());
  }
  if (!bound.modifying_tables.empty()) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "views must not contain data-modifying statements in WITH");
  }
  if (!bound.checked_sequence_ids.empty()) return MakeUnsupportedError("a sequence in a view");
  if (std::ranges::any_of(bound.tables, &TableAccess::needs_update)) {
    return MakeUnsupportedError("FOR UPDATE in a view");
  }
  return {};
}

}  // namespace

Result<CompiledView> CompileView(const std::string& text, const Catalogs& catalogs,
                                 const types::EvaluationContext& evaluation) {
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(text));
  RecordedStatement statement(statements.at(0), catalogs, evaluation);
  ASSIGN_OR_RETURN(const BoundStatement bound, statement.BindQuery());
  RETURN_IF_ERROR(CheckQuery(bound));
  CompiledView view{.query = statement.recorder().MakeQuery(),
                    .named_schema_ids = bound.named_schema_ids};
  for (const uint32_t id : statement.user_code().view_function_ids) view.query.add_function_ids(id);
  for (const NamedValue& output : bound.query.outputs) {
    view.query.add_output_names(output.name);
    view.columns.push_back({.name = output.name, .type = output.value->type});
  }
  return view;
}

}  // namespace kintsugi::sql
