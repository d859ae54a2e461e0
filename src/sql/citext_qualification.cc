#include "sql/citext_qualification.h"

#include <fmt/format.h>

#include <functional>
#include <map>
#include <vector>

#include "sql/citext_comparisons.h"
#include "sql/citext_members.h"
#include "sql/recorded_statement.h"
#include "sql/syntax_tree.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

using pg_query::Node;

std::string FormatOperator(const NodeList& name) {
  return fmt::format("OPERATOR({}.{})", FormatCitextMember(""),
                     name.empty() ? "=" : name[0].string().sval());
}

// `left` and `right` are the fields of two rows.
std::string ExpandRowComparison(const std::string& symbol, const std::vector<std::string>& left,
                                const std::vector<std::string>& right) {
  std::string text = fmt::format("{} {} {}", left.back(), symbol, right.back());
  for (size_t i = left.size() - 1; i-- > 0;) {
    if (symbol == "=" || symbol == "<>") {
      text = fmt::format("{} {} {} {} {}", left[i], symbol, right[i], symbol == "=" ? "AND" : "OR",
                         text);
    } else {
      text =
          fmt::format("{0} {1} {2} OR ({0} = {2} AND ({3}))", left[i], symbol[0], right[i], text);
    }
  }
  return text;
}

// Rewrites the outermost uses of citext in one statement. A form that may stand for several
// operators becomes plain comparisons, and the next pass finds those among them that use citext.
class Rewriter {
 public:
  Rewriter(std::string_view query, const ViewRecorder& recorder, std::string schema_name)
      : query_(query), source_(query), recorder_(recorder), schema_name_(std::move(schema_name)) {}

  Result<std::string> RewriteStatement(const Node& statement) {
    VisitNodes(statement, [this](const Node& node) { return !RewriteNode(node); });
    RETURN_IF_ERROR(status_);
    std::string text;
    size_t copied_size = 0;
    for (const auto& [offset, edit] : edits_) {
      text.append(query_.substr(copied_size, offset - copied_size)).append(edit.text);
      copied_size = offset + edit.replaced_size;
    }
    return text.append(query_.substr(copied_size));
  }

 private:
  struct Edit {
    size_t replaced_size = 0;
    std::string text;
  };

  // After a failure, `status_` is set and the result is empty.
  std::string_view FindText(const Node& node, int start_location = -1) {
    const Result<std::string_view> text = source_.FindExpression(node, start_location);
    if (!text.ok()) status_ = text.status();
    return text.ok() ? *text : query_.substr(0, 0);
  }

  size_t GetOffset(std::string_view text) const { return text.data() - query_.data(); }

  std::string FormatOperand(const Node& node) { return fmt::format("({})", FindText(node)); }

  // An operand that is no row constructor is one field.
  std::vector<std::string> FormatFields(const Node& node) {
    if (!node.has_row_expr()) return {FormatOperand(node)};
    std::vector<std::string> fields;
    for (const Node& field : node.row_expr().args()) fields.push_back(FormatOperand(field));
    return fields;
  }

  std::string ExpandDistinct(const pg_query::A_Expr& node) {
    const std::vector<std::string> left = FormatFields(node.lexpr());
    const std::vector<std::string> right = FormatFields(node.rexpr());
    std::vector<std::string> tests;
    for (size_t i = 0; i < left.size() && i < right.size(); ++i) {
      tests.push_back(
          fmt::format("COALESCE({0} = {1}, {0} IS NULL AND {1} IS NULL)", left[i], right[i]));
    }
    return fmt::format("{}({})", node.kind() == pg_query::AEXPR_DISTINCT ? "NOT " : "",
                       fmt::join(tests, " AND "));
  }

  std::string ExpandIn(const pg_query::A_Expr& node) {
    const std::string left = FormatOperand(node.lexpr());
    std::vector<std::string> tests;
    for (const Node& item : node.rexpr().list().items())
      tests.push_back(fmt::format("{} = {}", left, FormatOperand(item)));
    return fmt::format("{}({})", node.name(0).string().sval() == "=" ? "" : "NOT ",
                       fmt::join(tests, " OR "));
  }

