#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/tree/expression.h"

// PostgreSQL's collations. All supported ones order text by code point. They differ in which
// characters have a case and a class: only ASCII ones in "C", and all in the default collation.
namespace kintsugi::sql {

class StatementContext;

bool IsSupportedCollation(std::string_view name);
bool IsCollatable(types::Oid type);

// `value` COLLATE `name` is a cast to the value's own type, with the name in `text`.
ExpressionPtr MakeCollateClause(ExpressionPtr value, std::string name);
bool IsCollateClause(const Expression& expression);

// Whether the collation that PostgreSQL derives from `inputs` together is "C" or an equal one.
bool HasCCollation(std::span<const ExpressionPtr> inputs, const StatementContext& context);
// Makes `*call` use its function's variant for the collation of `arguments`.
void SelectCollationVariant(std::span<const ExpressionPtr> arguments,
                            const StatementContext& context, types::ResolvedCall* call);

}  // namespace kintsugi::sql
