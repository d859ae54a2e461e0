#pragma once

#include <span>

#include "subscription/blocking_client.h"
#include "subscription/target_table.h"

// The statements that write changes to one table.
namespace kintsugi::subscription {

using TupleList = std::span<const Tuple* const>;

Status InsertRows(BlockingClient& client, const TargetTable& table, TupleList rows);
// Each row keeps its key, and no two have the same. Fails as UpdateRow does, but may instead insert
// a missing row whose values are all known.
Status UpdateRows(BlockingClient& client, const TargetTable& table, TupleList rows);
// Deletes the rows, and inserts them with their new values, so that they may exchange unique
// values. Requires table.can_replace_rows. Fails with P0002 if one is missing, or they are too
// large.
Status ReplaceRows(BlockingClient& client, const TargetTable& table, TupleList rows);
// Fails with P0002 unless exactly one row has the key. Without a key, it changes one of the rows
// that equal `old_row`.
Status UpdateRow(BlockingClient& client, const TargetTable& table, const Tuple& old_row,
                 const Tuple& new_row);
// Fails with P0002 if the table has the key of one of `rows`.
Status CheckKeysAreAbsent(BlockingClient& client, const TargetTable& table, TupleList rows);

// A key may be missing, since its insert may have been merged. Fails with P0002 if several rows
// have one key. Without a key, it deletes one equal row for each of `rows`, or fails with P0002.
Status DeleteRows(BlockingClient& client, const TargetTable& table, TupleList rows);

bool HasAllValues(const Tuple& row);
// The text of the row's key.
std::string EncodeKey(const TargetTable& table, const Tuple& row);

}  // namespace kintsugi::subscription
