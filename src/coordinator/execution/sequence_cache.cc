#include "coordinator/execution/sequence_cache.h"

#include <algorithm>
#include <utility>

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

metadata::SequenceBlock SplitBlock(metadata::SequenceBlock& block, uint64_t max_count) {
  metadata::SequenceBlock prefix = block;
  prefix.value_count = std::min(max_count, block.value_count);
  block.value_count -= prefix.value_count;
  // Unsigned, because the value after the last one may overflow.
  block.first_value =
      static_cast<int64_t>(static_cast<uint64_t>(block.first_value) +
                           prefix.value_count * static_cast<uint64_t>(block.increment));
  return prefix;
}

SequenceCache::SequenceCache(metadata::Client& metadata) : metadata_(metadata) {
  metadata.AddListener(lifetime_.Guard([this] { DiscardDrainedBlocks(); }));
}

// See SequenceLocks. No statement runs between this and the loop's acknowledgement of the lock.
void SequenceCache::DiscardDrainedBlocks() {
  for (const auto& lock : metadata_.snapshot()->draining_locks) {
    for (const catalog::ObjectId id : lock->table_ids) {
      if (!entries_.contains(id)) continue;
      ++entries_[id].drain_count;
      DiscardReservedValues(id);
    }
  }
}

Task<Result<metadata::SequenceBlock>> SequenceCache::ReserveValues(catalog::ObjectId sequence_id,
                                                                   uint64_t max_count,
                                                                   Cancellation* cancellation) {
  Entry& entry = entries_[sequence_id];
  const metadata::SequenceCounter* counter = metadata_.snapshot()->sequences.Find(sequence_id);
  if (counter == nullptr || counter->reset_count != entry.block.reset_count ||
      metadata_.loop().GetMonotonicTimeUs() >= entry.block_expiry_us) {
    entry.block.value_count = 0;
  }
  if (const catalog::Sequence* sequence =
          metadata_.snapshot()->catalog->FindSequence(sequence_id)) {
    entry.cache_size = sequence->cache_size();
    if (entry.options_version != sequence->options_version()) DiscardReservedValues(sequence_id);
    entry.options_version = sequence->options_version();
  }
  const auto demand = std::make_shared<Demand>(metadata_.loop(), max_count);
  entry.demands.push_back(demand);
  ServeDemands(entry);
  if (!demand->finished.is_set()) {
    if (!entry.is_reserving) tasks_.Spawn(RefillBlock(sequence_id, entry));
    CO_RETURN_IF_ERROR(co_await WaitForSignal(demand->finished, cancellation));
  }
  CO_RETURN_IF_ERROR(demand->status);
  co_return demand->values;
}

void SequenceCache::DiscardReservedValues(catalog::ObjectId sequence_id) {
  Entry& entry = entries_[sequence_id];
  // A reservation in flight still serves the demands that precede this one.
  entry.demands.push_back(std::make_shared<Demand>(metadata_.loop(), 0));
  ServeDemands(entry);
}

void SequenceCache::ServeDemands(Entry& entry) {
  for (; !entry.demands.empty(); entry.demands.pop_front()) {
    Demand& demand = *entry.demands.front();
    if (demand.max_count == 0) {
      entry.block.value_count = 0;
      continue;
    }
    if (entry.block.value_count == 0) return;
    demand.values = SplitBlock(entry.block, demand.max_count);
    demand.finished.Set();
  }
}

Task<> SequenceCache::RefillBlock(catalog::ObjectId sequence_id, Entry& entry) {
  entry.is_reserving = true;
  while (!entry.demands.empty()) {
    AdaptBlockSize(entry);
    uint64_t missing_count = 0;
    for (const auto& demand : entry.demands) {
      // The limit prevents an overflow.
      missing_count = std::min<uint64_t>(missing_count, uint64_t{1} << 62) + demand->max_count;
    }
    const uint64_t value_count =
        entry.cache_size > 1 ? missing_count : std::max(missing_count, entry.block_size);
    const Result<metadata::SequenceBlock> block =
        co_await metadata_.ReserveSequenceValues(sequence_id, value_count);
    if (block.ok()) {
      entry.block = *block;
      entry.block_expiry_us = metadata_.loop().GetMonotonicTimeUs() + kBlockLifetimeUs;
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
