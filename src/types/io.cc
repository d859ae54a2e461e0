#include "types/io.h"

#include <algorithm>

#include "common/memory_account.h"
#include "types/enum_labels.h"
#include "types/postgres_names.h"
#include "types/text_search/configurations.h"
#include "types/text_search/query.h"
#include "types/text_search/vector.h"
#include "types/user_types.h"
#include "types/values/array_io.h"
#include "types/values/bit_string.h"
#include "types/values/calendar.h"
#include "types/values/interval.h"
#include "types/values/json.h"
#include "types/values/network_address.h"
#include "types/values/numeric_text.h"
#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr char kJsonbFormatVersion = 1;

bool IsArray(Oid type) { return GetElementType(type) != oid::kInvalid; }

// Whether `type` is an OID that is read and written as the name of a catalog object.
bool IsObjectReference(Oid type) {
  return type == oid::kRegclass || type == oid::kRegtype || type == oid::kRegproc ||
         type == oid::kRegprocedure || type == oid::kRegnamespace || type == oid::kRegrole;
}

int64_t ParseObjectReference(Oid type, std::string_view input, const EvaluationContext& context) {
  if (input == "-") return 0;
  if (!input.empty() && std::all_of(input.begin(), input.end(), IsDigit)) return ParseOid(input);
  const UserTypeScope scope(FindUserTypes(context.host_functions));
  if (type == oid::kRegtype) return GetOrThrow(ParseTypeName(input));
  const std::string& type_name = GetTypeInfo(type).name;
  if (context.host_functions == nullptr) {
    FailUnsupported(fmt::format("conversion of a name to {} in this context", type_name));
  }
  const ValueView argument = ValueView::Text(input);
  return GetOrThrow(context.host_functions->Call(type_name + "in", {&argument, 1})).integer();
}

void AppendObjectReference(Oid type, ValueView value, const EvaluationContext& context,
                           std::string* output) {
  if (value.integer() == 0) return output->push_back('-');
  const UserTypeScope scope(FindUserTypes(context.host_functions));
  const bool has_name = FindUserTypes() != nullptr || !IsUserType(value.integer());
  if (type == oid::kRegtype && has_name && !FormatType(value.integer()).starts_with("???")) {
    output->append(FormatType(value.integer()));
    return;
  }
  if (context.host_functions != nullptr) {
    const Result<Value> name =
        context.host_functions->Call(GetTypeInfo(type).name + "out", {&value, 1});
    if (name.ok() && name->storage_class() == StorageClass::kText) {
      output->append(name->bytes());
      return;
    }
  }
  AppendInteger(value.integer(), output);
}

std::string_view ParseEnum(Oid type, std::string_view input, const EvaluationContext& context) {
  const UserTypeScope scope(FindUserTypes(context.host_functions));
  if (const auto key = EnumLabels(FindEnumLabels(type).value_or("")).FindSortKey(input))
    return *key;
  Fail(sqlstate::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
       FormatType(type), input);
}

void AppendEnum(Oid type, ValueView value, const EvaluationContext& context, std::string* output) {
  const EnumLabels labels(FindEnumLabels(type, context.host_functions).value_or(""));
  output->append(labels.FindLabel(value.bytes()).value_or("???"));
}

