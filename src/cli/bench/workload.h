#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "io/event_loop.h"

// The parcel mix of workloads/parcel. It differs from the pgbench scripts in one way: a parcel's
// event ids rise instead of being random, so that the right answer to every history query is known.
namespace kintsugi::cli {

constexpr int64_t kDepotCount = 500;
constexpr int64_t kLoadedEventsPerParcel = 10;
constexpr size_t kHistoryLength = 10;

enum class Operation : uint8_t { kGetStatus, kGetHistory, kInsertEvent, kUpdateParcel };

inline bool IsWrite(Operation operation) { return operation >= Operation::kInsertEvent; }

struct PreparedStatement {
  std::string_view name;
  std::string_view sql;
};

// Indexed by Operation. The parameters are a prefix of (parcel_id, depot_id, event_id).
extern const std::array<PreparedStatement, 4> kParcelStatements;

// With --transactions, each write is a scan: these statements, each in its own round trip.
constexpr std::array<std::string_view, 4> kScanStatementNames = {"begin", "insert_event",
                                                                 "update_parcel", "commit"};
constexpr std::array<PreparedStatement, 3> kTransactionStatements = {
    {{"begin", "BEGIN"}, {"commit", "COMMIT"}, {"rollback", "ROLLBACK"}}};

// One operation, through all its attempts.
struct Request {
  Operation operation = Operation::kGetStatus;
  int64_t parcel_id = 0;
  int64_t depot_id = 0;
  int64_t event_id = 0;
  int64_t scheduled_time_us = 0;
  int retry_count = 0;
  bool is_scan = false;         // It is both a kInsertEvent, its `operation`, and a kUpdateParcel.
  uint8_t statement_index = 0;  // Of a scan, into kScanStatementNames.
  bool has_unknown_attempt = false;  // An earlier attempt may have been applied.
  uint32_t read_bound = 0;           // The checker's record of what a read must see.
};

// The parcels that one of several generator processes reads and writes.
struct Partition {
  bool Contains(int64_t parcel_id) const { return count == 1 || parcel_id % count == index; }

  int index = 0;
  int count = 1;
};

// Chooses operations, and parcels: 10% among ten, 40% among the hottest 1%, the rest uniformly.
class RequestChooser {
 public:
  // Every `drift_period_us`, unless it is 0, the hot parcels are replaced by others.
  RequestChooser(int64_t parcel_count, int64_t drift_period_us)
      : parcel_count_(parcel_count), drift_period_us_(drift_period_us) {}

  Request Choose(EventLoop& loop, int64_t scheduled_time_us) const;

 private:
  uint64_t parcel_count_;
  int64_t drift_period_us_;
};

}  // namespace kintsugi::cli
