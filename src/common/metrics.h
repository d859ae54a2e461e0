#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/histogram.h"

namespace kintsugi {

// One cell of a counter or gauge. One thread at a time writes it; any thread reads it.
class alignas(64) Metric {
 public:
  void Add(int64_t amount = 1) { Set(value() + amount); }
  void Set(int64_t value) { value_.store(value, std::memory_order_relaxed); }
  int64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_ = 0;
};

struct MetricSample {
  std::string name;
  std::string help;
  bool is_counter = false;
  int64_t value = 0;
};

struct HistogramSample {
  std::string name;
  std::string help;
  std::array<int64_t, Histogram::kBucketCount> cumulative_counts{};
  int64_t sum_us = 0;
};

// The metrics of one node, shared by its event loops. Thread-safe.
class MetricRegistry {
 public:
  // Each call adds a cell that lives as long as the registry, so call these once per component and
  // event loop, never per shard or session. Cells with the same name are summed, which keeps loops
  // off each other's cache lines. Names follow Prometheus: "kintsugi_repair_bytes_total".
  Metric& AddCounter(std::string_view name, std::string_view help);
  Metric& AddGauge(std::string_view name, std::string_view help);
  Histogram& AddHistogram(std::string_view name, std::string_view help);

  // Returns the sum of the cells named `name`, or 0 if there are none.
  int64_t GetValue(std::string_view name) const;
  // These return all counters and gauges, or all histograms, ordered by name.
  std::vector<MetricSample> Collect() const;
  std::vector<HistogramSample> CollectHistograms() const;

  // Whether the node serves requests. The node sets it, and the health endpoint reports it.
  void set_ready(bool is_ready) { is_ready_ = is_ready; }
  bool is_ready() const { return is_ready_; }
  // A coordinator's start is complete, but it serves nothing before this step of a deployment.
  // A string literal, or null.
  void set_awaited_step(const char* step) { awaited_step_ = step; }
  const char* awaited_step() const { return awaited_step_; }

 private:
  struct Family {
    int64_t ComputeSum() const;

    std::string help;
    bool is_counter = false;
    std::deque<Metric> cells;
  };

  struct HistogramFamily {
    std::string help;
    std::deque<Histogram> cells;
  };

  Metric& AddCell(std::string_view name, std::string_view help, bool is_counter);

  mutable std::mutex mutex_;
  std::map<std::string, Family, std::less<>> families_;
  std::map<std::string, HistogramFamily> histograms_;
  std::atomic<bool> is_ready_ = false;
  std::atomic<const char*> awaited_step_ = nullptr;
};

}  // namespace kintsugi
