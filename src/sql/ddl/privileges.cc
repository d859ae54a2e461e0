#include <absl/strings/ascii.h>

#include <array>
#include <utility>
#include <vector>

#include "sql/ddl/edits.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/subscriptions.h"
#include "sql/ddl/user_types.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr uint32_t kTablePrivileges = catalog::PRIVILEGE_INSERT | catalog::PRIVILEGE_SELECT |
                                      catalog::PRIVILEGE_UPDATE | catalog::PRIVILEGE_DELETE |
                                      catalog::PRIVILEGE_TRUNCATE | catalog::PRIVILEGE_REFERENCES |
                                      catalog::PRIVILEGE_TRIGGER;
constexpr uint32_t kSequencePrivileges =
    catalog::PRIVILEGE_USAGE | catalog::PRIVILEGE_SELECT | catalog::PRIVILEGE_UPDATE;
constexpr uint32_t kSchemaPrivileges = catalog::PRIVILEGE_USAGE | catalog::PRIVILEGE_CREATE;

constexpr uint32_t kDatabasePrivileges =
    catalog::PRIVILEGE_CREATE | catalog::PRIVILEGE_TEMPORARY | catalog::PRIVILEGE_CONNECT;

struct Target {
  std::string kind;
  std::string name;
  catalog::AccessControl* access = nullptr;
  uint32_t valid_privileges = 0;
  catalog::RoleId owner_id = access->owner_role_id();
};

Target MakeTarget(catalog::Table* table) {
  return {"table", table->name(), table->mutable_access(), kTablePrivileges};
}

Target MakeTarget(catalog::Sequence* sequence) {
  return {"sequence", sequence->name(), sequence->mutable_access(), kSequencePrivileges};
}

Target MakeTarget(catalog::Function* function) {
  return {"function", function->name(), function->mutable_access(), catalog::PRIVILEGE_EXECUTE};
}

// For ALL TABLES or ALL SEQUENCES IN SCHEMA.
template <typename Message>
Status AddSchemaTargets(Editor& editor, const NodeList& schema_names,
                        catalog::SharedList<Message>& objects, std::vector<Target>* targets) {
  for (const std::string& name : GetNames(schema_names)) {
    ASSIGN_OR_RETURN(const catalog::Schema* schema,
                     editor.ResolveSchema(name, catalog::PRIVILEGE_USAGE));
    const auto is_in_schema = [&](const Message& object) {
      return object.schema_id() == schema->id();
    };
    for (Message* object : objects.EditIf(is_in_schema)) targets->push_back(MakeTarget(object));
  }
  return {};
}

Result<std::vector<Target>> ResolveTargets(Editor& editor, const pg_query::GrantStmt& statement) {
  const pg_query::ObjectType type = statement.objtype();
  std::vector<Target> targets;
  if (type == pg_query::OBJECT_SCHEMA) {
    for (const std::string& name : GetNames(statement.objects())) {
      ASSIGN_OR_RETURN(catalog::Schema * schema,
                       editor.ResolveSchema(name, catalog::PRIVILEGE_NONE));
      targets.push_back({"schema", name, schema->mutable_access(), kSchemaPrivileges,
                         catalog::GetSchemaAccess(editor.data().header, *schema).owner_role_id()});
    }
  } else if (IsFunctionType(type) && statement.targtype() == pg_query::ACL_TARGET_OBJECT) {
    for (const pg_query::Node& object : statement.objects()) {
      ASSIGN_OR_RETURN(auto* function, ResolveFunction(editor, object.object_with_args()));
      targets.push_back(MakeTarget(function));
    }
  } else if (IsFunctionType(type)) {
    for (const std::string& name : GetNames(statement.objects())) {
      ASSIGN_OR_RETURN(const catalog::Schema* schema,
                       editor.ResolveSchema(name, catalog::PRIVILEGE_USAGE));
      for (catalog::Function& function : *editor.data().header.mutable_functions()) {
        if (function.schema_id() == schema->id()) targets.push_back(MakeTarget(&function));
      }
    }
  } else if (type == pg_query::OBJECT_DATABASE) {
    for (const std::string& name : GetNames(statement.objects())) {
      ASSIGN_OR_RETURN(catalog::Database * database, ResolveDatabase(editor, name));
      targets.push_back({"database", name, database->mutable_access(), kDatabasePrivileges});
    }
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
    RETURN_IF_ERROR(AddSchemaTargets(editor, statement.objects(), editor.data().tables, &targets));
    RETURN_IF_ERROR(AddSchemaTargets(editor, statement.objects(), editor.data().views, &targets));
  } else {
    RETURN_IF_ERROR(
        AddSchemaTargets(editor, statement.objects(), editor.data().sequences, &targets));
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
    if (!catalog::Privilege_Parse("PRIVILEGE_" + (name == "TEMP" ? "TEMPORARY" : name),
                                  &privilege)) {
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
  const catalog::RoleId owner_id = target.owner_id;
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

    } else {
      UpdateGrant(target.access, role_id, 0, privileges);
    }
  }
  return {};
}

