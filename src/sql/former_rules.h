#pragma once

#include <optional>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/table_expression.h"

// A check or an index stores SQLite text, which may have the rules of an earlier version.
namespace kintsugi::sql {

struct Relation;

// Returns the expression as it compiles now, if that may have other results than the stored one.
std::optional<catalog::Expression> RecompileIfStale(const catalog::Table& table,
                                                    const catalog::Expression& expression,
                                                    TableExpressionKind kind,
                                                    const catalog::NameResolver& names = {});

// Sets has_former_rules in the table's stale unique indexes. Returns whether it has any.
bool MarkStaleUniqueIndexes(catalog::Table* table, const catalog::NameResolver& names = {});

// Gives the triggers of the table's stale checks the current rules, and sets has_former_rules in
// its unique indexes. Returns whether it has changed anything.
bool AdoptCurrentRules(catalog::Table* table);

// Fails if former rules would decide whether the rows of `write` are valid. `has_former_triggers`
// says that the catalog precedes AdoptCurrentRules.
Status RefuseFormerRules(const Relation& write, bool has_former_triggers);

}  // namespace kintsugi::sql
