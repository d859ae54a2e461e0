#include "types/array.h"

#include "types/row.h"
#include "types/user_types.h"

namespace kintsugi::types {
namespace {

template <typename Element>
Value EncodeArray(Oid element_type, std::span<const Element> elements, int32_t lower_bound) {
  std::string bytes;
  AppendValue(ValueView::Integer(IsEnum(element_type) ? oid::kEnumValue : element_type), &bytes);
  AppendValue(ValueView::Integer(elements.empty() ? 1 : lower_bound), &bytes);
  AppendRow(elements, &bytes);
  return Value::Text(std::move(bytes));
}

}  // namespace

Value MakeArray(Oid element_type, std::span<const ValueView> elements, int32_t lower_bound) {
  return EncodeArray(element_type, elements, lower_bound);
}

Value MakeArray(Oid element_type, std::span<const Value> elements, int32_t lower_bound) {
  return EncodeArray(element_type, elements, lower_bound);
}

ArrayView DecodeArray(ValueView array, Oid array_type) {
  ArrayView view = DecodeArray(array);
  if (IsEnumArray(array_type)) view.element_type = GetElementType(array_type);
  return view;
}

ArrayView DecodeArray(ValueView array) {
  ArrayView view;
  RowReader reader(array.bytes());
  ValueView header[2];
  if (!reader.ReadRow(header) || FindType(header[0].integer()) == nullptr) return view;
  view.element_type = static_cast<Oid>(header[0].integer());
  view.lower_bound = static_cast<int32_t>(header[1].integer());
  for (ValueView element; reader.ReadValue(&element);) view.elements.push_back(element);
  return view;
}

}  // namespace kintsugi::types
