// The functions of the extensions pgcrypto and uuid-ossp. See types/extensions.h for their names.

#include <crypt.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <charconv>
#include <map>

#include "types/builtins/builtins.h"
#include "types/builtins/digests.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

constexpr int kMaxRandomByteCount = 1024;
// One call cannot be cancelled, and takes about a second at this cost.
constexpr int kMaxBlowfishCost = 14;

const EVP_MD* ResolveAlgorithm(string_view name) {
  // OpenSSL would otherwise search its providers for each digest.
  static const auto* const algorithms = [] {
    auto* map = new std::map<std::string, const EVP_MD*>;
    for (const char* entry : {"md5", "sha1", "sha224", "sha256", "sha384", "sha512"})
      (*map)[entry] = EVP_MD_fetch(nullptr, entry, nullptr);
    return map;
  }();
  const auto entry = algorithms->find(ConvertToLower(name));
  if (entry != algorithms->end() && entry->second != nullptr) return entry->second;
  // The others depend on the version of OpenSSL, which may differ between placements.
  if (EVP_get_digestbyname(std::string(name).c_str()) != nullptr)
    FailUnsupported(fmt::format("hash algorithm \"{}\"", name));
  Fail(sqlstate::kInvalidParameterValue, "Cannot use \"{}\": No such hash algorithm", name);
}

std::string ComputeHmac(string_view data, string_view key, string_view algorithm) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  if (HMAC(ResolveAlgorithm(algorithm), key.empty() ? "" : key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(data.data()), data.size(), digest,
           &size) == nullptr) {
    Fail(sqlstate::kInternalError, "could not compute {} HMAC", algorithm);
  }
  return {reinterpret_cast<const char*>(digest), size};
}

std::string GenerateRandomBytes(const Call& call, int64_t count) {
  if (count < 1 || count > kMaxRandomByteCount)
    ThrowFailure(sqlstate::kExternalRoutineException, "Length not in range");
  std::string bytes;
  while (std::ssize(bytes) < count) bytes += DrawSecretBlock(call.context);
  bytes.resize(count);
  return bytes;
}

std::string GenerateSalt(const Call& call) {
  constexpr int kDefaultBlowfishCost = 6;
  const std::string algorithm = ConvertToLower(call[0].bytes());
  const int64_t cost = call.size() > 1 ? call[1].integer() : 0;
  const bool is_blowfish = algorithm == "bf";
  if (algorithm == "des" || algorithm == "xdes") FailUnsupported("gen_salt for DES");
  if (!is_blowfish && algorithm != "md5")
    ThrowFailure(sqlstate::kInvalidParameterValue, "gen_salt: Unknown salt algorithm");
  if (is_blowfish && cost != 0 && (cost < 4 || cost > 31))
    ThrowFailure(sqlstate::kInvalidParameterValue, "gen_salt: Incorrect number of rounds");
  const std::string bytes = DrawSecretBlock(call.context);
  char salt[CRYPT_GENSALT_OUTPUT_SIZE];
  if (crypt_gensalt_rn(is_blowfish ? "$2a$" : "$1$",
                       !is_blowfish ? 0
                       : cost != 0  ? cost
                                    : kDefaultBlowfishCost,
                       bytes.data(), static_cast<int>(bytes.size()), salt,
                       sizeof(salt)) == nullptr) {
    Fail(sqlstate::kInternalError, "could not generate a salt for algorithm \"{}\"", algorithm);
  }
  return salt;
}

std::string HashPassword(string_view password, string_view salt) {
  // MD5 takes about as long as Blowfish with this cost.
  int cost = 2;
  if (salt.starts_with("$2a$") || salt.starts_with("$2x$")) {
    std::from_chars(salt.begin() + 4, salt.end(), cost);
  } else if (!salt.starts_with("$1$")) {
    if (salt.size() >= 2) FailUnsupported("crypt with DES");
    cost = -1;
  }
  if (cost > kMaxBlowfishCost)
    FailUnsupported(fmt::format("crypt with a cost above {}", kMaxBlowfishCost));
  const auto state = std::make_unique<crypt_data>();
  constexpr uint64_t kWorkPerRound = 3000;
  if (cost >= 0) {
    CheckWork(kWorkPerRound << cost);
    // Blowfish reads 72 bytes, and the library refuses much longer input.
    if (salt[1] == '2') password = password.substr(0, 72);
    if (password.size() >= CRYPT_MAX_PASSPHRASE_SIZE)
      FailUnsupported("crypt of such a long password");
    const char* hash = crypt_rn(std::string(password).c_str(), std::string(salt).c_str(),
                                state.get(), sizeof(crypt_data));
    if (hash != nullptr) return hash;
  }
  ThrowFailure(sqlstate::kInvalidParameterValue, "invalid salt");
}

