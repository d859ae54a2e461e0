#include "types/values/numeric_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

// Sign words of the binary format.
constexpr uint16_t kPositive = 0;
constexpr uint16_t kNegative = 0x4000;
constexpr uint16_t kNan = 0xC000;
constexpr uint16_t kPositiveInfinity = 0xD000;
constexpr uint16_t kNegativeInfinity = 0xF000;

[[noreturn]] void FailFieldOverflow(NumericTypmod typmod, std::string_view requirement) {
  ThrowFailure(sqlstate::kNumericValueOutOfRange, "numeric field overflow",
               fmt::format("A field with precision {}, scale {} {}.", typmod.precision,
                           typmod.scale, requirement));
}

// Rounds `*digits`, which has no leading zeros, half away from zero to a multiple of 10^count, and
// removes those `count` digits.
void DropDigits(int64_t count, std::string* digits) {
  const int64_t kept = static_cast<int64_t>(digits->size()) - count;
  const bool rounds_up = kept >= 0 && (*digits)[kept] >= '5';
  digits->resize(std::max<int64_t>(kept, 0));
  if (!rounds_up) return;
  for (auto digit = digits->rbegin(); digit != digits->rend(); ++digit) {
    if (*digit != '9') {
      ++*digit;
      return;
    }
    *digit = '0';
  }
  digits->insert(0, 1, '1');
}

// Turns `*digits`, whose value is scaled by 10^-scale, into the stored form.
void FinishNumeric(bool is_negative, int64_t scale, int32_t typmod, std::string* digits) {
  digits->erase(0, digits->find_first_not_of('0'));
  int64_t display_scale = std::max<int64_t>(scale, 0);
  if (typmod >= 4) {
    const NumericTypmod limits = DecodeNumericTypmod(typmod);
    if (scale > limits.scale) {
      DropDigits(scale - limits.scale, digits);
      scale = limits.scale;
    }
    const int max_digits = limits.precision - limits.scale;
    if (!digits->empty() && static_cast<int64_t>(digits->size()) - scale > max_digits) {
      FailFieldOverflow(limits, "must round to an absolute value less than " +
                                    (max_digits == 0 ? "1" : fmt::format("10^{}", max_digits)));
    }
    display_scale = std::max(limits.scale, 0);
  }
  if (display_scale > kMaxNumericScale) FailNumericOverflow();
  if (digits->empty()) {
    is_negative = false;
  } else {
    if (static_cast<int64_t>(digits->size()) - scale > kMaxNumericIntegerDigits) {
      FailNumericOverflow();
    }
    digits->append(display_scale - scale, '0');
  }
  const auto fraction_size = static_cast<size_t>(display_scale);
  if (digits->size() <= fraction_size) digits->insert(0, fraction_size + 1 - digits->size(), '0');
  if (fraction_size > 0) digits->insert(digits->size() - fraction_size, 1, '.');
  if (is_negative) digits->insert(0, 1, '-');
}

void ParseSpecialValue(std::string_view input, int32_t typmod, std::string* output) {
  const std::string word = absl::AsciiStrToLower(std::string(TrimSpace(input)));
  if (word == "nan") {
    *output = "NaN";
    return;
  }
  const std::string_view name =
      std::string_view(word).substr(word.starts_with('-') || word.starts_with('+') ? 1 : 0);
  if (name != "inf" && name != "infinity") FailInvalidInput("numeric", input);
  if (typmod >= 4) FailFieldOverflow(DecodeNumericTypmod(typmod), "cannot hold an infinite value");
  *output = word.starts_with('-') ? "-Infinity" : "Infinity";
}

std::string_view TakeDigits(std::string_view* text) {
  const auto* end = std::find_if_not(text->begin(), text->end(), IsDigit);
  const std::string_view digits(text->begin(), end);
  text->remove_prefix(digits.size());
  return digits;
}

bool TakeSign(std::string_view* text) {
  const bool is_negative = text->starts_with('-');
  if (is_negative || text->starts_with('+')) text->remove_prefix(1);
  return is_negative;
}

// Orders -Infinity, negative numbers, other finite numbers, Infinity and NaN.
int GetRank(std::string_view stored) {
  if (stored.empty() || IsDigit(stored[0])) return 2;
  if (stored[0] == '-') return stored.back() == 'y' ? 0 : 1;
  return stored[0] == 'I' ? 3 : 4;
}

size_t FindPoint(std::string_view stored) {
  return std::find(stored.begin(), stored.end(), '.') - stored.begin();
}

// Compares magnitudes whose integer parts have the same length.
int CompareAlignedDigits(std::string_view left, std::string_view right) {
  const auto [left_rest, right_rest] =
      std::mismatch(left.begin(), left.end(), right.begin(), right.end());
  if (left_rest != left.end() && right_rest != right.end())
    return *left_rest < *right_rest ? -1 : 1;
  const auto is_nonzero_digit = [](char character) { return character > '0'; };
  if (std::any_of(left_rest, left.end(), is_nonzero_digit)) return 1;
  return std::any_of(right_rest, right.end(), is_nonzero_digit) ? -1 : 0;
}

}  // namespace

