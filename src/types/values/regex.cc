#include "types/values/regex.h"

#include <absl/strings/str_replace.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <map>
#include <optional>
#include <span>

#include "common/memory_account.h"
#include "common/work_meter.h"
#include "types/values/failure.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr size_t kMaxCachedExpressions = 32;
constexpr int kMaxRepetitions = 255;
constexpr char32_t kMaxEscapedCodePoint = 0x7ffffffe;
constexpr size_t kMaxExpandedPatternBytes = 1 << 20;
// RE2's syntax tree takes about this much for a pattern of Unicode classes.
constexpr size_t kMemoryPerPatternByte = 256;

// RE2 refuses a pattern whose nested repetitions multiply to more.
constexpr uint64_t kMaxRepetitionProduct = 1000;
// The work of compiling a pattern.
constexpr uint64_t kWorkPerPatternByte = 3;
constexpr uint64_t kWorkPerUnicodeClass = 20'000;
constexpr uint64_t kWorkPerInstruction = 10;
// A cheaper pattern is compiled whatever the budget is, so that the next statement finds it cached.
constexpr uint64_t kMaxUncheckedCompilationWork = 500'000;
constexpr int64_t kMaxFoldedCharacterCount = 2'000'000;

// The classes by general category, as the contents of an RE2 bracket expression.
constexpr std::string_view kAlphanumeric = R"(\pL\p{Nl}\p{Nd})";
constexpr std::string_view kSpace =
    R"(\t-\r \x{1680}\x{2000}-\x{2006}\x{2008}-\x{200a}\x{2028}\x{2029}\x{205f}\x{3000})";
constexpr std::pair<std::string_view, std::string_view> kClasses[] = {
    {"alnum", kAlphanumeric}, {"alpha", R"(\pL\p{Nl})"}, {"ascii", R"(\x00-\x7f)"},
    {"blank", R"(\t )"},      {"digit", "0-9"},          {"lower", R"(\p{Ll})"},
    {"space", kSpace},        {"upper", R"(\p{Lu})"},    {"word", R"(\pL\p{Nl}\p{Nd}_)"},
    {"xdigit", "0-9A-Fa-f"},  {"punct", R"(\pP\pS)"},    {"cntrl", R"(\p{Cc})"}};

