#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "types/context.h"
#include "types/type.h"

namespace kintsugi::types {

// In the order in which jsonb sorts them.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

// A parsed json or jsonb document.
struct Json {
  static Json MakeScalar(JsonKind kind, std::string_view text) { return {kind, std::string(text)}; }
  static Json MakeContainer(JsonKind kind) { return {kind}; }

  bool is_array() const { return kind == JsonKind::kArray; }
  bool is_object() const { return kind == JsonKind::kObject; }
  bool is_scalar() const { return !is_array() && !is_object(); }

  // The last member named `name` of an object, or null.
  const Json* FindMember(std::string_view name) const;
  // An array's element, counted from the end if `index` is negative, or null.
  const Json* FindElement(int64_t index) const;
  // Orders an object's members as jsonb does, and keeps the last of each name.
  void NormalizeMembers();

  JsonKind kind = JsonKind::kNull;
  std::string text = "";            // Of a scalar; a string is unescaped.
  std::string key = "";             // If this is a member of an object.
  std::vector<Json> children = {};  // Elements or members.
  std::string_view source = {};     // The span of the parsed input.
};

// These throw PostgreSQL's errors. ValidateJson checks only the syntax, as json input does.
void ValidateJson(std::string_view input);
Json ParseJson(std::string_view input);
// Also normalizes numbers and objects.
Json ParseJsonb(std::string_view input);

// A tree takes up to a hundred times the memory of its text. Code that may not fail at a memory
// limit reads longer texts one level at a time.
inline constexpr size_t kMaxUnlimitedJsonBytes = 64 << 10;

// Reads a value, and then its elements or members. It returns all of them without children.
class JsonLevelReader {
 public:
  explicit JsonLevelReader(std::string_view input);

  const Json& value() const { return value_; }
  // Returns false after the last child.
  bool ReadChild(Json* child);

 private:
  Json value_;
  std::string_view unread_;
};

// The output format of jsonb, which is also its stored form.
std::string FormatJsonb(const Json& json);
std::string FormatCompactJson(const Json& json);
std::string FormatPrettyJson(const Json& json);
void AppendJsonString(std::string_view text, std::string* output);

int CompareJsonb(const Json& left, const Json& right);
// Never throws, because it is a collation.
int CompareJsonbText(std::string_view left, std::string_view right);

// Appends the text of to_json(value).
void AppendAsJson(Oid type, ValueView value, const EvaluationContext& context, std::string* output);

}  // namespace kintsugi::types
