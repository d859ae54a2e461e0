#include <algorithm>
#include <set>

#include "sql/ddl/edits.h"
#include "sql/ddl/namespaces.h"

namespace kintsugi::sql::ddl {
namespace {

Status CheckSuperuser(Editor& editor, std::string_view action) {
  if (editor.IsSuperuser()) return {};
  return MakeError(sqlstate::kInsufficientPrivilege, "permission denied to {}", action);
}

Status CheckRoleNameIsFree(Editor& editor, const std::string& name) {
  if (name.starts_with("pg_")) {
    return MakeError(sqlstate::kReservedName, "role name \"{}\" is reserved", name);
  }
  if (editor.FindRole(name) == nullptr) return {};
  return MakeError(sqlstate::kDuplicateObject, "role \"{}\" already exists", name);
}

void RemoveMembership(catalog::Role* member, catalog::RoleId role_id) {
  auto& role_ids = *member->mutable_member_of_role_ids();
  role_ids.erase(std::remove(role_ids.begin(), role_ids.end(), role_id), role_ids.end());
}

Status AddMembership(Editor& editor, catalog::Role* member, const catalog::Role& role) {
  if (catalog::IsMemberOfRole(editor.data().header, role.id(), member->id())) {
    return MakeError(sqlstate::kInvalidGrantOperation, "role \"{}\" is a member of role \"{}\"",
                     role.name(), member->name());
  }
  if (Contains(member->member_of_role_ids(), role.id())) {
    editor.AddNotice(
        fmt::format("role \"{}\" is already a member of role \"{}\"", member->name(), role.name()));
  } else {
    member->add_member_of_role_ids(role.id());
  }
  return {};
}

Status SetPassword(Editor& editor, const pg_query::DefElem& option, catalog::Role* role) {
  constexpr size_t kMd5HashSize = 35;
  // SASLprep takes quadratic time in a run of combining characters: about 10 ms at this size.
  constexpr size_t kMaxPasswordBytes = 8192;
  const std::string& password = option.arg().string().sval();
  if (password.size() > kMaxPasswordBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "the password has {} bytes, which exceeds the limit of {} bytes",
                     password.size(), kMaxPasswordBytes);
  }
  if (password.empty()) {
    if (option.has_arg())
      editor.AddNotice("empty string is not a valid password, clearing password");
    role->clear_password_verifier();
  } else if (password.starts_with("md5") && password.size() == kMd5HashSize) {
    return MakeUnsupportedError("an MD5 password hash");
  } else {
    role->set_password_verifier(editor.context().make_password_verifier(password));
  }
  return {};
}

Status ApplyOption(Editor& editor, const pg_query::DefElem& option, catalog::Role* role) {
  const std::string& name = option.defname();
  const bool is_enabled = option.arg().boolean().boolval();
  if (name == "password") return SetPassword(editor, option, role);
  if (name == "superuser") {
    role->set_is_superuser(is_enabled);
  } else if (name == "createdb") {
    role->set_can_create_databases(is_enabled);
  } else if (name == "canlogin") {
    role->set_can_login(is_enabled);
  } else if (name == "addroleto" || name == "rolemembers") {
    for (const pg_query::Node& node : option.arg().list().items()) {
      ASSIGN_OR_RETURN(catalog::Role * other, editor.ResolveRole(node.role_spec()));
      RETURN_IF_ERROR(name == "addroleto" ? AddMembership(editor, role, *other)
                                          : AddMembership(editor, other, *role));
    }
  } else {
    // The other attributes are accepted only with their default values.
    const bool is_default = option.arg().has_boolean()
                                ? is_enabled == (name == "inherit")
                                : name == "connectionlimit" && option.arg().integer().ival() == -1;
    if (!is_default) return MakeUnsupportedError(fmt::format("role option \"{}\"", name));
  }
  return {};
}

Status ApplyOptions(Editor& editor, const NodeList& options, catalog::Role* role) {
  std::set<std::string> names;
  for (const pg_query::Node& node : options) {
    if (!names.insert(node.def_elem().defname()).second) {
      return MakeError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
    RETURN_IF_ERROR(ApplyOption(editor, node.def_elem(), role));
  }
  return {};
}

// Returns how `access` depends on the role, or an empty string.
std::string_view FindDependency(const catalog::AccessControl& access, catalog::RoleId role_id) {
  if (access.owner_role_id() == role_id) return "owner of";
  for (const catalog::Grant& grant : access.grants()) {
    if (grant.role_id() == role_id) return "privileges for";
  }
  return "";
}

Status CheckRoleIsUnused(const catalog::Definitions& data, const catalog::Role& role) {
  std::string detail;
  const auto check = [&](const catalog::AccessControl& access, const std::string& object) {
    const std::string_view dependency = FindDependency(access, role.id());
    if (detail.empty() && !dependency.empty()) detail = fmt::format("{} {}", dependency, object);
  };
  const auto check_all = [&](const auto& objects, const char* prefix) {
    for (const auto& object : objects) check(object.access(), prefix + object.name());
  };
  check_all(data.header.databases(), "database ");
  check_all(data.header.schemas(), "schema ");
  check_all(data.header.extensions(), "extension ");
  check_all(data.header.subscriptions(), "subscription ");
  check_all(data.header.functions(), "function ");
  check_all(data.types, "type ");
  check_all(data.tables, "table ");
  check_all(data.views, "view ");
  check_all(data.sequences, "sequence ");
  if (detail.empty()) return {};
  return AddErrorDetail(
      MakeError(sqlstate::kDependentObjectsStillExist,
                "role \"{}\" cannot be dropped because some objects depend on it", role.name()),
      detail);
}

bool IsCurrentRole(Editor& editor, const catalog::Role& role) {
  return role.id() == editor.context().role_id || role.id() == editor.context().session_role_id;
}

}  // namespace

Status CreateRole(Editor& editor, const pg_query::CreateRoleStmt& statement) {
  RETURN_IF_ERROR(CheckSuperuser(editor, "create role"));
  RETURN_IF_ERROR(CheckRoleNameIsFree(editor, statement.role()));
  catalog::Role* role = editor.data().header.add_roles();
  role->set_id(editor.AllocateId());
  role->set_name(statement.role());
  role->set_can_login(statement.stmt_type() == pg_query::ROLESTMT_USER);
  return ApplyOptions(editor, statement.options(), role);
}

Status AlterRole(Editor& editor, const pg_query::AlterRoleStmt& statement) {
  if (statement.action() < 0) return MakeUnsupportedError("ALTER GROUP ... DROP USER");
  ASSIGN_OR_RETURN(catalog::Role * role, editor.ResolveRole(statement.role()));
  const bool sets_own_password = role->id() == editor.context().role_id &&
                                 statement.options_size() == 1 &&
                                 statement.options(0).def_elem().defname() == "password";
  if (!sets_own_password) RETURN_IF_ERROR(CheckSuperuser(editor, "alter role"));
  RETURN_IF_ERROR(ApplyOptions(editor, statement.options(), role));
  // There is no single-user mode in which to restore these attributes.
  if (role->id() == catalog::kBootstrapRoleId && !(role->is_superuser() && role->can_login())) {
    return MakeUnsupportedError("removing SUPERUSER or LOGIN from the bootstrap role");
  }
  return {};
}

Status AlterSettingDefault(Editor& editor, const pg_query::Node& statement) {
  const pg_query::AlterRoleSetStmt& role_statement = statement.alter_role_set_stmt();
  const bool alters_database = statement.has_alter_database_set_stmt();
  const pg_query::VariableSetStmt& assignment =
      alters_database ? statement.alter_database_set_stmt().setstmt() : role_statement.setstmt();
  catalog::SettingDefault changed;
  changed.set_names_database(alters_database || !role_statement.database().empty());
  if (role_statement.has_role()) {
    ASSIGN_OR_RETURN(const catalog::Role* role, editor.ResolveRole(role_statement.role()));
    changed.set_role_id(role->id());
  }
  if (changed.names_database()) {
    const std::string& name =
        alters_database ? statement.alter_database_set_stmt().dbname() : role_statement.database();
    ASSIGN_OR_RETURN(const catalog::Database* database, role_statement.has_role()
                                                            ? ResolveDatabase(editor, name)
                                                            : ResolveOwnedDatabase(editor, name));
    changed.set_database_id(database->id());
  }
  if (changed.role_id() != editor.context().role_id && !alters_database)
    RETURN_IF_ERROR(CheckSuperuser(editor, "alter role"));
  const std::vector<std::string> arguments = GetNames(assignment.args());
  const auto has_same_scope = [&](const catalog::SettingDefault& entry) {
    return entry.role_id() == changed.role_id() &&
           entry.names_database() == changed.names_database() &&
           entry.database_id() == changed.database_id();
  };
  RemoveIf(
      editor.data().header.mutable_setting_defaults(), [&](const catalog::SettingDefault& entry) {
        return has_same_scope(entry) &&
               (assignment.kind() == pg_query::VAR_RESET_ALL ? !Contains(arguments, entry.name())
                                                             : entry.name() == assignment.name());
      });
  if (assignment.kind() != pg_query::VAR_SET_VALUE) return {};
  changed.set_name(assignment.name());
  changed.set_value(arguments.at(0));
  // Any role may add its own, and every schema change carries the whole catalog.
  constexpr size_t kMaxScopeSizeBytes = 16 << 10;
  size_t size_bytes = changed.ByteSizeLong();
  for (const catalog::SettingDefault& entry : editor.data().header.setting_defaults()) {
    if (has_same_scope(entry)) size_bytes += entry.ByteSizeLong();
  }
  if (size_bytes > kMaxScopeSizeBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "the parameter defaults of a role or database exceed {} bytes",
                     kMaxScopeSizeBytes);
  }
  *editor.data().header.add_setting_defaults() = std::move(changed);
  return {};
}

