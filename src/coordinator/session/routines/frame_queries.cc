// Runs a function's SQL as nested statements of the session's running statement.

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "coordinator/execution/large_buffer.h"
#include "coordinator/execution/transaction_control.h"
#include "coordinator/session/compilation.h"
#include "coordinator/session/routines/frame.h"
#include "coordinator/session/statement_runner.h"
#include "sql/ddl/statement.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

using types::Value;

constexpr int kMaxAttemptCount = 10;

sql::FieldList GetFields(const CompiledStatementPtr& statement) {
  return {statement, &statement->plan().result_columns};
}

// Returns `text.parsed` with a LIMIT of at most `text.max_row_count`.
sql::ParsedStatement ApplyRowLimit(const sql::plpgsql::SqlText& text) {
  sql::ParsedStatement parsed = text.parsed;
  if (text.max_row_count == 0 || !parsed.node->has_select_stmt() ||
      parsed.node->select_stmt().limit_option() == pg_query::LIMIT_OPTION_WITH_TIES) {
    return parsed;
  }
  const auto node = std::make_shared<pg_query::Node>(*parsed.node);
  pg_query::SelectStmt& select = *node->mutable_select_stmt();
  pg_query::Node limit;
  limit.mutable_a_const()->mutable_ival()->set_ival(text.max_row_count);
  if (select.limit_count().a_const().has_ival()) {
    if (select.limit_count().a_const().ival().ival() <= text.max_row_count) return parsed;
  } else if (select.has_limit_count()) {
    pg_query::Node least;
    least.mutable_min_max_expr()->set_op(pg_query::IS_LEAST);
    *least.mutable_min_max_expr()->add_args() = select.limit_count();
    *least.mutable_min_max_expr()->add_args() = limit;
    limit = std::move(least);
  }
  *select.mutable_limit_count() = std::move(limit);
  select.set_limit_option(pg_query::LIMIT_OPTION_COUNT);
  parsed.node = node;
  return parsed;
}

// PostgreSQL's record_out.
std::string FormatRecord(const Datum& record, const types::EvaluationContext& context) {
  std::string output = "(";
  for (size_t i = 0; i < record.values.size(); ++i) {
    if (i > 0) output += ',';
    if (record.values[i].is_null()) continue;
    const std::string text = types::FormatText(record.GetType(i).oid, record.values[i], context);
    const bool needs_quotes =
        text.empty() || text.find_first_of("\"\\(), \t\n\r\v\f") != std::string::npos;
    output += needs_quotes ? '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}, {"\\", "\\\\"}}) + '"'
                           : text;
  }
  return output + ")";
}

}  // namespace

Task<Result<Datum>> QueryResult::ReadRow() {
  Datum row = Datum::MakeNullRecord(fields);
  while (batch_.row_count == 0) {
    if (next_batch_index_ == rows.GetBatchCount()) co_return row;
    CO_ASSIGN_OR_RETURN(batch_, co_await rows.ReadBatch(next_batch_index_++));
    offset_ = 0;
  }
  types::RowReader reader(std::string_view(batch_.rows).substr(offset_));
  std::vector<types::ValueView> values(batch_.column_count);
  if (!reader.ReadRow(values) || values.size() < fields->size()) co_return MakeMalformedRowError();
  offset_ = batch_.rows.size() - reader.remaining().size();
  --batch_.row_count;
  for (size_t i = 0; i < row.values.size(); ++i) {
    if (values[i].bytes().size() < kMinLargeBufferBytes) {
      row.values[i] = Value(values[i]);
    } else {
      row.values[i] = co_await CopyLargeValue(loop_, values[i]);
    }
  }
  row.is_null_record = false;
  co_return row;
}

Frame::Arguments Frame::ListArguments(const SqlText& text) const {
  Arguments arguments;
  const auto add_value = [&arguments](const Value& value) {
    const bool is_large = value.bytes().size() >= kMinLargeBufferBytes;
    if (is_large) arguments.uncopied_values.emplace_back(arguments.values.size(), value);
    arguments.values.push_back(is_large ? Value() : value);
  };
  for (size_t slot = 0; text.has_parameters && slot < program_.parameter_count; ++slot) {
    arguments.types.push_back(Get(slot).GetType().oid);
    add_value(Get(slot).values[0]);
  }
  for (const sql::plpgsql::VariableName& name : text.variables) {
    const Datum& datum = Get(name.slot);
    std::ranges::for_each(datum.values, add_value);
    if (datum.is_record) arguments.values.push_back(Value::Boolean(!datum.is_null_record));
  }
  return arguments;
}

