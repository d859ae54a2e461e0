#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

// Counts that a rare branch was reached, so that tests can require it: KINTSUGI_PROBE("raft.x");
#define KINTSUGI_PROBE(name) (::kintsugi::probe_instance<name>.Hit())

// True unless a test has disabled the safety rule, to show that its checker then fails:
//   if (KINTSUGI_SAFETY_RULE("seal_epoch") && is_sealed_) return Refuse();
// No setting disables a rule.
#define KINTSUGI_SAFETY_RULE(name) (::kintsugi::safety_rule_instance<name>.is_enabled())

namespace kintsugi {

// Probes and rules are process-wide. Each registers itself before main(), reached or not.
class Probe {
 public:
  explicit Probe(const char* name);
  void Hit() {
    if (hit_count_.fetch_add(1, std::memory_order_relaxed) == 0 && on_first_hit_) on_first_hit_();
  }
  // For fault injection. Not thread-safe.
  void set_on_first_hit(void (*callback)()) { on_first_hit_ = callback; }
  uint64_t hit_count() const { return hit_count_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> hit_count_ = 0;
  void (*on_first_hit_)() = nullptr;
};

class SafetyRule {
 public:
  explicit SafetyRule(const char* name);
  bool is_enabled() const { return is_enabled_; }
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

 private:
  bool is_enabled_ = true;
};

// Both return everything that is linked into the program, by name.
const std::map<std::string_view, Probe*>& GetProbes();
const std::map<std::string_view, SafetyRule*>& GetSafetyRules();

template <size_t Size>
struct StringLiteral {
  constexpr StringLiteral(const char (&literal)[Size]) { std::copy_n(literal, Size, text); }
  char text[Size];
};

template <StringLiteral Name>
inline Probe probe_instance{Name.text};
template <StringLiteral Name>
inline SafetyRule safety_rule_instance{Name.text};

}  // namespace kintsugi