void AddPgcrypto(Registry& registry) {
  for (const Oid type : {kText, kBytea}) {
    registry.Add("pgcrypto.digest", {type, kText}, kBytea,
                 [](string_view data, string_view algorithm) {
                   return ComputeDigest(ResolveAlgorithm(algorithm), data);
                 });
    registry.Add("pgcrypto.hmac", {type, type, kText}, kBytea, ComputeHmac);
  }
  registry.Add("pgcrypto.crypt", {kText, kText}, kText, HashPassword);
  registry.Add("pgcrypto.gen_salt", {kText}, kText, GenerateSalt).SetVolatile();
  registry.Add("pgcrypto.gen_salt", {kText, kInt4}, kText, GenerateSalt).SetVolatile();
  registry.Add("pgcrypto.gen_random_bytes", {kInt4}, kBytea, GenerateRandomBytes).SetVolatile();
  registry.Add("pgcrypto.gen_random_uuid", {}, kUuid, GenerateRandomUuid).SetVolatile();
  for (const char* name :
       {"armor", "dearmor", "decrypt", "decrypt_iv", "encrypt", "encrypt_iv", "pgp_armor_headers",
        "pgp_key_id", "pgp_pub_decrypt", "pgp_pub_decrypt_bytea", "pgp_pub_encrypt",
        "pgp_pub_encrypt_bytea", "pgp_sym_decrypt", "pgp_sym_decrypt_bytea", "pgp_sym_encrypt",
        "pgp_sym_encrypt_bytea"}) {
    registry.Declare(fmt::format("pgcrypto.{}", name), {kAny}, kBytea).SetVariadic();
  }
}

void AddUuidOssp(Registry& registry) {
  registry.Add("uuid-ossp.uuid_generate_v4", {}, kUuid, GenerateRandomUuid).SetVolatile();
  // The clock sequence and the node are random, since no placement may use its machine's address.
  for (const char* name : {"uuid-ossp.uuid_generate_v1", "uuid-ossp.uuid_generate_v1mc"}) {
    registry
        .Add(name, {}, kUuid,
             [](const Call& call) {
               constexpr uint64_t kTicksBeforeUnixEpoch = 0x01B2'1DD2'1381'4000;
               const uint64_t ticks =
                   kTicksBeforeUnixEpoch +
                   10 * (call.context->statement_timestamp + kEpochUnixMicroseconds);
               std::string bytes;
               AppendBigEndian<uint32_t>(ticks, &bytes);
               AppendBigEndian<uint16_t>(ticks >> 32, &bytes);
               AppendBigEndian<uint16_t>(ticks >> 48, &bytes);
               bytes += DrawSecretBlock(call.context);
               bytes[10] |= 1;  // The multicast bit.
               return MakeUuid(std::move(bytes), 1);
             })
        .SetVolatile();
  }
  for (const int version : {3, 5}) {
    registry.Add(
        fmt::format("uuid-ossp.uuid_generate_v{}", version), {kUuid, kText}, kUuid,
        [version](const Call& call) {
          const std::string input = std::string(call[0].bytes()).append(call[1].bytes());
          return Value::Blob(MakeUuid(
              ComputeDigest(ResolveAlgorithm(version == 3 ? "md5" : "sha1"), input), version));
        });
  }
  const auto add_constant = [&](string_view name, string_view text) {
    registry.Add(fmt::format("uuid-ossp.uuid_{}", name), {}, kUuid,
                 [bytes = ParseUuid(text)](const Call&) { return Value::Blob(bytes); });
  };
  add_constant("nil", "00000000-0000-0000-0000-000000000000");
  add_constant("ns_dns", "6ba7b810-9dad-11d1-80b4-00c04fd430c8");
  add_constant("ns_url", "6ba7b811-9dad-11d1-80b4-00c04fd430c8");
  add_constant("ns_oid", "6ba7b812-9dad-11d1-80b4-00c04fd430c8");
  add_constant("ns_x500", "6ba7b814-9dad-11d1-80b4-00c04fd430c8");
}

}  // namespace

void RegisterExtensionFunctions(Registry& registry) {
  AddPgcrypto(registry);
  AddUuidOssp(registry);
}

}  // namespace kintsugi::types
