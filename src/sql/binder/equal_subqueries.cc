#include <algorithm>
#include <utility>

#include "sql/binder/binder.h"
#include "sql/syntax_tree.h"

// A subquery that one query repeats, for example in its select list and in GROUP BY, or through a
// named window, is bound each time. Its syntax tells StatementContext::AreEqual that these match.
namespace kintsugi::sql {

Result<ExpressionPtr> Binder::BindComparableSubquery(
    const google::protobuf::Message& node, const Clause& clause,
    const std::function<Result<ExpressionPtr>()>& bind) {
  std::set<size_t> other_literals = std::exchange(bound_literals_, {});
  Result<ExpressionPtr> value = bind();
  if (value.ok() && ContainsSubquery(**value)) {
    const auto first = clause.scope->subqueries.try_emplace(SerializeSyntax(node), *value).first;
    context_->AddSubquery(*value,
                          {first->second, {bound_literals_.begin(), bound_literals_.end()}});
  }
  bound_literals_.swap(other_literals);
  bound_literals_.merge(other_literals);
  return value;
}

void Binder::RecordInlinedSubquery(const catalog::Function& function,
                                   const ExpressionList& arguments, const ExpressionPtr& value) {
  const auto are_equal = [&](const ExpressionPtr& left, const ExpressionPtr& right) {
    return context_->AreEqual(*left, *right);
  };
  auto first = std::ranges::find_if(inlined_subqueries_, [&](const InlinedCall& call) {
    return call.function == &function && std::ranges::equal(call.arguments, arguments, are_equal);
  });
  if (first == inlined_subqueries_.end())
    first = inlined_subqueries_.insert(first, {&function, arguments, value});
  context_->AddSubquery(value, {.first = first->value});
}

}  // namespace kintsugi::sql
