#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "rpc/schema.pb.h"

namespace kintsugi::rpc {

using SchemaSteps = google::protobuf::RepeatedPtrField<SchemaStep>;

inline SchemaStep& AddSchemaStep(SchemaSteps& steps, SchemaStep::Kind kind, std::string name,
                                 std::string sql = "") {
  SchemaStep& step = *steps.Add();
  step.set_kind(kind);
  step.set_name(std::move(name));
  step.set_sql(std::move(sql));
  return step;
}

// Returns the table of the index or trigger that `step` creates.
inline std::string_view GetOwningTableName(const SchemaStep& step) {
  constexpr std::string_view kKeyword = " ON ";
  const size_t keyword_index = step.sql().find(kKeyword);
  if (keyword_index == std::string::npos) return "";
  const std::string_view rest =
      std::string_view(step.sql()).substr(keyword_index + kKeyword.size());
  return rest.substr(0, rest.find_first_of(" ("));
}

inline void AddTriggerDrop(SchemaSteps& steps, const std::string& name) {
  AddSchemaStep(steps, SchemaStep::DROP_TRIGGER, name, "DROP TRIGGER IF EXISTS " + name);
}

}  // namespace kintsugi::rpc
