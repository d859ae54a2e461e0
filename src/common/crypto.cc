#include "common/crypto.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/check.h"

namespace kintsugi {

std::string ComputeSha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  KINTSUGI_CHECK(SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(),
                        reinterpret_cast<unsigned char*>(digest.data())));
  return digest;
}

std::string ComputeHmacSha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  KINTSUGI_CHECK(HMAC(EVP_sha256(), key.empty() ? "" : key.data(), key.size(),
                      reinterpret_cast<const unsigned char*>(data.data()), data.size(),
                      reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return digest;
}

bool AreSecretsEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace kintsugi