Status DropRoles(Editor& editor, const pg_query::DropRoleStmt& statement) {
  RETURN_IF_ERROR(CheckSuperuser(editor, "drop role"));
  for (const pg_query::Node& node : statement.roles()) {
    if (node.role_spec().roletype() != pg_query::ROLESPEC_CSTRING) {
      return MakeError(sqlstate::kInvalidParameterValue,
                       "cannot use special role specifier in DROP ROLE");
    }
    const Result<catalog::Role*> role = editor.ResolveRole(node.role_spec());
    if (!role.ok()) {
      if (!statement.missing_ok()) return role.status();
      editor.AddNotice(role.status().error().message + ", skipping");
      continue;
    }
    if (IsCurrentRole(editor, **role)) {
      return MakeError(sqlstate::kObjectInUse, "current user cannot be dropped");
    }
    RETURN_IF_ERROR(CheckRoleIsUnused(editor.data(), **role));
    const catalog::RoleId role_id = (*role)->id();
    RemoveIf(editor.data().header.mutable_roles(),
             [role_id](const catalog::Role& candidate) { return candidate.id() == role_id; });
    for (catalog::Role& member : *editor.data().header.mutable_roles())
      RemoveMembership(&member, role_id);
    RemoveIf(
        editor.data().header.mutable_setting_defaults(),
        [role_id](const catalog::SettingDefault& entry) { return entry.role_id() == role_id; });
  }
  return {};
}

