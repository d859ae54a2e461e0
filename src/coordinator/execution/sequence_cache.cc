#include "coordinator/execution/sequence_cache.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "catalog/sequence_values.h"

namespace kintsugi::coordinator {
namespace {

// Blocks begin after this many reservations in one window, and then double while one lasts less
// than kTargetBlockDurationUs.
constexpr uint64_t kSustainedReservationCount = 1000;
constexpr int64_t kDemandWindowUs = 10 * kMicrosecondsPerSecond;
constexpr int64_t kTargetBlockDurationUs = 100 * kMicrosecondsPerMillisecond;
constexpr uint64_t kMinBlockSize = 32;
constexpr uint64_t kMaxBlockSize = 8192;
// Older values are dropped, which bounds how far values are out of order across sessions.
constexpr int64_t kBlockLifetimeUs = kMicrosecondsPerSecond;

}  // namespace

SequenceCache::SequenceCache(metadata::Client& metadata) : metadata_(metadata) {
  metadata.AddListener(lifetime_.Guard([this] { DiscardDrainedBlocks(); }));
}

// See SequenceLocks. No statement runs between this and the loop's acknowledgement of the lock.
void SequenceCache::DiscardDrainedBlocks() {
  for (const auto& lock : metadata_.snapshot()->draining_locks) {
    for (const catalog::ObjectId id : lock->table_ids) {
      if (entries_.contains(id)) DiscardReservedValues(id);
    }
  }
}

Task<Result<std::vector<int64_t>>> SequenceCache::DrawValues(catalog::ObjectId sequence_id,
                                                             uint64_t value_count,
                                                             Cancellation* cancellation) {
  Entry& entry = entries_[sequence_id];
  const metadata::SequenceCounter* counter = metadata_.snapshot()->sequences.Find(sequence_id);
  if (counter == nullptr || counter->reset_count != entry.block.reset_count ||
      metadata_.loop().GetMonotonicTimeUs() >= entry.block_expiry_us) {
    entry.block.value_count = 0;
  }
  if (const catalog::Sequence* sequence = metadata_.snapshot()->catalog->FindSequence(sequence_id);
      sequence != nullptr && (!catalog::HaveSameValues(*sequence, entry.options) ||
                              sequence->cache_size() != entry.options.cache_size())) {
    entry.options = *sequence;
    DiscardReservedValues(sequence_id);
  }
  const auto demand = std::make_shared<Demand>(metadata_.loop(), value_count);
  entry.demands.push_back(demand);
  ServeDemands(entry);
  if (!demand->finished.is_set()) {
    if (!entry.is_reserving) tasks_.Spawn(ReserveValues(sequence_id, entry));
    CO_RETURN_IF_ERROR(co_await WaitForSignal(demand->finished, cancellation));
  }
  CO_RETURN_IF_ERROR(demand->status);
  co_return std::move(demand->values);
}

void SequenceCache::DiscardReservedValues(catalog::ObjectId sequence_id) {
  Entry& entry = entries_[sequence_id];
  // A reservation in flight still serves the demands that precede this one.
  entry.demands.emplace_back(std::make_shared<Demand>(metadata_.loop(), 0))->discards_block = true;
  ServeDemands(entry);
}

void SequenceCache::ServeDemands(Entry& entry) {
  metadata::SequenceBlock& block = entry.block;
  while (!entry.demands.empty()) {
    Demand& demand = *entry.demands.front();
    while (demand.values.size() < demand.value_count) {
      if (block.value_count == 0) return;
      demand.values.push_back(block.first_value);
      if (--block.value_count > 0) block.first_value += block.increment;
    }
    if (demand.discards_block) block.value_count = 0;
    demand.finished.Set();
    entry.demands.pop_front();
  }
}

Task<> SequenceCache::ReserveValues(catalog::ObjectId sequence_id, Entry& entry) {
  entry.is_reserving = true;
  while (!entry.demands.empty()) {
    AdaptBlockSize(entry);
    const catalog::Sequence* sequence = metadata_.snapshot()->catalog->FindSequence(sequence_id);
    const uint64_t cache_size = sequence == nullptr ? 1 : sequence->cache_size();
    uint64_t missing_count = 0;
    for (const auto& demand : entry.demands) {
      missing_count += demand->value_count - demand->values.size();
    }
    const uint64_t value_count = std::max({missing_count, cache_size, entry.block_size});
    const Result<metadata::SequenceBlock> block =
        co_await metadata_.ReserveSequenceValues(sequence_id, value_count);
    if (block.ok()) {
      entry.block = *block;
      entry.block_expiry_us = cache_size > 1
                                  ? std::numeric_limits<int64_t>::max()
                                  : metadata_.loop().GetMonotonicTimeUs() + kBlockLifetimeUs;
      ServeDemands(entry);
      continue;
    }
    // An unknown outcome of the reservation only skips values. The statement was not applied.
    const Status status =
        block.status().HasCode(sqlstate::kOutcomeUnknown)
            ? MakeError(sqlstate::kSerializationFailure, "could not reserve sequence values: {}",
                        block.status().error().message)
            : block.status();
    for (const auto& demand : std::exchange(entry.demands, {})) {
      demand->status = status;
      demand->finished.Set();
    }
  }
  entry.is_reserving = false;
}

void SequenceCache::AdaptBlockSize(Entry& entry) {
  const int64_t now_us = metadata_.loop().GetMonotonicTimeUs();
  const int64_t elapsed_us = now_us - entry.window_start_us;
  if (entry.block_size > 1) {
    // The window is the previous block's life.
    if (elapsed_us >= kBlockLifetimeUs) {
      entry.block_size = 1;
    } else if (elapsed_us < kTargetBlockDurationUs) {
      entry.block_size = std::min(2 * entry.block_size, kMaxBlockSize);
    }
  } else if (elapsed_us < kDemandWindowUs) {
    if (++entry.reservation_count < kSustainedReservationCount) return;
    entry.block_size = kMinBlockSize;
  }
  entry.window_start_us = now_us;
  entry.reservation_count = 0;
}

}  // namespace kintsugi::coordinator
