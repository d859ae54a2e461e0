// LIKE, SIMILAR TO and regular expressions.

#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/values/regex.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

constexpr size_t kMaxUnchargedRetryBytes = 8;

// It is short, so that searching for it takes linear time.
string_view GetLiteralPrefix(string_view pattern) {
  const string_view start = pattern.substr(0, kMaxUnchargedRetryBytes);
  const auto is_special = [](char byte) { return byte == '_' || byte == '%' || byte == '\\'; };
  return {start.begin(), std::find_if(start.begin(), start.end(), is_special)};
}

// Only the latest % is ever retried, so the time is at most the product of the lengths.
bool MatchLike(string_view text, string_view pattern, bool is_text) {
  const auto skip_character = [is_text](string_view* rest) {
    rest->remove_prefix(is_text ? FindCharacterOffset(*rest, 1) : 1);
  };
  std::optional<string_view> retry_pattern;
  string_view retry_text;
  string_view retry_prefix;  // Literal bytes at the start of `retry_pattern`.
  while (!text.empty()) {
    if (pattern == "\\") {
      ThrowFailure(sqlstate::kInvalidEscapeSequence,
                   "LIKE pattern must not end with escape character");
    }
    const size_t literal = pattern.starts_with('\\') ? 1 : 0;
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      retry_pattern = pattern;
      retry_text = text;
      retry_prefix = GetLiteralPrefix(pattern);
    } else if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      skip_character(&text);
    } else if (!pattern.empty() && pattern[literal] == text[0]) {
      pattern.remove_prefix(literal + 1);
      text.remove_prefix(1);
    } else if (retry_pattern) {
      const size_t repeated_bytes = retry_text.size() - text.size();
      if (repeated_bytes > kMaxUnchargedRetryBytes) CheckWork(EstimateWorkForBytes(repeated_bytes));
      skip_character(&retry_text);
      pattern = *retry_pattern;
      // The first byte of a character occurs in no other position of valid UTF-8.
      retry_text.remove_prefix(std::min(retry_text.find(retry_prefix), retry_text.size()));
      text = retry_text;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == string_view::npos;
}

string_view CheckEscape(string_view escape) {
  if (CountCharacters(escape) > 1) {
    ThrowFailure(sqlstate::kInvalidEscapeSequence, "invalid escape string");
  }
  return escape;
}

// Rewrites a LIKE pattern to use the backslash as its escape character.
std::string ConvertLikeEscape(string_view pattern, string_view escape) {
  if (CheckEscape(escape) == "\\") return std::string(pattern);
  std::string converted;
  bool is_escaped = false;
  while (!pattern.empty()) {
    const string_view character = TakeCharacter(&pattern);
    if (character == "\\" && !is_escaped) converted += '\\';
    is_escaped = character == escape && !is_escaped;
    converted += is_escaped ? "\\" : character;
  }
  return converted;
}

// A pattern with its flags argument.
struct Search {
  Search(const Call& call, size_t flags_index, bool allows_global) : text(call[0].bytes()) {
    bool ignores_case = false;
    for (char flag : flags_index < call.size() ? call[flags_index].bytes() : "") {
      if (flag == 'i' || flag == 'c') {
        ignores_case = flag == 'i';
      } else if (flag == 'g' && allows_global) {
        is_global = true;
      } else if (string_view("bemnpqwx").find(flag) != string_view::npos) {
        FailUnsupported(fmt::format("regular expression option \"{}\"", flag));
      } else if (flag != 's' && flag != 't') {
        Fail(sqlstate::kInvalidParameterValue, "invalid regular expression option in \"{}\"",
             call[flags_index].bytes());
      }
    }
    regex = Regex::Compile(call[1].bytes(), ignores_case, call.character_rules);
  }

  string_view text;
  bool is_global = false;
  std::shared_ptr<const Regex> regex;
};

// Returns an array of groups for each match.
std::vector<Value> CaptureGroups(const Search& search) {
  std::vector<Value> arrays;
  for (const Regex::Match& match : search.regex->FindMatches(search.text, search.is_global, true)) {
    std::vector<ValueView> groups;
    for (size_t i = match.size() > 1 ? 1 : 0; i < match.size(); ++i) {
      groups.push_back(match[i] ? ValueView::Text(*match[i]) : ValueView());
    }
    arrays.push_back(MakeArray(kText, groups));
  }
  return arrays;
}

void ExpandReplacement(string_view replacement, const Regex::Match& match, std::string* output) {
  for (size_t i = 0; i < replacement.size(); ++i) {
    const char next = i + 1 < replacement.size() && replacement[i] == '\\' ? replacement[i + 1] : 0;
    if (next == '&' || (next >= '1' && next <= '9')) {
      const size_t group = next == '&' ? 0 : next - '0';
      if (group < match.size()) output->append(match[group].value_or(""));
      ++i;
    } else {
      output->push_back(replacement[i]);
      if (next == '\\') ++i;
    }
    CheckValueSize(output->size());
  }
}

