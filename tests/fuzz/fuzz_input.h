#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>
#include <string_view>

namespace kintsugi::fuzz {

// Consumes a fuzzer's input from the front. Past its end, bytes are zero.
class FuzzInput {
 public:
  FuzzInput(const uint8_t* data, size_t size)
      : remaining_(size == 0 ? "" : reinterpret_cast<const char*>(data), size) {}

  bool empty() const { return remaining_.empty(); }
  std::string_view TakeBytes(size_t size) {
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(bytes.size());
    return bytes;
  }
  std::string_view TakeRest() { return TakeBytes(remaining_.size()); }
  uint8_t TakeByte() { return empty() ? 0 : TakeBytes(1)[0]; }
  // A size byte, and that many bytes.
  std::string_view TakeChunk() { return TakeBytes(TakeByte()); }
  template <typename Container>
  const auto& TakeElement(const Container& elements) {
    return elements[TakeByte() % std::size(elements)];
  }

 private:
  std::string_view remaining_;
};

}  // namespace kintsugi::fuzz
