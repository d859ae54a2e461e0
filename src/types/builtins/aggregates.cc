// General-purpose aggregates and window functions.

#include <deque>

#include "types/builtins/builtins.h"
#include "types/row.h"
#include "types/values/numeric_total.h"

namespace kintsugi::types {
namespace {

using namespace oid;

// Combines each value with the result so far by `step`; the first value is the initial result.
class Fold : public Accumulator {
 public:
  explicit Fold(ScalarFunction step) : step_(std::move(step)) {}

  void Add(const Call& call) override {
    const ValueView operands[] = {result_, call[0]};
    result_ = result_.is_null() ? Value(call[0]) : step_({operands, {}, call.context});
  }
  Value Finish() const override { return result_; }

 private:
  const ScalarFunction step_;
  Value result_;
};

// The maximum if `direction` is 1, and the minimum if it is -1.
class Extreme : public Accumulator {
 public:
  Extreme(int direction, bool is_moving) : direction_(direction), is_moving_(is_moving) {}

  void Add(const Call& call) override {
    // Of equal values PostgreSQL keeps the last, except for bpchar.
    const int replacing_order = call.types[0] == kBpchar ? 1 : 0;
    while (!candidates_.empty() &&
           direction_ * CompareValues(call.types[0], call[0], candidates_.back().value) >=
               replacing_order) {
      size_bytes_ -= candidates_.back().GetSizeBytes();
      candidates_.pop_back();
    }
    if (is_moving_ || candidates_.empty()) {
      candidates_.push_back({Value(call[0]), added_count_});
      CheckValueSize(size_bytes_ += candidates_.back().GetSizeBytes());
    }
    ++added_count_;
  }
  bool Remove(ValueView /*argument*/) override {
    if (!candidates_.empty() && candidates_.front().index == removed_count_) {
      size_bytes_ -= candidates_.front().GetSizeBytes();
      candidates_.pop_front();
    }
    ++removed_count_;
    return true;
  }
  Value Finish() const override {
    return candidates_.empty() ? Value() : candidates_.front().value;
  }

 private:
  struct Candidate {
    size_t GetSizeBytes() const { return sizeof(Candidate) + value.bytes().size(); }

    Value value;
    size_t index;  // Among the added values.
  };

  const int direction_;
  const bool is_moving_;
  // The values that no later one replaces, in their order. The first is the result.
  std::deque<Candidate> candidates_;
  size_t size_bytes_ = 0;
  size_t added_count_ = 0;
  size_t removed_count_ = 0;
};

class IntegerSum : public Accumulator {
 public:
  explicit IntegerSum(Oid result_type) : result_type_(result_type) {}

  void Add(const Call& call) override { sum_ += call[0].integer(); }
  bool Remove(ValueView argument) override {
    sum_ -= argument.integer();
    return true;
  }
  Value Finish() const override {
    return result_type_ == kNumeric ? EncodeResult(Numeric::FromInt128(sum_))
                                    : Value::Integer(CheckIntegerRange<int64_t>(sum_));
  }

 private:
  const Oid result_type_;
  Int128 sum_ = 0;
};

class NumericSum : public Accumulator {
 public:
  void Add(const Call& call) override { total_.Add(Numeric::Decode(call[0].bytes())); }
  bool Remove(ValueView argument) override {
    return total_.Remove(Numeric::Decode(argument.bytes()));
  }
  Value Finish() const override { return EncodeResult(total_.sum()); }

 private:
  NumericTotal total_;
};

// Returns `deciding_value` if any value is that, and else its negation.
class BooleanQuantifier : public Accumulator {
 public:
  explicit BooleanQuantifier(bool deciding_value) : deciding_value_(deciding_value ? 1 : 0) {}

  void Add(const Call& call) override { deciding_count_ += call[0].integer() == deciding_value_; }
  bool Remove(ValueView argument) override {
    deciding_count_ -= argument.integer() == deciding_value_;
    return true;
  }
  Value Finish() const override {
    return Value::Integer(deciding_count_ != 0 ? deciding_value_ : 1 - deciding_value_);
  }

