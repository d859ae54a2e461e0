#include "catalog/catalog.h"

#include <algorithm>
#include <utility>

#include "catalog/database_view.h"
#include "catalog/names.h"
#include "common/members.h"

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
std::span<const Element> GetSpan(const absl::flat_hash_map<uint32_t, std::vector<Element>>& map,
                                 uint32_t key) {
  auto match = map.find(key);
  if (match == map.end()) return {};
  return match->second;
}

template <typename Message>
void BorrowElements(const SharedList<Message>& owner, List<Message>& list) {
  list.Reserve(static_cast<int>(owner.size()));
  for (const Message& element : owner) list.UnsafeArenaAddAllocated(const_cast<Message*>(&element));
}

template <typename Message>
void ReturnElements(List<Message>& list) {
  list.UnsafeArenaExtractSubrange(0, list.size(), nullptr);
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
    if (!index.has_predicate() && !index.is_inverted() &&
        index.keys(0).column_id() == table.expiry().column_id()) {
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

const Index* FindClusteringKey(const Table& table) {
  return std::ranges::any_of(table.columns(), &Column::is_external) ? nullptr
                                                                    : FindPrimaryKey(table);
}

const Constraint* FindConstraint(const Table& table, ObjectId id) {
  return FindById(table.constraints(), id);
}

const Constraint* FindConstraint(const Table& table, std::string_view name) {
  return FindByName(table.constraints(), name);
}

int GetPlacementCount(const ColocationGroup& group) {
  return std::max(static_cast<int>(group.placement_count()), kMinPlacementCount);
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
  AddInitialDatabase(&data);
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

Catalog::Catalog(Definitions definitions)
    : definitions_(std::move(definitions)),
      size_(definitions_.Measure()),
      header_memory_(EstimateHeaderBytes(definitions_.header)),
      data_(definitions_.header) {
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  BorrowElements(definitions_.tables, *data_.mutable_tables());
  BorrowElements(definitions_.views, *data_.mutable_views());
  BorrowElements(definitions_.sequences, *data_.mutable_sequences());
  BorrowElements(definitions_.types, *data_.mutable_types());
  tables_.reserve(data_.tables_size());
  for (const Table& table : data_.tables()) {
    tables_[table.id()] = &table;
    group_tables_[table.colocation_id()].push_back(&table);
  }
}

Catalog::~Catalog() {
  ReturnElements(*data_.mutable_tables());
  ReturnElements(*data_.mutable_views());
  ReturnElements(*data_.mutable_sequences());
  ReturnElements(*data_.mutable_types());
}

const Catalog::ObjectIndex& Catalog::GetObjectIndex() const {
  std::call_once(object_index_flag_, [this] {
    const ThrowingAllocationScope scope(/*may_throw=*/false);
    auto& [relation_ids, roles_by_name, indexes, constraints] = object_index_;
    for (const Table& table : data_.tables()) {
      relation_ids[GetFullName(table)] = table.id();
      for (const Index& index : table.indexes()) {
        if (!index.is_null_guard())
          relation_ids[MakeFullName(table.schema_id(), index.name())] = index.id();
        indexes[index.id()] = {&table, &index};
      }
      for (const Constraint& constraint : table.constraints()) {
        constraints[constraint.id()] = {&table, &constraint};
      }
    }
    for (const Sequence& sequence : data_.sequences())
      relation_ids[GetFullName(sequence)] = sequence.id();
    for (const Table& view : data_.views()) relation_ids[GetFullName(view)] = view.id();
    for (const Role& role : data_.roles()) roles_by_name[role.name()] = &role;
  });
  return object_index_;
}

const Catalog::ForeignKeyIndex& Catalog::GetForeignKeyIndex() const {
  std::call_once(foreign_key_index_flag_, [this] {
    const ThrowingAllocationScope scope(/*may_throw=*/false);
    auto& [reference_tables, referencing_constraints] = foreign_key_index_;
    for (const Table& table : data_.tables()) {
      for (const Constraint& constraint : table.constraints()) {
        const Table* referenced_table = FindTable(constraint.referenced_table_id());
        if (referenced_table == nullptr) continue;
        referencing_constraints[referenced_table->id()].push_back({&table, &constraint});
        if (referenced_table->kind() == TABLE_REFERENCE) {
          reference_tables[table.colocation_id()].push_back(referenced_table->id());
        }
      }
    }
    for (auto& [group_id, table_ids] : reference_tables) {
      std::sort(table_ids.begin(), table_ids.end());
      table_ids.erase(std::unique(table_ids.begin(), table_ids.end()), table_ids.end());
    }
    for (auto& [table_id, constraints] : referencing_constraints) {
      std::ranges::sort(constraints, {}, [](const auto& entry) { return entry.constraint->id(); });
    }
  });
  return foreign_key_index_;
}

const Catalog& Catalog::GetDatabaseView(ObjectId database_id) const {
  const std::lock_guard lock(view_mutex_);
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  const auto [entry, is_new] = database_views_.try_emplace(database_id);
  if (auto view = is_new ? MakeDatabaseView(definitions_, database_id) : std::nullopt)
    entry->second = std::make_unique<const Catalog>(*std::move(view));
  return entry->second != nullptr ? *entry->second : *this;
}

ObjectId Catalog::FindRelationId(std::string_view full_name) const {
  return GetOrDefault(GetObjectIndex().relation_ids, std::string(full_name));
}

const Table* Catalog::FindTable(TableId id) const { return GetOrDefault(tables_, id); }

const Table* Catalog::FindTable(std::string_view full_name) const {
  return FindTable(FindRelationId(full_name));
}

const Table* Catalog::FindView(ObjectId id) const { return FindById(data_.views(), id); }

const Table* Catalog::FindView(std::string_view full_name) const {
  return FindView(FindRelationId(full_name));
}

const Table* Catalog::FindTableOrView(ObjectId id) const {
  const Table* table = FindTable(id);
  return table != nullptr ? table : FindView(id);
}

TableIndex Catalog::FindIndex(ObjectId id) const {
  return GetOrDefault(GetObjectIndex().indexes, id);
}

TableIndex Catalog::FindIndex(std::string_view full_name) const {
  return FindIndex(FindRelationId(full_name));
}

TableConstraint Catalog::FindConstraint(ObjectId id) const {
  return GetOrDefault(GetObjectIndex().constraints, id);
}

const Sequence* Catalog::FindSequence(ObjectId id) const { return FindById(data_.sequences(), id); }

const Sequence* Catalog::FindSequence(std::string_view full_name) const {
  return FindSequence(FindRelationId(full_name));
}

const Role* Catalog::FindRole(RoleId id) const { return FindById(data_.roles(), id); }

const Role* Catalog::FindRole(std::string_view name) const {
  return GetOrDefault(GetObjectIndex().roles_by_name, name);
}

const ColocationGroup* Catalog::FindGroup(ColocationId id) const {
  return FindById(data_.groups(), id);
}

std::span<const Table* const> Catalog::GetGroupTables(ColocationId id) const {
  return GetSpan(group_tables_, id);
}

std::span<const TableId> Catalog::GetReferencedReferenceTables(ColocationId id) const {
  return GetSpan(GetForeignKeyIndex().referenced_reference_tables, id);
}

std::span<const TableConstraint> Catalog::GetReferencingConstraints(TableId id) const {
  return GetSpan(GetForeignKeyIndex().referencing_constraints, id);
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
