#include "common/metrics.h"

namespace kintsugi {

int64_t MetricRegistry::Family::ComputeSum() const {
  int64_t sum = 0;
  for (const Metric& cell : cells) sum += cell.value();
  return sum;
}

Metric& MetricRegistry::AddCounter(std::string_view name, std::string_view help) {
  return AddCell(name, help, /*is_counter=*/true);
}

Metric& MetricRegistry::AddGauge(std::string_view name, std::string_view help) {
  return AddCell(name, help, /*is_counter=*/false);
}

Metric& MetricRegistry::AddCell(std::string_view name, std::string_view help, bool is_counter) {
  std::lock_guard lock(mutex_);
  Family& family = families_[std::string(name)];
  family.help = help;
  family.is_counter = is_counter;
  return family.cells.emplace_back();
}

Histogram& MetricRegistry::AddHistogram(std::string_view name, std::string_view help) {
  std::lock_guard lock(mutex_);
  HistogramFamily& family = histograms_[std::string(name)];
  family.help = help;
  return family.cells.emplace_back();
}

int64_t MetricRegistry::GetValue(std::string_view name) const {
  std::lock_guard lock(mutex_);
  auto family = families_.find(name);
  return family == families_.end() ? 0 : family->second.ComputeSum();
}

std::vector<MetricSample> MetricRegistry::Collect() const {
  std::lock_guard lock(mutex_);
  std::vector<MetricSample> samples;
  samples.reserve(families_.size());
  for (const auto& [name, family] : families_) {
    samples.push_back({name, family.help, family.is_counter, family.ComputeSum()});
  }
  return samples;
}

std::vector<HistogramSample> MetricRegistry::CollectHistograms() const {
  std::lock_guard lock(mutex_);
  std::vector<HistogramSample> samples;
  for (const auto& [name, family] : histograms_) {
    HistogramSample& sample = samples.emplace_back(HistogramSample{name, family.help});
    for (const Histogram& cell : family.cells) {
      int64_t count = 0;
      for (size_t index = 0; index < Histogram::kBucketCount; ++index) {
        count += cell.GetCount(index);
        sample.cumulative_counts[index] += count;
      }
      sample.sum_us += cell.sum_us();
    }
  }
  return samples;
}

}  // namespace kintsugi
