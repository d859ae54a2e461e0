#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <functional>
#include <limits>
#include <utility>

namespace kintsugi {

// An integer that cannot be assigned to, passed as or compared with one that has another `Tag`.
// It converts from and to plain integers, which messages and files store. Arithmetic gives a plain
// integer.
template <typename Tag, std::unsigned_integral Integer>
class TaggedInteger {
 public:
  constexpr TaggedInteger() = default;
  constexpr TaggedInteger(Integer value) : value_(value) {}  // NOLINT(google-explicit-constructor)
  template <typename OtherTag, typename OtherInteger>
  TaggedInteger(TaggedInteger<OtherTag, OtherInteger>) = delete;

  constexpr operator Integer() const { return value_; }  // NOLINT(google-explicit-constructor)

  constexpr TaggedInteger& operator++() { return *this = value_ + 1; }
  constexpr TaggedInteger& operator--() { return *this = value_ - 1; }
  constexpr TaggedInteger operator++(int) { return value_++; }
  constexpr TaggedInteger& operator+=(Integer count) { return *this = value_ + count; }

  template <typename State>
  friend State AbslHashValue(State state, TaggedInteger integer) {
    return State::combine(std::move(state), integer.value_);
  }

 private:
  Integer value_ = 0;
};

template <typename Tag, typename Integer, typename OtherTag, typename OtherInteger>
requires(!std::same_as<Tag, OtherTag>) bool operator==(
    TaggedInteger<Tag, Integer>, TaggedInteger<OtherTag, OtherInteger>) = delete;

template <typename Tag, typename Integer, typename OtherTag, typename OtherInteger>
requires(!std::same_as<Tag, OtherTag>) std::strong_ordering operator<=>(
    TaggedInteger<Tag, Integer>, TaggedInteger<OtherTag, OtherInteger>) = delete;

}  // namespace kintsugi

// Without it, max() would silently be zero.
template <typename Tag, typename Integer>
class std::numeric_limits<kintsugi::TaggedInteger<Tag, Integer>> : public numeric_limits<Integer> {
};

template <typename Tag, typename Integer>
struct std::hash<kintsugi::TaggedInteger<Tag, Integer>> : hash<Integer> {};

template <typename Tag, typename Integer>
struct fmt::formatter<kintsugi::TaggedInteger<Tag, Integer>> : formatter<Integer> {};
