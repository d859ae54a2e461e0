#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// The type tsvector, which is stored in its output format. The functions throw Failure.
namespace kintsugi::types {

inline constexpr size_t kMaxLexemeBytes = 2046;
inline constexpr uint16_t kMaxLexemePosition = 16383;
inline constexpr size_t kMaxPositionCount = 256;
inline constexpr std::string_view kWeightLetters = "DCBA";

struct LexemePosition {
  uint16_t index = 0;
  uint8_t weight = 0;  // An index of kWeightLetters.
};

struct Lexeme {
  std::string word;
  std::vector<LexemePosition> positions;
};

struct SearchVector {
  static SearchVector Parse(std::string_view text);
  static SearchVector Decode(std::string_view stored);
  static SearchVector TakeBinary(std::string_view* input);

  // Sorts the lexemes and their positions, and merges duplicates.
  void Normalize(size_t max_position_count = kMaxPositionCount);
  // These require a normalized vector.
  std::string Encode() const;
  void AppendBinary(std::string* output) const;

  std::vector<Lexeme> lexemes;
};

// Reads a stored vector's lexemes without copying them.
class LexemeReader {
 public:
  explicit LexemeReader(std::string_view stored) : unread_(stored) {}

  // Returns false after the last lexeme.
  bool Advance();
  // Valid until the next Advance().
  std::string_view word() const { return word_; }
  std::vector<LexemePosition> DecodePositions() const;

 private:
  std::string_view unread_;
  std::string_view word_;
  std::string_view positions_;
  std::string unescaped_word_;
};

int CompareSearchVectors(std::string_view left, std::string_view right);

// Returns the index of `letter`, in either case, in kWeightLetters, or -1.
int FindWeight(char letter);
// Removes a quoted or bare lexeme from `*input`. A bare one ends at a space, a colon or one of
// `delimiters`. Returns "" after a syntax error.
std::string TakeLexeme(std::string_view* input, std::string_view delimiters);
void AppendQuotedLexeme(std::string_view word, std::string* output);
// Removes a lexeme of the binary format, which ends with a zero byte.
std::string TakeBinaryLexeme(std::string_view* input);

}  // namespace kintsugi::types
