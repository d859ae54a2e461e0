// The relations of pg_catalog that describe types, roles, settings and the database.

#include <set>

#include "coordinator/system/access_lists.h"
#include "coordinator/system/object_definitions.h"
#include "coordinator/system/object_names.h"
#include "coordinator/system/relation.h"
#include "coordinator/system/setting_definitions.h"
#include "metadata/snapshot.h"
#include "types/array.h"

namespace kintsugi::coordinator {
namespace {

void ReadNamespaces(const SystemContext& context, RowBuilder& rows) {
  for (const Schema& schema : kSchemas) {
    const bool is_public = schema.oid == kPublicSchema.oid;
    catalog::AccessControl access;
    if (is_public) access = context.catalog.data().schema_access();
    access.set_owner_role_id(is_public ? kDatabaseOwnerRoleId : catalog::kBootstrapRoleId);
    rows.Add({schema.oid, schema.name, access.owner_role_id(),
              FormatAccessList(context.catalog, access, "n")});
  }
}

void ReadTypes(const SystemContext&, RowBuilder& rows) {
  for (const types::TypeInfo& type : types::GetAllTypes()) {
    const char category = static_cast<char>(type.category);
    const bool is_pseudo =
        type.category == types::Category::kPseudo || type.category == types::Category::kUnknown;
    rows.Add({type.oid, type.name, type.length, type.length > 0 && type.length <= 8,
              is_pseudo ? "p" : "b", std::string_view(&category, 1), type.is_preferred,
              type.element_type, type.array_type,
              type.name.starts_with('_') ? kArrayInputFunctionOid : 0, GetStorageCode(type.oid),
              GetCollationOid(type.oid)});
  }
}

void ReadAccessMethods(const SystemContext&, RowBuilder& rows) {
  rows.Add({2, "heap", "t"});
  rows.Add({403, "btree", "i"});
}

void ReadCollations(const SystemContext&, RowBuilder& rows) {
  rows.Add({kDefaultCollationOid, "default", "d", nullptr, nullptr});
  rows.Add({kCCollationOid, "C", "c", "C", "C"});
}

void ReadDatabases(const SystemContext& context, RowBuilder& rows) {
  rows.Add({context.config.database_name});
}

// Returns an array of "name=value", or NULL instead of an empty one.
types::Value ListSettingDefaults(const SystemContext& context, catalog::RoleId role_id,
                                 bool names_database = false) {
  std::vector<types::Value> assignments;
  for (const catalog::SettingDefault& entry : context.catalog.data().setting_defaults()) {
    if (entry.role_id() != role_id || entry.names_database() != names_database) continue;
    assignments.push_back(types::Value::Text(entry.name() + "=" + entry.value()));
  }
  return assignments.empty() ? types::Value::Null()
                             : types::MakeArray(types::oid::kText, assignments);
}

void ReadSettingDefaults(const SystemContext& context, RowBuilder& rows) {
  constexpr types::Oid kDatabaseOid = 5;
  std::set<std::pair<catalog::RoleId, bool>> scopes;
  for (const catalog::SettingDefault& entry : context.catalog.data().setting_defaults()) {
    if (!scopes.emplace(entry.role_id(), entry.names_database()).second) continue;
    rows.Add({entry.names_database() ? kDatabaseOid : 0, entry.role_id(),
              ListSettingDefaults(context, entry.role_id(), entry.names_database())});
  }
}

void ReadRoles(const SystemContext& context, RowBuilder& rows) {
  auto roles = context.catalog.data().roles();
  catalog::Role& database_owner = *roles.Add();
  database_owner.set_id(kDatabaseOwnerRoleId);
  database_owner.set_name(std::string(GetRoleName(context.catalog, kDatabaseOwnerRoleId)));
  for (const catalog::Role& role : roles) {
    rows.Add({role.name(), role.is_superuser(), role.can_login(),
              ListSettingDefaults(context, role.id()), role.id()});
  }
}

void ReadUsers(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Role& role : context.catalog.data().roles()) {
    if (!role.can_login()) continue;
    rows.Add(
        {role.name(), role.id(), role.is_superuser(), ListSettingDefaults(context, role.id())});
  }
}

void ReadMemberships(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Role& role : context.catalog.data().roles()) {
    for (const catalog::RoleId group : role.member_of_role_ids()) rows.Add({group, role.id()});
  }
}

