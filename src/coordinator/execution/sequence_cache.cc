#include "coordinator/execution/sequence_cache.h"

#include <algorithm>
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

// Removes up to `max_count` values from the start of `block`, and returns them.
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

// Moves values of `block` to `values`, until that has `value_count`. Returns whether it has.
bool MoveValues(metadata::SequenceBlock& block, uint64_t value_count,
                std::vector<int64_t>& values) {
  while (values.size() < value_count && block.value_count > 0) {
    values.push_back(SplitBlock(block, 1).first_value);
  }
  return values.size() == value_count;
}

}  // namespace

SequenceCache::SequenceCache(metadata::Client& metadata) : metadata_(metadata) {
  metadata.AddListener(lifetime_.Guard([this] { DiscardDrainedBlocks(); }));
}

// See SequenceLocks. No statement runs between this and the loop's acknowledgement of the lock.
void SequenceCache::DiscardDrainedBlocks() {
  for (const auto& lock : metadata_.snapshot()->draining_locks) {
    for (const catalog::ObjectId id : lock->table_ids) {
      if (!entries_.contains(id)) continue;
      ++entries_[id].discard_count;
      DiscardReservedValues(id);
    }
  }
}

Task<Result<std::vector<int64_t>>> SequenceCache::DrawValues(catalog::ObjectId sequence_id,
                                                             uint64_t value_count,
                                                             SessionBlock& session_block,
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
    ++entry.discard_count;
    DiscardReservedValues(sequence_id);
  }
  const auto demand = std::make_shared<Demand>(metadata_.loop(), value_count);
  if (counter == nullptr || counter->reset_count > session_block.values.reset_count ||
      session_block.discard_count != entry.discard_count) {
    session_block = {.discard_count = entry.discard_count};
  }
  if (MoveValues(session_block.values, value_count, demand->values))
    co_return std::move(demand->values);
  const uint64_t cache_size = std::max<int64_t>(entry.options.cache_size(), 1);
  demand->surplus_count = cache_size - 1 - (value_count - demand->values.size() - 1) % cache_size;
  entry.demands.push_back(demand);
  ServeDemands(entry);
  if (!demand->finished.is_set()) {
    if (!entry.is_reserving) tasks_.Spawn(ReserveValues(sequence_id, entry));
    CO_RETURN_IF_ERROR(co_await WaitForSignal(demand->finished, cancellation));
  }
  CO_RETURN_IF_ERROR(demand->status);
  session_block.values = demand->surplus;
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
    if (!MoveValues(block, demand.value_count, demand.values)) return;
    demand.surplus = SplitBlock(block, demand.surplus_count);
    if (demand.discards_block) block.value_count = 0;
    demand.finished.Set();
    entry.demands.pop_front();
  }
}

Task<> SequenceCache::ReserveValues(catalog::ObjectId sequence_id, Entry& entry) {
  entry.is_reserving = true;
  while (!entry.demands.empty()) {
    AdaptBlockSize(entry);
    uint64_t missing_count = 0;
    for (const auto& demand : entry.demands) {
      // The limit prevents an overflow.
      missing_count = std::min<uint64_t>(missing_count, uint64_t{1} << 62) + demand->surplus_count;
      missing_count += demand->value_count - demand->values.size();
    }
    const uint64_t value_count =
        entry.options.cache_size() > 1 ? missing_count : std::max(missing_count, entry.block_size);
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
