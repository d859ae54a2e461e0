#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

// Network byte order primitives of the client protocol.
namespace kintsugi::pgwire {

inline int16_t LoadInt16(const char* bytes) {
  uint16_t bits = 0;
  std::memcpy(&bits, bytes, sizeof(bits));
  return static_cast<int16_t>(__builtin_bswap16(bits));
}

inline int32_t LoadInt32(const char* bytes) {
  uint32_t bits = 0;
  std::memcpy(&bits, bytes, sizeof(bits));
  return static_cast<int32_t>(__builtin_bswap32(bits));
}

inline void StoreInt32(int32_t value, char* bytes) {
  const uint32_t bits = __builtin_bswap32(static_cast<uint32_t>(value));
  std::memcpy(bytes, &bits, sizeof(bits));
}

inline void AppendInt16(int16_t value, std::string& output) {
  output.push_back(static_cast<char>(value >> 8));
  output.push_back(static_cast<char>(value));
}

inline void AppendInt32(int32_t value, std::string& output) {
  char bytes[sizeof(value)];
  StoreInt32(value, bytes);
  output.append(bytes, sizeof(bytes));
}

// Appends `text` up to its first zero byte, and a terminator.
inline void AppendCString(std::string_view text, std::string& output) {
  output.append(text.substr(0, text.find('\0')));
  output.push_back('\0');
}

// Reads untrusted bytes. A read past the end returns zero or no bytes and sets has_failed().
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool has_failed() const { return has_failed_; }
  // Whether every read succeeded and no bytes remain.
  bool is_complete() const { return !has_failed_ && remaining_.empty(); }
  std::string_view remaining() const { return remaining_; }

  std::string_view ReadBytes(size_t size) {
    if (size > remaining_.size()) {
      has_failed_ = true;
      remaining_ = {};
      return {};
    }
    const std::string_view bytes(remaining_.data(), size);
    remaining_.remove_prefix(size);
    return bytes;
  }
  char ReadByte() {
    const std::string_view bytes = ReadBytes(1);
    return bytes.empty() ? '\0' : bytes[0];
  }
  uint16_t ReadUint16() {
    const std::string_view bytes = ReadBytes(2);
    return bytes.empty() ? 0 : static_cast<uint16_t>(LoadInt16(bytes.data()));
  }
  int32_t ReadInt32() {
    const std::string_view bytes = ReadBytes(4);
    return bytes.empty() ? 0 : LoadInt32(bytes.data());
  }
  std::string_view ReadCString() {
    const std::string_view text = ReadBytes(remaining_.find('\0'));
    ReadBytes(1);
    return text;
  }

 private:
  std::string_view remaining_;
  bool has_failed_ = false;
};

}  // namespace kintsugi::pgwire
