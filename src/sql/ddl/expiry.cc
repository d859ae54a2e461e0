#include "sql/ddl/expiry.h"

#include "types/io.h"
#include "types/values/interval.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr std::string_view kColumnOption = "expire_column";
constexpr std::string_view kAgeOption = "expire_after";
constexpr int64_t kMaxAgeUs = int64_t{1000} * 360 * 86'400'000'000;

// An unquoted name is parsed as a type name.
Result<std::string> GetOptionText(const pg_query::DefElem& option) {
  if (option.arg().has_string()) return option.arg().string().sval();
  const pg_query::TypeName& name = option.arg().type_name();
  if (name.names_size() == 1 && name.typmods().empty() && name.array_bounds().empty()) {
    return GetNames(name.names()).back();
  }
  return MakeError(sqlstate::kInvalidParameterValue, "option \"{}\" requires a string",
                   option.defname());
}

const catalog::Index& AddExpiryIndex(Editor& editor, catalog::Table* table,
                                     const std::string& suffix) {
  const catalog::Column& column = *catalog::FindColumn(*table, table->expiry().column_id());
  catalog::Index index;
  index.set_name(editor.ChooseName(*table, {column.name()}, suffix, Editor::NameUse::kRelation));
  index.set_id(editor.AllocateId());
  index.add_keys()->set_column_id(column.id());
  return *table->add_indexes() = std::move(index);
}

}  // namespace

Result<std::string> ParseExpiryAge(const std::string& text) {
  ASSIGN_OR_RETURN(const types::Value value, types::ParseText(types::oid::kInterval, text, {}));
  const types::Int128 age_us = types::Interval::Decode(value.bytes()).GetSpan();
  if (age_us < 0 || age_us > kMaxAgeUs) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "option \"{}\" must be between 0 and 1000 years, and is \"{}\"", kAgeOption,
                     text);
  }
  return std::string(value.bytes());
}

Status SetTableOptions(Editor& editor, catalog::Table* table, const NodeList& options) {
  NodeList other_options;
  for (const pg_query::Node& node : options) {
    const pg_query::DefElem& option = node.def_elem();
    if (!option.defnamespace().empty() ||
        (option.defname() != kColumnOption && option.defname() != kAgeOption)) {
      *other_options.Add() = node;
      continue;
    }
    ASSIGN_OR_RETURN(const std::string text, GetOptionText(option));
    if (option.defname() == kAgeOption) {
      ASSIGN_OR_RETURN(*table->mutable_expiry()->mutable_age(), ParseExpiryAge(text));
    } else {
      ASSIGN_OR_RETURN(const catalog::Column* column, ResolveColumn(table, text));
      table->mutable_expiry()->set_column_id(column->id());
    }
  }
  RETURN_IF_ERROR(CheckStorageOptions(other_options));
  if (!table->has_expiry()) return {};
  const catalog::Column* column = catalog::FindColumn(*table, table->expiry().column_id());
  if (column == nullptr || table->expiry().age().empty()) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "options \"{}\" and \"{}\" must be set together", kColumnOption, kAgeOption);
  }
  if (catalog::FindExpiryIndex(*table) == nullptr) {
    const catalog::Index& index = AddExpiryIndex(editor, table, "idx");
    editor.AddNotice(fmt::format("creating index \"{}\" for expiry", index.name()));
  }
  return CheckExpiry(*table);
}

void ResetTableOptions(catalog::Table* table, const NodeList& options) {
  for (const pg_query::Node& node : options) {
    const std::string& name = node.def_elem().defname();
    if (name != kColumnOption && name != kAgeOption) continue;
    table->clear_expiry();
    table->clear_pending_expiry();
  }
}

void ActivateExpiryWithIndex(Editor& editor, catalog::Table* table) {
  *table->mutable_expiry() = table->pending_expiry().expiry();
  table->clear_pending_expiry();
  if (catalog::FindExpiryIndex(*table) != nullptr) return;
  table->mutable_expiry()->set_provisional_index_id(
      AddExpiryIndex(editor, table, "expiry_idx").id());
}

void RemoveProvisionalIndex(catalog::Table* table, std::string_view new_index_name) {
  const catalog::Index* index = catalog::FindIndex(*table, table->expiry().provisional_index_id());
  if (index == nullptr) return;
  catalog::Table edited = *table;
  RemoveIf(edited.mutable_indexes(), [&](const auto& other) { return other.id() == index->id(); });
  if (index->name() != new_index_name && catalog::FindExpiryIndex(edited) == nullptr) return;
  table->mutable_indexes()->Swap(edited.mutable_indexes());
  table->mutable_expiry()->clear_provisional_index_id();
}

void SuspendExpiryWithoutIndex(Editor& editor, catalog::Table* table) {
  const catalog::Column* column = catalog::FindColumn(*table, table->expiry().column_id());
  if (column == nullptr || catalog::FindExpiryIndex(*table) != nullptr) return;
  editor.AddNotice(
      fmt::format("rows of table \"{}\" do not expire until column \"{}\" has an index again",
                  table->name(), column->name()),
      "01000");
  *table->mutable_pending_expiry()->mutable_expiry() = table->expiry();
  table->clear_expiry();
}

Status CheckExpiry(const catalog::Table& table) {
  if (!table.has_expiry()) return {};
  if (table.kind() == catalog::TABLE_REFERENCE) {
    return MakeUnsupportedError("expiry of a reference table");
  }
  const catalog::Column* column = catalog::FindColumn(table, table.expiry().column_id());
  if (column == nullptr || catalog::FindExpiryIndex(table) == nullptr) {
    return AddErrorDetail(MakeError(sqlstate::kDependentObjectsStillExist,
                                    "cannot drop the {} that the expiry of table \"{}\" depends on",
                                    column == nullptr ? "column" : "index", table.name()),
                          "", fmt::format("Use ALTER TABLE ... RESET ({}) first.", kAgeOption));
  }
  const types::Oid type = column->type_oid();
  if (type == types::oid::kTimestamptz || type == types::oid::kTimestamp ||
      type == types::oid::kDate) {
    return {};
  }
  return MakeError(sqlstate::kDatatypeMismatch,
                   "{} \"{}\" must be a timestamp or a date, and has type {}", kColumnOption,
                   column->name(), types::FormatType(type));
}

}  // namespace kintsugi::sql::ddl