// The owner's earlier grant merges into the ownership, and so passes to the next owner.
void SetOwner(auto* object, catalog::RoleId role_id) {
  object->mutable_access()->set_owner_role_id(role_id);
  UpdateGrant(object->mutable_access(), role_id, 0, ~0U);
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

Status ChangeOwner(Editor& editor, const pg_query::AlterOwnerStmt& statement) {
  const auto set_owner = [&](const auto& object) -> Status {
    RETURN_IF_ERROR(object.status());
    ASSIGN_OR_RETURN(const catalog::RoleId role_id, editor.ResolveNewOwner(statement.newowner()));
    SetOwner(*object, role_id);
    return {};
  };
  const pg_query::ObjectType type = statement.object_type();
  const std::string& name = statement.object().string().sval();
  if (IsFunctionType(type))
    return set_owner(ResolveOwnedFunction(editor, statement.object().object_with_args()));
  if (IsTypeKind(type))
    return set_owner(ResolveOwnedType(editor, statement.object().list().items(), type));
  if (type == pg_query::OBJECT_SCHEMA && statement.newowner().rolename() == "pg_database_owner" &&
      editor.IsSuperuser()) {
    ASSIGN_OR_RETURN(catalog::Schema * schema, ResolveOwnedSchema(editor, name));
    SetOwner(schema, catalog::kDatabaseOwnerRoleId);
    return {};
  }
  if (type == pg_query::OBJECT_SCHEMA) return set_owner(ResolveOwnedSchema(editor, name));
  if (type == pg_query::OBJECT_DATABASE) return set_owner(ResolveOwnedDatabase(editor, name));
  if (type == pg_query::OBJECT_SUBSCRIPTION) return set_owner(ResolveSubscription(editor, name));
  return MakeUnsupportedError("changing the owner of a " + DescribeObjectType(type));
}

Status ChangeOwner(Editor& editor, const Relation& relation, const pg_query::RoleSpec& owner) {
  ASSIGN_OR_RETURN(const catalog::RoleId role_id, editor.ResolveNewOwner(owner));
  if (relation.sequence != nullptr) {
    if (relation.sequence->owner_table_id() != 0 &&
        relation.sequence->access().owner_role_id() != role_id) {
      return MakeError(sqlstate::kFeatureNotSupported, "cannot change owner of sequence \"{}\"",
                       relation.sequence->name());
    }
    SetOwner(relation.sequence, role_id);
    return {};
  }
  catalog::Table* table = relation.table_or_view();
  SetOwner(table, role_id);
  const auto is_affected = [&](const catalog::Sequence& sequence) {
    return sequence.owner_table_id() == table->id();
  };
  for (catalog::Sequence* sequence : editor.data().sequences.EditIf(is_affected)) {
    SetOwner(sequence, role_id);
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
