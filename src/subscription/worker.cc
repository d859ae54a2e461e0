#include "subscription/worker.h"

#include <absl/time/clock.h>

#include <condition_variable>
#include <mutex>
#include <new>

#include "common/log.h"
#include "io/thread_stacks.h"
#include "subscription/change_applier.h"
#include "subscription/initial_copy.h"
#include "subscription/source.h"
#include "subscription/target.h"

namespace kintsugi::subscription {
namespace {

// A failover discards the open batch, so its size starts low, and follows the time that it takes.
constexpr size_t kMinBatchSizeBytes = 4 << 10;
constexpr size_t kMaxBatchSizeBytes = 2 << 20;
constexpr absl::Duration kTargetBatchDuration = absl::Milliseconds(500);
constexpr int kIdleTimeoutMs = 100;
constexpr absl::Duration kStatusInterval = absl::Seconds(1);
// It answers each status update, unless it is decoding a large transaction.
constexpr absl::Duration kSourceTimeout = absl::Seconds(60);
constexpr auto kMinRetryDelay = std::chrono::milliseconds(100);
constexpr auto kMaxRetryDelay = std::chrono::milliseconds(5000);

// What has arrived, and is not committed yet.
struct Batch {
  std::vector<Change> changes;  // Not written yet.
  size_t size_bytes = 0;        // Of the messages since the last WriteBatch.
  uint64_t written_count = 0;   // If there are any, the target is in a transaction.
};

// Returns the size limit that follows a full batch. The two thresholds keep it from alternating.
size_t AdaptBatchSize(size_t size_bytes, absl::Duration duration) {
  if (duration < kTargetBatchDuration) return std::min(2 * size_bytes, kMaxBatchSizeBytes);
  if (duration < 4 * kTargetBatchDuration) return size_bytes;
  return std::max(size_bytes / 2, kMinBatchSizeBytes);
}

}  // namespace

class Worker::Thread {
 public:
  Thread(catalog::Subscription subscription, catalog::CatalogPtr catalog,
         BlockingClient::Parameters login, std::stop_token stop)
      : subscription_(std::move(subscription)),
        login_(std::move(login)),
        stop_(std::move(stop)),
        catalog_(std::move(catalog)) {}

  void Run() {
    while (true) {
      const Status status = TrySynchronize();
      if (stop_.stop_requested()) return;
      RecordError(status.error());
      std::unique_lock lock(mutex_);
      std::condition_variable_any().wait_for(lock, stop_, retry_delay_, [] { return false; });
      retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
    }
  }

  void SetCatalog(catalog::CatalogPtr catalog) {
    const std::lock_guard lock(mutex_);
    catalog_.swap(catalog);
  }

  WorkerStatus GetStatus() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  void RecordError(const Error& error) {
    const std::string text = fmt::format("{}: {}{}{}", error.sqlstate, error.message,
                                         error.detail.empty() ? "" : ". ", error.detail);
    const std::lock_guard lock(mutex_);
    status_.phase = "failed";
    if (std::exchange(status_.last_error, text) == text) return;
    // The message may have a row's values.
    LOG_WARNING("subscription failed; see pg_stat_subscription", "subscription",
                subscription_.name(), "sqlstate", error.sqlstate);
  }

 private:
  catalog::CatalogPtr GetCatalog() const {
    const std::lock_guard lock(mutex_);
    return catalog_;
  }

  void RecordProgress(const char* phase, uint64_t row_count) {
    retry_delay_ = kMinRetryDelay;
    const std::lock_guard lock(mutex_);
    status_.phase = phase;
    status_.row_count += row_count;
    status_.last_error.clear();
  }

  void RecordPositions(const StreamDecoder& decoder, const Target& target,
                       absl::Time receipt_time) {
    const std::lock_guard lock(mutex_);
    status_.applied_lsn = target.progress().lsn;
    status_.received_lsn = std::max(decoder.complete_lsn(), status_.applied_lsn);
    status_.source_lsn = std::max(decoder.source_lsn(), status_.received_lsn);
    status_.send_time_us = decoder.send_time_us();
    status_.receipt_time_us = absl::ToUnixMicros(receipt_time);
    if (status_.received_lsn == status_.applied_lsn && decoder.commit_time_us() != 0) {
      status_.applied_commit_time_us = decoder.commit_time_us();
    }
  }

  // Every later primary would read the same change, so a failed allocation must not end the node.
  Status TrySynchronize() {
    try {
      return Synchronize();
    } catch (const std::bad_alloc&) {
      return MakeError(sqlstate::kOutOfMemory,
                       "out of memory: the node cannot hold a change of the publisher");
    }
  }

