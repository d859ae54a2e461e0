#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"

// LZ4 compression of copy chunks, for `repair_compression`.
namespace kintsugi::repair {

std::string CompressChunk(std::string_view chunk);
Status DecompressChunk(std::string_view compressed, std::span<char> chunk);

}  // namespace kintsugi::repair
