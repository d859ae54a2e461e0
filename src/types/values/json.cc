#include "types/values/json.h"

#include <algorithm>

#include "types/array.h"
#include "types/io.h"
#include "types/values/calendar.h"
#include "types/values/numeric_text.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr int kMaxDepth = 500;
constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";

enum class ParseMode : uint8_t { kValidate, kChildless, kJson, kJsonb };

class JsonParser {
 public:
  JsonParser(std::string_view input, ParseMode mode) : input_(input), mode_(mode) {}

  Json ParseDocument() {
    Json json = ParseValue(0);
    SkipSpace();
    if (offset_ < input_.size()) FailSyntax("Expected end of input");
    return json;
  }

  // For the inside of a valid container. Returns the text after the child and its separator.
  std::string_view TakeChild(bool is_member, Json* child) {
    *child = ParseChild(is_member, 0);
    SkipSpace();
    return input_.substr(offset_ + 1);
  }

 private:
  [[noreturn]] void FailSyntax(std::string_view problem) const {
    ThrowFailure(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type json",
                 fmt::format("{} at byte offset {}.", problem, offset_));
  }

  char Peek() const { return offset_ < input_.size() ? input_[offset_] : '\0'; }

  bool Accept(std::string_view token) {
    if (!input_.substr(offset_).starts_with(token)) return false;
    offset_ += token.size();
    return true;
  }

  void SkipSpace() {
    while (Peek() == ' ' || Peek() == '\n' || Peek() == '\t' || Peek() == '\r') ++offset_;
  }

  bool AcceptAfterSpace(std::string_view token) {
    SkipSpace();
    return Accept(token);
  }

  Json ParseValue(int depth) {
    SkipSpace();
    const size_t start = offset_;
    Json json;
    if (Accept("{") || Accept("[")) {
      json.kind = input_[start] == '{' ? JsonKind::kObject : JsonKind::kArray;
      ParseChildren(depth + 1, &json);
    } else if (Peek() == '"') {
      json.kind = JsonKind::kString;
      json.text = ParseString();
    } else if (Accept("true") || Accept("false")) {
      json = Json::MakeScalar(JsonKind::kBoolean, input_.substr(start, offset_ - start));
    } else if (!Accept("null")) {
      SkipNumber();
      json = Json::MakeScalar(JsonKind::kNumber, input_.substr(start, offset_ - start));
      if (mode_ == ParseMode::kJsonb) {
        ParseNumeric(input_.substr(start, offset_ - start), -1, &json.text);
        CheckValueSize(number_bytes_ += json.text.size());
      }
    }
    json.source = input_.substr(start, offset_ - start);
    return json;
  }

  Json ParseChild(bool is_member, int depth) {
    std::string key;
    if (is_member) {
      SkipSpace();
      key = ParseString();
      if (!AcceptAfterSpace(":")) FailSyntax("Expected \":\"");
    }
    Json child = ParseValue(depth);
    child.key = std::move(key);
    return child;
  }

  void ParseChildren(int depth, Json* container) {
    if (depth > kMaxDepth) {
      Fail(sqlstate::kStatementTooComplex, "JSON nesting depth exceeds the limit of {}", kMaxDepth);
    }
    const std::string_view terminator = container->is_object() ? "}" : "]";
    if (AcceptAfterSpace(terminator)) return;
    do {
      Json child = ParseChild(container->is_object(), depth);
      if (mode_ >= ParseMode::kJson) container->children.push_back(std::move(child));
    } while (AcceptAfterSpace(","));
    if (!Accept(terminator)) FailSyntax(fmt::format("Expected \",\" or \"{}\"", terminator));
    if (mode_ == ParseMode::kJsonb && container->is_object()) container->NormalizeMembers();
  }

  void SkipDigits() {
    if (!IsDigit(Peek())) FailSyntax("Expected JSON value");
    while (IsDigit(Peek())) ++offset_;
  }

  void SkipNumber() {
    Accept("-");
    if (!Accept("0")) SkipDigits();
    if (Accept(".")) SkipDigits();
    if (Accept("e") || Accept("E")) {
      if (!Accept("+")) Accept("-");
      SkipDigits();
    }
  }

  char32_t ParseCodeUnit() {
    char32_t unit = 0;
    for (int i = 0; i < 4; ++i, ++offset_) {
      if (GetHexValue(Peek()) < 0) FailSyntax("Expected four hexadecimal digits");
      unit = unit << 4 | GetHexValue(Peek());
    }
    return unit;
  }

