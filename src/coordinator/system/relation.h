#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/tagged_integer.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/system/system_context.h"
#include "sql/system_catalog.h"
#include "types/value.h"

namespace kintsugi::metadata {
struct Snapshot;
}  // namespace kintsugi::metadata

namespace kintsugi::coordinator {

using Schema = catalog::SystemSchema;
using catalog::kCatalogSchema;
using catalog::kInformationSchema;
using catalog::kKintsugiSchema;

// Of pg_stat_activity, whose rows the session collects.
inline constexpr types::Oid kActivityRelationOid = 12222;
// Of pg_locks, to whose advisory locks the session adds the other waits.
inline constexpr types::Oid kLocksRelationOid = 12073;
// Of pg_stat_statements, kintsugi.shard_statistics and pg_stat_user_tables, whose rows the session
// collects too.
inline constexpr types::Oid kStatementStatisticsOid = 13180;
inline constexpr types::Oid kShardStatisticsOid = 13181;
inline constexpr types::Oid kTableStatisticsOid = 13185;

inline constexpr types::Oid kTypeOid = 1247;
inline constexpr types::Oid kClassOid = 1259;
inline constexpr types::Oid kExtensionOid = 3079;
inline constexpr types::Oid kConstraintOid = 2606;
inline constexpr types::Oid kFunctionOid = 1255;
inline constexpr types::Oid kTriggerOid = 2620;
inline constexpr types::Oid kNamespaceOid = 2615;
inline constexpr types::Oid kSequenceValuesOid = 13160;

class RowBuilder;

// A relation with neither function has no rows.
struct RelationDefinition {
  types::Oid oid = 0;
  std::string_view name;
  // "name type, ..." with the names of pg_type.typname. "name type=text" is a constant column, and
  // "name type=null" is always NULL.
  std::string_view columns;
  void (*read_catalog)(const SystemContext& context, RowBuilder& rows) = nullptr;
  // May run on a background thread.
  void (*read_cluster)(const metadata::Snapshot& snapshot, RowBuilder& rows) = nullptr;
  // Gets a snapshot that has all earlier commands of all coordinators, at the cost of a commit.
  void (*read_latest)(const SystemContext& context, const metadata::Snapshot& snapshot,
                      RowBuilder& rows) = nullptr;
};

std::span<const RelationDefinition> GetCatalogDependencyRelations();
std::span<const RelationDefinition> GetEmptyCatalogRelations();
std::span<const RelationDefinition> GetCatalogFunctionRelations();
std::span<const RelationDefinition> GetCatalogObjectRelations();
std::span<const RelationDefinition> GetCatalogServerRelations();
std::span<const RelationDefinition> GetCatalogTypeRelations();
std::span<const RelationDefinition> GetInformationSchemaRelations();
std::span<const RelationDefinition> GetClusterRelations();
std::span<const RelationDefinition> GetSubscriptionRelations();

struct Relation {
  RelationDefinition definition;
  Schema schema;
  sql::SystemRelation declaration;
  std::vector<std::optional<types::Value>> constants;  // One for each column.
};

// Every system relation. Immutable and thread-safe. The lookups return null if nothing matches.
std::span<const Relation> GetSystemRelations();
const Relation* FindSystemRelation(types::Oid oid);
const Relation* FindSystemRelation(std::string_view schema, std::string_view name);

// One value of a row. It does not own its bytes.
struct Cell {
  Cell(std::nullptr_t) {}
  template <std::integral T>
  Cell(T number) : value(types::ValueView::Integer(static_cast<int64_t>(number))) {}
  template <typename Tag, typename Integer>
  Cell(TaggedInteger<Tag, Integer> id) : Cell(Integer{id}) {}
  Cell(std::string_view text) : value(types::ValueView::Text(text)) {}
  Cell(const std::string& text) : value(types::ValueView::Text(text)) {}
  Cell(const char* text) : value(types::ValueView::Text(text)) {}
  Cell(const types::Value& other) : value(other) {}

  types::ValueView value;
};

// Returns NULL unless `is_present`.
inline Cell KeepIf(bool is_present, Cell cell) { return is_present ? cell : Cell(nullptr); }
inline Cell KeepIfNotEmpty(std::string_view text) { return KeepIf(!text.empty(), text); }
// Returns NULL for 0.
Cell MakeTimestamp(int64_t unix_time_us);

class RowBuilder {
 public:
  explicit RowBuilder(const Relation& relation)
      : relation_(relation), batch_{.column_count = relation.constants.size()} {}

  // `cells` are the columns that are not constant, in order.
  void Add(std::initializer_list<Cell> cells);
  RowBatch TakeRows() { return std::move(batch_); }

 private:
  const Relation& relation_;
  RowBatch batch_;
};

}  // namespace kintsugi::coordinator
