#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/memory_account.h"
#include "common/status.h"
#include "coordinator/schema/private_state.h"

namespace kintsugi::coordinator {

// Fails with 54000 if no metadata command could hold the catalog.
Status CheckCatalogSize(const catalog::Definitions& data);

// The memory that one transaction keeps for its edits: their statements, and the private catalogs
// and reference rows of its savepoints. It has the limits of one statement.
class EditMemory {
 public:
  // Each argument counts for as long as it has an owner.
  void AddStatement(const sql::ParsedStatement& statement);
  void AddCatalog(const std::shared_ptr<const EditedCatalog>& edited);
  // Counts the rows that `next` replaces, for as long as a savepoint keeps `current.references`.
  // Fails like CheckLimits() for those of earlier writes.
  Status ReplaceReferences(const PrivateState& current, const storage::ReferenceSnapshot& next);

  // Fails with 53200. `current` counts only toward the node's limit, so a large catalog can always
  // be changed.
  Status CheckLimits(const EditedCatalog* current);
  // Charges the node for the copies that editing and committing `catalog` take. Fails with 53200.
  Status ReserveCopies(const catalog::Definitions& catalog);

 private:
  template <typename Object>
  struct Entry {
    std::weak_ptr<const Object> object;
    int64_t size_bytes = 0;  // Zero until it is measured.
  };

  std::vector<Entry<pg_query::Node>> statements_;
  std::vector<Entry<EditedCatalog>> catalogs_;
  std::vector<Entry<storage::ReferenceSnapshot>> references_;
  MemoryAccount account_;
  NodeMemoryCharge copies_charge_;
};

}  // namespace kintsugi::coordinator