ValueView ParseTextValue(Type type, std::string_view input, const EvaluationContext& context,
                         std::string* scratch) {
  CheckUtf8(input);
  switch (type.oid) {
    case oid::kInt2:
    case oid::kInt4:
    case oid::kInt8:
      return ValueView::Integer(ParseInteger(type.oid, input));
    case oid::kVarchar:
    case oid::kBpchar:
      if (type.typmod < 4) return ValueView::Text(input);
      return ValueView::Text(
          FitToLength(input, type.typmod - 4, type.oid == oid::kBpchar, false, scratch));
    case oid::kText:
      return ValueView::Text(input);
    case oid::kNumeric:
      ParseNumeric(input, type.typmod, scratch);
      return ValueView::Text(*scratch);
    case oid::kDate:
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return ValueView::Integer(
          RoundMicroseconds(ParseDateTime(type.oid, input, context), type.typmod));
    case oid::kBool:
      return ValueView::Integer(ParseBoolean(input) ? 1 : 0);
    case oid::kFloat4:
    case oid::kFloat8:
      return EncodeFloat(ParseFloat(type.oid, input));
    case oid::kOid:
    case oid::kXid:
      return ValueView::Integer(ParseOid(input));
    case oid::kName:
      return ValueView::Text(TruncateName(input));
    case oid::kChar:
      return ValueView::Text(*scratch = ParseSingleByte(input));
    case oid::kBytea:
      return ValueView::Blob(*scratch = ParseBytea(input));
    case oid::kUuid:
      return ValueView::Blob(*scratch = ParseUuid(input));
    case oid::kInterval:
      return ValueView::Text(
          *scratch = ParseInterval(input, type.typmod, context.interval_style).Encode());
    case oid::kInet:
    case oid::kCidr:
      return ValueView::Blob(*scratch = NetworkAddress::Parse(type.oid, input).Encode());
    case oid::kBit:
    case oid::kVarbit:
      return ValueView::Text(*scratch = FitBitString(ParseBitString(input), type, false));
    case oid::kJson:
      ValidateJson(input);
      return ValueView::Text(input);
    case oid::kJsonb:
      return ValueView::Text(*scratch = FormatJsonb(ParseJsonb(input)));
    case oid::kTsvector:
      return ValueView::Text(*scratch = SearchVector::Parse(input).Encode());
    case oid::kTsquery:
      return ValueView::Blob(*scratch = SearchQuery::Parse(input).Encode());
    case oid::kRegconfig:
      return ValueView::Integer(ParseConfiguration(input));
    case oid::kVoid:
      return ValueView::Text("");
    default:
      if (FindType(type.oid) == nullptr) FailUnsupported(fmt::format("type OID {}", type.oid));
      if (IsObjectReference(type.oid)) {
        return ValueView::Integer(ParseObjectReference(type.oid, input, context));
      }
      if (IsEnum(type.oid)) return ValueView::Text(*scratch = ParseEnum(type.oid, input, context));
      if (!IsArray(type.oid)) return ValueView::Text(input);
      return ValueView::Text(*scratch = ParseArray(type, input, context).bytes());
  }
}

ValueView TakeBinaryDateTime(Type type, std::string_view* input) {
  if (type.oid == oid::kDate) {
    const auto date = TakeBigEndian<int32_t>(input);
    return ValueView::Integer(IsFiniteDate(date) ? CheckDateRange(date) : date);
  }
  const auto value = TakeBigEndian<int64_t>(input);
  if (type.oid == oid::kTime && (value < 0 || value > kMicrosecondsPerDay)) {
    ThrowFailure(sqlstate::kDatetimeFieldOverflow, "time out of range");
  }
  if (IsFiniteTimestamp(value)) CheckTimestampRange(value);
  return ValueView::Integer(RoundMicroseconds(value, type.typmod));
}

