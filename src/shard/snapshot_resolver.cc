#include "shard/snapshot_resolver.h"

#include <algorithm>

#include "common/probe.h"
#include "shard/snapshot_errors.h"
#include "shard/table_scope.h"

namespace kintsugi::shard {

std::optional<Step> SnapshotResolver::ResolveReferences(PendingRequest& request) {
  if (request.request.snapshot().may_have_unordered_writes()) return RefuseSnapshot(request);
  if (request.references || !KINTSUGI_SAFETY_RULE("snapshot_reference_version")) return {};
  const uint64_t version = request.request.snapshot().reference_version();
  request.references = registry_.FindReferences(version);
  if (request.references) return {};
  // The statement reads no reference table, or only empty ones.
  if (request.request.reference_version() == 0 || version == 0) {
    request.references = std::make_shared<storage::ReferenceSnapshot>();
    return {};
  }
  return version > host_.cluster().reference_version ? Step::kBlocked : RefuseSnapshot(request);
}

std::optional<Step> SnapshotResolver::CloseSnapshot(PendingRequest& request) {
  const LogicalTime timestamp = request.GetSnapshotTimestamp();
  if (KINTSUGI_SAFETY_RULE("snapshot_read_raises_clock")) {
    history_.RaiseClock(timestamp.GetSuccessor());
  }
  if (context_.writer.IsWritingRows() && history_.last_timestamp() <= timestamp) {
    return Step::kBlocked;
  }
  return AskAboutPreparedTransactions(request);
}

std::optional<Step> SnapshotResolver::ResolveWrite(PendingRequest& request,
                                                   bool compares_outcomes) {
  if (const auto step = ResolveReferences(request)) return step;
  if (!request.request.write().needs_snapshot_rows()) return {};
  if (const auto step = CloseSnapshot(request)) return step;
  if (compares_outcomes || !MayScanLaterWrites(request)) return {};
  return RefuseSnapshot(request);
}

bool SnapshotResolver::MayScanLaterWrites(const PendingRequest& request) {
  return request.request.write().needs_snapshot_rows() && MayHaveLaterWrites(request) &&
         KINTSUGI_SAFETY_RULE("write_needs_snapshot_rows");
}

std::optional<Step> SnapshotResolver::ResolveRead(PendingRequest& request,
                                                  PinnedCommitPointer& commit) {
  if (const auto step = ResolveReferences(request)) return step;
  if (const auto step = CloseSnapshot(request)) return step;
  const LogicalTime timestamp = request.GetSnapshotTimestamp();
  if (!MayHaveLaterWrites(request) || !KINTSUGI_SAFETY_RULE("snapshot_excludes_later_writes")) {
    return {};
  }
  if (UseSnapshot(request) != SnapshotRegistry::State::kOpen ||
      !history_.MayExcludeLaterWrites(request.request.snapshot())) {
    return RefuseSnapshot(request);
  }
  if (store_.file_timestamp() <= timestamp) {
    commit = store_.PinLastCommit();
    if (!commit) return Step::kStalled;
  } else {
    commit = registry_.FindCommit(request.GetSnapshotKey(), store_.shard_id());
    if (!commit || commit->max_timestamp > timestamp) return RefuseSnapshot(request);
  }
  KINTSUGI_PROBE("snapshot.later_writes_excluded");
  return {};
}

bool SnapshotResolver::MayHaveLaterWrites(const PendingRequest& request) {
  UseSnapshot(request);
  const LogicalTime timestamp = request.GetSnapshotTimestamp();
  return history_.MayHaveLaterWrites(timestamp, request.key_hashes()) &&
         (!request.request.has_read_locks() ||
          history_.MayConflictWithLaterWrites(timestamp,
                                              storage::ParseLocks(request.request.read_locks())));
}

Step SnapshotResolver::RunGetDecision(const PendingRequest& request) {
  // The entry that is being written may be the decision.
  if (context_.writer.IsWritingRows()) return Step::kBlocked;
  if (KINTSUGI_SAFETY_RULE("decider_raises_clock")) history_.RaiseClock(request.sender_clock);
  rpc::Response response = MakeResponse(request.request.sequence());
  context_.responder.AddDecision(request, response);
  if (!response.is_committed()) {
    // A proof shows that the next leader's epoch is not committed yet, so its clock will be above
    // the sender's. A proof during a handover does not show that.
    const LogicalTime next_epoch_time =
        context_.is_log_final ? LogicalTime{registry_.metadata_time().metadata_index + 1, 0}
                              : LogicalTime::Max();
    std::min(request.sender_clock, next_epoch_time).CopyTo(response.mutable_timestamp());
  }
  return context_.responder.Answer(request, std::move(response));
}

SnapshotRegistry::State SnapshotResolver::UseSnapshot(const PendingRequest& request) {
  return registry_.Use(request.GetSnapshotKey(), request.GetSnapshotTimestamp());
}

std::optional<Step> SnapshotResolver::AwaitDecidedCommits(PendingRequest& request) {
  // A snapshot's timestamp decides whether it includes a transaction.
  if (context_.transactions.transactions().empty() || request.is_cancelled ||
      (request.request.has_read() && request.request.has_snapshot()) ||
      !KINTSUGI_SAFETY_RULE("reads_wait_for_decided")) {
    return {};
  }
  return AwaitOutcomes(request, [&request](const Transaction& holder) {
    return holder.has_prepared_writes &&
           holder.undecided_event_number < request.arrival_event_number;
  });
}

std::optional<Step> SnapshotResolver::AskAboutPreparedTransactions(PendingRequest& request) {
  if (store_.state().prepared().empty() || !KINTSUGI_SAFETY_RULE("snapshot_asks_decider")) {
    return {};
  }
  return AwaitOutcomes(request, [&](const Transaction& holder) {
    // The answer to a PREPARE that is still being logged will carry a clock above the snapshot.
    return store_.state().prepared().contains(holder.key()) &&
           holder.min_commit_timestamp <= request.GetSnapshotTimestamp();
  });
}

std::optional<Step> SnapshotResolver::AwaitOutcomes(
    PendingRequest& request, absl::FunctionRef<bool(const Transaction&)> needs_outcome) {
  const Transaction* awaited = nullptr;
  std::vector<Transaction*> holders =
      context_.transactions.FindPreparedKeyHolders(request.GetReadKeys());
  if (!request.request.has_snapshot())
    IgnoreWritersOfOtherTables(request, context_.transactions, holders);
  for (Transaction* holder : holders) {
    if (needs_outcome(*holder)) {
      awaited = holder;
      ReportWait(request, *holder);
      if (!holder->is_awaiting_decision) AskDecidingShard(*holder);
    }
    // "No decision" is also the answer after a later leader has committed it here. Only a proof
    // that follows the answer rules that out.
    if (holder->has_asked_for_decision && KINTSUGI_SAFETY_RULE("proof_follows_decider")) {
      request.request.has_read()
          ? request.request.mutable_read()->set_is_confirmed_by_sender(false)
          : request.request.mutable_write()->set_is_confirmed_by_sender(false);
    }
  }
  if (awaited == nullptr) return {};
  if (request.request.has_write()) return BlockWrite(request);
  const int64_t timeout_ms = host_.config().request_timeout_ms;
  // A commit that is known to be decided ends by itself, however long its writes take.
  if (awaited->is_known_committed || request.MeasureWaitUs(host_.loop().GetMonotonicTimeUs()) <
                                         timeout_ms * kMicrosecondsPerMillisecond) {
    return Step::kBlocked;
  }
  return context_.responder.Fail(
      request, MakeError(sqlstate::kSerializationFailure,
                         "a read of shard {} has waited {} ms for the outcome of a prepared "
                         "transaction, which is on shard {}",
                         store_.shard_id(), timeout_ms, awaited->deciding_shard_id));
}

Step SnapshotResolver::BlockWrite(PendingRequest& request) {
  // The WRITE may need none of that transaction's rows, so even NOWAIT allows for a round trip.
  constexpr uint32_t kMinTimeoutMs = 500;
  const uint32_t timeout_ms = request.request.write().lock_timeout_ms();
  const int64_t waited_us = request.MeasureWaitUs(host_.loop().GetMonotonicTimeUs());
  if (timeout_ms == 0 ||
      waited_us < std::max(timeout_ms, kMinTimeoutMs) * kMicrosecondsPerMillisecond) {
    return Step::kBlocked;
  }
  return context_.responder.Fail(request, MakeLockTimeoutError());
}

void SnapshotResolver::AskDecidingShard(Transaction& transaction) {
  transaction.is_awaiting_decision = transaction.has_asked_for_decision = true;
  auto handle_answer =
      [this, id = transaction.id,
       event_number = context_.transactions.DrawEventNumber()](const rpc::Response& response) {
        const std::shared_ptr<Transaction> prepared = context_.transactions.Find(id);
        if (!prepared || prepared->is_known_committed) return;
        prepared->is_awaiting_decision = prepared->is_known_committed = response.is_committed();
        // After a failure, the next tick asks again.
        if (response.outcome() != rpc::OK) return;
        const LogicalTime timestamp = LogicalTime::FromMessage(response.timestamp());
        bool has_progress = timestamp > prepared->min_commit_timestamp;
        prepared->min_commit_timestamp = std::max(prepared->min_commit_timestamp, timestamp);
        if (response.is_committed()) {
          KINTSUGI_PROBE("snapshot.found_decision");
          participant_.SubmitOwnRequest(
              MakeCommitPreparedRequest(store_.shard_id(), id, response.timestamp()));
        } else {
          const uint64_t previous_event_number = prepared->undecided_event_number;
          prepared->undecided_event_number = std::max(previous_event_number, event_number);
          // A snapshot that the answer does not help asks again only at the next tick.
          has_progress |= std::ranges::any_of(context_.queues.blocked(), [&](const auto& request) {
            return request->LocksRows()
                       ? !request->is_waiting_for_locks &&
                             request->arrival_event_number > previous_event_number
                       : request->request.has_read() && !request->request.has_snapshot();
          });
        }
        if (!has_progress) return;
        context_.queues.RequestWake();
        host_.SchedulePoll(store_.shard_id());
      };
  host_.SendShardRequest(MakeTransactionRequest(rpc::Request::kGetDecision,
                                                transaction.deciding_shard_id, transaction.id),
                         lifetime_.Guard(std::move(handle_answer)));
}

void SnapshotResolver::ReportWait(PendingRequest& request, const Transaction& prepared) {
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  request.MeasureWaitUs(now_us);
  if (prepared.is_known_committed || !request.IsReportDue(now_us)) return;
  request.last_report_time_us = now_us;
  rpc::BlockerReport report;
  report.set_sequence(request.request.sequence());
  report.add_deciding_shard_ids(prepared.deciding_shard_id);
  host_.clients().SendBlockerReport(request.connection_id, std::move(report));
}

Step SnapshotResolver::RefuseSnapshot(const PendingRequest& request) {
  const uint64_t sequence = request.request.sequence();
  const bool is_too_old = UseSnapshot(request) == SnapshotRegistry::State::kTooOld;
  is_too_old ? KINTSUGI_PROBE("snapshot.too_old") : KINTSUGI_PROBE("snapshot.lost");
  rpc::Response response =
      is_too_old ? MakeSnapshotTooOldResponse(sequence, host_.config())
                 : MakeSnapshotLostResponse(sequence, store_.shard_id(),
                                            "its leader has not retained the rows of that time");
  context_.responder.MakeAnswerFinal(request, response);
  return context_.responder.Answer(request, std::move(response));
}

}  // namespace kintsugi::shard