  void ParseUnicodeEscape(std::string* output) {
    char32_t code_point = ParseCodeUnit();
    if (mode_ == ParseMode::kValidate) return;
    if (code_point == 0) {
      ThrowFailure(sqlstate::kUntranslatableCharacter, "unsupported Unicode escape sequence",
                   "\\u0000 cannot be converted to text.");
    }
    if ((code_point & 0xF800) == 0xD800) {
      const char32_t low = code_point < 0xDC00 && Accept("\\u") ? ParseCodeUnit() : 0;
      if ((low & 0xFC00) != 0xDC00) FailSyntax("Unpaired Unicode surrogate");
      code_point = 0x10000 + ((code_point & 0x3FF) << 10 | (low & 0x3FF));
    }
    AppendCharacter(code_point, output);
  }

  std::string ParseString() {
    if (!Accept("\"")) FailSyntax("Expected string");
    std::string text;
    for (char c = Peek(); c != '"'; c = Peek()) {
      if (static_cast<uint8_t>(c) < ' ') FailSyntax("Unterminated string or control character");
      ++offset_;
      if (c != '\\') {
        text.push_back(c);
      } else if (Accept("u")) {
        ParseUnicodeEscape(&text);
      } else {
        const size_t index = kEscapeLetters.find(Peek());
        if (index == std::string_view::npos) FailSyntax("Invalid escape sequence");
        text.push_back(kEscapedCharacters[index]);
        ++offset_;
      }
    }
    ++offset_;
    return text;
  }

  const std::string_view input_;
  const ParseMode mode_;
  size_t offset_ = 0;
  size_t number_bytes_ = 0;  // An exponent expands to as many as 131072 digits.
};

struct JsonStyle {
  std::string_view comma;
  std::string_view colon;
  bool is_indented;
};

void AppendJson(const Json& json, const JsonStyle& style, int depth, std::string* output) {
  if (json.kind == JsonKind::kString) return AppendJsonString(json.text, output);
  if (json.is_scalar()) {
    output->append(json.kind == JsonKind::kNull ? std::string_view("null") : json.text);
    return;
  }
  if (depth >= kMaxDepth) {
    Fail(sqlstate::kStatementTooComplex, "JSON nesting depth exceeds the limit of {}", kMaxDepth);
  }
  output->push_back(json.is_object() ? '{' : '[');
  for (const Json& child : json.children) {
    if (&child != json.children.data()) output->append(style.comma);
    if (style.is_indented) output->append("\n").append(4 * (depth + 1), ' ');
    if (json.is_object()) {
      AppendJsonString(child.key, output);
      output->append(style.colon);
    }
    AppendJson(child, style, depth + 1, output);
  }
  if (style.is_indented) output->append("\n").append(4 * depth, ' ');
  output->push_back(json.is_object() ? '}' : ']');
}

std::string FormatJson(const Json& json, const JsonStyle& style) {
  std::string output;
  AppendJson(json, style, 0, &output);
  return output;
}

int CompareNested(const Json& left, const Json& right) {
  if (left.kind != right.kind) return CompareThreeWay(left.kind, right.kind);
  if (left.kind == JsonKind::kNumber) return CompareNumericText(left.text, right.text);
  if (left.is_scalar()) return left.text.compare(right.text);
  int order = CompareThreeWay(left.children.size(), right.children.size());
  for (size_t i = 0; order == 0 && i < left.children.size(); ++i) {
    if (left.is_object()) order = left.children[i].key.compare(right.children[i].key);
    if (order == 0) order = CompareNested(left.children[i], right.children[i]);
  }
  return order;
}

size_t CountChildren(JsonLevelReader reader) {
  size_t count = 0;
  for (Json child; reader.ReadChild(&child);) ++count;
  return count;
}

// Has the result of CompareNested.
int CompareByLevel(std::string_view left_text, std::string_view right_text) {
  if (left_text == right_text) return 0;
  JsonLevelReader left(left_text);
  JsonLevelReader right(right_text);
  int order = CompareNested(left.value(), right.value());
  if (order == 0) order = CompareThreeWay(CountChildren(left), CountChildren(right));
  Json left_child;
  Json right_child;
  while (order == 0 && left.ReadChild(&left_child) && right.ReadChild(&right_child)) {
    order = left_child.key.compare(right_child.key);
    if (order == 0) order = CompareByLevel(left_child.source, right_child.source);
  }
  return order;
}

int CompareLargeJsonb(std::string_view left, std::string_view right) {
  const auto parse_first_child = [](std::string_view text) {
    JsonLevelReader reader(text);
    Json json = reader.value();
    if (Json child; reader.ReadChild(&child)) json.children.push_back(std::move(child));
    return json;
  };
  const Json left_top = parse_first_child(left);
  const Json right_top = parse_first_child(right);
  return left_top.kind != right_top.kind ? CompareJsonb(left_top, right_top)
                                         : CompareByLevel(left, right);
}

}  // namespace

