#include "coordinator/execution/subscribed_keys.h"

#include "sql/ddl/triggers.h"
#include "subscription/target_table.h"

namespace kintsugi::coordinator {

void DeferSubscribedKeys(const catalog::Catalog& catalog, TableId written_table_id,
                         bool only_inserts, rpc::Statement& write) {
  const catalog::Table* table = catalog.FindTable(written_table_id);
  if (table == nullptr) return;
  for (const catalog::Constraint& key : table->constraints()) {
    if (key.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    sql::ddl::DeferForeignKey(catalog, {catalog, *table, key}, /*is_parent_write=*/false,
                              write.mutable_transaction_state());
  }
  if (only_inserts) return;
  for (const auto [child, key] : catalog.GetReferencingConstraints(written_table_id)) {
    if (!subscription::ShareSubscription(catalog, *table, *child)) continue;
    sql::ddl::DeferForeignKey(catalog, {catalog, *child, *key}, /*is_parent_write=*/true,
                              write.mutable_transaction_state());
  }
}

}  // namespace kintsugi::coordinator
