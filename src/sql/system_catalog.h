#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "types/type.h"

namespace kintsugi::sql {

struct SystemColumn {
  std::string name;
  types::Type type;
};

// A read-only relation of pg_catalog, information_schema or kintsugi.
struct SystemRelation {
  uint32_t id = 0;  // Names the relation in a RowSource.
  std::vector<SystemColumn> columns;
  // If not empty, the relation is a view with this SELECT (PostgreSQL's dialect) and has no rows of
  // its own. `columns`, if not empty, then renames the query's columns and casts them.
  std::string query;
};

struct SystemArgument {
  std::string name;  // For the notation `name => value`.
  types::Type type;  // Unknown accepts any type, and passes the value cast to text.
  std::optional<std::string> default_expression;  // PostgreSQL's dialect.
};

// A function that needs the catalog or the session, or that has side effects.
struct SystemFunction {
  std::vector<SystemArgument> arguments;
  // One column for a scalar function. A column with no name takes the function's name or alias.
  std::vector<SystemColumn> result_columns;
  // If not empty, the function is a macro: this expression (PostgreSQL's dialect, over $1...)
  // replaces each call. It may hold subqueries on system relations.
  std::string expression;
  // If not empty, each call is types::RenderHostCall(host_function, arguments) in a coordinator
  // step. A call whose arguments name no column may be evaluated once per statement.
  std::string host_function;
  // Otherwise the function is a routine, which the coordinator runs in a step of Route::kRoutine.
  // A routine may be called in FROM and in the outermost select list.
  uint32_t routine_id = 0;
  bool returns_set = false;  // Otherwise each call returns exactly one row.
  bool is_volatile = false;  // A host function that is evaluated for each row.
  // A routine that waits for a lock which the transaction's end releases. It must precede the row
  // locks of its statement.
  bool awaits_transaction_lock = false;
  // What a routine does to the sequence in its first argument, or without arguments to any
  // sequence.
  enum class SequenceAccess { kNone, kRead, kChange };
  SequenceAccess sequence_access = SequenceAccess::kNone;
};

// The relations and functions that the compiler finds neither in the catalog nor in src/types.
// `schema` is pg_catalog for an unqualified name. Results outlive every compilation.
//
// CURRENT_USER, SESSION_USER, CURRENT_CATALOG and CURRENT_SCHEMA call the functions current_user,
// session_user, current_database and current_schema. The compiler implements nextval itself.
class SystemCatalog {
 public:
  virtual ~SystemCatalog() = default;

  // Returns nullptr if there is no such relation.
  virtual const SystemRelation* FindRelation(std::string_view schema,
                                             std::string_view name) const = 0;
  // Returns every overload.
  virtual std::vector<const SystemFunction*> FindFunctions(std::string_view schema,
                                                           std::string_view name) const = 0;
};

}  // namespace kintsugi::sql
