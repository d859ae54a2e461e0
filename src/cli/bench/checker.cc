#include "cli/bench/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace kintsugi::cli {
namespace {

constexpr size_t kMaxExampleCount = 10;
constexpr std::string_view kDepotNamePrefix = "Depot ";

uint64_t GetDepotBit(int64_t depot_id) { return uint64_t{1} << (depot_id & 63); }

Result<Response> ReadPartition(SqlClient& client, const Partition& partition,
                               std::string_view select, std::string condition = "") {
  if (partition.count > 1) {
    condition += fmt::format("{}parcel_id % {} = {}", condition.empty() ? "" : " AND ",
                             partition.count, partition.index);
  }
  return client.Read(fmt::format("{}{}{}", select, condition.empty() ? "" : " WHERE ", condition));
}

Result<Response> ReadUpdatedParcels(SqlClient& client, const Partition& partition) {
  return ReadPartition(client, partition, "SELECT parcel_id, scan_count, depot_id FROM parcels",
                       "scan_count > 0");
}

}  // namespace

Result<std::unique_ptr<Checker>> Checker::Create(SqlClient& client, Partition partition) {
  ASSIGN_OR_RETURN(const Response parcels,
                   client.Read("SELECT count(*), max(parcel_id) FROM parcels"));
  ASSIGN_OR_RETURN(
      const Response events,
      ReadPartition(client, partition, "SELECT count(*), max(event_id) FROM parcel_events"));
  const int64_t parcel_count = parcels.GetInteger(0, 0);
  if (parcel_count < partition.count || parcel_count != parcels.GetInteger(0, 1) ||
      events.GetInteger(0, 0) < parcel_count / partition.count * kLoadedEventsPerParcel) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "the parcel tables are not fully loaded: {} parcels and {} events",
                     parcel_count, events.GetInteger(0, 0));
  }
  auto checker = std::make_unique<Checker>(parcel_count, events.GetInteger(0, 1), partition);
  checker->initial_event_count_ = events.GetInteger(0, 0);
  ASSIGN_OR_RETURN(const Response updated, ReadUpdatedParcels(client, partition));
  for (size_t row = 0; row < updated.row_count(); ++row) {
    if (!checker->IsParcelId(updated.GetInteger(row, 0))) continue;
    Parcel& parcel = checker->parcels_[updated.GetInteger(row, 0)];
    parcel.acknowledged_scan_count = updated.GetInteger(row, 1);
    parcel.initial_scan_count = parcel.min_scan_count = parcel.max_scan_count =
        parcel.acknowledged_scan_count;
    parcel.depot_mask = GetDepotBit(updated.GetInteger(row, 2));
  }
  return checker;
}

Checker::Checker(int64_t parcel_count, int64_t last_event_id, Partition partition)
    : parcels_(parcel_count + 1), first_event_id_(last_event_id + 1), partition_(partition) {}

void Checker::Begin(Request& request) {
  std::lock_guard lock(GetMutex(request.parcel_id));
  Parcel& parcel = parcels_[request.parcel_id];
  switch (request.operation) {
    case Operation::kGetStatus:
      request.read_bound = parcel.min_scan_count;
      break;
    case Operation::kGetHistory:
      request.read_bound = parcel.clock;
      break;
    case Operation::kInsertEvent:
      request.event_id = first_event_id_ + parcel.events.size();
      parcel.events.push_back({.depot_id = static_cast<uint16_t>(request.depot_id)});
      if (!request.is_scan) break;
      has_scans_ = true;
      [[fallthrough]];
    case Operation::kUpdateParcel:
      ++parcel.max_scan_count;
      parcel.depot_mask |= GetDepotBit(request.depot_id);
      break;
  }
}

void Checker::EndWrite(const Request& request, Outcome outcome) {
  if (outcome == Outcome::kUnknown) return;
  if (outcome == Outcome::kApplied) ++acknowledged_write_count_;
  std::lock_guard lock(GetMutex(request.parcel_id));
  Parcel& parcel = parcels_[request.parcel_id];
  if (request.operation == Operation::kInsertEvent) {
    Event& event = parcel.events[request.event_id - first_event_id_];
    event.is_refused = outcome == Outcome::kRefused;
    if (!event.is_refused && event.visible_since == 0) event.visible_since = ++parcel.clock;
    if (!request.is_scan) return;
  }
  if (outcome == Outcome::kApplied) {
    parcel.min_scan_count = std::max(parcel.min_scan_count, ++parcel.acknowledged_scan_count);
  } else {
    --parcel.max_scan_count;
  }
}