Task<Result<CompiledStatementPtr>> Frame::Compile(const SqlText& text, const Arguments& arguments,
                                                  TypeList result_types) {
  session_.PrepareForNestedStatement();
  // No name or query contains a zero byte.
  std::string key = absl::StrCat(static_cast<int>(program_.conflict_rule), text.max_row_count);
  const auto add_to_key = [&](std::string_view name, types::Type type) {
    key.append(name).append(1, '\0').append(reinterpret_cast<const char*>(&type), sizeof(type));
  };
  add_to_key(text.parsed.text, {types::oid::kInvalid, static_cast<int>(result_types.size())});
  for (const types::Type type : result_types) add_to_key("", type);
  for (const sql::plpgsql::VariableName& name : text.variables) {
    const Datum& datum = Get(name.slot);
    add_to_key(name.label, {});
    add_to_key(name.name, {datum.is_record, static_cast<int>(datum.values.size())});
    for (size_t i = 0; i < datum.values.size(); ++i) {
      add_to_key((*datum.fields)[i].name, datum.GetType(i));
    }
  }
  for (const types::Oid type : arguments.types) add_to_key("$", type);
  CompiledStatementPtr statement = session_.plan_cache.FindNested(key, session_.GetCatalogs());
  if (statement != nullptr) co_return statement;

  auto scope = std::make_shared<sql::RoutineScope>();
  scope->conflict_rule = program_.conflict_rule;
  scope->result_types.assign(result_types.begin(), result_types.end());
  for (const sql::plpgsql::VariableName& name : text.variables) {
    const Datum& datum = Get(name.slot);
    scope->variables.push_back({name.label, name.name, datum.fields, datum.is_record});
  }
  sql::ParsedStatement parsed = ApplyRowLimit(text);
  parsed.routine_scope = std::move(scope);
  const auto compiled = co_await CompileForSession(session_, std::move(parsed),
                                                   /*is_whole_query=*/false, arguments.types);
  if (!compiled.ok()) co_return sql::ClearErrorLocation(compiled.status());
  session_.plan_cache.AddNested(key, *compiled);
  co_return compiled;
}

Task<Result<sql::FieldList>> Frame::DescribeQuery(const SqlText& text) {
  const Arguments arguments = ListArguments(text);
  CO_ASSIGN_OR_RETURN(const auto statement, co_await Compile(text, arguments, TypeList()));
  co_return GetFields(statement);
}

Task<Status> Frame::RunUtility(const CompiledStatement& statement) {
  const pg_query::Node& node = *statement.parsed.node;
  const bool is_ddl = sql::IsDdlStatement(node);
  if (!is_ddl && !node.has_variable_set_stmt() && !node.has_constraints_set_stmt() &&
      !node.has_do_stmt() && !node.has_lock_stmt()) {
    co_return sql::MakeUnsupportedError(sql::DescribeNode(node) + " in a function");
  }
  if (is_ddl && session_.executor.HasEnclosingTables()) {
    co_return sql::MakeUnsupportedError(
        "a schema change in a function or trigger of a statement that uses tables");
  }
  session_.host.RecordIrreversibleEffect();
  ResultWriter unused_writer(session_.context, session_.stream, session_.evaluation, {});
  const std::span<const Value> no_parameters;
  co_return (co_await RunStatement(session_, statement, no_parameters, unused_writer)).status();
}

Task<Status> Frame::Run(const SqlText& text, Arguments& arguments, TypeList result_types,
                        QueryResult* result, CompiledStatementPtr statement) {
  for (const auto& entry : arguments.uncopied_values)
    arguments.values[entry.first] = co_await CopyLargeValue(session_.context.loop(), entry.second);
  for (int attempt = 1;; ++attempt) {
    if (statement == nullptr || attempt > 1) {
      CO_ASSIGN_OR_RETURN(statement, co_await Compile(text, arguments, result_types));
    }
    const sql::Plan& plan = statement->plan();
    const bool is_plan = statement->kind == CompiledStatement::Kind::kPlan && !plan.analysis;
    if (is_read_only_ && (!is_plan || std::ranges::any_of(plan.steps, &sql::Step::TakesLocks))) {
      co_return MakeError(sqlstate::kFeatureNotSupported,
                          "{} is not allowed in a non-volatile function",
                          is_plan ? statement->write_name : "a utility statement");
    }
    if (!is_plan) co_return ConvertCatalogChange(co_await RunUtility(*statement));
    CO_RETURN_IF_ERROR(AuthorizePlan(session_, *statement));
    const Result<uint64_t> count = co_await session_.executor.Execute(
        plan, statement->catalog_version, arguments.values, result->rows);
    if (count.status().HasCode(kCatalogChanged) && attempt < kMaxAttemptCount) continue;
    if (!count.ok()) co_return ConvertCatalogChange(count.status());
    session_.portals.RecordChanges(plan, arguments.values, *count);
    result->row_count = *count;
    if (plan.returns_rows) result->fields = GetFields(statement);
    co_return Status();
  }
}

