#include "cli/bench/workload.h"

namespace kintsugi::cli {
namespace {

// A prime above any parcel count, so multiplying by it permutes the ranks.
constexpr uint64_t kPermutationMultiplier = 2654435761;

Operation ChooseOperation(uint64_t percentile) {
  if (percentile < 50) return Operation::kGetStatus;
  if (percentile < 75) return Operation::kGetHistory;
  return percentile < 95 ? Operation::kInsertEvent : Operation::kUpdateParcel;
}

}  // namespace

const std::array<PreparedStatement, 4> kParcelStatements = {{
    {"get_status",
     "SELECT status, depot_id, scan_count, updated_at FROM parcels WHERE parcel_id = $1"},
    {"get_history",
     "SELECT e.event_id, e.kind, e.occurred_at, d.name FROM parcel_events e JOIN depots d USING "
     "(depot_id) WHERE e.parcel_id = $1 ORDER BY e.event_id DESC LIMIT 10"},
    {"insert_event",
     "INSERT INTO parcel_events (parcel_id, event_id, depot_id, kind, note) VALUES ($1, $3, $2, "
     "'scanned', 'sorted at inbound belt, label read by overhead scanner, no damage reported')"},
    {"update_parcel",
     "UPDATE parcels SET status = 'in_transit', depot_id = $2, scan_count = scan_count + 1, "
     "updated_at = now() WHERE parcel_id = $1"},
}};

Request RequestChooser::Choose(EventLoop& loop, int64_t scheduled_time_us) const {
  const uint64_t warm_count = parcel_count_ / 100 + 1;
  const uint64_t percentile = loop.GetRandom() % 100;
  uint64_t rank = loop.GetRandom() % (percentile < 10   ? 10
                                      : percentile < 50 ? warm_count
                                                        : parcel_count_);
  if (drift_period_us_ != 0) rank += scheduled_time_us / drift_period_us_ * warm_count;
  return {.operation = ChooseOperation(loop.GetRandom() % 100),
          .parcel_id = static_cast<int64_t>(1 + rank % parcel_count_ * kPermutationMultiplier %
                                                    parcel_count_),
          .depot_id = static_cast<int64_t>(1 + loop.GetRandom() % kDepotCount),
          .scheduled_time_us = scheduled_time_us};
}

}  // namespace kintsugi::cli
