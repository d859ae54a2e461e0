#include "types/values/failure.h"

namespace kintsugi::types {

void ThrowFailure(std::string_view code, std::string message, std::string detail) {
  throw Failure{Error{
      .sqlstate = std::string(code), .message = std::move(message), .detail = std::move(detail)}};
}

void FailUnsupported(std::string_view construct) {
  Fail(sqlstate::kFeatureNotSupported, "{} is not supported", construct);
}

void FailInvalidInput(std::string_view type_name, std::string_view input) {
  Fail(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type {}: \"{}\"", type_name,
       input);
}

void FailOutOfRange(std::string_view subject) {
  Fail(sqlstate::kNumericValueOutOfRange, "{} out of range", subject);
}

void FailDivisionByZero() { ThrowFailure(sqlstate::kDivisionByZero, "division by zero"); }

void CheckValueSize(size_t size_bytes) {
  if (size_bytes <= kMaxValueBytes) return;
  ThrowFailure(sqlstate::kProgramLimitExceeded, "requested length too large",
               fmt::format("A value of {} bytes exceeds the limit of {} bytes.", size_bytes,
                           kMaxValueBytes));
}

}  // namespace kintsugi::types
