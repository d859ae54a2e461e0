// Input of regtype: a type as SQL's grammar spells it.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <vector>

#include "types/type.h"
#include "types/user_types.h"

namespace kintsugi::types {
namespace {

// Spellings that the grammar maps to a type and that are not its display name.
constexpr std::pair<std::string_view, std::string_view> kAliases[] = {
    {"bit varying", "varbit"},
    {"char", "bpchar"},
    {"char varying", "varchar"},
    {"dec", "numeric"},
    {"decimal", "numeric"},
    {"float", "float8"},
    {"int", "int4"},
    {"national char", "bpchar"},
    {"national char varying", "varchar"},
    {"national character", "bpchar"},
    {"national character varying", "varchar"},
    {"nchar", "bpchar"},
    {"nchar varying", "varchar"},
    {"time with time zone", "timetz"}};

struct Patterns {
  RE2 word{R"(([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)\s*)"};
  RE2 quoted_word{R"re("((?:[^"]|"")+)"\s*)re"};
  RE2 dot{R"(\.\s*)"};
  RE2 one_modifier{R"(\(\s*(-?\d+)\s*\)\s*)"};
  RE2 two_modifiers{R"(\(\s*(-?\d+)\s*,\s*(-?\d+)\s*\)\s*)"};
  RE2 array_bounds{R"((?i)(?:(?:\[\s*\d*\s*\]\s*)+|array\s*(?:\[\s*\d+\s*\]\s*)?)$)"};
  RE2 interval{"interval(?: (?:year|month|day|hour|minute|second|to))+"};
};

struct TypeSyntax {
  std::string schema;
  std::string name;  // Unquoted words are in lower case, with one space between them.
  bool is_quoted = false;
  std::vector<int32_t> modifiers;
  bool is_array = false;
};

std::optional<TypeSyntax> ParseSyntax(re2::StringPiece input, const Patterns& patterns) {
  TypeSyntax syntax;
  while (!input.empty()) {
    std::string word;
    int32_t first = 0;
    int32_t second = 0;
    const bool takes_modifiers = !syntax.name.empty() && syntax.modifiers.empty();
    if (RE2::Consume(&input, patterns.array_bounds)) {
      syntax.is_array = true;
    } else if (!syntax.is_quoted && RE2::Consume(&input, patterns.word, &word)) {
      syntax.name += (syntax.name.empty() ? "" : " ") + absl::AsciiStrToLower(word);
    } else if (syntax.name.empty() && RE2::Consume(&input, patterns.quoted_word, &word)) {
      syntax.name = absl::StrReplaceAll(word, {{"\"\"", "\""}});
      syntax.is_quoted = true;
    } else if (takes_modifiers && syntax.schema.empty() && RE2::Consume(&input, patterns.dot)) {
      syntax = {.schema = syntax.name};
    } else if (takes_modifiers && RE2::Consume(&input, patterns.one_modifier, &first)) {
      syntax.modifiers = {first};
    } else if (takes_modifiers && RE2::Consume(&input, patterns.two_modifiers, &first, &second)) {
      syntax.modifiers = {first, second};
    } else {
      return std::nullopt;
    }
  }
  if (syntax.name.empty()) return std::nullopt;
  return syntax;
}

// Replaces a name of the SQL standard by that in pg_type.
void ResolveKeywords(const Patterns& patterns, TypeSyntax* syntax) {
  constexpr int32_t kFloat4Precision = 24;
  std::string& name = syntax->name;
  if (name == "float" && syntax->modifiers.size() == 1) {
    name = syntax->modifiers[0] <= kFloat4Precision ? "float4" : "float8";
    syntax->modifiers.clear();
  } else if (name == "interval" || RE2::FullMatch(name, patterns.interval)) {
    name = "interval";
    syntax->modifiers.clear();
  }
  for (const auto& [alias, type_name] : kAliases) {
    if (alias == name) name = type_name;
  }
  for (const TypeInfo& type : GetAllTypes()) {
    if (type.display_name == name) name = type.name;
  }
}

}  // namespace

Result<Oid> ParseTypeName(std::string_view text) {
  static const auto* const patterns = new Patterns;
  const std::string input(absl::StripAsciiWhitespace({text.data(), text.size()}));
  std::optional<TypeSyntax> syntax = ParseSyntax(input, *patterns);
  if (syntax && syntax->schema.empty() && !syntax->is_quoted) ResolveKeywords(*patterns, &*syntax);
  if (!syntax || (!syntax->is_quoted && syntax->name.find(' ') != std::string::npos)) {
    return MakeError(sqlstate::kSyntaxError, "invalid type name \"{}\"", text);
  }
  if (syntax->schema == "information_schema") {
    return MakeError(sqlstate::kFeatureNotSupported, "type {} is not supported", input);
  }
  const UserTypes* user_types = FindUserTypes();
  if (user_types != nullptr &&
      (!syntax->schema.empty() || !ResolveTypeName(syntax->name, {}, false).ok())) {
    const Oid type = user_types->FindByName(syntax->schema, syntax->name);
    if (type != oid::kInvalid) return syntax->is_array ? GetArrayType(type) : type;
  }
  if (!syntax->schema.empty() && syntax->schema != "pg_catalog") {
    return MakeError(sqlstate::kUndefinedObject, "type \"{}.{}\" does not exist", syntax->schema,
                     syntax->name);
  }
  ASSIGN_OR_RETURN(const Type type,
                   ResolveTypeName(syntax->name, syntax->modifiers, syntax->is_array));
  return type.oid;
}

}  // namespace kintsugi::types
