#include "cli/bench/traffic_generator.h"

#include <algorithm>
#include <cmath>

#include "cli/polling.h"

namespace kintsugi::cli {
namespace {

constexpr size_t kMaxSlotProbeCount = 8;
constexpr int64_t kMaintenanceIntervalUs = 20000;
// Thousands of logins at once would delay the requests on the remaining connections.
constexpr size_t kMaxReconnectsPerInterval = 16;
constexpr int64_t kMaxRetryDelayUs = 32000;
// Requests beyond this fail at once, which bounds memory when the server falls behind.
constexpr int64_t kMaxUnfinishedCount = 2000000;
// More would overflow a server's listen queue.
constexpr size_t kMaxConcurrentLogins = 256;
constexpr std::string_view kUniqueViolation = "23505";

std::string_view GetStatementName(const Request& request) {
  return request.is_scan ? kScanStatementNames.at(request.statement_index)
                         : kParcelStatements.at(static_cast<size_t>(request.operation)).name;
}

size_t GetParameterCount(const Request& request) {
  constexpr std::array<size_t, 4> kCounts = {1, 1, 3, 2};
  constexpr std::array<size_t, 4> kScanCounts = {0, 3, 2, 0};
  return request.is_scan ? kScanCounts.at(request.statement_index)
                         : kCounts.at(static_cast<size_t>(request.operation));
}

}  // namespace

TrafficGenerator::TrafficGenerator(TrafficOptions options, Checker& checker,
                                   const ShardMap& shard_map)
    : options_(std::move(options)),
      checker_(checker),
      shard_map_(shard_map),
      chooser_(checker.parcel_count(), options_.drift_period_us),
      slots_(options_.connection_count),
      answer_times_us_(options_.urls.size()) {}

Status TrafficGenerator::Connect() {
  Maintain();
  // A coordinator that is down is skipped, so errors are final only once every URL has had a turn.
  size_t opened_count = 0;
  auto is_done = [&] {
    for (; opened_count < std::min(slots_.size(), idle_slots_.size() + kMaxConcurrentLogins);
         ++opened_count) {
      slots_[opened_count].url_index = options_.first_url_index + opened_count;
      OpenConnection(slots_[opened_count]);
    }
    return idle_slots_.size() == slots_.size() ||
           std::any_of(slots_.begin(), slots_.end(), [this](const Slot& slot) {
             return slot.url_index >
                    options_.first_url_index + (&slot - slots_.data()) + options_.urls.size();
           });
  };
  loop_->RunUntil(is_done, options_.request_timeout_us);
  if (idle_slots_.size() == slots_.size()) return {};
  return MakeError(sqlstate::kConnectionFailure, "could not open all of --connections: {}",
                   connect_error_.ok() ? "timed out" : connect_error_.ToString());
}

void TrafficGenerator::OpenConnection(Slot& slot) {
  const DatabaseUrl& url = options_.urls[slot.url_index % options_.urls.size()];
  slot.connection = std::make_unique<PostgresConnection>(*loop_, url);
  slot.is_prepared = false;
  slot.last_progress_time_us = GetTimeUs();
  std::vector<PreparedStatement> statements(kParcelStatements.begin(), kParcelStatements.end());
  if (options_.uses_transactions)
    statements.insert(statements.end(), kTransactionStatements.begin(),
                      kTransactionStatements.end());
  for (const PreparedStatement& statement : statements) {
    slot.connection->Prepare(statement.name, statement.sql, [this, &slot](Response& response) {
      HandlePrepared(slot, response.status);
    });
  }
}

void TrafficGenerator::HandlePrepared(Slot& slot, const Status& status) {
  if (!status.ok()) {
    if (connect_error_.ok() || !IsOutcomeUnknown(status)) connect_error_ = status;
    if (!slot.connection->is_closed()) slot.connection->Close(status);
  } else if (slot.connection->pending_count() == 0) {
    slot.is_prepared = true;
    MarkIdle(slot);
  }
}

void TrafficGenerator::MarkIdle(Slot& slot) {
  if (!std::exchange(slot.is_listed_idle, true)) idle_slots_.push_back(&slot);
}

bool TrafficGenerator::IsServerSilent(const Slot& slot) const {
  const int64_t silent_since_us = std::max(
      slot.last_progress_time_us, answer_times_us_[slot.url_index % answer_times_us_.size()]);
  return options_.server_timeout_us > 0 &&
         std::ranges::max(answer_times_us_) - silent_since_us > options_.server_timeout_us;
}

// Replaces failed connections, and enforces the request timeout where no response will.
void TrafficGenerator::Maintain() {
  const int64_t now_us = GetTimeUs();
  size_t reconnect_count = 0;
  for (Slot& slot : slots_) {
    if (slot.connection == nullptr) break;  // Connect() has not reached it.
    if (slot.connection->pending_count() > 0 &&
        (now_us - slot.last_progress_time_us > options_.request_timeout_us ||
         IsServerSilent(slot))) {
      slot.connection->Close(MakeError(sqlstate::kConnectionFailure, "the request timed out"));
    }
    if (slot.connection->is_closed() && reconnect_count++ < kMaxReconnectsPerInterval) {
      // Connect() tries the URLs in turn. Later, a lost server's connections spread over the
      // others.
      if (!slot.is_prepared)
        slot.url_index = is_generating_ ? loop_->GetRandom() : slot.url_index + 1;
      OpenConnection(slot);
    }
    FillPipeline(slot, now_us);
  }
  Dispatch(now_us);
  maintenance_timer_.Start(kMaintenanceIntervalUs, [this] { Maintain(); });
}

void TrafficGenerator::Run(double requests_per_second, int64_t time_origin_us,
                           const std::atomic<bool>& should_stop) {
  requests_per_second_ = requests_per_second;
  time_origin_us_ = time_origin_us;
  next_arrival_time_us_ = GetTimeUs();
  max_schedule_lag_us_ = 0;
  errors_.clear();
  is_generating_ = true;
  if (requests_per_second > 0) ScheduleArrivals();
  Maintain();
  loop_->RunUntil([&] { return should_stop.load(); }, INT64_MAX);
  is_generating_ = false;
  arrival_timer_.Cancel();
  loop_->RunUntil([this] { return unfinished_count_ == 0; }, INT64_MAX);
}

std::vector<Sample> TrafficGenerator::TakeSamples() {
  std::lock_guard lock(samples_mutex_);
  return std::exchange(samples_, {});
}

void TrafficGenerator::ScheduleArrivals() {
  const int64_t now_us = GetTimeUs();
  if (now_us >= time_origin_us_) {
    max_schedule_lag_us_ = std::max<int64_t>(max_schedule_lag_us_, now_us - next_arrival_time_us_);
  }
  while (next_arrival_time_us_ <= now_us) {
    const Request request = CreateRequest(next_arrival_time_us_);
    if (unfinished_count_ > kMaxUnfinishedCount) {
      Finish(request, /*is_failed=*/true, now_us);
    } else {
      ready_.push_back(request);
    }
  }
  Dispatch(now_us);
  arrival_timer_.Start(std::ceil(next_arrival_time_us_ - GetTimeUs()),
                       [this] { ScheduleArrivals(); });
}

Request TrafficGenerator::CreateRequest(int64_t scheduled_time_us) {
  // Each partition thins the whole arrival process, so together they have its key distribution.
  Request request;
  do {
    request = chooser_.Choose(*loop_, scheduled_time_us);
    if (requests_per_second_ > 0) {
      const double uniform = ((loop_->GetRandom() >> 11) + 1) * 0x1p-53;
      next_arrival_time_us_ -= std::log(uniform) * kMicrosecondsPerSecond / requests_per_second_;
    }
  } while (!checker_.partition().Contains(request.parcel_id));
  request.is_scan = options_.uses_transactions && IsWrite(request.operation);
  if (request.is_scan) request.operation = Operation::kInsertEvent;
  if (IsWrite(request.operation)) checker_.Begin(request);
  ++unfinished_count_;
  return request;
}

void TrafficGenerator::Dispatch(int64_t now_us) {
  for (; !ready_.empty(); ready_.pop_front()) {
    const Request& request = ready_.front();
    if (now_us - request.scheduled_time_us > options_.request_timeout_us) {
      RecordError(MakeError("57014", "the request timed out in the client's queue"));
      Finish(request, /*is_failed=*/true, now_us);
    } else if (Slot* slot = FindSlot()) {
      Send(*slot, request, now_us);
    } else {
      return;
    }
  }
}

TrafficGenerator::Slot* TrafficGenerator::FindSlot() {
  while (!idle_slots_.empty()) {
    Slot* slot = idle_slots_.front();
    idle_slots_.pop_front();
    slot->is_listed_idle = false;
    if (slot->IsUsable() && slot->in_flight.empty()) return slot;
  }
  for (size_t i = 0; i < kMaxSlotProbeCount; ++i) {
    Slot& slot = slots_[next_slot_index_++ % slots_.size()];
    if (slot.IsUsable() && slot.in_flight.size() < options_.pipeline_depth) {
      return &slot;
    }
  }
  return nullptr;
}

void TrafficGenerator::FillPipeline(Slot& slot, int64_t now_us) {
  if (!is_generating_ || requests_per_second_ > 0 || !slot.IsUsable()) return;
  while (slot.in_flight.size() < options_.pipeline_depth) {
    if (ready_.empty()) ready_.push_back(CreateRequest(now_us));
    Send(slot, ready_.front(), now_us);
    ready_.pop_front();
  }
}

void TrafficGenerator::Send(Slot& slot, Request request, int64_t now_us) {
  if (!IsWrite(request.operation)) checker_.Begin(request);
  if (slot.in_flight.empty()) slot.last_progress_time_us = now_us;
  slot.in_flight.push_back(request);
  const int64_t parameters[] = {request.parcel_id, request.depot_id, request.event_id};
  slot.connection->Execute(GetStatementName(request),
                           std::span(parameters, GetParameterCount(request)),
                           [this, &slot](Response& response) { HandleResponse(slot, response); });
}

void TrafficGenerator::HandleResponse(Slot& slot, const Response& response) {
  const int64_t now_us = GetTimeUs();
  const Request request = slot.in_flight.front();
  slot.in_flight.pop_front();
  slot.last_progress_time_us = now_us;

  if (request.is_scan) {
    HandleScanResponse(slot, request, response, now_us);
  } else if (!response.status.ok()) {
    HandleError(request, response.status, now_us);
  } else {
    answer_times_us_[slot.url_index % answer_times_us_.size()] = now_us;
    if (!IsWrite(request.operation)) {
      checker_.CheckRead(request, response);
    } else if (response.command_tag !=
               (request.operation == Operation::kInsertEvent ? "INSERT 0 1" : "UPDATE 1")) {
      checker_.ReportWrongAnswer(request, "command tag " + response.command_tag);
    }
    Finish(request, /*is_failed=*/false, now_us);
  }
  FillPipeline(slot, now_us);
  if (slot.in_flight.empty() && slot.IsUsable()) MarkIdle(slot);
  Dispatch(now_us);
}

void TrafficGenerator::HandleScanResponse(Slot& slot, Request request, const Response& response,
                                          int64_t now_us) {
  constexpr std::array<std::string_view, 4> kExpectedTags = {"BEGIN", "INSERT 0 1", "UPDATE 1",
                                                             "COMMIT"};
  const bool is_commit = request.statement_index + 1U == kExpectedTags.size();
  if (!response.status.ok()) {
    if (!is_commit && slot.IsUsable())
      slot.connection->Execute("rollback", {}, [](Response& /*response*/) {});
    return HandleError(request, response.status, now_us);
  }
  answer_times_us_[slot.url_index % answer_times_us_.size()] = now_us;
  if (response.command_tag != kExpectedTags.at(request.statement_index)) {
    checker_.ReportWrongAnswer(request, "command tag " + response.command_tag);
  }
  if (is_commit) return Finish(request, /*is_failed=*/false, now_us);
  ++request.statement_index;
  Send(slot, request, now_us);
}

void TrafficGenerator::HandleError(Request request, const Status& status, int64_t now_us) {
  if (request.has_unknown_attempt && status.HasCode(kUniqueViolation)) {
    return Finish(request, /*is_failed=*/false, now_us);  // The earlier attempt inserted the row.
  }
  RecordError(status);
  const std::string& code = status.error().sqlstate;
  if (code.starts_with("22") || code.starts_with("23")) {
    checker_.ReportWrongAnswer(request, status.ToString());  // No request breaks a constraint.
  }
  const bool is_unknown = IsOutcomeUnknown(status);
  // A scan that has not reached its COMMIT was not applied.
  const size_t statement_index = std::exchange(request.statement_index, 0);
  request.has_unknown_attempt |=
      is_unknown && (!request.is_scan || statement_index + 1 == kScanStatementNames.size());
  // An update is the only operation that is not idempotent.
  const bool may_retry =
      IsRetryable(status) || (is_unknown && request.operation != Operation::kUpdateParcel);
  if (!may_retry || now_us - request.scheduled_time_us > options_.request_timeout_us) {
    return Finish(request, /*is_failed=*/true, now_us);
  }
  const int64_t delay_us =
      std::min(int64_t{1000} << std::min(request.retry_count++, 10), kMaxRetryDelayUs);
  loop_->AddTimer(delay_us, [this, request] {
    ready_.push_back(request);
    Dispatch(GetTimeUs());
  });
}

void TrafficGenerator::RecordError(const Status& status) {
  ErrorSummary& summary = errors_[status.error().sqlstate];
  if (summary.count++ == 0) summary.first_message = status.error().message;
}

void TrafficGenerator::Finish(const Request& request, bool is_failed, int64_t now_us) {
  using Outcome = Checker::Outcome;
  --unfinished_count_;
  if (IsWrite(request.operation)) {
    const Outcome failure = request.has_unknown_attempt ? Outcome::kUnknown : Outcome::kRefused;
    checker_.EndWrite(request, is_failed ? failure : Outcome::kApplied);
  }
  std::lock_guard lock(samples_mutex_);
  samples_.push_back({.scheduled_time_us = request.scheduled_time_us - time_origin_us_,
                      .latency_us = static_cast<uint32_t>(now_us - request.scheduled_time_us),
                      .shard_index = shard_map_.GetShardIndex(request.parcel_id),
                      .is_write = IsWrite(request.operation),
                      .is_failed = is_failed,
                      .was_retried = request.retry_count > 0});
}

}  // namespace kintsugi::cli
