#pragma once

#include <re2/re2.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "types/values/character_classes.h"
#include "types/values/regex_captures.h"

namespace kintsugi::types {

// A PostgreSQL regular expression, translated for RE2, which matches in linear time. Constructs
// that RE2 lacks or interprets differently throw 0A000.
class Regex {
 public:
  // The whole match and then each group; nullopt for a group that took no part.
  using Match = std::vector<std::optional<std::string_view>>;

  // Recently used expressions are cached for each thread. Throws 2201B for an invalid pattern.
  static std::shared_ptr<const Regex> Compile(std::string_view pattern, bool ignores_case,
                                              CharacterRules rules);

  Regex(std::string_view pattern, bool ignores_case, CharacterRules rules);

  bool Matches(std::string_view text) const;
  // Finds the first match, or all that do not overlap. Groups are filled in if `needs_groups`.
  std::vector<Match> FindMatches(std::string_view text, bool finds_all, bool needs_groups) const;
  int group_count() const { return compiled_->NumberOfCapturingGroups(); }

  // What the translation found in the pattern.
  struct Features {
    bool has_greedy_quantifier = false;
    bool has_lazy_quantifier = false;
    bool has_alternation = false;
    bool has_repeated_group = false;
    // As NormalizePattern spells it. One with a plain ? keeps RE2's captures.
    bool has_optional_group = false;
    bool has_word_boundary = false;
  };

 private:
  void CheckSubject(std::string_view text) const;
  const CaptureFinder& GetCaptureFinder() const;

  Features features_;
  std::unique_ptr<RE2> compiled_;
  mutable std::optional<CaptureFinder> capture_finder_;  // Built when it is first needed.
};

// Translates a SIMILAR TO pattern into a regular expression. `escape` is one character or none.
std::string TranslateSimilarPattern(std::string_view pattern, std::string_view escape);

}  // namespace kintsugi::types
