#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "coordinator/session/routines/frame.h"

namespace kintsugi::coordinator {

// The control flow of one call of a function.
class Interpreter {
 public:
  // The arguments outlive it. `result_columns` is empty if the caller ignores the result.
  Interpreter(Frame& frame, const catalog::Function& function, const sql::plpgsql::Program& program,
              std::span<const sql::ResultColumn> result_columns);

  // Returns no row for an empty set, and for a trigger function's NULL.
  Task<Result<RowBatch>> Run();

 private:
  using Statement = sql::plpgsql::Statement;
  // The EXIT, CONTINUE or RETURN that is leaving the enclosing statements, or null.
  using Outcome = Task<Result<const Statement*>>;

  Outcome RunList(const sql::plpgsql::StatementList& statements);
  Outcome RunStatement(const Statement& statement);
  Outcome RunBlock(const Statement& block);
  Outcome RunWithHandlers(const Statement& block);
  Outcome RunBranches(const Statement& statement);
  // Runs the loop's body while `advance` returns true.
  Outcome RunIterations(const Statement& loop, std::function<Task<Result<bool>>()> advance);
  Outcome RunWhile(const Statement& loop);
  Outcome RunIntegerLoop(const Statement& loop);
  Outcome RunQueryLoop(const Statement& loop);
  Outcome RunArrayLoop(const Statement& loop);
  Task<Status> RunSimpleStatement(const Statement& statement);
  Task<Status> RunSql(const Statement& statement);
  Task<Status> RunRaise(const Statement& statement);
  Task<Status> RunAssert(const Statement& statement);
  Task<Status> RunDiagnostics(const Statement& statement);
  // Returns the statement's value, or else the output parameters.
  Task<Status> ReturnValue(const Statement& statement);
  Task<Status> ReturnQuery(const Statement& statement);
  Status AddResultRow(std::span<const types::Value> values);
  bool HasResultTypes(std::span<const sql::ResultColumn> columns) const;
  Status SetFound(bool is_found);
  Status AddContext(const Status& status, const Statement& statement);

  Frame& frame_;
  SessionContext& session_;
  const catalog::Function& function_;
  const sql::plpgsql::Program& program_;
  std::vector<types::Type> result_types_;
  RowBatch result_;
  MemoryAccount result_memory_;
  uint64_t row_count_ = 0;  // Of the last SQL statement.
  Status handled_error_;    // That of the innermost running handler.
  Status located_error_;    // The last one that got this function's context.
};

}  // namespace kintsugi::coordinator
