#include "replication/migration_script.h"

#include <map>

namespace kintsugi::replication {
namespace {

// Returns the word after `prefix`, or an empty string if `statement` starts differently.
std::string_view ParseObjectName(std::string_view statement, std::string_view prefix) {
  if (!statement.starts_with(prefix)) return {};
  statement.remove_prefix(prefix.size());
  return statement.substr(0, statement.find(' '));
}

}  // namespace

std::string BuildMigrationScript(std::vector<std::string_view> statements) {
  std::map<std::string_view, std::string_view*> creations_by_name;
  for (std::string_view& statement : statements) {
    if (const auto name = ParseObjectName(statement, "CREATE TRIGGER "); !name.empty()) {
      creations_by_name[name] = &statement;
    } else if (const auto creation =
                   creations_by_name.extract(ParseObjectName(statement, "DROP TRIGGER "))) {
      *creation.mapped() = statement = {};
    }
  }
  std::string script;
  for (const std::string_view statement : statements) {
    if (!statement.empty()) script.append(statement).append(";");
  }
  return script;
}

}  // namespace kintsugi::replication
