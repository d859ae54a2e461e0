#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/memory_account.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/session/session_context.h"
#include "sql/plpgsql/program.h"

namespace kintsugi::coordinator {

// A scalar, or a record.
struct Datum {
  static Datum MakeScalar(types::Type type, types::Value value);
  static Datum MakeNullRecord(sql::FieldList fields);

  types::Type GetType(size_t index = 0) const { return (*fields)[index].type; }

  sql::FieldList fields;  // Null in a record that was never assigned.
  std::vector<types::Value> values;
  bool is_record = false;
  bool is_null_record = false;
};

// The outcome of a statement of a function.
class QueryResult {
 public:
  explicit QueryResult(LoopContext& context) : rows(context), loop_(context.loop()) {}

  // Returns a NULL record after the last row.
  Task<Result<Datum>> ReadRow();

  RowSpool rows;
  sql::FieldList fields;              // Null unless the statement returns rows.
  std::optional<uint64_t> row_count;  // That of the command tag.

 private:
  EventLoop& loop_;
  size_t next_batch_index_ = 0;
  RowBatch batch_;
  size_t offset_ = 0;
};

// The variables of one call, and the evaluation of SQL over them. Arguments outlive each task.
class Frame {
 public:
  using SqlText = sql::plpgsql::SqlText;
  using Target = sql::plpgsql::Target;
  using TypeList = std::span<const types::Type>;

  Frame(SessionContext& session, const sql::plpgsql::Program& program, bool is_read_only);

  SessionContext& session() const { return session_; }
  const Datum& Get(sql::plpgsql::Slot slot) const { return variables_[slot].datum; }
  // Gives the variable the type and the value of `datum`.
  Status Define(sql::plpgsql::Slot slot, Datum datum);
  Task<Status> Declare(const sql::plpgsql::Declaration& declaration);
  Task<Status> Assign(const Target& target, const SqlText& value);
  Task<Status> AssignElement(const Target& target, const SqlText& value, const SqlText& subscript);
  // Assigns `row` to one record, or its fields to scalars.
  Task<Status> AssignRow(std::span<const Target> targets, Datum row);

  Task<Result<Datum>> EvaluateScalar(const SqlText& text, std::optional<types::Type> type = {});
  Task<Result<bool>> EvaluateCondition(const SqlText& text);
  // The result is a record if `text` is a record variable or a row constructor.
  Task<Result<Datum>> Evaluate(const SqlText& text, TypeList result_types = {});
  // Returns nullopt for NULL.
  Task<Result<std::optional<std::string>>> EvaluateText(const SqlText& text);
  Task<Status> RunQuery(const sql::plpgsql::Query& query, QueryResult* result,
                        TypeList result_types = {});
  Task<Result<types::Value>> Convert(types::Value value, types::Type source, types::Type target);

 private:
  struct Variable {
    Datum datum;
    bool has_fixed_type = true;
    bool is_not_null = false;
    int64_t size_bytes = 0;
  };
  struct Arguments {
    std::vector<types::Oid> types;  // Of $1 and so on.
    std::vector<types::Value> values;
    // Large values of variables, by index. Run() copies them, and no direct expression reads one.
    std::vector<std::pair<size_t, types::ValueView>> uncopied_values;
  };

  Arguments ListArguments(const SqlText& text) const;
  Task<Result<CompiledStatementPtr>> Compile(const SqlText& text, const Arguments& arguments,
                                             TypeList result_types);
  Task<Result<sql::FieldList>> DescribeQuery(const SqlText& text);
  // `statement` is null, or the result of Compile() for the same arguments.
  Task<Status> Run(const SqlText& text, Arguments& arguments, TypeList result_types,
                   QueryResult* result, CompiledStatementPtr statement = nullptr);
  Task<Status> RunUtility(const CompiledStatement& statement);
  Result<size_t> FindField(const Target& target) const;
  // Call it after each change of the variable.
  Status CheckVariable(sql::plpgsql::Slot slot);

  SessionContext& session_;
  const sql::plpgsql::Program& program_;
  const bool is_read_only_;
  std::vector<Variable> variables_;
  int64_t size_bytes_ = 0;
  MemoryAccount memory_;
};

}  // namespace kintsugi::coordinator