std::string ReplaceMatches(const Call& call) {
  const Search search(call, 3, true);
  const string_view replacement = call[2].bytes();
  const bool needs_groups = replacement.find('\\') != string_view::npos;
  std::string result;
  const char* copied_end = search.text.data();
  for (const Regex::Match& match :
       search.regex->FindMatches(search.text, search.is_global, needs_groups)) {
    result.append(copied_end, match[0]->begin());
    ExpandReplacement(replacement, match, &result);
    copied_end = match[0]->end();
  }
  return result.append(copied_end, search.text.end());
}

std::vector<Value> SplitAtMatches(const Call& call) {
  const Search search(call, 2, false);
  std::vector<Value> parts;
  const char* start = search.text.data();
  for (const Regex::Match& match : search.regex->FindMatches(search.text, true, false)) {
    // An empty match does not split at either end or just after another match.
    if (match[0]->begin() == search.text.end() || match[0]->end() == start) continue;
    parts.push_back(Value::Text({start, match[0]->begin()}));
    start = match[0]->end();
  }
  parts.push_back(Value::Text({start, search.text.end()}));
  return parts;
}

// Returns the first match, or its first group if `prefers_group`.
std::optional<string_view> FindSubstring(const Call& call, bool prefers_group) {
  const Search search(call, 2, false);
  const std::vector<Regex::Match> matches =
      search.regex->FindMatches(search.text, false, prefers_group);
  if (matches.empty()) return std::nullopt;
  return matches[0][matches[0].size() > 1 ? 1 : 0];
}

void AddMatchOperators(Registry& registry, Oid type, bool is_negated) {
  const auto add = [&](string_view symbol,
                       bool (*matches)(string_view, string_view, CharacterRules)) {
    registry.Add(fmt::format("{}{}", is_negated ? "!" : "", symbol),
                 {type, type == kBytea ? kBytea : kText}, kBool,
                 [matches, is_negated](const Call& call) {
                   return Value::Boolean(matches(call[0].bytes(), call[1].bytes(),
                                                 call.character_rules) != is_negated);
                 });
  };
  if (type == kBytea) {
    return add("~~", [](string_view text, string_view pattern, CharacterRules) {
      return MatchLike(text, pattern, false);
    });
  }
  add("~~", [](string_view text, string_view pattern, CharacterRules) {
    return MatchLike(text, pattern, true);
  });
  add("~~*", [](string_view text, string_view pattern, CharacterRules) {
    return MatchLike(ConvertToLower(text), ConvertToLower(pattern), true);
  });
  add("~", [](string_view text, string_view pattern, CharacterRules rules) {
    return Regex::Compile(pattern, false, rules)->Matches(text);
  });
  add("~*", [](string_view text, string_view pattern, CharacterRules rules) {
    return Regex::Compile(pattern, true, rules)->Matches(text);
  });
}

void AddFunctionsWithFlags(Registry& registry, Registry::Parameters parameters) {
  registry.Add("regexp_like", parameters, kBool, [](const Call& call) {
    return Search(call, 2, false).regex->Matches(call[0].bytes());
  });
  registry.Add("regexp_match", parameters, kTextArray, [](const Call& call) {
    std::vector<Value> arrays = CaptureGroups(Search(call, 2, false));
    return arrays.empty() ? Value() : std::move(arrays[0]);
  });
  registry.AddSetFunction("regexp_matches", parameters, kTextArray, [](const Call& call) {
    return GenerateRows(CaptureGroups(Search(call, 2, true)));
  });
  registry.Add("regexp_split_to_array", parameters, kTextArray,
               [](const Call& call) { return MakeArray(kText, SplitAtMatches(call)); });
  registry.AddSetFunction("regexp_split_to_table", parameters, kText,
                          [](const Call& call) { return GenerateRows(SplitAtMatches(call)); });
}

