#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

// LZ4 compression of copy chunks, for `repair_compression`. It is off by default, because it costs
// more CPU than it saves on a fast network. Turn it on where the network is slower than the disks:
// see journal/trade-offs.md.
namespace kintsugi::repair {

std::string CompressChunk(std::string_view chunk);
Result<std::string> DecompressChunk(std::string_view compressed, uint64_t size_bytes);

}  // namespace kintsugi::repair
