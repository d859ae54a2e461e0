#pragma once

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/ddl/editor.h"

// The table options expire_column and expire_after.
namespace kintsugi::sql::ddl {

// Applies WITH (...) or SET (...), and adds the index that expiry needs if there is none.
Status SetTableOptions(Editor& editor, catalog::Table* table, const NodeList& options);
// Resetting either option ends the expiry.
void ResetTableOptions(catalog::Table* table, const NodeList& options);
// Fails if an edit has taken away what the table's expiry depends on.
Status CheckExpiry(const catalog::Table& table);

// Makes the pending expiry active, with an index of its own unless the table has one.
void ActivateExpiryWithIndex(Editor& editor, catalog::Table* table);
// Removes that index if another can serve the expiry, or if `new_index_name` is its name.
void RemoveProvisionalIndex(catalog::Table* table, std::string_view new_index_name = {});

// Makes the expiry pending if its index has been dropped, as pg_restore --clean does.
void SuspendExpiryWithoutIndex(Editor& editor, catalog::Table* table);
// Returns the stored form of the interval `text`.
Result<std::string> ParseExpiryAge(const std::string& text);

}  // namespace kintsugi::sql::ddl
