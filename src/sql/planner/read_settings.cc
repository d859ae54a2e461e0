#include "sql/planner/read_settings.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

void AddReadSettings(const Expression& node, std::set<std::string>* names) {
  if (node.kind == Kind::kHostCall && node.text == "current_setting") {
    const Expression& name = *node.arguments[0];
    const bool is_known = name.kind == Kind::kConstant && !name.DependsOnLiteral();
    names->emplace(is_known ? name.value.bytes() : "");
  } else if (node.kind == Kind::kHostCall && node.text.starts_with("current_")) {
    names->insert(node.text == "current_user" ? "role" : "search_path");
  } else if (node.kind == Kind::kHostCall) {
    if (node.text.starts_with("pg_get_")) names->insert({"IntervalStyle", "search_path"});
  } else if ((node.kind != Kind::kOnce && GetNodeVolatility(node) == types::Volatility::kStable) ||
             (node.kind == Kind::kCast &&
              types::PrintsFloat(node.arguments[0]->type.oid, node.type.oid))) {
    names->insert({"TimeZone", "IntervalStyle", "extra_float_digits"});
  }
}

}  // namespace

std::set<std::string> ListReadSettings(Relation* query) {
  std::set<std::string> names;
  for (const Relation* relation : ListRelations(query)) {
    for (const Expression* expression : GetExpressions(*relation)) {
      ContainsNode(*expression, [&](const Expression& node) {
        AddReadSettings(node, &names);
        return false;
      });
    }
  }
  return names;
}

}  // namespace kintsugi::sql
