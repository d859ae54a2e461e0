#pragma once

#include <string>
#include <string_view>

namespace kintsugi::repair {

inline constexpr size_t kPageHashSizeBytes = 16;

// Concatenates the 128-bit XXH3 of each page. The `seed` is random for each transfer, so that no
// row's content makes two pages collide.
std::string HashPages(std::string_view pages, uint64_t seed);

// See rpc::CopyRequest::omitted_page_mask.
uint64_t CountOmittedBytes(uint64_t omitted_page_mask);

}  // namespace kintsugi::repair