 private:
  const int64_t deciding_value_;
  int64_t deciding_count_ = 0;
};

// The state is an interval[] of the sum and of the count, as microseconds.
class IntervalAverage : public Accumulator {
 public:
  IntervalAverage(bool reads_state, bool returns_state)
      : reads_state_(reads_state), returns_state_(returns_state) {}

  void Add(const Call& call) override {
    if (!reads_state_) return Merge(call[0], 1);
    const ArrayView state = DecodeArray(call[0]);
    if (state.elements.size() != 2) return;
    Merge(state.elements[0], Interval::Decode(state.elements[1].bytes()).microseconds);
  }

  Value Finish() const override {
    if (!returns_state_) return EncodeResult(sum_ / static_cast<double>(count_));
    const Value state[] = {EncodeResult(sum_), EncodeResult(Interval{0, 0, count_})};
    return MakeArray(kInterval, state);
  }

 private:
  void Merge(ValueView sum, int64_t count) {
    sum_ = sum_ + Interval::Decode(sum.bytes());
    count_ += count;
  }

  const bool reads_state_;
  const bool returns_state_;
  Interval sum_;
  int64_t count_ = 0;
};

class StringJoiner : public Accumulator {
 public:
  void Add(const Call& call) override {
    if (call[0].is_null()) return;
    if (storage_class_ != StorageClass::kNull) joined_ += call[1].bytes();
    storage_class_ = call[0].storage_class();
    joined_ += call[0].bytes();
    CheckValueSize(joined_.size());
  }

  Value Finish() const override {
    if (storage_class_ == StorageClass::kNull) return {};
    return EncodeResult(joined_, storage_class_ == StorageClass::kBlob);
  }

 private:
  StorageClass storage_class_ = StorageClass::kNull;
  std::string joined_;
};

class ArrayBuilder : public Accumulator {
 public:
  void Add(const Call& call) override {
    if (array_.empty()) array_ = MakeArray(call.types[0], std::span<const Value>()).bytes();
    AppendValue(call[0], &array_);
    CheckValueSize(array_.size());
  }
  Value Finish() const override { return Value::Text(array_); }

