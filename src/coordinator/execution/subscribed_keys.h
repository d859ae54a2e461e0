#pragma once

#include "catalog/catalog.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// For a write of a subscription's worker. The source sends the effects of its referential actions
// as changes, in an order that need not satisfy a foreign key before the transaction's end. So a
// key of a subscribed table runs no action, and is checked at the commit.
void DeferSubscribedKeys(const catalog::Catalog& catalog, TableId written_table_id,
                         bool only_inserts, rpc::Statement& write);

}  // namespace kintsugi::coordinator
