#include "types/search_tokens.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "types/builtins/builtins.h"
#include "types/hash.h"
#include "types/row.h"
#include "types/sqlite_functions.h"
#include "types/text_search/query.h"
#include "types/text_search/vector.h"
#include "types/user_types.h"
#include "types/values/json.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using Kind = TokenQuery::Kind;
using Tokens = std::vector<int64_t>;

// Further operands of a conjunction hardly narrow the search.
constexpr size_t kMaxConjunctCount = 32;
// Each step of a search visits all the operands of a disjunction.
constexpr size_t kMaxDisjunctCount = 1000;
constexpr size_t kTrigramBytes = 3;

uint64_t HashBytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// SQLite stores a token in 6 bytes.
int64_t MakeToken(std::string_view bytes, uint64_t seed) {
  return static_cast<int64_t>(HashBytes(bytes, seed)) >> 16;
}

int64_t MakeValueToken(Oid type, ValueView value, uint64_t seed) {
  return MakeToken("value", HashValue(type, value) + seed);
}

// The token of a top-level key or string, for the operator ?.
int64_t MakeExistenceToken(std::string_view text, uint64_t seed) { return MakeToken(text, ~seed); }

// A token for each scalar, with the keys above it. Containment ignores positions in arrays.
void AddJsonPaths(std::string_view text, uint64_t path_hash, Tokens* tokens) {
  CheckWork(EstimateWorkForBytes(text.size()));
  const auto add_scalar = [tokens](const Json& scalar, uint64_t hash) {
    const Oid type = scalar.kind == JsonKind::kNumber ? oid::kNumeric : oid::kText;
    tokens->push_back(MakeValueToken(type, ValueView::Text(scalar.text), hash));
  };
  JsonLevelReader reader(text);
  if (reader.value().is_scalar()) return add_scalar(reader.value(), path_hash);
  for (Json child; reader.ReadChild(&child);) {
    const uint64_t hash = reader.value().is_object() ? HashBytes(child.key, path_hash) : path_hash;
    if (child.is_scalar()) {
      add_scalar(child, hash);
    } else {
      AddJsonPaths(child.source, hash, tokens);
    }
  }
}

void AddJsonKeys(std::string_view text, uint64_t seed, Tokens* tokens) {
  JsonLevelReader reader(text);
  if (reader.value().is_scalar())
    return tokens->push_back(MakeExistenceToken(reader.value().text, seed));
  for (Json child; reader.ReadChild(&child);) {
    if (reader.value().is_object() || child.kind == JsonKind::kString)
      tokens->push_back(
          MakeExistenceToken(reader.value().is_object() ? child.key : child.text, seed));
  }
}

// Unlike pg_trgm's, these are all the byte triples, since only LIKE and = search them.
void AddTrigrams(std::string_view text, uint64_t seed, Tokens* tokens) {
  const std::string lower = ConvertToLower(text);
  for (size_t i = 0; i + kTrigramBytes <= lower.size(); ++i)
    tokens->push_back(MakeToken({&lower[i], kTrigramBytes}, seed));
}

void AddPatternTrigrams(std::string_view pattern, uint64_t seed, Tokens* tokens) {
  std::string literal;
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i] == '%' || pattern[i] == '_') {
      AddTrigrams(std::exchange(literal, {}), seed, tokens);
    } else if (pattern[i] != '\\' || ++i < pattern.size()) {
      literal += pattern[i];
    }
  }
  AddTrigrams(literal, seed, tokens);
}

Tokens ListTokens(const TokenKey& key, ValueView value) {
  Tokens tokens;
  const uint64_t seed = key.key_number;
  switch (key.kind) {
    case TokenKind::kValue:
      return {MakeValueToken(key.type, value, seed)};
    case TokenKind::kElements: {
      const ArrayView array = DecodeArray(value);
      for (const ValueView element : array.elements)
        tokens.push_back(MakeValueToken(array.element_type, element, seed));
      break;
    }
    case TokenKind::kJson:
      AddJsonKeys(value.bytes(), seed, &tokens);
      [[fallthrough]];
    case TokenKind::kJsonPaths:
      AddJsonPaths(value.bytes(), seed, &tokens);
      break;
    case TokenKind::kLexemes:
      for (LexemeReader reader(value.bytes()); reader.Advance();)
        tokens.push_back(MakeToken(reader.word(), seed));
      break;
    case TokenKind::kTrigrams:
      AddTrigrams(value.bytes(), seed, &tokens);
  }
  return tokens;
}

