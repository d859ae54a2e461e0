#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "storage/reference/row_list.h"

// Reads and writes a serialized rpc::ReferenceChange. A change may have a million rows and passes
// several event loops, so it travels as bytes, and no message object is made for each row.
namespace kintsugi::storage {

// The rows point into the serialized change.
struct ReferenceChangeView {
  // Requires that `serialized` is well formed.
  explicit ReferenceChangeView(std::string_view serialized);

  std::set<TableId> ListTableIds() const;

  std::vector<TableId> cleared_table_ids;
  std::vector<RowView> deleted_rows;
  std::vector<RowView> upserted_rows;
  bool is_schema_change = false;
};

void MarkSchemaChange(std::string* change);
void AppendClearedTable(TableId table_id, std::string* change);
void AppendDeletedRow(const RowView& row, std::string* change);
void AppendUpsertedRow(const RowView& row, std::string* change);

}  // namespace kintsugi::storage
