#pragma once

#include <google/protobuf/message.h>

#include <vector>

namespace kintsugi::sql::ddl {

// Calls `visit` with each outermost message of the type `Syntax` in `*message`.
template <typename Syntax, typename Visitor>
void VisitSyntax(google::protobuf::Message* message, const Visitor& visit) {
  if (auto* match = google::protobuf::DynamicCastToGenerated<Syntax>(message)) return visit(*match);
  const google::protobuf::Reflection* reflection = message->GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection->ListFields(*message, &fields);
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      VisitSyntax<Syntax>(reflection->MutableMessage(message, field), visit);
      continue;
    }
    for (int i = 0; i < reflection->FieldSize(*message, field); ++i) {
      VisitSyntax<Syntax>(reflection->MutableRepeatedMessage(message, field, i), visit);
    }
  }
}

}  // namespace kintsugi::sql::ddl
