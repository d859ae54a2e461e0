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

  void SetSortedRowCount(uint64_t row_count) override {
    row_count_ = static_cast<double>(row_count);
  }

  void Add(const Call& call) override {
    if (row_index_ == 0) position_ = ComputePosition(DecodeFloat(call[0]));
    if (row_index_ == std::floor(position_)) lower_ = Value(call[1]);
    if (row_index_ == std::ceil(position_)) upper_ = Value(call[1]);
    ++row_index_;
  }

  Value Finish() const override {
    const double weight = position_ - std::floor(position_);
    if (weight == 0 || upper_.is_null()) return lower_;
    return continuous_type_ == kFloat8 ? Interpolate<double>(weight)
                                       : Interpolate<Interval>(weight);
  }

 private:
  double ComputePosition(double fraction) const {
    if (!(fraction >= 0 && fraction <= 1)) {
      Fail(sqlstate::kNumericValueOutOfRange, "percentile value {:g} is not between 0 and 1",
           fraction);
    }
    return continuous_type_ == kInvalid ? std::max(std::ceil(fraction * row_count_), 1.0) - 1
                                        : fraction * (row_count_ - 1);
  }

  template <typename T>
  Value Interpolate(double weight) const {
    const T first = DecodeArgument<T>(lower_);
    return EncodeResult(first + (DecodeArgument<T>(upper_) - first) * weight);
  }

  const Oid continuous_type_;
  double row_count_ = 0;
  double row_index_ = 0;
  double position_ = 0;  // The result's index among the rows, between those of lower_ and upper_.
  Value lower_;
  Value upper_;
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
