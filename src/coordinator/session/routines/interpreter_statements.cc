#include <algorithm>

#include "catalog/functions.h"
#include "catalog/names.h"
#include "coordinator/session/routines/interpreter.h"
#include "sql/plpgsql/conditions.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

using sql::plpgsql::Statement;
using types::Value;
using Kind = Statement::Kind;
namespace oid = types::oid;

// By the name of an option of RAISE, or of an item of GET STACKED DIAGNOSTICS.
std::string& GetErrorField(Error& error, std::string_view name) {
  if (name.starts_with("message")) return error.message;
  if (name.ends_with("detail")) return error.detail;
  if (name.ends_with("hint")) return error.hint;
  if (name.ends_with("context")) return error.context;
  if (name.starts_with("column")) return error.column_name;
  if (name.starts_with("constraint")) return error.constraint_name;
  return name.starts_with("table") ? error.table_name : error.sqlstate;
}

pgwire::Severity GetSeverity(std::string_view level) {
  if (level == "debug") return pgwire::Severity::kDebug;
  if (level == "log") return pgwire::Severity::kLog;
  if (level == "info") return pgwire::Severity::kInfo;
  return level == "notice" ? pgwire::Severity::kNotice : pgwire::Severity::kWarning;
}

Status MakeNoHandlerError(std::string_view command) {
  return MakeError(sqlstate::kStackedDiagnosticsWithoutHandler,
                   "{} cannot be used outside an exception handler", command);
}

Status MakeResultMismatchError() {
  return MakeError(sqlstate::kDatatypeMismatch,
                   "structure of the returned row does not match the function's result type");
}

}  // namespace

Task<Status> Interpreter::RunSimpleStatement(const Statement& statement) {
  switch (statement.kind) {
    case Kind::kAssign:
      if (statement.values.size() == 1) {
        return frame_.Assign(statement.targets[0], statement.values[0]);
      }
      return frame_.AssignElement(statement.targets[0], statement.values[0], statement.values[1]);
    case Kind::kReturn:
    case Kind::kReturnNext:
      return ReturnValue(statement);
    case Kind::kReturnQuery:
      return ReturnQuery(statement);
    case Kind::kRaise:
      return RunRaise(statement);
    case Kind::kAssert:
      return RunAssert(statement);
    case Kind::kDiagnostics:
      return RunDiagnostics(statement);
    default:
      return RunSql(statement);
  }
}

Status Interpreter::SetFound(bool is_found) {
  return frame_.Define(program_.parameter_count,
                       Datum::MakeScalar(oid::kBool, Value::Boolean(is_found)));
}

Task<Status> Interpreter::RunSql(const Statement& statement) {
  QueryResult result(session_.context);
  CO_RETURN_IF_ERROR(co_await frame_.RunQuery(statement.query, &result));
  const bool is_static = !statement.query.is_dynamic;
  row_count_ = result.row_count.value_or(0);
  if (is_static && result.row_count) CO_RETURN_IF_ERROR(SetFound(row_count_ > 0));
  if (statement.targets.empty()) {
    if (statement.kind == Kind::kPerform || !is_static || !result.fields) co_return Status();
    co_return MakeError(sqlstate::kSyntaxError, "query has no destination for result data");
  }
  if (result.fields == nullptr) {
    co_return MakeError(sqlstate::kSyntaxError, "INTO used with a command that cannot return data");
  }
  if (row_count_ == 0 && statement.is_strict) {
    co_return MakeError(sqlstate::kNoDataFound, "query returned no rows");
  }
  const bool is_write = is_static && !statement.query.text.parsed.node->has_select_stmt();
  if (row_count_ > 1 && (statement.is_strict || is_write)) {
    co_return MakeError(sqlstate::kTooManyRows, "query returned more than one row");
  }
  CO_ASSIGN_OR_RETURN(Datum row, co_await result.ReadRow());
  row.is_null_record = false;
  co_return co_await frame_.AssignRow(statement.targets, std::move(row));
}

