#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "types/type.h"

// An inverted index maps each value to tokens, and a condition to a query over tokens. Every value
// that satisfies the condition matches the query, and so may others. A token is a hash that shards
// store, so it must never change. See journal/inverted-indexes.md.
namespace kintsugi::types {

// Stored SQLite text has these numbers.
enum class TokenKind : uint8_t {
  kValue = 0,      // btree_gin
  kElements = 1,   // array_ops
  kJsonPaths = 2,  // jsonb_path_ops
  kJson = 3,       // jsonb_ops
  kLexemes = 4,    // tsvector_ops
  kTrigrams = 5,   // gin_trgm_ops
};

// One key of an inverted index.
struct TokenKey {
  // `operator_class` is empty for the type's default. Returns nullopt if it does not fit `type`.
  static std::optional<TokenKey> Find(int key_number, Oid type, std::string_view operator_class);

  static bool IsOperatorClass(std::string_view name);

  // The extension that has the operator class, or "".
  std::string_view GetExtensionName() const;
  // Whether the index can search for `key symbol operand`.
  bool SupportsOperator(std::string_view symbol, Oid operand_type) const;

  // These return SQLite text, whose value is NULL if that of the operand is.
  // A blob of the value's tokens, which DecodeTokens reads.
  std::string RenderTokens(const std::string& value) const;
  // An encoded TokenQuery. The concatenation of several is their conjunction.
  std::string RenderQuery(std::string_view symbol, const std::string& operand) const;

  int key_number = 0;
  TokenKind kind = TokenKind::kValue;
  Oid type = oid::kInvalid;
};

// The text of a call of kintsugi_note_postings, which storage/execution/posting_writer.h
// describes, starts with this.
inline constexpr std::string_view kPostingCallPrefix = "kintsugi_note_postings(";

void DecodeTokens(std::string_view blob, std::vector<int64_t>* tokens);

struct TokenQuery {
  // An empty kAnd matches every row, and an empty kOr none.
  enum class Kind : uint8_t { kAnd, kOr, kToken };

  // Returns nullopt if `bytes` are malformed.
  static std::optional<TokenQuery> Decode(std::string_view bytes);
  void Encode(std::string* output) const;
  // Adds an operand to a kAnd or kOr. Afterwards only the whole query can match every row.
  void Add(TokenQuery operand);
  bool MatchesAll() const { return matches_all || (kind == Kind::kAnd && operands.empty()); }

  Kind kind = Kind::kAnd;
  int64_t token = 0;
  bool matches_all = false;
  std::vector<TokenQuery> operands = {};
};

}  // namespace kintsugi::types
