#pragma once

#include <cstddef>
#include <string>

namespace kintsugi::sql {

// SQLite's parser stack holds 100 entries. If the generated statement `sql` may need more, this
// moves its nested WITH entries and deep subqueries to the statement's own WITH clause. SQLite
// resolves an entry's columns where it is used, so it may still read those of outer queries.
// `name_count` is the highest number of a name w<number> in `sql`.
std::string HoistDeepSubqueries(std::string sql, size_t name_count);

}  // namespace kintsugi::sql
