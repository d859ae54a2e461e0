#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/status.h"
#include "types/io.h"

// Decoders of what a client sends in protocol version 3.0. Views point into the input. Malformed
// input fails with 08P01.
namespace kintsugi::pgwire {

inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;
// The limit before a client is authenticated.
inline constexpr size_t kMaxStartupMessageBytes = 10000;

struct Frame {
  char type = '\0';  // '\0' for a startup packet.
  std::string_view payload;
  size_t size = 0;  // With the header. 0 if the input holds no complete frame yet.
};

// These read the first frame of `input`. They reject an invalid type or length from the header
// alone; the stream cannot be resynchronized afterwards.
Status ReadFrame(std::string_view input, size_t max_message_bytes, Frame& frame);
Status ReadStartupFrame(std::string_view input, Frame& frame);

struct StartupPacket {
  enum class Kind { kStartup, kTlsRequest, kGssRequest, kCancelRequest };
  Kind kind = Kind::kStartup;
  int minor_version = 0;
  std::vector<std::pair<std::string, std::string>> parameters;
  int32_t process_id = 0;
  int32_t secret_key = 0;
};
Result<StartupPacket> DecodeStartupPacket(std::string_view payload);

struct SaslInitialResponse {
  std::string_view mechanism;
  std::string_view data;
};
Result<SaslInitialResponse> DecodeSaslInitialResponse(std::string_view payload);

// For Query and CopyFail.
Result<std::string_view> DecodeText(std::string_view payload);

struct ParseMessage {
  std::string_view statement_name;
  std::string_view query;
  std::vector<types::Oid> parameter_types;  // 0 leaves a type to inference.
};
Result<ParseMessage> DecodeParse(std::string_view payload);

// Validated format codes: none (all text), one for all values, or one for each.
class FormatCodes {
 public:
  FormatCodes() = default;
  explicit FormatCodes(std::string_view encoded) : encoded_(encoded) {}

  size_t size() const { return encoded_.size() / 2; }
  bool Covers(size_t value_count) const { return size() <= 1 || size() == value_count; }
  types::Format GetFormat(size_t index) const {
    if (encoded_.empty()) return types::Format::kText;
    return static_cast<types::Format>(encoded_[size() == 1 ? 1 : 2 * index + 1]);
  }
  std::string_view encoded() const { return encoded_; }

 private:
  std::string_view encoded_;
};

struct BindMessage {
  std::string_view portal_name;
  std::string_view statement_name;
  FormatCodes parameter_formats;
  std::vector<std::optional<std::string_view>> parameters;  // nullopt is NULL.
  FormatCodes result_formats;
};
// Reuses the memory of `message`.
Status DecodeBind(std::string_view payload, BindMessage& message);

struct ExecuteMessage {
  std::string_view portal_name;
  uint64_t max_row_count = 0;  // 0 is unlimited.
};
Result<ExecuteMessage> DecodeExecute(std::string_view payload);

// The object of a Describe or Close message.
struct ObjectReference {
  bool is_portal = false;  // Otherwise a prepared statement.
  std::string_view name;
};
Result<ObjectReference> DecodeObjectReference(std::string_view payload);

}  // namespace kintsugi::pgwire