  std::string ExpandBetween(const pg_query::A_Expr& node) {
    const bool is_symmetric = node.kind() >= pg_query::AEXPR_BETWEEN_SYM;
    const bool is_negated = node.name(0).string().sval().starts_with("NOT");
    const NodeList& bounds = node.rexpr().list().items();
    return fmt::format(
        fmt::runtime(is_symmetric ? "{0}({1} >= {2} AND {1} <= {3} OR {1} >= {3} AND {1} <= {2})"
                                  : "{0}({1} >= {2} AND {1} <= {3})"),
        is_negated ? "NOT " : "", FormatOperand(node.lexpr()), FormatOperand(bounds[0]),
        FormatOperand(bounds[1]));
  }

  // The next three return an empty text if the node needs no change, or has no other form.
  std::string RewriteOperator(const pg_query::A_Expr& node) {
    if (node.name_size() > 1) return {};
    switch (node.kind()) {
      case pg_query::AEXPR_OP_ANY:
      case pg_query::AEXPR_OP_ALL:
        return fmt::format("{} {} {} {}", FormatOperand(node.lexpr()), FormatOperator(node.name()),
                           node.kind() == pg_query::AEXPR_OP_ANY ? "ANY" : "ALL",
                           FormatOperand(node.rexpr()));
      case pg_query::AEXPR_DISTINCT:
      case pg_query::AEXPR_NOT_DISTINCT:
        return ExpandDistinct(node);
      case pg_query::AEXPR_NULLIF:
        return fmt::format("CASE WHEN {0} = {1} THEN NULL ELSE {0} END",
                           FormatOperand(node.lexpr()), FormatOperand(node.rexpr()));
      case pg_query::AEXPR_IN:
        return ExpandIn(node);
      case pg_query::AEXPR_BETWEEN:
      case pg_query::AEXPR_NOT_BETWEEN:
      case pg_query::AEXPR_BETWEEN_SYM:
      case pg_query::AEXPR_NOT_BETWEEN_SYM:
        return ExpandBetween(node);
      default:
        break;
    }
    if (!node.lexpr().has_row_expr()) {
      return fmt::format("{} {} {}", FormatOperand(node.lexpr()), FormatOperator(node.name()),
                         FormatPattern(node));
    }
    if (!node.rexpr().has_row_expr()) return {};
    return ExpandRowComparison(node.name(0).string().sval(), FormatFields(node.lexpr()),
                               FormatFields(node.rexpr()));
  }

  std::string RewriteSubquery(const Node& node, const pg_query::SubLink& link) {
    if (link.oper_name_size() > 1 || !link.has_testexpr() || link.testexpr().has_row_expr())
      return {};
    const std::string_view text = FindText(node);
    if (text.empty()) return {};
    return fmt::format("{}({} {} {} {})", node.has_bool_expr() ? "NOT " : "",
                       FormatOperand(link.testexpr()), FormatOperator(link.oper_name()),
                       link.sub_link_type() == pg_query::ALL_SUBLINK ? "ALL" : "ANY",
                       text.substr(source_.FindParenthesis(link.location()) - GetOffset(text)));
  }

  std::string RewriteExpression(const Node& node) {
    // NOT IN is two nodes with one text.
    if (const NodeList& operands = node.bool_expr().args();
        operands.size() == 1 && operands[0].has_sub_link() &&
        GetLocation(operands[0]) == GetLocation(node) && recorder_.UsesCitext(operands[0])) {
      return RewriteSubquery(node, operands[0].sub_link());
    }
    if (!recorder_.UsesCitext(node)) return {};
    if (node.has_a_expr()) return RewriteOperator(node.a_expr());
    if (node.has_sub_link()) return RewriteSubquery(node, node.sub_link());
    return node.case_expr().has_arg() ? ExpandCase(node.case_expr()) : "";
  }

  // The grammar turns ESCAPE and SIMILAR TO into a call that has no text of its own.
  std::string FormatPattern(const pg_query::A_Expr& node) {
    const pg_query::FuncCall& call = node.rexpr().func_call();
    if (call.location() != node.location()) return FormatOperand(node.rexpr());
    std::vector<std::string> arguments;
    for (const Node& argument : call.args()) arguments.push_back(FormatOperand(argument));
    return fmt::format("{}({})", fmt::join(GetNames(call.funcname()), "."),
                       fmt::join(arguments, ", "));
  }

