// How a Leader runs bounded writes with commit_strategy = log_first: it logs them unexecuted, and
// runs them once they are committed. Reads and file commits then never wait for a sync.

#include "replication/leader.h"
#include "replication/responses.h"

namespace kintsugi::replication {
namespace {

// Each shard logs all reference rows at each version, in one entry.
constexpr uint64_t kMaxReferenceBytes = 64 << 10;
constexpr size_t kMaxStatementBytes = 16 << 10;

}  // namespace

bool Leader::CanLogFirst(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  return host_.config().commit_strategy == CommitStrategy::kLogFirst &&
         message.operation() == rpc::WRITE && !message.has_transaction() &&
         message.key_hashes_size() == 1 && !request.is_cancelled &&
         transactions_.transactions().empty() && !message.statement().sql().empty() &&
         message.statement().ByteSizeLong() <= kMaxStatementBytes &&
         host_.cluster().references->GetSizeBytes() <= kMaxReferenceBytes;
}

Leader::Step Leader::LogUnexecutedWrite(const RequestPointer& request) {
  for (const auto& [earlier, bytes] : unexecuted_) {
    if (earlier->origin == request->origin &&
        earlier->request.sequence() == request->request.sequence()) {
      return Step::kStalled;
    }
  }
  if (logged_reference_version_ != host_.cluster().reference_version) {
    if (!unexecuted_.empty() || store_.GetDatabase() == nullptr) return Step::kStalled;
    logged_reference_version_ = host_.cluster().reference_version;
    rpc::LogEntry references;
    references.set_kind(rpc::LogEntry::REFERENCES);
    *references.mutable_references() = host_.cluster().references->Export();
    writer_.Write(std::move(references), nullptr);
    if (writer_.is_busy()) return Step::kStalled;
  }
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::UNEXECUTED_WRITE);
  entry.set_epoch(epoch_);
  entry.set_origin(request->origin);
  entry.set_sequence(request->request.sequence());
  entry.set_sequence_floor(request->sequence_floor);
  entry.add_statements()->set_allocated_statement(request->request.release_statement());
  store_.Append(epoch_, unexecuted_.emplace_back(request, entry.SerializeAsString()).second);
  store_.set_unexecuted_count(unexecuted_.size());
  return Step::kDone;
}

void Leader::ExecuteCommittedWrites() {
  while (!unexecuted_.empty() && store_.applied_lsn() < replicator_.commit_lsn()) {
    if (scheduler_.Acquire(nullptr, /*is_long=*/false) == nullptr) return;
    const auto& [request, bytes] = unexecuted_.front();
    store_.Execute(bytes);
    if (!store_.fault().ok()) return;
    const uint64_t sequence = request->request.sequence();
    host_.clients().Respond(
        request->connection_id,
        MakeResultResponse(sequence, *store_.state().FindResult(request->origin, sequence)));
    unexecuted_.pop_front();
    store_.set_unexecuted_count(unexecuted_.size());
  }
}

}  // namespace kintsugi::replication
