#include "catalog/catalog.h"

#include <algorithm>
#include <utility>

namespace kintsugi::catalog {
namespace {

template <typename Message>
using List = google::protobuf::RepeatedPtrField<Message>;

// Requires `list` to be in id order.
template <typename Message>
const Message* FindById(const List<Message>& list, uint32_t id) {
  auto match = std::partition_point(list.begin(), list.end(),
                                    [id](const Message& entry) { return entry.id() < id; });
  return match != list.end() && match->id() == id ? &*match : nullptr;
}

template <typename Message>
const Message* FindByName(const List<Message>& list, std::string_view name) {
  auto match = std::find_if(list.begin(), list.end(),
                            [name](const Message& entry) { return entry.name() == name; });
  return match != list.end() ? &*match : nullptr;
}

template <typename Map>
typename Map::mapped_type GetOrDefault(const Map& map, const typename Map::key_type& key) {
  auto match = map.find(key);
  return match != map.end() ? match->second : typename Map::mapped_type();
}

template <typename Element>
std::span<const Element> GetSpan(const std::unordered_map<uint32_t, std::vector<Element>>& map,
                                 uint32_t key) {
  auto match = map.find(key);
  if (match == map.end()) return {};
  return match->second;
}

}  // namespace

std::string GetPhysicalTableName(TableId id) { return 't' + std::to_string(id); }
std::string GetPhysicalColumnName(ColumnId id) { return 'c' + std::to_string(id); }
std::string GetPhysicalIndexName(ObjectId id) { return 'i' + std::to_string(id); }

const Column* FindColumn(const Table& table, ColumnId id) { return FindById(table.columns(), id); }

const Column* FindColumn(const Table& table, std::string_view name) {
  return FindByName(table.columns(), name);
}

const Index* FindIndex(const Table& table, ObjectId id) { return FindById(table.indexes(), id); }

const Index* FindExpiryIndex(const Table& table) {
  for (const Index& index : table.indexes()) {
    if (!index.has_predicate() && index.keys(0).column_id() == table.expiry().column_id()) {
      return &index;
    }
  }
  return nullptr;
}

const Index* FindPrimaryKey(const Table& table) {
  for (const Index& index : table.indexes()) {
    if (index.is_primary()) return &index;
  }
  return nullptr;
}

const Constraint* FindConstraint(const Table& table, ObjectId id) {
  return FindById(table.constraints(), id);
}

const Constraint* FindConstraint(const Table& table, std::string_view name) {
  return FindByName(table.constraints(), name);
}

CatalogData MakeInitialCatalog(std::string_view role_name, std::string_view password_verifier) {
  CatalogData data;
  data.set_version(1);
  data.set_trigger_revision(kTriggerRevision);
  data.set_last_object_id(kFirstObjectId - 1);
  data.set_last_colocation_id(kPlainColocationId);
  ColocationGroup& group = *data.add_groups();
  group.set_id(kPlainColocationId);
  group.set_shard_count(1);
  Role& role = *data.add_roles();
  role.set_id(kBootstrapRoleId);
  role.set_name(std::string(role_name));
  role.set_password_verifier(std::string(password_verifier));
  role.set_is_superuser(true);
  role.set_can_login(true);
  data.mutable_schema_access()->set_owner_role_id(kBootstrapRoleId);
  data.mutable_schema_access()->add_grants()->set_privileges(PRIVILEGE_USAGE);
  return data;
}

bool IsMemberOfRole(const CatalogData& data, RoleId role_id, RoleId group_role_id) {
  std::vector<RoleId> reached_ids = {role_id};
  for (size_t i = 0; i < reached_ids.size(); ++i) {
    if (reached_ids[i] == group_role_id) return true;
    const Role* role = FindById(data.roles(), reached_ids[i]);
    if (role == nullptr) continue;
    for (RoleId parent_id : role->member_of_role_ids()) {
      if (std::find(reached_ids.begin(), reached_ids.end(), parent_id) == reached_ids.end()) {
        reached_ids.push_back(parent_id);
      }
    }
  }
  return false;
}

namespace {

// SpaceUsedLong() would visit each field by reflection.
size_t EstimateMemoryBytes(const CatalogData& data) {
  // The strings, submessages and hash table entries of one definition.
  constexpr size_t kOverheadBytes = 128;
  size_t size_bytes = data.ByteSizeLong();
  const auto add_definitions = [&](const auto& definitions) {
    size_bytes += definitions.size() * (sizeof(definitions[0]) + kOverheadBytes);
  };
  add_definitions(data.sequences());
  add_definitions(data.roles());
  for (const auto* tables : {&data.tables(), &data.views()}) {
    add_definitions(*tables);
    for (const Table& table : *tables) {
      add_definitions(table.columns());
      add_definitions(table.indexes());
      add_definitions(table.constraints());
    }
  }
  return size_bytes;
}

}  // namespace

Catalog::Catalog(CatalogData data) : data_(std::move(data)), memory_(EstimateMemoryBytes(data_)) {
  for (const Table& table : data_.tables()) tables_[table.id()] = &table;
  for (const Table& table : data_.tables()) IndexTable(table);
  for (const Sequence& sequence : data_.sequences()) relation_ids_[sequence.name()] = sequence.id();
  for (const Table& view : data_.views()) relation_ids_[view.name()] = view.id();
  for (const Role& role : data_.roles()) roles_by_name_[role.name()] = &role;
  for (auto& [group_id, table_ids] : referenced_reference_tables_) {
    std::sort(table_ids.begin(), table_ids.end());
    table_ids.erase(std::unique(table_ids.begin(), table_ids.end()), table_ids.end());
  }
  for (auto& [table_id, constraints] : referencing_constraints_) {
    std::sort(constraints.begin(), constraints.end(), [](const auto& left, const auto& right) {
      return left.constraint->id() < right.constraint->id();
    });
  }
}

void Catalog::IndexTable(const Table& table) {
  relation_ids_[table.name()] = table.id();
  group_tables_[table.colocation_id()].push_back(&table);
  for (const Index& index : table.indexes()) {
    relation_ids_[index.name()] = index.id();
    indexes_[index.id()] = {&table, &index};
  }
  for (const Constraint& constraint : table.constraints()) {
    constraints_[constraint.id()] = {&table, &constraint};
    const Table* referenced_table = FindTable(constraint.referenced_table_id());
    if (referenced_table == nullptr) continue;
    referencing_constraints_[referenced_table->id()].push_back({&table, &constraint});
    if (referenced_table->kind() == TABLE_REFERENCE) {
      referenced_reference_tables_[table.colocation_id()].push_back(referenced_table->id());
    }
  }
}

const Table* Catalog::FindTable(TableId id) const { return GetOrDefault(tables_, id); }

const Table* Catalog::FindTable(std::string_view name) const {
  return FindTable(GetOrDefault(relation_ids_, name));
}

const Table* Catalog::FindView(ObjectId id) const { return FindById(data_.views(), id); }

const Table* Catalog::FindView(std::string_view name) const {
  return FindView(GetOrDefault(relation_ids_, name));
}

const Table* Catalog::FindTableOrView(ObjectId id) const {
  const Table* table = FindTable(id);
  return table != nullptr ? table : FindView(id);
}

TableIndex Catalog::FindIndex(ObjectId id) const { return GetOrDefault(indexes_, id); }

TableIndex Catalog::FindIndex(std::string_view name) const {
  return FindIndex(GetOrDefault(relation_ids_, name));
}

TableConstraint Catalog::FindConstraint(ObjectId id) const {
  return GetOrDefault(constraints_, id);
}

const Sequence* Catalog::FindSequence(ObjectId id) const { return FindById(data_.sequences(), id); }

const Sequence* Catalog::FindSequence(std::string_view name) const {
  return FindSequence(GetOrDefault(relation_ids_, name));
}

const Role* Catalog::FindRole(RoleId id) const { return FindById(data_.roles(), id); }

const Role* Catalog::FindRole(std::string_view name) const {
  return GetOrDefault(roles_by_name_, name);
}

const ColocationGroup* Catalog::FindGroup(ColocationId id) const {
  return FindById(data_.groups(), id);
}

std::span<const Table* const> Catalog::GetGroupTables(ColocationId id) const {
  return GetSpan(group_tables_, id);
}

std::span<const TableId> Catalog::GetReferencedReferenceTables(ColocationId id) const {
  return GetSpan(referenced_reference_tables_, id);
}

std::span<const TableConstraint> Catalog::GetReferencingConstraints(TableId id) const {
  return GetSpan(referencing_constraints_, id);
}

bool IsSuperuser(const CatalogData& data, RoleId role_id) {
  const Role* role = FindById(data.roles(), role_id);
  return role != nullptr && role->is_superuser();
}

bool HasPrivilegesOfRole(const CatalogData& data, RoleId role_id, RoleId other_role_id) {
  return role_id == other_role_id || IsSuperuser(data, role_id) ||
         IsMemberOfRole(data, role_id, other_role_id);
}

bool HasPrivileges(const CatalogData& data, RoleId role_id, const AccessControl& access,
                   uint32_t privileges) {
  if (HasPrivilegesOfRole(data, role_id, access.owner_role_id())) return true;
  for (const Grant& grant : access.grants()) {
    if (grant.role_id() == kPublicRoleId || IsMemberOfRole(data, role_id, grant.role_id())) {
      privileges &= ~grant.privileges();
    }
  }
  return privileges == 0;
}

}  // namespace kintsugi::catalog
