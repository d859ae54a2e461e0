#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/reference/key_removal.h"
#include "rpc/data.pb.h"
#include "storage/execution/database.h"
#include "storage/reference/reference_snapshot.h"
#include "types/row.h"

namespace kintsugi::coordinator {

// A transaction's reference rows travel in one Raft entry.
inline constexpr size_t kMaxReferenceChangeBytes = 32 << 20;

// Fails with 54000 above kMaxReferenceChangeBytes.
Status CheckReferenceChangeSize(size_t size_bytes);

// Runs a query for rows that a transaction writes, and stops with that error if they are too many.
storage::ExecuteResult ReadReferenceRows(storage::Database& database, const rpc::Statement& query);

// The Raft image holds all reference rows in one protobuf message, which is limited to 2 GiB.
inline constexpr uint64_t kMaxReferenceBytes = uint64_t{1} << 30;
// At most that, and a quarter of max_node_memory_bytes: with the Raft log and the old and the new
// image, a coordinator holds up to eight copies of the rows.
uint64_t GetMaxReferenceBytes();

// Fails with 54000 if `new_rows` exceed both `old_rows` and `max_bytes`.
Status CheckReferenceGrowth(const catalog::Catalog& catalog,
                            const storage::ReferenceSnapshot& old_rows,
                            const storage::ReferenceSnapshot& new_rows,
                            uint64_t max_bytes = GetMaxReferenceBytes());

// Returns the bytes of the next `value_count` values.
Result<std::string_view> ReadEncodedValues(types::RowReader& reader, size_t value_count);

// Returns NULL beyond the end of `values`.
types::ValueView GetColumn(std::string_view values, catalog::ColumnId column_id);

// Returns one change with the result of all the effects, in order.
std::string MergeEffects(std::span<const ReferenceEffect> effects);

// Extends a row that predates some of the table's columns with their initial values.
void PadRow(const catalog::Table& table, std::string* values);

// Appends all the table's rows, padded, to the upserted rows of `*change`. Stops with 54000 above
// kMaxReferenceChangeBytes.
Status AppendPaddedRows(const catalog::Table& table, const storage::ReferenceSnapshot& references,
                        std::string* change);

// Returns the table's rows, with one column for each column id.
rpc::RowSet ExportRows(const catalog::Table& table, const storage::ReferenceSnapshot& references);

}  // namespace kintsugi::coordinator