void RemoveDuplicates(Tokens* tokens) {
  std::ranges::sort(*tokens);
  tokens->erase(std::unique(tokens->begin(), tokens->end()), tokens->end());
}

TokenQuery ConvertSearchQuery(const SearchQuery& source, uint64_t seed) {
  using SourceKind = SearchQuery::Kind;
  if (source.kind == SourceKind::kNot || source.is_prefix) return {};
  if (source.kind == SourceKind::kLexeme) return {Kind::kToken, MakeToken(source.word, seed)};
  TokenQuery query{
      source.kind == SourceKind::kOr || source.kind == SourceKind::kEmpty ? Kind::kOr : Kind::kAnd};
  for (const SearchQuery& operand : source.operands) query.Add(ConvertSearchQuery(operand, seed));
  return query;
}

TokenQuery MakeQuery(const TokenKey& key, std::string_view symbol, ValueView operand) {
  const uint64_t seed = key.key_number;
  if (key.kind == TokenKind::kLexemes)
    return ConvertSearchQuery(SearchQuery::Decode(operand.bytes()), seed);
  Tokens tokens;
  if (symbol == "?") {
    tokens = {MakeExistenceToken(operand.bytes(), seed)};
  } else if (symbol.starts_with('?')) {
    const ArrayView names = DecodeArray(operand);
    for (const ValueView name : names.elements) {
      if (!name.is_null()) tokens.push_back(MakeExistenceToken(name.bytes(), seed));
    }
  } else if (symbol.starts_with('~')) {
    AddPatternTrigrams(operand.bytes(), seed, &tokens);
  } else if (key.kind == TokenKind::kJson) {
    AddJsonPaths(operand.bytes(), seed, &tokens);
  } else {
    tokens = ListTokens(key, operand);
  }
  RemoveDuplicates(&tokens);
  TokenQuery query{symbol == "?|" || symbol == "&&" ? Kind::kOr : Kind::kAnd};
  for (const int64_t token : tokens) query.Add({Kind::kToken, token});
  return query;
}

TokenKey DecodeKey(const Call& call) {
  return {static_cast<int>(call[0].integer()), static_cast<TokenKind>(call[1].integer()),
          static_cast<Oid>(call[2].integer())};
}

std::string RenderKeyCall(std::string_view name, const TokenKey& key,
                          std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(),
                   {std::to_string(key.key_number), std::to_string(static_cast<int>(key.kind)),
                    std::to_string(key.type)});
  return RenderCall({&Registry::Get().GetInternal(name)}, arguments);
}

bool ReadQuery(RowReader& reader, TokenQuery* query) {
  ValueView fields[2];
  if (!reader.ReadRow(fields)) return false;
  query->kind = static_cast<Kind>(fields[0].integer());
  if (query->kind == Kind::kToken) query->token = fields[1].integer();
  for (int64_t i = 0; query->kind != Kind::kToken && i < fields[1].integer(); ++i) {
    if (!ReadQuery(reader, &query->operands.emplace_back())) return false;
  }
  return true;
}

}  // namespace

std::optional<TokenKey> TokenKey::Find(int key_number, Oid type, std::string_view operator_class) {
  const bool is_text = type == oid::kText || type == oid::kVarchar;
  const auto make_key = [&](bool fits, TokenKind kind, Oid stored_type = oid::kInvalid) {
    return fits ? std::optional(TokenKey{key_number, kind, stored_type}) : std::nullopt;
  };
  if (operator_class == "jsonb_path_ops")
    return make_key(type == oid::kJsonb, TokenKind::kJsonPaths);
  if (operator_class == "gin_trgm_ops") return make_key(is_text, TokenKind::kTrigrams);
  const auto accepts = [&](std::string_view name) {
    return operator_class.empty() || operator_class == name;
  };
  if (type == oid::kJsonb) return make_key(accepts("jsonb_ops"), TokenKind::kJson);
  if (type == oid::kTsvector) return make_key(accepts("tsvector_ops"), TokenKind::kLexemes);
  if (GetElementType(type) != oid::kInvalid)
    return make_key(accepts("array_ops") && IsComparable(type), TokenKind::kElements);
  return make_key(operator_class.empty() && IsComparable(type) && type != oid::kCitext,
                  TokenKind::kValue,
                  IsEnum(type) ? oid::kEnumValue
                  : is_text    ? oid::kText
                               : type);
}