Status RenameRole(Editor& editor, const std::string& old_name, const std::string& new_name) {
  catalog::Role* role = editor.FindRole(old_name);
  if (role == nullptr) {
    return MakeError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", old_name);
  }
  if (IsCurrentRole(editor, *role)) {
    return MakeError(sqlstate::kFeatureNotSupported, "session user cannot be renamed");
  }
  RETURN_IF_ERROR(CheckRoleNameIsFree(editor, new_name));
  RETURN_IF_ERROR(CheckSuperuser(editor, "rename role"));
  role->set_name(new_name);
  return {};
}

Status GrantRoles(Editor& editor, const pg_query::GrantRoleStmt& statement) {
  RETURN_IF_ERROR(
      CheckHandledFields(statement, {"granted_roles", "grantee_roles", "is_grant", "grantor"}));
  // A membership does not depend on its grantor, so that is not stored.
  if (statement.has_grantor()) RETURN_IF_ERROR(editor.ResolveRole(statement.grantor()).status());
  for (const pg_query::Node& granted : statement.granted_roles()) {
    RETURN_IF_ERROR(CheckHandledFields(granted.access_priv(), {"priv_name"}));
    const std::string& role_name = granted.access_priv().priv_name();
    const catalog::Role* role = editor.FindRole(role_name);
    if (role == nullptr) {
      return MakeError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", role_name);
    }
    RETURN_IF_ERROR(CheckSuperuser(editor, fmt::format("grant role \"{}\"", role_name)));
    for (const pg_query::Node& grantee : statement.grantee_roles()) {
      ASSIGN_OR_RETURN(catalog::Role * member, editor.ResolveRole(grantee.role_spec()));
      if (statement.is_grant()) {
        RETURN_IF_ERROR(AddMembership(editor, member, *role));
      } else {
        RemoveMembership(member, role->id());
      }
    }
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
