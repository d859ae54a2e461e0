// libpg_query's PL/pgSQL parser knows neither a function's parameters nor the fields of records,
// and so refuses valid bodies. It still parses every expression and SQL statement.

#include "sql/plpgsql/program_parser.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "catalog/functions.h"
#include "sql/plpgsql/conditions.h"
#include "sql/plpgsql/token_cursor.h"

namespace kintsugi::sql::plpgsql {
namespace {

using Kind = Statement::Kind;
using Patterns = std::initializer_list<std::string_view>;

constexpr int kMaxNestingDepth = 64;
constexpr size_t kMaxVariableCount = 2000;

bool IsOneOf(std::string_view name, Patterns names) { return std::ranges::count(names, name) > 0; }

size_t CountPlaceholders(std::string_view format) {
  size_t count = 0;
  for (size_t i = 0; i < format.size(); ++i) {
    if (format.substr(i).starts_with("%%")) {
      ++i;
    } else if (format[i] == '%') {
      ++count;
    }
  }
  return count;
}

// There are no composite values, so SELECT ROW(a, b) becomes SELECT a, b.
void FlattenRow(ParsedStatement* parsed) {
  const NodeList& targets = parsed->node->select_stmt().target_list();
  if (targets.size() != 1 || !targets[0].res_target().val().has_row_expr()) return;
  const auto node = std::make_shared<pg_query::Node>(*parsed->node);
  node->mutable_select_stmt()->clear_target_list();
  for (const pg_query::Node& field : targets[0].res_target().val().row_expr().args()) {
    *node->mutable_select_stmt()->add_target_list()->mutable_res_target()->mutable_val() = field;
  }
  parsed->node = node;
}

class Parser {
 public:
  explicit Parser(std::string_view text) : cursor_(text) {}

  Slot Declare(const std::string& label, std::string_view name) {
    names_.push_back({label, std::string(name), program_.variable_names.size()});
    program_.variable_names.emplace_back(name);
    return names_.back().slot;
  }

  void EndParameters() { program_.parameter_count = names_.size(); }

  Result<Program> ParseProgram(const catalog::Function& function) {
    function_ = &function;
    while (cursor_.Accept("#")) {
      if (!cursor_.Accept("variable_conflict")) return MakeUnsupportedError("this # option");
      if (cursor_.Accept("use_variable")) {
        program_.conflict_rule = NameConflictRule::kUseVariable;
      } else if (cursor_.Accept("use_column")) {
        program_.conflict_rule = NameConflictRule::kUseColumn;
      } else {
        RETURN_IF_ERROR(cursor_.Expect("error"));
      }
    }
    RETURN_IF_ERROR(ParseLabel(&program_.block));
    RETURN_IF_ERROR(ParseBlock(&program_.block));
    cursor_.Accept(";");
    if (!cursor_.is_at_end()) return cursor_.MakeSyntaxError();
    return std::move(program_);
  }

  Result<Program> ParseSqlBody(const catalog::Function& function) {
    program_.conflict_rule = NameConflictRule::kUseColumn;
    StatementList& body = program_.block.body;
    while (!cursor_.is_at_end()) {
      if (cursor_.Accept(";")) continue;
      body.push_back({.kind = Kind::kPerform});
      ASSIGN_OR_RETURN(body.back().query.text, MakeText(GetText(cursor_.ReadUntil({}))));
    }
    if (function.result_type_oid() != types::oid::kVoid && !body.empty()) {
      body.back().kind = Kind::kReturnQuery;
      if (!function.returns_set()) body.back().query.text.max_row_count = 1;
    }
    return std::move(program_);
  }

  Result<Program> ParseCondition() {
    program_.block.kind = Kind::kReturn;
    RETURN_IF_ERROR(ParseValue({}, &program_.block));
    return std::move(program_);
  }

 private:
  struct Enclosure {
    std::string label;
    bool is_loop = false;
  };

  const VariableName* FindVariable(std::string_view name, std::string_view label = {}) const {
    const auto found = std::find_if(names_.rbegin(), names_.rend(), [&](const VariableName& entry) {
      return entry.name == name && (label.empty() || entry.label == label);
    });
    return found == names_.rend() ? nullptr : &*found;
  }

