#include <absl/strings/ascii.h>

#include <array>
#include <utility>
#include <vector>

#include "sql/ddl/edits.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr uint32_t kTablePrivileges = catalog::PRIVILEGE_INSERT | catalog::PRIVILEGE_SELECT |
                                      catalog::PRIVILEGE_UPDATE | catalog::PRIVILEGE_DELETE |
                                      catalog::PRIVILEGE_TRUNCATE | catalog::PRIVILEGE_REFERENCES |
                                      catalog::PRIVILEGE_TRIGGER;
constexpr uint32_t kSequencePrivileges =
    catalog::PRIVILEGE_USAGE | catalog::PRIVILEGE_SELECT | catalog::PRIVILEGE_UPDATE;
constexpr uint32_t kSchemaPrivileges = catalog::PRIVILEGE_USAGE | catalog::PRIVILEGE_CREATE;

struct Target {
  std::string kind;
  std::string name;
  catalog::AccessControl* access = nullptr;
  uint32_t valid_privileges = 0;
};

Target MakeTarget(catalog::Table* table) {
  return {"table", table->name(), table->mutable_access(), kTablePrivileges};
}

Target MakeTarget(catalog::Sequence* sequence) {
  return {"sequence", sequence->name(), sequence->mutable_access(), kSequencePrivileges};
}

Status CheckSchemaNames(const NodeList& nodes) {
  for (const std::string& name : GetNames(nodes)) {
    if (name == catalog::kSchemaName) continue;
    return MakeError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name);
  }
  return {};
}

Result<std::vector<Target>> ResolveTargets(Editor& editor, const pg_query::GrantStmt& statement) {
  const pg_query::ObjectType type = statement.objtype();
  std::vector<Target> targets;
  if (type == pg_query::OBJECT_SCHEMA) {
    RETURN_IF_ERROR(CheckSchemaNames(statement.objects()));
    targets.push_back(
        {"schema", "public", editor.data().header.mutable_schema_access(), kSchemaPrivileges});
  } else if (type != pg_query::OBJECT_TABLE && type != pg_query::OBJECT_SEQUENCE) {
    return MakeUnsupportedError("a privilege on a " + DescribeObjectType(type));
  } else if (statement.targtype() == pg_query::ACL_TARGET_OBJECT) {
    for (const pg_query::Node& object : statement.objects()) {
      ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(object.range_var()));
      ASSIGN_OR_RETURN(const Relation relation, editor.ResolveRelation(name));
      if (relation.index != nullptr || type == pg_query::OBJECT_SEQUENCE) {
        RETURN_IF_ERROR(CheckRelationKind(relation, name.name, type));
      }
      targets.push_back(relation.sequence != nullptr ? MakeTarget(relation.sequence)
                                                     : MakeTarget(relation.table_or_view()));
    }
  } else if (type == pg_query::OBJECT_TABLE) {
    RETURN_IF_ERROR(CheckSchemaNames(statement.objects()));
    for (catalog::Table* table : editor.data().tables.EditAll()) {
      targets.push_back(MakeTarget(table));
    }
    for (catalog::Table* view : editor.data().views.EditAll()) {
      targets.push_back(MakeTarget(view));
    }
  } else {
    RETURN_IF_ERROR(CheckSchemaNames(statement.objects()));
    for (catalog::Sequence* sequence : editor.data().sequences.EditAll()) {
      targets.push_back(MakeTarget(sequence));
    }
  }
  return targets;
}

Result<uint32_t> ResolvePrivileges(const NodeList& nodes, const Target& target) {
  if (nodes.empty()) return target.valid_privileges;
  uint32_t privileges = 0;
  for (const pg_query::Node& node : nodes) {
    if (!node.access_priv().cols().empty()) return MakeUnsupportedError("a column privilege");
    const std::string name = absl::AsciiStrToUpper(node.access_priv().priv_name());
    catalog::Privilege privilege = catalog::PRIVILEGE_NONE;
    if (!catalog::Privilege_Parse("PRIVILEGE_" + name, &privilege)) {
      return MakeError(sqlstate::kSyntaxError, "unrecognized privilege type \"{}\"",
                       node.access_priv().priv_name());
    }
    if ((privilege & target.valid_privileges) == 0) {
      return MakeError(sqlstate::kInvalidGrantOperation, "invalid privilege type {} for {}", name,
                       target.kind);
    }
    privileges |= privilege;
  }
  return privileges;
}

