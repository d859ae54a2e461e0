#pragma once

#include <span>

#include "subscription/blocking_client.h"
#include "subscription/target_table.h"

// The statements that write changes to one table. All but InsertRows require that it has a key.
namespace kintsugi::subscription {

using TupleList = std::span<const Tuple* const>;

Status InsertRows(BlockingClient& client, const TargetTable& table, TupleList rows);
// Each row keeps its key, and no two have the same. Fails as UpdateRow does, but may instead insert
// a missing row whose values are all known.
Status UpdateRows(BlockingClient& client, const TargetTable& table, TupleList rows);
// Fails with P0002 unless exactly one row has the key.
Status UpdateRow(BlockingClient& client, const TargetTable& table, const Tuple& old_row,
                 const Tuple& new_row);
// A row may be missing, since the subscriber's own foreign key may have deleted it.
Status DeleteRows(BlockingClient& client, const TargetTable& table, TupleList rows);

bool HasAllValues(const Tuple& row);

}  // namespace kintsugi::subscription
