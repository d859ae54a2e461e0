#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "catalog/catalog.pb.h"
#include "common/memory_account.h"

namespace kintsugi::catalog {

// The memory of a parsed definition beyond its serialized size.
size_t EstimateOverheadBytes(const Table& table);
size_t EstimateOverheadBytes(const Sequence& sequence);
size_t EstimateOverheadBytes(const UserType& type);

struct DefinitionSize {
  size_t serialized_bytes = 0;
  int64_t memory_bytes = 0;
};

// Takes constant time for a definition that two lists share.
template <typename Message>
bool IsSameDefinition(const Message& left, const Message& right) {
  return &left == &right || left.SerializeAsString() == right.SerializeAsString();
}

// A list of definitions. A copy shares each of them with the original until one of the two edits
// it. A pointer for editing is valid until the list is copied or measured, or its element removed.
template <typename Message>
class SharedList {
  struct Entry {
    explicit Entry(Message initial_value) : value(std::move(initial_value)) {}

    Message value;
    // Set by Measure.
    size_t serialized_bytes = 0;
    std::optional<MetadataMemoryCharge> memory;
  };
  using Entries = std::vector<std::shared_ptr<Entry>>;

 public:
  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming)
    using iterator_category = std::forward_iterator_tag;
    using value_type = Message;
    using difference_type = ptrdiff_t;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;
    explicit Iterator(const std::shared_ptr<Entry>* entry) : entry_(entry) {}

    const Message& operator*() const { return (*entry_)->value; }
    const Message* operator->() const { return &**this; }
    Iterator& operator++() { return *this = Iterator(entry_ + 1); }
    Iterator operator++(int) { return Iterator(entry_++); }
    bool operator==(const Iterator&) const = default;

   private:
    const std::shared_ptr<Entry>* entry_ = nullptr;
  };

  Iterator begin() const { return Iterator(entries_.data()); }
  Iterator end() const { return Iterator(entries_.data() + entries_.size()); }
  size_t size() const { return entries_.size(); }

  // These return nullptr if there is no match. Find requires id order.
  const Message* Find(uint32_t id) const {
    const auto entry = std::ranges::lower_bound(entries_, id, {}, GetId);
    return entry != entries_.end() && GetId(*entry) == id ? &(*entry)->value : nullptr;
  }
  Message* Edit(uint32_t id) {
    const auto entry = std::ranges::find(entries_, id, GetId);
    return entry != entries_.end() ? &Unshare(*entry) : nullptr;
  }
  template <typename Predicate>
  std::vector<Message*> EditIf(Predicate predicate) {
    std::vector<Message*> values;
    for (std::shared_ptr<Entry>& entry : entries_) {
      if (predicate(std::as_const(entry->value))) values.push_back(&Unshare(entry));
    }
    return values;
  }
  std::vector<Message*> EditAll() {
    return EditIf([](const Message&) { return true; });
  }

  Message* Add(Message value = {}) {
    return &entries_.emplace_back(std::make_shared<Entry>(std::move(value)))->value;
  }
  // Replaces or inserts `value`. Requires and keeps id order.
  void Put(Message value) {
    auto entry = std::ranges::lower_bound(entries_, value.id(), {}, GetId);
    if (entry == entries_.end() || GetId(*entry) != value.id()) entry = entries_.emplace(entry);
    *entry = std::make_shared<Entry>(std::move(value));
  }
  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    std::erase_if(entries_,
                  [&](const auto& entry) { return predicate(std::as_const(entry->value)); });
  }
  void SortById() { std::ranges::sort(entries_, {}, GetId); }

  // Also charges the process for each element, once for all its lists. A call must precede sharing
  // an edited list with another thread.
  void Measure(DefinitionSize& size) const {
    for (const std::shared_ptr<Entry>& entry : entries_) {
      if (!entry->memory.has_value()) {
        entry->serialized_bytes = entry->value.ByteSizeLong();
        entry->memory.emplace(entry->serialized_bytes + EstimateOverheadBytes(entry->value));
      }
      size.serialized_bytes += entry->serialized_bytes;
      size.memory_bytes += entry->memory->size_bytes();
    }
  }

 private:
  static uint32_t GetId(const std::shared_ptr<Entry>& entry) { return entry->value.id(); }

  static Message& Unshare(std::shared_ptr<Entry>& entry) {
    if (entry.use_count() > 1) entry = std::make_shared<Entry>(entry->value);
    entry->memory.reset();
    return entry->value;
  }

  Entries entries_;
};

}  // namespace kintsugi::catalog
