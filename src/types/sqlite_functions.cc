#include "types/sqlite_functions.h"

#include <algorithm>

#include "types/registry/descriptor.h"
#include "types/registry/dispatchers.h"
#include "types/registry/hash_aggregation.h"
#include "types/registry/registry.h"
#include "types/values/numeric_text.h"
#include "types/written_rows.h"

namespace kintsugi::types {
namespace {

Value Dispatch(ValueView encoded_descriptor, std::span<const ValueView> arguments,
               EvaluationContext* context) {
  const Descriptor descriptor = Descriptor::Parse(encoded_descriptor, FunctionKind::kScalar);
  descriptor.CheckArgumentCount(arguments.size());
  return EvaluateScalar(*descriptor.function,
                        {arguments, {descriptor.types.data(), descriptor.types.size()}, context});
}

void DispatchCall(sqlite3_context* call, int count, sqlite3_value** values) {
  if (count == 0) return;
  RunCallback(call, [&](EvaluationContext* context) {
    const ArgumentList arguments = GetValues(count, values);
    SetResult(call, Dispatch(arguments.back(), {arguments.data(), arguments.size() - 1}, context));
  });
}

void DispatchChain(sqlite3_context* call, int count, sqlite3_value** values) {
  if (count == 0) return;
  RunCallback(call, [&](EvaluationContext* context) {
    Value result(GetValue(values[0]));
    for (int i = 1; i + 1 < count; i += 2) {
      const ValueView operands[] = {result, GetValue(values[i + 1])};
      result = Dispatch(GetValue(values[i]), operands, context);
    }
    SetResult(call, result);
  });
}

void RaiseError(sqlite3_context* call, int count, sqlite3_value** values) {
  RunCallback(call, [&](EvaluationContext* /*context*/) {
    const auto get_field = [&](int index) {
      return index < count ? std::string(GetValue(values[index]).bytes()) : std::string();
    };
    throw Failure{Error{.sqlstate = get_field(0),
                        .message = get_field(1),
                        .detail = get_field(2),
                        .table_name = get_field(3),
                        .column_name = get_field(4),
                        .constraint_name = get_field(5)}};
  });
}

template <Oid kType>
int Collate(void* /*user_data*/, int left_size, const void* left, int right_size,
            const void* right) {
  const std::string_view left_text(static_cast<const char*>(left), left_size);
  const std::string_view right_text(static_cast<const char*>(right), right_size);
  if constexpr (kType == oid::kNumeric) return CompareNumericText(left_text, right_text);
  ChargeWork(EstimateWorkForBytes(left_text.size() + right_text.size()));
  return CompareValues(kType, ValueView::Text(left_text), ValueView::Text(right_text));
}

template <Oid kType>
int InstallCollation(sqlite3* connection) {
  return sqlite3_create_collation(connection, std::string(GetCollation(kType)).c_str(), SQLITE_UTF8,
                                  nullptr, Collate<kType>);
}

}  // namespace

Status InstallFunctions(sqlite3* connection, EvaluationContext* context) {
  const auto install = [&](const char* name, int flags, auto* function) {
    return sqlite3_create_function(connection, name, -1, SQLITE_UTF8 | SQLITE_INNOCUOUS | flags,
                                   context, function, nullptr, nullptr);
  };
  // Stable functions count as deterministic: SQLite reuses a result only within one execution.
  for (const int code :
       {install(kCallDispatcher, SQLITE_DETERMINISTIC, DispatchCall),
        install(kChainDispatcher, SQLITE_DETERMINISTIC, DispatchChain),
        install(kVolatileDispatcher, 0, DispatchCall), install("kintsugi_raise", 0, RaiseError),
        InstallAggregateDispatchers(connection, context), InstallSetDispatcher(connection, context),
        InstallWrittenRowFunctions(connection, context),
        InstallHashAggregation(connection, context), InstallCollation<oid::kNumeric>(connection),
        InstallCollation<oid::kInterval>(connection), InstallCollation<oid::kJsonb>(connection),
        InstallCollation<oid::kCitext>(connection), InstallCollation<oid::kTsvector>(connection),
        InstallCollation<oid::kTextArray>(connection)}) {
    if (code != SQLITE_OK) {
      return MakeError(sqlstate::kInternalError, "could not install SQLite functions: {}",
                       sqlite3_errstr(code));
    }
  }
  return {};
}

int BindValue(sqlite3_stmt* statement, int index, ValueView value) {
  const std::string_view bytes = value.bytes();
  switch (value.storage_class()) {
    case StorageClass::kInteger:
      return sqlite3_bind_int64(statement, index, value.integer());
    case StorageClass::kReal:
      return sqlite3_bind_double(statement, index, value.real());
    case StorageClass::kText:
      return sqlite3_bind_text64(statement, index, bytes.data(), bytes.size(), SQLITE_STATIC,
                                 SQLITE_UTF8);
    case StorageClass::kBlob:
      return sqlite3_bind_blob64(statement, index, bytes.data(), bytes.size(), SQLITE_STATIC);
    default:
      return sqlite3_bind_null(statement, index);
  }
}

ValueView GetColumnValue(sqlite3_stmt* statement, int column) {
  // The value is unprotected, which is safe because one thread at a time uses a connection.
  return GetValue(sqlite3_column_value(statement, column));
}

ValueView GetValue(sqlite3_value* value) {
  switch (sqlite3_value_type(value)) {
    case SQLITE_INTEGER:
      return ValueView::Integer(sqlite3_value_int64(value));
    case SQLITE_FLOAT:
      return ValueView::Real(sqlite3_value_double(value));
    case SQLITE_TEXT: {
      const auto* data = reinterpret_cast<const char*>(sqlite3_value_text(value));
      return ValueView::Text({data, static_cast<size_t>(sqlite3_value_bytes(value))});
    }
    case SQLITE_BLOB: {
      const auto* data = static_cast<const char*>(sqlite3_value_blob(value));
      return ValueView::Blob({data, static_cast<size_t>(sqlite3_value_bytes(value))});
    }
    default:
      return {};
  }
}

ArgumentList GetValues(int count, sqlite3_value** values) {
  ArgumentList arguments(count);
  // push_back() would copy each value through the stack, and stall on its stores.
  std::transform(values, values + count, arguments.begin(), GetValue);
  return arguments;
}

void SetResult(sqlite3_context* call, ValueView value) {
  const std::string_view bytes = value.bytes();
  // NOLINTNEXTLINE(performance-no-int-to-ptr): SQLite defines the constant as a cast.
  const sqlite3_destructor_type make_copy = SQLITE_TRANSIENT;
  switch (value.storage_class()) {
    case StorageClass::kInteger:
      return sqlite3_result_int64(call, value.integer());
    case StorageClass::kReal:
      return sqlite3_result_double(call, value.real());
    case StorageClass::kText:
      return sqlite3_result_text64(call, bytes.data(), bytes.size(), make_copy, SQLITE_UTF8);
    case StorageClass::kBlob:
      return sqlite3_result_blob64(call, bytes.data(), bytes.size(), make_copy);
    default:
      return sqlite3_result_null(call);
  }
}

}  // namespace kintsugi::types
