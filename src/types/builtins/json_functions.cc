// Operators and functions that read and edit json and jsonb. Stored jsonb is in output format, so
// for both types a part of a document is the corresponding part of its text.

#include <algorithm>
#include <charconv>
#include <utility>

#include "types/builtins/builtins.h"
#include "types/values/json.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;
using Path = std::span<const ValueView>;

[[noreturn]] void FailArgument(std::string message) {
  ThrowFailure(sqlstate::kInvalidParameterValue, std::move(message));
}

Value EncodePart(const Json* part, Oid result_type) {
  if (part == nullptr || (result_type == kText && part->kind == JsonKind::kNull)) return {};
  const bool is_unquoted = result_type == kText && part->kind == JsonKind::kString;
  return Value::Text(is_unquoted ? part->text : std::string(part->source));
}

std::optional<int32_t> ParseIndex(const Call& call, string_view text) {
  while (!text.empty() && IsSpace(text[0])) text.remove_prefix(1);
  if (text.starts_with('+') && (!text.starts_with("+-") || call.accepts_two_signs)) {
    text.remove_prefix(1);
  }
  int32_t index = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  return error == std::errc() && end == text.end() ? std::optional(index) : std::nullopt;
}

const Json* FollowPath(const Call& call, const Json* json, Path path) {
  for (ValueView step : path) {
    if (json == nullptr || step.is_null()) return nullptr;
    const std::optional<int32_t> index = ParseIndex(call, step.bytes());
    json = json->is_array() && index ? json->FindElement(*index) : json->FindMember(step.bytes());
  }
  return json;
}

Json ParseContainer(ValueView value, JsonKind kind) {
  Json json = ParseJson(value.bytes());
  if (json.kind != kind) {
    FailArgument(
        fmt::format("argument must be a JSON {}", kind == JsonKind::kArray ? "array" : "object"));
  }
  return json;
}

// Yields each child's key, if `has_key`, and its value, unless `value_type` is kInvalid.
SetFunction MakeChildGenerator(JsonKind kind, bool has_key, Oid value_type) {
  return [=](const Call& call) {
    std::vector<Value> values;
    const Json container = ParseContainer(call[0], kind);
    for (const Json& child : container.children) {
      if (has_key) values.push_back(Value::Text(child.key));
      if (value_type != kInvalid) values.push_back(EncodePart(&child, value_type));
    }
    return GenerateRows(std::move(values), has_key && value_type != kInvalid ? 2 : 1);
  };
}

void StripNulls(Json* json) {
  if (json->is_object()) {
    std::erase_if(json->children, [](const Json& child) { return child.kind == JsonKind::kNull; });
  }
  for (Json& child : json->children) StripNulls(&child);
}

bool ContainsNested(const Json& outer, const Json& inner) {
  if (outer.kind != inner.kind) return false;
  if (inner.is_scalar()) return CompareJsonb(outer, inner) == 0;
  return std::all_of(inner.children.begin(), inner.children.end(), [&](const Json& needle) {
    CheckWork(outer.children.size());
    return std::any_of(outer.children.begin(), outer.children.end(), [&](const Json& candidate) {
      return candidate.key == needle.key && ContainsNested(candidate, needle);
    });
  });
}

Json WrapInArray(Json json) {
  if (json.is_array()) return json;
  Json array = Json::MakeContainer(JsonKind::kArray);
  array.children.push_back(std::move(json));
  return array;
}

bool Contains(string_view outer_text, string_view inner_text) {
  const Json outer = ParseJson(outer_text);
  const Json inner = ParseJson(inner_text);
  return ContainsNested(outer, outer.is_array() && inner.is_scalar() ? WrapInArray(inner) : inner);
}

bool IsString(const Json& json, string_view text) {
  return json.kind == JsonKind::kString && json.text == text;
}

// Whether `child` is the member `key`, or the string element `key`, of `parent`.
bool IsNamed(const Json& parent, const Json& child, string_view key) {
  return parent.is_object() ? child.key == key : IsString(child, key);
}

bool HasKey(const Json& json, string_view key) {
  CheckWork(json.children.size());
  return IsString(json, key) ||
         std::any_of(json.children.begin(), json.children.end(),
                     [&](const Json& child) { return IsNamed(json, child, key); });
}

// Whether some non-NULL key is present (`is_present`) or absent.
bool HasAnyKey(string_view text, const ArrayView& keys, bool is_present) {
  const Json json = ParseJson(text);
  return std::any_of(keys.elements.begin(), keys.elements.end(), [&](ValueView key) {
    return !key.is_null() && HasKey(json, key.bytes()) == is_present;
  });
}

std::string Concatenate(string_view left_text, string_view right_text) {
  CheckValueSize(left_text.size() + right_text.size());
  Json left = ParseJson(left_text);
  Json right = ParseJson(right_text);
  if (!left.is_object() || !right.is_object()) {
    left = WrapInArray(std::move(left));
    right = WrapInArray(std::move(right));
  }
  std::move(right.children.begin(), right.children.end(), std::back_inserter(left.children));
  if (left.is_object()) left.NormalizeMembers();
  return FormatJsonb(left);
}

