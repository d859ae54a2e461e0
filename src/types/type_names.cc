// Type names and modifiers: their resolution and their display.

#include <algorithm>
#include <vector>

#include "types/postgres_names.h"
#include "types/type.h"
#include "types/user_types.h"
#include "types/values/interval.h"
#include "types/values/numeric_text.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr int32_t kMaxStringLength = 10'485'760;
constexpr int32_t kMaxTimePrecision = 6;
constexpr int32_t kMaxNumericPrecision = 1000;
// String and numeric typmods include the size of PostgreSQL's value header.
constexpr int32_t kHeaderSize = 4;

template <typename... Arguments>
Status MakeModifierError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sqlstate::kInvalidParameterValue, format, std::forward<Arguments>(arguments)...);
}

Result<int32_t> EncodeStringLength(std::string_view name, std::span<const int32_t> modifiers) {
  if (modifiers.size() != 1) return MakeModifierError("invalid type modifier");
  if (modifiers[0] < 1) return MakeModifierError("length for type {} must be at least 1", name);
  if (modifiers[0] > kMaxStringLength) {
    return MakeModifierError("length for type {} cannot exceed {}", name, kMaxStringLength);
  }
  return modifiers[0] + kHeaderSize;
}

Result<int32_t> EncodeNumericModifiers(std::span<const int32_t> modifiers) {
  if (modifiers.size() > 2) return MakeModifierError("invalid NUMERIC type modifier");
  const NumericTypmod typmod{modifiers[0], modifiers.size() == 2 ? modifiers[1] : 0};
  if (typmod.precision < 1 || typmod.precision > kMaxNumericPrecision) {
    return MakeModifierError("NUMERIC precision {} must be between 1 and {}", typmod.precision,
                             kMaxNumericPrecision);
  }
  if (typmod.scale < -kMaxNumericPrecision || typmod.scale > kMaxNumericPrecision) {
    return MakeModifierError("NUMERIC scale {0} must be between -{1} and {1}", typmod.scale,
                             kMaxNumericPrecision);
  }
  return EncodeNumericTypmod(typmod);
}

Result<int32_t> EncodeTimePrecision(std::span<const int32_t> modifiers) {
  if (modifiers.size() != 1) return MakeModifierError("invalid type modifier");
  if (modifiers[0] < 0) return MakeModifierError("precision {} must not be negative", modifiers[0]);
  return std::min(modifiers[0], kMaxTimePrecision);
}

Result<int32_t> EncodeIntervalModifiers(std::span<const int32_t> modifiers) {
  const int32_t fields = modifiers[0];
  if (fields <= 0 || fields > interval_field::kAll) {
    return MakeModifierError("invalid INTERVAL type modifier");
  }
  if (modifiers.size() == 1) {
    return fields == interval_field::kAll ? -1 : fields << 16 | kFullIntervalPrecision;
  }
  ASSIGN_OR_RETURN(const int32_t precision, EncodeTimePrecision(modifiers.subspan(1)));
  return fields << 16 | precision;
}

Result<int32_t> EncodeTypmod(const TypeInfo& type, std::span<const int32_t> modifiers) {
  if (modifiers.empty()) return -1;
  switch (type.category == Category::kArray ? type.element_type : type.oid) {
    case oid::kBpchar:
      return EncodeStringLength("char", modifiers);
    case oid::kVarchar:
      return EncodeStringLength("varchar", modifiers);
    case oid::kBit:
    case oid::kVarbit: {
      ASSIGN_OR_RETURN(const int32_t typmod, EncodeStringLength(type.name, modifiers));
      return typmod - kHeaderSize;
    }
    case oid::kNumeric:
      return EncodeNumericModifiers(modifiers);
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return EncodeTimePrecision(modifiers);
    case oid::kInterval:
      return EncodeIntervalModifiers(modifiers);
    default:
      return MakeError(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                       type.name);
  }
}

std::string FormatIntervalType(int32_t typmod) {
  using namespace interval_field;
  constexpr std::pair<int, std::string_view> kFields[] = {{kYear, "year"},     {kMonth, "month"},
                                                          {kDay, "day"},       {kHour, "hour"},
                                                          {kMinute, "minute"}, {kSecond, "second"}};
  std::vector<std::string_view> names;
  for (const auto& [bit, name] : kFields) {
    if (GetIntervalFields(typmod) != kAll && (GetIntervalFields(typmod) & bit) != 0) {
      names.push_back(name);
    }
  }
  std::string text = "interval";
  if (!names.empty()) text += fmt::format(" {}", names.front());
  if (names.size() > 1) text += fmt::format(" to {}", names.back());
  if ((typmod & 0xFFFF) != kFullIntervalPrecision) text += fmt::format("({})", typmod & 0xFFFF);
  return text;
}

}  // namespace

Result<Type> ResolveTypeName(std::string_view name, std::span<const int32_t> modifiers,
                             bool is_array) {
  const TypeInfo* type = FindTypeByName(name);
  if (type == nullptr && !IsPostgresType(name)) {
    return MakeError(sqlstate::kUndefinedObject, "type \"{}{}\" does not exist", name,
                     is_array ? "[]" : "");
  }
  if (type == nullptr || (type->category == Category::kPseudo && type->oid != oid::kVoid) ||
      type->oid == oid::kAclItem || type->element_type == oid::kAclItem ||
      (is_array && type->array_type == oid::kInvalid)) {
    return MakeError(sqlstate::kFeatureNotSupported, "type {}{} is not supported", name,
                     is_array ? "[]" : "");
  }
  ASSIGN_OR_RETURN(const int32_t typmod, EncodeTypmod(*type, modifiers));
  return Type(is_array ? type->array_type : type->oid, typmod);
}

std::string FormatType(Type type) {
  if (IsUserArray(type.oid) || type.oid == GetArrayType(oid::kCitext))
    return FormatType(GetElementType(type.oid)) + "[]";
  if (const UserTypes* user_types = FindUserTypes();
      user_types != nullptr && (IsUserType(type.oid) || type.oid == oid::kCitext)) {
    if (std::string name = user_types->FormatName(type.oid); !name.empty()) return name;
    if (type.oid != oid::kCitext) return "???";
  }
  const TypeInfo* info = FindType(type.oid);
  if (info == nullptr) return "???";
  if (type.typmod < 0) return info->display_name;
  switch (type.oid) {
    case oid::kBpchar:
    case oid::kVarchar:
      return fmt::format("{}({})", info->display_name, type.typmod - kHeaderSize);
    case oid::kBit:
    case oid::kVarbit:
      return fmt::format("{}({})", info->display_name, type.typmod);
    case oid::kNumeric: {
      const NumericTypmod typmod = DecodeNumericTypmod(std::max(type.typmod, kHeaderSize));
      return fmt::format("numeric({},{})", typmod.precision, typmod.scale);
    }
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return std::string(info->display_name)
          .insert(info->display_name.find(' '), fmt::format("({})", type.typmod));
    case oid::kInterval:
      return FormatIntervalType(type.typmod);
    default:
      if (!info->name.starts_with('_')) return info->display_name;
      return FormatType({info->element_type, type.typmod}) + "[]";
  }
}

}  // namespace kintsugi::types
