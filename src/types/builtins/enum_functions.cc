// The functions of enums. Each takes the encoded EnumLabels as its last argument.

#include "types/builtins/builtins.h"
#include "types/enum_labels.h"
#include "types/user_types.h"

namespace kintsugi::types {
namespace {

using namespace oid;

// The enum of a rendered cast.
class CastEnum final : public UserTypes {
 public:
  CastEnum(std::string_view name, std::string_view labels) : name_(name), labels_(labels) {}

  std::optional<std::string_view> FindEnumLabels(Oid /*type*/) const override { return labels_; }
  std::string FormatName(Oid /*type*/) const override { return std::string(name_); }

 private:
  const std::string_view name_;
  const std::string_view labels_;
};

Value ConvertEnum(const Call& call, ValueView value, Oid source, Oid target, int32_t typmod,
                  bool is_explicit, std::string_view name, std::string_view labels) {
  if (IsEnum(source) && target == kText) {
    if (const auto label = EnumLabels(labels).FindLabel(value.bytes())) return EncodeResult(*label);
  } else if (IsEnum(target) && source == kText) {
    if (const auto key = EnumLabels(labels).FindSortKey(value.bytes())) return EncodeResult(*key);
  }
  const CastEnum type(name, labels);
  const UserTypeScope scope(&type);
  return ConvertValue(value, source, {target, typmod}, is_explicit, *call.context);
}

template <bool kIsLast>
std::string_view GetExtremeValue(ValueView /*value*/, std::string_view encoding) {
  const EnumLabels labels(encoding);
  if (labels.size() == 0)
    ThrowFailure(sqlstate::kObjectNotInPrerequisiteState, "enum contains no values");
  return labels.GetEntry(kIsLast ? labels.size() - 1 : 0).sort_key;
}

Value ListValues(ValueView first, ValueView last, std::string_view encoding) {
  const EnumLabels labels(encoding);
  std::vector<ValueView> values;
  for (uint32_t i = 0; i < std::min<size_t>(labels.size(), encoding.size()); ++i) {
    const std::string_view key = labels.GetEntry(i).sort_key;
    if ((first.is_null() || key >= first.bytes()) && (last.is_null() || key <= last.bytes())) {
      values.push_back(ValueView::Text(key));
    }
  }
  return MakeArray(kEnumValue, values);
}

}  // namespace

void RegisterEnumFunctions(Registry& registry) {
  registry.Add("$enum_cast", {kUnknown, kOid, kOid, kInt4, kBool, kText, kBytea}, kUnknown,
               ConvertEnum);
  // Calls resolve to the first form, and the binder then adds the labels.
  const auto add = [&](const std::string& name, Registry::Parameters parameters,
                       Registry::Parameters labeled_parameters, Oid result_type, auto body) {
    registry.Add(name, parameters, result_type,
                 []() -> Value { FailUnsupported("this enum function call"); });
    registry.Add(name + " with labels", labeled_parameters, result_type, body)
        .SetNonStrict()
        .SetStable();
  };
  add("enum_first", {kAnyEnum}, {kAnyEnum, kBytea}, kAnyEnum, GetExtremeValue<false>);
  add("enum_last", {kAnyEnum}, {kAnyEnum, kBytea}, kAnyEnum, GetExtremeValue<true>);
  add("enum_range", {kAnyEnum}, {kAnyEnum, kBytea}, kAnyArray,
      [](ValueView, std::string_view labels) { return ListValues({}, {}, labels); });
  add("enum_range", {kAnyEnum, kAnyEnum}, {kAnyEnum, kAnyEnum, kBytea}, kAnyArray, ListValues);
}

}  // namespace kintsugi::types