  // The result ends the scope of the names that are declared meanwhile.
  auto EnterScope(const Statement& statement, bool is_loop) {
    enclosures_.push_back({statement.label, is_loop});
    return absl::MakeCleanup([this, name_count = names_.size()] {
      enclosures_.pop_back();
      names_.resize(name_count);
    });
  }

  Result<SqlText> MakeText(std::string_view sql) const {
    ASSIGN_OR_RETURN(std::vector<ParsedStatement> statements, ParseQuery(sql));
    if (statements.size() != 1) return cursor_.MakeSyntaxError();
    SqlText text{.parsed = std::move(statements[0])};
    std::set<std::string> identifiers;
    for (const Token& token : ReadTokens(sql)) {
      if (token.IsIdentifier()) identifiers.insert(token.GetIdentifier());
      text.has_parameters |= token.kind == Token::Kind::kParameter;
    }
    std::copy_if(names_.rbegin(), names_.rend(), std::back_inserter(text.variables),
                 [&](const VariableName& variable) { return identifiers.contains(variable.name); });
    return text;
  }

  std::vector<Slot> ListAlternatives(const pg_query::Node& value) const {
    std::vector<Slot> slots;
    if (value.column_ref().fields_size() == 1) {
      const VariableName* variable = FindVariable(value.column_ref().fields(0).string().sval());
      if (variable != nullptr) slots.push_back(variable->slot);
    }
    for (const pg_query::Node& argument : value.coalesce_expr().args()) {
      const std::vector<Slot> inner = ListAlternatives(argument);
      if (inner.empty()) return {};
      slots.insert(slots.end(), inner.begin(), inner.end());
    }
    return slots;
  }

  Result<SqlText> ParseExpression(Patterns terminators) {
    const TokenRange tokens = cursor_.ReadUntil(terminators);
    if (tokens.empty()) return cursor_.MakeSyntaxError();
    ASSIGN_OR_RETURN(SqlText text, MakeText(fmt::format("SELECT {}", GetText(tokens))));
    const pg_query::SelectStmt& select = text.parsed.node->select_stmt();
    if (select.target_list_size() == 1 && CheckHandledFields(select, {"target_list"}).ok()) {
      text.alternatives = ListAlternatives(select.target_list(0).res_target().val());
    }
    FlattenRow(&text.parsed);
    return text;
  }

  Status ParseValue(Patterns terminators, Statement* statement) {
    ASSIGN_OR_RETURN(statement->values.emplace_back(), ParseExpression(terminators));
    return {};
  }

  Status ParseLabel(Statement* statement) {
    statement->line_number = cursor_.GetLineNumber();
    if (!cursor_.Accept("<<")) return {};
    ASSIGN_OR_RETURN(statement->label, cursor_.ReadIdentifier());
    return cursor_.Expect(">>");
  }

  Status ParseEndLabel(const Statement& statement) {
    if (!cursor_.Peek().IsIdentifier()) return {};
    const std::string label = cursor_.Take().GetIdentifier();
    if (label == statement.label) return {};
    return MakeError(sqlstate::kSyntaxError, "end label \"{}\" differs from block's label \"{}\"",
                     label, statement.label);
  }

  Status ParseType(Declaration* declaration) {
    const TokenRange tokens = cursor_.ReadUntil({":=", "=", "default", "not", "collate", "%"});
    const std::string_view name = GetText(tokens);
    if (tokens.empty()) return cursor_.MakeSyntaxError();
    if (tokens.size() == 1 && tokens[0].IsKeyword("record")) return {};
    Result<SqlText> fields_query = MakeText(fmt::format("SELECT * FROM {}", name));
    if (!cursor_.Accept("%")) {
      if (fields_query.ok()) declaration->fields_query = *std::move(fields_query);
      ASSIGN_OR_RETURN(declaration->type_query,
                       MakeText(fmt::format("SELECT CAST(NULL AS {})", name)));
    } else if (cursor_.Accept("rowtype")) {
      ASSIGN_OR_RETURN(declaration->fields_query, std::move(fields_query));
    } else {
      RETURN_IF_ERROR(cursor_.Expect("type"));
      const bool is_variable = tokens.size() < 3 || FindVariable(tokens[0].GetIdentifier());
      ASSIGN_OR_RETURN(
          declaration->type_query,
          MakeText(is_variable ? fmt::format("SELECT {}", name)
                               : fmt::format("SELECT {} FROM {}", name,
                                             GetText(tokens.first(tokens.size() - 2)))));
    }
    return {};
  }

