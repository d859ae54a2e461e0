#include "coordinator/session/setting_defaults.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "coordinator/session/setting_commands.h"
#include "coordinator/system/setting_definitions.h"

namespace kintsugi::coordinator {
namespace {

void AddArgument(std::string_view text, pg_query::VariableSetStmt& assignment) {
  assignment.add_args()->mutable_string()->set_sval(std::string(text));
}

Result<pg_query::VariableSetStmt> NormalizeAssignment(const SessionContext& session,
                                                      const pg_query::VariableSetStmt& input) {
  pg_query::VariableSetStmt output;
  if (input.kind() == pg_query::VAR_RESET_ALL) {
    output.set_kind(input.kind());
    for (const SettingDefinition& definition : GetSettingDefinitions()) {
      if (definition.requires_superuser && !session.catalog->IsSuperuser(session.role_id())) {
        AddArgument(definition.name, output);
      }
    }
    return output;
  }
  const SettingDefinition* definition = FindSettingDefinition(input.name());
  const std::string name =
      definition != nullptr ? std::string(definition->name) : absl::AsciiStrToLower(input.name());
  if (input.kind() == pg_query::VAR_SET_MULTI || name == "session_authorization" ||
      IsTransactionCharacteristic(name)) {
    return sql::MakeUnsupportedError(fmt::format("a default of \"{}\"", name));
  }
  std::optional<std::string> value;
  if (input.kind() == pg_query::VAR_SET_VALUE || input.kind() == pg_query::VAR_SET_CURRENT) {
    ASSIGN_OR_RETURN(value, GetAssignedValue(session, input));
  }
  Settings settings = session.settings;
  RETURN_IF_ERROR(settings.Set(name, value, Settings::Scope::kSession, *session.catalog));
  output.set_name(name);
  output.set_kind(value ? pg_query::VAR_SET_VALUE : pg_query::VAR_RESET);
  if (value) AddArgument(*settings.Get(name), output);
  return output;
}

}  // namespace

Result<sql::ParsedStatement> NormalizeSettingDefault(const SessionContext& session,
                                                     const sql::ParsedStatement& statement) {
  auto node = std::make_shared<pg_query::Node>(*statement.node);
  const bool has_role = node->has_alter_role_set_stmt();

  pg_query::VariableSetStmt& assignment =
      has_role ? *node->mutable_alter_role_set_stmt()->mutable_setstmt()
               : *node->mutable_alter_database_set_stmt()->mutable_setstmt();
  ASSIGN_OR_RETURN(assignment, NormalizeAssignment(session, assignment));
  return sql::ParsedStatement{std::move(node), statement.query, statement.text};
}

Result<sql::ParsedStatement> NormalizeFunctionSettings(const SessionContext& session,
                                                       const sql::ParsedStatement& statement) {
  auto node = std::make_shared<pg_query::Node>(*statement.node);
  for (pg_query::Node& option : node->has_create_function_stmt()
                                    ? *node->mutable_create_function_stmt()->mutable_options()
                                    : *node->mutable_alter_function_stmt()->mutable_actions()) {
    if (!option.def_elem().arg().has_variable_set_stmt()) continue;
    auto& assignment = *option.mutable_def_elem()->mutable_arg()->mutable_variable_set_stmt();
    ASSIGN_OR_RETURN(assignment, NormalizeAssignment(session, assignment));
    if (assignment.name() == "role") return sql::MakeUnsupportedError("a function with SET ROLE");
    if (assignment.kind() == pg_query::VAR_RESET_ALL) assignment.clear_args();
  }
  return sql::ParsedStatement{std::move(node), statement.query, statement.text};
}

void ApplySettingDefaults(SessionContext& session) {
  std::vector<const catalog::SettingDefault*> defaults;
  for (const catalog::SettingDefault& entry : session.catalog->data().setting_defaults()) {
    if (entry.names_database() && entry.database_id() != session.settings.database_id()) continue;
    if (entry.role_id() == 0 || entry.role_id() == session.settings.session_role_id()) {
      defaults.push_back(&entry);
    }
  }
  // The most specific one is applied last.
  std::ranges::stable_sort(defaults, {}, [](const catalog::SettingDefault* entry) {
    return std::pair(entry->role_id(), entry->names_database());
  });
  for (const catalog::SettingDefault* entry : defaults) {
    const Status status =
        session.settings.Set(entry->name(), entry->value(), Settings::Scope::kSession,
                             *session.catalog, /*is_authorized=*/true);
    if (!status.ok()) session.SendNotice(pgwire::Severity::kWarning, status.error());
  }
}

}  // namespace kintsugi::coordinator
