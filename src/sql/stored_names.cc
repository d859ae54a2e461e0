#include "sql/stored_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include "catalog/functions.h"
#include "sql/catalog_types.h"
#include "sql/lexer.h"
#include "types/enum_labels.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

using Kind = StoredName::Kind;
namespace oid = types::oid;

constexpr std::string_view kPrefix = "kintsugi:";
constexpr std::string_view kKindNames[] = {
    "", "type:", "key:", "relation:", "member:", "function:"};

uint32_t ParseId(const std::string& text) {
  uint32_t id = 0;
  return absl::SimpleAtoi(text, &id) ? id : 0;
}

StoredName ParseToken(const Token& token) {
  return token.kind == Token::Kind::kQuotedIdentifier ? ParseStoredName(token.GetIdentifier())
                                                      : StoredName();
}

// Without the prefix E, so that the token is of kind kString.
std::string QuoteString(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

// Returns the encoded labels of `type`, with each label replaced by its sort key.
std::string MakeKeyLabels(types::Oid type) {
  const types::EnumLabels labels(types::FindEnumLabels(type).value_or(""));
  std::vector<types::EnumLabels::Entry> entries;
  for (uint32_t i = 0; i < labels.size(); ++i)
    entries.push_back({labels.GetEntry(i).sort_key, labels.GetEntry(i).sort_key});
  return types::EnumLabels::Encode(entries);
}

// Returns "" if the object does not exist.
std::string FormatCurrentName(const StoredName& name, const catalog::Catalog& catalog,
                              const catalog::NameResolver& names) {
  if (name.GetType() != oid::kInvalid) return types::FormatType(name.GetType());
  if (const catalog::Function* function =
          catalog::FindFunction(catalog.data(), name.GetFunctionId())) {
    const std::vector<const catalog::Function*> visible = names.FindFunctions("", function->name());
    return FormatObjectName(names, function->schema_id(), function->name(),
                            !visible.empty() && visible[0]->schema_id() == function->schema_id());
  }
  if (const catalog::Sequence* sequence = catalog.FindSequence(ParseId(name.argument))) {
    return QuoteString(
               FormatRelationName(catalog, names.path(), sequence->schema_id(), sequence->name())) +
           "::regclass";
  }
  const catalog::Extension* extension = names.FindExtension(name.GetExtensionName());
  if (extension == nullptr) return {};
  if (name.argument.ends_with('.'))
    return types::QuoteIdentifier(names.GetSchemaName(extension->schema_id()));
  return FormatObjectName(names, extension->schema_id(),
                          name.argument.substr(name.argument.find('.') + 1),
                          names.HasExtension("", extension->name()));
}

}  // namespace

std::string StoredName::Format() const {
  return fmt::format("\"{}{}{}\"", kPrefix, kKindNames[static_cast<int>(kind)], argument);
}

types::Oid StoredName::GetType() const {
  return kind == Kind::kType || kind == Kind::kEnumKey ? ParseId(argument) : oid::kInvalid;
}

uint32_t StoredName::GetFunctionId() const {
  return kind == Kind::kFunction ? ParseId(argument) : 0;
}

std::string_view StoredName::GetExtensionName() const {
  if (GetType() == oid::kCitext) return "citext";
  return kind == Kind::kMember ? std::string_view(argument).substr(0, argument.find('.')) : "";
}

StoredName ParseStoredName(std::string_view identifier) {
  if (!identifier.starts_with(kPrefix)) return {};
  identifier.remove_prefix(kPrefix.size());
  for (size_t i = 1; i < std::size(kKindNames); ++i) {
    if (!identifier.starts_with(kKindNames[i])) continue;
    return {static_cast<Kind>(i), std::string(identifier.substr(kKindNames[i].size()))};
  }
  return {};
}

std::vector<StoredName> ListStoredNames(std::string_view text) {
  std::vector<StoredName> names;
  if (text.find(kPrefix) == std::string_view::npos) return names;
  for (const Token& token : ReadTokens(text)) {
    if (StoredName name = ParseToken(token); name.kind != Kind::kNone)
      names.push_back(std::move(name));
  }
  return names;
}

bool HasStoredName(types::Type type) {
  return type.domain != oid::kInvalid || types::IsUserType(type.oid) || type.oid == oid::kCitext ||
         types::GetElementType(type.oid) == oid::kCitext;
}

std::string FormatStoredType(types::Type type) {
  if (type.domain == oid::kInvalid && types::GetElementType(type.oid) == oid::kCitext)
    return FormatStoredType(oid::kCitext) + "[]";
  return StoredName{Kind::kType,
                    std::to_string(type.domain != oid::kInvalid ? type.domain : type.oid)}
      .Format();
}

std::string FormatStoredEnum(types::Oid type, types::ValueView value) {
  const std::string labels = MakeKeyLabels(type);
  const types::EnumLabelScope scope(labels);
  return QuoteString(types::FormatText(type, value, {})) +
         "::" + StoredName{Kind::kEnumKey, std::to_string(type)}.Format();
}

Result<types::Value> ParseStoredEnum(types::Oid type, std::string_view text) {
  const std::string labels = MakeKeyLabels(type);
  const types::EnumLabelScope scope(labels);
  return types::ParseText(type, text, {});
}

std::string ExpandStoredNames(std::string_view text, const catalog::Catalog& catalog,
                              const catalog::SearchPath& path) {
  if (text.find(kPrefix) == std::string_view::npos) return std::string(text);
  const catalog::NameResolver names(catalog.definitions(), path);
  const CatalogTypeScope scope(names);
  constexpr size_t kCastTokenCount = 3;  // Two colons and the type.
  const std::vector<Token> tokens = ReadTokens(text);
  std::string output;
  size_t copied_size = 0;
  for (size_t i = 0; i < tokens.size(); ++i) {
    const StoredName name = ParseToken(tokens[i]);
    std::string replacement = FormatCurrentName(name, catalog, names);
    if (replacement.empty()) continue;
    size_t offset = tokens[i].offset;
    if (name.kind == Kind::kEnumKey && i >= kCastTokenCount &&
        tokens[i - kCastTokenCount].offset >= copied_size) {
      const Token& literal = tokens[i - kCastTokenCount];
      const Result<types::Value> value =
          ParseStoredEnum(name.GetType(), literal.text.substr(1, literal.text.size() - 2));
      if (!value.ok()) continue;
      offset = literal.offset;
      replacement.insert(0, QuoteString(types::FormatText(name.GetType(), *value, {})) + "::");
      // A view keeps the cast that its author wrote.
      if (i + kCastTokenCount < tokens.size() && tokens[i + 1].IsSymbol(':') &&
          ParseToken(tokens[i + kCastTokenCount]).GetType() == name.GetType()) {
        i += kCastTokenCount;
      }
    }
    // An operator that the path finds needs no OPERATOR(schema.symbol).
    if (const size_t end = text.find(')', offset);
        name.argument.ends_with('.') && i >= 2 && i + 2 < tokens.size() &&
        tokens[i - 2].offset >= copied_size && end != std::string_view::npos &&
        tokens[i + 2].offset < end && names.HasExtension("", name.GetExtensionName())) {
      output.append(text.substr(copied_size, tokens[i - 2].offset - copied_size))
          .append(text.substr(tokens[i + 2].offset, end - tokens[i + 2].offset));
      copied_size = end + 1;
      continue;
    }
    output.append(text.substr(copied_size, offset - copied_size)).append(replacement);
    copied_size = tokens[i].offset + tokens[i].text.size();
  }
  return output.append(text.substr(copied_size));
}

}  // namespace kintsugi::sql
