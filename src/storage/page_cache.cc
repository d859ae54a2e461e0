#include "storage/page_cache.h"

#include <sqlite3.h>

#include <algorithm>

namespace kintsugi::storage {
namespace {

constexpr unsigned kLockByteOffset = 0x40000000;

// Written once, before SQLite is initialized.
sqlite3_pcache_methods2 stock_methods;

struct Cache {
  sqlite3_pcache* stock_cache;
  // No page keeps this number beyond one B-tree operation.
  unsigned lock_byte_page_number;
  unsigned max_page_number = 0;
};

Cache& GetCache(sqlite3_pcache* handle) { return *reinterpret_cast<Cache*>(handle); }

sqlite3_pcache* Create(int page_size, int extra_size, int is_purgeable) {
  sqlite3_pcache* stock_cache = stock_methods.xCreate(page_size, extra_size, is_purgeable);
  if (stock_cache == nullptr) return nullptr;
  return reinterpret_cast<sqlite3_pcache*>(new Cache{stock_cache, kLockByteOffset / page_size + 1});
}

sqlite3_pcache_page* Fetch(sqlite3_pcache* handle, unsigned page_number, int create_mode) {
  Cache& cache = GetCache(handle);
  if (create_mode != 0) cache.max_page_number = std::max(cache.max_page_number, page_number);
  return stock_methods.xFetch(cache.stock_cache, page_number, create_mode);
}

void Rekey(sqlite3_pcache* handle, sqlite3_pcache_page* page, unsigned old_number,
           unsigned new_number) {
  Cache& cache = GetCache(handle);
  if (new_number != cache.lock_byte_page_number) {
    cache.max_page_number = std::max(cache.max_page_number, new_number);
  }
  stock_methods.xRekey(cache.stock_cache, page, old_number, new_number);
}

void Truncate(sqlite3_pcache* handle, unsigned first_dropped_number) {
  Cache& cache = GetCache(handle);
  if (first_dropped_number > cache.max_page_number) return;
  stock_methods.xTruncate(cache.stock_cache, first_dropped_number);
  cache.max_page_number = first_dropped_number - 1;
}

void Destroy(sqlite3_pcache* handle) {
  stock_methods.xDestroy(GetCache(handle).stock_cache);
  delete &GetCache(handle);
}

template <auto Method, typename... Arguments>
auto Forward(sqlite3_pcache* handle, Arguments... arguments) {
  return (stock_methods.*Method)(GetCache(handle).stock_cache, arguments...);
}

}  // namespace

void InstallPageCache() {
  if (sqlite3_config(SQLITE_CONFIG_GETPCACHE2, &stock_methods) != SQLITE_OK) return;
  sqlite3_pcache_methods2 methods = stock_methods;
  methods.xCreate = Create;
  methods.xCachesize = Forward<&sqlite3_pcache_methods2::xCachesize, int>;
  methods.xPagecount = Forward<&sqlite3_pcache_methods2::xPagecount>;
  methods.xFetch = Fetch;
  methods.xUnpin = Forward<&sqlite3_pcache_methods2::xUnpin, sqlite3_pcache_page*, int>;
  methods.xRekey = Rekey;
  methods.xTruncate = Truncate;
  methods.xDestroy = Destroy;
  methods.xShrink = Forward<&sqlite3_pcache_methods2::xShrink>;
  sqlite3_config(SQLITE_CONFIG_PCACHE2, &methods);
}

}  // namespace kintsugi::storage
