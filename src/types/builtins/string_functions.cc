#include <algorithm>
#include <charconv>
#include <cstring>

#include "types/builtins/builtins.h"
#include "types/io.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

constexpr size_t kNotFound = string_view::npos;

// Positions in text count characters; in bytea they count bytes.
size_t FindOffset(ValueView string, int64_t index) {
  if (string.storage_class() == StorageClass::kText) {
    return FindCharacterOffset(string.bytes(), index);
  }
  return std::clamp<int64_t>(index, 0, std::ssize(string.bytes()));
}

size_t GetLength(ValueView string) {
  return string.storage_class() == StorageClass::kText ? CountCharacters(string.bytes())
                                                       : string.bytes().size();
}

[[noreturn]] void FailNegativeLength() {
  ThrowFailure(sqlstate::kSubstringError, "negative substring length not allowed");
}

string_view GetSubstring(const Call& call, ValueView string, int64_t start) {
  const int64_t length = call.size() == 3 ? call[2].integer() : int64_t{1} << 40;
  if (length < 0) FailNegativeLength();
  return string.bytes()
      .substr(0, FindOffset(string, start - 1 + length))
      .substr(FindOffset(string, start - 1));
}

std::string Overlay(const Call& call, ValueView string, ValueView replacement, int64_t start) {
  const int64_t length = call.size() == 4 ? call[3].integer() : GetLength(replacement);
  if (start <= 0) FailNegativeLength();
  const int64_t end = CheckIntegerRange<int32_t>(start + length);
  return fmt::format("{}{}{}", string.bytes().substr(0, FindOffset(string, start - 1)),
                     replacement.bytes(), string.bytes().substr(FindOffset(string, end - 1)));
}

// Unlike string_view::find, this takes linear time for any needle.
size_t FindBytes(string_view text, string_view needle) {
  constexpr size_t kMaxUnchargedSearchBytes = 64;
  if (needle.empty() || text.size() <= kMaxUnchargedSearchBytes) return text.find(needle);
  const auto* match =
      static_cast<const char*>(memmem(text.data(), text.size(), needle.data(), needle.size()));
  const size_t offset = match == nullptr ? kNotFound : match - text.data();
  CheckWork(std::min(offset, text.size()) / kMaxUnchargedSearchBytes);
  return offset;
}

size_t FindPosition(ValueView string, string_view needle) {
  const size_t offset = FindBytes(string.bytes(), needle);
  if (offset == kNotFound) return 0;
  const bool is_text = string.storage_class() == StorageClass::kText;
  return 1 + (is_text ? CountCharacters(string.bytes().substr(0, offset)) : offset);
}

std::string Concatenate(string_view left, string_view right) {
  CheckValueSize(left.size() + right.size());
  return std::string(left).append(right);
}

std::string ConcatenateAsText(const Call& call) {
  return Concatenate(ConvertValue(call[0], call.types[0], kText, true, *call.context).bytes(),
                     ConvertValue(call[1], call.types[1], kText, true, *call.context).bytes());
}

std::string JoinArguments(const Call& call, size_t first_index, string_view separator) {
  std::string joined;
  bool is_first = true;
  for (size_t i = first_index; i < call.size(); ++i) {
    if (call[i].is_null()) continue;
    if (!std::exchange(is_first, false)) joined += separator;
    AppendText(call.types[i], call[i], *call.context, &joined);
    CheckValueSize(joined.size());
  }
  return joined;
}

template <bool kTrimsLeft, bool kTrimsRight>
string_view Trim(const Call& call, string_view string) {
  const string_view set = call.size() == 2 ? call[1].bytes() : " ";
  const bool is_text = call[0].storage_class() == StorageClass::kText;
  while (kTrimsLeft && !string.empty()) {
    const size_t size = is_text ? FindCharacterOffset(string, 1) : 1;
    if (FindBytes(set, string.substr(0, size)) == kNotFound) break;
    string.remove_prefix(size);
  }
  while (kTrimsRight && !string.empty()) {
    size_t start = string.size() - 1;
    while (is_text && start > 0 && IsContinuationByte(string[start])) --start;
    if (FindBytes(set, string.substr(start)) == kNotFound) break;
    string = string.substr(0, start);
  }
  return string;
}

std::string Repeat(string_view text, int64_t count) {
  std::string repeated;
  if (text.empty() || count <= 0) return repeated;
  CheckValueSize(text.size() * count);
  const size_t size_bytes = text.size() * count;
  CheckWork(EstimateWorkForBytes(size_bytes));
  repeated.reserve(size_bytes);
  repeated = text;
  while (repeated.size() < size_bytes) repeated.append(repeated, 0, size_bytes - repeated.size());
  return repeated;
}

