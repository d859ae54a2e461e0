#include "types/values/zone_rules.h"

#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>

#include <algorithm>
#include <string>

#include "types/values/failure.h"

namespace kintsugi::types {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;
using ZoneOpener = std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>;

// Abseil loads zones only by name, so the rules themselves serve as one. Clients' names never reach
// it.
constexpr std::string_view kMagicNumber = "TZif";

class MemoryZoneSource : public ZoneInfoSource {
 public:
  explicit MemoryZoneSource(std::string rules) : rules_(std::move(rules)) {}

  size_t Read(void* output, size_t size_bytes) override {
    const size_t read_bytes = rules_.copy(static_cast<char*>(output), size_bytes, offset_);
    offset_ += read_bytes;
    return read_bytes;
  }
  int Skip(size_t size_bytes) override {
    offset_ += std::min(size_bytes, rules_.size() - offset_);
    return 0;
  }

 private:
  const std::string rules_;
  size_t offset_ = 0;
};

std::unique_ptr<ZoneInfoSource> OpenZone(const std::string& name, const ZoneOpener& open_file) {
  if (name.starts_with(kMagicNumber)) return std::make_unique<MemoryZoneSource>(name);
  return open_file(name);
}

}  // namespace

std::optional<TimeZone> TryParseZoneRules(std::string_view rules) {
  absl::TimeZone parsed;
  if (!rules.starts_with(kMagicNumber) || !absl::LoadTimeZone(std::string(rules), &parsed)) {
    return std::nullopt;
  }
  return TimeZone(parsed);
}

TimeZone ParseZoneRules(std::string_view rules) {
  // Abseil's own cache hashes the whole name under a global mutex.
  thread_local std::string last_rules;
  thread_local TimeZone last_zone;
  if (rules == last_rules) return last_zone;
  const std::optional<TimeZone> parsed = TryParseZoneRules(rules);
  if (!parsed) {
    ThrowFailure(sqlstate::kDataCorrupted, "the time zone rules of an index are malformed");
  }
  last_rules = rules;
  return last_zone = *parsed;
}

}  // namespace kintsugi::types

absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = kintsugi::types::OpenZone;
