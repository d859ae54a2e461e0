#pragma once

#include <string>
#include <string_view>

namespace kintsugi {

// Both return 32 raw bytes.
std::string ComputeSha256(std::string_view data);
std::string ComputeHmacSha256(std::string_view key, std::string_view data);

// Compares in a time that does not depend on the content.
bool AreSecretsEqual(std::string_view left, std::string_view right);

}  // namespace kintsugi
