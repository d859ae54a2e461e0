#include <xxhash.h>

#include "sql/ddl/user_types.h"
#include "sql/lexer.h"
#include "types/enum_labels.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr size_t kMaxLabelBytes = 63;
// Each column of the type, and each of its shards, has a copy of the labels.
constexpr int kMaxValueCount = 2000;

// Returns the number of values if there is no match.
int FindValueIndex(const catalog::UserType& type, const std::string& label) {
  return static_cast<int>(std::ranges::find(type.enum_values(), label, &catalog::EnumValue::label) -
                          type.enum_values().begin());
}

Result<int> ResolveValueIndex(const catalog::UserType& type, const std::string& label) {
  if (const int index = FindValueIndex(type, label); index < type.enum_values_size()) return index;
  return MakeError(sqlstate::kInvalidParameterValue, "\"{}\" is not an existing enum label", label);
}

Status CheckNewLabel(const catalog::UserType& type, const std::string& label) {
  if (label.size() > kMaxLabelBytes) {
    return AddErrorDetail(MakeError(sqlstate::kInvalidName, "invalid enum label \"{}\"", label),
                          fmt::format("Labels must be {} bytes or less.", kMaxLabelBytes));
  }
  if (FindValueIndex(type, label) == type.enum_values_size()) return {};
  return MakeError(sqlstate::kDuplicateObject, "enum label \"{}\" already exists", label);
}

// PostgreSQL's enumsortorder for a new value at `index`. It numbers the others again if none is
// free.
float ChooseSortOrder(catalog::UserType* type, int index) {
  auto& values = *type->mutable_enum_values();
  if (index == values.size()) return index == 0 ? 1 : values[index - 1].sort_order() + 1;
  if (index == 0) return values[0].sort_order() - 1;
  const float middle = (values[index - 1].sort_order() + values[index].sort_order()) / 2;
  if (middle != values[index - 1].sort_order() && middle != values[index].sort_order())
    return middle;
  for (int i = 0; i < values.size(); ++i) values[i].set_sort_order(static_cast<float>(i + 1));
  return ChooseSortOrder(type, index);
}

Status InsertValue(Editor& editor, catalog::UserType* type, int index, const std::string& label) {
  auto& values = *type->mutable_enum_values();
  if (values.size() >= kMaxValueCount) {
    return MakeError(sqlstate::kProgramLimitExceeded, "an enum can have at most {} values",
                     kMaxValueCount);
  }
  catalog::EnumValue value;
  value.set_id(editor.AllocateId());
  value.set_label(label);
  value.set_sort_order(ChooseSortOrder(type, index));
  value.set_sort_key(types::MakeEnumSortKey(index > 0 ? values[index - 1].sort_key() : "",
                                            index < values.size() ? values[index].sort_key() : ""));
  values.Add(std::move(value));
  std::rotate(values.pointer_begin() + index, values.pointer_end() - 1, values.pointer_end());
  return {};
}

// Rows may have the key of a value that was added in lost metadata. With this suffix on the keys of
// added values, only the same label gets that key again. No suffix changes the order of a result of
// MakeEnumSortKey, and the leading '0' leaves the whole range for the next key.
std::string MakeSortKeySuffix(std::string_view label) {
  constexpr int kHashCharacterCount = 3;
  constexpr uint64_t kRadix = 'z' - '0';
  std::string suffix = "0";
  uint64_t hash = XXH3_64bits(label.data(), label.size());
  for (int i = 0; i < kHashCharacterCount; ++i, hash /= kRadix) {
    suffix += static_cast<char>('1' + hash % kRadix);
  }
  return suffix;
}

void EncodeLabels(catalog::UserType* type) {
  std::vector<types::EnumLabels::Entry> entries;
  for (const catalog::EnumValue& value : type->enum_values())
    entries.push_back({value.sort_key(), value.label()});
  type->set_enum_labels(types::EnumLabels::Encode(entries));
}

}  // namespace

Status CreateEnum(Editor& editor, const pg_query::CreateEnumStmt& statement) {
  ASSIGN_OR_RETURN(catalog::UserType * type, AddType(editor, statement.type_name()));
  for (const pg_query::Node& node : statement.vals()) {
    const Status status = CheckNewLabel(*type, node.string().sval());
    if (status.HasCode(sqlstate::kDuplicateObject))
      return MakeError(sqlstate::kUniqueViolation, "{}", status.error().message);
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(InsertValue(editor, type, type->enum_values_size(), node.string().sval()));
  }
  EncodeLabels(type);
  return {};
}

Status AlterEnum(Editor& editor, const ParsedStatement& parsed) {
  const pg_query::AlterEnumStmt& statement = parsed.node->alter_enum_stmt();
  ASSIGN_OR_RETURN(catalog::UserType * type,
                   ResolveOwnedType(editor, statement.type_name(), pg_query::OBJECT_TYPE));
  if (type->has_domain())
    return MakeError(sqlstate::kWrongObjectType, "{} is not an enum",
                     types::FormatType(GetTypeOid(*type)));
  // The syntax tree does not tell an empty label from an omitted one.
  const std::vector<Token> tokens = ReadTokens(parsed.text);
  const Token& keyword = tokens[tokens.size() - 2];
  if (keyword.IsKeyword("to") || !statement.old_val().empty()) {
    ASSIGN_OR_RETURN(const int index, ResolveValueIndex(*type, statement.old_val()));
    RETURN_IF_ERROR(CheckNewLabel(*type, statement.new_val()));
    type->mutable_enum_values(index)->set_label(statement.new_val());
  } else if (Status status = CheckNewLabel(*type, statement.new_val()); !status.ok()) {
    if (!statement.skip_if_new_val_exists() || !status.HasCode(sqlstate::kDuplicateObject))
      return status;
    editor.AddNotice(status.error().message + ", skipping", sqlstate::kDuplicateObject);
  } else {
    int index = type->enum_values_size();
    if (keyword.IsKeyword("before") || keyword.IsKeyword("after") ||
        !statement.new_val_neighbor().empty()) {
      ASSIGN_OR_RETURN(index, ResolveValueIndex(*type, statement.new_val_neighbor()));
      if (statement.new_val_is_after()) ++index;
    }
    RETURN_IF_ERROR(InsertValue(editor, type, index, statement.new_val()));
    *type->mutable_enum_values(index)->mutable_sort_key() += MakeSortKeySuffix(statement.new_val());
  }
  EncodeLabels(type);
  return PropagateType(editor, *type);
}

}  // namespace kintsugi::sql::ddl
