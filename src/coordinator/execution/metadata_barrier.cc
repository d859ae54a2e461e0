#include "coordinator/execution/metadata_barrier.h"

#include "coordinator/execution/cancellable_task.h"
#include "coordinator/schema/schema_service.h"

namespace kintsugi::coordinator {
namespace {

Task<Status> ProposeBarrier(metadata::Client& metadata) {
  const Result<metadata::CommandResult> result = co_await metadata.ProposeBarrier();
  co_return ConvertStageError(result.status());
}

}  // namespace

Task<Status> PassBarrier(metadata::Client& metadata, Cancellation* cancellation) {
  return RunUntilCancelled(metadata.loop(), ProposeBarrier(metadata), cancellation);
}

}  // namespace kintsugi::coordinator