  Status ParseDeclaration(Statement* block, size_t outer_name_count) {
    ASSIGN_OR_RETURN(const std::string name, cursor_.ReadIdentifier());
    if (const VariableName* other = FindVariable(name);
        other != nullptr && other >= names_.data() + outer_name_count) {
      return MakeError(sqlstate::kSyntaxError, "duplicate declaration at or near \"{}\"", name);
    }
    if (names_.size() >= kMaxVariableCount) {
      return MakeError(sqlstate::kProgramLimitExceeded, "a block can see at most {} variables",
                       kMaxVariableCount);
    }
    if (cursor_.Accept("alias")) {
      RETURN_IF_ERROR(cursor_.Expect("for"));
      ASSIGN_OR_RETURN(const Target target, ParseVariable());
      if (!target.field_name.empty()) return MakeUnsupportedError("an alias for a field");
      names_.push_back({block->label, name, target.slot});
      return cursor_.Expect(";");
    }
    if (cursor_.IsAtAny({"cursor", "scroll", "no"}))
      return MakeUnsupportedError("a cursor variable");
    const bool is_constant = cursor_.Accept("constant");
    Declaration& declaration = block->declarations.emplace_back();
    RETURN_IF_ERROR(ParseType(&declaration));
    if (cursor_.IsAt("collate")) return MakeUnsupportedError("a variable with a collation");
    declaration.is_not_null = cursor_.Accept("not");
    if (declaration.is_not_null) RETURN_IF_ERROR(cursor_.Expect("null"));
    if (cursor_.Accept(":=") || cursor_.Accept("=") || cursor_.Accept("default")) {
      ASSIGN_OR_RETURN(declaration.initial_value, ParseExpression({}));
    } else if (declaration.is_not_null) {
      return MakeError(sqlstate::kNullValueNotAllowed,
                       "variable \"{}\" must have a default value, since it's declared NOT NULL",
                       name);
    }
    declaration.slot = Declare(block->label, name);
    if (is_constant) constant_slots_.insert(declaration.slot);
    return cursor_.Expect(";");
  }

  Result<std::string> ParseConditionCode() {
    ASSIGN_OR_RETURN(const std::string name, cursor_.Accept("sqlstate")
                                                 ? cursor_.ReadStringConstant()
                                                 : cursor_.ReadIdentifier());
    return FindSqlstate(name);
  }

  Status ParseBlock(Statement* block) {
    const auto scope = EnterScope(*block, /*is_loop=*/false);
    const size_t outer_name_count = names_.size();
    while (cursor_.Accept("declare")) {
      while (!cursor_.IsAtAny({"begin", "declare"})) {
        RETURN_IF_ERROR(ParseDeclaration(block, outer_name_count));
      }
    }
    RETURN_IF_ERROR(cursor_.Expect("begin"));
    RETURN_IF_ERROR(ParseStatements(&block->body));
    if (cursor_.Accept("exception")) {
      block->targets = {{Declare(block->label, "sqlstate")}, {Declare(block->label, "sqlerrm")}};
      do {
        RETURN_IF_ERROR(cursor_.Expect("when"));
        Handler& handler = block->handlers.emplace_back();
        do {
          std::string& code = handler.sqlstates.emplace_back();
          if (cursor_.Accept("others")) continue;
          ASSIGN_OR_RETURN(code, ParseConditionCode());
        } while (cursor_.Accept("or"));
        RETURN_IF_ERROR(cursor_.Expect("then"));
        RETURN_IF_ERROR(ParseStatements(&handler.body));
      } while (!cursor_.IsAt("end"));
    }
    RETURN_IF_ERROR(cursor_.Expect("end"));
    return ParseEndLabel(*block);
  }

  Status ParseStatements(StatementList* list) {
    const absl::Cleanup leave = [this] { --depth_; };
    if (++depth_ > kMaxNestingDepth) {
      return MakeError(sqlstate::kStatementTooComplex, "statements can be nested at most {} deep",
                       kMaxNestingDepth);
    }
    while (!cursor_.IsAtAny({"end", "else", "elsif", "elseif", "when", "exception"})) {
      if (!cursor_.Accept("null")) RETURN_IF_ERROR(ParseStatement(&list->emplace_back()));
      RETURN_IF_ERROR(cursor_.Expect(";"));
    }
    return {};
  }

