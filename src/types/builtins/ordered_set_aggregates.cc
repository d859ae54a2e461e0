// mode, percentile_cont and percentile_disc. The last argument is the value of WITHIN GROUP, and
// the rows arrive in its order.

#include <cmath>

#include "types/builtins/builtins.h"

namespace kintsugi::types {
namespace {

using namespace oid;

class Mode : public Accumulator {
 public:
  void Add(const Call& call) override {
    if (run_length_ == 0 || CompareValues(call.types[0], current_, call[0]) != 0) {
      current_ = Value(call[0]);
      run_length_ = 0;
    }
    if (++run_length_ > longest_run_length_) {
      longest_run_length_ = run_length_;
      mode_ = current_;
    }
  }
  Value Finish() const override { return mode_; }

 private:
  Value current_;
  Value mode_;
  int64_t run_length_ = 0;
  int64_t longest_run_length_ = 0;
};

class Percentile : public Accumulator {
 public:
  // Interpolates between values of `continuous_type`, unless that is kInvalid.
  explicit Percentile(Oid continuous_type) : continuous_type_(continuous_type) {}

  void Add(const Call& call) override {
    fraction_ = DecodeFloat(call[0]);
    if (!(fraction_ >= 0 && fraction_ <= 1)) {
      Fail(sqlstate::kNumericValueOutOfRange, "percentile value {:g} is not between 0 and 1",
           fraction_);
    }
    values_.emplace_back(call[1]);
  }

  Value Finish() const override {
    const auto count = static_cast<double>(values_.size());
    if (continuous_type_ == kInvalid) {
      return values_[static_cast<size_t>(std::max(std::ceil(fraction_ * count), 1.0)) - 1];
    }
    const double position = fraction_ * (count - 1);
    const auto index = static_cast<size_t>(position);
    const double weight = position - std::floor(position);
    if (weight == 0) return values_[index];
    return continuous_type_ == kFloat8 ? Interpolate<double>(index, weight)
                                       : Interpolate<Interval>(index, weight);
  }

 private:
  template <typename T>
  Value Interpolate(size_t index, double weight) const {
    const T first = DecodeArgument<T>(values_[index]);
    return EncodeResult(first + (DecodeArgument<T>(values_[index + 1]) - first) * weight);
  }

  const Oid continuous_type_;
  double fraction_ = 0;
  std::vector<Value> values_;
};

}  // namespace

void RegisterOrderedSetAggregates(Registry& registry) {
  const Oid fractions = GetArrayType(kFloat8);
  registry.AddAggregate("mode within group", {kAnyElement}, kAnyElement,
                        MakeAccumulatorFactory<Mode>());
  for (Oid type : {kAnyElement, kFloat8, kInterval}) {
    const bool is_discrete = type == kAnyElement;
    const std::string name =
        fmt::format("percentile_{} within group", is_discrete ? "disc" : "cont");
    registry.AddAggregate(name, {kFloat8, type}, type,
                          MakeAccumulatorFactory<Percentile>(is_discrete ? kInvalid : type));
    registry.Declare(name, {fractions, type}, type, FunctionKind::kAggregate);
  }
}

}  // namespace kintsugi::types
