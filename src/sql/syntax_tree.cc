#include "sql/syntax_tree.h"

#include <algorithm>
#include <memory>

namespace kintsugi::sql {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

// WITHOUT TIME ZONE is the longest suffix that leaves a syntax tree as it is.
constexpr size_t kMaxRedundantTokenCount = 3;

void ClearLocations(Message* message) {
  const Reflection& reflection = *message->GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(*message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->name() == "location") reflection.ClearField(message, field);
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) ClearLocations(reflection.MutableMessage(message, field));
    for (int i = 0; field->is_repeated() && i < reflection.FieldSize(*message, field); ++i) {
      ClearLocations(reflection.MutableRepeatedMessage(message, field, i));
    }
  }
}

}  // namespace

int GetLocation(const pg_query::Node& node) {
  const auto* field = pg_query::Node::descriptor()->FindFieldByNumber(node.node_case());
  if (field == nullptr) return -1;
  const Message& message = pg_query::Node::GetReflection()->GetMessage(node, field);
  const auto* location = message.GetDescriptor()->FindFieldByName("location");
  return location == nullptr ? -1 : message.GetReflection()->GetInt32(message, location);
}

std::string SerializeSyntax(const Message& message) {
  const std::unique_ptr<Message> copy(message.New());
  copy->CopyFrom(message);
  ClearLocations(copy.get());
  return copy->GetTypeName() + copy->SerializeAsString();
}

void VisitNodes(const Message& message, const std::function<bool(const pg_query::Node&)>& visit) {
  const Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    const int count = field->is_repeated() ? reflection.FieldSize(message, field) : 1;
    for (int i = 0; i < count; ++i) {
      const Message& child = field->is_repeated() ? reflection.GetRepeatedMessage(message, field, i)
                                                  : reflection.GetMessage(message, field);
      const auto* node = google::protobuf::DynamicCastToGenerated<pg_query::Node>(&child);
      if (node == nullptr || visit(*node)) VisitNodes(child, visit);
    }
  }
}

size_t SourceText::FindTokenIndex(int location) const {
  return std::ranges::lower_bound(tokens_, static_cast<size_t>(location), {}, &Token::offset) -
         tokens_.begin();
}

size_t SourceText::FindParenthesis(int location) const {
  size_t index = FindTokenIndex(location);
  while (!tokens_.at(index).IsSymbol('(')) ++index;
  return tokens_[index].offset;
}

std::string_view SourceText::MatchTokens(size_t first, size_t last,
                                         const std::string& syntax) const {
  std::string_view match;
  size_t end = tokens_.size();
  int depth = 0;
  for (size_t i = first; i < end && depth >= 0; ++i) {
    const Token& token = tokens_[i];
    depth += (token.IsSymbol('(') ? 1 : 0) - (token.IsSymbol(')') ? 1 : 0);
    if (i < last || depth != 0) continue;
    const size_t offset = tokens_[first].offset;
    const std::string_view text = query_.substr(offset, token.offset + token.text.size() - offset);
    const auto node = ParseExpression(fmt::format("({})", text));
    if (!node.ok() || SerializeSyntax(**node) != syntax) continue;
    match = text;
    end = std::min(tokens_.size(), i + 1 + kMaxRedundantTokenCount);
  }
  return match;
}

Result<std::string_view> SourceText::FindExpression(const pg_query::Node& node,
                                                    int start_location) const {
  int first_location = start_location >= 0 ? start_location : static_cast<int>(query_.size());
  int last_location = 0;
  const auto add_location = [&](int location) {
    // A constant that the grammar has made up has no location, or 0.
    if (location <= 0) return;
    first_location = std::min(first_location, location);
    last_location = std::max(last_location, location);
  };
  const auto add_node = [&](const pg_query::Node& part) {
    add_location(GetLocation(part));
    add_location(part.type_cast().type_name().location());
    return true;
  };
  add_node(node);
  VisitNodes(node, add_node);
  const std::string syntax = SerializeSyntax(node);
  for (size_t first = FindTokenIndex(first_location);; --first) {
    const std::string_view text = MatchTokens(first, FindTokenIndex(last_location), syntax);
    if (!text.empty()) return text;
    if (first == 0 || !tokens_[first - 1].IsSymbol('(')) break;
  }
  return MakeError(sqlstate::kInternalError, "no text matches the expression at offset {}",
                   first_location);
}

}  // namespace kintsugi::sql
