#pragma once

#include <string>
#include <string_view>

#include "types/context.h"
#include "types/type.h"

// Input, output and comparison of arrays. The parsers throw PostgreSQL's errors, and 0A000 for more
// than one dimension.
namespace kintsugi::types {

Value ParseArray(Type type, std::string_view input, const EvaluationContext& context);
Value TakeBinaryArray(Type type, std::string_view* input, const EvaluationContext& context);
void AppendArray(Oid type, ValueView array, const EvaluationContext& context, std::string* output);
void AppendBinaryArray(Oid type, ValueView array, const EvaluationContext& context,
                       std::string* output);

int CompareArrays(std::string_view left, std::string_view right);

[[noreturn]] void FailMultidimensionalArray();

}  // namespace kintsugi::types
