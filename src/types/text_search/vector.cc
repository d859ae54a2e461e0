#include "types/text_search/vector.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "types/values/failure.h"
#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr size_t kMaxVectorBytes = (1 << 20) - 1;
constexpr int kWeightShift = 14;

// Returns false after a syntax error.
bool TakePositions(std::string_view* input, std::vector<LexemePosition>* positions) {
  do {
    input->remove_prefix(1);
    if (input->empty() || !IsDigit(input->front())) return false;
    LexemePosition& position = positions->emplace_back();
    for (; !input->empty() && IsDigit(input->front()); input->remove_prefix(1)) {
      position.index =
          std::min<int>(position.index * 10 + (input->front() - '0'), kMaxLexemePosition);
    }
    if (position.index == 0) return false;
    for (; !input->empty() && input->front() != ',' && !IsSpace(input->front());
         input->remove_prefix(1)) {
      const int weight = FindWeight(input->front() == '*' ? 'A' : input->front());
      if (IsDigit(input->front())) continue;
      if (weight < 0 || position.weight != 0) return false;
      position.weight = weight;
    }
  } while (input->starts_with(','));
  return true;
}

// The size of the words and positions in PostgreSQL, which limits and orders vectors.
size_t ComputeDataSize(const SearchVector& vector) {
  size_t size = 0;
  for (const Lexeme& lexeme : vector.lexemes) {
    size += lexeme.word.size();
    if (!lexeme.positions.empty()) size += size % 2 + 2 * (lexeme.positions.size() + 1);
  }
  return size;
}

int CompareLexemes(const Lexeme& left, const Lexeme& right) {
  if (left.positions.empty() != right.positions.empty()) return left.positions.empty() ? 1 : -1;
  if (const int order = left.word.compare(right.word); order != 0) return order;
  if (left.positions.size() != right.positions.size())
    return left.positions.size() < right.positions.size() ? 1 : -1;
  for (size_t i = 0; i < left.positions.size(); ++i) {
    if (const int order = right.positions[i].index - left.positions[i].index; order != 0)
      return order;
    if (const int order = right.positions[i].weight - left.positions[i].weight; order != 0)
      return order;
  }
  return 0;
}

}  // namespace

int FindWeight(char letter) {
  return static_cast<int>(kWeightLetters.find(absl::ascii_toupper(letter)));
}

std::string TakeLexeme(std::string_view* input, std::string_view delimiters) {
  const bool is_quoted = input->starts_with('\'');
  std::string word;
  for (input->remove_prefix(is_quoted ? 1 : 0); !input->empty(); input->remove_prefix(1)) {
    const char c = input->front();
    if (c == '\\' || (is_quoted && input->starts_with("''"))) {
      input->remove_prefix(1);
      if (input->empty()) return {};
    } else if (is_quoted && c == '\'') {
      input->remove_prefix(1);
      return word;
    } else if (!is_quoted && (IsSpace(c) || (c == ':' && !word.empty()) ||
                              delimiters.find(c) != std::string_view::npos)) {
      break;
    }
    word += input->front();
  }
  return is_quoted ? "" : word;
}

void AppendQuotedLexeme(std::string_view word, std::string* output) {
  output->push_back('\'');
  for (const char c : word) output->append(c == '\'' || c == '\\' ? 2 : 1, c);
  output->push_back('\'');
}

std::string TakeBinaryLexeme(std::string_view* input) {
  std::string word(TakeBytes(input, std::min(input->find('\0'), input->size())));
  TakeBytes(input, 1);
  CheckUtf8(word);
  if (word.empty() || word.size() > kMaxLexemeBytes)
    Fail(sqlstate::kInvalidBinaryRepresentation, "a lexeme has {} bytes", word.size());
  return word;
}

SearchVector SearchVector::Parse(std::string_view text) {
  SearchVector vector;
  for (std::string_view input = text;;) {
    while (!input.empty() && IsSpace(input.front())) input.remove_prefix(1);
    if (input.empty()) break;
    Lexeme& lexeme = vector.lexemes.emplace_back(Lexeme{TakeLexeme(&input, "")});
    if (lexeme.word.empty() ||
        (input.starts_with(':') && !TakePositions(&input, &lexeme.positions)))
      Fail(sqlstate::kSyntaxError, "syntax error in tsvector: \"{}\"", text);
    if (lexeme.word.size() > kMaxLexemeBytes)
      Fail(sqlstate::kProgramLimitExceeded, "word is too long ({} bytes, max {} bytes)",
           lexeme.word.size(), kMaxLexemeBytes);
  }
  vector.Normalize();
  return vector;
}

SearchVector SearchVector::Decode(std::string_view stored) {
  SearchVector vector;
  for (LexemeReader reader(stored); reader.Advance();)
    vector.lexemes.push_back({std::string(reader.word()), reader.DecodePositions()});
  return vector;
}

