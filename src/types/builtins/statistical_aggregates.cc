// Averages, variances and standard deviations. Each can be split: the partial step returns the
// accumulator's state as an array, and the combining step merges those.

#include <cmath>

#include "types/builtins/builtins.h"
#include "types/values/numeric_text.h"
#include "types/values/numeric_total.h"

namespace kintsugi::types {
namespace {

using namespace oid;

struct Statistic {
  std::string_view name;
  bool is_spread;
  bool is_sample;
  bool is_square_root;
};

constexpr Statistic kStatistics[] = {
    {"avg", false, false, false},     {"variance", true, true, false},
    {"var_samp", true, true, false},  {"var_pop", true, false, false},
    {"stddev", true, true, true},     {"stddev_samp", true, true, true},
    {"stddev_pop", true, false, true}};

enum class Step : uint8_t { kWhole, kPartial, kCombine };

// Unlike a product, the result is not rounded to the largest scale that can be stored.
Numeric ComputeExactSquare(const Numeric& value) {
  if (!value.is_finite()) return value * value;
  return {value.coefficient() * value.coefficient(), 2 * value.scale()};
}

// A sum may have more digits than a stored number. It is then "x<scale> <hexadecimal coefficient>".
Value EncodeSum(const Numeric& sum) {
  if (sum.scale() <= kMaxNumericScale &&
      mpz_sizeinbase(sum.coefficient().get_mpz_t(), 10) <= kMaxNumericScale) {
    return EncodeResult(sum);
  }
  return Value::Text(fmt::format("x{} {}", sum.scale(), sum.coefficient().get_str(16)));
}

Numeric DecodeSum(ValueView value) {
  if (!value.bytes().starts_with('x')) return Numeric::Decode(value.bytes());
  const std::string text(value.bytes().substr(1));
  return {mpz_class(text.substr(text.find(' ') + 1), 16), std::stoi(text)};
}

Numeric DecodeNumber(ValueView value) {
  return value.storage_class() == StorageClass::kInteger ? Numeric(value.integer())
                                                         : Numeric::Decode(value.bytes());
}

// The state is the count, the sum and the sum of squares.
class ExactMoments : public Accumulator {
 public:
  ExactMoments(Statistic statistic, Step step) : statistic_(statistic), step_(step) {}

  void Add(const Call& call) override {
    if (step_ == Step::kCombine) return Merge(DecodeArray(call[0]).elements);
    const bool is_integer = call[0].storage_class() == StorageClass::kInteger;
    ++count_;
    if (is_integer && !statistic_.is_spread) {
      integer_sum_ += call[0].integer();
      return;
    }
    const Numeric value = DecodeNumber(call[0]);
    total_.Add(value);
    if (statistic_.is_spread) sum_of_squares_ += ComputeExactSquare(value);
  }

  bool Remove(ValueView argument) override {
    if (step_ == Step::kCombine) return false;
    --count_;
    if (argument.storage_class() == StorageClass::kInteger && !statistic_.is_spread) {
      integer_sum_ -= argument.integer();
      return true;
    }
    const Numeric value = DecodeNumber(argument);
    if (statistic_.is_spread) sum_of_squares_ += -ComputeExactSquare(value);
    return total_.Remove(value);
  }

  Value Finish() const override {
    const Numeric count(count_);
    const Numeric sum = total_.sum() + Numeric::FromInt128(integer_sum_);
    if (step_ == Step::kPartial) {
      const Value state[] = {EncodeResult(count), EncodeSum(sum), EncodeSum(sum_of_squares_)};
      return MakeArray(kNumeric, state);
    }
    if (!statistic_.is_spread) return EncodeResult(sum / count);
    if (statistic_.is_sample && count_ <= 1) return {};
    if (!sum.is_finite()) return EncodeResult(Numeric::Nan());
    const Numeric numerator =
        Numeric(sum_of_squares_.coefficient() * count_, sum_of_squares_.scale()) -
        ComputeExactSquare(sum);
    if (numerator.sign() <= 0) return EncodeResult(Numeric());
    const Numeric variance = numerator / (count * Numeric(count_ - (statistic_.is_sample ? 1 : 0)));
    return EncodeResult(statistic_.is_square_root ? ComputeSquareRoot(variance, variance.scale())
                                                  : variance);
  }

