#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "sql/plan.h"

// An index stores the rules of its time zones. After an update of tzdata, a unique one would admit
// rows that are duplicates under the new rules, and refuse others, until it is rebuilt.
namespace kintsugi::sql {

struct Relation;

// Returns the unique indexes to which `write` may add entries.
std::vector<catalog::TableIndex> ListExtendedUniqueIndexes(const Relation& write);

// Appends the zones of those indexes.
void AddIndexZones(const Relation& write, const catalog::NameResolver& names,
                   std::vector<IndexZone>* zones);

// Fails with 40001 if the cluster has other rules for one of plan.index_zones than its index. If
// the rows prevent the rebuild, the index gets has_former_rules: see RefuseFormerRules.
Status CheckIndexZones(const Plan& plan);

}  // namespace kintsugi::sql