SearchVector SearchVector::TakeBinary(std::string_view* input) {
  SearchVector vector;
  for (auto count = TakeBigEndian<uint32_t>(input); count > 0; --count) {
    Lexeme& lexeme = vector.lexemes.emplace_back(Lexeme{TakeBinaryLexeme(input)});
    for (auto position_count = TakeBigEndian<uint16_t>(input); position_count > 0;
         --position_count) {
      const auto bits = TakeBigEndian<uint16_t>(input);
      lexeme.positions.push_back({static_cast<uint16_t>(bits & kMaxLexemePosition),
                                  static_cast<uint8_t>(bits >> kWeightShift)});
      if (lexeme.positions.back().index == 0)
        ThrowFailure(sqlstate::kInvalidBinaryRepresentation, "a lexeme has position 0");
    }
  }
  vector.Normalize();
  return vector;
}

void SearchVector::Normalize(size_t max_position_count) {
  std::ranges::sort(lexemes, {}, &Lexeme::word);
  std::vector<Lexeme> merged;
  for (Lexeme& lexeme : lexemes) {
    if (merged.empty() || merged.back().word != lexeme.word) {
      merged.push_back(std::move(lexeme));
    } else {
      std::ranges::copy(lexeme.positions, std::back_inserter(merged.back().positions));
    }
  }
  for (auto& [word, positions] : merged) {
    std::ranges::sort(positions, {}, [](LexemePosition position) {
      return std::pair(position.index, -position.weight);
    });
    const auto has_same_index = [](const auto& left, const auto& right) {
      return left.index == right.index;
    };
    positions.erase(std::unique(positions.begin(), positions.end(), has_same_index),
                    positions.end());
    positions.resize(std::min(positions.size(), max_position_count));
  }
  lexemes = std::move(merged);
}

std::string SearchVector::Encode() const {
  if (const size_t size = ComputeDataSize(*this); size > kMaxVectorBytes) {
    Fail(sqlstate::kProgramLimitExceeded,
         "string is too long for tsvector ({} bytes, max {} bytes)", size, kMaxVectorBytes);
  }
  std::string text;
  for (const Lexeme& lexeme : lexemes) {
    if (!text.empty()) text += ' ';
    AppendQuotedLexeme(lexeme.word, &text);
    for (const LexemePosition& position : lexeme.positions) {
      text += &position == lexeme.positions.data() ? ':' : ',';
      AppendInteger(position.index, &text);
      if (position.weight != 0) text += kWeightLetters[position.weight];
    }
  }
  return text;
}

void SearchVector::AppendBinary(std::string* output) const {
  AppendBigEndian<uint32_t>(lexemes.size(), output);
  for (const Lexeme& lexeme : lexemes) {
    output->append(lexeme.word).push_back('\0');
    AppendBigEndian<uint16_t>(lexeme.positions.size(), output);
    for (const LexemePosition position : lexeme.positions)
      AppendBigEndian<uint16_t>(position.weight << kWeightShift | position.index, output);
  }
}

bool LexemeReader::Advance() {
  if (unread_.size() < 2) return false;
  size_t end = 1;
  while (end < unread_.size() && unread_[end] != '\'' && unread_[end] != '\\') ++end;
  if (unread_.substr(end).starts_with('\'') && !unread_.substr(end).starts_with("''")) {
    word_ = unread_.substr(1, end - 1);
    unread_.remove_prefix(end + 1);
  } else {
    word_ = unescaped_word_ = TakeLexeme(&unread_, "");
  }
  positions_ = unread_.substr(0, unread_.find(' '));
  unread_.remove_prefix(std::min(positions_.size() + 1, unread_.size()));
  return true;
}

std::vector<LexemePosition> LexemeReader::DecodePositions() const {
  std::vector<LexemePosition> positions;
  if (std::string_view input = positions_; !input.empty()) TakePositions(&input, &positions);
  return positions;
}

int CompareSearchVectors(std::string_view left, std::string_view right) {
  if (left == right) return 0;
  constexpr size_t kEntryBytes = 4;
  const SearchVector first = SearchVector::Decode(left);
  const SearchVector second = SearchVector::Decode(right);
  const auto compute_sizes = [](const SearchVector& vector) {
    return std::pair(ComputeDataSize(vector) + kEntryBytes * vector.lexemes.size(),
                     vector.lexemes.size());
  };
  if (const auto order = compute_sizes(first) <=> compute_sizes(second); std::is_neq(order))
    return std::is_lt(order) ? -1 : 1;
  for (size_t i = 0; i < first.lexemes.size(); ++i) {
    if (const int order = CompareLexemes(first.lexemes[i], second.lexemes[i]); order != 0)
      return order;
  }
  return 0;
}

}  // namespace kintsugi::types
