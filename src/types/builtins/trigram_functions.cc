// The functions of the extension pg_trgm.

#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/values/character_classes.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

// The distinct trigrams of the words of `text`, each word with two spaces before and one after it.
std::vector<uint64_t> ListTrigrams(std::string_view text) {
  constexpr int kCharacterBits = 21;
  constexpr uint64_t kPadding = uint64_t{' '} << kCharacterBits | ' ';
  const std::string lower = ConvertToLower(text) + " ";
  std::vector<uint64_t> trigrams;
  uint64_t previous_pair = kPadding;
  for (std::string_view rest = lower; !rest.empty();) {
    const char32_t character = DecodeCharacter(TakeCharacter(&rest));
    const bool is_in_word = IsAlphanumeric(character, CharacterRules::kLocale);
    if (!is_in_word && previous_pair == kPadding) continue;
    trigrams.push_back(previous_pair << kCharacterBits | (is_in_word ? character : ' '));
    previous_pair =
        is_in_word ? trigrams.back() & ((uint64_t{1} << 2 * kCharacterBits) - 1) : kPadding;
  }
  std::ranges::sort(trigrams);
  trigrams.erase(std::unique(trigrams.begin(), trigrams.end()), trigrams.end());
  return trigrams;
}

float ComputeSimilarity(std::string_view left_text, std::string_view right_text) {
  const std::vector<uint64_t> left = ListTrigrams(left_text);
  const std::vector<uint64_t> right = ListTrigrams(right_text);
  const ptrdiff_t common_count = std::ranges::count_if(
      left, [&](uint64_t trigram) { return std::ranges::binary_search(right, trigram); });
  return common_count == 0
             ? 0
             : static_cast<float>(common_count) /
                   static_cast<float>(std::ssize(left) + std::ssize(right) - common_count);
}

}  // namespace

void RegisterTrigramFunctions(Registry& registry) {
  using namespace oid;
  registry.Add("pg_trgm.similarity", {kText, kText}, kFloat4, ComputeSimilarity);
  for (const char* name : {"pg_trgm.word_similarity", "pg_trgm.strict_word_similarity"})
    registry.Declare(name, {kText, kText}, kFloat4);
  registry.Declare("pg_trgm.show_trgm", {kText}, kTextArray);
  registry.Declare("pg_trgm.show_limit", {}, kFloat4);
  registry.Declare("pg_trgm.set_limit", {kFloat4}, kFloat4);
}

}  // namespace kintsugi::types