void FailNumericOverflow() {
  ThrowFailure(sqlstate::kNumericValueOutOfRange, "value overflows numeric format");
}

void ParseNumeric(std::string_view input, int32_t typmod, std::string* output) {
  std::string_view text = TrimSpace(input);
  const bool is_negative = TakeSign(&text);
  output->assign(TakeDigits(&text));
  int64_t scale = 0;
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    const std::string_view fraction = TakeDigits(&text);
    output->append(fraction);
    scale = static_cast<int64_t>(fraction.size());
  }
  if (output->empty()) return ParseSpecialValue(input, typmod, output);
  if (text.starts_with('e') || text.starts_with('E')) {
    text = TrimSpace(text.substr(1));
    const bool is_exponent_negative = TakeSign(&text);
    const std::string_view digits = TakeDigits(&text);
    if (digits.empty()) FailInvalidInput("numeric", input);
    int64_t exponent = INT32_MAX;
    std::from_chars(digits.begin(), digits.end(), exponent);
    if (exponent >= INT32_MAX / 2) FailNumericOverflow();
    scale += is_exponent_negative ? exponent : -exponent;
  }
  if (!text.empty()) FailInvalidInput("numeric", input);
  FinishNumeric(is_negative, scale, typmod, output);
}

void TakeBinaryNumeric(std::string_view* input, int32_t typmod, std::string* output) {
  const auto fail = [](std::string_view field) {
    Fail(sqlstate::kInvalidBinaryRepresentation, "invalid {} in external \"numeric\" value", field);
  };
  const int group_count = TakeBigEndian<uint16_t>(input);
  const int weight = TakeBigEndian<int16_t>(input);
  const auto sign = TakeBigEndian<uint16_t>(input);
  const int display_scale = TakeBigEndian<uint16_t>(input);
  if (display_scale > kMaxNumericScale) fail("scale");
  output->clear();
  for (int i = 0; i < group_count; ++i) {
    const auto group = TakeBigEndian<uint16_t>(input);
    if (group > 9999) fail("digit");
    AppendZeroPadded(group, 4, output);
  }
  if (sign == kNan) return ParseSpecialValue("nan", typmod, output);
  if (sign == kPositiveInfinity) return ParseSpecialValue("inf", typmod, output);
  if (sign == kNegativeInfinity) return ParseSpecialValue("-inf", typmod, output);
  if (sign != kPositive && sign != kNegative) fail("sign");
  const int scale = 4 * (group_count - 1 - weight);
  output->resize(std::max(0, 4 * group_count + display_scale - scale), '0');
  FinishNumeric(sign == kNegative, display_scale, typmod, output);
}

void AppendBinaryNumeric(std::string_view stored, std::string* output) {
  constexpr uint16_t kSigns[] = {kNegativeInfinity, kNegative, kPositive, kPositiveInfinity, kNan};
  const uint16_t sign = kSigns[GetRank(stored)];
  std::vector<uint16_t> groups;
  int weight = 0;
  // PostgreSQL sends the low bits of an infinity's header as its scale.
  int scale = sign == kNan ? 0 : 32;
  if (sign == kPositive || sign == kNegative) {
    TakeSign(&stored);
    const int point = static_cast<int>(FindPoint(stored));
    scale = std::max(0, static_cast<int>(stored.size()) - point - 1);
    weight = (point + 3) / 4 - 1;
    for (int start = point - 4 * (weight + 1); start < point + scale; start += 4) {
      int group = 0;
      for (int i = start; i < start + 4; ++i) {
        const bool is_padding = i < 0 || i >= point + scale;
        group = group * 10 + (is_padding ? 0 : stored[i < point ? i : i + 1] - '0');
      }
      if (group == 0 && groups.empty()) {
        --weight;
      } else {
        groups.push_back(group);
      }
    }
    while (!groups.empty() && groups.back() == 0) groups.pop_back();
  }
  AppendBigEndian<uint16_t>(groups.size(), output);
  AppendBigEndian<int16_t>(groups.empty() ? 0 : weight, output);
  AppendBigEndian<uint16_t>(sign, output);
  AppendBigEndian<uint16_t>(scale, output);
  for (uint16_t group : groups) AppendBigEndian(group, output);
}

int CompareNumericText(std::string_view left, std::string_view right) {
  const int rank = GetRank(left);
  if (rank != GetRank(right)) return CompareThreeWay(rank, GetRank(right));
  int order = CompareThreeWay(FindPoint(left), FindPoint(right));
  if (order == 0) order = CompareAlignedDigits(left, right);
  return rank == 1 ? -order : order;
}

std::string_view TrimNumericScale(std::string_view stored) {
  if (stored.find('.') == std::string_view::npos) return stored;
  while (stored.back() == '0') stored.remove_suffix(1);
  if (stored.back() == '.') stored.remove_suffix(1);
  return stored;
}

}  // namespace kintsugi::types
