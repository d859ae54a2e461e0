// The entries of pg_cast between the supported types.

#include "types/builtins/builtins.h"
#include "types/io.h"
#include "types/values/calendar.h"
#include "types/values/json.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using enum CoercionContext;

template <typename T>
int64_t ConvertFloatToInteger(double value) {
  value = std::rint(value);
  const bool fits = value >= -0x1p63 && value < 0x1p63;
  return CheckIntegerRange<T>(fits ? static_cast<int64_t>(value) : Int128{INT64_MAX} + 1);
}

template <typename T>
int64_t ConvertNumericToInteger(const Numeric& value) {
  if (!value.is_finite()) {
    Fail(sqlstate::kFeatureNotSupported, "cannot convert {} to {}",
         value.is_nan() ? "NaN" : "infinity",
         sizeof(T) == 2 ? "smallint" : (sizeof(T) == 4 ? "integer" : "bigint"));
  }
  const std::optional<int64_t> rounded = value.ToInt64();
  return CheckIntegerRange<T>(rounded ? *rounded : Int128{INT64_MAX} + 1);
}

template <typename T>
void AddIntegerCasts(Registry& registry, Oid type) {
  for (Oid source : {kInt2, kInt4, kInt8}) {
    if (GetTypeInfo(source).length < GetTypeInfo(type).length) {
      registry.AddIdentityCast(source, type, kImplicit);
    } else if (source != type) {
      registry.AddCast(source, type, kAssignment,
                       [](int64_t value) { return CheckIntegerRange<T>(value); });
    }
  }
  registry.AddCast(kFloat4, type, kAssignment, ConvertFloatToInteger<T>);
  registry.AddCast(kFloat8, type, kAssignment, ConvertFloatToInteger<T>);
  registry.AddCast(kNumeric, type, kAssignment, ConvertNumericToInteger<T>);
  registry.AddCast(type, kFloat4, kImplicit,
                   [](int64_t value) { return static_cast<float>(value); });
  registry.AddCast(type, kFloat8, kImplicit,
                   [](int64_t value) { return static_cast<double>(value); });
  registry.AddCast(type, kNumeric, kImplicit, [](int64_t value) { return std::to_string(value); });
}

void AddNumberCasts(Registry& registry) {
  AddIntegerCasts<int16_t>(registry, kInt2);
  AddIntegerCasts<int32_t>(registry, kInt4);
  AddIntegerCasts<int64_t>(registry, kInt8);
  registry.AddIdentityCast(kFloat4, kFloat8, kImplicit);
  registry.AddCast(kFloat8, kFloat4, kAssignment, [](double value) {
    return CheckFloat(static_cast<float>(value), std::isinf(value), value == 0);
  });
  for (Oid type : {kFloat4, kFloat8}) {
    registry.AddCast(type, kNumeric, kAssignment, [type](const Call& call) {
      return EncodeResult(Numeric::FromFloat(type, DecodeFloat(call[0])));
    });
    registry.AddCast(kNumeric, type, kImplicit, [type](const Call& call) {
      return EncodeResult(ParseFloat(type, call[0].bytes()));
    });
  }
  registry.AddCast(kInt4, kBool, kExplicit, [](int64_t value) { return value != 0; });
  registry.AddIdentityCast(kBool, kInt4, kExplicit);
}

void AddOidCasts(Registry& registry) {
  for (Oid type :
       {kOid, kRegproc, kRegprocedure, kRegclass, kRegtype, kRegnamespace, kRegrole, kRegconfig}) {
    registry.AddCast(kInt2, type, kImplicit, [](Oid value) { return value; });
    registry.AddCast(kInt4, type, kImplicit, [](Oid value) { return value; });
    registry.AddCast(kInt8, type, kImplicit, [](int64_t value) {
      if (!std::in_range<Oid>(value)) FailOutOfRange("OID");
      return value;
    });
    registry.AddCast(type, kInt4, kAssignment, [](int32_t value) { return value; });
    registry.AddIdentityCast(type, kInt8, kAssignment);
    registry.AddIdentityCast(type, kOid, kImplicit);
    registry.AddIdentityCast(kOid, type, kImplicit);
  }
  registry.AddIdentityCast(kRegproc, kRegprocedure, kImplicit);
  registry.AddIdentityCast(kRegprocedure, kRegproc, kImplicit);
  for (Oid type : {kText, kVarchar}) {
    registry.AddCast(
        type, kRegclass, kImplicit,
        [](const Call& call, std::string_view name) {
          return GetOrThrow(ParseText(kRegclass, name, *call.context));
        },
        Volatility::kStable);
  }
}

