#pragma once

#include <map>
#include <vector>

#include "catalog/catalog.h"
#include "sql/plan.h"
#include "sql/tree/relation.h"

// What a session needs to tell whether a write has changed a row that a locking cursor has yet to
// return. These functions require that conditions are pushed down.
namespace kintsugi::sql {

// `columns` are the variables of the result of `query`.
std::vector<LockedScan> ListLockedScans(Relation* query, const std::vector<VariableId>& columns);

// Adds the tables in which the foreign key checks of `write` may search.
void AddForeignKeyScans(const Relation& write, const catalog::Catalog& catalog,
                        std::vector<LockedScan>* scans);

// Returns, by column id, constants and parameters of which each row that the UPDATE or DELETE
// `write` changes has one.
std::map<uint32_t, std::vector<ShardKey>> FindChangedValues(const Relation& write);

// The same for the rows that pass `filter`, which is null or the parent of a table's scan.
std::map<uint32_t, std::vector<ShardKey>> FindListedValues(const Relation* filter);

// The unique indexes in which `write` may find a duplicate on the shard of its row.
std::vector<const catalog::Index*> ListCheckedIndexes(const Relation& write);
// By column id: expressions of which each row of `write` stores one. It has only columns of
// `index`, and only those whose source is a short list.
std::map<uint32_t, std::vector<ShardKey>> FindWrittenValues(const Relation& write,
                                                            const catalog::Index& index);

}  // namespace kintsugi::sql
