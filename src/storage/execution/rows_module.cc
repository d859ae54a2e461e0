#include "storage/execution/rows_module.h"

#include <sqlite3.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>

#include "storage/execution/sqlite_connection.h"
#include "storage/execution/statement_run.h"
#include "storage/execution/virtual_table.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

constexpr int kNarrowColumnCount = 64;
constexpr int kWideColumnCount = 1600;
// Constants, so that a plan is the same for a whole table and for its recorded rows.
constexpr int kEstimatedRowCount = 1000;
constexpr int kEstimatedMatchCount = 2;

// The value columns are followed by the hidden columns `source` and `is_retiring`.
struct RowsTable : sqlite3_vtab {
  SqliteConnection* connection = nullptr;
  int column_count = 0;
};

struct RowsCursor : sqlite3_vtab_cursor {
  // These return SQLite's result code.
  int Start() {
    batched_scan.reset();
    if (BatchedInput* input = sources->FindBatchedInput(source)) {
      batched_scan.emplace(input, &filter);
      return Advance();
    }
    const Result<TableScan> started = sources->StartScan(source, filter);
    if (!started.ok()) return ReportError(started.status());
    scan = *started;
    LoadRow(scan.row());
    return SQLITE_OK;
  }

  int Advance() {
    if (static_cast<RowsTable*>(pVtab)->connection->current_run()->MustStop()) return SQLITE_ERROR;
    if (!batched_scan) {
      scan.Advance();
    } else if (Status status = batched_scan->Advance(); !status.ok()) {
      return ReportError(std::move(status));
    }
    LoadRow(batched_scan ? batched_scan->row() : scan.row());
    return SQLITE_OK;
  }

  int ReportError(Status status) const {
    static_cast<RowsTable*>(pVtab)->connection->context().error = std::move(status);
    return SQLITE_ERROR;
  }

  void LoadRow(const RowView* new_row) {
    row = new_row;
    if (row == nullptr) return;
    sources->RecordVisit(*row);
    reader = types::RowReader(row->values);
    values.clear();
  }

  int64_t source = 0;
  RowSources* sources = nullptr;
  RowFilter filter;
  TableScan scan;
  std::optional<BatchedInput::Scan> batched_scan;  // Replaces `scan`.
  const RowView* row = nullptr;
  // The values of `row` that were decoded so far, and the reader of the others.
  absl::InlinedVector<types::ValueView, 8> values;
  types::RowReader reader{{}};
};

RowsCursor& GetCursor(sqlite3_vtab_cursor* cursor) { return *static_cast<RowsCursor*>(cursor); }

template <int ColumnCount>
int ConnectTable(sqlite3* handle, void* connection, int, const char* const*, sqlite3_vtab** output,
                 char**) {
  std::string declaration = "CREATE TABLE x(";
  for (int column = 1; column <= ColumnCount; ++column) declaration += fmt::format("c{},", column);
  declaration += "source HIDDEN,is_retiring HIDDEN)";
  if (const int code = sqlite3_declare_vtab(handle, declaration.c_str()); code != SQLITE_OK) {
    return code;
  }
  sqlite3_vtab_config(handle, SQLITE_VTAB_INNOCUOUS);
  *output = new RowsTable{{}, static_cast<SqliteConnection*>(connection), ColumnCount};
  return SQLITE_OK;
}

// The plan is a RowFilter::Kind in idxNum, and the key columns, each followed by a comma, in
// idxStr. The arguments are the source, and then the row id or the key. SQLite checks those again.
int ChoosePlan(sqlite3_vtab* base, sqlite3_index_info* info) {
  const int column_count = static_cast<RowsTable*>(base)->column_count;
  int source_constraint = -1;
  int row_id_constraint = -1;
  std::map<int, int> key_constraints;
  for (int i = 0; i < info->nConstraint; ++i) {
    const auto& constraint = info->aConstraint[i];
    if (constraint.usable == 0 || constraint.op != SQLITE_INDEX_CONSTRAINT_EQ) continue;
    if (constraint.iColumn == column_count) {
      source_constraint = i;
    } else if (constraint.iColumn < 0) {
      row_id_constraint = i;
    } else if (constraint.iColumn < column_count &&
               sqlite3_stricmp(sqlite3_vtab_collation(info, i), "BINARY") == 0) {
      key_constraints.emplace(constraint.iColumn, i);
    }
  }
  if (source_constraint < 0) return SQLITE_CONSTRAINT;
  info->aConstraintUsage[source_constraint] = {.argvIndex = 1, .omit = 1};
  RowFilter::Kind kind = RowFilter::Kind::kAll;
  info->estimatedRows = kEstimatedRowCount;
  if (row_id_constraint >= 0) {
    kind = RowFilter::Kind::kRowId;
    info->aConstraintUsage[row_id_constraint].argvIndex = 2;
    info->estimatedRows = 1;
  } else if (!key_constraints.empty()) {
    kind = RowFilter::Kind::kKey;
    std::string columns;
    int argument_count = 1;
    for (const auto& [column, constraint] : key_constraints) {
      columns += fmt::format("{},", column);
      info->aConstraintUsage[constraint].argvIndex = ++argument_count;
    }
    info->idxStr = sqlite3_mprintf("%s", columns.c_str());
    info->needToFreeIdxStr = 1;
    if (info->idxStr == nullptr) return SQLITE_NOMEM;
    info->estimatedRows = key_constraints.size() == 1 ? kEstimatedMatchCount : 1;
  }
  info->idxNum = static_cast<int>(kind);
  info->estimatedCost = static_cast<double>(info->estimatedRows);
  info->orderByConsumed =
      info->nOrderBy == 1 && info->aOrderBy[0].iColumn < 0 && info->aOrderBy[0].desc == 0;
  return SQLITE_OK;
}

