#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <span>
#include <string>

// SQLite's DROP reads every page that it frees. So a large table or index only leaves the schema,
// and the root pages of its B-trees wait in kDroppedTreeTable. Nothing else refers to those trees,
// so a TreeScan can list their pages on snapshots, and ShardFile::FreeDroppedTrees() frees them.
// Each placement does that at its own time. See journal/isolating-long-work.md.
//
// The functions return SQLite's result code, and require that no statement is running.
namespace kintsugi::storage {

// Has the column `root_page`, and exists only while it has a row.
inline constexpr const char* kDroppedTreeTable = "kintsugi_dropped_trees";

// Loads the schema if needed.
bool HasDroppedTrees(sqlite3* connection);

// Sets `*is_large` to whether the table or index `name` exists and is worth detaching.
int MeasureTree(sqlite3* connection, const std::string& name, bool* is_large);
// Removes the index `name` from the schema, or that table with its indexes and triggers.
int DetachTrees(sqlite3* connection, const std::string& name);
int ForgetDroppedTrees(sqlite3* connection, std::span<const uint32_t> root_page_numbers);

}  // namespace kintsugi::storage
