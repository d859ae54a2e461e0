#include "sql/statement_template.h"

#include <algorithm>

#include "sql/lexer.h"
#include "sql/statement_compiler.h"
#include "sql/tree/constant.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

constexpr size_t kMaxTemplateQueryBytes = 1 << 20;
constexpr size_t kMaxLiteralCount = 32000;

// Returns the literal's class, or 0 if it must stay in the key. The key marks a class with a zero
// byte, which no query contains.
char GetLiteralClass(const Token& token) {
  if (token.kind == Token::Kind::kString) {
    // Every quote inside must be doubled: the literal is neither unterminated nor continued.
    for (size_t i = 1; i < token.text.size(); ++i) {
      if (token.text[i] != '\'') continue;
      if (++i == token.text.size()) return 's';
      if (token.text[i] != '\'') return 0;
    }
    return 0;
  }
  if (token.kind != Token::Kind::kNumber) return 0;
  const types::Oid type = GetNumberType(token.text);
  if (type == types::oid::kInt4) return 'i';
  // Negating these two changes their type.
  const size_t digits_start = std::min(token.text.find_first_not_of('0'), token.text.size());
  const std::string_view digits = token.text.substr(digits_start);
  if (digits == "2147483648" || digits == "9223372036854775808") return 0;
  return type == types::oid::kInt8 ? 'l' : 'n';
}

Result<types::Value> EvaluateConstant(const Expression& constant, const LiteralScan& scan,
                                      const types::EvaluationContext& context) {
  if (constant.origin != nullptr) {
    const auto evaluate_argument = [&](const Expression& argument) {
      return EvaluateConstant(argument, scan, context);
    };
    return EvaluateNode(*constant.origin, evaluate_argument, context);
  }
  if (constant.literal_index < 0) return constant.value;
  const std::string text =
      DecodeLiteral(scan.literals[constant.literal_index], constant.is_negated_literal);
  const bool is_string = constant.type.oid == types::oid::kUnknown;
  return types::ParseText(is_string ? types::oid::kText : constant.type, text, context);
}

void CollectConstants(const Expression& constant, std::set<const Expression*>* constants) {
  constants->insert(&constant);
  if (constant.origin == nullptr) return;
  for (const ExpressionPtr& argument : constant.origin->arguments)
    CollectConstants(*argument, constants);
}

}  // namespace

std::string DecodeLiteral(const Literal& literal, bool is_negated) {
  const std::string_view text = literal.text;
  std::string value = is_negated ? "-" : "";
  if (text[0] != '\'') return value.append(text);
  for (size_t i = 1; i + 1 < text.size(); i += text[i] == '\'' ? 2 : 1) value += text[i];
  return value;
}

bool ScanLiterals(std::string_view query, LiteralScan* scan) {
  scan->key.clear();
  scan->literals.clear();
  if (query.size() > kMaxTemplateQueryBytes || query.find('\0') != std::string_view::npos)
    return false;
  Lexer lexer(query);
  Token token = lexer.ReadToken();
  if (!token.IsKeyword("select") && !token.IsKeyword("insert") && !token.IsKeyword("update") &&
      !token.IsKeyword("delete") && !token.IsKeyword("with")) {
    return false;
  }
  size_t copied_size = 0;
  for (; token.kind != Token::Kind::kEnd && !token.IsSymbol(';'); token = lexer.ReadToken()) {
    if (token.kind == Token::Kind::kParameter || scan->literals.size() > kMaxLiteralCount)
      return false;
    const char literal_class = GetLiteralClass(token);
    if (literal_class == 0) continue;
    scan->key.append(query.substr(copied_size, token.offset - copied_size));
    scan->key += '\0';
    scan->key += literal_class;
    copied_size = token.offset + token.text.size();
    scan->literals.push_back({token.offset, token.text});
  }
  scan->key.append(query.substr(copied_size));
  return lexer.ReadToken().kind == Token::Kind::kEnd;
}

Result<StatementTemplate> CompileTemplate(const ParsedStatement& statement, const LiteralScan& scan,
                                          const Catalogs& catalogs) {
  BinderOptions options = MakeBinderOptions(statement, catalogs);
  options.literals = scan.literals;
  StatementContext context;
  Binder binder(options, &context);
  ASSIGN_OR_RETURN(const BoundStatement bound, binder.BindStatement(*statement.node));
  StatementTemplate result;
  ASSIGN_OR_RETURN(result.plan, PlanStatement(bound, &context, &result.constants));
  AddFallback([&] { return Binder(options, &context).BindStatement(*statement.node); }, &context,
              &result.plan, &result.constants);
  std::set<const Expression*> evaluated;
  for (const ExpressionPtr& parameter : result.constants) {
    const bool is_string = parameter->type.oid == types::oid::kUnknown;
    result.plan.parameter_types.push_back(is_string ? types::oid::kText : parameter->type);
    CollectConstants(*parameter, &evaluated);
  }
  const ExpressionList& checks = context.literal_checks();
  for (auto check = checks.rbegin(); check != checks.rend(); ++check) {
    if (evaluated.contains(check->get())) continue;
    result.constants.push_back(*check);
    CollectConstants(**check, &evaluated);
  }
  for (size_t i = 0; i < scan.literals.size(); ++i) {
    if (binder.bound_literals().contains(i) && !context.fixed_literals().contains(i)) continue;
    result.fixed_literals.push_back({i, std::string(scan.literals[i].text)});
  }
  result.equal_literals.assign(context.equal_literals().begin(), context.equal_literals().end());
  return result;
}

bool BindLiterals(const StatementTemplate& statement_template, const LiteralScan& scan,
                  const types::EvaluationContext& context, std::vector<types::Value>* parameters) {
  for (const StatementTemplate::FixedLiteral& literal : statement_template.fixed_literals) {
    if (scan.literals[literal.literal_index].text != literal.text) return false;
  }
  for (const auto& pair : statement_template.equal_literals) {
    if (scan.literals[pair.first].text != scan.literals[pair.second].text) return false;
  }
  parameters->clear();
  for (const ExpressionPtr& constant : statement_template.constants) {
    Result<types::Value> value = EvaluateConstant(*constant, scan, context);
    if (!value.ok()) return false;
    parameters->push_back(*std::move(value));
  }
  parameters->resize(statement_template.plan.parameter_types.size());
  return true;
}

}  // namespace kintsugi::sql
