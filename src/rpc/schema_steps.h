#pragma once

#include <string>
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

inline void AddTriggerDrop(SchemaSteps& steps, const std::string& name) {
  AddSchemaStep(steps, SchemaStep::DROP_TRIGGER, name, "DROP TRIGGER IF EXISTS " + name);
}

}  // namespace kintsugi::rpc
