// Finds and evaluates casts: the table in builtins/casts.cc, arrays, text conversions and typmods.

#include "types/io.h"
#include "types/registry/registry.h"
#include "types/values/bit_string.h"
#include "types/values/calendar.h"
#include "types/values/numeric_text.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

bool IsString(Oid type) { return GetTypeInfo(type).category == Category::kString; }

// Whether a cast to `target` converts element by element.
bool IsElementwise(Oid source, Oid target) {
  return GetElementType(source) != oid::kInvalid && GetTypeInfo(target).name.starts_with('_');
}

Volatility GetTextConversionVolatility(Oid type) {
  const Category category = GetTypeInfo(type).category;
  return category == Category::kArray || category == Category::kTimespan ||
                 category == Category::kEnum || IsInputContextDependent(type)
             ? Volatility::kStable
             : Volatility::kImmutable;
}

Value ApplyTypmod(Value value, Type type, bool is_explicit) {
  if (type.typmod < 0 || value.is_null()) return value;
  std::string scratch;
  switch (type.oid) {
    case oid::kNumeric:
      ParseNumeric(value.bytes(), type.typmod, &scratch);
      return Value::Text(std::move(scratch));
    case oid::kBpchar:
    case oid::kVarchar:
      if (type.typmod < 4) return value;
      return EncodeResult(FitToLength(value.bytes(), type.typmod - 4, type.oid == oid::kBpchar,
                                      is_explicit, &scratch));
    case oid::kBit:
    case oid::kVarbit:
      return Value::Text(FitBitString(std::string(value.bytes()), type, is_explicit));
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return Value::Integer(RoundMicroseconds(value.integer(), type.typmod));
    case oid::kInterval:
      return EncodeResult(ApplyIntervalTypmod(Interval::Decode(value.bytes()), type.typmod));
    default:
      return value;
  }
}

Value ConvertElements(ValueView value, Oid source, Type target, bool is_explicit,
                      const EvaluationContext& context) {
  const ArrayView array = DecodeArray(value, source);
  const Type element_type(GetElementType(target.oid), target.typmod);
  std::vector<Value> elements;
  size_t size_bytes = 0;
  for (ValueView element : array.elements) {
    elements.push_back(
        ConvertValue(element, array.element_type, element_type, is_explicit, context));
    CheckValueSize(size_bytes += elements.back().bytes().size());
  }
  return MakeArray(element_type.oid, elements, array.lower_bound);
}

Value ConvertType(ValueView value, Oid source, Type target, const EvaluationContext& context) {
  if (source == target.oid) return Value(value);
  if (const CastEntry* entry = Registry::Get().FindCast(source, target.oid)) {
    if (!entry->convert) return Value(value);
    const ValueView arguments[] = {value, ValueView::Integer(target.typmod)};
    // Conversions only read the context.
    return entry->convert({arguments, {}, const_cast<EvaluationContext*>(&context)});
  }
  // The fields of an interval literal's type decide how it is read: INTERVAL '1' DAY.
  const bool is_interval_literal = source == oid::kUnknown && target.oid == oid::kInterval;
  return GetOrThrow(ParseText(is_interval_literal ? target : Type(target.oid),
                              FormatText(source, value, context), context));
}

}  // namespace

std::optional<Cast> FindCast(Oid source, Oid target) {
  if (source == target) return Cast{CoercionContext::kImplicit, Volatility::kImmutable, true};
  if (source == oid::kUnknown) {
    return Cast{CoercionContext::kImplicit,
                IsInputContextDependent(target) ? Volatility::kStable : Volatility::kImmutable,
                IsString(target) && target != oid::kName};
  }
  if (const CastEntry* entry = Registry::Get().FindCast(source, target)) return entry->cast;
  if (IsElementwise(source, target)) {
    std::optional<Cast> cast = FindCast(GetElementType(source), GetElementType(target));
    if (cast) cast->is_identity = GetElementType(source) == GetElementType(target);
    return cast;
  }
  if (IsString(target)) {
    return Cast{CoercionContext::kAssignment, GetTextConversionVolatility(source), false};
  }
  if (IsString(source)) {
    return Cast{CoercionContext::kExplicit, GetTextConversionVolatility(target), false};
  }
  return std::nullopt;
}

bool CanCoerce(Oid source, Oid target, CoercionContext context) {
  const std::optional<Cast> cast = FindCast(source, target);
  return cast && cast->context <= context;
}

bool PrintsFloat(Oid source, Oid target) {
  if (IsElementwise(source, target)) {
    return PrintsFloat(GetElementType(source), GetElementType(target));
  }
  return (source == oid::kFloat4 || source == oid::kFloat8) && IsString(target);
}

Value ConvertValue(ValueView value, Oid source, Type target, bool is_explicit,
                   const EvaluationContext& context) {
  if (value.is_null()) return {};
  if (IsElementwise(source, target.oid))
    return ConvertElements(value, source, target, is_explicit, context);
  Value converted = ConvertType(value, source, target, context);
  if (target.typmod >= 0 && GetElementType(target.oid) != oid::kInvalid) {
    return ConvertElements(converted, target.oid, target, is_explicit, context);
  }
  return ApplyTypmod(std::move(converted), target, is_explicit);
}

Result<Value> EvaluateCast(ValueView value, Type source, Type target, CoercionContext coercion,
                           const EvaluationContext& context) {
  return CatchFailure([&] {
    return ConvertValue(value, source.oid, target, coercion == CoercionContext::kExplicit, context);
  });
}

}  // namespace kintsugi::types
