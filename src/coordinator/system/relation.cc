#include "coordinator/system/relation.h"

#include <absl/strings/str_split.h>

#include "types/context.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

Relation BuildRelation(const RelationDefinition& definition, Schema schema) {
  Relation relation{.definition = definition, .schema = schema};
  relation.declaration.id = definition.oid;
  const std::vector<std::string> columns = absl::StrSplit(std::string(definition.columns), ", ");
  for (const std::string& column : columns) {
    const std::vector<std::string> parts =
        absl::StrSplit(column, absl::MaxSplits(absl::ByAnyChar(" ="), 2));
    const types::TypeInfo* type = types::FindTypeByName(parts.at(1));
    KINTSUGI_CHECK(type != nullptr);
    relation.declaration.columns.push_back({parts[0], type->oid});
    std::optional<types::Value>& constant = relation.constants.emplace_back();
    if (parts.size() == 2) continue;
    const Result<types::Value> value =
        parts[2] == "null" ? types::Value::Null() : types::ParseText(type->oid, parts[2], {});
    KINTSUGI_CHECK(value.ok());
    constant = *value;
  }
  return relation;
}

std::vector<Relation> BuildRelations() {
  std::vector<Relation> relations;
  const auto add = [&](std::span<const RelationDefinition> definitions, Schema schema) {
    for (const RelationDefinition& definition : definitions) {
      relations.push_back(BuildRelation(definition, schema));
    }
  };
  add(GetCatalogObjectRelations(), kCatalogSchema);
  add(GetCatalogServerRelations(), kCatalogSchema);
  add(GetCatalogTypeRelations(), kCatalogSchema);
  add(GetCatalogDependencyRelations(), kCatalogSchema);
  add(GetCatalogFunctionRelations(), kCatalogSchema);
  add(GetEmptyCatalogRelations(), kCatalogSchema);
  add(GetSubscriptionRelations(), kCatalogSchema);
  add(GetInformationSchemaRelations(), kInformationSchema);
  add(GetClusterRelations(), kKintsugiSchema);
  return relations;
}

}  // namespace

std::span<const Relation> GetSystemRelations() {
  static const std::vector<Relation> relations = BuildRelations();
  return relations;
}

const Relation* FindSystemRelation(types::Oid oid) {
  if (oid >= catalog::kFirstObjectId) return nullptr;
  for (const Relation& relation : GetSystemRelations()) {
    if (relation.definition.oid == oid) return &relation;
  }
  return nullptr;
}

const Relation* FindSystemRelation(std::string_view schema, std::string_view name) {
  for (const Relation& relation : GetSystemRelations()) {
    if (relation.definition.name == name && relation.schema.name == schema) return &relation;
  }
  return nullptr;
}

void RowBuilder::Add(std::initializer_list<Cell> cells) {
  const Cell* cell = cells.begin();
  for (const std::optional<types::Value>& constant : relation_.constants) {
    KINTSUGI_CHECK(constant || cell != cells.end());
    types::AppendValue(constant ? constant->view() : (cell++)->value, &batch_.rows);
  }
  KINTSUGI_CHECK(cell == cells.end());
  ++batch_.row_count;
}

Cell MakeTimestamp(int64_t unix_time_us) {
  return KeepIf(unix_time_us != 0, types::ConvertUnixToTimestamp(unix_time_us));
}

}  // namespace kintsugi::coordinator
