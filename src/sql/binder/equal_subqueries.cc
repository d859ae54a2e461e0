#include <memory>
#include <utility>

#include "sql/binder/binder.h"

// A subquery that one query repeats, for example in its select list and in GROUP BY, or through a
// named window, is bound each time. Its syntax tells StatementContext::AreEqual that these match.
namespace kintsugi::sql {
namespace {

void ClearLocations(google::protobuf::Message* message) {
  const google::protobuf::Reflection& reflection = *message->GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(*message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->name() == "location") reflection.ClearField(message, field);
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) ClearLocations(reflection.MutableMessage(message, field));
    for (int i = 0; field->is_repeated() && i < reflection.FieldSize(*message, field); ++i) {
      ClearLocations(reflection.MutableRepeatedMessage(message, field, i));
    }
  }
}

std::string SerializeSyntax(const google::protobuf::Message& node) {
  const std::unique_ptr<google::protobuf::Message> copy(node.New());
  copy->CopyFrom(node);
  ClearLocations(copy.get());
  return copy->GetTypeName() + copy->SerializeAsString();
}

}  // namespace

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

}  // namespace kintsugi::sql