void UpdateGrant(catalog::AccessControl* access, catalog::RoleId role_id, uint32_t added_privileges,
                 uint32_t removed_privileges) {
  catalog::Grant* match = nullptr;
  for (catalog::Grant& grant : *access->mutable_grants()) {
    if (grant.role_id() == role_id) match = &grant;
  }
  if (match == nullptr) match = access->add_grants();
  match->set_role_id(role_id);
  match->set_privileges((match->privileges() | added_privileges) & ~removed_privileges);
  RemoveIf(access->mutable_grants(),
           [](const catalog::Grant& grant) { return grant.privileges() == 0; });
}

Status ApplyToTarget(Editor& editor, const pg_query::GrantStmt& statement, const Target& target) {
  ASSIGN_OR_RETURN(const uint32_t privileges, ResolvePrivileges(statement.privileges(), target));
  const catalog::RoleId owner_id = target.access->owner_role_id();
  if (!catalog::HasPrivilegesOfRole(editor.data().header, editor.context().role_id, owner_id)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for {} {}", target.kind,
                     target.name);
  }
  for (const pg_query::Node& grantee : statement.grantees()) {
    ASSIGN_OR_RETURN(const catalog::Role* role, editor.ResolveRole(grantee.role_spec(), true));
    const catalog::RoleId role_id = role != nullptr ? role->id() : catalog::kPublicRoleId;
    if (statement.is_grant()) {
      if (role_id != owner_id) UpdateGrant(target.access, role_id, privileges, 0);
    } else if (role_id == owner_id && !role->is_superuser()) {
      return MakeUnsupportedError("revoking an owner's privileges");
    } else if (role == nullptr && target.kind == "schema" &&
               (privileges & catalog::PRIVILEGE_USAGE) != 0) {
      return MakeUnsupportedError("revoking USAGE on schema public from PUBLIC");
    } else {
      UpdateGrant(target.access, role_id, 0, privileges);
    }
  }
  return {};
}

// The owner's earlier grant merges into the ownership, and so passes to the next owner.
void SetOwner(const Target& target, catalog::RoleId role_id) {
  target.access->set_owner_role_id(role_id);
  UpdateGrant(target.access, role_id, 0, target.valid_privileges);
}

}  // namespace

Status GrantPrivileges(Editor& editor, const pg_query::GrantStmt& statement) {
  // No privilege has a grant option, so REVOKE ... CASCADE has nothing more to revoke.
  RETURN_IF_ERROR(CheckHandledFields(statement, {"is_grant", "targtype", "objtype", "objects",
                                                 "privileges", "grantees", "behavior"}));
  ASSIGN_OR_RETURN(const std::vector<Target> targets, ResolveTargets(editor, statement));
  for (const pg_query::Node& grantee : statement.grantees()) {
    RETURN_IF_ERROR(editor.ResolveRole(grantee.role_spec(), true).status());
  }
  for (const Target& target : targets) RETURN_IF_ERROR(ApplyToTarget(editor, statement, target));
  return {};
}

Status ChangeOwner(Editor& editor, const Relation& relation, const pg_query::RoleSpec& owner) {
  ASSIGN_OR_RETURN(const catalog::Role* role, editor.ResolveRole(owner));
  if (!catalog::HasPrivilegesOfRole(editor.data().header, editor.context().role_id, role->id())) {
    return MakeError(sqlstate::kInsufficientPrivilege, "must be member of role \"{}\"",
                     role->name());
  }
  if (relation.sequence != nullptr) {
    if (relation.sequence->owner_table_id() != 0 &&
        relation.sequence->access().owner_role_id() != role->id()) {
      return MakeError(sqlstate::kFeatureNotSupported, "cannot change owner of sequence \"{}\"",
                       relation.sequence->name());
    }
    SetOwner(MakeTarget(relation.sequence), role->id());
    return {};
  }
  catalog::Table* table = relation.table_or_view();
  SetOwner(MakeTarget(table), role->id());
  const auto is_affected = [&](const catalog::Sequence& sequence) {
    return sequence.owner_table_id() == table->id();
  };
  for (catalog::Sequence* sequence : editor.data().sequences.EditIf(is_affected)) {
    SetOwner(MakeTarget(sequence), role->id());
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
