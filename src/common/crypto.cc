#include "common/crypto.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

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

HmacContext::HmacContext(std::string_view key) : context_(nullptr, EVP_MAC_CTX_free) {
  const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> algorithm(
      EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  KINTSUGI_CHECK(algorithm != nullptr);
  context_.reset(EVP_MAC_CTX_new(algorithm.get()));
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  KINTSUGI_CHECK(context_ != nullptr);
  KINTSUGI_CHECK(EVP_MAC_init(context_.get(), reinterpret_cast<const unsigned char*>(key.data()),
                              key.size(), parameters.data()));
}

std::string HmacContext::ComputeDigest(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  size_t size = 0;
  KINTSUGI_CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr));  // Keeps the key.
  KINTSUGI_CHECK(EVP_MAC_update(context_.get(), reinterpret_cast<const unsigned char*>(data.data()),
                                data.size()));
  KINTSUGI_CHECK(EVP_MAC_final(context_.get(), reinterpret_cast<unsigned char*>(digest.data()),
                               &size, digest.size()));
  return digest;
}

bool AreSecretsEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace kintsugi
