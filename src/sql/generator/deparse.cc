#include "sql/generator/deparse.h"

#include <fmt/format.h>

#include "common/check.h"
#include "sql/citext_members.h"
#include "sql/stored_names.h"
#include "sql/tree/collation.h"
#include "types/io.h"
#include "types/user_types.h"
#include "types/values/text.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

// An operator of citext is in the extension's schema, and a dump must name that.
std::string FormatOperator(std::string_view symbol, types::Oid left_type) {
  if (left_type != oid::kCitext) return std::string(symbol);
  return fmt::format("OPERATOR({}.{})", FormatCitextMember(""), symbol);
}

std::string FormatEquality(const Expression& call, const std::vector<std::string>& texts) {
  return fmt::format("({} {} {})", texts[0], FormatOperator("=", call.arguments[0]->type.oid),
                     texts[1]);
}

std::string DeparseConstant(const Expression& constant) {
  const types::Oid type = constant.type.oid;
  const std::string suffix = type == oid::kUnknown ? "" : "::" + FormatCastType(constant.type);
  if (constant.value.is_null()) return "NULL" + suffix;
  if (types::IsEnumOrEnumArray(type)) return FormatStoredEnum(type, constant.value);
  if (type == oid::kBool) return constant.value.integer() != 0 ? "true" : "false";
  std::string text = types::FormatText(type, constant.value, {});
  const bool is_unsigned_number = text.find_first_not_of("0123456789.") == std::string::npos;
  const bool has_point = text.find('.') != std::string::npos;
  if (is_unsigned_number && (type == oid::kInt4 || (type == oid::kNumeric && has_point)))
    return text;
  return types::QuoteLiteral(text) + suffix;
}

// PostgreSQL finds no collation for lower() of a constant in a generated column.
std::string FormatLowerCase(const Expression& value, const std::string& text) {
  if (value.kind != Kind::kConstant) return fmt::format("lower(({})::text)", text);
  return DeparseConstant(value.value.is_null()
                             ? *MakeNull(oid::kText)
                             : *MakeText(types::ConvertToLower(value.value.bytes())));
}

class Deparser {
 public:
  explicit Deparser(const std::map<VariableId, std::string>& column_names)
      : column_names_(column_names) {}

  std::string Deparse(const Expression& expression) const {
    if (expression.kind == Kind::kCast && expression.id != 0) {
      return fmt::format("({})::{}", Deparse(*expression.arguments[0]->arguments.back()),
                         FormatCastType(expression.type));
    }
    std::vector<std::string> texts;
    for (const ExpressionPtr& argument : expression.arguments) texts.push_back(Deparse(*argument));
    switch (expression.kind) {
      case Kind::kConstant:
        return DeparseConstant(expression);
      case Kind::kVariable:
        return types::QuoteIdentifier(column_names_.at(expression.id));
      case Kind::kCall:
        return DeparseCall(expression, texts);
      case Kind::kCast:
        if (IsCollateClause(expression)) {
          return fmt::format("({} COLLATE {})", texts[0], types::QuoteIdentifier(expression.text));
        }
        return fmt::format("({})::{}", texts[0], FormatCastType(expression.type));
      case Kind::kHostCall:
        return fmt::format("{}({})", expression.text, fmt::join(texts, ", "));
      case Kind::kAnd:
        return fmt::format("({})", fmt::join(texts, " AND "));
      case Kind::kOr:
        return fmt::format("({})", fmt::join(texts, " OR "));
      case Kind::kNot:
        if (expression.arguments[0]->kind != Kind::kIsNull)
          return fmt::format("(NOT {})", texts[0]);
        return texts[0].insert(texts[0].rfind("NULL"), "NOT ");
      case Kind::kIsNull:
        return fmt::format("({} IS NULL)", texts[0]);
      case Kind::kNotDistinct:
        // This form and NULLIF cannot name the schema of their operator.
        if (expression.arguments[0]->type.oid == oid::kCitext) {
          return fmt::format("COALESCE({}, (({} IS NULL) AND ({} IS NULL)))",
                             FormatEquality(expression, texts), texts[0], texts[1]);
        }
        return fmt::format("({} IS NOT DISTINCT FROM {})", texts[0], texts[1]);
      case Kind::kIn:
        if (types::GetArrayType(expression.arguments[1]->type.oid) == oid::kInvalid) {
          return fmt::format("({} IN ({}))", texts[0],
                             fmt::join(texts.begin() + 1, texts.end(), ", "));
        }
        return fmt::format("({} {} ANY (ARRAY[{}]))", texts[0],
                           FormatOperator("=", expression.arguments[0]->type.oid),
                           fmt::join(texts.begin() + 1, texts.end(), ", "));
      case Kind::kNullIf:
        if (expression.arguments[0]->type.oid == oid::kCitext) {
          return fmt::format("CASE WHEN {} THEN NULL ELSE {} END",
                             FormatEquality(expression, texts), texts[0]);
        }
        return fmt::format("NULLIF({}, {})", texts[0], texts[1]);
      case Kind::kCoalesce:
        return fmt::format("COALESCE({})", fmt::join(texts, ", "));
      case Kind::kAnyElement:
      case Kind::kAllElements:
        return fmt::format(
            "({} {} {} ({}))", texts[0],
            FormatOperator(expression.call.function->name, expression.arguments[0]->type.oid),
            expression.kind == Kind::kAnyElement ? "ANY" : "ALL", texts[1]);
      default:
        return DeparseCase(expression, texts);
    }
  }

