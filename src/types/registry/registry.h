#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "common/work_meter.h"
#include "types/array.h"
#include "types/functions.h"
#include "types/values/character_classes.h"
#include "types/values/interval.h"
#include "types/values/numeric.h"
#include "types/values/scalar.h"

// How built-in functions are implemented and registered. Implementations throw Failure.
namespace kintsugi::types {

struct Call {
  size_t size() const { return arguments.size(); }
  ValueView operator[](size_t index) const { return arguments[index]; }
  const TimeZone& time_zone() const { return context->time_zone; }
  bool HasNullArgument() const;

  std::span<const ValueView> arguments;
  std::span<const Oid> types;  // Of the arguments; only for a polymorphic function.
  EvaluationContext* context;
  CharacterRules character_rules = CharacterRules::kLocale;
  bool accepts_two_signs = false;  // The element "+-1" of a JSON path is the array index -1.
};

// The state of an aggregate for one group. Finish may be called repeatedly, between calls of Add,
// but only after the first: an aggregate of no rows is NULL.
class Accumulator {
 public:
  virtual ~Accumulator() = default;
  // Precedes the first Add. With ORDER BY and without DISTINCT, it gives their number.
  virtual void SetSortedRowCount(uint64_t /*row_count*/) {}
  virtual void Add(const Call& call) = 0;
  // Undoes the earliest Add, if others remain. After false the state must be discarded.
  virtual bool Remove(ValueView /*argument*/) { return false; }
  virtual Value Finish() const = 0;
};

using ScalarFunction = std::function<Value(const Call&)>;
using AccumulatorFactory = std::function<std::unique_ptr<Accumulator>()>;
// Replaces `*row` with the next row, or returns false at the end. It owns all that it reads.
using RowGenerator = std::function<bool(std::vector<Value>* row)>;
using SetFunction = std::function<RowGenerator(const Call&)>;

struct Implementation {
  // A hash of the name and the parameter types. Stored SQLite text refers to it, so neither may
  // ever change.
  uint32_t id = 0;
  bool needs_argument_types = false;
  // Accumulator::Remove never fails and ignores its argument, so a window keeps no rows.
  bool removes_by_position = false;
  ScalarFunction evaluate;
  AccumulatorFactory create_accumulator;
  SetFunction create_generator;
  // If not empty, SQLite's own function or prefix operator that does the same.
  std::string_view sqlite_name;
  // The two steps of SplitAggregate.
  const Function* partial = nullptr;
  const Function* combine = nullptr;
  // For a function of a JSON path: its first id, which has Call::accepts_two_signs.
  const Function* first_path_revision = nullptr;
};

// A registered function. Its setters chain.
struct Entry {
  Entry& SetStable() { return Set(&function.volatility, Volatility::kStable); }
  Entry& SetVolatile() { return Set(&function.volatility, Volatility::kVolatile); }
  Entry& SetNonStrict() { return Set(&function.is_strict, false); }
  Entry& SetVariadic() { return Set(&function.is_variadic, true); }
  Entry& SetOrderSensitive() { return Set(&function.is_order_sensitive, true); }
  Entry& SetSqliteName(std::string_view name) { return Set(&implementation.sqlite_name, name); }
  Entry& SetOutputColumns(std::vector<OutputColumn> columns) {
    return Set(&function.output_columns, std::move(columns));
  }
  Entry& SetSplit(const Entry& partial, const Entry& combine) {
    implementation.partial = &partial.function;
    return Set(&implementation.combine, &combine.function);
  }

  template <typename T>
  Entry& Set(T* field, T value) {
    *field = std::move(value);
    return *this;
  }

  Function function;
  Implementation implementation;
};

template <typename T>
T DecodeArgument(ValueView value) {
  if constexpr (std::is_same_v<T, ValueView>) {
    return value;
  } else if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(value.integer());
  } else if constexpr (std::is_same_v<T, double>) {
    return DecodeFloat(value);
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    return value.bytes();
  } else if constexpr (std::is_same_v<T, ArrayView>) {
    return DecodeArray(value);
  } else {
    return T::Decode(value.bytes());
  }
}

template <typename T>
Value EncodeResult(T result, bool is_blob = false) {
  if constexpr (std::is_same_v<T, Value>) {
    return result;
  } else if constexpr (std::is_same_v<T, ValueView>) {
    return Value(result);
  } else if constexpr (std::is_integral_v<T>) {
    return Value::Integer(static_cast<int64_t>(result));
  } else if constexpr (std::is_floating_point_v<T>) {
    return Value(EncodeFloat(result));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    return is_blob ? Value::Blob(std::string(std::move(result)))
                   : Value::Text(std::string(std::move(result)));
  } else if constexpr (requires { result.has_value(); }) {
    return result ? EncodeResult(*std::move(result), is_blob) : Value();
  } else {
    return EncodeResult(result.Encode(), is_blob);
  }
}

// Wraps a function with C++ parameter types, optionally preceded by the Call.
template <typename Returned, typename... Parameters>
ScalarFunction AdaptFunction(Returned (*function)(Parameters...), bool is_blob) {
  return [function, is_blob](const Call& call) {
    return [&]<size_t... Index>(std::index_sequence<Index...>) {
      return EncodeResult(function(DecodeArgument<std::decay_t<Parameters>>(call[Index])...),
                          is_blob);
    }
    (std::index_sequence_for<Parameters...>());
  };
}

