#pragma once

#include <functional>

#include "catalog/catalog.h"
#include "subscription/target.h"

namespace kintsugi::subscription {

// Fills the subscription's tables from one snapshot of the source, parents first, and commits the
// snapshot's position. The tables must be empty, unless an earlier copy was interrupted: its
// snapshot is gone, so its rows are truncated. `on_rows` gets the size of each written part.
Status CopyTables(const catalog::Subscription& subscription, const catalog::Catalog& catalog,
                  Target& target, const std::stop_token& stop,
                  const std::function<void(uint64_t row_count)>& on_rows);

}  // namespace kintsugi::subscription
