#include "types/hash.h"

#include <xxhash.h>

#include <charconv>

#include "types/array.h"
#include "types/values/interval.h"
#include "types/values/json.h"
#include "types/values/numeric_text.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

template <typename T>
uint64_t HashNumber(T number, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(&number, sizeof(number), seed);
}

uint64_t HashNumeric(std::string_view stored) {
  stored = TrimNumericScale(stored);
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(stored.begin(), stored.end(), integer);
  return error == std::errc() && end == stored.end() ? HashNumber(integer) : HashBytes(stored);
}

uint64_t HashJson(const Json& json) {
  uint64_t hash = json.kind == JsonKind::kNumber ? HashNumeric(json.text) : HashBytes(json.text);
  for (const Json& child : json.children) {
    hash = HashNumber(HashJson(child), HashBytes(child.key, hash));
  }
  return hash;
}

uint64_t HashJsonText(std::string_view text) {
  if (text.size() <= kMaxUnlimitedJsonBytes) return HashJson(ParseJson(text));
  JsonLevelReader reader(text);
  uint64_t hash = HashJson(reader.value());
  for (Json child; reader.ReadChild(&child);) {
    hash = HashNumber(HashJsonText(child.source), HashBytes(child.key, hash));
  }
  return hash;
}

Oid GetHashFamily(Oid type) {
  switch (type) {
    case oid::kInt2:
    case oid::kInt4:
    case oid::kInt8:
      return oid::kNumeric;
    case oid::kCidr:
      return oid::kInet;
    case oid::kFloat4:
      return oid::kFloat8;
    case oid::kVarchar:
    case oid::kName:
      return oid::kText;
    default:
      return type;
  }
}

}  // namespace

uint64_t HashValue(Oid type, ValueView value) {
  if (value.is_null()) return 0;
  if (value.storage_class() == StorageClass::kInteger) return HashNumber(value.integer());
  if (value.storage_class() == StorageClass::kReal) {
    return HashNumber(value.real() == 0 ? 0.0 : value.real());
  }
  if (type == oid::kNumeric) return HashNumeric(value.bytes());
  if (type == oid::kCitext) return HashBytes(ConvertToLower(value.bytes()));
  if (type == oid::kBpchar) return HashBytes(TrimPadding(value.bytes()));
  if (type == oid::kInterval) return HashNumber(Interval::Decode(value.bytes()).GetSpan());
  if (type == oid::kJsonb) {
    const Result<uint64_t> hash = CatchFailure([&] { return HashJsonText(value.bytes()); });
    if (hash.ok()) return *hash;
  } else if (GetElementType(type) != oid::kInvalid) {
    const ArrayView array = DecodeArray(value);
    uint64_t hash = 0;
    for (ValueView element : array.elements) {
      hash = HashNumber(HashValue(array.element_type, element), hash);
    }
    return hash;
  }
  return HashBytes(value.bytes());
}

bool AreHashCompatible(Oid left, Oid right) { return GetHashFamily(left) == GetHashFamily(right); }

}  // namespace kintsugi::types