ValueView TakeBinaryValue(Type type, std::string_view* input, const EvaluationContext& context,
                          std::string* scratch) {
  switch (type.oid) {
    case oid::kBool:
      return ValueView::Integer(TakeBigEndian<uint8_t>(input) != 0 ? 1 : 0);
    case oid::kInt2:
      return ValueView::Integer(TakeBigEndian<int16_t>(input));
    case oid::kInt4:
      return ValueView::Integer(TakeBigEndian<int32_t>(input));
    case oid::kInt8:
      return ValueView::Integer(TakeBigEndian<int64_t>(input));
    case oid::kFloat4:
      return EncodeFloat(std::bit_cast<float>(TakeBigEndian<uint32_t>(input)));
    case oid::kFloat8:
      return EncodeFloat(std::bit_cast<double>(TakeBigEndian<uint64_t>(input)));
    case oid::kNumeric:
      TakeBinaryNumeric(input, type.typmod, scratch);
      return ValueView::Text(*scratch);
    case oid::kDate:
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return TakeBinaryDateTime(type, input);
    case oid::kInterval: {
      Interval interval;
      interval.microseconds = TakeBigEndian<int64_t>(input);
      interval.days = TakeBigEndian<int32_t>(input);
      interval.months = TakeBigEndian<int32_t>(input);
      return ValueView::Text(*scratch = ApplyIntervalTypmod(interval, type.typmod).Encode());
    }
    case oid::kInet:
    case oid::kCidr:
      return ValueView::Blob(*scratch = NetworkAddress::TakeBinary(type.oid, input).Encode());
    case oid::kBit:
    case oid::kVarbit:
      return ValueView::Text(*scratch = FitBitString(TakeBinaryBitString(input), type, false));
    case oid::kTsvector:
      return ValueView::Text(*scratch = SearchVector::TakeBinary(input).Encode());
    case oid::kTsquery:
      return ValueView::Blob(*scratch = SearchQuery::TakeBinary(input).Encode());
    case oid::kBytea:
      return ValueView::Blob(TakeBytes(input, input->size()));
    case oid::kUuid:
      return ValueView::Blob(TakeBytes(input, kUuidSize));
    case oid::kChar:
      return ValueView::Text(*scratch = ParseSingleByte(TakeBytes(input, 1)));
    case oid::kJsonb:
      if (const int version = TakeBigEndian<uint8_t>(input); version != kJsonbFormatVersion) {
        Fail(sqlstate::kInternalError, "unsupported jsonb version number {}", version);
      }
      break;
    default:
      if (FindType(type.oid) == nullptr) FailUnsupported(fmt::format("type OID {}", type.oid));
      if (GetTypeInfo(type.oid).storage_class == StorageClass::kInteger) {
        return ValueView::Integer(TakeBigEndian<Oid>(input));
      }
      if (IsArray(type.oid)) {
        return ValueView::Text(*scratch = TakeBinaryArray(type, input, context).bytes());
      }
  }
  return ParseTextValue(type, TakeBytes(input, input->size()), context, scratch);
}

Result<Value> ParseOwnedValue(Type type, Format format, std::string_view input,
                              const EvaluationContext& context) {
  std::string scratch;
  ValueView value;
  RETURN_IF_ERROR(ParseValue(type, format, input, context, &scratch, &value));
  return Value(value);
}

std::string Quote(std::string_view text, char quote, bool doubles_backslashes) {
  std::string quoted(1, quote);
  for (char c : text) quoted.append(c == quote || (doubles_backslashes && c == '\\') ? 2 : 1, c);
  return quoted + quote;
}

}  // namespace

Status ParseValue(Type type, Format format, std::string_view input,
                  const EvaluationContext& context, std::string* scratch, ValueView* value) {
  const auto parse = [&] {
    if (format == Format::kText) {
      *value = ParseTextValue(type, input, context, scratch);
      return;
    }
    *value = TakeBinaryValue(type, &input, context, scratch);
    if (!input.empty()) {
      ThrowFailure(sqlstate::kInvalidBinaryRepresentation, "incorrect binary data format");
    }
  };
  // A parameter or a COPY field is parsed outside any statement's execution.
  constexpr size_t kMinLimitedInputBytes = 16 << 10;
  if (input.size() < kMinLimitedInputBytes || ThrowingAllocationScope::IsActive()) {
    return CatchFailure(parse);
  }
  return RunWithMemoryLimit([&] { return CatchFailure(parse); });
}

Result<Value> ParseText(Type type, std::string_view input, const EvaluationContext& context) {
  return ParseOwnedValue(type, Format::kText, input, context);
}

Result<Value> ParseBinary(Type type, std::string_view input, const EvaluationContext& context) {
  return ParseOwnedValue(type, Format::kBinary, input, context);
}