void Checker::CheckRead(const Request& request, const Response& response) {
  std::lock_guard lock(GetMutex(request.parcel_id));
  const std::string problem = request.operation == Operation::kGetStatus
                                  ? CheckStatus(request, response)
                                  : CheckHistory(request, response);
  if (!problem.empty()) ReportWrongAnswer(request, problem);
}

std::string Checker::CheckStatus(const Request& request, const Response& response) {
  if (response.row_count() != 1) return fmt::format("{} rows, expected 1", response.row_count());
  Parcel& parcel = parcels_[request.parcel_id];
  const std::string_view status = response.GetText(0, 0);
  const int64_t depot_id = response.GetInteger(0, 1);
  const int64_t scan_count = response.GetInteger(0, 2);
  if (scan_count < request.read_bound || scan_count > parcel.max_scan_count) {
    return fmt::format("scan_count {}, expected {} to {}", scan_count, request.read_bound,
                       parcel.max_scan_count);
  }
  parcel.min_scan_count = std::max<uint32_t>(parcel.min_scan_count, scan_count);
  const bool is_right = scan_count == 0
                            ? status == "created" && depot_id == 1 + request.parcel_id % kDepotCount
                            : status == "in_transit" && (parcel.depot_mask & GetDepotBit(depot_id));
  if (is_right && !response.GetText(0, 3).empty()) return "";
  return fmt::format("row ({}, {}, {}, {}) was never written", status, depot_id, scan_count,
                     response.GetText(0, 3));
}

std::string Checker::CheckHistory(const Request& request, const Response& response) {
  if (response.row_count() != kHistoryLength) {
    return fmt::format("{} rows, expected {}", response.row_count(), kHistoryLength);
  }
  Parcel& parcel = parcels_[request.parcel_id];
  int64_t previous_id = first_event_id_ + parcel.events.size();
  for (size_t row = 0; row < kHistoryLength; ++row) {
    const int64_t id = response.GetInteger(row, 0);
    const std::string_view depot_name = response.GetText(row, 3);
    if (id < 1 || id >= previous_id) return fmt::format("event {} is unknown or out of order", id);
    for (int64_t skipped = previous_id - 1; skipped > id && skipped >= first_event_id_; --skipped) {
      const uint32_t visible_since = parcel.events[skipped - first_event_id_].visible_since;
      if (visible_since != 0 && visible_since <= request.read_bound) {
        return fmt::format("event {} is missing", skipped);
      }
    }
    const int64_t next_loaded_id = std::min(previous_id - 1, kLoadedEventsPerParcel);
    if (id < next_loaded_id) return fmt::format("event {} is missing", next_loaded_id);
    previous_id = id;

    bool is_right = response.GetText(row, 1) == "scanned" && !response.GetText(row, 2).empty() &&
                    depot_name.starts_with(kDepotNamePrefix);
    if (is_right && id >= first_event_id_) {
      Event& event = parcel.events[id - first_event_id_];
      is_right = !event.is_refused && depot_name.substr(kDepotNamePrefix.size()) ==
                                          fmt::format_int(event.depot_id).c_str();
      if (is_right && event.visible_since == 0) event.visible_since = ++parcel.clock;
    }
    if (!is_right) return fmt::format("event {} at \"{}\" was never written", id, depot_name);
  }
  return "";
}

void Checker::ReportWrongAnswer(std::string description) {
  Report(&CheckResult::wrong_answer_count, 1, std::move(description));
}

void Checker::ReportWrongAnswer(const Request& request, std::string_view problem) {
  ReportWrongAnswer(fmt::format("{} of parcel {}: {}",
                                kParcelStatements[static_cast<size_t>(request.operation)].name,
                                request.parcel_id, problem));
}

void Checker::Report(int64_t CheckResult::*counter, int64_t count, std::string description) {
  std::lock_guard lock(result_mutex_);
  result_.*counter += count;
  if (result_.examples.size() < kMaxExampleCount)
    result_.examples.push_back(std::move(description));
}

