#pragma once

#include <map>
#include <string_view>
#include <type_traits>

namespace kintsugi {

// The switch of a ShrinkableLimit. It is process-wide, and no setting changes it.
class LimitSwitch {
 public:
  explicit LimitSwitch(const char* name);
  bool is_shrunk() const { return is_shrunk_; }
  // Requires that no node is running in this process.
  void set_shrunk(bool is_shrunk) const { is_shrunk_ = is_shrunk; }

 private:
  mutable bool is_shrunk_ = false;
};

// An internal size, count or interval that the simulator shrinks in some runs, so that a small
// workload reaches the code behind it. Every statement must give the same result with either value.
// Define it at namespace scope, and use it like a constant, but not in another static initializer:
//   const ShrinkableLimit<uint64_t> kPartSizeBytes("snapshot.part_size_bytes", 256 << 10, 512);
template <typename T>
class ShrinkableLimit : public LimitSwitch {
  static_assert(std::is_integral_v<T>);

 public:
  ShrinkableLimit(const char* name, T value, T shrunk_value)
      : LimitSwitch(name), value_(value), shrunk_value_(shrunk_value) {}

  T value() const { return is_shrunk() ? shrunk_value_ : value_; }
  operator T() const { return value(); }

 private:
  T value_;
  T shrunk_value_;
};

// Returns every limit that is linked into the program, by name.
const std::map<std::string_view, const LimitSwitch*>& GetShrinkableLimits();

}  // namespace kintsugi