void AppendText(Oid type, ValueView value, const EvaluationContext& context, std::string* output) {
  switch (type) {
    case oid::kInt2:
    case oid::kInt4:
    case oid::kInt8:
    case oid::kOid:
    case oid::kXid:
      return AppendInteger(value.integer(), output);
    case oid::kText:
      break;
    case oid::kBool:
      return output->push_back(value.integer() != 0 ? 't' : 'f');
    case oid::kFloat4:
    case oid::kFloat8:
      return AppendFloat(type, DecodeFloat(value), context.extra_float_digits, output);
    case oid::kDate:
      return AppendDate(value.integer(), output);
    case oid::kTime:
      return AppendTime(value.integer(), output);
    case oid::kTimestamp:
      return AppendTimestamp(value.integer(), nullptr, output);
    case oid::kTimestamptz:
      return AppendTimestamp(value.integer(), &context.time_zone, output);
    case oid::kInterval:
      return AppendInterval(Interval::Decode(value.bytes()), context.interval_style, output);
    case oid::kBytea:
      return AppendHex(value.bytes(), &output->append("\\x"));
    case oid::kInet:
    case oid::kCidr:
      output->append(NetworkAddress::Decode(value.bytes()).Format(type));
      return;
    case oid::kTsquery:
      output->append(SearchQuery::Decode(value.bytes()).Format());
      return;
    case oid::kRegconfig:
      output->append(FormatConfiguration(value.integer()));
      return;
    case oid::kUuid:
      return AppendUuid(value.bytes(), output);
    case oid::kChar:
      return AppendSingleByte(value.bytes(), output);
    default:
      if (IsObjectReference(type)) return AppendObjectReference(type, value, context, output);
      if (IsArray(type)) return AppendArray(type, value, context, output);
      if (IsEnum(type)) return AppendEnum(type, value, context, output);
  }
  output->append(value.bytes());
}

void AppendBinary(Oid type, ValueView value, const EvaluationContext& context,
                  std::string* output) {
  switch (type) {
    case oid::kBool:
      return AppendBigEndian<uint8_t>(value.integer(), output);
    case oid::kInt2:
      return AppendBigEndian<int16_t>(value.integer(), output);
    case oid::kInt8:
    case oid::kTime:
    case oid::kTimestamp:
    case oid::kTimestamptz:
      return AppendBigEndian<int64_t>(value.integer(), output);
    case oid::kFloat4:
      return AppendBigEndian(std::bit_cast<uint32_t>(static_cast<float>(DecodeFloat(value))),
                             output);
    case oid::kFloat8:
      return AppendBigEndian(std::bit_cast<uint64_t>(DecodeFloat(value)), output);
    case oid::kInet:
    case oid::kCidr:
      return NetworkAddress::Decode(value.bytes()).AppendBinary(type, output);
    case oid::kBit:
    case oid::kVarbit:
      return AppendBinaryBitString(value.bytes(), output);
    case oid::kTsvector:
      return SearchVector::Decode(value.bytes()).AppendBinary(output);
    case oid::kNumeric:
      return AppendBinaryNumeric(value.bytes(), output);
    case oid::kInterval: {
      const Interval interval = Interval::Decode(value.bytes());
      AppendBigEndian(interval.microseconds, output);
      AppendBigEndian(interval.days, output);
      return AppendBigEndian(interval.months, output);
    }
    case oid::kChar:
      return output->push_back(value.bytes().empty() ? '\0' : value.bytes()[0]);
    case oid::kJsonb:
      output->push_back(kJsonbFormatVersion);
      break;
    default:
      if (GetTypeInfo(type).storage_class == StorageClass::kInteger) {
        return AppendBigEndian<uint32_t>(value.integer(), output);
      }
      if (IsArray(type)) return AppendBinaryArray(type, value, context, output);
      if (IsEnum(type)) return AppendEnum(type, value, context, output);
  }
  output->append(value.bytes());
}

std::string FormatText(Oid type, ValueView value, const EvaluationContext& context) {
  std::string text;
  AppendText(type, value, context, &text);
  return text;
}

bool IsInputContextDependent(Oid type) {
  if (IsArray(type)) type = GetElementType(type);
  return GetTypeInfo(type).category == Category::kDateTime || type == oid::kInterval ||
         (IsObjectReference(type) && type != oid::kRegtype);
}

Status ValidateUtf8(std::string_view text) {
  return CatchFailure([&] { CheckUtf8(text); });
}

std::string QuoteIdentifier(std::string_view identifier) {
  const auto is_plain = [](char c) { return (c >= 'a' && c <= 'z') || IsDigit(c) || c == '_'; };
  if (!identifier.empty() && !IsDigit(identifier[0]) &&
      std::all_of(identifier.begin(), identifier.end(), is_plain) && !IsReservedWord(identifier)) {
    return std::string(identifier);
  }
  return Quote(identifier, '"', false);
}

std::string QuoteLiteral(std::string_view text) {
  return (text.find('\\') == std::string_view::npos ? "" : "E") + Quote(text, '\'', true);
}

}  // namespace kintsugi::types
