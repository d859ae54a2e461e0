// Parses arbitrary bytes as a value of each type, in text and binary. A value that is accepted must
// survive output and input in binary unchanged, and print without a crash.

#include <vector>

#include "fuzz/fuzz_input.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::fuzz {
namespace {

void ParseAs(const types::TypeInfo& type, bool is_binary, std::string_view input,
             const types::EvaluationContext& context) {
  const Result<types::Value> value = is_binary ? types::ParseBinary(type.oid, input, context)
                                               : types::ParseText(type.oid, input, context);
  if (!value.ok()) return;
  static_cast<void>(
      types::ParseText(type.oid, types::FormatText(type.oid, *value, context), context));
  std::string binary;
  types::AppendBinary(type.oid, *value, {}, &binary);
  const Result<types::Value> copy = types::ParseBinary(type.oid, binary, context);
  KINTSUGI_CHECK(copy.ok());
  if (types::IsComparable(type.oid)) {
    KINTSUGI_CHECK(types::CompareValues(type.oid, *value, *copy) == 0);
  }
}

}  // namespace
}  // namespace kintsugi::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace types = kintsugi::types;
  constexpr std::string_view kTimeZones[] = {"UTC", "America/New_York", "Asia/Kathmandu"};
  kintsugi::fuzz::FuzzInput input(data, size);
  const types::TypeInfo& type = input.TakeElement(types::GetAllTypes());
  const uint8_t mode = input.TakeByte();
  const std::string_view bytes = input.TakeRest();
  if (type.category == types::Category::kPseudo) {
    static_cast<void>(types::FindTimeZone(bytes));
    static_cast<void>(types::DecodeValues(bytes));
    return 0;
  }
  types::EvaluationContext context;
  context.time_zone = *types::FindTimeZone(kTimeZones[mode / 2 % std::size(kTimeZones)]);
  kintsugi::fuzz::ParseAs(type, mode % 2 == 1, bytes, context);
  return 0;
}