 private:
  void Merge(const std::vector<ValueView>& state) {
    if (state.size() != 3) return;
    count_ += Numeric::Decode(state[0].bytes()).coefficient().get_si();
    total_.Add(DecodeSum(state[1]));
    sum_of_squares_ += DecodeSum(state[2]);
  }

  const Statistic statistic_;
  const Step step_;
  int64_t count_ = 0;
  Int128 integer_sum_ = 0;  // A fast path; it adds to total_.
  NumericTotal total_;
  Numeric sum_of_squares_;
};

// The Youngs-Cramer algorithm, as in PostgreSQL. The state is the count, the sum and the sum of
// squared deviations from the mean.
class FloatMoments : public Accumulator {
 public:
  FloatMoments(Statistic statistic, Step step) : statistic_(statistic), step_(step) {}

  void Add(const Call& call) override {
    if (step_ == Step::kCombine) return Merge(DecodeArray(call[0]).elements);
    const double value = DecodeFloat(call[0]);
    const bool has_infinity = std::isinf(sum_) || std::isinf(value);
    count_ += 1;
    sum_ += value;
    if (count_ > 1) {
      const double deviation = value * count_ - sum_;
      deviations_ += deviation * deviation / (count_ * (count_ - 1));
    }
    if (!has_infinity && (std::isinf(sum_) || std::isinf(deviations_))) FailFloatOverflow();
    if (!std::isfinite(sum_)) deviations_ = std::nan("");
  }

  Value Finish() const override {
    if (step_ == Step::kPartial) {
      const ValueView state[] = {EncodeFloat(count_), EncodeFloat(sum_), EncodeFloat(deviations_)};
      return MakeArray(kFloat8, state);
    }
    if (!statistic_.is_spread) return EncodeResult(sum_ / count_);
    if (statistic_.is_sample && count_ <= 1) return {};
    const double variance = deviations_ / (count_ - (statistic_.is_sample ? 1 : 0));
    return EncodeResult(statistic_.is_square_root ? std::sqrt(variance) : variance);
  }

 private:
  void Merge(const std::vector<ValueView>& state) {
    if (state.size() != 3) return;
    const double count = DecodeFloat(state[0]);
    const double sum = DecodeFloat(state[1]);
    const bool has_infinity = std::isinf(sum_) || std::isinf(sum);
    deviations_ += DecodeFloat(state[2]);
    if (count_ > 0) {
      const double difference = sum_ / count_ - sum / count;
      deviations_ += count_ * count * difference * difference / (count_ + count);
    }
    count_ += count;
    sum_ = CheckFloat(sum_ + sum, has_infinity, true);
    CheckFloat(deviations_, has_infinity, true);
  }

  const Statistic statistic_;
  const Step step_;
  double count_ = 0;
  double sum_ = 0;
  double deviations_ = 0;
};

template <typename Moments>
void AddStatistic(Registry& registry, const Statistic& statistic,
                  std::initializer_list<Oid> input_types, Oid result_type) {
  const Oid state_type = GetArrayType(result_type);
  const auto add = [&](std::string_view name, Oid input, Oid result, Step step) -> Entry& {
    Entry& entry = registry.AddAggregate(name, {input}, result,
                                         MakeAccumulatorFactory<Moments>(statistic, step));
    return result_type == kFloat8 ? entry.SetOrderSensitive() : entry;
  };
  const Entry& combine =
      add(fmt::format("${}_combine", statistic.name), state_type, result_type, Step::kCombine);
  for (Oid type : input_types) {
    const Entry& partial =
        add(fmt::format("${}_partial", statistic.name), type, state_type, Step::kPartial);
    add(statistic.name, type, result_type, Step::kWhole).SetSplit(partial, combine);
  }
}

}  // namespace

void RegisterStatisticalAggregates(Registry& registry) {
  for (const Statistic& statistic : kStatistics) {
    AddStatistic<ExactMoments>(registry, statistic, {kInt2, kInt4, kInt8, kNumeric}, kNumeric);
    AddStatistic<FloatMoments>(registry, statistic, {kFloat4, kFloat8}, kFloat8);
  }
}

}  // namespace kintsugi::types
