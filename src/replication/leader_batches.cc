// How a Leader moves short statements off a busy event loop. They pass the usual checks on the
// loop, execute together in the background, and are logged and answered on the loop in that order.
// Nothing else uses the shard's connection or log meanwhile.

#include "common/probe.h"
#include "replication/leader.h"

namespace kintsugi::replication {

bool Leader::ShouldCollectBatch() const {
  if (reads_.size() + writes_.size() < host_.GetMinBatchSize()) return false;
  // Draining, and requests that cannot join, need a poll that leaves the connection free.
  if (!MayRunWrites() || scheduler_.has_resident() || drain_deadline_us_ != 0) return false;
  return (reads_.empty() || CanJoinBatch(*reads_.front())) &&
         (writes_.empty() || CanJoinBatch(*writes_.front()));
}

bool Leader::CanJoinBatch(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  if (message.operation() != rpc::READ && message.operation() != rpc::WRITE) return false;
  if (message.has_transaction() || message.statement().sql().empty()) return false;
  if (request.is_long || request.HasLargeInput()) return false;
  const uint64_t schema_version = store_.state().schema_version();
  if (schema_version == 0 || message.schema_version() != schema_version) return false;
  return message.operation() == rpc::READ || !batch_ || !batch_->Supersedes(request);
}

Leader::Step Leader::AddToBatch(const RequestPointer& request,
                                const storage::ExecuteOptions& options) {
  batch_->items().push_back({request, options});
  return Step::kDone;
}

void Leader::StartBatch() {
  if (batch_->items().empty()) {
    batch_ = nullptr;
    return;
  }
  KINTSUGI_PROBE("leader.batch");
  store_.RunInBackground([batch = batch_, references = host_.cluster().references](
                             storage::Database& database) { batch->Execute(database); },
                         lifetime_.Guard([this] { FinishBatch(); }), Lane::kStatements);
}

void Leader::FinishBatch() {
  const std::shared_ptr<StatementBatch> batch = std::exchange(batch_, nullptr);
  for (auto& [request, options, result] : batch->items()) {
    Step step = Step::kStalled;
    if (result && options.is_read_only) {
      step = FinishRead(request, *std::move(result), writer_.GetVisibleLsn(request->key_hashes()));
    } else if (result) {
      step = FinishShortStatement(request, nullptr, *std::move(result));
    }
    if (step != Step::kDone) blocked_.push_back(request);
    needs_wake_ |= step == Step::kStalled;
  }
}

}  // namespace kintsugi::replication
