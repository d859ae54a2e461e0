#pragma once

#include "catalog/null_guards.h"
#include "sql/ddl/editor.h"

namespace kintsugi::sql::ddl {

// Sets `are_nulls_equal` of the table's unique `index`, and adds its guard.
Status AddNullGuard(Editor& editor, catalog::Table* table, catalog::Index* index);

// Also renames its guard.
void RenameIndex(catalog::Table* table, const catalog::Index& index, const std::string& new_name);

}  // namespace kintsugi::sql::ddl
