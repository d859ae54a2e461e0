#include "types/enum_labels.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <vector>

namespace kintsugi::types {
namespace {

// Returns the entry of get_entry(0) ... get_entry(count - 1) whose ascending `field` is `text`.
template <typename Getter>
std::optional<EnumLabels::Entry> SearchEntries(uint32_t count, Getter get_entry,
                                               std::string_view EnumLabels::Entry::*field,
                                               std::string_view text) {
  for (uint32_t low = 0, high = count; low < high;) {
    const uint32_t middle = std::midpoint(low, high);
    const EnumLabels::Entry entry = get_entry(middle);
    const int order = (entry.*field).compare(text);
    if (order == 0) return entry;
    if (order < 0) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string MakeEnumSortKey(std::string_view lower, std::string_view upper) {
  std::string key;
  bool has_prefix_of_upper = !upper.empty();
  for (size_t i = 0;; ++i) {
    const int low = i < lower.size() ? static_cast<uint8_t>(lower[i]) : '0';
    const int high =
        has_prefix_of_upper && i < upper.size() ? static_cast<uint8_t>(upper[i]) : 'z' + 1;
    // Most values are appended, so the smallest step keeps the keys short.
    if (high - low > 1) return key + static_cast<char>(upper.empty() ? low + 1 : (low + high) / 2);
    key += static_cast<char>(low);
    has_prefix_of_upper &= high == low;
  }
}

std::string EnumLabels::Encode(std::span<const Entry> entries) {
  const size_t header_bytes = (3 * entries.size() + 2) * sizeof(uint32_t);
  std::vector<uint32_t> numbers = {static_cast<uint32_t>(entries.size())};
  std::string texts;
  for (const Entry& entry : entries) {
    for (const std::string_view text : {entry.sort_key, entry.label}) {
      numbers.push_back(header_bytes + texts.size());
      texts += text;
    }
  }
  numbers.push_back(header_bytes + texts.size());
  std::vector<uint32_t> indexes(entries.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](uint32_t index) { return entries[index].label; });
  numbers.insert(numbers.end(), indexes.begin(), indexes.end());
  return std::string(reinterpret_cast<const char*>(numbers.data()), header_bytes) + texts;
}

uint32_t EnumLabels::ReadNumber(uint32_t index) const {
  uint32_t number = 0;
  if (index < encoding_.size() / sizeof(number)) {
    std::memcpy(&number, encoding_.data() + index * sizeof(number), sizeof(number));
  }
  return number;
}

std::string_view EnumLabels::ReadText(uint32_t index) const {
  const size_t offset = std::min<size_t>(ReadNumber(1 + index), encoding_.size());
  return encoding_.substr(offset, ReadNumber(2 + index) - offset);
}

std::optional<std::string_view> EnumLabels::FindLabel(std::string_view sort_key) const {
  const auto get_entry = [this](uint32_t index) { return GetEntry(index); };
  const std::optional<Entry> entry = SearchEntries(size(), get_entry, &Entry::sort_key, sort_key);
  return entry ? std::optional(entry->label) : std::nullopt;
}

std::optional<std::string_view> EnumLabels::FindSortKey(std::string_view label) const {
  const auto get_entry = [this](uint32_t index) {
    return GetEntry(ReadNumber(2 * size() + 2 + index));
  };
  const std::optional<Entry> entry = SearchEntries(size(), get_entry, &Entry::label, label);
  return entry ? std::optional(entry->sort_key) : std::nullopt;
}

}  // namespace kintsugi::types
