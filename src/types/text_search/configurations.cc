#include "types/text_search/configurations.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <libstemmer.h>

#include <memory>

#include "common/work_meter.h"
#include "types/text_search/tokenizer.h"
#include "types/text_search/vector.h"
#include "types/values/failure.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr size_t kMaxStemmedBytes = 1000;
constexpr uint64_t kWorkPerWord = 20;

// Snowball's list.
constexpr const char* kEnglishStopWords =
    "a about above after again against all am an and any are as at be because been before being "
    "below between both but by can did do does doing don down during each few for from further had "
    "has have having he her here hers herself him himself his how i if in into is it its itself "
    "just me more most my myself no nor not now of off on once only or other our ours ourselves "
    "out over own s same she should so some such t than that the their theirs them themselves then "
    "there these they this those through to too under until up very was we were what when where "
    "which while who whom why will with you your yours yourself yourselves";

constexpr std::string_view kUnsupportedLanguages =
    " arabic armenian basque catalan danish dutch finnish french german greek hindi hungarian "
    "indonesian irish italian lithuanian nepali norwegian portuguese romanian russian serbian "
    "spanish swedish tamil turkish yiddish ";

class EnglishDictionary {
 public:
  // Returns "" for a stop word. `word` is in lower case.
  std::string Normalize(std::string word) {
    static const auto* const stop_words =
        new absl::flat_hash_set<std::string>(absl::StrSplit(kEnglishStopWords, ' '));
    if (word.size() > kMaxStemmedBytes) return word;
    if (stop_words->contains(word)) return {};
    if (stemmer_ == nullptr) stemmer_.reset(sb_stemmer_new("english", "UTF_8"));
    const sb_symbol* stem =
        stemmer_ == nullptr
            ? nullptr
            : sb_stemmer_stem(stemmer_.get(), reinterpret_cast<const sb_symbol*>(word.data()),
                              static_cast<int>(word.size()));
    if (stem == nullptr) ThrowFailure(sqlstate::kOutOfMemory, "out of memory in the stemmer");
    return {reinterpret_cast<const char*>(stem),
            static_cast<size_t>(sb_stemmer_length(stemmer_.get()))};
  }

 private:
  std::unique_ptr<sb_stemmer, decltype(&sb_stemmer_delete)> stemmer_{nullptr, sb_stemmer_delete};
};

}  // namespace

Oid ParseConfiguration(std::string_view text) {
  if (Oid number = 0; absl::SimpleAtoi(std::string(text), &number)) return number;
  constexpr std::string_view kSchemaPrefix = "pg_catalog.";
  std::string name = ConvertToLower(text);
  if (name.starts_with(kSchemaPrefix)) name.erase(0, kSchemaPrefix.size());
  if (name == "simple") return kSimpleConfiguration;
  if (name == "english") return kEnglishConfiguration;
  if (kUnsupportedLanguages.find(" " + name + " ") != std::string_view::npos)
    FailUnsupported(fmt::format("text search configuration \"{}\"", name));
  Fail(sqlstate::kUndefinedObject, "text search configuration \"{}\" does not exist", name);
}

std::string FormatConfiguration(Oid configuration) {
  if (configuration == kSimpleConfiguration) return "simple";
  return configuration == kEnglishConfiguration ? "english" : std::to_string(configuration);
}

std::vector<DocumentWord> NormalizeDocument(Oid configuration, std::string_view text) {
  if (configuration != kSimpleConfiguration && configuration != kEnglishConfiguration) {
    Fail(sqlstate::kUndefinedObject, "text search configuration with OID {} does not exist",
         configuration);
  }
  std::vector<DocumentWord> words;
  EnglishDictionary dictionary;
  uint16_t position = 0;
  TokenizeDocument(text, [&](std::string_view token, bool is_word) {
    CheckWork(kWorkPerWord);
    if (token.size() > kMaxLexemeBytes) return;
    if (position < kMaxLexemePosition) ++position;
    std::string lexeme = ConvertToLower(token);
    if (is_word && configuration == kEnglishConfiguration)
      lexeme = dictionary.Normalize(std::move(lexeme));
    if (!lexeme.empty()) words.push_back({std::move(lexeme), position});
  });
  return words;
}

}  // namespace kintsugi::types
