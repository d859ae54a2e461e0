#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

namespace kintsugi::metadata {

// A map from nearly consecutive ids to values, with O(1) look-up. A copy shares its chunks of
// values with the original, and the first change of a chunk after a copy duplicates that chunk.
//
// Making a copy counts as a change of the original: only its owning thread may do it.
template <typename Value, size_t ChunkSize = 128>
class IdTable {
 public:
  IdTable() = default;
  IdTable(const IdTable& other)
      : chunks_(other.chunks_),
        first_chunk_number_(other.first_chunk_number_),
        size_(other.size_),
        generation_(++other.generation_) {}
  IdTable(IdTable&&) noexcept = default;
  IdTable& operator=(IdTable&&) noexcept = default;

  size_t size() const { return size_; }

  // Returns null if `id` is absent. The pointer is valid until the next change of this table.
  const Value* Find(uint64_t id) const {
    uint64_t index = id / ChunkSize - first_chunk_number_;
    if (index >= chunks_.size() || chunks_[index] == nullptr) return nullptr;
    const std::optional<Value>& slot = chunks_[index]->slots[id % ChunkSize];
    return slot ? &*slot : nullptr;
  }

  // Inserts a default value if `id` is absent. The reference is valid until the value is erased or
  // the table is copied.
  Value& Edit(uint64_t id) {
    Chunk& chunk = EditChunk(id / ChunkSize);
    std::optional<Value>& slot = chunk.slots[id % ChunkSize];
    if (!slot) {
      slot.emplace();
      ++chunk.size;
      ++size_;
    }
    return *slot;
  }

  void Erase(uint64_t id) {
    if (Find(id) == nullptr) return;
    Chunk& chunk = EditChunk(id / ChunkSize);
    chunk.slots[id % ChunkSize].reset();
    --size_;
    if (--chunk.size > 0) return;
    chunks_[id / ChunkSize - first_chunk_number_] = nullptr;
    auto first_used = chunks_.begin();
    while (first_used != chunks_.end() && *first_used == nullptr) ++first_used;
    first_chunk_number_ += first_used - chunks_.begin();
    chunks_.erase(chunks_.begin(), first_used);
  }

  // Calls `visitor(const Value&)` in id order. It must not change the table.
  template <typename Visitor>
  void Visit(Visitor visitor) const {
    for (const std::shared_ptr<Chunk>& chunk : chunks_) {
      if (chunk == nullptr) continue;
      for (const std::optional<Value>& slot : chunk->slots) {
        if (slot) visitor(*slot);
      }
    }
  }

 private:
  struct Chunk {
    std::array<std::optional<Value>, ChunkSize> slots;
    size_t size = 0;
    uint64_t generation = 0;  // Equals the table's only while no other table shares the chunk.
  };

  Chunk& EditChunk(uint64_t number) {
    if (chunks_.empty()) first_chunk_number_ = number;
    if (number < first_chunk_number_) {
      chunks_.insert(chunks_.begin(), first_chunk_number_ - number, nullptr);
      first_chunk_number_ = number;
    }
    size_t index = number - first_chunk_number_;
    if (index >= chunks_.size()) chunks_.resize(index + 1);
    std::shared_ptr<Chunk>& chunk = chunks_[index];
    if (chunk == nullptr) {
      chunk = std::make_shared<Chunk>();
    } else if (chunk->generation != generation_) {
      chunk = std::make_shared<Chunk>(*chunk);
    }
    chunk->generation = generation_;
    return *chunk;
  }

  std::vector<std::shared_ptr<Chunk>> chunks_;
  uint64_t first_chunk_number_ = 0;
  size_t size_ = 0;
  mutable uint64_t generation_ = 1;
};

}  // namespace kintsugi::metadata