void AddStringCasts(Registry& registry) {
  for (Oid type : {kText, kVarchar, kBpchar}) {
    const CoercionContext implicit_for_text = type == kText ? kImplicit : kAssignment;
    registry.AddIdentityCast(kText, type, kImplicit);
    registry.AddIdentityCast(kVarchar, type, kImplicit);
    registry.AddIdentityCast(kName, type, implicit_for_text);
    registry.AddCast(kBool, type, kAssignment,
                     [](bool value) { return std::string_view(value ? "true" : "false"); });
    registry.AddCast(type, kChar, kAssignment, ParseSingleByte);
    registry.AddCast(kChar, type, implicit_for_text,
                     [](const Call& call) { return FormatText(kChar, call[0], *call.context); });
  }
  for (Oid type : {kText, kVarchar}) {
    registry.AddCast(kBpchar, type, kImplicit, TrimPadding);
    registry.AddCast(type, kName, kImplicit, TruncateName);
  }
  registry.AddCast(kBpchar, kName, kImplicit,
                   [](std::string_view text) { return TrimPadding(TruncateName(text)); });
  registry.AddIdentityCast(kPgNodeTree, kText, kImplicit);
  registry.AddCast(kChar, kInt4, kExplicit, [](std::string_view bytes) {
    return bytes.empty() ? int8_t{0} : static_cast<int8_t>(bytes[0]);
  });
  registry.AddCast(kInt4, kChar, kExplicit, [](int64_t value) {
    if (!std::in_range<int8_t>(value)) FailOutOfRange("\"char\"");
    return std::string(value == 0 ? 0 : 1, static_cast<char>(value));
  });
}

std::optional<int64_t> ConvertTimestampToTime(int64_t timestamp) {
  return IsFiniteTimestamp(timestamp) ? std::optional(GetTimeOfDay(timestamp)) : std::nullopt;
}

void AddDateTimeCasts(Registry& registry) {
  const auto add_zoned = [&](Oid source, Oid target, CoercionContext context, auto convert) {
    registry.AddCast(source, target, context, convert, Volatility::kStable);
  };
  registry.AddCast(kDate, kTimestamp, kImplicit, ConvertDateToTimestamp);
  registry.AddCast(kTimestamp, kDate, kAssignment, ConvertTimestampToDate);
  registry.AddCast(kTimestamp, kTime, kAssignment, ConvertTimestampToTime);
  add_zoned(kDate, kTimestamptz, kImplicit, [](const Call& call, int64_t date) {
    return ConvertLocalToInstant(ConvertDateToTimestamp(date), call.time_zone());
  });
  add_zoned(kTimestamp, kTimestamptz, kImplicit, [](const Call& call, int64_t local_time) {
    return ConvertLocalToInstant(local_time, call.time_zone());
  });
  add_zoned(kTimestamptz, kTimestamp, kAssignment, [](const Call& call, int64_t instant) {
    return ConvertInstantToLocal(instant, call.time_zone());
  });
  add_zoned(kTimestamptz, kDate, kAssignment, [](const Call& call, int64_t instant) {
    return ConvertTimestampToDate(ConvertInstantToLocal(instant, call.time_zone()));
  });
  add_zoned(kTimestamptz, kTime, kAssignment, [](const Call& call, int64_t instant) {
    return ConvertTimestampToTime(ConvertInstantToLocal(instant, call.time_zone()));
  });
  registry.AddCast(kTime, kInterval, kImplicit, [](int64_t time) { return Interval{0, 0, time}; });
  registry.AddCast(kInterval, kTime, kAssignment,
                   [](Interval interval) { return GetTimeOfDay(interval.microseconds); });
}

void AddJsonCasts(Registry& registry) {
  registry.AddIdentityCast(kJsonb, kJson, kAssignment);
  registry.AddCast(kJson, kJsonb, kAssignment,
                   [](std::string_view text) { return FormatJsonb(ParseJsonb(text)); });
  for (Oid type : {kBool, kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
    registry.AddCast(kJsonb, type, kExplicit, [type](const Call& call) {
      constexpr std::string_view kKindNames[] = {"null",    "string", "numeric",
                                                 "boolean", "array",  "object"};
      const Json json = ParseJson(call[0].bytes());
      if (json.kind != (type == kBool ? JsonKind::kBoolean : JsonKind::kNumber)) {
        Fail(sqlstate::kInvalidParameterValue, "cannot cast jsonb {} to type {}",
             kKindNames[static_cast<int>(json.kind)], FormatType(type));
      }
      return ConvertValue(call[0], type == kBool ? kText : kNumeric, type, true, *call.context);
    });
  }
}

}  // namespace

void RegisterCasts(Registry& registry) {
  AddNumberCasts(registry);
  AddOidCasts(registry);
  AddStringCasts(registry);
  AddDateTimeCasts(registry);
  AddJsonCasts(registry);
}

}  // namespace kintsugi::types
