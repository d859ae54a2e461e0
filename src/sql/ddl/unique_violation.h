#pragma once

#include <string>

#include "catalog/catalog.h"
#include "common/status.h"

namespace kintsugi::sql {

// SQLite names the index that a row violates, but not its values. This returns a true condition for
// a BEFORE trigger, which notes them for the error, or "" if no unique index has a column.
std::string RenderKeyNote(const catalog::Table& table);

// The error without its detail.
Error MakeUniqueViolation(const catalog::Table& table, const catalog::Index& index);

// Rewrites a shard's unique violation, which names physical objects, as PostgreSQL reports it.
// Returns any other status unchanged.
Status TranslateUniqueViolation(const Status& status, const catalog::Catalog& catalog);

}  // namespace kintsugi::sql