 private:
  std::string array_;
};

// Registers an aggregate that is its own partial and combining step.
template <typename Step>
Entry& AddFold(Registry& registry, std::string_view name, Oid type, Step step) {
  Entry& entry = registry.AddAggregate(
      name, {type}, type, MakeAccumulatorFactory<Fold>(MakeScalarFunction(step, type)));
  return entry.SetSplit(entry, entry);
}

void AddSums(Registry& registry) {
  const auto sum_integers = MakeAccumulatorFactory<IntegerSum>(kInt8);
  const Entry& sum_counts = registry.AddAggregate("$sum_counts", {kInt8}, kInt8, sum_integers);
  for (Entry* count : {&registry.Declare("count", {}, kInt8, FunctionKind::kAggregate),
                       &registry.Declare("count", {kAny}, kInt8, FunctionKind::kAggregate)}) {
    count->SetSqliteName("count").SetSplit(*count, sum_counts);
  }
  const Entry& sum_sums =
      registry.AddAggregate("$sum_sums", {kInt8}, kInt8, sum_integers).SetSqliteName("sum");
  // SQLite's sum is exact for integers. The accumulators run statements that older versions logged.
  for (Oid type : {kInt2, kInt4}) {
    Entry& sum = registry.AddAggregate("sum", {type}, kInt8, sum_integers);
    sum.SetSqliteName("sum").SetSplit(sum, sum_sums);
  }
  Entry& numeric_sum =
      registry.AddAggregate("sum", {kNumeric}, kNumeric, MakeAccumulatorFactory<NumericSum>());
  numeric_sum.SetSplit(numeric_sum, numeric_sum);
  Entry& bigint_sum =
      registry.AddAggregate("sum", {kInt8}, kNumeric, MakeAccumulatorFactory<IntegerSum>(kNumeric));
  bigint_sum.SetSplit(bigint_sum, numeric_sum);
  AddFold(registry, "sum", kFloat4, [](double a, double b) {
    return CheckFloat(static_cast<float>(a + b), std::isinf(a) || std::isinf(b), true);
  }).SetOrderSensitive();
  AddFold(registry, "sum", kFloat8, [](double a, double b) {
    return CheckFloat(a + b, std::isinf(a) || std::isinf(b), true);
  }).SetOrderSensitive();
  AddFold(registry, "sum", kInterval, [](Interval a, Interval b) { return a + b; });

  const Oid state = GetArrayType(kInterval);
  registry
      .AddAggregate("avg", {kInterval}, kInterval,
                    MakeAccumulatorFactory<IntervalAverage>(false, false))
      .SetSplit(registry.AddAggregate("$avg_partial", {kInterval}, state,
                                      MakeAccumulatorFactory<IntervalAverage>(false, true)),
                registry.AddAggregate("$avg_combine", {state}, kInterval,
                                      MakeAccumulatorFactory<IntervalAverage>(true, false)));
}

void AddWindowFunctions(Registry& registry) {
  const auto add = [&](std::string_view name, Registry::Parameters parameters, Oid result_type) {
    registry.Declare(name, parameters, result_type, FunctionKind::kWindow)
        .SetSqliteName(name)
        .SetNonStrict();
  };
  for (const char* name : {"row_number", "rank", "dense_rank"}) add(name, {}, kInt8);
  for (const char* name : {"percent_rank", "cume_dist"}) add(name, {}, kFloat8);
  for (const char* name : {"first_value", "last_value"}) add(name, {kAnyElement}, kAnyElement);
  add("nth_value", {kAnyElement, kInt4}, kAnyElement);
  add("ntile", {kInt4}, kInt4);
  for (const char* name : {"lag", "lead"}) {
    add(name, {kAnyElement}, kAnyElement);
    add(name, {kAnyElement, kInt4}, kAnyElement);
    add(name, {kAnyCompatible, kInt4, kAnyCompatible}, kAnyCompatible);
  }
}

}  // namespace

void RegisterAggregates(Registry& registry) {
  AddSums(registry);
  AddWindowFunctions(registry);
  for (Oid type :
       {kInt2, kInt4, kInt8, kOid, kFloat4, kFloat8, kNumeric, kText, kBpchar, kDate, kTime,
        kTimestamp, kTimestamptz, kInterval, kAnyArray, kAnyEnum, kInet, kCitext}) {
    for (const char* name : {"min", "max"}) {
      Entry& entry = registry.Declare(name, {type}, type, FunctionKind::kAggregate);
      entry.SetSqliteName(name).SetSplit(entry, entry);
    }
  }
  // RenderAggregate chooses these where SQLite's own functions would be wrong.
  for (const std::string_view name : {"$min", "$max", "$moving_min", "$moving_max"}) {
    const auto factory = MakeAccumulatorFactory<Extreme>(name.ends_with("max") ? 1 : -1,
                                                         name.starts_with("$moving"));
    registry.AddAggregate(name, {kAnyElement}, kAnyElement, factory)
        .implementation.removes_by_position = true;
  }

  const auto intersect_bits = [](int64_t a, int64_t b) { return a & b; };
  const auto unite_bits = [](int64_t a, int64_t b) { return a | b; };
  for (const std::string_view name : {"bool_and", "every", "bool_or"}) {
    Entry& entry = registry.AddAggregate(
        name, {kBool}, kBool, MakeAccumulatorFactory<BooleanQuantifier>(name == "bool_or"));
    entry.SetSplit(entry, entry);
  }
  for (Oid type : {kInt2, kInt4, kInt8}) {
    AddFold(registry, "bit_and", type, intersect_bits);
    AddFold(registry, "bit_or", type, unite_bits);
    AddFold(registry, "bit_xor", type, [](int64_t a, int64_t b) { return a ^ b; });
  }
  for (Oid type : {kText, kBytea}) {
    registry.AddAggregate("string_agg", {type, type}, type, MakeAccumulatorFactory<StringJoiner>())
        .SetNonStrict()
        .SetOrderSensitive();
  }
  registry
      .AddAggregate("array_agg", {kAnyNonArray}, kAnyArray, MakeAccumulatorFactory<ArrayBuilder>())
      .SetNonStrict()
      .SetOrderSensitive();
  registry.Declare("array_agg", {kAnyArray}, kAnyArray, FunctionKind::kAggregate);
}

}  // namespace kintsugi::types
