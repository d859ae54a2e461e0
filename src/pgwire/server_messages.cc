#include "pgwire/server_messages.h"

#include <fmt/format.h>

namespace kintsugi::pgwire {
namespace {

std::string_view GetSeverityName(Severity severity) {
  switch (severity) {
    case Severity::kDebug:
      return "DEBUG";
    case Severity::kLog:
      return "LOG";
    case Severity::kInfo:
      return "INFO";
    case Severity::kNotice:
      return "NOTICE";
    case Severity::kWarning:
      return "WARNING";
    case Severity::kError:
      return "ERROR";
    case Severity::kFatal:
      break;
  }
  return "FATAL";
}

// Diagnostics quote client input, and drivers fail on a message that is not valid UTF-8.
void AppendDiagnosticField(char code, std::string_view text, std::string& output) {
  if (text.empty()) return;
  output.push_back(code);
  if (types::ValidateUtf8(text).ok()) {
    output.append(text);
  } else {
    for (const char byte : text) output.push_back(static_cast<signed char>(byte) > 0 ? byte : '?');
  }
  output.push_back('\0');
}

}  // namespace

void AppendAuthentication(Authentication code, std::string_view data, std::string& output) {
  const MessageScope message('R', output);
  AppendInt32(static_cast<int32_t>(code), output);
  output.append(data);
}

void AppendNegotiateProtocolVersion(std::span<const std::string> unknown_options,
                                    std::string& output) {
  const MessageScope message('v', output);
  AppendInt32(3 << 16, output);
  AppendInt32(static_cast<int32_t>(unknown_options.size()), output);
  for (const std::string& option : unknown_options) AppendCString(option, output);
}

void AppendBackendKeyData(int32_t process_id, int32_t secret_key, std::string& output) {
  const MessageScope message('K', output);
  AppendInt32(process_id, output);
  AppendInt32(secret_key, output);
}

void AppendParameterStatus(std::string_view name, std::string_view value, std::string& output) {
  const MessageScope message('S', output);
  AppendCString(name, output);
  AppendCString(value, output);
}

void AppendDiagnostic(Severity severity, const Error& error, std::string& output,
                      std::string_view routine_name, std::string_view schema_name) {
  const MessageScope message(severity >= Severity::kError ? 'E' : 'N', output);
  AppendDiagnosticField('S', GetSeverityName(severity), output);
  AppendDiagnosticField('V', GetSeverityName(severity), output);
  AppendDiagnosticField('C', error.sqlstate.empty() ? "00000" : error.sqlstate, output);
  AppendDiagnosticField('M', error.message, output);
  AppendDiagnosticField('D', error.detail, output);
  AppendDiagnosticField('H', error.hint, output);
  if (error.position > 0) AppendDiagnosticField('P', std::to_string(error.position), output);
  AppendDiagnosticField('W', error.context, output);
  AppendDiagnosticField('s', schema_name, output);
  AppendDiagnosticField('t', error.table_name, output);
  AppendDiagnosticField('c', error.column_name, output);
  AppendDiagnosticField('n', error.constraint_name, output);
  AppendDiagnosticField('R', routine_name, output);
  output.push_back('\0');
}

void AppendCommandComplete(std::string_view tag, std::string& output) {
  const MessageScope message('C', output);
  AppendCString(tag, output);
}

void AppendCommandComplete(std::string_view prefix, uint64_t row_count, std::string& output) {
  const MessageScope message('C', output);
  const fmt::format_int digits(row_count);
  output.append(prefix);
  output.append(digits.data(), digits.size());
  output.push_back('\0');
}

void AppendParameterDescription(std::span<const types::Type> parameter_types, std::string& output) {
  const MessageScope message('t', output);
  AppendInt16(static_cast<int16_t>(parameter_types.size()), output);
  for (const types::Type type : parameter_types) AppendInt32(type.oid, output);
}

void AppendRowDescription(std::span<const FieldDescription> fields, std::string& output) {
  const MessageScope message('T', output);
  AppendInt16(static_cast<int16_t>(fields.size()), output);
  for (const FieldDescription& field : fields) {
    AppendCString(field.name, output);
    AppendInt32(field.table_oid, output);
    AppendInt16(field.column_number, output);
    AppendInt32(field.type.oid, output);
    AppendInt16(types::GetTypeInfo(field.type.oid).length, output);
    AppendInt32(field.type.typmod, output);
    AppendInt16(static_cast<int16_t>(field.format), output);
  }
}

void AppendField(types::Oid type, types::Format format, types::ValueView value,
                 const types::EvaluationContext& context, std::string& output) {
  AppendInt32(-1, output);
  if (value.is_null()) return;
  const size_t start = output.size();
  if (format == types::Format::kText) {
    types::AppendText(type, value, context, &output);
  } else {
    types::AppendBinary(type, value, context, &output);
  }
  StoreInt32(static_cast<int32_t>(output.size() - start), &output[start - 4]);
}

void AppendCopyResponse(bool is_copy_in, types::Format format, size_t column_count,
                        std::string& output) {
  const MessageScope message(is_copy_in ? 'G' : 'H', output);
  output.push_back(static_cast<char>(format));
  AppendInt16(static_cast<int16_t>(column_count), output);
  for (size_t i = 0; i < column_count; ++i) AppendInt16(static_cast<int16_t>(format), output);
}

}  // namespace kintsugi::pgwire
