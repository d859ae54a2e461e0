#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace kintsugi::types {

// SQLite's storage classes, in its sort order. types/type.h maps PostgreSQL's types to them.
enum class StorageClass : uint8_t { kNull, kInteger, kReal, kText, kBlob };

// A value that does not own its bytes. The default is NULL. Pass it by value: it is two whole
// words, which travel in registers. See journal/request-profile.md.
class ValueView {
 public:
  constexpr ValueView() = default;
  static constexpr ValueView Null() { return {}; }
  static constexpr ValueView Integer(int64_t value) { return {StorageClass::kInteger, value}; }
  // Requires that `value` is not NaN, which SQLite cannot store.
  static constexpr ValueView Real(double value) {
    return {StorageClass::kReal, std::bit_cast<int64_t>(value)};
  }
  static constexpr ValueView Text(std::string_view bytes) { return {StorageClass::kText, bytes}; }
  static constexpr ValueView Blob(std::string_view bytes) { return {StorageClass::kBlob, bytes}; }

  constexpr StorageClass storage_class() const { return static_cast<StorageClass>(header_); }
  constexpr bool is_null() const { return storage_class() == StorageClass::kNull; }
  // The accessor of another storage class returns an unspecified number or no bytes.
  constexpr int64_t integer() const { return HasBytes(storage_class()) ? 0 : number_; }
  constexpr double real() const { return std::bit_cast<double>(integer()); }
  // Text may contain zero bytes and is not terminated. The pointer is never null.
  constexpr std::string_view bytes() const {
    return {HasBytes(storage_class()) ? data_ : "", header_ >> kSizeShift};
  }

  // Identical representation, which is stricter than SQL equality (see CompareValues).
  friend constexpr bool operator==(ValueView left, ValueView right) {
    return left.header_ == right.header_ && left.integer() == right.integer() &&
           left.bytes() == right.bytes();
  }

 private:
  friend class Value;
  static constexpr int kSizeShift = 8;

  static constexpr bool HasBytes(StorageClass storage_class) {
    return storage_class >= StorageClass::kText;
  }
  constexpr ValueView(StorageClass storage_class, int64_t number)
      : number_(number), header_(static_cast<uint64_t>(storage_class)) {}
  constexpr ValueView(StorageClass storage_class, std::string_view bytes)
      : data_(bytes.data() == nullptr ? "" : bytes.data()),
        header_(bytes.size() << kSizeShift | static_cast<uint64_t>(storage_class)) {}

  union {
    int64_t number_ = 0;
    const char* data_;
  };
  uint64_t header_ = 0;  // The storage class in the low byte, and above it the size of the bytes.
};

// A value that owns its bytes. The default is NULL.
class Value {
 public:
  Value() = default;
  explicit Value(ValueView view)
      : bytes_(view.bytes()), number_(view.integer()), storage_class_(view.storage_class()) {}
  static Value Null() { return {}; }
  static Value Integer(int64_t value) { return {StorageClass::kInteger, value}; }
  static Value Real(double value) { return {StorageClass::kReal, std::bit_cast<int64_t>(value)}; }
  static Value Boolean(bool value) { return Integer(value ? 1 : 0); }
  static Value Text(std::string bytes) { return {StorageClass::kText, std::move(bytes)}; }
  static Value Blob(std::string bytes) { return {StorageClass::kBlob, std::move(bytes)}; }

  StorageClass storage_class() const { return storage_class_; }
  bool is_null() const { return storage_class_ == StorageClass::kNull; }
  int64_t integer() const { return number_; }
  double real() const { return std::bit_cast<double>(number_); }
  std::string_view bytes() const { return bytes_; }

  // Valid until this value is changed, moved or destroyed.
  ValueView view() const {
    return ValueView::HasBytes(storage_class_) ? ValueView(storage_class_, bytes())
                                               : ValueView(storage_class_, number_);
  }
  operator ValueView() const { return view(); }

  friend bool operator==(const Value& left, const Value& right) = default;

 private:
  Value(StorageClass storage_class, int64_t number)
      : number_(number), storage_class_(storage_class) {}
  Value(StorageClass storage_class, std::string bytes)
      : bytes_(std::move(bytes)), storage_class_(storage_class) {}

  std::string bytes_;
  int64_t number_ = 0;
  StorageClass storage_class_ = StorageClass::kNull;
};

// Returns a constant SQLite expression that evaluates to exactly `value`. Except for real numbers
// it is also valid as the DEFAULT of ALTER TABLE ADD COLUMN; see RenderColumnDefault.
std::string RenderLiteral(ValueView value);

// Like RenderLiteral, but without function calls, as SQLite's ADD COLUMN ... DEFAULT requires.
std::string RenderColumnDefault(ValueView value);

}  // namespace kintsugi::types