void DeclareUnsupportedOverloads(Registry& registry) {
  registry.Declare("substring", {kText, kText, kText}, kText);
  registry.Declare("like_escape", {kBytea, kBytea}, kBytea);
  registry.Declare("regexp_replace", {kText, kText, kText, kInt4}, kText);
  registry.Declare("regexp_replace", {kText, kText, kText, kInt4, kInt4}, kText);
  registry.Declare("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText}, kText);
  registry.Declare("regexp_count", {kText, kText, kInt4}, kInt4);
  registry.Declare("regexp_count", {kText, kText, kInt4, kText}, kInt4);
  registry.Declare("regexp_substr", {kText, kText, kInt4}, kText);
  registry.Declare("regexp_substr", {kText, kText, kInt4, kInt4}, kText);
  registry.Declare("regexp_substr", {kText, kText, kInt4, kInt4, kText}, kText);
  registry.Declare("regexp_substr", {kText, kText, kInt4, kInt4, kText, kInt4}, kText);
}

// Removes a \x escape of more than six digits from `*pattern`, and returns it as a \U escape.
std::optional<std::string> TakeLongHexEscape(std::string_view* pattern) {
  constexpr size_t kMaxShortSize = 8;
  constexpr size_t kMaxSize = 257;
  if (!pattern->starts_with("\\x")) return std::nullopt;
  uint32_t code_point = 0;
  size_t size = 2;
  for (; size < std::min(pattern->size(), kMaxSize) && GetHexValue((*pattern)[size]) >= 0; ++size) {
    code_point = code_point << 4 | GetHexValue((*pattern)[size]);
  }
  if (size <= kMaxShortSize) return std::nullopt;
  pattern->remove_prefix(size);
  return fmt::format("\\U{:08x}", code_point);
}

// Regex must keep the results that stored indexes and logs of earlier versions depend on. This
// respells the constructs for which those were wrong: \w within brackets as [:word:], a long \x
// escape as \U, and the quantifier of an optional group as ?+, which is no valid syntax otherwise.
std::string NormalizePattern(std::string_view pattern) {
  std::string normalized;
  bool is_in_brackets = false;
  while (!pattern.empty()) {
    if (const std::optional<std::string> escape = TakeLongHexEscape(&pattern)) {
      normalized += *escape;
      continue;
    }
    size_t size = 1;
    if (pattern[0] == '\\') {
      size = 2;
    } else if (!is_in_brackets && pattern[0] == '[') {
      is_in_brackets = true;
      if (pattern.starts_with("[^")) ++size;
      if (pattern.substr(size).starts_with(']')) ++size;
    } else if (pattern.starts_with("[:")) {
      size = std::min(pattern.find(":]", 2), pattern.size()) + 2;
    } else if (!is_in_brackets && (pattern.starts_with(")?") || pattern.starts_with("){0,1}"))) {
      normalized += ")?+";
      pattern.remove_prefix(pattern[1] == '?' ? 2 : pattern.find('}') + 1);
      continue;
    } else if (pattern[0] == ']') {
      is_in_brackets = false;
    }
    const std::string_view token = pattern.substr(0, size);
    normalized += is_in_brackets && token == "\\w" ? "[:word:]" : token;
    pattern.remove_prefix(token.size());
  }
  return normalized;
}

Value NormalizePatterns(const ArrayView& patterns) {
  std::vector<Value> normalized;
  for (const ValueView pattern : patterns.elements) {
    normalized.push_back(pattern.is_null() ? Value()
                                           : Value::Text(NormalizePattern(pattern.bytes())));
  }
  return MakeArray(kText, normalized);
}

}  // namespace

void RegisterPatternFunctions(Registry& registry) {
  for (Oid type : {kText, kName, kBpchar, kBytea}) {
    AddMatchOperators(registry, type, false);
    AddMatchOperators(registry, type, true);
  }
  registry.Add("normalized pattern", {kText}, kText, NormalizePattern);
  registry.Add("normalized pattern", {kTextArray}, kTextArray, NormalizePatterns);
  registry.Add("like_escape", {kText, kText}, kText, ConvertLikeEscape);
  registry.Add("similar_to_escape", {kText}, kText,
               [](string_view pattern) { return TranslateSimilarPattern(pattern, "\\"); });
  registry.Add("similar_to_escape", {kText, kText}, kText,
               [](string_view pattern, string_view escape) {
                 return TranslateSimilarPattern(pattern, CheckEscape(escape));
               });
  AddFunctionsWithFlags(registry, {kText, kText});
  AddFunctionsWithFlags(registry, {kText, kText, kText});
  registry.Add("regexp_replace", {kText, kText, kText}, kText, ReplaceMatches);
  registry.Add("regexp_replace", {kText, kText, kText, kText}, kText, ReplaceMatches);
  registry.Add("substring", {kText, kText}, kText,
               [](const Call& call) { return FindSubstring(call, true); });
  registry.Add("regexp_substr", {kText, kText}, kText,
               [](const Call& call) { return FindSubstring(call, false); });
  registry.Add("regexp_count", {kText, kText}, kInt4, [](const Call& call) {
    return Search(call, 2, false).regex->FindMatches(call[0].bytes(), true, false).size();
  });
  DeclareUnsupportedOverloads(registry);
}

}  // namespace kintsugi::types
