// The only composite values are the pairs (x, n) of information_schema._pg_expandarray, by which
// JDBC reads the keys of an index. A pair is held as its text.

#include "sql/binder/binder.h"

namespace kintsugi::sql {
namespace {

ExpressionPtr ChangeType(const Expression& value, types::Oid type) {
  Expression copy = value;
  copy.type = type;
  return MakeExpression(std::move(copy));
}

}  // namespace

Result<ExpressionPtr> Binder::BindExpandedArray(const ExpressionList& arguments,
                                                const Clause& clause) {
  if (arguments.size() != 1 || arguments[0]->type.oid != types::oid::kInt2Vector ||
      !clause.Allows(Clause::kSetCalls)) {
    return MakeUnsupportedError(
        "information_schema._pg_expandarray, except of an int2vector in a select list,");
  }
  ASSIGN_OR_RETURN(
      const ExpressionPtr subscripts,
      ApplyFunction("generate_subscripts", {arguments[0], MakeInteger(types::oid::kInt4, 1)}));
  const ExpressionPtr subscript = DeferCall(subscripts, &clause.scope->set_calls);
  ASSIGN_OR_RETURN(const ExpressionPtr pair,
                   BindSystemExpression("pg_catalog.format('(%s,%s)', $1[$2], $2 + 1)",
                                        {arguments[0], subscript}));
  return ChangeType(*pair, types::oid::kRecord);
}

Result<ExpressionPtr> Binder::BindPairField(const Expression& pair, const NodeList& indirection) {
  const std::string& name = indirection[0].string().sval();
  if (indirection.size() > 1 || (name != "x" && name != "n")) {
    return MakeUnsupportedError("selecting this field of a composite value");
  }
  return BindSystemExpression(name == "x" ? "split_part(btrim($1, '()'), ',', 1)::int2"
                                          : "split_part(btrim($1, '()'), ',', 2)::int4",
                              {ChangeType(pair, types::oid::kText)});
}

}  // namespace kintsugi::sql
