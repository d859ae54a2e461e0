#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "types/context.h"
#include "types/type.h"
#include "types/value.h"

// Conversions between values and PostgreSQL's wire formats, with DateStyle "ISO, MDY",
// bytea_output "hex" and the UTF8 encoding. Callers handle NULL.
namespace kintsugi::types {

// The values are the protocol's format codes.
enum class Format : uint8_t { kText = 0, kBinary = 1 };

// Parses untrusted `input`, validates its UTF-8, and applies `type.typmod` as an assignment does.
// Errors are PostgreSQL's.
Result<Value> ParseText(Type type, std::string_view input, const EvaluationContext& context);
Result<Value> ParseBinary(Type type, std::string_view input, const EvaluationContext& context);

// Like ParseText and ParseBinary, without allocating for the common types. `*value` points into
// `input` or `*scratch`, whose previous content is discarded.
Status ParseValue(Type type, Format format, std::string_view input,
                  const EvaluationContext& context, std::string* scratch, ValueView* value);

// Append a non-NULL `value` of `type` to `*output`, without a length prefix.
void AppendText(Oid type, ValueView value, const EvaluationContext& context, std::string* output);
void AppendBinary(Oid type, ValueView value, const EvaluationContext& context, std::string* output);
std::string FormatText(Oid type, ValueView value, const EvaluationContext& context);

// Whether ParseText for `type` can depend on the context (time zone, 'now', catalog). A cached plan
// must then keep the literal as text and convert it on each execution.
bool IsInputContextDependent(Oid type);

// Fails with 22021 if `text` is not valid UTF-8 or contains a zero byte.
Status ValidateUtf8(std::string_view text);

// PostgreSQL's quote_ident and quote_literal.
std::string QuoteIdentifier(std::string_view identifier);
std::string QuoteLiteral(std::string_view text);

}  // namespace kintsugi::types