Task<Status> Frame::RunQuery(const sql::plpgsql::Query& query, QueryResult* result,
                             TypeList result_types) {
  if (!query.is_dynamic) {
    Arguments arguments = ListArguments(query.text);
    co_return co_await Run(query.text, arguments, result_types, result);
  }
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> sql, co_await EvaluateText(query.text));
  if (!sql) {
    co_return MakeError(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  }
  Arguments arguments;
  for (const SqlText& parameter : query.parameters) {
    CO_ASSIGN_OR_RETURN(Datum datum, co_await EvaluateScalar(parameter));
    arguments.types.push_back(datum.GetType().oid);
    arguments.values.push_back(std::move(datum.values[0]));
  }
  const auto statements = co_await ParseStatements(session_, *sql);
  CO_RETURN_IF_ERROR(sql::ClearErrorLocation(statements.status()));
  for (const sql::ParsedStatement& parsed : *statements) {
    if (parsed.node == nullptr) break;
    const SqlText text{.parsed = parsed};
    if (&parsed == &statements->back())
      co_return co_await Run(text, arguments, result_types, result);
    QueryResult unused_result(session_.context);
    CO_RETURN_IF_ERROR(co_await Run(text, arguments, TypeList(), &unused_result));
    CO_RETURN_IF_ERROR(co_await session_.host.YieldPeriodically());
  }
  co_return Status();
}

Task<Result<Datum>> Frame::Evaluate(const SqlText& text, TypeList result_types) {
  for (const sql::plpgsql::Slot& slot : text.alternatives) {
    const Datum& datum = Get(slot);
    if (datum.is_record) {
      if (!datum.is_null_record || &slot == &text.alternatives.back()) co_return datum;
    } else if (text.alternatives.size() == 1 &&
               (result_types.empty() || result_types[0] == datum.GetType())) {
      co_return datum;
    }
  }
  Arguments arguments = ListArguments(text);
  CO_ASSIGN_OR_RETURN(auto statement, co_await Compile(text, arguments, result_types));
  if (statement->direct_expression != nullptr) {
    CO_RETURN_IF_ERROR(AuthorizePlan(session_, *statement));
    Datum datum{.fields = GetFields(statement)};
    CO_ASSIGN_OR_RETURN(
        datum.values.emplace_back(),
        sql::EvaluateDirectExpression(*statement->direct_expression, arguments.values));
    co_return datum;
  }
  QueryResult result(session_.context);
  CO_RETURN_IF_ERROR(co_await Run(text, arguments, result_types, &result, std::move(statement)));
  if (result.rows.row_count() > 1) {
    co_return MakeError(sqlstate::kCardinalityViolation, "query returned more than one row");
  }
  CO_ASSIGN_OR_RETURN(Datum datum, co_await result.ReadRow());
  datum.is_record = datum.values.size() != 1;
  datum.is_null_record &= datum.is_record;
  co_return datum;
}

Task<Result<Datum>> Frame::EvaluateScalar(const SqlText& text, std::optional<types::Type> type) {
  const TypeList result_types = type ? TypeList(&*type, 1) : TypeList();
  CO_ASSIGN_OR_RETURN(Datum datum, co_await Evaluate(text, result_types));
  if (datum.is_record) co_return sql::MakeUnsupportedError("a composite value in this position");
  co_return datum;
}

Task<Result<bool>> Frame::EvaluateCondition(const SqlText& text) {
  CO_ASSIGN_OR_RETURN(const Datum datum, co_await EvaluateScalar(text, types::oid::kBool));
  co_return datum.values[0] == Value::Boolean(true);
}

Task<Result<std::optional<std::string>>> Frame::EvaluateText(const SqlText& text) {
  CO_ASSIGN_OR_RETURN(const Datum datum, co_await Evaluate(text));
  if (datum.is_record ? datum.is_null_record : datum.values[0].is_null()) co_return std::nullopt;
  if (datum.is_record) co_return FormatRecord(datum, session_.evaluation);
  co_return types::FormatText(datum.GetType().oid, datum.values[0], session_.evaluation);
}

Task<Result<Value>> Frame::Convert(Value value, types::Type source, types::Type target) {
  static const SqlText kConversion{.parsed = sql::ParseQuery("SELECT $1")->front()};
  Arguments arguments;
  arguments.types.push_back(source.oid);
  arguments.values.push_back(std::move(value));
  QueryResult result(session_.context);
  CO_RETURN_IF_ERROR(co_await Run(kConversion, arguments, TypeList(&target, 1), &result));
  CO_ASSIGN_OR_RETURN(Datum row, co_await result.ReadRow());
  co_return std::move(row.values[0]);
}

}  // namespace kintsugi::coordinator