Json ParseEditable(string_view text) {
  Json json = ParseJson(text);
  if (json.is_scalar()) FailArgument("cannot set or delete a part of a JSON scalar");
  return json;
}

std::string DeleteKeys(string_view text, Path keys) {
  Json json = ParseEditable(text);
  for (ValueView key : keys) {
    if (key.is_null()) continue;
    CheckWork(json.children.size());
    std::erase_if(json.children,
                  [&](const Json& child) { return IsNamed(json, child, key.bytes()); });
  }
  return FormatJsonb(json);
}

std::string DeleteElement(string_view text, int64_t index) {
  Json json = ParseEditable(text);
  if (json.is_object()) FailArgument("cannot delete from object using integer index");
  if (const Json* element = json.FindElement(index)) {
    json.children.erase(json.children.begin() + (element - json.children.data()));
  }
  return FormatJsonb(json);
}

enum class Edit : uint8_t { kDelete, kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter };

// Applies `edit` to the child at `position`, or creates one there unless it `exists`.
void EditChild(Json* parent, size_t position, bool exists, Edit edit, Json value) {
  std::vector<Json>& children = parent->children;
  if (!exists && edit <= Edit::kReplace) return;
  if (exists && edit >= Edit::kInsertBefore) {
    if (parent->is_object()) FailArgument("cannot replace existing key");
    if (edit == Edit::kInsertAfter) ++position;
  } else if (exists) {
    children.erase(children.begin() + static_cast<ptrdiff_t>(position));
  }
  if (edit == Edit::kDelete) return;
  children.insert(children.begin() + static_cast<ptrdiff_t>(position), std::move(value));
  if (parent->is_object()) parent->NormalizeMembers();
}

std::string EditPath(const Call& call, string_view text, const ArrayView& path, Edit edit,
                     Json value) {
  Json root = ParseEditable(text);
  if (root.children.empty() && edit <= Edit::kReplace) return std::string(text);
  Json* parent = &root;
  for (size_t level = 0; level < path.elements.size(); ++level) {
    const ValueView step = path.elements[level];
    if (step.is_null()) {
      Fail(sqlstate::kNullValueNotAllowed, "path element at position {} is null", level + 1);
    }
    if (parent->is_scalar()) break;
    const std::optional<int32_t> index = ParseIndex(call, step.bytes());
    if (parent->is_array() && !index) {
      Fail(sqlstate::kInvalidTextRepresentation,
           "path element at position {} is not an integer: \"{}\"", level + 1, step.bytes());
    }
    const Json* child = FollowPath(call, parent, {&step, 1});
    const size_t end_position = index.value_or(0) < 0 ? 0 : parent->children.size();
    const size_t position = child != nullptr ? child - parent->children.data() : end_position;
    if (level + 1 == path.elements.size()) {
      value.key = step.bytes();
      EditChild(parent, position, child != nullptr, edit, std::move(value));
      break;
    }
    if (child == nullptr) break;
    parent = &parent->children[position];
  }
  return FormatJsonb(root);
}

// The optional fourth argument selects the edit.
template <Edit kDefault, Edit kIfTrue, Edit kIfFalse>
std::string SetPath(const Call& call, string_view text, const ArrayView& path, string_view value) {
  const Edit edit = call.size() == 3 ? kDefault : (call[3].integer() != 0 ? kIfTrue : kIfFalse);
  return EditPath(call, text, path, edit, ParseJson(value));
}

// Moves a function of a path to a new id. Its first id keeps the results of versions 0.3 and 0.4.
void AddPathRevision(Registry& registry, Entry& first) {
  Implementation& revised = registry.AddRevision("path", first.function).implementation;
  revised.first_path_revision = &first.function;
  revised.evaluate = std::exchange(first.implementation.evaluate, [&revised](Call call) {
    call.accepts_two_signs = true;
    return revised.evaluate(call);
  });
}

