#pragma once

#include <array>
#include <cstddef>
#include <map>

#include "common/check.h"

namespace kintsugi::worker {

// A std::map of integer keys that remembers where it found them. A search of the tree misses the
// CPU's caches at each level after the worker has slept. Iterators stay valid as in std::map.
template <typename Key, typename Value>
class CachedMap {
 public:
  using Map = std::map<Key, Value>;

  CachedMap() { cache_.fill(map_.end()); }
  CachedMap(const CachedMap&) = delete;
  CachedMap& operator=(const CachedMap&) = delete;

  // NOLINTBEGIN(readability-identifier-naming): the interface of std::map.
  auto begin() { return map_.begin(); }
  auto end() { return map_.end(); }
  auto begin() const { return map_.begin(); }
  auto end() const { return map_.end(); }

  typename Map::iterator find(Key key) { return FindAndCache(key); }
  typename Map::const_iterator find(Key key) const { return FindAndCache(key); }
  bool contains(Key key) const { return find(key) != end(); }

  Value& at(Key key) {
    const auto found = find(key);
    KINTSUGI_CHECK(found != end());
    return found->second;
  }

  Value& operator[](Key key) {
    const auto found = find(key);
    return found != end() ? found->second : map_[key];
  }

  size_t erase(Key key) {
    cache_[key % kCacheSize] = map_.end();
    return map_.erase(key);
  }
  // NOLINTEND(readability-identifier-naming)

  template <typename Predicate>
  void EraseIf(Predicate predicate) {
    std::erase_if(map_, [&](const auto& entry) {
      if (!predicate(entry)) return false;
      cache_[entry.first % kCacheSize] = map_.end();
      return true;
    });
  }

 private:
  static constexpr size_t kCacheSize = 251;  // A prime, for keys with a common stride.

  typename Map::iterator FindAndCache(Key key) const {
    typename Map::iterator& cached = cache_[key % kCacheSize];
    if (cached == map_.end() || cached->first != key) cached = map_.find(key);
    return cached;
  }

  mutable Map map_;
  mutable std::array<typename Map::iterator, kCacheSize> cache_;
};

}  // namespace kintsugi::worker
