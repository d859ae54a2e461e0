// The eponymous virtual table behind every set-returning function.

#include "types/registry/descriptor.h"
#include "types/registry/dispatchers.h"
#include "types/registry/registry.h"
#include "types/sqlite_functions.h"

namespace kintsugi::types {
namespace {

// The columns are the outputs, the ordinality, and the hidden descriptor and arguments.
constexpr int kOrdinalityColumn = kMaxPackedColumns;
constexpr int kFirstInputColumn = kOrdinalityColumn + 1;
constexpr int kInputCount = 8;

struct Table : sqlite3_vtab {
  EvaluationContext* context;
};

struct Cursor : sqlite3_vtab_cursor {
  RowGenerator generator;
  std::vector<Value> row;
  int64_t row_number = 0;
  bool has_row = false;
};

int Connect(sqlite3* connection, void* context, int /*argument_count*/,
            const char* const* /*arguments*/, sqlite3_vtab** table, char** /*error*/) {
  std::string schema = "CREATE TABLE x(";
  for (size_t i = 1; i <= kMaxPackedColumns; ++i) schema += fmt::format("c{}, ", i);
  schema += "ordinality";
  for (int i = 0; i < kInputCount; ++i) schema += fmt::format(", set_input{} HIDDEN", i);
  const int code = sqlite3_declare_vtab(connection, (schema + ")").c_str());
  if (code != SQLITE_OK) return code;
  sqlite3_vtab_config(connection, SQLITE_VTAB_INNOCUOUS);
  *table = new Table{{}, static_cast<EvaluationContext*>(context)};
  return SQLITE_OK;
}

int Disconnect(sqlite3_vtab* table) {
  delete static_cast<Table*>(table);
  return SQLITE_OK;
}

int ChooseIndex(sqlite3_vtab* /*table*/, sqlite3_index_info* plan) {
  unsigned needed_inputs = 1;
  unsigned usable_inputs = 0;
  for (int i = 0; i < plan->nConstraint; ++i) {
    const auto& constraint = plan->aConstraint[i];
    const int input = constraint.iColumn - kFirstInputColumn;
    if (input < 0 || constraint.op != SQLITE_INDEX_CONSTRAINT_EQ) continue;
    needed_inputs |= 1U << input;
    if (constraint.usable == 0 || (usable_inputs & 1U << input) != 0) continue;
    usable_inputs |= 1U << input;
    plan->aConstraintUsage[i] = {input + 1, 1};
  }
  plan->estimatedCost = 10;
  plan->estimatedRows = 10;
  return needed_inputs == usable_inputs ? SQLITE_OK : SQLITE_CONSTRAINT;
}

int Open(sqlite3_vtab* /*table*/, sqlite3_vtab_cursor** cursor) {
  *cursor = new Cursor();
  return SQLITE_OK;
}

int Close(sqlite3_vtab_cursor* cursor) {
  delete static_cast<Cursor*>(cursor);
  return SQLITE_OK;
}

int ReportStatus(sqlite3_vtab* table, const Status& status) {
  if (status.ok()) return SQLITE_OK;
  static_cast<Table*>(table)->context->error = status;
  sqlite3_free(table->zErrMsg);
  table->zErrMsg = sqlite3_mprintf("%s", status.error().message.c_str());
  return SQLITE_ERROR;
}

int Advance(sqlite3_vtab_cursor* base) {
  auto* cursor = static_cast<Cursor*>(base);
  ++cursor->row_number;
  return ReportStatus(base->pVtab, CatchCallbackFailure([&] {
                        CheckWork(0);
                        cursor->has_row = cursor->generator && cursor->generator(&cursor->row);
                      }));
}

RowGenerator CreateGenerator(const ArgumentList& inputs, EvaluationContext* context) {
  const Descriptor descriptor = Descriptor::Parse(inputs[0], FunctionKind::kSetReturning);
  descriptor.CheckArgumentCount(inputs.size() - 1);
  const Call call{{inputs.data() + 1, inputs.size() - 1},
                  {descriptor.types.data(), descriptor.types.size()},
                  context};
  if (descriptor.function->is_strict && call.HasNullArgument()) return nullptr;
  CheckArgumentWork(call.arguments);
  return descriptor.function->implementation->create_generator(call);
}

int Start(sqlite3_vtab_cursor* base, int /*plan_number*/, const char* /*plan_text*/, int count,
          sqlite3_value** values) {
  auto* cursor = static_cast<Cursor*>(base);
  cursor->row_number = 0;
  const Status status = CatchCallbackFailure([&] {
    cursor->generator =
        CreateGenerator(GetValues(count, values), static_cast<Table*>(base->pVtab)->context);
  });
  return status.ok() ? Advance(base) : ReportStatus(base->pVtab, status);
}

int IsAtEnd(sqlite3_vtab_cursor* cursor) { return static_cast<Cursor*>(cursor)->has_row ? 0 : 1; }

int ReadColumn(sqlite3_vtab_cursor* base, sqlite3_context* call, int column) {
  const auto* cursor = static_cast<Cursor*>(base);
  if (column == kOrdinalityColumn) {
    sqlite3_result_int64(call, cursor->row_number);
  } else if (column < std::ssize(cursor->row)) {
    SetResult(call, cursor->row[column]);
  }
  return SQLITE_OK;
}

int ReadRowId(sqlite3_vtab_cursor* cursor, sqlite3_int64* row_id) {
  *row_id = static_cast<Cursor*>(cursor)->row_number;
  return SQLITE_OK;
}

constexpr sqlite3_module kModule = {.xConnect = Connect,
                                    .xBestIndex = ChooseIndex,
                                    .xDisconnect = Disconnect,
                                    .xOpen = Open,
                                    .xClose = Close,
                                    .xFilter = Start,
                                    .xNext = Advance,
                                    .xEof = IsAtEnd,
                                    .xColumn = ReadColumn,
                                    .xRowid = ReadRowId};

}  // namespace

int InstallSetDispatcher(sqlite3* connection, EvaluationContext* context) {
  return sqlite3_create_module(connection, kSetDispatcher, &kModule, context);
}

}  // namespace kintsugi::types
