#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "pgwire/bytes.h"
#include "types/io.h"

// Encoders of what a server sends. Each appends one whole message to `output`.
namespace kintsugi::pgwire {

// Appends a message header, and fills in its length on destruction.
class MessageScope {
 public:
  MessageScope(char type, std::string& output) : output_(output), offset_(output.size() + 1) {
    const char header[] = {type, 0, 0, 0, 0};
    output.append(header, sizeof(header));
  }
  MessageScope(const MessageScope&) = delete;
  MessageScope& operator=(const MessageScope&) = delete;
  ~MessageScope() { StoreInt32(static_cast<int32_t>(output_.size() - offset_), &output_[offset_]); }

 private:
  std::string& output_;
  size_t offset_;
};

// Messages without a payload.
enum class Signal : char {
  kParseComplete = '1',
  kBindComplete = '2',
  kCloseComplete = '3',
  kEmptyQueryResponse = 'I',
  kCopyDone = 'c',
  kNoData = 'n',
  kPortalSuspended = 's',
};
inline void AppendSignal(Signal signal, std::string& output) {
  const char message[] = {static_cast<char>(signal), 0, 0, 0, 4};
  output.append(message, sizeof(message));
}

enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };
inline void AppendReadyForQuery(TransactionStatus status, std::string& output) {
  const char message[] = {'Z', 0, 0, 0, 5, static_cast<char>(status)};
  output.append(message, sizeof(message));
}

enum class Authentication : int32_t { kOk = 0, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };
void AppendAuthentication(Authentication code, std::string_view data, std::string& output);
void AppendNegotiateProtocolVersion(std::span<const std::string> unknown_options,
                                    std::string& output);
void AppendBackendKeyData(int32_t process_id, int32_t secret_key, std::string& output);
void AppendParameterStatus(std::string_view name, std::string_view value, std::string& output);

enum class Severity { kDebug, kLog, kInfo, kNotice, kWarning, kError, kFatal };
// Appends a NoticeResponse or an ErrorResponse.
void AppendDiagnostic(Severity severity, const Error& error, std::string& output,
                      std::string_view routine_name = {}, std::string_view schema_name = {});

void AppendCommandComplete(std::string_view tag, std::string& output);
// The tag is `prefix` followed by `row_count`.
void AppendCommandComplete(std::string_view prefix, uint64_t row_count, std::string& output);

void AppendParameterDescription(std::span<const types::Type> parameter_types, std::string& output);

struct FieldDescription {
  std::string_view name;
  types::Type type;
  types::Oid table_oid = 0;
  int16_t column_number = 0;
  types::Format format = types::Format::kText;
};
void AppendRowDescription(std::span<const FieldDescription> fields, std::string& output);

// Appends the length and bytes of one value of a DataRow or of a binary COPY row.
void AppendField(types::Oid type, types::Format format, types::ValueView value,
                 const types::EvaluationContext& context, std::string& output);

// Appends a CopyInResponse or a CopyOutResponse.
void AppendCopyResponse(bool is_copy_in, types::Format format, size_t column_count,
                        std::string& output);

}  // namespace kintsugi::pgwire
