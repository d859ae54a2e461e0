#pragma once

#include "common/function.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// Converts values to or from a wire format. It must be exception-safe, and own all that it touches,
// because it may outlive its task.
using Conversion = Function<Status(const types::EvaluationContext& context)>;

// Runs `conversion` on a background thread, within the memory limits of a statement, with a copy of
// the session's `context`. `cancellation` may be null.
Task<Status> ConvertInBackground(EventLoop& loop, const types::EvaluationContext& context,
                                 Conversion conversion, Cancellation* cancellation);

}  // namespace kintsugi::coordinator
