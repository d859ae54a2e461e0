#pragma once

#include <string>
#include <string_view>

#include "types/type.h"

// bit and varbit, which are stored as their digits. These throw PostgreSQL's errors.
namespace kintsugi::types {

// Takes binary digits after an optional "b", or hexadecimal digits after "x".
std::string ParseBitString(std::string_view input);
// Applies `type.typmod`. Only an explicit cast pads or truncates.
std::string FitBitString(std::string digits, Type type, bool is_explicit);

std::string TakeBinaryBitString(std::string_view* input);
void AppendBinaryBitString(std::string_view digits, std::string* output);

}  // namespace kintsugi::types
