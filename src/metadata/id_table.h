#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

namespace kintsugi::metadata {

// A map from nearly consecutive ids to values, with O(1) look-up. A copy shares its chunks of
// values with the original. A chunk consists of leaves, and the first change of a value after a
// copy duplicates its leaf and the chunk's pointers. So scattered changes copy little, although
// there are few chunks to share.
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
    const Leaf* leaf = chunks_[index]->leaves[id % ChunkSize / kLeafSize].get();
    if (leaf == nullptr) return nullptr;
    const std::optional<Value>& slot = leaf->slots[id % kLeafSize];
    return slot ? &*slot : nullptr;
  }

  // Inserts a default value if `id` is absent. The reference is valid until the value is erased or
  // the table is copied.
  Value& Edit(uint64_t id) {
    Chunk& chunk = EditChunk(id / ChunkSize);
    std::optional<Value>& slot = EditSlot(chunk, id);
    if (!slot) {
      slot.emplace(Value());  // Clang finds no default constructor of some nested classes.
      ++chunk.size;
      ++size_;
    }
    return *slot;
  }

  void Erase(uint64_t id) {
    if (Find(id) == nullptr) return;
    Chunk& chunk = EditChunk(id / ChunkSize);
    EditSlot(chunk, id).reset();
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
      for (const std::shared_ptr<Leaf>& leaf : chunk->leaves) {
        if (leaf == nullptr) continue;
        for (const std::optional<Value>& slot : leaf->slots) {
          if (slot) visitor(*slot);
        }
      }
    }
  }

 private:
  static constexpr size_t kMaxLeafBytes = 2048;
  static constexpr size_t kLeafSize = std::clamp<size_t>(
      std::bit_floor(kMaxLeafBytes / sizeof(std::optional<Value>)), 1, ChunkSize);
  static_assert(ChunkSize % kLeafSize == 0);

  // In both, `generation` equals the table's only while no other table shares the object.
  struct Leaf {
    std::array<std::optional<Value>, kLeafSize> slots;
    uint64_t generation = 0;
  };
  struct Chunk {
    std::array<std::shared_ptr<Leaf>, ChunkSize / kLeafSize> leaves;
    size_t size = 0;
    uint64_t generation = 0;
  };

  // Creates or copies the object if necessary.
  template <typename Object>
  Object& MakeExclusive(std::shared_ptr<Object>& object) {
    if (object == nullptr) {
      object = std::make_shared<Object>();
    } else if (object->generation != generation_) {
      object = std::make_shared<Object>(*object);
    }
    object->generation = generation_;
    return *object;
  }

  std::optional<Value>& EditSlot(Chunk& chunk, uint64_t id) {
    return MakeExclusive(chunk.leaves[id % ChunkSize / kLeafSize]).slots[id % kLeafSize];
  }

  Chunk& EditChunk(uint64_t number) {
    if (chunks_.empty()) first_chunk_number_ = number;
    if (number < first_chunk_number_) {
      chunks_.insert(chunks_.begin(), first_chunk_number_ - number, nullptr);
      first_chunk_number_ = number;
    }
    size_t index = number - first_chunk_number_;
    if (index >= chunks_.size()) chunks_.resize(index + 1);
    return MakeExclusive(chunks_[index]);
  }

  std::vector<std::shared_ptr<Chunk>> chunks_;
  uint64_t first_chunk_number_ = 0;
  size_t size_ = 0;
  mutable uint64_t generation_ = 1;
};

}  // namespace kintsugi::metadata