template <bool kPadsLeft>
std::string Pad(const Call& call, string_view text, int64_t length) {
  const string_view fill = call.size() == 3 ? call[2].bytes() : " ";
  text = text.substr(0, FindCharacterOffset(text, length));
  const int64_t missing = length - static_cast<int64_t>(CountCharacters(text));
  if (missing <= 0 || fill.empty()) return std::string(text);
  const auto fill_length = static_cast<int64_t>(CountCharacters(fill));
  std::string padding = Repeat(fill, missing / fill_length);
  padding += fill.substr(0, FindCharacterOffset(fill, missing % fill_length));
  return kPadsLeft ? Concatenate(padding, text) : Concatenate(text, padding);
}

std::vector<string_view> Split(string_view text, string_view delimiter) {
  std::vector<string_view> parts;
  for (size_t end = 0; !delimiter.empty() && (end = FindBytes(text, delimiter)) != kNotFound;) {
    parts.push_back(text.substr(0, end));
    text.remove_prefix(end + delimiter.size());
  }
  parts.push_back(text);
  return parts;
}

std::string Replace(string_view text, string_view from, string_view to) {
  const std::vector<string_view> parts = Split(text, from);
  CheckValueSize(text.size() + (parts.size() - 1) * to.size());
  std::string result(parts[0]);
  for (size_t i = 1; i < parts.size(); ++i) result.append(to).append(parts[i]);
  return result;
}

string_view GetPart(string_view text, string_view delimiter, int64_t position) {
  if (position == 0) {
    ThrowFailure(sqlstate::kInvalidParameterValue, "field position must not be zero");
  }
  const std::vector<string_view> parts = Split(text, delimiter);
  const int64_t index = position > 0 ? position - 1 : std::ssize(parts) + position;
  return index >= 0 && index < std::ssize(parts) ? parts[index] : "";
}

// The arguments are the text, the delimiter and optionally the text that stands for NULL.
std::vector<Value> SplitFields(const Call& call) {
  string_view text = call[0].bytes();
  std::vector<string_view> parts;
  if (!text.empty() && !call[1].is_null()) parts = Split(text, call[1].bytes());
  while (!text.empty() && call[1].is_null()) parts.push_back(TakeCharacter(&text));
  std::vector<Value> fields;
  for (string_view part : parts) {
    const ValueView field = ValueView::Text(part);
    fields.emplace_back(call.size() == 3 && call[2] == field ? ValueView() : field);
  }
  return fields;
}

std::string Translate(string_view text, string_view from, string_view to) {
  std::string result;
  while (!text.empty()) {
    const string_view character = TakeCharacter(&text);
    const size_t offset = FindBytes(from, character);
    if (offset == kNotFound) {
      result += character;
      continue;
    }
    string_view rest = to.substr(FindCharacterOffset(to, CountCharacters(from.substr(0, offset))));
    if (!rest.empty()) result += TakeCharacter(&rest);
  }
  return result;
}

std::string Reverse(string_view text) {
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    const string_view character = TakeCharacter(&text);
    character.copy(result.data() + text.size(), character.size());
  }
  return result;
}

std::string EncodeCodePoint(int64_t code_point) {
  if (code_point < 0) {
    ThrowFailure(sqlstate::kInvalidParameterValue, "character number must be positive");
  }
  if (code_point == 0 || code_point > 0x10FFFF || (code_point & ~0x7FF) == 0xD800) {
    Fail(sqlstate::kProgramLimitExceeded, "requested character not valid for encoding: {}",
         code_point);
  }
  std::string text;
  AppendCharacter(code_point, &text);
  return text;
}

// Implements format(): %[position$][-][width | * | *position$](s | I | L).
class Formatter {
 public:
  explicit Formatter(const Call& call) : call_(call), rest_(call[0].bytes()) {}

  std::string Format() {
    while (!rest_.empty()) {
      if (!Accept('%')) {
        output_ += TakeCharacter(&rest_);
      } else if (Accept('%')) {
        output_ += '%';
      } else {
        AppendConversion();
      }
    }
    return std::move(output_);
  }

 private:
  [[noreturn]] static void FailFormat(std::string message) {
    ThrowFailure(sqlstate::kInvalidParameterValue, std::move(message));
  }

