#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.pb.h"
#include "catalog/definitions.h"
#include "common/ids.h"
#include "common/memory_account.h"

namespace kintsugi::catalog {

using ObjectId = uint32_t;
using ColumnId = uint32_t;
using RoleId = uint32_t;

// The one-shard group of all plain tables. It exists from the start and is never dropped.
inline constexpr ColocationId kPlainColocationId = 1;
inline constexpr RoleId kPublicRoleId = 0;
inline constexpr RoleId kBootstrapRoleId = 10;
inline constexpr ObjectId kFirstObjectId = 16384;
inline constexpr ColumnId kMaxColumnId = 1600;

// Rises when the triggers that an earlier version has created must be generated again.
inline constexpr uint32_t kTriggerRevision = 1;

// Names in SQLite. They depend on ids alone, so a rename moves no data.
std::string GetPhysicalTableName(TableId id);
std::string GetPhysicalColumnName(ColumnId id);
std::string GetPhysicalIndexName(ObjectId id);

// These return nullptr if there is no match.
const Column* FindColumn(const Table& table, ColumnId id);
const Column* FindColumn(const Table& table, std::string_view name);
const Index* FindIndex(const Table& table, ObjectId id);
const Index* FindPrimaryKey(const Table& table);
// The primary key, if shards store the table's rows in it. Other tables have row ids, and their
// primary key is an ordinary unique index. That suits wide rows.
const Index* FindClusteringKey(const Table& table);
// An index of all rows that starts with the column of the table's expiry.
const Index* FindExpiryIndex(const Table& table);
const Constraint* FindConstraint(const Table& table, ObjectId id);
const Constraint* FindConstraint(const Table& table, std::string_view name);

int GetPlacementCount(const ColocationGroup& group);

// The catalog of a new cluster: version 1, the plain tables' group and one superuser.
CatalogData MakeInitialCatalog(std::string_view role_name, std::string_view password_verifier);

bool IsSuperuser(const CatalogData& data, RoleId role_id);
// Whether `role_id` is `group_role_id` or a direct or indirect member of it.
bool IsMemberOfRole(const CatalogData& data, RoleId role_id, RoleId group_role_id);
// Whether `role_id` is a member of `other_role_id` or a superuser.
bool HasPrivilegesOfRole(const CatalogData& data, RoleId role_id, RoleId other_role_id);
// Whether the role has every bit of `privileges`, a mask of Privilege, on an object.
bool HasPrivileges(const CatalogData& data, RoleId role_id, const AccessControl& access,
                   uint32_t privileges);

struct TableIndex {
  const Table* table = nullptr;
  const Index* index = nullptr;
};

struct TableConstraint {
  const Table* table = nullptr;
  const Constraint* constraint = nullptr;
};

// One immutable version of the schema, indexed for look-up. Thread-safe. Returned pointers are
// null if there is no match, and valid as long as the Catalog.
class Catalog {
 public:
  explicit Catalog(Definitions definitions);
  explicit Catalog(CatalogData data) : Catalog(Definitions::FromData(std::move(data))) {}
  ~Catalog();
  Catalog(const Catalog&) = delete;
  Catalog& operator=(const Catalog&) = delete;

  const CatalogData& data() const { return data_; }
  const Definitions& definitions() const { return definitions_; }
  uint64_t version() const { return data_.version(); }
  int64_t memory_bytes() const { return size_.memory_bytes; }
  size_t serialized_bytes() const { return size_.serialized_bytes; }

  // See MakeDatabaseView.
  const Catalog& GetDatabaseView(ObjectId database_id) const;

  // `full_name` is a result of MakeFullName. Returns 0 if there is no match.
  ObjectId FindRelationId(std::string_view full_name) const;
  const Table* FindTable(TableId id) const;
  const Table* FindTable(std::string_view full_name) const;
  const Table* FindView(ObjectId id) const;
  const Table* FindView(std::string_view full_name) const;
  const Table* FindTableOrView(ObjectId id) const;
  TableIndex FindIndex(ObjectId id) const;
  TableIndex FindIndex(std::string_view full_name) const;
  TableConstraint FindConstraint(ObjectId id) const;
  const Sequence* FindSequence(ObjectId id) const;
  const Sequence* FindSequence(std::string_view full_name) const;
  const Role* FindRole(RoleId id) const;
  const Role* FindRole(std::string_view name) const;
  const ColocationGroup* FindGroup(ColocationId id) const;

  // In id order. Group 0 holds the reference tables.
  std::span<const Table* const> GetGroupTables(ColocationId id) const;
  // The reference tables that foreign keys of the group's tables reference, in id order.
  std::span<const TableId> GetReferencedReferenceTables(ColocationId id) const;
  // The foreign keys that reference a table, in id order.
  std::span<const TableConstraint> GetReferencingConstraints(TableId id) const;

  bool IsSuperuser(RoleId role_id) const { return catalog::IsSuperuser(data_, role_id); }
  bool HasPrivilegesOfRole(RoleId role_id, RoleId other_role_id) const {
    return catalog::HasPrivilegesOfRole(data_, role_id, other_role_id);
  }
  bool HasPrivileges(RoleId role_id, const AccessControl& access, uint32_t privileges) const {
    return catalog::HasPrivileges(data_, role_id, access, privileges);
  }

 private:
  struct ObjectIndex {
    // Tables, views, indexes and sequences share one name space.
    absl::flat_hash_map<std::string, ObjectId> relation_ids;
    absl::flat_hash_map<std::string_view, const Role*> roles_by_name;
    absl::flat_hash_map<ObjectId, TableIndex> indexes;
    absl::flat_hash_map<ObjectId, TableConstraint> constraints;
  };
  struct ForeignKeyIndex {
    absl::flat_hash_map<ColocationId, std::vector<TableId>> referenced_reference_tables;
    absl::flat_hash_map<TableId, std::vector<TableConstraint>> referencing_constraints;
  };

  // Built on first use, since most versions of a series of schema changes serve no query.
  // ThreadSanitizer cannot see a wait in absl::call_once, whose library is not instrumented.
  const ObjectIndex& GetObjectIndex() const;
  const ForeignKeyIndex& GetForeignKeyIndex() const;

  const Definitions definitions_;
  const DefinitionSize size_;
  const MetadataMemoryCharge header_memory_;
  CatalogData data_;  // Its tables, views and sequences belong to `definitions_`.
  absl::flat_hash_map<TableId, const Table*> tables_;
  absl::flat_hash_map<ColocationId, std::vector<const Table*>> group_tables_;
  mutable std::once_flag object_index_flag_;
  mutable ObjectIndex object_index_;
  mutable std::once_flag foreign_key_index_flag_;
  mutable ForeignKeyIndex foreign_key_index_;
  mutable std::mutex view_mutex_;
  // Guarded by `view_mutex_`. Null where the view is this catalog.
  mutable std::map<ObjectId, std::unique_ptr<const Catalog>> database_views_;
};

using CatalogPtr = std::shared_ptr<const Catalog>;

}  // namespace kintsugi::catalog