 private:
  static std::string DeparseCase(const Expression& expression,
                                 const std::vector<std::string>& texts) {
    const bool has_operand = expression.kind == Kind::kSimpleCase;
    KINTSUGI_CHECK(has_operand || expression.kind == Kind::kCase);
    std::string text = has_operand ? "CASE " + texts[0] : "CASE";
    for (size_t i = has_operand ? 1 : 0; i + 1 < texts.size(); i += 2) {
      text += fmt::format(" WHEN {} THEN {}", texts[i], texts[i + 1]);
    }
    return fmt::format("{} ELSE {} END", text, texts.back());
  }

  static std::string DeparseCall(const Expression& call, const std::vector<std::string>& texts) {
    static const std::map<std::string_view, std::string_view> kSpecialForms = {
        {"array", "ARRAY[{}]"},
        {"greatest", "GREATEST({})"},
        {"least", "LEAST({})"},
        {"current_date", "CURRENT_DATE"},
        {"current_timestamp", "CURRENT_TIMESTAMP"},
        {"localtime", "LOCALTIME"},
        {"localtimestamp", "LOCALTIMESTAMP"}};
    const std::string& name = call.call.function->name;
    if (call.call.function->is_operator) {
      return texts.size() == 1
                 ? fmt::format("({} {})", name, texts[0])
                 : fmt::format("({} {} {})", texts[0],
                               FormatOperator(name, call.call.function->parameter_types[0]),
                               texts[1]);
    }
    if (name.starts_with("comparable ") || name == "normalized pattern") return texts[0];
    if (name == "extract" && call.arguments[0]->kind == Kind::kConstant &&
        !call.arguments[0]->value.is_null()) {
      return fmt::format("EXTRACT({} FROM {})",
                         types::QuoteLiteral(call.arguments[0]->value.bytes()), texts[1]);
    }
    // Version 0.6 cannot read this function's name with the extension's schema.
    if (name == "strpos" && IsCitextMember(*call.call.function)) {
      return fmt::format("strpos({}, {})", FormatLowerCase(*call.arguments[0], texts[0]),
                         FormatLowerCase(*call.arguments[1], texts[1]));
    }
    if (name == "array_subscript") return fmt::format("({})[{}]", texts[0], texts[1]);
    if (name == "array_slice") return fmt::format("({})[{}:{}]", texts[0], texts[1], texts[2]);
    if (const auto form = kSpecialForms.find(name); form != kSpecialForms.end()) {
      return fmt::format(fmt::runtime(form->second), fmt::join(texts, ", "));
    }
    const bool is_extension_member = name.find('.') != std::string::npos;
    return fmt::format("{}({})",
                       is_extension_member ? StoredName{StoredName::Kind::kMember, name}.Format()
                                           : types::QuoteIdentifier(name),
                       fmt::join(texts, ", "));
  }

  const std::map<VariableId, std::string>& column_names_;
};

}  // namespace

std::string FormatCastType(types::Type type) {
  return HasStoredName(type) ? FormatStoredType(type) : FormatExactType(type);
}

std::string FormatExactType(types::Type type) {
  if (type == types::Type(oid::kBpchar)) return "bpchar";
  if (type == types::Type(types::GetArrayType(oid::kBpchar))) return "bpchar[]";
  if (type == types::Type(oid::kBit)) return "\"bit\"";
  if (type == types::Type(types::GetArrayType(oid::kBit))) return "\"bit\"[]";
  return types::FormatType(type);
}

std::string DeparseExpression(const Expression& expression,
                              const std::map<VariableId, std::string>& column_names) {
  const Expression* value = &expression;
  while (value->kind == Kind::kCast && value->coercion != types::CoercionContext::kExplicit) {
    value = value->arguments[0].get();
  }
  return Deparser(column_names).Deparse(*value);
}

}  // namespace kintsugi::sql