  bool Accept(char expected) {
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::optional<int32_t> TakeNumber() {
    if (rest_.empty() || !IsDigit(rest_[0])) return std::nullopt;
    int32_t number = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), number);
    if (error != std::errc()) FailOutOfRange("number is");
    rest_.remove_prefix(end - rest_.begin());
    return number;
  }

  // Returns the text of the argument at `position` or else of the next one.
  std::optional<std::string> TakeArgument(std::optional<int32_t> position) {
    if (position == 0) FailFormat("format specifies argument 0, but arguments are numbered from 1");
    const size_t index = position ? *position : next_index_;
    if (index >= call_.size()) FailFormat("too few arguments for format()");
    next_index_ = index + 1;
    if (call_[index].is_null()) return std::nullopt;
    return FormatText(call_.types[index], call_[index], *call_.context);
  }

  int64_t TakeWidth() {
    bool is_left_aligned = false;
    while (Accept('-')) is_left_aligned = true;
    int64_t width = 0;
    if (Accept('*')) {
      const std::optional<int32_t> position = TakeNumber();
      if (position && !Accept('$')) FailFormat("width argument position must be ended by \"$\"");
      width = ParseInteger(kInt4, TakeArgument(position).value_or("0"));
    } else {
      width = TakeNumber().value_or(0);
    }
    return is_left_aligned ? -std::abs(width) : width;
  }

  void AppendConversion() {
    std::optional<int32_t> position = TakeNumber();
    const int64_t width =
        position && !Accept('$') ? *std::exchange(position, std::nullopt) : TakeWidth();
    if (rest_.empty()) FailFormat("unterminated format() type specifier");
    const string_view conversion = TakeCharacter(&rest_);
    if (conversion != "s" && conversion != "I" && conversion != "L") {
      FailFormat(fmt::format("unrecognized format() type specifier \"{}\"", conversion));
    }
    const std::optional<std::string> argument = TakeArgument(position);
    std::string text = argument.value_or("");
    if (conversion == "L") text = argument ? QuoteLiteral(text) : "NULL";
    if (conversion == "I") {
      if (!argument) {
        ThrowFailure(sqlstate::kNullValueNotAllowed,
                     "null values cannot be formatted as an SQL identifier");
      }
      text = QuoteIdentifier(text);
    }
    const std::string padding =
        Repeat(" ", std::abs(width) - static_cast<int64_t>(CountCharacters(text)));
    output_ += width < 0 ? text + padding : padding + text;
    CheckValueSize(output_.size());
  }

  const Call& call_;
  string_view rest_;
  size_t next_index_ = 1;
  std::string output_;
};

// The functions that text and bytea share.
void AddSequenceFunctions(Registry& registry, Oid type) {
  registry.Add("||", {type, type}, type, Concatenate);
  registry.Add("length", {type}, kInt4, GetLength);
  registry.Add("octet_length", {type}, kInt4, [](string_view bytes) { return bytes.size(); });
  registry.Add("bit_length", {type}, kInt4, [](string_view bytes) { return 8 * bytes.size(); });
  registry.Add("position", {type, type}, kInt4, FindPosition);
  for (const char* name : {"substr", "substring"}) {
    registry.Add(name, {type, kInt4}, type, GetSubstring);
    registry.Add(name, {type, kInt4, kInt4}, type, GetSubstring);
  }
  registry.Add("overlay", {type, type, kInt4}, type, Overlay);
  registry.Add("overlay", {type, type, kInt4, kInt4}, type, Overlay);
  registry.Add("btrim", {type, type}, type, Trim<true, true>);
  registry.Add("ltrim", {type, type}, type, Trim<true, false>);
  registry.Add("rtrim", {type, type}, type, Trim<false, true>);
}

void AddConcatenationFunctions(Registry& registry) {
  registry.Add("||", {kText, kAnyNonArray}, kText, ConcatenateAsText).SetStable();
  registry.Add("||", {kAnyNonArray, kText}, kText, ConcatenateAsText).SetStable();
  const auto format = [](const Call& call) {
    return call[0].is_null() ? Value() : Value::Text(Formatter(call).Format());
  };
  const auto join = [](const Call& call) {
    return call[0].is_null() ? Value() : Value::Text(JoinArguments(call, 1, call[0].bytes()));
  };
  registry.Add("format", {kText}, kText, format).SetStable();
  for (Entry* entry : {&registry.Add("concat", {kAny}, kText,
                                     [](const Call& call) { return JoinArguments(call, 0, ""); }),
                       &registry.Add("concat_ws", {kText, kAny}, kText, join),
                       &registry.Add("format", {kText, kAny}, kText, format)}) {
    entry->SetVariadic().SetNonStrict().SetStable();
  }
}

