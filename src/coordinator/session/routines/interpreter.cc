// Blocks, branches and loops. interpreter_statements.cc has the statements without a body.

#include "coordinator/session/routines/interpreter.h"

#include <algorithm>

#include "catalog/functions.h"
#include "types/array.h"

namespace kintsugi::coordinator {
namespace {

using sql::plpgsql::Statement;
using types::Value;
using Kind = Statement::Kind;
namespace oid = types::oid;

// No client can name it.
constexpr std::string_view kSavepointName;

bool Catches(const sql::plpgsql::Handler& handler, const Error& error) {
  const std::string_view code = error.sqlstate;
  // PostgreSQL would have run the refused statement, and not the handler.
  if (code == sqlstate::kFeatureNotSupported && error.message.ends_with(" is not supported")) {
    return false;
  }
  return std::ranges::any_of(handler.sqlstates, [&](std::string_view caught) {
    if (caught.empty()) return code != sqlstate::kQueryCanceled && code != sqlstate::kAssertFailure;
    return caught == code || (caught.ends_with("000") && code.starts_with(caught.substr(0, 2)));
  });
}

// The classes of connection failures, rollbacks, exhausted resources and internal errors.
bool MayEndTransaction(const Error& error) {
  return error.sqlstate.starts_with("08") || error.sqlstate.starts_with("40") ||
         error.sqlstate.starts_with('5') || error.sqlstate.starts_with("XX");
}

}  // namespace

Interpreter::Interpreter(Frame& frame, const catalog::Function& function,
                         const sql::plpgsql::Program& program,
                         std::span<const sql::ResultColumn> result_columns)
    : frame_(frame),
      session_(frame.session()),
      function_(function),
      program_(program),
      result_{.column_count = result_columns.size()} {
  for (const sql::ResultColumn& column : result_columns) result_types_.push_back(column.type);
}

Task<Result<RowBatch>> Interpreter::Run() {
  CO_RETURN_IF_ERROR(SetFound(false));
  const Result<const Statement*> jump = co_await RunBlock(program_.block);
  CO_RETURN_IF_ERROR(AddContext(jump.status(), program_.block));
  const bool has_returned = *jump != nullptr || function_.returns_set();
  if (!has_returned && !function_.is_sql()) {
    CO_RETURN_IF_ERROR(co_await ReturnValue(program_.block));
  }
  if (result_.row_count == 0 && !function_.returns_set() &&
      function_.result_type_oid() != catalog::kTriggerTypeOid) {
    CO_RETURN_IF_ERROR(AddResultRow(std::vector<Value>(result_types_.size())));
  }
  co_return std::move(result_);
}

Status Interpreter::AddContext(const Status& status, const Statement& statement) {
  if (status.ok() || (!located_error_.ok() && &status.error() == &located_error_.error())) {
    return status;
  }
  Error error = status.error();
  if (!error.context.empty()) error.context += '\n';
  error.context += function_.is_sql() ? fmt::format("SQL function \"{}\"", function_.name())
                                      : fmt::format("PL/pgSQL function {} line {}",
                                                    function_.name(), statement.line_number);
  return located_error_ = std::move(error);
}

Interpreter::Outcome Interpreter::RunList(const sql::plpgsql::StatementList& statements) {
  for (const Statement& statement : statements) {
    CO_RETURN_IF_ERROR(co_await session_.host.YieldPeriodically());
    const Result<const Statement*> jump = co_await RunStatement(statement);
    CO_RETURN_IF_ERROR(AddContext(jump.status(), statement));
    if (*jump != nullptr) co_return jump;
  }
  co_return nullptr;
}

Interpreter::Outcome Interpreter::RunStatement(const Statement& statement) {
  switch (statement.kind) {
    case Kind::kBlock:
      return RunBlock(statement);
    case Kind::kIf:
    case Kind::kCase:
      return RunBranches(statement);
    case Kind::kLoop:
      return RunWhile(statement);
    case Kind::kForInteger:
      return RunIntegerLoop(statement);
    case Kind::kForQuery:
      return RunQueryLoop(statement);
    case Kind::kForEach:
      return RunArrayLoop(statement);
    default:
      break;
  }
  return [](Interpreter& self, const Statement& simple) -> Outcome {
    if (simple.kind != Kind::kExit && simple.kind != Kind::kContinue) {
      CO_RETURN_IF_ERROR(co_await self.RunSimpleStatement(simple));
      co_return simple.kind == Kind::kReturn ? &simple : nullptr;
    }
    if (simple.values.empty()) co_return &simple;
    CO_ASSIGN_OR_RETURN(const bool jumps, co_await self.frame_.EvaluateCondition(simple.values[0]));
    co_return jumps ? &simple : nullptr;
  }(*this, statement);
}

Interpreter::Outcome Interpreter::RunBlock(const Statement& block) {
  for (const sql::plpgsql::Declaration& declaration : block.declarations) {
    CO_RETURN_IF_ERROR(co_await frame_.Declare(declaration));
  }
  Outcome body = block.handlers.empty() ? RunList(block.body) : RunWithHandlers(block);
  CO_ASSIGN_OR_RETURN(const Statement* jump, co_await body);
  const bool ends_here = jump != nullptr && jump->kind == Kind::kExit && !block.label.empty() &&
                         jump->label == block.label;
  co_return ends_here ? nullptr : jump;
}

Interpreter::Outcome Interpreter::RunWithHandlers(const Statement& block) {
  TransactionBlock& transaction = session_.transaction;
  const std::string savepoint_name(kSavepointName);
  CO_RETURN_IF_ERROR(transaction.CreateSavepoint(savepoint_name));
  const Result<const Statement*> jump = co_await RunList(block.body);
  const auto handler = std::ranges::find_if(block.handlers, [&](const auto& candidate) {
    return !jump.ok() && Catches(candidate, jump.status().error());
  });
  const bool is_caught = handler != block.handlers.end();
  // The rollback fails if the error, or an earlier failover, has ended the whole transaction. A
  // cancelled statement runs no handler.
  Status rollback = session_.executor.cancellation().reason();
  if (is_caught && rollback.ok())
    rollback = co_await transaction.RollBackToSavepoint(savepoint_name);
  const Status release = transaction.ReleaseSavepoint(savepoint_name);
  if (jump.ok()) CO_RETURN_IF_ERROR(release);
  if (!is_caught || (!rollback.ok() && MayEndTransaction(jump.status().error()))) co_return jump;
  CO_RETURN_IF_ERROR(rollback);

  const Error& error = jump.status().error();
  CO_RETURN_IF_ERROR(frame_.Define(block.targets[0].slot,
                                   Datum::MakeScalar(oid::kText, Value::Text(error.sqlstate))));
  CO_RETURN_IF_ERROR(frame_.Define(block.targets[1].slot,
                                   Datum::MakeScalar(oid::kText, Value::Text(error.message))));
  Status outer_error = std::exchange(handled_error_, jump.status());
  const Result<const Statement*> result = co_await RunList(handler->body);
  handled_error_ = std::move(outer_error);
  co_return result;
}

Interpreter::Outcome Interpreter::RunBranches(const Statement& statement) {
  if (!statement.targets.empty()) {
    CO_ASSIGN_OR_RETURN(Datum operand, co_await frame_.EvaluateScalar(statement.values[0]));
    CO_RETURN_IF_ERROR(frame_.Define(statement.targets[0].slot, std::move(operand)));
  }
  for (const sql::plpgsql::Branch& branch : statement.branches) {
    if (branch.condition) {
      CO_ASSIGN_OR_RETURN(const bool applies, co_await frame_.EvaluateCondition(*branch.condition));
      if (!applies) continue;
    }
    co_return co_await RunList(branch.body);
  }
  if (statement.kind == Kind::kCase) co_return MakeError(sqlstate::kCaseNotFound, "case not found");
  co_return nullptr;
}

Interpreter::Outcome Interpreter::RunIterations(const Statement& loop,
                                                std::function<Task<Result<bool>>()> advance) {
  const Statement* jump = nullptr;
  bool has_iterated = false;
  while (jump == nullptr) {
    CO_RETURN_IF_ERROR(co_await session_.host.YieldPeriodically());
    CO_ASSIGN_OR_RETURN(const bool continues, co_await advance());
    if (!continues) break;
    has_iterated = true;
    CO_ASSIGN_OR_RETURN(jump, co_await RunList(loop.body));
    const bool ends_here = jump != nullptr && jump->kind != Kind::kReturn &&
                           (jump->label.empty() || jump->label == loop.label);
    if (ends_here && std::exchange(jump, nullptr)->kind == Kind::kExit) break;
  }
  if (loop.kind != Kind::kLoop) CO_RETURN_IF_ERROR(SetFound(has_iterated));
  co_return jump;
}

Interpreter::Outcome Interpreter::RunWhile(const Statement& loop) {
  return RunIterations(loop, [this, &loop]() -> Task<Result<bool>> {
    if (loop.values.empty()) co_return true;
    co_return co_await frame_.EvaluateCondition(loop.values[0]);
  });
}

Interpreter::Outcome Interpreter::RunIntegerLoop(const Statement& loop) {
  std::array<int64_t, 3> numbers = {0, 0, 1};
  for (size_t i = 0; i < loop.values.size(); ++i) {
    CO_ASSIGN_OR_RETURN(const Datum number,
                        co_await frame_.EvaluateScalar(loop.values[i], oid::kInt4));
    if (number.values[0].is_null()) {
      co_return MakeError(sqlstate::kNullValueNotAllowed,
                          "a bound or BY value of FOR loop cannot be null");
    }
    numbers[i] = number.values[0].integer();
  }
  if (numbers[2] <= 0) {
    co_return MakeError(sqlstate::kInvalidParameterValue,
                        "BY value of FOR loop must be greater than zero");
  }
  Outcome iterations = RunIterations(loop, [&]() -> Task<Result<bool>> {
    auto& [next, last, step] = numbers;
    if (loop.is_reverse ? next < last : next > last) co_return false;
    CO_RETURN_IF_ERROR(
        frame_.Define(loop.targets[0].slot, Datum::MakeScalar(oid::kInt4, Value::Integer(next))));
    next += loop.is_reverse ? -step : step;
    co_return true;
  });
  co_return co_await iterations;
}

Interpreter::Outcome Interpreter::RunQueryLoop(const Statement& loop) {
  QueryResult result(session_.context);
  CO_RETURN_IF_ERROR(co_await frame_.RunQuery(loop.query, &result));
  if (result.fields == nullptr) {
    co_return MakeError(sqlstate::kInvalidCursorDefinition, "the query of FOR returns no rows");
  }
  Outcome iterations = RunIterations(loop, [&]() -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(Datum row, co_await result.ReadRow());
    const bool has_row = !std::exchange(row.is_null_record, false);
    if (has_row || result.rows.row_count() == 0) {
      CO_RETURN_IF_ERROR(co_await frame_.AssignRow(loop.targets, std::move(row)));
    }
    co_return has_row;
  });
  co_return co_await iterations;
}

Interpreter::Outcome Interpreter::RunArrayLoop(const Statement& loop) {
  CO_ASSIGN_OR_RETURN(const Datum array, co_await frame_.EvaluateScalar(loop.values[0]));
  if (array.values[0].is_null()) {
    co_return MakeError(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null");
  }
  const types::Oid element_type = types::GetElementType(array.GetType().oid);
  if (element_type == oid::kInvalid) {
    co_return MakeError(sqlstate::kDatatypeMismatch, "FOREACH expression must yield an array");
  }
  const std::vector<types::ValueView> elements = types::DecodeArray(array.values[0]).elements;
  size_t index = 0;
  Outcome iterations = RunIterations(loop, [&]() -> Task<Result<bool>> {
    if (index == elements.size()) co_return false;
    Datum element = Datum::MakeScalar(element_type, Value(elements[index++]));
    CO_RETURN_IF_ERROR(co_await frame_.AssignRow(loop.targets, std::move(element)));
    co_return true;
  });
  co_return co_await iterations;
}

}  // namespace kintsugi::coordinator
