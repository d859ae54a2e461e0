#include "types/builtins/digests.h"

#include "types/builtins/builtins.h"

namespace kintsugi::types {

std::string ComputeDigest(const EVP_MD* algorithm, std::string_view bytes) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest, &size, algorithm, nullptr) != 1) {
    Fail(sqlstate::kInternalError, "could not compute {} digest", EVP_MD_get0_name(algorithm));
  }
  return {reinterpret_cast<const char*>(digest), size};
}

// Replay depends on these exact values, with and without a key.
std::string DrawSecretBlock(EvaluationContext* context) {
  std::string bytes;
  AppendBigEndian(DrawRandomBits(context), &bytes);
  AppendBigEndian(DrawRandomBits(context) ^ context->statement_timestamp, &bytes);
  const auto [high, low] = context->uuid_key;
  if (high == 0 && low == 0) return bytes;
  AppendBigEndian(high, &bytes);
  AppendBigEndian(low, &bytes);
  return ComputeDigest(EVP_sha256(), bytes).substr(0, kUuidSize);
}

std::string MakeUuid(std::string bytes, int version) {
  bytes.resize(kUuidSize);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);  // The variant.
  return bytes;
}

}  // namespace kintsugi::types
