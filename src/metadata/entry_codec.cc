#include "metadata/entry_codec.h"

#include <zstd.h>

#include <climits>

#include "common/check.h"

namespace kintsugi::metadata {
namespace {

constexpr int kCompressionLevel = 1;

bool IsCompressed(const std::string& data) { return data.starts_with('\0'); }

}  // namespace

std::string CompressEntry(std::string data) {
  std::string compressed(1 + ZSTD_compressBound(data.size()), '\0');
  const size_t frame_bytes = ZSTD_compress(compressed.data() + 1, compressed.size() - 1,
                                           data.data(), data.size(), kCompressionLevel);
  KINTSUGI_CHECK(ZSTD_isError(frame_bytes) == 0);
  if (1 + frame_bytes >= data.size()) return data;
  return compressed.substr(0, 1 + frame_bytes);
}

bool ParseEntry(const std::string& data, CommandBatch* batch) {
  if (!IsCompressed(data)) return batch->ParseFromString(data);
  const size_t size_bytes = GetUncompressedEntrySize(data);
  if (size_bytes > INT_MAX) return false;  // Includes zstd's error values.
  std::string bytes(size_bytes, '\0');
  return ZSTD_decompress(bytes.data(), size_bytes, data.data() + 1, data.size() - 1) ==
             size_bytes &&
         batch->ParseFromString(bytes);
}

size_t GetUncompressedEntrySize(const std::string& data) {
  return IsCompressed(data) ? ZSTD_getFrameContentSize(data.data() + 1, data.size() - 1)
                            : data.size();
}

}  // namespace kintsugi::metadata
