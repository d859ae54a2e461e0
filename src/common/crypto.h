#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

namespace kintsugi {

// Both return 32 raw bytes.
std::string ComputeSha256(std::string_view data);
std::string ComputeHmacSha256(std::string_view key, std::string_view data);

// ComputeHmacSha256() for many short messages, without OpenSSL's set-up for each.
class HmacContext {
 public:
  explicit HmacContext(std::string_view key);
  std::string ComputeDigest(std::string_view data);

 private:
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context_;
};

// Compares in a time that does not depend on the content.
bool AreSecretsEqual(std::string_view left, std::string_view right);

}  // namespace kintsugi
