#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/io.h"
#include "types/values/array_io.h"

namespace kintsugi::types {
namespace {

using namespace oid;

Value EncodeArray(const ArrayView& array) {
  Value value = MakeArray(array.element_type, array.elements, array.lower_bound);
  CheckValueSize(value.bytes().size());
  return value;
}

// NULL counts as an empty array.
ArrayView DecodeArgumentArray(const Call& call, size_t index) {
  if (call[index].is_null()) return {GetElementType(call.types[index]), 1, {}};
  return DecodeArray(call[index]);
}

int64_t GetUpperBound(const ArrayView& array) {
  return array.lower_bound + std::ssize(array.elements) - 1;
}

void CheckComparable(const ArrayView& array) {
  if (IsComparable(array.element_type)) return;
  Fail(sqlstate::kUndefinedFunction, "could not identify an equality operator for type {}",
       FormatType(array.element_type));
}

// Two NULLs are not distinct.
bool IsNotDistinct(Oid type, ValueView left, ValueView right) {
  if (left.is_null() || right.is_null()) return left.is_null() == right.is_null();
  return CompareValues(type, left, right) == 0;
}

// Whether `needles` has an element that is (`is_found`) or is not in `haystack`. NULL is never in.
bool HasElement(const ArrayView& needles, const ArrayView& haystack, bool is_found) {
  CheckComparable(needles);
  const auto is_less = [&](ValueView left, ValueView right) {
    return CompareValues(needles.element_type, left, right) < 0;
  };
  std::vector<ValueView> sorted = haystack.elements;
  std::erase(sorted, ValueView());
  std::sort(sorted.begin(), sorted.end(), is_less);
  return std::any_of(needles.elements.begin(), needles.elements.end(), [&](ValueView needle) {
    return is_found ==
           (!needle.is_null() && std::binary_search(sorted.begin(), sorted.end(), needle, is_less));
  });
}

Value ConstructArray(const Call& call) {
  if (GetElementType(call.types[0]) != kInvalid) FailMultidimensionalArray();
  return MakeArray(call.types[0], call.arguments);
}

ValueView GetElement(const ArrayView& array, int64_t subscript) {
  const bool is_inside = subscript >= array.lower_bound && subscript <= GetUpperBound(array);
  return is_inside ? array.elements[subscript - array.lower_bound] : ValueView();
}

Value GetSlice(const ArrayView& array, int64_t first, int64_t last) {
  first = std::max<int64_t>(first, array.lower_bound);
  last = std::min(last, GetUpperBound(array));
  std::span<const ValueView> elements;
  if (first <= last)
    elements = {&array.elements[first - array.lower_bound], size_t(last - first + 1)};
  return MakeArray(array.element_type, elements);
}

Value AppendElement(const Call& call) {
  ArrayView array = DecodeArgumentArray(call, 0);
  array.elements.push_back(call[1]);
  return EncodeArray(array);
}

Value PrependElement(const Call& call) {
  ArrayView array = DecodeArgumentArray(call, 1);
  array.elements.insert(array.elements.begin(), call[0]);
  return EncodeArray(array);
}

Value ConcatenateArrays(const Call& call) {
  if (call[1].is_null()) return Value(call[0]);
  ArrayView array = DecodeArgumentArray(call, 0);
  if (array.elements.empty()) return Value(call[1]);
  for (ValueView element : DecodeArray(call[1]).elements) array.elements.push_back(element);
  return EncodeArray(array);
}

std::vector<ValueView> FindSubscripts(const Call& call) {
  const ArrayView array = DecodeArray(call[0]);
  if (!array.elements.empty()) CheckComparable(array);
  std::vector<ValueView> subscripts;
  for (int64_t i = 0; i < std::ssize(array.elements); ++i) {
    if (IsNotDistinct(array.element_type, array.elements[i], call[1])) {
      subscripts.push_back(ValueView::Integer(array.lower_bound + i));
    }
  }
  return subscripts;
}

ValueView FindFirstSubscript(const Call& call) {
  const std::vector<ValueView> subscripts = FindSubscripts(call);
  if (subscripts.empty() && (call[1].is_null() || DecodeArray(call[0]).elements.empty())) return {};
  if (call.size() == 3 && call[2].is_null()) {
    ThrowFailure(sqlstate::kNullValueNotAllowed, "initial position must not be null");
  }
  for (ValueView subscript : subscripts) {
    if (call.size() == 2 || subscript.integer() >= call[2].integer()) return subscript;
  }
  return {};
}

// Replaces matching elements with the third argument, or removes them if there is none.
Value ReplaceElements(const Call& call) {
  if (call[0].is_null()) return {};
  ArrayView array = DecodeArray(call[0]);
  if (!array.elements.empty()) CheckComparable(array);
  const auto matches = [&](ValueView element) {
    return IsNotDistinct(array.element_type, element, call[1]);
  };
  if (call.size() == 2) {
    std::erase_if(array.elements, matches);
  } else {
    std::replace_if(array.elements.begin(), array.elements.end(), matches, call[2]);
  }
  return EncodeArray(array);
}

Value JoinElements(const Call& call) {
  if (call[0].is_null() || call[1].is_null()) return {};
  const ArrayView array = DecodeArray(call[0]);
  std::string joined;
  bool is_first = true;
  for (ValueView element : array.elements) {
    if (element.is_null() && (call.size() == 2 || call[2].is_null())) continue;
    if (!std::exchange(is_first, false)) joined += call[1].bytes();
    if (element.is_null()) {
      joined += call[2].bytes();
    } else {
      AppendText(array.element_type, element, *call.context, &joined);
    }
    CheckValueSize(joined.size());
  }
  return Value::Text(std::move(joined));
}

Value TrimArray(const ArrayView& array, int64_t count) {
  if (count < 0 || count > std::ssize(array.elements)) {
    Fail(sqlstate::kArraySubscriptError, "number of elements to trim must be between 0 and {}",
         array.elements.size());
  }
  return GetSlice(array, array.lower_bound, GetUpperBound(array) - count);
}

RowGenerator GenerateElements(const Call& call) {
  const ArrayView array = DecodeArray(call[0]);
  return GenerateRows({array.elements.begin(), array.elements.end()});
}

// Splits each element at its first "=".
RowGenerator GenerateOptions(const Call& call) {
  std::vector<Value> values;
  const ArrayView array = DecodeArray(call[0]);
  for (const ValueView element : array.elements) {
    if (element.is_null())
      Fail(sqlstate::kNullValueNotAllowed, "null array element not allowed in this context");
    const std::string_view text = element.bytes();
    const size_t separator = text.find('=');
    values.emplace_back(ValueView::Text(text.substr(0, separator)));
    values.emplace_back(separator == std::string_view::npos
                            ? ValueView::Null()
                            : ValueView::Text(text.substr(separator + 1)));
  }
  return GenerateRows(std::move(values), 2);
}

RowGenerator GenerateSubscripts(const Call& call) {
  const ArrayView array = DecodeArray(call[0]);
  std::vector<Value> subscripts;
  for (int64_t i = array.lower_bound; call[1].integer() == 1 && i <= GetUpperBound(array); ++i) {
    subscripts.push_back(Value::Integer(i));
  }
  if (call.size() == 3 && call[2].integer() != 0)
    std::reverse(subscripts.begin(), subscripts.end());
  return GenerateRows(std::move(subscripts));
}

// An empty array has no dimensions, so all these give NULL for it.
void AddDimensionFunctions(Registry& registry) {
  const auto add = [&](std::string_view name, Registry::Parameters parameters, Oid result_type,
                       Value (*describe)(const ArrayView&)) {
    registry.Add(name, parameters, result_type, [describe](const Call& call) {
      const ArrayView array = DecodeArray(call[0]);
      const bool is_absent = array.elements.empty() || (call.size() == 2 && call[1].integer() != 1);
      return is_absent ? Value() : describe(array);
    });
  };
  add("array_length", {kAnyArray, kInt4}, kInt4,
      [](const ArrayView& array) { return EncodeResult(array.elements.size()); });
  add("array_lower", {kAnyArray, kInt4}, kInt4,
      [](const ArrayView& array) { return EncodeResult(array.lower_bound); });
  add("array_upper", {kAnyArray, kInt4}, kInt4,
      [](const ArrayView& array) { return EncodeResult(GetUpperBound(array)); });
  add("array_ndims", {kAnyArray}, kInt4, [](const ArrayView&) { return Value::Integer(1); });
  add("array_dims", {kAnyArray}, kText, [](const ArrayView& array) {
    return Value::Text(fmt::format("[{}:{}]", array.lower_bound, GetUpperBound(array)));
  });
}

}  // namespace

void RegisterArrayFunctions(Registry& registry) {
  constexpr Oid kArray = kAnyCompatibleArray;
  constexpr Oid kElement = kAnyCompatible;
  const auto add_non_strict = [&](std::string_view name, Registry::Parameters parameters,
                                  Oid result_type, auto function) -> Entry& {
    return registry.Add(name, parameters, result_type, function).SetNonStrict();
  };
  add_non_strict("array", {kElement}, kArray, ConstructArray).SetVariadic();
  add_non_strict("||", {kArray, kElement}, kArray, AppendElement);
  add_non_strict("||", {kElement, kArray}, kArray, PrependElement);
  add_non_strict("||", {kArray, kArray}, kArray, ConcatenateArrays);
  add_non_strict("array_append", {kArray, kElement}, kArray, AppendElement);
  add_non_strict("array_prepend", {kElement, kArray}, kArray, PrependElement);
  add_non_strict("array_cat", {kArray, kArray}, kArray, ConcatenateArrays);
  add_non_strict("array_position", {kArray, kElement}, kInt4, FindFirstSubscript);
  add_non_strict("array_position", {kArray, kElement, kInt4}, kInt4, FindFirstSubscript);
  add_non_strict("array_positions", {kArray, kElement}, kInt4Array, [](const Call& call) {
    return call[0].is_null() ? Value() : MakeArray(kInt4, FindSubscripts(call));
  });
  add_non_strict("array_remove", {kArray, kElement}, kArray, ReplaceElements);
  add_non_strict("array_replace", {kArray, kElement, kElement}, kArray, ReplaceElements);
  add_non_strict("array_to_string", {kAnyArray, kText, kText}, kText, JoinElements).SetStable();
  registry.Add("array_to_string", {kAnyArray, kText}, kText, JoinElements).SetStable();
  registry.Add("array_subscript", {kAnyArray, kInt4}, kAnyElement, GetElement);
  registry.Add("array_slice", {kAnyArray, kInt4, kInt4}, kAnyArray, GetSlice);
  registry.Add("trim_array", {kAnyArray, kInt4}, kAnyArray, TrimArray);
  registry.Add("cardinality", {kAnyArray}, kInt4,
               [](const ArrayView& array) { return array.elements.size(); });
  registry.Add("@>", {kAnyArray, kAnyArray}, kBool,
               [](const ArrayView& a, const ArrayView& b) { return !HasElement(b, a, false); });
  registry.Add("<@", {kAnyArray, kAnyArray}, kBool,
               [](const ArrayView& a, const ArrayView& b) { return !HasElement(a, b, false); });
  registry.Add("&&", {kAnyArray, kAnyArray}, kBool,
               [](const ArrayView& a, const ArrayView& b) { return HasElement(a, b, true); });
  AddDimensionFunctions(registry);
  registry.Declare("unnest", {kTsvector}, kRecord, FunctionKind::kSetReturning);
  registry.AddSetFunction("pg_options_to_table", {kTextArray}, kRecord, GenerateOptions)
      .SetOutputColumns({{"option_name", kText}, {"option_value", kText}});
  registry.AddSetFunction("unnest", {kAnyArray}, kAnyElement, GenerateElements);
  registry.AddSetFunction("generate_subscripts", {kAnyArray, kInt4}, kInt4, GenerateSubscripts);
  registry.AddSetFunction("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4,
                          GenerateSubscripts);
}

}  // namespace kintsugi::types