template <typename Returned, typename... Parameters>
ScalarFunction AdaptFunction(Returned (*function)(const Call&, Parameters...), bool is_blob) {
  return [function, is_blob](const Call& call) {
    return [&]<size_t... Index>(std::index_sequence<Index...>) {
      return EncodeResult(function(call, DecodeArgument<std::decay_t<Parameters>>(call[Index])...),
                          is_blob);
    }
    (std::index_sequence_for<Parameters...>());
  };
}

// `body` is a function for AdaptFunction, or a closure from the Call to a Value.
template <typename Body>
ScalarFunction MakeScalarFunction(Body body, Oid result_type) {
  if constexpr (requires { +body; }) {
    return AdaptFunction(+body, GetTypeInfo(result_type).storage_class == StorageClass::kBlob);
  } else {
    return body;
  }
}

struct CastEntry {
  Cast cast;
  ScalarFunction convert;  // Empty for an identity.
};

// A name that starts with neither a letter nor '$' is an operator. One that starts with '$' is
// internal: SQL text cannot call it.
class Registry {
 public:
  using Parameters = std::initializer_list<Oid>;

  static const Registry& Get();

  template <typename Body>
  Entry& Add(std::string_view name, Parameters parameters, Oid result_type, Body body) {
    return AddScalar(name, parameters, result_type, MakeScalarFunction(body, result_type));
  }
  Entry& AddAggregate(std::string_view name, Parameters parameters, Oid result_type,
                      AccumulatorFactory create_accumulator);
  Entry& AddSetFunction(std::string_view name, Parameters parameters, Oid result_type,
                        SetFunction create_generator);
  // Declares a function without an implementation. Unless it gets a SQLite name, it takes part in
  // overload resolution and is then refused with 0A000.
  Entry& Declare(std::string_view name, Parameters parameters, Oid result_type,
                 FunctionKind kind = FunctionKind::kScalar);
  // Stored text must keep its results, so a function whose results change gets a new id, to which
  // its name then resolves. Returns that entry, without an implementation.
  Entry& AddRevision(std::string_view tag, const Function& function);
  // Moves `function` to a new id. Its first id then has CharacterRules::kGeneralCategories.
  const Function& AddLocaleRevision(const Function& function);
  // Declares `original.c_collation_variant`, and returns its empty implementation.
  Implementation& AddCCollationVariant(const Function& original);

  template <typename Body>
  void AddCast(Oid source, Oid target, CoercionContext context, Body body,
               Volatility volatility = Volatility::kImmutable) {
    casts_[{source, target}] = {{context, volatility, false}, MakeScalarFunction(body, target)};
  }
  void AddIdentityCast(Oid source, Oid target, CoercionContext context);

  std::span<const Function* const> FindOverloads(std::string_view name) const;
  // Requires that it exists.
  const Function& GetOverload(std::string_view name, const std::vector<Oid>& parameters) const;
  const Function* FindById(int64_t id) const;
  const Function& GetInternal(std::string_view name) const;
  const CastEntry* FindCast(Oid source, Oid target) const;
  const std::deque<Entry>& entries() const { return entries_; }

 private:
  Registry();
  Entry& AddEntry(std::string_view name, std::span<const Oid> parameters, Oid result_type,
                  FunctionKind kind);
  // A copy of `original` without an implementation, whose id derives from `tag` too.
  Entry& AddVariant(std::string_view tag, const Function& original);
  Entry& GetEntry(const Function& function);
  // Returns the index in `by_id_` of `id`, or of the empty slot that it would take.
  size_t FindIdSlot(int64_t id) const;
  Entry& AddScalar(std::string_view name, Parameters parameters, Oid result_type,
                   ScalarFunction evaluate);

  std::deque<Entry> entries_;
  absl::flat_hash_map<std::string, std::vector<const Function*>> by_name_;
  // Open addressing. Ids are hashes already, and each call in a statement looks one up.
  static constexpr size_t kIdSlotCount = 1 << 13;
  std::vector<std::pair<int64_t, const Function*>> by_id_{kIdSlotCount};
  absl::flat_hash_map<std::pair<Oid, Oid>, CastEntry> casts_;
};

bool IsPolymorphic(Oid type);

inline constexpr size_t kMaxUnchargedResultBytes = 256;

// Covers a function whose time is linear in its arguments. Others call CheckWork() as they go.
inline void CheckArgumentWork(std::span<const ValueView> arguments) {
  size_t size_bytes = 0;
  for (const ValueView argument : arguments) size_bytes += argument.bytes().size();
  CheckWork(EstimateWorkForBytes(size_bytes));
}

// Evaluates a scalar function, applying its strictness.
inline Value EvaluateScalar(const Function& function, const Call& call) {
  if (function.is_strict && call.HasNullArgument()) return {};
  CheckArgumentWork(call.arguments);
  Value result = function.implementation->evaluate(call);
  if (result.bytes().size() > kMaxUnchargedResultBytes) {
    ChargeWork(EstimateWorkForBytes(result.bytes().size()));
  }
  return result;
}

// EvaluateCast for use inside the library; it throws.
Value ConvertValue(ValueView value, Oid source, Type target, bool is_explicit,
                   const EvaluationContext& context);

// Yields the rows of `values`, which holds `column_count` values for each.
RowGenerator GenerateRows(std::vector<Value> values, size_t column_count = 1);

}  // namespace kintsugi::types