  Result<Target> ParseVariable() {
    const Token& token = cursor_.Peek();
    if (token.kind == Token::Kind::kParameter) {
      for (Slot slot = 0; std::cmp_less(slot, function_->parameters_size()); ++slot) {
        if (token.text != fmt::format("${}", slot + 1)) continue;
        cursor_.Take();
        return Target{slot};
      }
    }
    ASSIGN_OR_RETURN(const std::string name, cursor_.ReadIdentifier());
    const VariableName* variable = FindVariable(name);
    if (cursor_.IsAt(".") && cursor_.Peek(1).IsIdentifier()) {
      if (const VariableName* qualified = FindVariable(cursor_.Peek(1).GetIdentifier(), name)) {
        variable = qualified;
        cursor_.Take();
        cursor_.Take();
      }
    }
    if (variable == nullptr) {
      return MakeError(sqlstate::kSyntaxError, "\"{}\" is not a known variable", name);
    }
    Target target{variable->slot};
    if (cursor_.Accept(".")) {
      ASSIGN_OR_RETURN(target.field_name, cursor_.ReadIdentifier());
    }
    return target;
  }

  Status ParseTarget(Statement* statement) {
    ASSIGN_OR_RETURN(statement->targets.emplace_back(), ParseVariable());
    const Slot slot = statement->targets.back().slot;
    if (!constant_slots_.contains(slot)) return {};
    return MakeError(sqlstate::kErrorInAssignment, "variable \"{}\" is declared CONSTANT",
                     program_.variable_names[slot]);
  }

  Status ParseTargets(Statement* statement) {
    do {
      RETURN_IF_ERROR(ParseTarget(statement));
    } while (cursor_.Accept(","));
    return {};
  }

  Status ExpectAssignment() { return cursor_.Accept(":=") ? Status() : cursor_.Expect("="); }

  Status ParseAssignment(Statement* statement) {
    statement->kind = Kind::kAssign;
    RETURN_IF_ERROR(ParseTarget(statement));
    if (cursor_.Accept("[")) {
      RETURN_IF_ERROR(ParseValue({"]"}, statement));
      RETURN_IF_ERROR(cursor_.Expect("]"));
      if (cursor_.IsAt("[")) return MakeUnsupportedError("assignment with several subscripts");
    }
    RETURN_IF_ERROR(ExpectAssignment());
    RETURN_IF_ERROR(ParseValue({}, statement));
    std::ranges::reverse(statement->values);
    return {};
  }

  // Reads the rest of IF or CASE, from its first condition.
  Status ParseBranches(Patterns separators, Statement* statement) {
    while (true) {
      Branch& branch = statement->branches.emplace_back();
      ASSIGN_OR_RETURN(branch.condition,
                       statement->targets.empty()
                           ? ParseExpression({"then"})
                           : MakeText(fmt::format("SELECT \"case operand\" IN ({})",
                                                  GetText(cursor_.ReadUntil({"then"})))));
      RETURN_IF_ERROR(cursor_.Expect("then"));
      RETURN_IF_ERROR(ParseStatements(&branch.body));
      if (!cursor_.IsAtAny(separators)) break;
      cursor_.Take();
    }
    if (cursor_.Accept("else")) {
      RETURN_IF_ERROR(ParseStatements(&statement->branches.emplace_back().body));
    }
    RETURN_IF_ERROR(cursor_.Expect("end"));
    return cursor_.Expect(statement->kind == Kind::kIf ? "if" : "case");
  }

  Status ParseCase(Statement* statement) {
    statement->kind = Kind::kCase;
    const auto scope = EnterScope(*statement, /*is_loop=*/false);
    if (!cursor_.IsAt("when")) {
      RETURN_IF_ERROR(ParseValue({"when"}, statement));
      statement->targets = {{Declare("", "case operand")}};
    }
    RETURN_IF_ERROR(cursor_.Expect("when"));
    return ParseBranches({"when"}, statement);
  }