  std::string ExpandCase(const pg_query::CaseExpr& node) {
    const std::string operand = FormatOperand(node.arg());
    std::string text = "CASE";
    for (const Node& when : node.args()) {
      text += fmt::format(" WHEN {} = {} THEN {}", operand, FormatOperand(when.case_when().expr()),
                          FormatOperand(when.case_when().result()));
    }
    if (node.has_defresult()) text += " ELSE " + FormatOperand(node.defresult());
    return text + " END";
  }

  // The expansion of NULLIF would rename its result column.
  bool NameTarget(const pg_query::ResTarget& target) {
    if (!target.name().empty() || GetResultColumnName(target.val()) != "nullif") return false;
    const std::string_view text = FindText(target.val(), target.location());
    edits_[GetOffset(text) + text.size()] = {0, " AS \"nullif\" "};
    return true;
  }

  // Returns whether the text of the nodes below `node` must wait for the next pass.
  bool RewriteNode(const Node& node) {
    if (node.has_res_target()) return NameTarget(node.res_target());
    if (const pg_query::FuncCall& call = node.func_call();
        call.funcname_size() == 1 && recorder_.UsesCitext(node)) {
      const Token name = Lexer(query_.substr(call.location())).ReadToken();
      edits_[call.location()] = {name.text.size(), fmt::format("{}.{}", schema_name_, name.text)};
      return false;
    }
    const std::string replacement = RewriteExpression(node);
    if (replacement.empty()) return false;
    const std::string_view text = FindText(node);
    edits_[GetOffset(text)] = {text.size(), fmt::format("({})", replacement)};
    return true;
  }

  const std::string_view query_;
  const SourceText source_;
  const ViewRecorder& recorder_;
  const std::string schema_name_;
  std::map<size_t, Edit> edits_;  // By offset.
  Status status_;
};

bool NeedsQualification(const catalog::NameResolver& names) {
  return names.FindExtension(kCitextExtension) != nullptr &&
         !names.HasExtension("", kCitextExtension);
}

Result<std::string> QualifyCitext(std::string text, const Catalogs& catalogs,
                                  const std::function<Status(RecordedStatement&)>& bind) {
  const catalog::NameResolver names = catalogs.GetNames();
  if (!NeedsQualification(names)) return text;
  const catalog::Extension* extension = names.FindExtension(kCitextExtension);
  const std::string schema_name =
      types::QuoteIdentifier(names.GetSchemaName(extension->schema_id()));
  const types::EvaluationContext evaluation;
  for (;;) {
    ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(text));
    RecordedStatement statement(statements.at(0), catalogs, evaluation);
    RETURN_IF_ERROR(bind(statement));
    ASSIGN_OR_RETURN(
        std::string rewritten,
        Rewriter(text, statement.recorder(), schema_name).RewriteStatement(*statements[0].node));
    if (rewritten == text) return text;
    text = std::move(rewritten);
  }
}

}  // namespace

Result<std::string> QualifyCitextInQuery(std::string query, const Catalogs& catalogs) {
  if (NeedsQualification(catalogs.GetNames())) query = ExpandCitextComparisons(query, catalogs);
  return QualifyCitext(std::move(query), catalogs,
                       [](RecordedStatement& statement) { return statement.BindQuery().status(); });
}

Result<std::string> QualifyCitextInTriggerCondition(const std::string& condition,
                                                    const catalog::Table& table,
                                                    const Catalogs& catalogs) {
  constexpr std::string_view kPrefix = RecordedStatement::kConditionPrefix;
  const auto bind = [&](RecordedStatement& statement) {
    return statement.BindTriggerCondition(table);
  };
  ASSIGN_OR_RETURN(const std::string text,
                   QualifyCitext(fmt::format("{}{}", kPrefix, condition), catalogs, bind));
  return text.substr(kPrefix.size());
}

}  // namespace kintsugi::sql
