#include "sql/enum_literals.h"

#include "sql/catalog_types.h"
#include "sql/ddl/syntax_visitor.h"
#include "types/io.h"
#include "types/user_types.h"

namespace kintsugi::sql {
namespace {

bool HasValue(const EnumLiteral& literal, std::string_view text) {
  const Result<types::Value> value = types::ParseText(literal.type, text, {});
  return value.ok() && *value == literal.value;
}

}  // namespace

bool HasEnumValue(const catalog::NameResolver& names, const EnumLiteral& literal) {
  const CatalogTypeScope scope(names);
  return types::FindEnumLabels(literal.type) &&
         HasValue(literal, types::FormatText(literal.type, literal.value, {}));
}

std::shared_ptr<const pg_query::Node> UpdateEnumLabels(const pg_query::Node& statement,
                                                       const Plan& plan,
                                                       const catalog::NameResolver& names) {
  if (plan.enum_literals.empty()) return nullptr;
  const CatalogTypeScope scope(names);
  const auto copy = std::make_shared<pg_query::Node>(statement);
  bool is_changed = false;
  ddl::VisitSyntax<pg_query::A_Const>(copy.get(), [&](pg_query::A_Const& constant) {
    const auto entry = plan.enum_literals.find(constant.location());
    if (entry == plan.enum_literals.end() || !constant.has_sval()) return;
    const EnumLiteral& literal = entry->second;
    if (!HasEnumValue(names, literal) || HasValue(literal, constant.sval().sval())) return;
    constant.mutable_sval()->set_sval(types::FormatText(literal.type, literal.value, {}));
    is_changed = true;
  });
  return is_changed ? copy : nullptr;
}

}  // namespace kintsugi::sql