Status Checker::Verify(SqlClient& client) {
  ASSIGN_OR_RETURN(const Response parcels, ReadUpdatedParcels(client, partition_));
  VerifyParcels(parcels);
  ASSIGN_OR_RETURN(
      const Response events,
      ReadPartition(client, partition_, "SELECT parcel_id, event_id, depot_id FROM parcel_events",
                    fmt::format("event_id >= {}", first_event_id_)));
  VerifyEvents(events);
  const std::tuple<std::string, Partition, std::string, int64_t> initial_counts[] = {
      {"parcels", Partition(), "", parcel_count()},
      {"parcel_events", partition_, fmt::format("event_id < {}", first_event_id_),
       initial_event_count_}};
  for (const auto& [relation, partition, condition, expected] : initial_counts) {
    ASSIGN_OR_RETURN(
        const Response response,
        ReadPartition(client, partition, "SELECT count(*) FROM " + relation, condition));
    const int64_t actual = response.GetInteger(0, 0);
    if (actual == expected) continue;
    Report(actual < expected ? &CheckResult::lost_write_count : &CheckResult::wrong_answer_count,
           std::abs(expected - actual),
           fmt::format("{} has {} initial rows, expected {}", relation, actual, expected));
  }
  return {};
}

void Checker::VerifyParcels(const Response& rows) {
  std::vector<int64_t> scan_counts(parcels_.size());
  for (size_t row = 0; row < rows.row_count(); ++row) {
    const int64_t id = rows.GetInteger(row, 0);
    if (IsParcelId(id)) scan_counts[id] = rows.GetInteger(row, 1);
    if (!IsParcelId(id) || scan_counts[id] > parcels_[id].max_scan_count ||
        (parcels_[id].depot_mask & GetDepotBit(rows.GetInteger(row, 2))) == 0) {
      Report(&CheckResult::wrong_answer_count, 1,
             fmt::format("parcel {} has scan_count {} and depot_id {}, which was never written", id,
                         rows.GetText(row, 1), rows.GetText(row, 2)));
    }
  }
  for (int64_t id = 1; id <= parcel_count(); ++id) {
    parcels_[id].final_scan_count = scan_counts[id];
    const int64_t expected = parcels_[id].min_scan_count;
    if (scan_counts[id] >= expected) continue;
    Report(&CheckResult::lost_write_count, expected - scan_counts[id],
           fmt::format("parcel {} has scan_count {}, expected at least {}", id, scan_counts[id],
                       expected));
  }
}

void Checker::VerifyEvents(const Response& rows) {
  for (size_t row = 0; row < rows.row_count(); ++row) {
    const int64_t parcel_id = rows.GetInteger(row, 0);
    const size_t index = rows.GetInteger(row, 1) - first_event_id_;
    if (IsParcelId(parcel_id) && index < parcels_[parcel_id].events.size()) {
      Event& event = parcels_[parcel_id].events[index];
      const bool is_duplicate = std::exchange(event.is_verified, true);
      if (!is_duplicate && !event.is_refused && event.depot_id == rows.GetInteger(row, 2)) continue;
    }
    Report(&CheckResult::wrong_answer_count, 1,
           fmt::format("event {} of parcel {} was never written, or is a duplicate",
                       rows.GetText(row, 1), parcel_id));
  }
  for (int64_t id = 1; id <= parcel_count(); ++id) {
    const std::vector<Event>& events = parcels_[id].events;
    const int64_t update_count =
        int64_t{parcels_[id].final_scan_count} - parcels_[id].initial_scan_count;
    if (const int64_t event_count = std::ranges::count_if(events, &Event::is_verified);
        has_scans_ && event_count != update_count) {
      ReportWrongAnswer(
          fmt::format("a scan of parcel {} is partial: it has {} new events and {} updates", id,
                      event_count, update_count));
    }
    for (size_t index = 0; index < events.size(); ++index) {
      if (events[index].visible_since == 0 || events[index].is_verified) continue;
      Report(&CheckResult::lost_write_count, 1,
             fmt::format("event {} of parcel {} is lost", first_event_id_ + index, id));
    }
  }
}

CheckResult Checker::GetResult() const {
  CheckResult result = result_;
  result.acknowledged_write_count = acknowledged_write_count_;
  return result;
}

}  // namespace kintsugi::cli
