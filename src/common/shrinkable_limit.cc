#include "common/shrinkable_limit.h"

#include "common/check.h"

namespace kintsugi {
namespace {

std::map<std::string_view, const LimitSwitch*>& GetLimitRegistry() {
  static std::map<std::string_view, const LimitSwitch*> registry;
  return registry;
}

}  // namespace

LimitSwitch::LimitSwitch(const char* name) {
  const bool is_name_unique = GetLimitRegistry().emplace(name, this).second;
  KINTSUGI_CHECK(is_name_unique);
}

const std::map<std::string_view, const LimitSwitch*>& GetShrinkableLimits() {
  return GetLimitRegistry();
}

}  // namespace kintsugi
