#include "types/written_rows.h"

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>

#include "types/registry/dispatchers.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::types {
namespace {

using IdentitySet = absl::flat_hash_set<std::string>;

// Auxiliary data with a negative index is visible to every call of the statement, and SQLite
// destroys it when the statement halts. SQLite's JSON functions keep their cache the same way.
constexpr int kIdentitySetIndex = -21000;

IdentitySet* FindIdentitySet(sqlite3_context* call) {
  return static_cast<IdentitySet*>(sqlite3_get_auxdata(call, kIdentitySetIndex));
}

std::string EncodeIdentity(int argument_count, sqlite3_value** arguments) {
  std::string identity;
  for (sqlite3_value* argument : std::span(arguments, argument_count)) {
    AppendValue(GetValue(argument), &identity);
  }
  return identity;
}

void MarkWritten(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  RunCallback(call, [&](EvaluationContext* /*context*/) {
    if (FindIdentitySet(call) == nullptr) {
      sqlite3_set_auxdata(call, kIdentitySetIndex, new IdentitySet,
                          [](void* identities) { delete static_cast<IdentitySet*>(identities); });
    }
    IdentitySet* identities = FindIdentitySet(call);
    if (identities == nullptr) return sqlite3_result_error_nomem(call);
    identities->insert(EncodeIdentity(argument_count, arguments));
  });
}

void IsWritten(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  RunCallback(call, [&](EvaluationContext* /*context*/) {
    const IdentitySet* identities = FindIdentitySet(call);
    const bool is_written =
        identities != nullptr && identities->contains(EncodeIdentity(argument_count, arguments));
    sqlite3_result_int(call, is_written ? 1 : 0);
  });
}

}  // namespace

int InstallWrittenRowFunctions(sqlite3* handle, EvaluationContext* context) {
  const auto install = [&](const char* name, auto function) {
    return sqlite3_create_function(handle, name, -1, SQLITE_UTF8 | SQLITE_INNOCUOUS, context,
                                   function, nullptr, nullptr);
  };
  const int code = install("kintsugi_mark_written", MarkWritten);
  return code == SQLITE_OK ? install("kintsugi_is_written", IsWritten) : code;
}

}  // namespace kintsugi::types