bool TokenKey::IsOperatorClass(std::string_view name) {
  return name == "array_ops" || name == "gin_trgm_ops" || name == "jsonb_ops" ||
         name == "jsonb_path_ops" || name == "tsvector_ops";
}

std::string_view TokenKey::GetExtensionName() const {
  return kind == TokenKind::kValue ? "btree_gin" : kind == TokenKind::kTrigrams ? "pg_trgm" : "";
}

bool TokenKey::SupportsOperator(std::string_view symbol, Oid operand_type) const {
  switch (kind) {
    case TokenKind::kValue:
      return symbol == "=" &&
             AreHashCompatible(type, IsEnum(operand_type) ? oid::kEnumValue : operand_type);
    case TokenKind::kElements:
      return symbol == "@>" || symbol == "&&" || symbol == "=";
    case TokenKind::kJson:
    case TokenKind::kJsonPaths:
      return symbol == "@>" ||
             (kind == TokenKind::kJson && (symbol == "?" || symbol == "?|" || symbol == "?&"));
    case TokenKind::kLexemes:
      return symbol == "@@";
    default:
      return operand_type == oid::kText && (symbol == "~~" || symbol == "~~*" || symbol == "=");
  }
}

std::string TokenKey::RenderTokens(const std::string& value) const {
  return RenderKeyCall("$search_tokens", *this, {value});
}

std::string TokenKey::RenderQuery(std::string_view symbol, const std::string& operand) const {
  return RenderKeyCall("$search_query", *this, {RenderLiteral(ValueView::Text(symbol)), operand});
}

void DecodeTokens(std::string_view blob, Tokens* tokens) {
  for (; blob.size() >= sizeof(int64_t); blob.remove_prefix(sizeof(int64_t)))
    std::memcpy(&tokens->emplace_back(), blob.data(), sizeof(int64_t));
}

std::optional<TokenQuery> TokenQuery::Decode(std::string_view bytes) {
  TokenQuery conjunction;
  for (RowReader reader(bytes); !reader.at_end();) {
    TokenQuery query;
    if (!ReadQuery(reader, &query)) return std::nullopt;
    if (!query.MatchesAll()) conjunction.operands.push_back(std::move(query));
  }
  return conjunction;
}

void TokenQuery::Encode(std::string* output) const {
  if (matches_all) return TokenQuery().Encode(output);
  AppendValue(ValueView::Integer(static_cast<int64_t>(kind)), output);
  AppendValue(ValueView::Integer(kind == Kind::kToken ? token : std::ssize(operands)), output);
  for (const TokenQuery& operand : operands) operand.Encode(output);
}

void TokenQuery::Add(TokenQuery operand) {
  const bool is_omitted =
      operand.MatchesAll() ||
      operands.size() == (kind == Kind::kAnd ? kMaxConjunctCount : kMaxDisjunctCount);
  matches_all |= is_omitted && kind == Kind::kOr;
  if (!is_omitted) operands.push_back(std::move(operand));
}

void RegisterSearchTokenFunctions(Registry& registry) {
  using namespace oid;
  // kBytea stands for the key's type, and for that of the operand.
  registry.Add("$search_tokens", {kInt4, kInt4, kOid, kBytea}, kBytea, [](const Call& call) {
    Tokens tokens = ListTokens(DecodeKey(call), call[3]);
    RemoveDuplicates(&tokens);
    return std::string(reinterpret_cast<const char*>(tokens.data()),
                       tokens.size() * sizeof(int64_t));
  });
  registry.Add("$search_query", {kInt4, kInt4, kOid, kText, kBytea}, kBytea, [](const Call& call) {
    std::string bytes;
    MakeQuery(DecodeKey(call), call[3].bytes(), call[4]).Encode(&bytes);
    return bytes;
  });
}

}  // namespace kintsugi::types
