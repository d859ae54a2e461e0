#pragma once

#include "catalog/catalog.h"
#include "common/column_mask.h"
#include "storage/reference/reference_snapshot.h"

namespace kintsugi::metadata {

// Returns the columns in which `change` differs from `references`. Returns kRowSetMask instead if
// it adds or removes a row or a referenced key, or has too many rows to compare.
ColumnMask FindChangedColumns(const catalog::Catalog& catalog,
                              const storage::ReferenceSnapshot& references,
                              const storage::ReferenceChangeView& change);

}  // namespace kintsugi::metadata
