#pragma once

#include <string>
#include <string_view>

#include "sql/parser.h"
#include "sql/stored_names.h"
#include "sql/tree/expression.h"

// The operators and functions of the extension citext. Here they overload built-in names. In
// PostgreSQL they are in the extension's schema, and pg_catalog has only those of text.
namespace kintsugi::sql {

inline constexpr std::string_view kCitextExtension = "citext";

// `name` is empty for the extension's schema.
inline std::string FormatCitextMember(std::string_view name) {
  return StoredName{StoredName::Kind::kMember, fmt::format("{}.{}", kCitextExtension, name)}
      .Format();
}

// Those that are implemented.
inline bool IsCitextFunctionName(std::string_view name) {
  return name == "strpos" || name == "min" || name == "max";
}

inline bool IsCitextMember(const types::Function& function) {
  return !function.parameter_types.empty() && function.parameter_types[0] == types::oid::kCitext &&
         (function.is_operator || IsCitextFunctionName(function.name));
}

// Converts `*operand` from citext to text if the operator or function `name` is in pg_catalog.
inline void HideCitextMembers(const NodeList& name, ExpressionPtr* operand) {
  if ((*operand)->type.oid == types::oid::kCitext && name.size() == 2 &&
      name[0].string().sval() == "pg_catalog") {
    *operand = MakeCast(*operand, types::oid::kText, types::CoercionContext::kImplicit);
  }
}

}  // namespace kintsugi::sql
