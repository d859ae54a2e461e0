#include "subscription/target_table.h"

#include <algorithm>
#include <array>
#include <map>

#include "catalog/global_indexes.h"
#include "catalog/names.h"
#include "subscription/source.h"
#include "types/type.h"

namespace kintsugi::subscription {
namespace {

int ComputeRank(const catalog::Catalog& catalog, const catalog::Table& table,
                std::map<uint32_t, int>* ranks) {
  const auto [entry, is_new] = ranks->try_emplace(table.id(), 0);
  int rank = entry->second;
  for (const catalog::Constraint& key : table.constraints()) {
    if (!is_new || key.referenced_table_id() == 0) continue;
    const catalog::Table& parent = *catalog.FindTable(key.referenced_table_id());
    rank = std::max(rank, 1 + ComputeRank(catalog, parent, ranks));
  }
  return entry->second = rank;
}

bool HasCanonicalText(types::Oid type) {
  namespace oid = types::oid;
  return std::ranges::count(
             std::array{oid::kBool, oid::kInt2, oid::kInt4, oid::kInt8, oid::kText, oid::kVarchar,
                        oid::kBytea, oid::kUuid, oid::kDate, oid::kTimestamp, oid::kTimestamptz},
             type) > 0;
}

// The casts to other types with a modifier would truncate a value that an assignment refuses.
bool MayRound(types::Type source_type, types::Type type) {
  namespace oid = types::oid;
  if (type.typmod < 0 || type == source_type) return false;
  const types::Oid element_oid = types::GetElementType(type.oid);
  return std::ranges::count(std::array{oid::kNumeric, oid::kTimestamp, oid::kTimestamptz,
                                       oid::kTime, oid::kInterval},
                            element_oid == oid::kInvalid ? type.oid : element_oid) > 0;
}

// Whether different values of the source may be equal here, such as two timestamps of one date.
bool MayLosePrecision(types::Type source_type, types::Type type) {
  namespace oid = types::oid;
  constexpr types::Oid kFirstUserOid = 16384;
  constexpr int32_t kMaxTimePrecision = 6;
  const bool is_timestamp = type.oid == oid::kTimestamp || type.oid == oid::kTimestamptz;
  if (MayRound(source_type, type) && !(is_timestamp && type.typmod >= kMaxTimePrecision))
    return true;
  // The stream does not give the base type of a domain.
  if (source_type.oid >= kFirstUserOid) return is_timestamp || type.oid == oid::kDate;
  return source_type.oid != type.oid && type.oid != oid::kText && type.oid != oid::kVarchar &&
         std::ranges::count(std::array{oid::kInt2, oid::kInt4, oid::kInt8}, source_type.oid) == 0;
}

// Returns the sorted source columns of a unique index, or none unless they identify every row.
std::vector<size_t> ListKeyIndexes(const catalog::Table& table, const catalog::Index& index,
                                   const SourceTable& source) {
  if (!index.is_unique() || index.has_predicate()) return {};
  std::vector<size_t> indexes;
  for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
    const catalog::Column* column = catalog::FindColumn(table, key->column_id());
    if (column == nullptr || !column->is_not_null()) return {};
    const auto name = std::ranges::find(source.column_names, column->name());
    if (name == source.column_names.end()) return {};
    indexes.push_back(name - source.column_names.begin());
  }
  std::ranges::sort(indexes);
  return indexes;
}

}  // namespace

