#pragma once

#include <openssl/evp.h>

#include <string>
#include <string_view>

#include "types/registry/registry.h"

// Digests, and the random values that derive from them.
namespace kintsugi::types {

std::string ComputeDigest(const EVP_MD* algorithm, std::string_view bytes);
// Returns 16 unpredictable bytes of the statement's random sequence.
std::string DrawSecretBlock(EvaluationContext* context);
// Makes an RFC 4122 UUID of the first 16 of `bytes`.
std::string MakeUuid(std::string bytes, int version);
inline std::string GenerateRandomUuid(const Call& call) {
  return MakeUuid(DrawSecretBlock(call.context), 4);
}

}  // namespace kintsugi::types
