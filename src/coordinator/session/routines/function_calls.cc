#include "coordinator/session/routines/function_calls.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "catalog/functions.h"
#include "coordinator/session/routines/interpreter.h"
#include "coordinator/session/routines/trigger_calls.h"
#include "coordinator/session/setting_commands.h"
#include "sql/function_result.h"
#include "sql/plpgsql/program_parser.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

using types::Value;
using types::ValueView;

constexpr int kMaxCallDepth = 100;

Task<Result<RowBatch>> RunBody(SessionContext& session, const catalog::Function& function,
                               std::vector<Datum> arguments,
                               std::span<const sql::ResultColumn> result_columns) {
  CO_ASSIGN_OR_RETURN(
      const auto program,
      session.plan_cache.GetProgram(function.id(), function.body().size(), *session.catalog,
                                    [&] { return sql::plpgsql::ParseFunction(function); }));
  Frame frame(session, *program, function.volatility() != catalog::VOLATILITY_VOLATILE);
  auto argument = arguments.begin();
  sql::plpgsql::Slot slot = 0;
  for (const catalog::FunctionParameter& parameter : function.parameters()) {
    if (parameter.is_input()) {
      CO_RETURN_IF_ERROR(frame.Define(slot++, std::move(*argument++)));
    } else if (!function.is_sql()) {
      CO_RETURN_IF_ERROR(frame.Define(slot++, Datum::MakeScalar(parameter.type_oid(), {})));
    }
  }
  while (argument != arguments.end()) {
    CO_RETURN_IF_ERROR(frame.Define(++slot, std::move(*argument++)));
  }
  Interpreter interpreter(frame, function, *program, result_columns);
  co_return co_await interpreter.Run();
}

Task<Result<RowBatch>> CallFunction(SessionContext& session, const catalog::Catalog& catalog,
                                    std::span<const ValueView> arguments) {
  const catalog::Function& function =
      *catalog::FindFunction(catalog.data(), arguments[0].integer());
  const std::vector<sql::ResultColumn> columns = sql::ListResultColumns(function, catalog);
  const bool is_reached = arguments[1] == ValueView::Integer(1);
  arguments = arguments.subspan(2);
  if (!is_reached ||
      (function.is_strict() && std::ranges::any_of(arguments, &ValueView::is_null))) {
    RowBatch batch{.row_count = function.returns_set() ? 0U : 1U, .column_count = columns.size()};
    types::AppendRow(std::vector<ValueView>(batch.row_count * columns.size()), &batch.rows);
    co_return batch;
  }
  std::vector<Datum> values;
  for (const types::Oid type : catalog::ListInputTypes(function)) {
    values.push_back(Datum::MakeScalar(type, Value(arguments[values.size()])));
  }
  co_return co_await RunFunction(session, function, std::move(values), columns);
}

Task<Result<RowBatch>> RunAnonymousBlock(SessionContext& session, std::string_view body) {
  catalog::Function function;
  function.set_name("inline_code_block");
  function.set_result_type_oid(types::oid::kVoid);
  function.set_body(std::string(body));
  const auto columns = sql::ListResultColumns(function, *session.catalog);
  co_return co_await RunFunction(session, function, std::vector<Datum>(), columns);
}

sql::Plan MakeAnonymousBlockPlan() {
  const sql::RowSource body{.kind = sql::RowSource::Kind::kValues,
                            .column_count = 1,
                            .values = {{.kind = sql::ValueSource::Kind::kParameter}}};
  const sql::Step call{.route = sql::Route::kRoutine,
                       .inputs = {body},
                       .column_count = 2,
                       .routine_id = sql::user_routine::kAnonymousBlock,
                       .argument_count = 1};
  return {.user_code = {.is_run = true}, .steps = {call}};
}

}  // namespace

Task<Result<RowBatch>> RunFunction(SessionContext& session, const catalog::Function& function,
                                   std::vector<Datum> arguments,
                                   std::span<const sql::ResultColumn> result_columns) {
  if (session.call_depth >= kMaxCallDepth) {
    co_return MakeError(sqlstate::kStatementTooComplex,
                        "stack depth limit exceeded: calls can be nested at most {} deep",
                        kMaxCallDepth);
  }
  std::vector<std::pair<std::string_view, std::optional<std::string>>> outer_settings;
  // The calling statement continues with its own catalog and settings.
  const absl::Cleanup restore = [&, role_id = session.definer_role_id, catalog = session.catalog] {
    --session.call_depth;
    session.definer_role_id = role_id;
    session.SetCatalog(catalog);
    for (auto setting = outer_settings.rbegin(); setting != outer_settings.rend(); ++setting) {
      (void)session.settings.Set(setting->first, setting->second, Settings::Scope::kTransaction,
                                 *catalog, /*is_authorized=*/true);
    }
    if (session.applied_settings_version != session.settings.version()) session.ApplySettings();
  };
  ++session.call_depth;
  if (function.is_security_definer()) session.definer_role_id = function.access().owner_role_id();
  for (const catalog::FunctionSetting& setting : function.settings()) {
    const Result<std::string> value = session.settings.Get(setting.name());
    CO_RETURN_IF_ERROR(ChangeSetting(session, setting.name(), setting.value(), /*is_local=*/true));
    outer_settings.emplace_back(setting.name(), value.ok() ? std::optional(*value) : std::nullopt);
  }
  co_return co_await RunBody(session, function, std::move(arguments), result_columns);
}

Task<Result<RowBatch>> CallUserRoutine(SessionContext& session, uint32_t routine_id,
                                       std::span<const ValueView> arguments) {
  if (routine_id == sql::user_routine::kAnonymousBlock) {
    return RunAnonymousBlock(session, arguments[0].bytes());
  }
  if (routine_id == sql::user_routine::kBeforeTriggers) return FireBeforeRow(session, arguments);
  return CallFunction(session, *session.catalog, arguments);
}

Task<Result<CommandTag>> ExecuteDo(SessionContext& session, const pg_query::DoStmt& statement) {
  static const sql::Plan kPlan = MakeAnonymousBlockPlan();
  std::vector<Value> bodies;
  for (const pg_query::Node& node : statement.args()) {
    const std::string& value = node.def_elem().arg().string().sval();
    if (node.def_elem().defname() == "as") {
      bodies.push_back(Value::Text(value));
    } else if (value != "plpgsql") {
      co_return sql::MakeUnsupportedError("DO in the language " + value);
    }
  }
  if (bodies.size() != 1) co_return MakeError(sqlstate::kSyntaxError, "DO needs one block of code");
  session.transaction.MarkQueryRun();
  RowSpool unused_rows(session.context);
  const Result<uint64_t> count =
      co_await session.executor.Execute(kPlan, session.catalog->version(), bodies, unused_rows);
  CO_RETURN_IF_ERROR(count.status());
  co_return CommandTag{"DO"};
}

}  // namespace kintsugi::coordinator