Result<TargetTable> TargetTable::Resolve(const catalog::Catalog& catalog, uint32_t database_id,
                                         SourceTablePtr source) {
  const catalog::SearchPath path{.database_id = database_id};
  const catalog::Schema* schema =
      catalog::NameResolver(catalog.definitions(), path).FindSchema(source->schema_name);
  const catalog::Table* table =
      schema == nullptr ? nullptr
                        : catalog.FindTable(catalog::MakeFullName(schema->id(), source->name));
  if (table == nullptr) {
    return MakeError(sqlstate::kUndefinedTable, "the published table \"{}.{}\" does not exist here",
                     source->schema_name, source->name);
  }
  std::map<uint32_t, int> ranks;
  TargetTable target{.quoted_name = QuoteTableName(*source),
                     .id = table->id(),
                     .rank = ComputeRank(catalog, *table, &ranks)};
  for (const catalog::TableConstraint& key : catalog.GetReferencingConstraints(table->id())) {
    target.has_unsubscribed_child |= !ShareSubscription(catalog, *table, *key.table);
  }
  for (const catalog::Constraint& key : table->constraints()) {
    if (key.referenced_table_id() != 0) target.parent_ids.push_back(key.referenced_table_id());
  }
  std::vector<bool> loses_precision;
  for (size_t index = 0; index < source->column_names.size(); ++index) {
    const catalog::Column* column = catalog::FindColumn(*table, source->column_names[index]);
    if (column == nullptr) {
      return MakeError(sqlstate::kUndefinedColumn, "table \"{}\" lacks the published column \"{}\"",
                       source->name, source->column_names[index]);
    }
    target.is_canonical.push_back(HasCanonicalText(column->type_oid()));
    const types::Type type{column->type_oid(), column->type_modifier()};
    const types::Type source_type =
        source->column_types.empty() ? type : source->column_types[index];
    target.rounding_casts.emplace_back();
    if (MayRound(source_type, type)) target.rounding_casts.back() = "::" + types::FormatType(type);
    loses_precision.push_back(MayLosePrecision(source_type, type));
    if (column->identity() == catalog::IDENTITY_ALWAYS ||
        (table->kind() == catalog::TABLE_DISTRIBUTED &&
         column->id() == table->distribution_column_id())) {
      target.fixed_indexes.push_back(index);
    }
  }
  // Whole rows need not differ.
  if (!source->has_full_identity) target.key_indexes = source->identity_indexes;
  for (const catalog::Index& index : table->indexes()) {
    const std::vector<size_t> key = ListKeyIndexes(*table, index, *source);
    if (source->has_full_identity &&
        (target.key_indexes.empty() || (index.is_primary() && !key.empty()))) {
      target.key_indexes = key;
    }
    target.has_unique_key |= !key.empty() && key == target.key_indexes;
  }
  target.has_ambiguous_key =
      !target.key_indexes.empty() && !target.has_unique_key && !source->has_unique_identity;
  target.can_replace_rows =
      target.has_unique_key && !target.has_unsubscribed_child &&
      std::ranges::none_of(table->constraints(), &catalog::Constraint::is_not_valid);
  target.has_canonical_key = std::ranges::all_of(target.key_indexes, [&](size_t index) {
    return target.is_canonical[index] && !loses_precision[index];
  });
  for (const catalog::Column& column : table->columns()) {
    if (!column.has_generation()) target.stored_column_names.push_back(column.name());
  }
  target.source = std::move(source);
  return target;
}

std::string TargetTable::RenderCopy() const {
  return fmt::format("COPY {} ({}) FROM STDIN", quoted_name, QuoteNames(source->column_names));
}

Status TargetTable::AddNameToError(const Status& status) const {
  if (status.ok()) return status;
  Error error = status.error();
  error.message = fmt::format("table {}: {}", quoted_name, error.message);
  return error;
}

bool IsSubscribed(const catalog::Subscription& subscription, const SourceTable& table) {
  return std::ranges::any_of(subscription.relations(), [&](const auto& relation) {
    return relation.schema_name() == table.schema_name && relation.name() == table.name;
  });
}

bool ShareSubscription(const catalog::Catalog& catalog, const catalog::Table& left,
                       const catalog::Table& right) {
  return std::ranges::any_of(catalog.data().subscriptions(), [&](const auto& subscription) {
    const catalog::SearchPath path{.database_id = subscription.database_id()};
    const catalog::NameResolver names(catalog.definitions(), path);
    const auto has_table = [&](const catalog::Table& table) {
      if (!names.IsInDatabase(table.schema_id())) return false;
      return IsSubscribed(subscription,
                          {.schema_name = std::string(names.GetSchemaName(table.schema_id())),
                           .name = table.name()});
    };
    return has_table(left) && has_table(right);
  });
}

}  // namespace kintsugi::subscription
