#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "cli/bench/checker.h"
#include "cli/bench/sample.h"
#include "cli/bench/shard_map.h"
#include "io/system_event_loop.h"

namespace kintsugi::cli {

struct TrafficOptions {
  std::vector<DatabaseUrl> urls;
  size_t first_url_index = 0;
  size_t connection_count = 0;
  size_t pipeline_depth = 0;
  int64_t request_timeout_us = 0;
  // The connections to a URL are closed if none of them answers for this long while another URL
  // does, as a load balancer would. 0 leaves them open until request_timeout_us.
  int64_t server_timeout_us = 0;
  int64_t drift_period_us = 0;
  bool uses_transactions = false;  // Requires a `pipeline_depth` of 1.
};

// Failed attempts with one SQLSTATE.
struct ErrorSummary {
  int64_t count = 0;
  std::string first_message;
};

// One thread's share of the load: a pool of connections with one queue. Like an application's pool
// it knows nothing of shards, so the requests for one stalled shard can occupy every connection.
class TrafficGenerator {
 public:
  TrafficGenerator(TrafficOptions options, Checker& checker, const ShardMap& shard_map);

  // Opens all connections and prepares the statements.
  Status Connect();
  // `requests_per_second` includes those of other partitions, which are skipped.
  // Schedules Poisson arrivals until `should_stop`, and returns when all requests have ended. With
  // `requests_per_second` 0 it keeps every connection's pipeline full instead.
  void Run(double requests_per_second, int64_t time_origin_us,
           const std::atomic<bool>& should_stop);
  // Returns the requests that ended since the last call. Thread-safe.
  std::vector<Sample> TakeSamples();

  // These describe the last Run().
  const std::map<std::string, ErrorSummary>& errors() const { return errors_; }
  // The longest time by which this thread was late to start a request.
  int64_t max_schedule_lag_us() const { return max_schedule_lag_us_; }

 private:
  struct Slot {
    bool IsUsable() const { return is_prepared && !connection->is_closed(); }

    std::unique_ptr<PostgresConnection> connection;
    size_t url_index = 0;
    std::deque<Request> in_flight;
    int64_t last_progress_time_us = 0;
    bool is_prepared = false;
    bool is_listed_idle = false;
  };

  void OpenConnection(Slot& slot);
  void HandlePrepared(Slot& slot, const Status& status);
  void MarkIdle(Slot& slot);
  bool IsServerSilent(const Slot& slot) const;
  void Maintain();
  void ScheduleArrivals();
  // Also advances next_arrival_time_us_ in an open loop.
  Request CreateRequest(int64_t scheduled_time_us);
  void Dispatch(int64_t now_us);
  Slot* FindSlot();
  void FillPipeline(Slot& slot, int64_t now_us);
  void Send(Slot& slot, Request request, int64_t now_us);
  void HandleResponse(Slot& slot, const Response& response);
  void HandleScanResponse(Slot& slot, Request request, const Response& response, int64_t now_us);
  void HandleError(Request request, const Status& status, int64_t now_us);
  void RecordError(const Status& status);
  void Finish(const Request& request, bool is_failed, int64_t now_us);

  const TrafficOptions options_;
  Checker& checker_;
  const ShardMap& shard_map_;
  const RequestChooser chooser_;
  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  Timer arrival_timer_{*loop_};
  Timer maintenance_timer_{*loop_};

  std::vector<Slot> slots_;
  std::deque<Slot*> idle_slots_;
  size_t next_slot_index_ = 0;
  std::vector<int64_t> answer_times_us_;  // The last successful response, by URL.
  Status connect_error_;
  std::deque<Request> ready_;
  int64_t unfinished_count_ = 0;

  bool is_generating_ = false;
  double requests_per_second_ = 0;
  int64_t time_origin_us_ = 0;
  double next_arrival_time_us_ = 0;
  int64_t max_schedule_lag_us_ = 0;
  std::map<std::string, ErrorSummary> errors_;
  std::mutex samples_mutex_;
  std::vector<Sample> samples_;
};

}  // namespace kintsugi::cli
