#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "sql/parser.h"
#include "sql/routine_scope.h"

// The syntax tree of a function's body. It is immutable, and depends on no other schema object.
namespace kintsugi::sql::plpgsql {

// Indexes the variables of one call. The function's parameters come first.
using Slot = size_t;

struct VariableName {
  std::string label;  // Of the block or loop that declares it, or the function's name.
  std::string name;
  Slot slot = 0;
};

// A statement, or an expression as a SELECT.
struct SqlText {
  ParsedStatement parsed;
  // The visible variables whose names occur in the text, innermost first.
  std::vector<VariableName> variables;
  bool has_parameters = false;  // $1 and so on.
  // If the expression is a variable, or COALESCE of variables: those.
  std::vector<Slot> alternatives;
  // Unless it is 0, a query ends after this many rows, and has no effects for later ones.
  int max_row_count = 0;
};

struct Query {
  SqlText text;
  bool is_dynamic = false;  // `text` computes the statement.
  std::vector<SqlText> parameters;
};

struct Target {
  Slot slot = 0;
  std::string field_name;
};

struct Declaration {
  Slot slot = 0;
  // Queries whose result columns have the variable's type, or are its fields. A bare type name has
  // both, and the type `record` has neither.
  std::optional<SqlText> type_query;
  std::optional<SqlText> fields_query;
  bool is_not_null = false;
  std::optional<SqlText> initial_value;
};

struct Statement;
using StatementList = std::vector<Statement>;

struct Branch {
  std::optional<SqlText> condition;  // Absent for ELSE.
  StatementList body;
};

struct Handler {
  // An empty one is OTHERS, and one that ends in 000 is a class.
  std::vector<std::string> sqlstates;
  StatementList body;
};

struct Statement {
  enum class Kind {
    kBlock,        // `targets` are SQLSTATE and SQLERRM if it has handlers.
    kAssign,       // `values` are the value and, for an array's element, the subscript.
    kIf,           // Runs the first of `branches` that applies.
    kCase,         // Likewise, after assigning values[0], if present, to targets[0].
    kLoop,         // values[0], if present, is the condition of WHILE.
    kForInteger,   // `values` are the first value, the last value and optionally the step.
    kForQuery,     // Assigns each row of `query` to `targets`.
    kForEach,      // values[0] is the array.
    kExit,         // values[0], if present, is the condition.
    kContinue,     // Likewise.
    kReturn,       // values[0], if present, is the result.
    kReturnNext,   // Likewise.
    kReturnQuery,  // Returns the rows of `query`.
    kRaise,        // `values` are the arguments of `format`, and then one for each of `names`.
    kAssert,       // `values` are the condition and optionally the message.
    kPerform,      // Discards the rows of `query`.
    kSql,          // Assigns the first row of `query` to `targets`.
    kDiagnostics,  // Assigns the items `names` to `targets`.
  };

  Kind kind = Kind::kBlock;
  int line_number = 0;
  std::string label;
  std::vector<Declaration> declarations;
  std::vector<Target> targets;
  std::vector<SqlText> values;
  std::vector<std::string> names;
  Query query;
  StatementList body;
  std::vector<Branch> branches;
  std::vector<Handler> handlers;
  bool is_strict = false;
  bool is_reverse = false;
  bool is_stacked = false;
  // Of RAISE. The level is empty if the statement raises the current exception again.
  std::string level;
  std::string sqlstate;
  std::string condition_name;
  std::optional<std::string> format;
};

struct Program {
  Statement block;
  std::vector<std::string> variable_names;  // By slot.
  size_t parameter_count = 0;
  NameConflictRule conflict_rule = NameConflictRule::kError;
};

}  // namespace kintsugi::sql::plpgsql
