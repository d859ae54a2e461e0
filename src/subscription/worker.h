#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "catalog/catalog.h"
#include "subscription/blocking_client.h"
#include "subscription/pgoutput.h"

namespace kintsugi::subscription {

struct WorkerStatus {
  bool operator==(const WorkerStatus&) const = default;

  std::string phase = "starting";
  Lsn received_lsn = 0;
  Lsn applied_lsn = 0;
  Lsn source_lsn = 0;
  // Unix times.
  int64_t send_time_us = 0;
  int64_t receipt_time_us = 0;
  int64_t applied_commit_time_us = 0;
  uint64_t row_count = 0;
  std::string last_error;  // Until the worker makes progress again.
};

// Runs one subscription on a thread of its own, as a SQL client of the source and of this cluster.
// After any error it resumes from the stored progress. No method blocks: after the destructor, the
// thread ends by itself.
class Worker {
 public:
  Worker(const catalog::Subscription& subscription, catalog::CatalogPtr catalog,
         BlockingClient::Parameters login);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { stop_.request_stop(); }

  // A failure shows in the status. Call it periodically.
  void StartUnlessRunning();
  void SetCatalog(catalog::CatalogPtr catalog);
  WorkerStatus GetStatus() const;

 private:
  class Thread;

  std::stop_source stop_;
  std::shared_ptr<Thread> thread_;
  bool is_running_ = false;
};

}  // namespace kintsugi::subscription
