#include "sql/view_compiler.h"

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/view_recorder.h"

namespace kintsugi::sql {
namespace {

Status CheckQuery(const BoundStatement& bound, const types::EvaluationContext& evaluation) {
  if (!evaluation.is_public_in_search_path && !bound.unqualified_relation_name.empty()) {
    return MakeError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist",
                     bound.unqualified_relation_name);
  }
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
  ViewRecorder recorder(text);
  StatementContext context;
  Binder binder({.query = text,
                 .catalog = &catalogs.user,
                 .system_catalog = &catalogs.system,
                 .literal_context = &evaluation,
                 .view_recorder = &recorder},
                &context);
  const Result<BoundStatement> bound = binder.BindStatement(*statements.at(0).node);
  if (!bound.ok()) {
    // The position refers to `text`, which the client did not send.
    Error error = bound.status().error();
    error.position = 0;
    return error;
  }
  RETURN_IF_ERROR(CheckQuery(*bound, evaluation));
  CompiledView view{.query = recorder.MakeQuery()};
  for (const NamedValue& output : bound->query.outputs) {
    view.query.add_output_names(output.name);
    view.columns.push_back({.name = output.name, .type = output.value->type});
  }
  return view;
}

}  // namespace kintsugi::sql
