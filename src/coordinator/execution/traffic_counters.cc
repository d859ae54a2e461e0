#include "coordinator/execution/traffic_counters.h"

#include "rpc/sessions.pb.h"
#include "sql/plan.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxSampleCount = 4096;
constexpr size_t kMaxKeySizeBytes = 256;
constexpr int64_t kMaxSampleAgeUs = 60 * kMicrosecondsPerSecond;

}  // namespace

void TrafficCounters::SampleKey(ShardId shard_id, types::Oid type, types::ValueView key) {
  // From 1 to 64 statements. A fixed interval could always meet the same statement of a cycle.
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  sample_countdown_ = 1 + static_cast<uint32_t>((sample_count_ + 1) * kGoldenRatio >> 58);
  const size_t index = sample_count_++ % kMaxSampleCount;
  if (index == samples_.size()) samples_.emplace_back();
  const bool is_stored =
      key.storage_class() < types::StorageClass::kText || key.bytes().size() <= kMaxKeySizeBytes;
  samples_[index] = {loop_.GetMonotonicTimeUs(), shard_id, type,
                     is_stored ? types::Value(key) : types::Value::Null()};
}

void TrafficCounters::CountChanges(const sql::Plan& plan, uint64_t row_count) {
  if (!plan.counted_step) return;
  Changes& changes = changes_[plan.steps[*plan.counted_step].written_table_id];
  if (plan.command == sql::Command::kInsert) {
    changes.inserted_row_count += row_count;
  } else if (plan.command == sql::Command::kDelete) {
    changes.deleted_row_count += row_count;
  } else {
    changes.updated_row_count += row_count;
  }
}

void TrafficCounters::Export(rpc::Statistics& output) const {
  for (const auto& [table_id, changes] : changes_) {
    rpc::Statistics::Table& table = *output.add_tables();
    table.set_table_id(table_id);
    table.set_inserted_row_count(changes.inserted_row_count);
    table.set_updated_row_count(changes.updated_row_count);
    table.set_deleted_row_count(changes.deleted_row_count);
  }
  for (const auto& [shard_id, counts] : counts_) {
    rpc::Statistics::Shard& shard = *output.add_shards();
    shard.set_shard_id(shard_id);
    shard.set_read_count(counts.read_count);
    shard.set_write_count(counts.write_count);
  }
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  int64_t oldest_time_us = now_us - kMaxSampleAgeUs;
  if (samples_.size() == kMaxSampleCount) {
    oldest_time_us = std::max(oldest_time_us, samples_[sample_count_ % kMaxSampleCount].time_us);
  }
  for (const Sample& sample : samples_) {
    if (sample.time_us < oldest_time_us || sample.key.is_null()) continue;
    rpc::Statistics::KeySample& key = *output.add_key_samples();
    key.set_shard_id(sample.shard_id);
    key.set_key(types::FormatText(sample.type, sample.key, {}));
    // A busier loop's ring covers less time, so each of its samples stands for a higher rate.
    key.set_weight(1 / static_cast<double>(now_us - oldest_time_us + 1));
  }
}

void TrafficCounters::Clear() {
  counts_.clear();
  changes_.clear();
  samples_.clear();
  sample_count_ = 0;
}

}  // namespace kintsugi::coordinator
