#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "subscription/pgoutput.h"

namespace kintsugi::subscription {

// How a source's table maps to the subscriber's. Indexes refer to the source's columns.
struct TargetTable {
  // Fails if the table or one of its published columns does not exist.
  static Result<TargetTable> Resolve(const catalog::Catalog& catalog, uint32_t database_id,
                                     SourceTablePtr source);

  std::string RenderCopy() const;
  Status AddNameToError(const Status& status) const;

  SourceTablePtr source;
  std::string quoted_name;
  // The columns that identify a row in the source's changes. Empty if none are known to.
  std::vector<size_t> key_indexes;
  // Whether the subscriber has a unique index of exactly the key.
  bool has_unique_key = false;
  // Whether equal keys have equal text, unlike 1.0 and 1.00.
  bool has_canonical_key = false;
  // Whether the subscriber's own ON UPDATE CASCADE may change a key before the source's change.
  bool has_cascaded_key = false;
  std::vector<std::string> stored_column_names;  // The subscriber's, except generated ones.
  // No UPDATE may assign these: the distribution column, and GENERATED ALWAYS identities.
  std::vector<size_t> fixed_indexes;
  bool is_referenced = false;  // By a foreign key.
  // Then one statement of the source may write a row before the one that it references.
  bool references_itself = false;
  // Higher than that of each table that it references, unless the references form a cycle.
  int rank = 0;
};

bool IsSubscribed(const catalog::Subscription& subscription, const SourceTable& table);

}  // namespace kintsugi::subscription
