#include "shard/split_participant.h"

#include <utility>

#include "common/probe.h"
#include "io/long_job_group.h"
#include "replication/replay.h"
#include "rpc/operations.h"
#include "storage/execution/row_lock_set.h"
#include "storage/execution/sqlite_connection.h"

namespace kintsugi::shard {
namespace {

// Each statement has up to 256 KiB of rows. More of them come from a mass write.
constexpr size_t kMaxShortStatementCount = 4;

// Unlike SQLite's own count, this leaves out the postings of inverted indexes.
class ChangeCounter final : public storage::RowChangeConsumer {
 public:
  Status AddChange(const storage::RowChange& /*change*/) override {
    ++count_;
    return {};
  }
  int64_t count() const { return count_; }

 private:
  int64_t count_ = 0;
};

// Gives the statements the effect digests that they have on this shard.
Status ApplyImport(storage::Database& database, ShardId shard_id,
                   const std::shared_ptr<storage::PagePool>& pool, RowImport& import) {
  ChangeCounter counter;
  database.connection().row_change_consumer = &counter;
  Result<replication::StatementList> statements =
      replication::ReplayWithNewDigests(database, shard_id, import.statements, pool);
  database.connection().row_change_consumer = nullptr;
  RETURN_IF_ERROR(statements.status());
  import.statements = *std::move(statements);
  const int64_t change_count = counter.count();
  if (change_count == import.change_count) return {};
  return MakeError(sqlstate::kInternalError, "an import changed {} rows of shard {}, expected {}",
                   change_count, shard_id, import.change_count);
}

}  // namespace

void SplitParticipant::Configure(const rpc::ShardConfig& config, bool is_new_epoch) {
  retirement_index_ = config.retirement_index();
  if (!is_new_epoch) return;
  has_final_log_ = is_stopped_ = false;
  required_version_ = 0;
  failure_ = {};
}

void SplitParticipant::RequireSchemaVersion(uint64_t version) {
  if (std::exchange(required_version_, version) != version) host_.SchedulePoll(store_.shard_id());
}

void SplitParticipant::StartImport(uint64_t schema_version, RowImport import) {
  KINTSUGI_CHECK(!has_work());
  import_ = std::make_shared<RowImport>(std::move(import));
  RequireSchemaVersion(schema_version);
}

void SplitParticipant::Poll(bool may_write) {
  if (!may_write || !failure_.ok()) return;
  if (store_.state().schema_version() < required_version_) {
    failure_ = schema_upgrader_.MigrateWithoutRequest(required_version_);
    return;
  }
  required_version_ = 0;
  if (import_) RunImport();
}

void SplitParticipant::RunImport() {
  const bool is_long = import_->statements.size() > kMaxShortStatementCount;
  if (context_.scheduler.Acquire(nullptr, /*is_long=*/false) == nullptr) return;
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [import = import_, status, shard_id = store_.shard_id(),
       pool = store_.pool()](storage::Database& database) {
        *status = ApplyImport(database, shard_id, pool, *import);
      },
      lifetime_.Guard([this, status] {
        const std::shared_ptr<RowImport> import = std::move(import_);
        failure_ = *status;
        status->ok() ? LogImport(std::move(*import)) : context_.scheduler.Revert();
      }),
      ConnectionOwner::kLongStatement,
      is_long ? std::optional(long_job_group::kSplitImport) : std::nullopt);
}

void SplitParticipant::LogImport(RowImport import) {
  KINTSUGI_PROBE("split.import_logged");
  ++logged_import_count_;
  std::atomic<int64_t>& last_row_id = store_.GetRowIdCounter();
  if (KINTSUGI_SAFETY_RULE("children_inherit_row_ids")) {
    last_row_id = std::max(last_row_id.load(), import.last_row_id);
  }
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::WRITE);
  context_.history.StampWrite(entry, context_.history.AssignTimestamp(host_.snapshots().clock()),
                              {}, [] { return storage::MakeKeyLocks({}, lock_mode::kExclusive); });
  context_.writer.WriteTransaction(std::move(entry), PendingRequest(),
                                   std::move(import.statements));
  context_.writer.NoteChangedKeys({});
}

void SplitParticipant::HoldLongWrites(bool should_hold) {
  if (!std::exchange(holds_long_writes_, should_hold) || should_hold) return;
  context_.queues.RequestWake();
  host_.SchedulePoll(store_.shard_id());
}

std::optional<Step> SplitParticipant::InterceptLongWrite(PendingRequest& request) {
  if (!holds_long_writes_ || request.is_cancelled || !(request.is_long || request.HasLargeInput()))
    return std::nullopt;
  if (request.request.has_transaction()) {
    rpc::Write& write = *request.request.mutable_write();
    const std::shared_ptr<Transaction> transaction =
        context_.transactions.Find(request.request.transaction());
    if (transaction ? !transaction->write_ends.empty() : !write.begins_transaction())
      return std::nullopt;
    // Its first attempt may have locked the shard. It now waits as if it had arrived late.
    if (transaction) context_.transactions.End(*transaction);
    write.set_begins_transaction(true);
  }
  KINTSUGI_PROBE("split.long_write_held");
  return Step::kBlocked;
}

void SplitParticipant::NoteFinalLog() {
  KINTSUGI_PROBE("split.log_finalized");
  has_final_log_ = true;
}

void SplitParticipant::Stop() {
  KINTSUGI_CHECK(has_final_log_);
  KINTSUGI_PROBE("split.stopped");
  is_stopped_ = true;
  last_snapshot_number_ = host_.snapshots().last_number();
}

std::optional<Step> SplitParticipant::InterceptRequest(const PendingRequest& request,
                                                       bool has_running_reads) {
  const rpc::Request& message = request.request;
  // The state is unreadable while a job owns it.
  if (store_.frozen_commit() != nullptr) return Step::kBlocked;
  if (message.has_get_unresolved() &&
      (has_running_reads || host_.snapshots().HasSnapshotUpTo(last_snapshot_number_))) {
    rpc::Response response = MakeResponse(message.sequence());
    response.set_may_decide(true);
    return context_.responder.Answer(request, std::move(response));
  }
  // A PREPARE would validate a serializable transaction's reads without the children's writes.
  if (!(rpc::IsReadOrWrite(message) || message.has_prepare() || message.has_commit() ||
        message.has_build_index()) ||
      IsEarlierSnapshotRead(request) || !KINTSUGI_SAFETY_RULE("retired_shard_refuses")) {
    return std::nullopt;
  }
  KINTSUGI_PROBE("split.request_refused");
  if (KINTSUGI_SAFETY_RULE("retired_shard_keeps_results")) {
    return context_.responder.RefuseStaleRequest(request, rpc::SHARD_SPLIT);
  }
  return context_.responder.Answer(request, MakeResponse(message.sequence(), rpc::SHARD_SPLIT));
}

bool SplitParticipant::IsEarlierSnapshotRead(const PendingRequest& request) const {
  if (!request.IsPlainRead() || !request.request.has_snapshot()) return false;
  const uint64_t number = host_.snapshots().FindNumber(request.GetSnapshotKey());
  return number != 0 && number <= last_snapshot_number_ &&
         request.GetSnapshotTimestamp().metadata_index < retirement_index_;
}

}  // namespace kintsugi::shard
