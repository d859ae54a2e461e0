#include "sql/index_zones.h"

#include "sql/binder/write_order.h"
#include "sql/table_expression.h"
#include "sql/tree/table_layout.h"
#include "types/context.h"

namespace kintsugi::sql {
namespace {

// Returns the literal with which a new index would store the zone, or "" if it has no rules.
std::string RenderZoneRules(const std::string& zone_name) {
  const Result<types::TimeZone> zone = types::FindTimeZone(zone_name);
  const std::string rules = zone.ok() ? zone->GetRules() : "";
  return rules.empty() ? "" : types::RenderLiteral(types::ValueView::Blob(rules));
}

void AddExpressionZones(const catalog::Table& table, const catalog::Index& index,
                        const catalog::Expression& expression, const catalog::NameResolver& names,
                        std::vector<IndexZone>* zones) {
  // The length of x' and of the magic number in hexadecimal, with which all rules start.
  constexpr size_t kRulesPrefixLength = 10;
  if (expression.source().find("timezone") == std::string::npos) return;
  TableExpressionOptions options =
      MakeTableExpressionOptions(table, TableExpressionKind::kIndexExpression, names);
  options.is_stored = true;
  const Result<TableExpression> compiled = CompileTableExpression(expression.source(), options);
  if (!compiled.ok()) return;
  for (const std::string& zone_name : compiled->zone_names) {
    const std::string rules = RenderZoneRules(zone_name);
    // An abbreviation such as CET is a fixed offset, and an index of version 0.3 stores no rules.
    if (!rules.empty() && compiled->sql.find(rules) != std::string::npos &&
        expression.sql().find(rules.substr(0, kRulesPrefixLength)) != std::string::npos) {
      zones->push_back({index.name(), zone_name, expression.sql()});
    }
  }
}

std::vector<catalog::ColumnId> ListReadColumns(const catalog::Index& index) {
  const auto& predicate_ids = index.predicate().column_ids();
  std::vector<catalog::ColumnId> ids(predicate_ids.begin(), predicate_ids.end());
  for (const catalog::IndexKey& key : index.keys()) {
    const auto& expression_ids = key.expression().column_ids();
    ids.insert(ids.end(), expression_ids.begin(), expression_ids.end());
    ids.push_back(key.column_id());
  }
  return ids;
}

}  // namespace

std::vector<catalog::TableIndex> ListExtendedUniqueIndexes(const Relation& write) {
  const WriteAction& action = *write.write;
  std::vector<catalog::TableIndex> indexes;
  if (action.command == Command::kDelete) return indexes;
  for (const catalog::Index& index : write.table->indexes()) {
    if (index.is_unique() &&
        (action.command != Command::kUpdate || AssignsAny(write, ListReadColumns(index)))) {
      indexes.push_back({write.table, &index});
    }
  }
  for (const catalog::Table* table : action.cascade_targets) {
    for (const catalog::Index& index : table->indexes()) {
      if (index.is_unique()) indexes.push_back({table, &index});
    }
  }
  return indexes;
}

void AddIndexZones(const Relation& write, const catalog::NameResolver& names,
                   std::vector<IndexZone>* zones) {
  for (const auto [table, index] : ListExtendedUniqueIndexes(write)) {
    AddExpressionZones(*table, *index, index->predicate(), names, zones);
    for (const catalog::IndexKey& key : index->keys()) {
      AddExpressionZones(*table, *index, key.expression(), names, zones);
    }
  }
}

Status CheckIndexZones(const Plan& plan) {
  for (const IndexZone& zone : plan.index_zones) {
    if (zone.expression_sql.find(RenderZoneRules(zone.zone_name)) != std::string::npos) continue;
    return MakeError(sqlstate::kSerializationFailure,
                     "unique index \"{}\" is being rebuilt with the new rules of time zone \"{}\"",
                     zone.index_name, zone.zone_name);
  }
  return {};
}

}  // namespace kintsugi::sql
