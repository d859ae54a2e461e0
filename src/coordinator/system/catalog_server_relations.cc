// The relations of pg_catalog that describe schemas, roles, settings and databases.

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
  for (const Schema& schema : catalog::kSystemSchemas)
    rows.Add({schema.oid, schema.name, catalog::kBootstrapRoleId, nullptr});
  for (const catalog::Schema& schema : context.catalog.data().schemas()) {
    rows.Add({catalog::GetSchemaOid(schema.id()), schema.name(), schema.access().owner_role_id(),
              FormatAccessList(context.catalog, schema.access(), "n")});
  }
}

void ReadAccessMethods(const SystemContext&, RowBuilder& rows) {
  rows.Add({2, "heap", "t"});
  rows.Add({403, "btree", "i"});
  rows.Add({2742, "gin", "i"});
}

void ReadCollations(const SystemContext&, RowBuilder& rows) {
  rows.Add({kDefaultCollationOid, "default", "d", nullptr, nullptr});
  rows.Add({kCCollationOid, "C", "c", "C", "C"});
}

void ReadDatabases(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Database& database : context.catalog.data().databases()) {
    rows.Add({catalog::GetDatabaseOid(database.id()),
              catalog::GetDatabaseName(database, context.config.database_name),
              database.access().owner_role_id(),
              FormatAccessList(context.catalog, database.access(), "d")});
  }
}

types::Oid GetDatabaseOid(const catalog::SettingDefault& entry) {
  return entry.names_database() ? catalog::GetDatabaseOid(entry.database_id()) : 0;
}

// Returns an array of "name=value", or NULL instead of an empty one.
types::Value ListSettingDefaults(const SystemContext& context, catalog::RoleId role_id,
                                 types::Oid database_oid = 0) {
  std::vector<types::Value> assignments;
  for (const catalog::SettingDefault& entry : context.catalog.data().setting_defaults()) {
    if (entry.role_id() != role_id || GetDatabaseOid(entry) != database_oid) continue;
    assignments.push_back(types::Value::Text(entry.name() + "=" + entry.value()));
  }
  return assignments.empty() ? types::Value::Null()
                             : types::MakeArray(types::oid::kText, assignments);
}

void ReadSettingDefaults(const SystemContext& context, RowBuilder& rows) {
  std::set<std::pair<catalog::RoleId, types::Oid>> scopes;
  for (const catalog::SettingDefault& entry : context.catalog.data().setting_defaults()) {
    const types::Oid database_oid = GetDatabaseOid(entry);
    if (!scopes.emplace(entry.role_id(), database_oid).second) continue;
    rows.Add({database_oid, entry.role_id(),
              ListSettingDefaults(context, entry.role_id(), database_oid)});
  }
}

void ReadRoles(const SystemContext& context, RowBuilder& rows) {
  auto roles = context.catalog.data().roles();
  catalog::Role& database_owner = *roles.Add();
  database_owner.set_id(kDatabaseOwnerRoleId);
  database_owner.set_name(std::string(GetRoleName(context.catalog, kDatabaseOwnerRoleId)));
  for (const catalog::Role& role : roles) {
    rows.Add({role.name(), role.is_superuser(), role.can_create_databases(), role.can_login(),
              ListSettingDefaults(context, role.id()), role.id()});
  }
}

void ReadUsers(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Role& role : context.catalog.data().roles()) {
    if (!role.can_login()) continue;
    rows.Add({role.name(), role.id(), role.can_create_databases(), role.is_superuser(),
              ListSettingDefaults(context, role.id())});
  }
}

// Only for superusers: see ReadSystemRows.
void ReadPasswords(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Role& role : context.catalog.data().roles()) {
    if (!role.can_login()) continue;
    rows.Add({role.name(), role.id(), role.can_create_databases(), role.is_superuser(),
              KeepIfNotEmpty(role.password_verifier()), ListSettingDefaults(context, role.id())});
  }
}