[[noreturn]] void FailInvalid(std::string_view reason) {
  Fail(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

[[noreturn]] void FailConstruct(std::string_view construct) {
  FailUnsupported(fmt::format("{} in a regular expression", construct));
}

class Translator {
 public:
  Translator(std::string_view pattern, bool ignores_case, CharacterRules rules,
             Regex::Features* features)
      : rest_(pattern),
        ignores_case_(ignores_case || pattern.starts_with("(?i)")),
        rules_(rules),
        features_(*features) {}

  std::string Translate() {
    if (rest_.starts_with("***")) FailConstruct("a director prefix");
    Accept("(?i)");
    if (ignores_case_ && !FoldsCase()) output_ = "(?i)";
    while (!rest_.empty()) {
      CheckWork(kWorkPerPatternByte);
      if (TranslateQuantifier()) continue;
      const size_t start = output_.size();
      TranslateAtom();
      if (FoldsCase() && IsLiteralAt(start)) {
        output_.replace(start, std::string::npos, "[");
        AppendCaseVariants(last_literal_, last_literal_);
        output_ += ']';
      }
    }
    return std::move(output_);
  }

  // An upper estimate, for a translation of `size_bytes`.
  uint64_t EstimateCompilationWork(size_t size_bytes) const {
    return (size_bytes * kWorkPerPatternByte + unicode_class_count_ * kWorkPerUnicodeClass) *
           repetition_product_;
  }

 private:
  enum class Operand : uint8_t { kNone, kAtom, kGroup };

  struct Group {
    size_t offset = 0;  // In output_.
    // The largest product of nested bounds within it.
    int repetition_product = 1;
  };

  bool Accept(std::string_view token) {
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  // Whether the translation lists each character's other cases itself.
  bool FoldsCase() const { return ignores_case_ && rules_ == CharacterRules::kLocale; }
  bool IsLiteralAt(size_t offset) const { return output_.compare(offset, 3, "\\x{") == 0; }

  void AppendCaseVariants(int64_t first, int64_t last) {
    CheckWork(std::max<int64_t>(last - first, 0));
    for (int64_t code_point = first; code_point <= last; ++code_point) {
      if (++folded_character_count_ > kMaxFoldedCharacterCount) {
        FailConstruct("ignoring the case of this many characters");
      }
      const auto character = static_cast<UChar32>(code_point);
      for (const UChar32 variant : {u_tolower(character), u_toupper(character)}) {
        if (first == last || variant < first || variant > last) AppendLiteral(variant);
      }
    }
  }

  void AppendLiteral(char32_t code_point) {
    last_literal_ = code_point;
    output_ += fmt::format("\\x{{{:x}}}", static_cast<uint32_t>(code_point));
  }

  int TakeCount() {
    int count = 0;
    for (; !rest_.empty() && IsDigit(rest_[0]); rest_.remove_prefix(1)) {
      count = count * 10 + (rest_[0] - '0');
      if (count > kMaxRepetitions) FailInvalid("invalid repetition count(s)");
    }
    repetition_product_ = std::min(repetition_product_ * std::max(count, 1), kMaxRepetitionProduct);
    return count;
  }

  // Where RE2 would refuse the product of nested bounds, the group is written several times with
  // smaller bounds. Only the last copy captures.
  void AppendBound(int min_count, std::optional<int> max_count) {
    const int inner_product = operand_ == Operand::kGroup ? closed_group_.repetition_product : 1;
    const int max_part = static_cast<int>(kMaxRepetitionProduct) / inner_product;
    if (max_count.value_or(min_count) < min_count) FailInvalid("invalid repetition count(s)");
    const int largest_part = std::clamp(max_count.value_or(min_count), 1, max_part);
    int& product = open_groups_.back().repetition_product;
    product = std::max(product, inner_product * largest_part);
    if (max_count.value_or(min_count) > max_part) {
      if (rest_.starts_with('?')) FailConstruct("this much non-greedy repetition");
      const std::string group = output_.substr(closed_group_.offset);
      const std::string copy = absl::StrReplaceAll(group, {{"(?:", "(?:"}, {"(", "(?:"}});
      output_.resize(closed_group_.offset);
      while (max_count.value_or(min_count) > max_part) {
        const int min_part = std::min(min_count, max_part);
        output_ += fmt::format("{}{{{},{}}}", copy, min_part, max_part);
        if (output_.size() > kMaxExpandedPatternBytes) FailConstruct("this much repetition");
        min_count -= min_part;
        if (max_count) *max_count -= max_part;
      }
      output_ += group;
    }
    output_ += fmt::format("{{{},{}}}", min_count, max_count ? std::to_string(*max_count) : "");
  }

  bool TranslateQuantifier() {
    const char first = rest_[0];
    const bool is_bound = first == '{' && rest_.size() > 1 && IsDigit(rest_[1]);
    if (!is_bound && first != '*' && first != '+' && first != '?') return false;
    if (operand_ == Operand::kNone) FailInvalid("quantifier operand invalid");
    rest_.remove_prefix(1);
    const bool is_optional = operand_ == Operand::kGroup && first == '?' && Accept("+");
    bool is_exact = false;
    if (is_bound) {
      const int min_count = TakeCount();
      is_exact = !Accept(",");
      std::optional<int> max_count = min_count;
      if (!is_exact) max_count = rest_.starts_with('}') ? std::nullopt : std::optional(TakeCount());
      if (!Accept("}")) FailInvalid("braces {} not balanced");
      AppendBound(min_count, max_count);
    } else {
      output_ += is_optional ? "{0,1}" : std::string(1, first);
    }
    const bool is_lazy = Accept("?");
    if (is_lazy) output_ += '?';
    if (!is_exact)
      (is_lazy ? features_.has_lazy_quantifier : features_.has_greedy_quantifier) = true;
    if (operand_ == Operand::kGroup && !is_exact && first != '?')
      features_.has_repeated_group = true;
    features_.has_optional_group |= is_optional;
    operand_ = Operand::kNone;
    return true;
  }

  void TranslateAtom() {
    const std::string_view character = TakeCharacter(&rest_);
    operand_ = Operand::kAtom;
    switch (character[0]) {
      case '\\':
        return TranslateEscape(false);
      case '[':
        return TranslateBracketExpression();
      case '(':
        operand_ = Operand::kNone;
        open_groups_.push_back({output_.size()});
        output_ += Accept("?:") ? "(?:" : "(";
        if (output_.back() == '(' && rest_.starts_with('?'))
          FailConstruct("lookaround or an option");
        return;
      case ')':
        if (open_groups_.size() == 1) FailInvalid("parentheses () not balanced");
        operand_ = Operand::kGroup;
        closed_group_ = open_groups_.back();
        open_groups_.pop_back();
        open_groups_.back().repetition_product =
            std::max(open_groups_.back().repetition_product, closed_group_.repetition_product);
        break;
      case '|':
        features_.has_alternation = true;
        [[fallthrough]];
      case '^':
      case '$':
        operand_ = Operand::kNone;
        break;
      case '.':
        break;
      default:
        return AppendLiteral(DecodeCharacter(character));
    }
    output_ += character;
  }

  void AppendClass(std::string_view name) {
    if (ignores_case_ && (name == "upper" || name == "lower")) name = "alpha";
    for (const auto& [class_name, members] : kClasses) {
      if (class_name != name) continue;
      if (members.starts_with("\\p")) ++unicode_class_count_;
      output_ +=
          rules_ == CharacterRules::kLocale ? FindLocaleClass(name).value_or(members) : members;
      return;
    }
    if (name == "graph" || name == "print" || name == "<" || name == ">") {
      FailConstruct(fmt::format("[:{}:]", name));
    }
    FailInvalid("invalid character class");
  }

  void TranslateClassEscape(char letter, bool is_in_brackets) {
    const bool is_negated = letter < 'a';
    if (is_in_brackets && is_negated) FailConstruct("a negated class escape within brackets");
    if (!is_in_brackets) output_ += is_negated ? "[^" : "[";
    const char lower_case = static_cast<char>(letter | 0x20);
    AppendClass(lower_case == 'd' ? "digit" : (lower_case == 's' ? "space" : "word"));
    if (!is_in_brackets) output_ += ']';
  }

  void TranslateHexEscape(size_t min_digits, size_t max_digits) {
    char32_t code_point = 0;
    size_t count = 0;
    for (; count < max_digits && !rest_.empty() && GetHexValue(rest_[0]) >= 0; ++count) {
      code_point = code_point << 4 | GetHexValue(TakeCharacter(&rest_)[0]);
    }
    if (count < min_digits || code_point > kMaxEscapedCodePoint) {
      FailInvalid("invalid escape \\ sequence");
    }
    // A literal hyphen is escaped, so this one separates a range.
    if (code_point > UCHAR_MAX_VALUE && !output_.ends_with('-')) {
      FailConstruct("a character beyond Unicode");
    }
    AppendLiteral(std::min<char32_t>(code_point, UCHAR_MAX_VALUE));
  }

  void TranslateEscape(bool is_in_brackets) {
    constexpr std::string_view kLetters = "abBefnrtv";
    constexpr std::string_view kCharacters = "\a\b\\\x1b\f\n\r\t\v";
    constexpr std::string_view kConstraints[] = {"\\A", "\\z", "\\b", "\\B"};
    const auto find = [](std::string_view letters, char c) { return letters.find(c); };
    if (rest_.empty()) FailInvalid("invalid escape \\ sequence");
    const std::string_view character = TakeCharacter(&rest_);
    const char c = character[0];
    if (!IsAsciiLetter(c) && !IsDigit(c)) return AppendLiteral(DecodeCharacter(character));
    if (find(kLetters, c) != std::string_view::npos) {
      return AppendLiteral(kCharacters[find(kLetters, c)]);
    }
    if (find("dswDSW", c) != std::string_view::npos) return TranslateClassEscape(c, is_in_brackets);
    if (c == 'x') return TranslateHexEscape(1, 6);
    if (c == 'u' || c == 'U') return TranslateHexEscape(c == 'u' ? 4 : 8, c == 'u' ? 4 : 8);
    if (IsDigit(c) || c == 'm' || c == 'M' || c == 'c') FailConstruct(fmt::format("\\{}", c));
    const size_t constraint = find("AZyY", c);
    if (is_in_brackets || constraint == std::string_view::npos) {
      FailInvalid("invalid escape \\ sequence");
    }
    output_ += kConstraints[constraint];
    features_.has_word_boundary = features_.has_word_boundary || constraint >= 2;
    operand_ = Operand::kNone;
  }

  // Returns whether the member is a single character.
  bool TranslateBracketMember() {
    if (Accept("[:")) {
      const size_t end = rest_.find(":]");
      if (end == std::string_view::npos) FailInvalid("brackets [] not balanced");
      AppendClass(rest_.substr(0, end));
      rest_.remove_prefix(end + 2);
      return false;
    }
    if (Accept("[.") || Accept("[=")) FailConstruct("a collating element");
    const size_t start = output_.size();
    if (Accept("\\")) {
      TranslateEscape(true);
    } else {
      AppendLiteral(DecodeCharacter(TakeCharacter(&rest_)));
    }
    return IsLiteralAt(start);
  }

  bool IsAtRangeSeparator() const { return rest_.size() > 1 && rest_[0] == '-' && rest_[1] != ']'; }

  void TranslateBracketExpression() {
    output_ += Accept("^") ? "[^" : "[";
    do {
      if (rest_.empty()) FailInvalid("brackets [] not balanced");
      const size_t start = output_.size();
      const bool is_character = TranslateBracketMember();
      const char32_t first = last_literal_;
      if (!IsAtRangeSeparator()) {
        if (!is_character || !FoldsCase()) continue;
        output_.resize(start);
        AppendCaseVariants(first, first);
        continue;
      }
      output_ += TakeCharacter(&rest_);
      if (!is_character || !TranslateBracketMember() || IsAtRangeSeparator()) {
        FailInvalid("invalid character range");
      }
      if (FoldsCase()) AppendCaseVariants(first, last_literal_);
    } while (!Accept("]"));
    output_ += ']';
  }

  std::string_view rest_;
  const bool ignores_case_;
  const CharacterRules rules_;
  Regex::Features& features_;
  Operand operand_ = Operand::kNone;   // What a quantifier at this position would apply to.
  std::vector<Group> open_groups_{1};  // The first is the whole pattern.
  Group closed_group_;
  char32_t last_literal_ = 0;
  int64_t folded_character_count_ = 0;
  uint64_t unicode_class_count_ = 0;
  uint64_t repetition_product_ = 1;
  std::string output_;
};

std::unique_ptr<RE2> CompileTranslation(const std::string& translated, bool finds_longest_match) {
  ThrowIfError(AdmitMemory(translated.size() * kMemoryPerPatternByte));
  // RE2 is not exception-safe.
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  options.set_longest_match(finds_longest_match);
  auto compiled = std::make_unique<RE2>(translated, options);
  if (compiled->error_code() == RE2::ErrorPatternTooLarge) FailConstruct("this much repetition");
  if (!compiled->ok()) FailInvalid(compiled->error().substr(0, compiled->error().find(':')));
  ChargeWork(compiled->ProgramSize() * kWorkPerInstruction);
  return compiled;
}

bool RunMatcher(const RE2& regex, std::string_view text, size_t offset,
                std::span<re2::StringPiece> groups) {
  // RE2's NFA has two queues with a thread for each instruction, and each thread has all groups.
  if (groups.size() > 1) {
    ThrowIfError(AdmitMemory(2 * static_cast<size_t>(regex.ProgramSize()) * groups.size_bytes()));
  }
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  return regex.Match({text.data(), text.size()}, offset, text.size(), RE2::UNANCHORED,
                     groups.data(), static_cast<int>(groups.size()));
}

// RE2 cannot be interrupted, and may take a step for each byte and instruction. So a long search
// first tries prefixes that double in size: no call then takes much longer than those before it,
// between which a cancellation ends the statement.
bool FindMatch(const RE2& regex, std::string_view text, size_t offset,
               std::span<re2::StringPiece> groups) {
  constexpr size_t kMaxUncheckedStepCount = size_t{1} << 25;
  for (size_t size = 1 + kMaxUncheckedStepCount / regex.ProgramSize(); offset + size < text.size();
       size *= 2) {
    const bool has_match = RunMatcher(regex, text.substr(0, offset + size), offset, {});
    CheckWork(EstimateWorkForBytes(size));
    if (has_match) break;
  }
  return RunMatcher(regex, text, offset, groups);
}

}  // namespace

std::shared_ptr<const Regex> Regex::Compile(std::string_view pattern, bool ignores_case,
                                            CharacterRules rules) {
  thread_local std::map<std::string, std::shared_ptr<const Regex>, std::less<>> caches[2][2];
  auto& cache = caches[ignores_case ? 1 : 0][static_cast<int>(rules)];
  if (const auto entry = cache.find(pattern); entry != cache.end()) return entry->second;
  auto regex = std::make_shared<const Regex>(pattern, ignores_case, rules);
  if (cache.size() >= kMaxCachedExpressions) cache.clear();
  cache.emplace(pattern, regex);
  return regex;
}

Regex::Regex(std::string_view pattern, bool ignores_case, CharacterRules rules) {
  Translator translator(pattern, ignores_case, rules, &features_);
  const std::string translated = translator.Translate();
  const uint64_t estimated_work = translator.EstimateCompilationWork(translated.size());
  if (estimated_work > kMaxUncheckedCompilationWork) CheckWork(estimated_work);
  compiled_ = CompileTranslation(translated, !features_.has_lazy_quantifier);
}

const CaptureFinder& Regex::GetCaptureFinder() const {
  if (capture_finder_) return *capture_finder_;
  std::string_view pattern = compiled_->pattern();
  const std::string options = pattern.starts_with("(?i)") ? "(?i)" : "";
  pattern.remove_prefix(options.size());
  return capture_finder_.emplace(pattern, [&](const std::string& piece) {
    CheckWork(piece.size() * kWorkPerPatternByte);
    return CompileTranslation(options + piece, /*finds_longest_match=*/true);
  });
}

void Regex::CheckSubject(std::string_view text) const {
  if (features_.has_word_boundary && !IsAscii(text)) {
    FailConstruct("a word boundary for non-ASCII text");
  }
}

bool Regex::Matches(std::string_view text) const {
  CheckSubject(text);
  return FindMatch(*compiled_, text, 0, {});
}

std::vector<Regex::Match> Regex::FindMatches(std::string_view text, bool finds_all,
                                             bool needs_groups) const {
  CheckSubject(text);
  // In these cases PostgreSQL's rules choose other boundaries than RE2's.
  if (features_.has_lazy_quantifier &&
      (features_.has_greedy_quantifier || features_.has_alternation)) {
    FailConstruct("mixing greedy and non-greedy matching");
  }
  if (features_.has_lazy_quantifier && features_.has_optional_group) {
    FailConstruct("a non-greedy optional group");
  }
  if (needs_groups && group_count() > 0 && features_.has_repeated_group) {
    FailConstruct("capturing together with a repeated group");
  }
  if (needs_groups && group_count() > 0 && features_.has_alternation) {
    FailConstruct("capturing together with alternatives");
  }
  std::vector<re2::StringPiece> groups(needs_groups ? 1 + group_count() : 1);
  std::vector<Match> matches;
  size_t offset = 0;
  while ((finds_all || matches.empty()) && offset <= text.size() &&
         FindMatch(*compiled_, text, offset, groups)) {
    CheckWork(groups.size());
    CheckValueSize(matches.size() * groups.size() * sizeof(Match));
    if (groups.size() > 1 && features_.has_optional_group) {
      GetCaptureFinder().FindCaptures(text, groups);
    }
    Match& match = matches.emplace_back(groups.size());
    for (size_t i = 0; i < groups.size(); ++i) {
      if (groups[i].data() != nullptr) match[i].emplace(groups[i].data(), groups[i].size());
    }
    offset = groups[0].end() - text.data();
    if (groups[0].empty())
      offset += std::max<size_t>(1, FindCharacterOffset(text.substr(offset), 1));
  }
  return matches;
}

std::string TranslateSimilarPattern(std::string_view pattern, std::string_view escape) {
  std::string regex = "^(?:";
  bool is_in_brackets = false;
  while (!pattern.empty()) {
    const std::string_view character = TakeCharacter(&pattern);
    const char c = character[0];
    if (character == escape) {
      if (pattern.starts_with('"')) FailUnsupported("a substring marker in a SIMILAR TO pattern");
      if (!pattern.empty()) regex.append("\\").append(TakeCharacter(&pattern));
    } else if (is_in_brackets || c == '[') {
      if (is_in_brackets && c == '[' && pattern.starts_with(':')) {
        const size_t size = std::min(pattern.find(']'), pattern.size() - 1) + 1;
        regex.append(character).append(pattern.substr(0, size));
        pattern.remove_prefix(size);
        continue;
      }
      is_in_brackets = c != ']' || regex.ends_with('[') || regex.ends_with("[^");
      regex.append(c == '\\' ? "\\" : "").append(character);
    } else if (c == '%' || c == '_' || c == '(') {
      regex += c == '%' ? ".*" : (c == '_' ? "." : "(?:");
    } else {
      regex.append(c == '\\' || c == '.' || c == '^' || c == '$' ? "\\" : "").append(character);
    }
  }
  return regex + ")$";
}

}  // namespace kintsugi::types
