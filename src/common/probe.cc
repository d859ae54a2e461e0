#include "common/probe.h"

namespace kintsugi {
namespace {

template <typename T>
std::map<std::string_view, T*>& GetRegistry() {
  static std::map<std::string_view, T*> registry;
  return registry;
}

}  // namespace

Probe::Probe(const char* name) { GetRegistry<Probe>()[name] = this; }
SafetyRule::SafetyRule(const char* name) { GetRegistry<SafetyRule>()[name] = this; }

const std::map<std::string_view, Probe*>& GetProbes() { return GetRegistry<Probe>(); }
const std::map<std::string_view, SafetyRule*>& GetSafetyRules() {
  return GetRegistry<SafetyRule>();
}

}  // namespace kintsugi