void AddQuotingFunctions(Registry& registry) {
  registry.Add("quote_ident", {kText}, kText, QuoteIdentifier);
  for (Oid type : {kText, kAnyElement}) {
    const auto quote = [type](const Call& call) {
      if (call[0].is_null()) return Value::Text("NULL");
      const Oid source = type == kText ? kText : call.types[0];
      return Value::Text(
          QuoteLiteral(ConvertValue(call[0], source, kText, true, *call.context).bytes()));
    };
    for (Entry* entry : {&registry.Add("quote_literal", {type}, kText, quote),
                         &registry.Add("quote_nullable", {type}, kText, quote).SetNonStrict()}) {
      if (type != kText) entry->SetStable();
    }
  }
}

void AddSplittingFunctions(Registry& registry) {
  registry.Add("split_part", {kText, kText, kInt4}, kText, GetPart);
  for (Registry::Parameters parameters :
       std::initializer_list<Registry::Parameters>{{kText, kText}, {kText, kText, kText}}) {
    registry
        .Add("string_to_array", parameters, kTextArray,
             [](const Call& call) {
               return call[0].is_null() ? Value() : MakeArray(kText, SplitFields(call));
             })
        .SetNonStrict();
    registry
        .AddSetFunction("string_to_table", parameters, kText,
                        [](const Call& call) { return GenerateRows(SplitFields(call)); })
        .SetNonStrict();
  }
}

}  // namespace

void RegisterStringFunctions(Registry& registry) {
  AddSequenceFunctions(registry, kText);
  AddSequenceFunctions(registry, kBytea);
  AddConcatenationFunctions(registry);
  AddQuotingFunctions(registry);
  AddSplittingFunctions(registry);
  for (const char* name : {"length", "char_length", "character_length"}) {
    registry.Add(name, {kBpchar}, kInt4,
                 [](string_view text) { return CountCharacters(TrimPadding(text)); });
  }
  registry.Add("char_length", {kText}, kInt4, GetLength);
  registry.Add("character_length", {kText}, kInt4, GetLength);
  registry.Add("octet_length", {kBpchar}, kInt4, [](string_view text) { return text.size(); });
  // The overloads of catalog functions that the coordinator lacks.
  for (const std::string_view name :
       {"has_database_privilege", "has_schema_privilege", "has_table_privilege"}) {
    registry.Declare(name, {kOid, kText, kText}, kBool);
    registry.Declare(name, {kOid, kOid, kText}, kBool);
  }
  registry.Declare("pg_get_viewdef", {kText}, kText);
  registry.Declare("pg_get_viewdef", {kText, kBool}, kText);
  registry.Declare("pg_get_viewdef", {kOid, kInt4}, kText);

  registry.Add("lower", {kText}, kText, ConvertToLower);
  registry.Add("upper", {kText}, kText, ConvertToUpper);
  registry.Add("initcap", {kText}, kText, [](const Call& call, std::string_view text) {
    return CapitalizeWords(text, call.character_rules);
  });
  registry.Add("strpos", {kText, kText}, kInt4, FindPosition);
  registry.Add("btrim", {kText}, kText, Trim<true, true>);
  registry.Add("ltrim", {kText}, kText, Trim<true, false>);
  registry.Add("rtrim", {kText}, kText, Trim<false, true>);
  registry.Add("lpad", {kText, kInt4}, kText, Pad<true>);
  registry.Add("lpad", {kText, kInt4, kText}, kText, Pad<true>);
  registry.Add("rpad", {kText, kInt4}, kText, Pad<false>);
  registry.Add("rpad", {kText, kInt4, kText}, kText, Pad<false>);
  registry.Add("left", {kText, kInt4}, kText, [](string_view text, int64_t count) {
    if (count < 0) count += static_cast<int64_t>(CountCharacters(text));
    return text.substr(0, FindCharacterOffset(text, count));
  });
  registry.Add("right", {kText, kInt4}, kText, [](string_view text, int64_t count) {
    // PostgreSQL negates the count in 32 bits.
    const auto skipped = static_cast<int32_t>(count < 0 ? -count : CountCharacters(text) - count);
    return text.substr(FindCharacterOffset(text, skipped));
  });
  registry.Add("repeat", {kText, kInt4}, kText, Repeat);
  registry.Add("replace", {kText, kText, kText}, kText, Replace);
  registry.Add("translate", {kText, kText, kText}, kText, Translate);
  registry.Add("reverse", {kText}, kText, Reverse);
  for (const char* name : {"starts_with", "^@"}) {
    registry.Add(name, {kText, kText}, kBool,
                 [](string_view text, string_view prefix) { return text.starts_with(prefix); });
  }
  registry.Add("ascii", {kText}, kInt4, [](string_view text) -> int64_t {
    return text.empty() ? 0 : DecodeCharacter(TakeCharacter(&text));
  });
  registry.Add("chr", {kInt4}, kText, EncodeCodePoint);
}

}  // namespace kintsugi::types