// `result_type` is `type` or text.
void AddAccessors(Registry& registry, Oid type, Oid result_type) {
  const std::string& prefix = GetTypeInfo(type).name;
  const std::string suffix = result_type == kText ? "_text" : "";
  const std::string arrow = result_type == kText ? ">>" : ">";
  const auto add = [&](const std::string& name, Oid selector_type,
                       const Json* (*select)(const Json&, const Call&)) -> Entry& {
    return registry.Add(name, {type, selector_type}, result_type, [=](const Call& call) {
      const Json json = ParseJson(call[0].bytes());
      return EncodePart(select(json, call), result_type);
    });
  };
  add("-" + arrow, kText,
      [](const Json& json, const Call& call) { return json.FindMember(call[1].bytes()); });
  if (type == kJson) {
    add("-" + arrow, kInt4,
        [](const Json& json, const Call& call) { return json.FindElement(call[1].integer()); });
  } else {
    // A jsonb scalar behaves as an array of one element.
    add("-" + arrow, kInt4, [](const Json& json, const Call& call) {
      const int64_t index = call[1].integer();
      return json.is_scalar() && (index == 0 || index == -1) ? &json : json.FindElement(index);
    });
  }
  AddPathRevision(registry, add("#" + arrow, kTextArray, [](const Json& json, const Call& call) {
                    return FollowPath(call, &json, DecodeArray(call[1]).elements);
                  }));
  AddPathRevision(
      registry,
      add(prefix + "_extract_path" + suffix, kText, [](const Json& json, const Call& call) {
        return FollowPath(call, &json, call.arguments.subspan(1));
      }).SetVariadic());
  registry
      .AddSetFunction(prefix + "_array_elements" + suffix, {type}, result_type,
                      MakeChildGenerator(JsonKind::kArray, false, result_type))
      .SetOutputColumns({{"value", result_type}});
  registry
      .AddSetFunction(prefix + "_each" + suffix, {type}, kRecord,
                      MakeChildGenerator(JsonKind::kObject, true, result_type))
      .SetOutputColumns({{"key", kText}, {"value", result_type}});
}

void AddSharedFunctions(Registry& registry, Oid type) {
  const std::string& prefix = GetTypeInfo(type).name;
  AddAccessors(registry, type, type);
  AddAccessors(registry, type, kText);
  registry.AddSetFunction(prefix + "_object_keys", {type}, kText,
                          MakeChildGenerator(JsonKind::kObject, true, kInvalid));
  registry.Add(prefix + "_array_length", {type}, kInt4, [](ValueView value) {
    return ParseContainer(value, JsonKind::kArray).children.size();
  });
  registry.Add(prefix + "_typeof", {type}, kText, [](string_view text) {
    constexpr string_view kNames[] = {"null", "string", "boolean", "boolean", "array", "object"};
    const size_t index = string_view("n\"tf[{").find_first_of(TrimSpace(text).substr(0, 1));
    return index == string_view::npos ? "number" : kNames[index];
  });
  registry.Add(prefix + "_strip_nulls", {type}, type, [type](const Call& call) {
    Json json = ParseJson(call[0].bytes());
    StripNulls(&json);
    return Value::Text(type == kJson ? FormatCompactJson(json) : FormatJsonb(json));
  });
}

void AddJsonbOperators(Registry& registry) {
  registry.Add("@>", {kJsonb, kJsonb}, kBool, Contains);
  registry.Add("<@", {kJsonb, kJsonb}, kBool,
               [](string_view inner, string_view outer) { return Contains(outer, inner); });
  registry.Add("?", {kJsonb, kText}, kBool,
               [](string_view text, string_view key) { return HasKey(ParseJson(text), key); });
  registry.Add("?|", {kJsonb, kTextArray}, kBool,
               [](string_view text, const ArrayView& keys) { return HasAnyKey(text, keys, true); });
  registry.Add("?&", {kJsonb, kTextArray}, kBool, [](string_view text, const ArrayView& keys) {
    return !HasAnyKey(text, keys, false);
  });
  registry.Add("||", {kJsonb, kJsonb}, kJsonb, Concatenate);
  registry.Add("-", {kJsonb, kText}, kJsonb, [](string_view text, ValueView key) {
    return DeleteKeys(text, {&key, 1});
  });
  registry.Add("-", {kJsonb, kTextArray}, kJsonb, [](string_view text, const ArrayView& keys) {
    return DeleteKeys(text, keys.elements);
  });
  registry.Add("-", {kJsonb, kInt4}, kJsonb, DeleteElement);
  AddPathRevision(registry,
                  registry.Add("#-", {kJsonb, kTextArray}, kJsonb,
                               [](const Call& call, string_view text, const ArrayView& path) {
                                 return EditPath(call, text, path, Edit::kDelete, {});
                               }));
  // The right operand is a jsonpath.
  registry.Declare("@?", {kJsonb, kText}, kBool);
  registry.Declare("@@", {kJsonb, kText}, kBool);
}

}  // namespace

void RegisterJsonFunctions(Registry& registry) {
  using enum Edit;
  AddSharedFunctions(registry, kJson);
  AddSharedFunctions(registry, kJsonb);
  AddJsonbOperators(registry);
  registry.Add("jsonb_pretty", {kJsonb}, kText,
               [](string_view text) { return FormatPrettyJson(ParseJson(text)); });
  for (Registry::Parameters parameters : std::initializer_list<Registry::Parameters>{
           {kJsonb, kTextArray, kJsonb}, {kJsonb, kTextArray, kJsonb, kBool}}) {
    AddPathRevision(registry, registry.Add("jsonb_set", parameters, kJsonb,
                                           SetPath<kReplaceOrCreate, kReplaceOrCreate, kReplace>));
    AddPathRevision(registry, registry.Add("jsonb_insert", parameters, kJsonb,
                                           SetPath<kInsertBefore, kInsertAfter, kInsertBefore>));
  }
}

}  // namespace kintsugi::types
