#include "types/registry/descriptor.h"

#include <charconv>

#include "types/registry/registry.h"

namespace kintsugi::types {
namespace {

[[noreturn]] void FailInvalidDescriptor() {
  ThrowFailure(sqlstate::kInternalError, "invalid function descriptor in a compiled statement");
}

uint32_t TakeNumber(std::string_view* text) {
  uint32_t number = 0;
  text->remove_prefix(std::from_chars(text->begin(), text->end(), number).ptr - text->begin());
  return number;
}

Oid CheckType(Oid type) {
  if (FindType(type) == nullptr) FailInvalidDescriptor();
  return type;
}

}  // namespace

Descriptor Descriptor::Parse(ValueView value, FunctionKind kind) {
  Descriptor descriptor;
  std::string_view text = value.bytes();
  descriptor.function =
      Registry::Get().FindById(text.empty() ? value.integer() : TakeNumber(&text));
  if (descriptor.function == nullptr || descriptor.function->kind != kind) FailInvalidDescriptor();
  while (text.size() >= 2) {
    const char item = text[1];
    text.remove_prefix(2);
    const uint32_t number = TakeNumber(&text);
    if (item == 't') {
      descriptor.types.push_back(CheckType(number));
    } else if (item == 'k') {
      descriptor.keys.push_back({CheckType(number / 4), (number & 2) != 0, (number & 1) != 0});
    } else if (item == 'd') {
      descriptor.is_distinct = true;
    } else {
      FailInvalidDescriptor();
    }
  }
  return descriptor;
}

std::string Descriptor::Render() const {
  std::string items;
  for (Oid type : types) items += fmt::format(" t{}", type);
  if (is_distinct) items += " d";
  for (const Key& key : keys) {
    items += fmt::format(
        " k{}", 4 * key.type + (key.is_descending ? 2 : 0) + (key.are_nulls_first ? 1 : 0));
  }
  const uint32_t id = function->implementation->id;
  return items.empty() ? std::to_string(id) : fmt::format("'{}{}'", id, items);
}

void Descriptor::CheckArgumentCount(size_t argument_count) const {
  const size_t parameter_count = function->parameter_types.size();
  const bool needs_types = function->implementation->needs_argument_types || is_distinct;
  if ((function->is_variadic ? argument_count < parameter_count
                             : argument_count != parameter_count) ||
      (needs_types && types.size() != argument_count)) {
    FailInvalidDescriptor();
  }
}

}  // namespace kintsugi::types