Task<Status> Interpreter::RunRaise(const Statement& statement) {
  if (statement.level.empty()) {
    if (handled_error_.ok()) co_return MakeNoHandlerError("RAISE without parameters");
    co_return located_error_ = handled_error_;
  }
  Error error{.sqlstate = statement.sqlstate};
  auto value = statement.values.begin();
  const std::string format = statement.format.value_or("");
  for (size_t i = 0; i < format.size(); ++i) {
    if (format[i] != '%' || format[i + 1] == '%') {
      error.message += format[i];
      if (format[i] == '%') ++i;
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto text, co_await frame_.EvaluateText(*value++));
    error.message += text.value_or("<NULL>");
    if (!result_memory_.SetUsage(std::ssize(result_.rows) + std::ssize(error.message))) {
      co_return result_memory_.failure();
    }
  }
  std::string condition_name = statement.condition_name;
  bool has_message = statement.format.has_value();
  for (const std::string& name : statement.names) {
    CO_ASSIGN_OR_RETURN(auto text, co_await frame_.EvaluateText(*value++));
    if (!text) {
      co_return MakeError(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
    }
    std::string& field = GetErrorField(error, name);
    if (!field.empty()) {
      co_return MakeError(sqlstate::kSyntaxError, "RAISE option already specified: {}", name);
    }
    field = *text;
    has_message |= name == "message";
    if (name != "errcode") continue;
    condition_name = field;
    CO_ASSIGN_OR_RETURN(field, sql::plpgsql::FindSqlstate(condition_name));
  }
  const bool is_exception = statement.level == "exception";
  if (error.sqlstate.empty() || error.sqlstate == "00000") {
    error.sqlstate = is_exception                   ? sqlstate::kRaiseException
                     : statement.level == "warning" ? "01000"
                                                    : "00000";
  }
  if (!has_message) error.message = condition_name.empty() ? error.sqlstate : condition_name;
  // These would restart the statement, or misreport its outcome.
  if (error.sqlstate.starts_with("KS") || error.sqlstate == sqlstate::kOutcomeUnknown) {
    co_return sql::MakeUnsupportedError("raising the SQLSTATE " + error.sqlstate);
  }
  session_.host.RecordIrreversibleEffect(/*is_repeatable=*/true);
  if (is_exception) co_return error;
  if (session_.executor.AddNotice(error)) session_.SendNotice(GetSeverity(statement.level), error);
  co_return co_await session_.host.FlushNotices();
}

Task<Status> Interpreter::RunAssert(const Statement& statement) {
  CO_ASSIGN_OR_RETURN(const bool holds, co_await frame_.EvaluateCondition(statement.values[0]));
  if (holds) co_return Status();
  std::optional<std::string> message;
  if (statement.values.size() > 1) {
    CO_ASSIGN_OR_RETURN(message, co_await frame_.EvaluateText(statement.values[1]));
  }
  co_return MakeError(sqlstate::kAssertFailure, "{}", message.value_or("assertion failed"));
}

Task<Status> Interpreter::RunDiagnostics(const Statement& statement) {
  if (statement.is_stacked && handled_error_.ok()) {
    co_return MakeNoHandlerError("GET STACKED DIAGNOSTICS");
  }
  for (size_t i = 0; i < statement.targets.size(); ++i) {
    Datum item = Datum::MakeScalar(oid::kInt8, Value::Integer(static_cast<int64_t>(row_count_)));
    if (statement.is_stacked) {
      Error error = handled_error_.error();
      error.table_name = catalog::SplitFullName(error.table_name).name;
      item = Datum::MakeScalar(oid::kText, Value::Text(GetErrorField(error, statement.names[i])));
    }
    const auto target = std::span(statement.targets).subspan(i, 1);
    CO_RETURN_IF_ERROR(co_await frame_.AssignRow(target, std::move(item)));
  }
  co_return Status();
}

Status Interpreter::AddResultRow(std::span<const Value> values) {
  constexpr size_t kMaxValueOverheadBytes = 9;
  constexpr size_t kMaxUncheckedBytes = 1 << 20;
  std::string& rows = result_.rows;
  size_t size_bytes = rows.size();
  for (const Value& value : values) size_bytes += kMaxValueOverheadBytes + value.bytes().size();
  if (!result_memory_.SetUsage(static_cast<int64_t>(size_bytes))) return result_memory_.failure();
  if (size_bytes > std::max(rows.capacity(), kMaxUncheckedBytes)) {
    // The process needs the whole new buffer while the old one still exists.
    const size_t capacity = std::max(size_bytes, 2 * rows.capacity());
    RETURN_IF_ERROR(CheckProcessMemory(static_cast<int64_t>(capacity)));
    RETURN_IF_ERROR(ReserveCapacity(rows, capacity));
  }
  types::AppendRow(values, &rows);
  ++result_.row_count;
  return {};
}

Task<Status> Interpreter::ReturnValue(const Statement& statement) {
  if (statement.kind == Kind::kReturn && function_.returns_set()) co_return Status();
  if (statement.values.empty()) {
    std::vector<Value> values;
    for (int i = 0; i < function_.parameters_size(); ++i) {
      if (function_.parameters(i).is_output()) values.push_back(frame_.Get(i).values[0]);
    }
    if (function_.result_type_oid() == oid::kVoid) values.push_back(Value::Text(""));
    if (!values.empty()) co_return AddResultRow(values);
    co_return MakeError(sqlstate::kFunctionExecutedNoReturn,
                        "control reached end of function without RETURN");
  }
  if (function_.result_type_oid() != oid::kRecord &&
      function_.result_type_oid() != catalog::kTriggerTypeOid) {
    CO_ASSIGN_OR_RETURN(const Datum scalar,
                        co_await frame_.EvaluateScalar(statement.values[0], result_types_[0]));
    co_return AddResultRow(scalar.values);
  }
  CO_ASSIGN_OR_RETURN(const Datum row, co_await frame_.Evaluate(statement.values[0]));
  if (row.is_record ? row.is_null_record : row.values[0].is_null()) {
    if (statement.kind == Kind::kReturn) co_return Status();
    co_return AddResultRow(std::vector<Value>(result_types_.size()));
  }
  if (row.is_record && result_types_.empty()) co_return Status();
  if (!row.is_record || !HasResultTypes(*row.fields)) co_return MakeResultMismatchError();
  co_return AddResultRow(row.values);
}

bool Interpreter::HasResultTypes(std::span<const sql::ResultColumn> columns) const {
  return std::ranges::equal(columns, result_types_, [](const auto& column, types::Type type) {
    return column.type.oid == type.oid && (type.typmod < 0 || type.typmod == column.type.typmod);
  });
}

Task<Status> Interpreter::ReturnQuery(const Statement& statement) {
  QueryResult result(session_.context);
  const Frame::TypeList converted_types = function_.is_sql() ? result_types_ : Frame::TypeList();
  CO_RETURN_IF_ERROR(co_await frame_.RunQuery(statement.query, &result, converted_types));
  if (result.fields == nullptr || !HasResultTypes(*result.fields)) {
    co_return MakeResultMismatchError();
  }
  row_count_ = result.rows.row_count();
  for (uint64_t i = 0; i < row_count_ && (i == 0 || function_.returns_set()); ++i) {
    CO_RETURN_IF_ERROR(co_await session_.host.YieldPeriodically());
    CO_ASSIGN_OR_RETURN(const Datum row, co_await result.ReadRow());
    CO_RETURN_IF_ERROR(AddResultRow(row.values));
  }
  co_return SetFound(row_count_ > 0);
}

}  // namespace kintsugi::coordinator
