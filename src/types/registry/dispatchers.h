#pragma once

#include <absl/container/inlined_vector.h>
#include <sqlite3.h>

#include "common/memory_account.h"
#include "common/work_meter.h"
#include "types/context.h"
#include "types/values/failure.h"

// What the SQLite callbacks of this library share.
namespace kintsugi::types {

using ArgumentList = absl::InlinedVector<ValueView, 8>;
ArgumentList GetValues(int count, sqlite3_value** values);

// Runs `body` for SQLite, and returns its Failure or the limit that the statement has met.
template <typename Body>
Status CatchCallbackFailure(Body&& body) {
  try {
    const ThrowingAllocationScope scope;
    return CatchFailure(body);
  } catch (const MemoryLimitError& error) {
    return error.status;
  } catch (const WorkLimitError& error) {
    return error.status;
  }
}

// Runs `body(context)` for a function whose user data is the context, and reports its Failure.
template <typename Body>
void RunCallback(sqlite3_context* call, Body&& body) {
  auto* context = static_cast<EvaluationContext*>(sqlite3_user_data(call));
  const Status status = CatchCallbackFailure([&] { body(context); });
  if (status.ok()) return;
  context->error = status;
  sqlite3_result_error(call, status.error().message.c_str(), -1);
}

// These return SQLite's result code.
int InstallAggregateDispatchers(sqlite3* connection, EvaluationContext* context);
int InstallSetDispatcher(sqlite3* connection, EvaluationContext* context);

}  // namespace kintsugi::types