JsonLevelReader::JsonLevelReader(std::string_view input)
    : value_(JsonParser(input, ParseMode::kChildless).ParseDocument()) {
  const std::string_view source = value_.source;
  if (!value_.is_scalar() && source.find_first_not_of(" \n\t\r", 1) != source.size() - 1) {
    unread_ = source.substr(1);
  }
}

bool JsonLevelReader::ReadChild(Json* child) {
  if (unread_.empty()) return false;
  unread_ = JsonParser(unread_, ParseMode::kChildless).TakeChild(value_.is_object(), child);
  return true;
}

const Json* Json::FindMember(std::string_view name) const {
  if (!is_object()) return nullptr;
  const auto member = std::find_if(children.rbegin(), children.rend(),
                                   [&](const Json& child) { return child.key == name; });
  return member == children.rend() ? nullptr : &*member;
}

const Json* Json::FindElement(int64_t index) const {
  if (index < 0) index += std::ssize(children);
  return is_array() && index >= 0 && index < std::ssize(children) ? &children[index] : nullptr;
}

void Json::NormalizeMembers() {
  std::reverse(children.begin(), children.end());
  std::stable_sort(children.begin(), children.end(), [](const Json& left, const Json& right) {
    return left.key.size() != right.key.size() ? left.key.size() < right.key.size()
                                               : left.key < right.key;
  });
  const auto has_same_key = [](const Json& left, const Json& right) {
    return left.key == right.key;
  };
  children.erase(std::unique(children.begin(), children.end(), has_same_key), children.end());
}

void ValidateJson(std::string_view input) {
  JsonParser(input, ParseMode::kValidate).ParseDocument();
}
Json ParseJson(std::string_view input) {
  return JsonParser(input, ParseMode::kJson).ParseDocument();
}
Json ParseJsonb(std::string_view input) {
  return JsonParser(input, ParseMode::kJsonb).ParseDocument();
}

std::string FormatJsonb(const Json& json) { return FormatJson(json, {", ", ": ", false}); }
std::string FormatCompactJson(const Json& json) { return FormatJson(json, {",", ":", false}); }
std::string FormatPrettyJson(const Json& json) { return FormatJson(json, {",", ": ", true}); }

void AppendJsonString(std::string_view text, std::string* output) {
  output->push_back('"');
  for (char c : text) {
    if (static_cast<uint8_t>(c) >= ' ' && c != '"' && c != '\\') {
      output->push_back(c);
    } else if (const size_t index = kEscapedCharacters.find(c); index != std::string_view::npos) {
      output->append({'\\', kEscapeLetters[index]});
    } else {
      output->append(fmt::format("\\u{:04x}", static_cast<int>(c)));
    }
  }
  output->push_back('"');
}

int CompareJsonb(const Json& left, const Json& right) {
  // PostgreSQL stores a top-level scalar as an array of one, so the empty array sorts below it.
  if (left.is_array() && left.children.empty() && right.is_scalar()) return -1;
  if (right.is_array() && right.children.empty() && left.is_scalar()) return 1;
  return CompareNested(left, right);
}

int CompareJsonbText(std::string_view left, std::string_view right) {
  if (left == right) return 0;
  const Result<int> order = CatchFailure([&] {
    return std::max(left.size(), right.size()) > kMaxUnlimitedJsonBytes
               ? CompareLargeJsonb(left, right)
               : CompareJsonb(ParseJson(left), ParseJson(right));
  });
  return order.ok() ? *order : left.compare(right);
}

void AppendAsJson(Oid type, ValueView value, const EvaluationContext& context,
                  std::string* output) {
  if (value.is_null()) {
    output->append("null");
  } else if (type == oid::kBool) {
    output->append(value.integer() != 0 ? "true" : "false");
  } else if (type == oid::kJson || type == oid::kJsonb) {
    output->append(value.bytes());
  } else if (type == oid::kTimestamp || type == oid::kTimestamptz) {
    output->push_back('"');
    AppendIsoTimestamp(value.integer(), type == oid::kTimestamp ? nullptr : &context.time_zone,
                       output);
    output->push_back('"');
  } else if (GetElementType(type) != oid::kInvalid) {
    const ArrayView array = DecodeArray(value);
    output->push_back('[');
    for (size_t i = 0; i < array.elements.size(); ++i) {
      if (i > 0) output->push_back(',');
      AppendAsJson(array.element_type, array.elements[i], context, output);
    }
    output->push_back(']');
  } else {
    const std::string text = FormatText(type, value, context);
    const bool is_number = type == oid::kInt2 || type == oid::kInt4 || type == oid::kInt8 ||
                           type == oid::kFloat4 || type == oid::kFloat8 || type == oid::kNumeric;
    if (is_number && IsDigit(text.back())) {
      output->append(text);
    } else {
      AppendJsonString(text, output);
    }
  }
}

}  // namespace kintsugi::types
