// Functions and aggregates that build json and jsonb from SQL values.

#include "types/builtins/builtins.h"
#include "types/io.h"
#include "types/values/json.h"

namespace kintsugi::types {
namespace {

using namespace oid;

// The punctuation of a json container, which PostgreSQL varies from function to function.
struct Layout {
  std::string_view open;
  std::string_view colon;  // Empty for an array.
  std::string_view close;
};

constexpr Layout kArrayLayout = {"[", "", "]"};
constexpr Layout kObjectLayout = {"{", " : ", "}"};
constexpr Layout kAggregatedObjectLayout = {"{ ", " : ", " }"};

Value EncodeJson(std::string text, Oid type) {
  return Value::Text(type == kJsonb ? FormatJsonb(ParseJsonb(text)) : std::move(text));
}

// Takes array elements, or alternating keys and values.
class ContainerBuilder : public Accumulator {
 public:
  ContainerBuilder(Oid type, Layout layout, bool is_aggregate)
      : type_(type), layout_(layout), is_aggregate_(is_aggregate) {}

  void Add(const Call& call) override {
    const bool is_object = !layout_.colon.empty();
    if (is_object && call.size() % 2 != 0) {
      ThrowFailure(sqlstate::kInvalidParameterValue,
                   "argument list must have even number of elements");
    }
    for (size_t i = 0; i < call.size(); ++i) {
      if (!content_.empty()) {
        const bool starts_line = is_aggregate_ && !is_object && !call[i].is_null() &&
                                 GetElementType(call.types[i]) != kInvalid;
        content_ += starts_line ? ", \n " : ", ";
      }
      if (is_object) AppendKey(call, i++);
      AppendAsJson(call.types[i], call[i], *call.context, &content_);
      CheckValueSize(content_.size());
    }
  }

  Value Finish() const override {
    return EncodeJson(fmt::format("{}{}{}", layout_.open, content_, layout_.close), type_);
  }

 private:
  void AppendKey(const Call& call, size_t index) {
    const Oid key_type = call.types[index];
    if (call[index].is_null()) {
      ThrowFailure(sqlstate::kInvalidParameterValue, "object key must not be null");
    }
    if (key_type == kJson || key_type == kJsonb || GetElementType(key_type) != kInvalid) {
      ThrowFailure(sqlstate::kInvalidParameterValue,
                   "key value must be scalar, not array, composite, or json");
    }
    std::string key;
    AppendAsJson(key_type, call[index], *call.context, &key);
    content_ += key.starts_with('"') ? key : '"' + key + '"';
    content_ += layout_.colon;
  }

  const Oid type_;
  const Layout layout_;
  const bool is_aggregate_;
  std::string content_;
};

void AddBuilder(Registry& registry, const std::string& name, Oid type, Layout layout) {
  const auto build = [type, layout](const Call& call) {
    ContainerBuilder builder(type, layout, false);
    builder.Add(call);
    return builder.Finish();
  };
  registry.Add(name, {}, type, build).SetStable().SetNonStrict();
  registry.Add(name, {kAny}, type, build).SetStable().SetNonStrict().SetVariadic();
}

template <Oid kType>
Value ConvertToJson(const Call& call) {
  std::string text;
  AppendAsJson(call.types[0], call[0], *call.context, &text);
  return EncodeJson(std::move(text), kType);
}

}  // namespace

void RegisterJsonConstructors(Registry& registry) {
  registry.Add("to_json", {kAnyElement}, kJson, ConvertToJson<kJson>).SetStable();
  registry.Add("to_jsonb", {kAnyElement}, kJsonb, ConvertToJson<kJsonb>).SetStable();
  registry.Add("array_to_json", {kAnyArray}, kJson, ConvertToJson<kJson>).SetStable();
  registry.Declare("array_to_json", {kAnyArray, kBool}, kJson);
  for (Oid type : {kJson, kJsonb}) {
    const std::string& prefix = GetTypeInfo(type).name;
    AddBuilder(registry, prefix + "_build_array", type, kArrayLayout);
    AddBuilder(registry, prefix + "_build_object", type, kObjectLayout);
    for (Entry* entry : {&registry.AddAggregate(
                             prefix + "_agg", {kAnyElement}, type,
                             MakeAccumulatorFactory<ContainerBuilder>(type, kArrayLayout, true)),
                         &registry.AddAggregate(prefix + "_object_agg", {kAny, kAny}, type,
                                                MakeAccumulatorFactory<ContainerBuilder>(
                                                    type, kAggregatedObjectLayout, true))}) {
      entry->SetNonStrict().SetOrderSensitive();
    }
  }
}

}  // namespace kintsugi::types
