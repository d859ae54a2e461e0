#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <unicode/usprep.h>
#include <unicode/ustring.h>

#include <algorithm>
#include <vector>

#include "common/crypto.h"

namespace kintsugi::pgwire {
namespace {

constexpr int kIterationCount = 4096;
constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;
constexpr std::string_view kMechanism = "SCRAM-SHA-256";
constexpr std::string_view kBoundMechanism = "SCRAM-SHA-256-PLUS";

std::string EncodeBase64(const std::string& bytes) { return absl::Base64Escape(bytes); }

// SASLprep (RFC 4013). Like PostgreSQL and its clients, it keeps a password that it rejects.
std::string NormalizePassword(std::string_view password) {
  std::string original(password);
  const auto is_ascii = [](char byte) { return static_cast<signed char>(byte) >= 0; };
  if (std::all_of(password.begin(), password.end(), is_ascii)) return original;
  constexpr size_t kMaxNormalizationGrowth = 18;
  std::u16string input(password.size(), u'\0');
  std::u16string prepared(password.size() * kMaxNormalizationGrowth, u'\0');
  std::string output(prepared.size() * 3, '\0');
  UErrorCode error = U_ZERO_ERROR;
  int32_t length = 0;
  u_strFromUTF8(input.data(), input.size(), &length, password.data(), password.size(), &error);
  const icu::LocalUStringPrepProfilePointer profile(
      usprep_openByType(USPREP_RFC4013_SASLPREP, &error));
  length = usprep_prepare(profile.getAlias(), input.data(), length, prepared.data(),
                          prepared.size(), USPREP_DEFAULT, nullptr, &error);
  u_strToUTF8(output.data(), output.size(), &length, prepared.data(), length, &error);
  if (U_FAILURE(error) || length == 0) return original;
  output.resize(length);
  return output;
}

Status MakeMalformedError(std::string detail) {
  return Error{.sqlstate = std::string(sqlstate::kProtocolViolation),
               .message = "malformed SCRAM message",
               .detail = std::move(detail)};
}

std::vector<std::string> SplitAttributes(std::string_view message) {
  return absl::StrSplit(std::string(message), ',');
}

}  // namespace

std::string DeriveSaltedPassword(std::string_view password, std::string_view salt,
                                 int iteration_count) {
  const std::string normalized = NormalizePassword(password);
  std::string salted(kKeyBytes, '\0');
  KINTSUGI_CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), normalized.size(),
                                   reinterpret_cast<const unsigned char*>(salt.data()), salt.size(),
                                   iteration_count, EVP_sha256(), kKeyBytes,
                                   reinterpret_cast<unsigned char*>(salted.data())) == 1);
  return salted;
}

ScramVerifier ComputeScramVerifier(std::string_view password, std::string_view salt) {
  const std::string salted = DeriveSaltedPassword(password, salt, kIterationCount);
  return {kIterationCount, std::string(salt),
          ComputeSha256(ComputeHmacSha256(salted, "Client Key")),
          ComputeHmacSha256(salted, "Server Key")};
}

std::string DeriveScramSalt(std::string_view user_name, std::string_view secret) {
  return ComputeHmacSha256(secret, fmt::format("SCRAM salt {}", user_name))
      .substr(0, kScramSaltBytes);
}

ScramVerifier MakeMockScramVerifier(std::string_view user_name, std::string_view secret) {
  const std::string zero_key(kKeyBytes, '\0');
  return {kIterationCount, DeriveScramSalt(user_name, secret), zero_key, zero_key};
}

std::string FormatScramVerifier(const ScramVerifier& verifier) {
  return fmt::format("{}${}:{}${}:{}", kMechanism, verifier.iteration_count,
                     EncodeBase64(verifier.salt), EncodeBase64(verifier.stored_key),
                     EncodeBase64(verifier.server_key));
}