void ReadSettings(const SystemContext& context, RowBuilder& rows) {
  for (const std::string_view name : context.settings.ListSettingNames()) {
    rows.Add({name, ConvertToBaseUnit(name, *context.settings.GetSetting(name))});
  }
}

void ReadAdvisoryLocks(const SystemContext&, const metadata::Snapshot& snapshot, RowBuilder& rows) {
  for (const auto& lock : snapshot.locks) {
    if (lock->mode != metadata::LOCK_ADVISORY) continue;
    const metadata::AdvisoryLock& advisory = lock->advisory;
    rows.Add({"advisory", static_cast<uint32_t>(advisory.key() >> 32),
              static_cast<uint32_t>(advisory.key()), advisory.is_key_pair() ? 2 : 1,
              advisory.process_id(), advisory.is_shared() ? "ShareLock" : "ExclusiveLock",
              lock->grant_index != 0});
  }
}

void ReadTablespaces(const SystemContext&, RowBuilder& rows) { rows.Add({}); }

constexpr RelationDefinition kRelations[] = {
    {2615, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _aclitem", ReadNamespaces},
    {1247, "pg_type",
     "oid oid, typname name, typnamespace oid=11, typowner oid=10, typlen int2, typbyval bool, "
     "typtype char, typcategory char, typispreferred bool, typisdefined bool=t, typdelim char=,, "
     "typrelid oid=0, typelem oid, typarray oid, typinput regproc, typstorage char, "
     "typnotnull bool=f, typbasetype oid=0, typtypmod int4=-1, typndims int4=0, typcollation oid, "
     "typdefault text=null, typacl _aclitem=null",
     ReadTypes},
    {2601, "pg_am", "oid oid, amname name, amhandler regproc=null, amtype char", ReadAccessMethods},
    {3456, "pg_collation",
     "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char, "
     "collisdeterministic bool=t, collencoding int4=-1, collcollate text, collctype text",
     ReadCollations},
    {1262, "pg_database",
     "oid oid=5, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, "
     "datistemplate bool=f, datallowconn bool=t, datconnlimit int4=-1, dattablespace oid=1663, "
     "datcollate text=C.UTF-8, datctype text=C.UTF-8, daticulocale text=null, datacl "
     "_aclitem=null, "
     "datfrozenxid xid=0, datminmxid xid=0, datcollversion text=null",
     ReadDatabases},
    {1213, "pg_tablespace", "oid oid=1663, spcname name=pg_default, spcowner oid=10",
     ReadTablespaces},
    {12000, "pg_roles",
     "rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool=f, rolcreatedb bool=f, "
     "rolcanlogin bool, rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********, "
     "rolvaliduntil timestamptz=null, rolbypassrls bool=f, rolconfig _text, oid oid",
     ReadRoles},
    {12014, "pg_user",
     "usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f, "
     "usebypassrls bool=f, passwd text=********, valuntil timestamptz=null, useconfig _text",
     ReadUsers},
    {2964, "pg_db_role_setting", "setdatabase oid, setrole oid, setconfig _text",
     ReadSettingDefaults},
    {kActivityRelationOid, "pg_stat_activity",
     "datid oid=5, datname name, pid int4, leader_pid int4=null, usesysid oid, usename name, "
     "application_name text, client_addr text, client_hostname text=null, client_port int4, "
     "backend_start timestamptz, xact_start timestamptz, query_start timestamptz, "
     "state_change timestamptz, wait_event_type text, wait_event text, state text, "
     "query_id int8=null, query text, backend_type text, coordinator_name text"},
    {1261, "pg_auth_members", "roleid oid, member oid, grantor oid=10, admin_option bool=f",
     ReadMemberships},
    {kLocksRelationOid, "pg_locks",
     "locktype text, database oid=5, relation oid=null, page int4=null, tuple int2=null, "
     "virtualxid text=null, transactionid xid=null, classid oid, objid oid, objsubid int2, "
     "pid int4, mode text, granted bool, fastpath bool=f",
     nullptr, nullptr, ReadAdvisoryLocks},
    {12104, "pg_settings", "name text, setting text", ReadSettings},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogServerRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
