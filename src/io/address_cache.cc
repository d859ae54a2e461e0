#include "io/address_cache.h"

#include <map>
#include <memory>
#include <mutex>

namespace kintsugi {
namespace {

struct AddressCache {
  struct Entry {
    SocketAddress address;
    bool is_refreshing = false;
  };

  std::mutex mutex;
  std::map<std::string, Entry> entries;
};

AddressCache& GetAddressCache() {
  // It is never destroyed, because a lookup may outlast main().
  static auto* const cache = new AddressCache();
  return *cache;
}

Result<SocketAddress> ResolveAndCache(const std::string& address) {
  Result<SocketAddress> result = ResolveAddress(address, /*allow_lookup=*/true);
  AddressCache& cache = GetAddressCache();
  const std::lock_guard lock(cache.mutex);
  if (result.ok()) {
    cache.entries[address] = {*result};
  } else if (const auto entry = cache.entries.find(address); entry != cache.entries.end()) {
    entry->second.is_refreshing = false;
  }
  return result;
}

}  // namespace

void LookUpAddress(EventLoop& loop, const std::string& address,
                   Function<void(Result<SocketAddress>)> on_result) {
  auto result = std::make_shared<Result<SocketAddress>>(SocketAddress());
  loop.RunInBackground(
      Lane::kLookups, [result, address] { *result = ResolveAndCache(address); },
      [result, on_result = std::move(on_result)]() mutable { on_result(*result); });
}

std::optional<SocketAddress> GetCachedAddress(EventLoop& loop, const std::string& address) {
  AddressCache& cache = GetAddressCache();
  std::unique_lock lock(cache.mutex);
  const auto entry = cache.entries.find(address);
  if (entry == cache.entries.end()) return std::nullopt;
  const SocketAddress cached = entry->second.address;
  const bool needs_lookup = !std::exchange(entry->second.is_refreshing, true);
  lock.unlock();
  if (needs_lookup) LookUpAddress(loop, address, [](const Result<SocketAddress>& /*result*/) {});
  return cached;
}

}  // namespace kintsugi
