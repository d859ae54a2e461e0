#include "coordinator/execution/session_sequences.h"

#include <algorithm>
#include <utility>

#include "coordinator/execution/sequence_cache.h"
#include "coordinator/schema/private_sequence.h"

namespace kintsugi::coordinator {

Task<Result<std::vector<int64_t>>> SessionSequences::DrawValues(catalog::ObjectId sequence_id,
                                                                uint64_t value_count,
                                                                Cancellation* cancellation) {
  Block block;
  if (auto cached = blocks_.extract(sequence_id);
      cached && !IsStale(sequence_id, cached.mapped())) {
    block = std::move(cached.mapped());
  }
  std::vector<int64_t> values;
  while (values.size() < value_count) {
    if (block.values.value_count == 0) {
      uint64_t cache_size = 1;
      // The reservation fails if the sequence does not exist.
      if (const catalog::Sequence* sequence = GetCatalog()->FindSequence(sequence_id)) {
        cache_size = std::max<int64_t>(sequence->cache_size(), 1);
        block.origin = GetOrigin(*sequence);
      }
      const uint64_t max_count = ((value_count - values.size() - 1) / cache_size + 1) * cache_size;
      Task<Result<metadata::SequenceBlock>> reservation =
          schema_transaction_.HasSequenceCounter(sequence_id)
              ? schema_transaction_.ReserveSequenceValues(sequence_id, max_count)
              : context_.sequence_cache().ReserveValues(sequence_id, max_count, cancellation);
      CO_ASSIGN_OR_RETURN(block.values, co_await reservation);
    }
    while (values.size() < value_count && block.values.value_count > 0) {
      values.push_back(SplitBlock(block.values, 1).first_value);
    }
    values_.current_values[sequence_id] = values.back();
    values_.last_sequence_id = sequence_id;
  }
  if (block.values.value_count > 0) blocks_[sequence_id] = std::move(block);
  co_return values;
}

void SessionSequences::DiscardAll() {
  values_ = {};
  blocks_.clear();
}

void SessionSequences::DiscardStaleBlocks() {
  std::erase_if(blocks_, [this](const auto& entry) { return IsStale(entry.first, entry.second); });
}

void SessionSequences::AdoptCommittedCounters() {
  for (auto& [sequence_id, block] : blocks_) {
    const metadata::SequenceCounter* counter = context_.snapshot()->sequences.Find(sequence_id);
    if (block.origin.counter == nullptr || counter == nullptr) continue;
    block.origin.counter = nullptr;
    block.values.reset_count = std::min(block.values.reset_count, counter->reset_count);
  }
}

catalog::CatalogPtr SessionSequences::GetCatalog() const {
  catalog::CatalogPtr catalog = schema_transaction_.GetPrivateCatalog();
  return catalog != nullptr ? catalog : context_.snapshot()->catalog;
}

SessionSequences::Origin SessionSequences::GetOrigin(const catalog::Sequence& sequence) const {
  auto counter = schema_transaction_.FindSequenceCounter(sequence.id());
  if (counter != nullptr && counter->is_published) counter = nullptr;
  return {.options_version = sequence.options_version(),
          .drain_count = context_.sequence_cache().GetDrainCount(sequence.id()),
          .counter = std::move(counter)};
}

bool SessionSequences::IsStale(catalog::ObjectId sequence_id, const Block& block) const {
  const catalog::CatalogPtr catalog = GetCatalog();
  const catalog::Sequence* sequence = catalog->FindSequence(sequence_id);
  const metadata::SequenceCounter* counter = context_.snapshot()->sequences.Find(sequence_id);
  return sequence == nullptr || block.origin != GetOrigin(*sequence) ||
         (counter != nullptr && counter->reset_count > block.values.reset_count);
}

}  // namespace kintsugi::coordinator