  Status ParseLoopBody(Statement* statement) {
    RETURN_IF_ERROR(cursor_.Expect("loop"));
    RETURN_IF_ERROR(ParseStatements(&statement->body));
    RETURN_IF_ERROR(cursor_.Expect("end"));
    RETURN_IF_ERROR(cursor_.Expect("loop"));
    return ParseEndLabel(*statement);
  }

  bool IsAtIntegerLoop() const {
    for (size_t i = 0;; ++i) {
      const Token& token = cursor_.Peek(i);
      if (token.kind == Token::Kind::kEnd || token.IsKeyword("loop")) return false;
      if (token.IsSymbol('.') && cursor_.Peek(i + 1).IsSymbol('.')) return true;
    }
  }

  Status ParseIntegerRange(Statement* statement) {
    statement->kind = Kind::kForInteger;
    ASSIGN_OR_RETURN(const std::string name, cursor_.ReadIdentifier());
    RETURN_IF_ERROR(cursor_.Expect("in"));
    statement->is_reverse = cursor_.Accept("reverse");
    RETURN_IF_ERROR(ParseValue({".."}, statement));
    RETURN_IF_ERROR(cursor_.Expect(".."));
    RETURN_IF_ERROR(ParseValue({"by", "loop"}, statement));
    if (cursor_.Accept("by")) RETURN_IF_ERROR(ParseValue({"loop"}, statement));
    statement->targets = {{Declare(statement->label, name)}};
    return {};
  }

  Status ParseLoop(Statement* statement) {
    const auto scope = EnterScope(*statement, /*is_loop=*/true);
    statement->kind = Kind::kLoop;
    if (cursor_.Accept("while")) {
      RETURN_IF_ERROR(ParseValue({"loop"}, statement));
    } else if (cursor_.Accept("foreach")) {
      statement->kind = Kind::kForEach;
      RETURN_IF_ERROR(ParseTarget(statement));
      if (cursor_.IsAt("slice")) return MakeUnsupportedError("FOREACH with SLICE");
      RETURN_IF_ERROR(cursor_.Expect("in"));
      RETURN_IF_ERROR(cursor_.Expect("array"));
      RETURN_IF_ERROR(ParseValue({"loop"}, statement));
    } else if (cursor_.Accept("for")) {
      if (IsAtIntegerLoop()) {
        RETURN_IF_ERROR(ParseIntegerRange(statement));
      } else {
        statement->kind = Kind::kForQuery;
        RETURN_IF_ERROR(ParseTargets(statement));
        RETURN_IF_ERROR(cursor_.Expect("in"));
        RETURN_IF_ERROR(ParseRowSource(statement));
      }
    }
    return ParseLoopBody(statement);
  }

  Status ParseExit(Kind kind, Statement* statement) {
    statement->kind = kind;
    if (cursor_.Peek().IsIdentifier() && !cursor_.IsAt("when")) {
      statement->label = cursor_.Take().GetIdentifier();
    }
    const auto is_target = [&](const Enclosure& enclosure) {
      if (statement->label.empty()) return enclosure.is_loop;
      return enclosure.label == statement->label && (enclosure.is_loop || kind == Kind::kExit);
    };
    if (std::ranges::none_of(enclosures_, is_target)) {
      return MakeError(sqlstate::kSyntaxError, "EXIT or CONTINUE {}has no enclosing loop",
                       statement->label.empty() ? "" : statement->label + " ");
    }
    return cursor_.Accept("when") ? ParseValue({}, statement) : Status();
  }

  Status ParseInto(Statement* statement) {
    statement->is_strict = cursor_.Accept("strict");
    return ParseTargets(statement);
  }

  Status ParseDynamicQuery(Statement* statement) {
    Query& query = statement->query;
    query.is_dynamic = true;
    ASSIGN_OR_RETURN(query.text, ParseExpression({"into", "using", "loop"}));
    while (true) {
      if (statement->kind == Kind::kSql && statement->targets.empty() && cursor_.Accept("into")) {
        RETURN_IF_ERROR(ParseInto(statement));
      } else if (cursor_.Accept(query.parameters.empty() ? "using" : ",")) {
        ASSIGN_OR_RETURN(query.parameters.emplace_back(), ParseExpression({"into", ",", "loop"}));
      } else {
        return {};
      }
    }
  }

