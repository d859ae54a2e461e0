#include "sql/ddl/affected_names.h"

#include <set>

#include "common/probe.h"
#include "rpc/table_names.h"
#include "sql/ddl/staged_tables.h"

namespace kintsugi::sql::ddl {
namespace {

// The schema history keeps the names, and each deferred statement is searched for them.
constexpr size_t kMaxNameCount = 32;

// Also for the tables of jobs, which have no id.
bool NamesTable(const rpc::SchemaStep& step) {
  return step.kind() == rpc::SchemaStep::CREATE_TABLE ||
         step.kind() == rpc::SchemaStep::RENAME_TABLE || step.kind() == rpc::SchemaStep::DROP_TABLE;
}

}  // namespace

std::optional<std::vector<std::string>> FindAffectedNames(const catalog::Catalog& old_catalog,
                                                          const catalog::Catalog& new_catalog,
                                                          const MigrationOptions& options,
                                                          const rpc::SchemaSteps& steps) {
  std::set<TableId> changed_ids = FindChangedTables(old_catalog, new_catalog);
  changed_ids.insert(options.truncated_table_ids.begin(), options.truncated_table_ids.end());
  for (const auto& entry : options.conversions) changed_ids.insert(entry.first);
  std::set<std::string> names;
  for (const rpc::SchemaStep& step : steps) {
    if (NamesTable(step)) names.insert(step.name());
    for (const std::string* text : {&step.name(), &step.sql(), &step.hidden_index().table_name()}) {
      for (const TableId id : rpc::ListNamedTables(*text)) changed_ids.insert(id);
    }
  }
  if (changed_ids.size() > kMaxNameCount) return std::nullopt;
  for (const catalog::Catalog* catalog : {&old_catalog, &new_catalog}) {
    const std::set<TableId> affected_ids = KINTSUGI_SAFETY_RULE("cascades_need_migration")
                                               ? FindInteractingTables(*catalog, changed_ids)
                                               : changed_ids;
    for (const TableId id : affected_ids) names.insert(catalog::GetPhysicalTableName(id));
  }
  if (names.size() > kMaxNameCount) return std::nullopt;
  return std::vector(names.begin(), names.end());
}

}  // namespace kintsugi::sql::ddl