std::optional<ScramVerifier> ParseScramVerifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid = parts.size() == 5 && parts[0] == kMechanism &&
                        absl::SimpleAtoi(parts[1], &verifier.iteration_count) &&
                        absl::Base64Unescape(parts[2], &verifier.salt) &&
                        absl::Base64Unescape(parts[3], &verifier.stored_key) &&
                        absl::Base64Unescape(parts[4], &verifier.server_key) &&
                        verifier.iteration_count > 0 && verifier.stored_key.size() == kKeyBytes &&
                        verifier.server_key.size() == kKeyBytes;
  if (!is_valid) return std::nullopt;
  return verifier;
}

ScramExchange::ScramExchange(ScramVerifier verifier, std::string_view random_bytes,
                             std::string certificate_hash)
    : verifier_(std::move(verifier)),
      nonce_(EncodeBase64(std::string(random_bytes))),
      certificate_hash_(std::move(certificate_hash)) {}

std::string ScramExchange::ListMechanisms() const {
  std::string list;
  if (!certificate_hash_.empty()) list.append(kBoundMechanism).push_back('\0');
  return list.append(kMechanism).append(2, '\0');
}

Result<std::string> ScramExchange::HandleClientFirst(std::string_view mechanism,
                                                     std::string_view message) {
  const bool is_bound = mechanism == kBoundMechanism && !certificate_hash_.empty();
  if (!is_bound && mechanism != kMechanism) {
    return MakeError(sqlstate::kProtocolViolation,
                     "client selected an invalid SASL authentication mechanism");
  }
  const std::vector<std::string> attributes = SplitAttributes(message);
  if (attributes.size() < 4 || !attributes[2].starts_with("n=") ||
      !attributes[3].starts_with("r=") || attributes[3].size() == 2) {
    return MakeMalformedError("The client-first-message needs the attributes n and r.");
  }
  if (!attributes[1].empty()) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "client uses authorization identity, but it is not supported");
  }
  // The flag "y" on a connection that offers channel binding means that the offer was removed.
  const std::string& flag = attributes[0];
  const bool is_flag_valid = is_bound ? flag == "p=tls-server-end-point"
                                      : flag == "n" || (flag == "y" && certificate_hash_.empty());
  if (!is_flag_valid) {
    return MakeError(sqlstate::kInvalidAuthorization, "SCRAM channel binding negotiation error");
  }
  const std::string header = flag + ",,";
  expected_channel_binding_ = EncodeBase64(is_bound ? header + certificate_hash_ : header);
  nonce_.insert(0, attributes[3], 2);
  std::string reply = fmt::format("r={},s={},i={}", nonce_, EncodeBase64(verifier_.salt),
                                  verifier_.iteration_count);
  transcript_ = fmt::format("{},{},", message.substr(header.size()), reply);
  return reply;
}

Result<std::string> ScramExchange::HandleClientFinal(std::string_view message) {
  const std::vector<std::string> attributes = SplitAttributes(message);
  std::string client_key;
  if (transcript_.empty() || attributes.size() < 3 || !attributes.back().starts_with("p=") ||
      !absl::Base64Unescape(attributes.back().substr(2), &client_key) ||
      client_key.size() != kKeyBytes) {
    return MakeMalformedError("The client-final-message needs the attributes c, r and p.");
  }
  if (attributes[0] != "c=" + expected_channel_binding_) {
    return MakeError(sqlstate::kInvalidAuthorization, "SCRAM channel binding check failed");
  }
  if (attributes[1] != "r=" + nonce_) return MakeMalformedError("The nonce does not match.");
  transcript_.append(message.substr(0, message.size() - attributes.back().size() - 1));
  const std::string signature = ComputeHmacSha256(verifier_.stored_key, transcript_);
  for (size_t i = 0; i < kKeyBytes; ++i) client_key[i] ^= signature[i];
  if (!AreSecretsEqual(ComputeSha256(client_key), verifier_.stored_key)) {
    return MakeError(sqlstate::kInvalidPassword, "password authentication failed");
  }
  return "v=" + EncodeBase64(ComputeHmacSha256(verifier_.server_key, transcript_));
}

}  // namespace kintsugi::pgwire
