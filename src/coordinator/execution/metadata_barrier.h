#pragma once

#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::coordinator {

// Client::ProposeBarrier() for a statement. It ends early if `cancellation`, which may be null, is
// cancelled.
Task<Status> PassBarrier(metadata::Client& metadata, Cancellation* cancellation);

}  // namespace kintsugi::coordinator
