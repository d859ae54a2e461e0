// Functions that only rendered text calls (registry/rendering.cc).

#include "types/builtins/builtins.h"
#include "types/registry/descriptor.h"
#include "types/row.h"

namespace kintsugi::types {
namespace {

using namespace oid;

// Stands for arguments of any type whose type the function does not need.
constexpr Oid kOpaque = kUnknown;

// The packed form is the column count and then the rows, in the row codec.
class RowPacker : public Accumulator {
 public:
  void Add(const Call& call) override {
    if (packed_.empty()) AppendValue(ValueView::Integer(std::ssize(call)), &packed_);
    AppendRow(call.arguments, &packed_);
    CheckValueSize(packed_.size());
  }
  Value Finish() const override { return Value::Blob(packed_); }

 private:
  std::string packed_;
};

RowGenerator UnpackRows(const Call& call) {
  RowReader reader(call[0].bytes());
  ValueView column_count;
  if (!reader.ReadValue(&column_count)) return nullptr;
  return GenerateRows(GetOrThrow(DecodeValues(reader.remaining())), column_count.integer());
}

std::string PackValues(const Call& call) {
  std::string packed;
  AppendRow(call.arguments, &packed);
  return packed;
}

Value ApplyToPackedValues(const Call& call) {
  const Descriptor descriptor = Descriptor::Parse(call[0], FunctionKind::kScalar);
  std::vector<ValueView> arguments;
  for (ValueView packed : call.arguments.subspan(1)) {
    RowReader reader(packed.bytes());
    for (ValueView value; reader.ReadValue(&value);) arguments.push_back(value);
  }
  descriptor.CheckArgumentCount(arguments.size());
  return EvaluateScalar(
      *descriptor.function,
      {arguments, {descriptor.types.data(), descriptor.types.size()}, call.context});
}

// The arguments are those of RenderElementComparison, with the descriptor last.
Value CompareElements(const Call& call) {
  if (call[1].is_null()) return {};
  const bool is_any = call[2].integer() != 0;
  const Descriptor descriptor = Descriptor::Parse(call[3], FunctionKind::kScalar);
  descriptor.CheckArgumentCount(2);
  Value result = Value::Boolean(!is_any);
  for (const ValueView element : DecodeArray(call[1]).elements) {
    const ValueView operands[] = {call[0], element};
    Value outcome = EvaluateScalar(
        *descriptor.function,
        {operands, {descriptor.types.data(), descriptor.types.size()}, call.context});
    if (outcome == Value::Boolean(is_any)) return outcome;
    if (outcome.is_null()) result = {};
  }
  return result;
}

template <bool kUsesFloatDigits>
Value CastValue(const Call& call, ValueView value, Oid source, Oid target, int32_t typmod,
                bool is_explicit) {
  if (!kUsesFloatDigits && call.context->extra_float_digits <= 0 && PrintsFloat(source, target)) {
    return ConvertValue(value, source, {target, typmod}, is_explicit, {});
  }
  return ConvertValue(value, source, {target, typmod}, is_explicit, *call.context);
}

Value CallHostFunction(const Call& call, std::string_view name) {
  if (call.context->host_functions == nullptr) {
    FailUnsupported(fmt::format("function {} in this context", name));
  }
  return GetOrThrow(call.context->host_functions->Call(name, call.arguments.subspan(1)));
}

// SQLite's window functions report bad arguments with other errors than PostgreSQL, and differ from
// it for NULL and for negative offsets.
int64_t CheckWindowArgument(ValueView argument, std::string_view function) {
  const bool is_offset = function == "lag" || function == "lead";
  if (argument.is_null() || (is_offset && argument.integer() < 0)) {
    FailUnsupported(fmt::format("a NULL or negative argument of {}", function));
  }
  if (!is_offset && argument.integer() <= 0) {
    Fail(function == "ntile" ? sqlstate::kInvalidArgumentForNtile
                             : sqlstate::kInvalidArgumentForNthValue,
         "argument of {} must be greater than zero", function);
  }
  return argument.integer();
}

}  // namespace

void RegisterInternalFunctions(Registry& registry) {
  const Registry::Parameters cast_parameters = {kOpaque, kOid, kOid, kInt4, kBool};
  registry.Add("$cast", cast_parameters, kOpaque, CastValue<false>);
  registry.Add("$cast_with_float_digits", cast_parameters, kOpaque, CastValue<true>);
  registry.Add("$real_from_bits", {kInt8}, kFloat8,
               [](int64_t bits) { return std::bit_cast<double>(bits); });
  registry.Add("$window_argument", {kInt4, kText}, kInt4, CheckWindowArgument).SetNonStrict();
  registry.Add("$host", {kOpaque}, kOpaque, CallHostFunction)
      .SetVariadic()
      .SetNonStrict()
      .SetVolatile();
  registry.Add("$pack_values", {kOpaque}, kBytea, PackValues).SetVariadic().SetNonStrict();
  registry.Add("$apply_packed", {kOpaque}, kOpaque, ApplyToPackedValues).SetVariadic();
  registry.Add("$compare_elements", {kOpaque, kOpaque, kBool, kOpaque}, kBool, CompareElements)
      .SetNonStrict();
  registry.AddAggregate("$pack_rows", {kOpaque}, kBytea, MakeAccumulatorFactory<RowPacker>())
      .SetVariadic()
      .SetNonStrict();
  registry.AddSetFunction("$unpack_rows", {kBytea}, kRecord, UnpackRows);
}

}  // namespace kintsugi::types