  // Returns only with an error.
  Status Synchronize() {
    ASSIGN_OR_RETURN(Target target, Target::Claim(login_, subscription_.id(), stop_));
    if (subscription_.copies_data() && target.progress().phase != Progress::Phase::kStreaming) {
      RETURN_IF_ERROR(CopyTables(subscription_, *GetCatalog(), target, stop_,
                                 [&](uint64_t count) { RecordProgress("copying", count); }));
    }
    ASSIGN_OR_RETURN(Source source, Source::Connect(subscription_, stop_));
    ASSIGN_OR_RETURN(const std::optional<Lsn> slot_lsn, source.TakeOverSlot());
    if (!slot_lsn) {
      return MakeError(sqlstate::kUndefinedObject,
                       "replication slot \"{}\" does not exist on the publisher",
                       subscription_.slot_name());
    }
    if (target.progress().phase == Progress::Phase::kNew) {
      RETURN_IF_ERROR(target.Begin());
      RETURN_IF_ERROR(target.Commit({Progress::Phase::kStreaming, *slot_lsn}));
    }
    // The source would silently begin at the slot's position.
    if (*slot_lsn > target.progress().lsn) {
      return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                       "replication slot \"{}\" is at {}, and has discarded the changes after {} "
                       "that this cluster lacks",
                       subscription_.slot_name(), FormatLsn(*slot_lsn),
                       FormatLsn(target.progress().lsn));
    }
    ASSIGN_OR_RETURN(SourceKeyMap keys, source.ListKeys());
    RETURN_IF_ERROR(source.StartStream(target.progress().lsn));
    return FollowStream(source.client(), std::move(keys), target);
  }

  Status WriteBatch(Batch& batch, Target& target) {
    const catalog::CatalogPtr catalog = GetCatalog();
    if (batch.written_count == 0) RETURN_IF_ERROR(target.Begin());
    RETURN_IF_ERROR(ChangeApplier(target.client(), *catalog, subscription_).Apply(batch.changes));
    batch = {.written_count = batch.written_count + batch.changes.size()};
    return {};
  }

  // A commit has all the source's transactions that have arrived during the previous one.
  Status FollowStream(BlockingClient& stream, SourceKeyMap keys, Target& target) {
    StreamDecoder decoder(std::move(keys));
    Batch batch;
    size_t batch_limit_bytes = kMinBatchSizeBytes;
    absl::Time receipt_time = absl::Now();
    absl::Time status_time = absl::InfinitePast();
    while (true) {
      const bool can_commit = !batch.changes.empty() && !decoder.is_in_transaction();
      ASSIGN_OR_RETURN(const auto message, stream.ReadCopyData(can_commit ? 0 : kIdleTimeoutMs));
      const absl::Time now = absl::Now();
      if (!message || (message->empty() && now - receipt_time > kSourceTimeout)) {
        return MakeError(sqlstate::kConnectionFailure,
                         "the publisher has ended the stream, or is silent");
      }
      if (!message->empty()) {
        receipt_time = now;
        RETURN_IF_ERROR(decoder.Decode(*message, &batch.changes));
        batch.size_bytes += message->size();
        highest_seen_lsn_ = std::max(highest_seen_lsn_, decoder.source_lsn());
      }
      const bool is_full = !batch.changes.empty() && batch.size_bytes >= batch_limit_bytes;
      bool is_status_due = now - status_time >= kStatusInterval;
      if (decoder.is_in_transaction()) {
        if (!batch.changes.empty() && batch.size_bytes >= kMaxBatchSizeBytes)
          RETURN_IF_ERROR(WriteBatch(batch, target));
      } else if (is_full || batch.written_count > 0 || (can_commit && message->empty()) ||
                 (is_status_due && decoder.complete_lsn() > target.progress().lsn)) {
        RETURN_IF_ERROR(WriteBatch(batch, target));
        RETURN_IF_ERROR(target.Commit({Progress::Phase::kStreaming, decoder.complete_lsn()}));
        if (is_full) batch_limit_bytes = AdaptBatchSize(batch_limit_bytes, absl::Now() - now);
        // Passing an empty part of the log does not end a conflict that follows it.
        const uint64_t row_count = std::exchange(batch, {}).written_count;
        if (row_count > 0 || target.progress().lsn >= highest_seen_lsn_)
          RecordProgress("streaming", row_count);
        is_status_due = true;
      } else if (is_status_due && batch.changes.empty() &&
                 target.progress().lsn >= highest_seen_lsn_) {
        RecordProgress("streaming", 0);
      }
      if (!is_status_due) continue;
      status_time = now;
      RecordPositions(decoder, target, receipt_time);
      RETURN_IF_ERROR(stream.WriteCopyData(
          EncodeStatusUpdate(target.progress().lsn, absl::ToUnixMicros(absl::Now()))));
    }
  }

  const catalog::Subscription subscription_;
  const BlockingClient::Parameters login_;
  const std::stop_token stop_;
  std::chrono::milliseconds retry_delay_ = kMinRetryDelay;
  Lsn highest_seen_lsn_ = 0;  // Also in earlier streams.

  mutable std::mutex mutex_;
  catalog::CatalogPtr catalog_;  // Guarded by mutex_.
  WorkerStatus status_;          // Guarded by mutex_.
};

Worker::Worker(const catalog::Subscription& subscription, catalog::CatalogPtr catalog,
               BlockingClient::Parameters login)
    : thread_(std::make_shared<Thread>(subscription, std::move(catalog), std::move(login),
                                       stop_.get_token())) {}

void Worker::StartUnlessRunning() {
  if (is_running_) return;
  const Status status = StartDetachedThread([thread = thread_] { thread->Run(); });
  is_running_ = status.ok();
  if (!is_running_) thread_->RecordError(status.error());
}

void Worker::SetCatalog(catalog::CatalogPtr catalog) { thread_->SetCatalog(std::move(catalog)); }

WorkerStatus Worker::GetStatus() const { return thread_->GetStatus(); }

}  // namespace kintsugi::subscription