int StartScan(sqlite3_vtab_cursor* base, int plan, const char* key_columns, int argument_count,
              sqlite3_value** arguments) {
  RowsCursor& cursor = GetCursor(base);
  SqliteConnection& connection = *static_cast<RowsTable*>(base->pVtab)->connection;
  cursor.sources = &connection.current_run()->row_sources();
  cursor.source = sqlite3_value_int64(arguments[0]);
  RowFilter& filter = cursor.filter;
  filter.kind = static_cast<RowFilter::Kind>(plan);
  filter.value = 0;
  filter.key_columns.clear();
  if (filter.kind == RowFilter::Kind::kRowId) {
    filter.value = sqlite3_value_int64(arguments[1]);
  } else if (filter.kind == RowFilter::Kind::kKey) {
    const char* end = key_columns + std::strlen(key_columns);
    for (int i = 1; i < argument_count; ++i) {
      key_columns = std::from_chars(key_columns, end, filter.key_columns.emplace_back()).ptr + 1;
      filter.value = HashKeyValue(filter.value, types::GetValue(arguments[i]));
    }
  }
  return cursor.Start();
}

// The bytes outlive the statement, so SQLite need not copy them.
void SetStaticResult(sqlite3_context* call, types::ValueView value) {
  const std::string_view bytes = value.bytes();
  if (value.storage_class() == types::StorageClass::kText) {
    sqlite3_result_text64(call, bytes.data(), bytes.size(), SQLITE_STATIC, SQLITE_UTF8);
  } else if (value.storage_class() == types::StorageClass::kBlob) {
    sqlite3_result_blob64(call, bytes.data(), bytes.size(), SQLITE_STATIC);
  } else {
    types::SetResult(call, value);
  }
}

int GetColumn(sqlite3_vtab_cursor* base, sqlite3_context* call, int column) {
  RowsCursor& cursor = GetCursor(base);
  const int column_count = static_cast<RowsTable*>(base->pVtab)->column_count;
  if (column == column_count) {
    sqlite3_result_int64(call, cursor.source);
  } else if (column > column_count) {
    sqlite3_result_int(call, cursor.sources->IsRetiring(*cursor.row, cursor.filter) ? 1 : 0);
  } else {
    while (std::ssize(cursor.values) <= column) {
      if (cursor.reader.at_end() || !cursor.reader.ReadValue(&cursor.values.emplace_back()))
        return SQLITE_OK;
    }
    (cursor.batched_scan ? types::SetResult : SetStaticResult)(call, cursor.values[column]);
  }
  return SQLITE_OK;
}

template <int ColumnCount>
constexpr sqlite3_module kModule = {
    .xConnect = ConnectTable<ColumnCount>,
    .xBestIndex = ChoosePlan,
    .xDisconnect = DisconnectTable<RowsTable>,
    .xOpen = OpenCursor<RowsCursor>,
    .xClose = CloseCursor<RowsCursor>,
    .xFilter = StartScan,
    .xNext = [](sqlite3_vtab_cursor* cursor) { return GetCursor(cursor).Advance(); },
    .xEof = [](sqlite3_vtab_cursor* cursor) { return GetCursor(cursor).row == nullptr ? 1 : 0; },
    .xColumn = GetColumn,
    .xRowid =
        [](sqlite3_vtab_cursor* cursor, sqlite3_int64* row_id) {
          *row_id = GetCursor(cursor).row->row_id;
          return SQLITE_OK;
        },
};

}  // namespace

int InstallRowsModules(SqliteConnection* connection) {
  const int code = sqlite3_create_module(connection->handle(), "kintsugi_rows",
                                         &kModule<kNarrowColumnCount>, connection);
  if (code != SQLITE_OK) return code;
  return sqlite3_create_module(connection->handle(), "kintsugi_wide_rows",
                               &kModule<kWideColumnCount>, connection);
}

}  // namespace kintsugi::storage
