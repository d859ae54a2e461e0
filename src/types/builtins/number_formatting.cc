// to_char for numbers, with the patterns 9, 0, the decimal point, the group separator and FM.

#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;

struct NumberTemplate {
  std::string items;  // '9', '0', '.', ',' and literal characters.
  bool is_compact = false;
  int integer_digits = 0;
  int fraction_digits = 0;
  bool has_point = false;
  // Indexes among the digit positions; zeros are printed from the first and up to the last.
  int first_zero = INT32_MAX;
  int last_zero = -1;
  bool follows_version_0_3 = false;
};

NumberTemplate ParseNumberTemplate(std::string_view text, const EvaluationContext& context) {
  NumberTemplate format{.follows_version_0_3 = context.replays_version_0_3};
  for (; !text.empty(); text.remove_prefix(1)) {
    char item = text[0];
    if (text.starts_with("FM") || text.starts_with("fm")) {
      format.is_compact = true;
      text.remove_prefix(1);
      continue;
    }
    if (item == 'D' || item == 'd') item = '.';
    if (item == 'G' || item == 'g') item = ',';
    if (IsAsciiLetter(item) || item == '"' || item == '\\') {
      FailUnsupported(fmt::format("number template pattern \"{}\"", text));
    }
    if (item == ',' && format.has_point && !format.follows_version_0_3)
      FailUnsupported("a group separator after the decimal point");
    if (item == '.' && std::exchange(format.has_point, true)) {
      ThrowFailure(sqlstate::kSyntaxError, "multiple decimal points");
    }
    if (item == '0') {
      format.last_zero = format.integer_digits + format.fraction_digits;
      if (!format.has_point) format.first_zero = std::min(format.first_zero, format.last_zero);
    }
    if (item == '9' || item == '0')
      ++(format.has_point ? format.fraction_digits : format.integer_digits);
    format.items.push_back(item);
  }
  if ((format.integer_digits == 0 && !format.items.empty()) ||
      (format.has_point && format.fraction_digits == 0)) {
    FailUnsupported("a number template without digits on one side of the point");
  }
  return format;
}

// `number` has exactly the template's count of fraction digits.
std::string FillTemplate(const NumberTemplate& format, std::string_view number) {
  const bool is_negative = number.starts_with('-');
  std::string digits(number.substr(is_negative ? 1 : 0));
  std::erase(digits, '.');
  const int position_count = format.integer_digits + format.fraction_digits;
  // The zero before the point is omitted if a fraction follows.
  const bool omits_zero = digits[0] == '0' && format.has_point;
  if (std::ssize(digits) > position_count) digits.assign(position_count, '#');
  const int first_digit = position_count - static_cast<int>(digits.size());
  digits.insert(0, first_digit, '0');
  int last_position = position_count - 1;
  while (format.is_compact && digits[last_position] == '0' &&
         last_position > std::max(format.last_zero, format.integer_digits - 1)) {
    --last_position;
  }
  const bool has_fraction = last_position >= format.integer_digits || !format.is_compact;
  const int first_position =
      std::min(format.first_zero, first_digit + (omits_zero && has_fraction ? 1 : 0));

  std::string output;
  const std::string_view blank = format.is_compact ? "" : " ";
  int position = 0;
  bool has_started = false;
  // The zero of "0." under FM does not count.
  bool has_digit = false;
  for (char item : format.items) {
    const bool is_digit = item == '9' || item == '0';
    if (!has_started && (item == '.' || (is_digit && position >= first_position))) {
      output += is_negative ? "-" : blank;
      has_started = true;
    }
    const bool prints_separator = format.follows_version_0_3 ? has_started : has_digit;
    if ((is_digit && !has_started) || (item == ',' && !prints_separator)) {
      output += blank;
    } else if (!is_digit || position <= last_position) {
      output += is_digit ? digits[position] : item;
      has_digit |= is_digit &&
                   !(omits_zero && position < std::min(format.first_zero, format.integer_digits));
    }
    if (is_digit) ++position;
  }
  return output;
}

std::string FormatNumber(Oid type, ValueView value, const NumberTemplate& format) {
  if (format.items.empty()) return "";
  if (type == kFloat4 || type == kFloat8) {
    const double real = DecodeFloat(value);
    const size_t digit_count =
        fmt::formatted_size("{:.0f}", std::fabs(real)) + format.fraction_digits;
    if (!std::isfinite(real) || digit_count > (type == kFloat4 ? 6 : 15)) {
      FailUnsupported("to_char beyond the precision of a floating-point number");
    }
    return FillTemplate(format, fmt::format("{:.{}f}", real, format.fraction_digits));
  }
  const Numeric number =
      type == kNumeric ? Numeric::Decode(value.bytes()) : Numeric(value.integer());
  if (!number.is_finite()) FailUnsupported("to_char of NaN or infinity");
  return FillTemplate(format, number.Round(format.fraction_digits).Encode());
}

// Uses the largest unit that leaves a number of at least 10.
std::string FormatSize(const Numeric& size_bytes) {
  constexpr std::string_view kUnits[] = {"kB", "MB", "GB", "TB", "PB"};
  if (Compare(size_bytes.Abs(), Numeric(10 * 1024)) < 0) return size_bytes.Encode() + " bytes";
  Numeric half_units = Divide(size_bytes, Numeric(512), 0, Rounding::kTowardZero);
  size_t unit = 0;
  for (; unit + 1 < std::size(kUnits) && Compare(half_units.Abs(), Numeric(20 * 1024 - 1)) >= 0;
       ++unit) {
    half_units = Divide(half_units, Numeric(1024), 0, Rounding::kTowardZero);
  }
  return fmt::format("{} {}",
                     Divide(half_units, Numeric(2), 0, Rounding::kHalfAwayFromZero).Encode(),
                     kUnits[unit]);
}

}  // namespace

void RegisterNumberFormatting(Registry& registry) {
  registry.Add("pg_size_pretty", {kNumeric}, kText, FormatSize);
  registry.Add("pg_size_pretty", {kInt8}, kText,
               [](int64_t size_bytes) { return FormatSize(Numeric(size_bytes)); });
  for (Oid type : {kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
    const auto format = [type](const Call& call) {
      return Value::Text(
          FormatNumber(type, call[0], ParseNumberTemplate(call[1].bytes(), *call.context)));
    };
    registry.Add("to_char", {type, kText}, kText, format).SetStable();
  }
}

}  // namespace kintsugi::types
