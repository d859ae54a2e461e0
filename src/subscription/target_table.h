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
  // The columns that identify a row in the source's changes. If it is empty, all values do.
  std::vector<size_t> key_indexes;
  // Whether the subscriber has a unique index of exactly the key.
  bool has_unique_key = false;
  // Whether neither side is known to keep the key unique. Each change then counts its rows.
  bool has_ambiguous_key = false;
  // Whether keys that are equal here have equal text in the source, unlike 1.0 and 1.00.
  bool has_canonical_key = false;
  std::vector<bool> is_canonical;  // Likewise for the values of each column.
  // For each column "::type" if it may round the source's values, and otherwise "".
  std::vector<std::string> rounding_casts;
  std::vector<std::string> stored_column_names;  // The subscriber's, except generated ones.
  // No UPDATE may assign these: the distribution column, and GENERATED ALWAYS identities.
  std::vector<size_t> fixed_indexes;
  // Whether a table outside the subscription references it. Only such a key runs its actions.
  bool has_unsubscribed_child = false;
  // Whether deleting and inserting a row again has the effect of an update.
  bool can_replace_rows = false;
  TableId id = 0;
  std::vector<TableId> parent_ids;  // The tables that it references.
  // Higher than that of each table that it references, unless the references form a cycle.
  int rank = 0;
};

bool IsSubscribed(const catalog::Subscription& subscription, const SourceTable& table);
// Whether one subscription has both tables.
bool ShareSubscription(const catalog::Catalog& catalog, const catalog::Table& left,
                       const catalog::Table& right);

}  // namespace kintsugi::subscription
