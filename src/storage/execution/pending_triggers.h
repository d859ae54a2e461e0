#pragma once

#include <sqlite3.h>

#include <string_view>

// A shard keeps the triggers of a schema change as text in a table, until a write needs them.
// Parsing them takes most of the time to create, migrate or open a small shard, and a follower
// rarely runs them. See journal/cost-per-shard.md.
//
// The functions return SQLite's result code, and change the file within the open transaction.
namespace kintsugi::storage {

// Has the columns `name` and `sql`, and exists only while triggers are pending.
inline constexpr const char* kPendingTriggerTable = "kintsugi_pending_triggers";

// The values of a shard file's user_version. A release that does not know the table must refuse
// the file, because it would not enforce the constraints.
inline constexpr int kShardFormatVersion = 1;
inline constexpr int kShardFormatVersionWithPendingTriggers = 2;

bool HasPendingTriggers(sqlite3* connection);
int CreatePendingTriggers(sqlite3* connection);
// The same if that would take a write over a millisecond.
int CreateCostlyPendingTriggers(sqlite3* connection);
int AddPendingTrigger(sqlite3* connection, std::string_view name, std::string_view sql);
int RemovePendingTrigger(sqlite3* connection, std::string_view name, bool* was_pending);

}  // namespace kintsugi::storage
