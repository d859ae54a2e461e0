#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace kintsugi::types {

// SQLite's storage classes, in its sort order. types/type.h maps PostgreSQL's types to them.
enum class StorageClass : uint8_t { kNull, kInteger, kReal, kText, kBlob };

// A value that does not own its bytes. The default is NULL. Pass it by value.
class ValueView {
 public:
  constexpr ValueView() = default;
  static constexpr ValueView Null() { return {}; }
  static constexpr ValueView Integer(int64_t value) {
    return {StorageClass::kInteger, value, {}, 0};
  }
  // Requires that `value` is not NaN, which SQLite cannot store.
  static constexpr ValueView Real(double value) {
    return {StorageClass::kReal, std::bit_cast<int64_t>(value), {}, 0};
  }
  static constexpr ValueView Text(std::string_view bytes) {
    return {StorageClass::kText, 0, bytes.data(), bytes.size()};
  }
  static constexpr ValueView Blob(std::string_view bytes) {
    return {StorageClass::kBlob, 0, bytes.data(), bytes.size()};
  }

  constexpr StorageClass storage_class() const { return storage_class_; }
  constexpr bool is_null() const { return storage_class_ == StorageClass::kNull; }
  // The accessor of another storage class returns an unspecified number or no bytes.
  constexpr int64_t integer() const { return number_; }
  constexpr double real() const { return std::bit_cast<double>(number_); }
  // Text may contain zero bytes and is not terminated. The pointer is never null.
  constexpr std::string_view bytes() const { return {data_, size_}; }

  // Identical representation, which is stricter than SQL equality (see CompareValues).
  friend constexpr bool operator==(ValueView left, ValueView right) {
    return left.storage_class_ == right.storage_class_ && left.number_ == right.number_ &&
           left.bytes() == right.bytes();
  }

 private:
  friend class Value;
  constexpr ValueView(StorageClass storage_class, int64_t number, const char* data, size_t size)
      : number_(number),
        data_(data == nullptr ? "" : data),
        size_(static_cast<uint32_t>(size)),
        storage_class_(storage_class) {}

  int64_t number_ = 0;
  const char* data_ = "";
  uint32_t size_ = 0;
  StorageClass storage_class_ = StorageClass::kNull;
};

// A value that owns its bytes. The default is NULL.
class Value {
 public:
  Value() = default;
  explicit Value(ValueView view)
      : bytes_(view.bytes()), number_(view.number_), storage_class_(view.storage_class_) {}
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
  ValueView view() const { return {storage_class_, number_, bytes_.data(), bytes_.size()}; }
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
