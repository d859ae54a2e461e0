#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "cli/bench/workload.h"
#include "cli/client/sql_client.h"

namespace kintsugi::cli {

struct CheckResult {
  int64_t wrong_answer_count = 0;
  int64_t lost_write_count = 0;
  int64_t acknowledged_write_count = 0;
  std::vector<std::string> examples;  // Describes the first violations.
};

// Checks each answer against a model of every parcel. A read must show each write that was
// acknowledged, or shown to another read, before it was sent, and no write that was refused or
// never sent. Nothing else may write to the partition's parcels meanwhile. Thread-safe, except
// where noted.
class Checker {
 public:
  enum class Outcome { kApplied, kRefused, kUnknown };

  // Reads the initial state of the parcel tables.
  static Result<std::unique_ptr<Checker>> Create(SqlClient& client, Partition partition);
  // Models parcels as they are loaded, with no event id above `last_event_id`.
  Checker(int64_t parcel_count, int64_t last_event_id, Partition partition = {});

  int64_t parcel_count() const { return parcels_.size() - 1; }
  const Partition& partition() const { return partition_; }

  // Called once before a write's first attempt, and before every attempt of a read. Assigns an
  // insert's event_id.
  void Begin(Request& request);
  void CheckRead(const Request& request, const Response& response);
  void EndWrite(const Request& request, Outcome outcome);
  void ReportWrongAnswer(std::string description);
  void ReportWrongAnswer(const Request& request, std::string_view problem);

  // The rest requires that no request is running.
  // Compares the tables with the model.
  Status Verify(SqlClient& client);
  // The steps of Verify(), on rows of (parcel_id, scan_count, depot_id) for parcels that have been
  // updated, and (parcel_id, event_id, depot_id) for the events of this run.
  void VerifyParcels(const Response& rows);
  void VerifyEvents(const Response& rows);
  CheckResult GetResult() const;

 private:
  struct Event {
    uint32_t visible_since = 0;  // On the parcel's clock. 0 until it is known to be applied.
    uint16_t depot_id = 0;
    bool is_refused = false;
    bool is_verified = false;
  };

  struct Parcel {
    uint32_t initial_scan_count = 0;
    uint32_t final_scan_count = 0;  // Set by VerifyParcels().
    uint32_t acknowledged_scan_count = 0;
    uint32_t min_scan_count = 0;  // Also raised by what reads return.
    uint32_t max_scan_count = 0;
    uint32_t clock = 0;         // Counts the events that are known to be applied.
    uint64_t depot_mask = 0;    // Has bit depot_id % 64 set for each update.
    std::vector<Event> events;  // Element i has event_id first_event_id_ + i.
  };

  std::mutex& GetMutex(int64_t parcel_id) { return mutexes_[parcel_id % mutexes_.size()]; }
  bool IsParcelId(int64_t id) const { return id >= 1 && id <= parcel_count(); }
  // These return what is wrong, or an empty string.
  std::string CheckStatus(const Request& request, const Response& response);
  std::string CheckHistory(const Request& request, const Response& response);
  void Report(int64_t CheckResult::*counter, int64_t count, std::string description);

  std::vector<Parcel> parcels_;  // Indexed by parcel_id.
  int64_t first_event_id_;
  const Partition partition_;
  int64_t initial_event_count_ = 0;
  std::array<std::mutex, 4096> mutexes_;
  std::atomic<int64_t> acknowledged_write_count_ = 0;
  std::atomic<bool> has_scans_ = false;  // Every write is then one.
  std::mutex result_mutex_;
  CheckResult result_;
};

}  // namespace kintsugi::cli