void ReadSequenceSummaries(const SystemContext& context, const metadata::Snapshot& snapshot,
                           RowBuilder& rows) {
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    const auto has_privilege = [&](uint32_t privilege) {
      return context.catalog.HasPrivileges(context.role_id, sequence.access(), privilege);
    };
    const metadata::SequenceCounter* counter = snapshot.sequences.Find(sequence.id());
    const bool shows_value =
        counter != nullptr && counter->is_called &&
        (has_privilege(catalog::PRIVILEGE_SELECT) || has_privilege(catalog::PRIVILEGE_USAGE));
    rows.Add({context.GetSchemaName(sequence), sequence.name(),
              GetRoleName(context.catalog, sequence.access().owner_role_id()), sequence.type_oid(),
              sequence.start(), sequence.minimum(), sequence.maximum(), sequence.increment(),
              sequence.is_cyclic(), sequence.cache_size(),
              shows_value ? Cell(counter->last_value) : Cell(nullptr)});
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
    rows.Add({"advisory", catalog::GetDatabaseOid(advisory.database_id()),
              static_cast<uint32_t>(advisory.key() >> 32), static_cast<uint32_t>(advisory.key()),
              advisory.is_key_pair() ? 2 : 1, advisory.process_id(),
              advisory.is_shared() ? "ShareLock" : "ExclusiveLock", lock->grant_index != 0});
  }
}

void ReadTablespaces(const SystemContext&, RowBuilder& rows) { rows.Add({}); }

constexpr RelationDefinition kRelations[] = {
    {2615, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _aclitem", ReadNamespaces},

    {2601, "pg_am", "oid oid, amname name, amhandler regproc=null, amtype char", ReadAccessMethods},
    {3456, "pg_collation",
     "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char, "
     "collisdeterministic bool=t, collencoding int4=-1, collcollate text, collctype text",
     ReadCollations},
    {1262, "pg_database",
     "oid oid, datname name, datdba oid, encoding int4=6, datlocprovider char=c, "
     "datistemplate bool=f, datallowconn bool=t, datconnlimit int4=-1, dattablespace oid=1663, "
     "datcollate text=C.UTF-8, datctype text=C.UTF-8, daticulocale text=null, datacl "
     "_aclitem, "
     "datfrozenxid xid=0, datminmxid xid=0, datcollversion text=null",
     ReadDatabases},
    {1213, "pg_tablespace", "oid oid=1663, spcname name=pg_default, spcowner oid=10",
     ReadTablespaces},
    {12000, "pg_roles",
     "rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool=f, rolcreatedb bool, "
     "rolcanlogin bool, rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********, "
     "rolvaliduntil timestamptz=null, rolbypassrls bool=f, rolconfig _text, oid oid",
     ReadRoles},
    {12014, "pg_user",
     "usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool=f, "
     "usebypassrls bool=f, passwd text=********, valuntil timestamptz=null, useconfig _text",
     ReadUsers},
    {12005, "pg_shadow",
     "usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool=f, usebypassrls "
     "bool=f, passwd text, valuntil timestamptz=null, useconfig _text",
     ReadPasswords},
    {12048, "pg_sequences",
     "schemaname name, sequencename name, sequenceowner name, data_type regtype, start_value int8, "
     "min_value int8, max_value int8, increment_by int8, cycle bool, cache_size int8, last_value "
     "int8",
     nullptr, nullptr, ReadSequenceSummaries},
    {2964, "pg_db_role_setting", "setdatabase oid, setrole oid, setconfig _text",
     ReadSettingDefaults},
    {kActivityRelationOid, "pg_stat_activity",
     "datid oid, datname name, pid int4, leader_pid int4=null, usesysid oid, usename name, "
     "application_name text, client_addr text, client_hostname text=null, client_port int4, "
     "backend_start timestamptz, xact_start timestamptz, query_start timestamptz, "
     "state_change timestamptz, wait_event_type text, wait_event text, state text, "
     "query_id int8=null, query text, backend_type text, coordinator_name text, "
     "wait_shard_id int8"},
    {kStatementStatisticsOid, "pg_stat_statements",
     "userid oid, dbid oid, toplevel bool=t, queryid int8, query text, calls int8, "
     "total_exec_time float8, min_exec_time float8, max_exec_time float8, mean_exec_time float8, "
     "rows int8"},
    {kTableStatisticsOid, "pg_stat_user_tables",
     "relid oid, schemaname name, relname name, n_tup_ins int8, n_tup_upd int8, n_tup_del int8, "
     "n_live_tup int8"},
    {1261, "pg_auth_members", "roleid oid, member oid, grantor oid=10, admin_option bool=f",
     ReadMemberships},
    {kLocksRelationOid, "pg_locks",
     "locktype text, database oid, relation oid=null, page int4=null, tuple int2=null, "
     "virtualxid text=null, transactionid xid=null, classid oid, objid oid, objsubid int2, "
     "pid int4, mode text, granted bool, fastpath bool=f",
     nullptr, nullptr, ReadAdvisoryLocks},
    {12104, "pg_settings", "name text, setting text", ReadSettings},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogServerRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