  Status ParseRowSource(Statement* statement) {
    if (cursor_.Accept("execute")) return ParseDynamicQuery(statement);
    ASSIGN_OR_RETURN(statement->query.text, MakeText(GetText(cursor_.ReadUntil({"loop"}))));
    return {};
  }

  Status ParseSql(Statement* statement) {
    std::string sql;
    while (!cursor_.is_at_end() && !cursor_.IsAt(";")) {
      const TokenRange tokens = cursor_.ReadUntil({"into"});
      sql.append(GetText(tokens)).append(" ");
      if (!cursor_.Accept("into")) break;
      if (!tokens.empty() &&
          (tokens.back().IsKeyword("insert") || tokens.back().IsKeyword("merge"))) {
        sql += "INTO ";
      } else if (!statement->targets.empty()) {
        return MakeError(sqlstate::kSyntaxError, "INTO specified more than once");
      } else {
        RETURN_IF_ERROR(ParseInto(statement));
      }
    }
    ASSIGN_OR_RETURN(statement->query.text, MakeText(sql));
    if (!statement->targets.empty())
      statement->query.text.max_row_count = statement->is_strict ? 2 : 1;
    return {};
  }

  Status ParseReturn(Statement* statement) {
    statement->kind = cursor_.Accept("next")    ? Kind::kReturnNext
                      : cursor_.Accept("query") ? Kind::kReturnQuery
                                                : Kind::kReturn;
    if (statement->kind != Kind::kReturn && !function_->returns_set()) {
      return MakeError(sqlstate::kDatatypeMismatch,
                       "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
    }
    if (statement->kind == Kind::kReturnQuery) return ParseRowSource(statement);
    const bool needs_value =
        function_->result_type_oid() != types::oid::kVoid &&
        std::ranges::none_of(function_->parameters(), &catalog::FunctionParameter::is_output) &&
        (statement->kind == Kind::kReturnNext || !function_->returns_set());
    if (needs_value) return ParseValue({}, statement);
    if (cursor_.IsAt(";")) return {};
    return MakeError(sqlstate::kDatatypeMismatch,
                     "RETURN cannot have a parameter in a function that returns a set or void, or "
                     "has OUT parameters");
  }

  Status ParseRaise(Statement* statement) {
    statement->kind = Kind::kRaise;
    if (cursor_.IsAt(";")) return {};
    const bool has_level =
        cursor_.IsAtAny({"debug", "log", "info", "notice", "warning", "exception"});
    statement->level = has_level ? cursor_.Take().GetIdentifier() : "exception";
    if (!cursor_.Peek().IsIdentifier()) {
      ASSIGN_OR_RETURN(const std::string format, cursor_.ReadStringConstant());
      statement->format = format;
      while (cursor_.Accept(",")) RETURN_IF_ERROR(ParseValue({",", "using"}, statement));
      if (const size_t count = CountPlaceholders(format); count != statement->values.size()) {
        return MakeError(sqlstate::kSyntaxError, "too {} parameters specified for RAISE",
                         count < statement->values.size() ? "many" : "few");
      }
    } else if (!cursor_.IsAt("using")) {
      const std::string name = cursor_.Peek().GetIdentifier();
      ASSIGN_OR_RETURN(statement->sqlstate, ParseConditionCode());
      statement->condition_name = name == "sqlstate" ? statement->sqlstate : name;
    }
    while (cursor_.Accept(statement->names.empty() ? "using" : ",")) {
      if (cursor_.IsAtAny({"datatype", "schema"})) {
        return MakeUnsupportedError("RAISE with DATATYPE or SCHEMA");
      }
      if (!cursor_.IsAtAny(
              {"message", "detail", "hint", "errcode", "column", "constraint", "table"})) {
        return cursor_.MakeSyntaxError();
      }
      statement->names.push_back(cursor_.Take().GetIdentifier());
      RETURN_IF_ERROR(ExpectAssignment());
      RETURN_IF_ERROR(ParseValue({","}, statement));
    }
    return {};
  }

  Status ParseDiagnostics(Statement* statement) {
    statement->kind = Kind::kDiagnostics;
    statement->is_stacked = !cursor_.Accept("current") && cursor_.Accept("stacked");
    RETURN_IF_ERROR(cursor_.Expect("diagnostics"));
    do {
      RETURN_IF_ERROR(ParseTarget(statement));
      RETURN_IF_ERROR(ExpectAssignment());
      ASSIGN_OR_RETURN(const std::string name, cursor_.ReadIdentifier());
      const bool is_known =
          statement->is_stacked
              ? IsOneOf(name, {"returned_sqlstate", "message_text", "pg_exception_detail",
                               "pg_exception_hint", "pg_exception_context", "column_name",
                               "constraint_name", "table_name"})
              : name == "row_count";
      if (!is_known) return MakeUnsupportedError("the diagnostics item " + name);
      statement->names.push_back(name);
    } while (cursor_.Accept(","));
    return {};
  }

  Status ParseStatement(Statement* statement) {
    RETURN_IF_ERROR(ParseLabel(statement));
    if (cursor_.IsAtAny({"declare", "begin"})) return ParseBlock(statement);
    if (cursor_.IsAtAny({"loop", "while", "for", "foreach"})) return ParseLoop(statement);
    if (!statement->label.empty() || cursor_.is_at_end()) return cursor_.MakeSyntaxError();
    const Token& second = cursor_.Peek(1);
    if (second.kind == Token::Kind::kSymbol && IsOneOf(second.text, {":", "=", ".", "["})) {
      return ParseAssignment(statement);
    }
    if (cursor_.Accept("if")) {
      statement->kind = Kind::kIf;
      return ParseBranches({"elsif", "elseif"}, statement);
    }
    if (cursor_.Accept("case")) return ParseCase(statement);
    if (cursor_.Accept("exit")) return ParseExit(Kind::kExit, statement);
    if (cursor_.Accept("continue")) return ParseExit(Kind::kContinue, statement);
    if (cursor_.Accept("return")) return ParseReturn(statement);
    if (cursor_.Accept("raise")) return ParseRaise(statement);
    if (cursor_.Accept("get")) return ParseDiagnostics(statement);
    if (cursor_.Accept("assert")) {
      statement->kind = Kind::kAssert;
      RETURN_IF_ERROR(ParseValue({","}, statement));
      return cursor_.Accept(",") ? ParseValue({}, statement) : Status();
    }
    if (cursor_.Accept("perform")) {
      statement->kind = Kind::kPerform;
      ASSIGN_OR_RETURN(statement->query.text, ParseExpression({}));
      return {};
    }
    if (cursor_.IsAtAny({"open", "fetch", "move", "close", "commit", "rollback"})) {
      return MakeUnsupportedError(fmt::format("{} in PL/pgSQL", cursor_.Peek().text));
    }
    statement->kind = Kind::kSql;
    return cursor_.Accept("execute") ? ParseDynamicQuery(statement) : ParseSql(statement);
  }

  TokenCursor cursor_;
  const catalog::Function* function_ = nullptr;
  Program program_;
  std::vector<VariableName> names_;  // The visible ones, outermost first.
  std::vector<Enclosure> enclosures_;
  std::set<Slot> constant_slots_;
  int depth_ = 0;
};

}  // namespace

Result<Program> ParseFunction(const catalog::Function& function) {
  if (function.body().size() > kMaxBodyBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "a body of {} bytes exceeds the limit of {} for a function or DO block",
                     function.body().size(), kMaxBodyBytes);
  }
  Parser parser(function.body());
  for (const catalog::FunctionParameter& parameter : function.parameters()) {
    if (parameter.is_input() || !function.is_sql())
      parser.Declare(function.name(), parameter.name());
  }
  parser.EndParameters();
  parser.Declare(function.name(), function.is_sql() ? "" : "found");
  if (function.result_type_oid() == catalog::kTriggerTypeOid) {
    for (const std::string_view name : kTriggerVariableNames) parser.Declare(function.name(), name);
  }
  Result<Program> program =
      function.is_sql() ? parser.ParseSqlBody(function) : parser.ParseProgram(function);
  if (program.ok()) return program;
  return ClearErrorLocation(program.status());
}

Result<Program> ParseTriggerCondition(std::string_view text) {
  Parser parser(text);
  for (const std::string_view name : {"", "new", "old"}) parser.Declare("", name);
  return parser.ParseCondition();
}

}  // namespace kintsugi::sql::plpgsql
