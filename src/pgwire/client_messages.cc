#include "pgwire/client_messages.h"

#include <algorithm>

#include "pgwire/bytes.h"

namespace kintsugi::pgwire {
namespace {

constexpr size_t kLengthBytes = 4;
constexpr int32_t kCancelRequestCode = 80877102;
constexpr int32_t kTlsRequestCode = 80877103;
constexpr int32_t kGssRequestCode = 80877104;

Status CheckComplete(const ByteReader& reader) {
  if (reader.is_complete()) return {};
  if (reader.has_failed()) {
    return MakeError(sqlstate::kProtocolViolation, "insufficient data left in message");
  }
  return MakeError(sqlstate::kProtocolViolation, "invalid message format");
}

bool IsClientMessageType(char type) {
  switch (type) {
    case 'B':
    case 'C':
    case 'D':
    case 'E':
    case 'F':
    case 'H':
    case 'P':
    case 'Q':
    case 'S':
    case 'X':
    case 'c':
    case 'd':
    case 'f':
    case 'p':
      return true;
    default:
      return false;
  }
}

Status ReadFormatCodes(ByteReader& reader, FormatCodes& codes) {
  const std::string_view encoded = reader.ReadBytes(2 * size_t{reader.ReadUint16()});
  for (size_t offset = 0; offset < encoded.size(); offset += 2) {
    const int code = LoadInt16(encoded.data() + offset);
    if (code != 0 && code != 1) {
      return MakeError(sqlstate::kInvalidParameterValue, "unsupported format code: {}", code);
    }
  }
  codes = FormatCodes(encoded);
  return {};
}

}  // namespace

Status ReadFrame(std::string_view input, size_t max_message_bytes, Frame& frame) {
  frame.size = 0;
  if (input.size() < 1 + kLengthBytes) return {};
  if (!IsClientMessageType(input[0])) {
    return MakeError(sqlstate::kProtocolViolation, "invalid frontend message type {}",
                     static_cast<int>(static_cast<uint8_t>(input[0])));
  }
  const int32_t signed_length = LoadInt32(input.data() + 1);
  if (signed_length < static_cast<int32_t>(kLengthBytes)) {
    return MakeError(sqlstate::kProtocolViolation, "invalid message length {}", signed_length);
  }
  const auto length = static_cast<size_t>(signed_length);
  if (length > max_message_bytes) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "message of {} bytes exceeds the limit of {} bytes", length,
                     max_message_bytes);
  }
  if (input.size() < 1 + length) return {};
  frame = {input[0], input.substr(1 + kLengthBytes, length - kLengthBytes), 1 + length};
  return {};
}

Status ReadStartupFrame(std::string_view input, Frame& frame) {
  frame.size = 0;
  if (input.size() < kLengthBytes) return {};
  const auto length = static_cast<uint32_t>(LoadInt32(input.data()));
  if (length < 2 * kLengthBytes || length > kMaxStartupMessageBytes) {
    return MakeError(sqlstate::kProtocolViolation, "invalid length of startup packet");
  }
  if (input.size() < length) return {};
  frame = {'\0', input.substr(kLengthBytes, length - kLengthBytes), length};
  return {};
}

Result<StartupPacket> DecodeStartupPacket(std::string_view payload) {
  ByteReader reader(payload);
  StartupPacket packet;
  const int32_t code = reader.ReadInt32();
  if (code == kTlsRequestCode) {
    packet.kind = StartupPacket::Kind::kTlsRequest;
  } else if (code == kGssRequestCode) {
    packet.kind = StartupPacket::Kind::kGssRequest;
  } else if (code == kCancelRequestCode) {
    packet.kind = StartupPacket::Kind::kCancelRequest;
    packet.process_id = reader.ReadInt32();
    packet.secret_key = reader.ReadInt32();
  } else {
    const uint32_t major_version = static_cast<uint32_t>(code) >> 16;
    packet.minor_version = code & 0xffff;
    if (major_version != 3) {
      return MakeError(sqlstate::kFeatureNotSupported,
                       "unsupported frontend protocol {}.{}: server supports 3.0 to 3.0",
                       major_version, packet.minor_version);
    }
    for (std::string_view name = reader.ReadCString(); !name.empty(); name = reader.ReadCString()) {
      packet.parameters.emplace_back(name, reader.ReadCString());
    }
  }
  RETURN_IF_ERROR(CheckComplete(reader));
  return packet;
}

Result<SaslInitialResponse> DecodeSaslInitialResponse(std::string_view payload) {
  ByteReader reader(payload);
  SaslInitialResponse response;
  response.mechanism = reader.ReadCString();
  response.data = reader.ReadBytes(std::max(reader.ReadInt32(), 0));
  RETURN_IF_ERROR(CheckComplete(reader));
  return response;
}

Result<std::string_view> DecodeText(std::string_view payload) {
  ByteReader reader(payload);
  const std::string_view text = reader.ReadCString();
  RETURN_IF_ERROR(CheckComplete(reader));
  return text;
}

Result<ParseMessage> DecodeParse(std::string_view payload) {
  ByteReader reader(payload);
  ParseMessage message;
  message.statement_name = reader.ReadCString();
  message.query = reader.ReadCString();
  const size_t type_count = reader.ReadUint16();
  for (size_t i = 0; i < type_count && !reader.has_failed(); ++i) {
    message.parameter_types.push_back(reader.ReadInt32());
  }
  RETURN_IF_ERROR(CheckComplete(reader));
  return message;
}

Status DecodeBind(std::string_view payload, BindMessage& message) {
  ByteReader reader(payload);
  message.portal_name = reader.ReadCString();
  message.statement_name = reader.ReadCString();
  RETURN_IF_ERROR(ReadFormatCodes(reader, message.parameter_formats));
  const size_t parameter_count = reader.ReadUint16();
  message.parameters.clear();
  for (size_t i = 0; i < parameter_count && !reader.has_failed(); ++i) {
    const int32_t length = reader.ReadInt32();
    if (length == -1) {
      message.parameters.emplace_back();
    } else {
      message.parameters.emplace_back(reader.ReadBytes(static_cast<uint32_t>(length)));
    }
  }
  RETURN_IF_ERROR(ReadFormatCodes(reader, message.result_formats));
  RETURN_IF_ERROR(CheckComplete(reader));
  if (!message.parameter_formats.Covers(parameter_count)) {
    return MakeError(sqlstate::kProtocolViolation,
                     "bind message has {} parameter formats but {} parameters",
                     message.parameter_formats.size(), parameter_count);
  }
  return {};
}

Result<ExecuteMessage> DecodeExecute(std::string_view payload) {
  ByteReader reader(payload);
  ExecuteMessage message;
  message.portal_name = reader.ReadCString();
  message.max_row_count = std::max(reader.ReadInt32(), 0);
  RETURN_IF_ERROR(CheckComplete(reader));
  return message;
}

Result<ObjectReference> DecodeObjectReference(std::string_view payload) {
  ByteReader reader(payload);
  const char kind = reader.ReadByte();
  const std::string_view name = reader.ReadCString();
  RETURN_IF_ERROR(CheckComplete(reader));
  if (kind != 'P' && kind != 'S') {
    return MakeError(sqlstate::kProtocolViolation, "invalid DESCRIBE or CLOSE message subtype {}",
                     static_cast<int>(kind));
  }
  return ObjectReference{.is_portal = kind == 'P', .name = name};
}

}  // namespace kintsugi::pgwire
