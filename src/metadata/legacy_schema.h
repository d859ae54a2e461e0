#pragma once

#include <string>

#include "rpc/schema_steps.h"

namespace kintsugi::metadata {

// Version 0.3 stored a schema change as SQL text alone. Appends a step for each of its
// `statements`.
void ConvertLegacyStatements(const google::protobuf::RepeatedPtrField<std::string>& statements,
                             rpc::SchemaSteps& steps);

}  // namespace kintsugi::metadata
