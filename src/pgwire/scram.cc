#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/usprep.h>

#include <algorithm>
#include <array>
#include <vector>

#include "common/crypto.h"

namespace kintsugi::pgwire {
namespace {

constexpr int kIterationCount = 4096;
constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;
constexpr std::string_view kMechanism = "SCRAM-SHA-256";
constexpr std::string_view kBoundMechanism = "SCRAM-SHA-256-PLUS";

std::string EncodeBase64(const std::string& bytes) { return absl::Base64Escape(bytes); }

// The mapping step of SASLprep for one character. Returns false if it is prohibited or unassigned.
bool AppendMappedCharacter(UChar32 character, icu::UnicodeString& output) {
  constexpr UChar32 kZeroWidthSpace = 0x200B;
  if (u_charType(character) == U_SPACE_SEPARATOR || character == kZeroWidthSpace) {
    output.append(u' ');
    return true;
  }
  // ICU normalizes first, which would hide these two prohibited tone marks.
  if (character == 0x340 || character == 0x341) return false;
  UErrorCode error = U_ZERO_ERROR;
  const icu::LocalUStringPrepProfilePointer profile(
      usprep_openByType(USPREP_RFC4013_SASLPREP, &error));
  const icu::UnicodeString input(character);
  std::array<char16_t, 32> prepared{};
  const int32_t length =
      usprep_prepare(profile.getAlias(), input.getBuffer(), input.length(), prepared.data(),
                     prepared.size(), USPREP_DEFAULT, nullptr, &error);
  if (U_FAILURE(error) && error != U_STRINGPREP_CHECK_BIDI_ERROR) return false;
  if (U_FAILURE(error) || length > 0) output.append(character);
  return true;
}

// SASLprep is defined on Unicode 3.2, and ICU knows only the current directions.
UCharDirection GetUnicode32Direction(UChar32 character) {
  struct Range {
    UChar32 first;
    UChar32 last;
    UCharDirection direction;
  };
  static constexpr Range kChangedRanges[] = {
      {0x06DD, 0x06DD, U_RIGHT_TO_LEFT},   {0x070F, 0x070F, U_OTHER_NEUTRAL},
      {0x0CBF, 0x0CBF, U_OTHER_NEUTRAL},   {0x0CC6, 0x0CC6, U_OTHER_NEUTRAL},
      {0x1734, 0x1734, U_OTHER_NEUTRAL},   {0x17B4, 0x17B5, U_LEFT_TO_RIGHT},
      {0x1885, 0x1886, U_LEFT_TO_RIGHT},   {0x2132, 0x2132, U_OTHER_NEUTRAL},
      {0x2800, 0x28FF, U_OTHER_NEUTRAL},   {0x302E, 0x302F, U_OTHER_NEUTRAL},
      {0x1D6DB, 0x1D6DB, U_LEFT_TO_RIGHT}, {0x1D715, 0x1D715, U_LEFT_TO_RIGHT},
      {0x1D74F, 0x1D74F, U_LEFT_TO_RIGHT}, {0x1D789, 0x1D789, U_LEFT_TO_RIGHT},
      {0x1D7C3, 0x1D7C3, U_LEFT_TO_RIGHT}};
  for (const Range& range : kChangedRanges) {
    if (character >= range.first && character <= range.last) return range.direction;
  }
  return u_charDirection(character);
}

// RFC 3454, section 6. Requires that `text` is not empty.
bool HasValidDirections(const icu::UnicodeString& text) {
  const auto is_right_to_left = [&](int32_t index) {
    const UCharDirection direction = GetUnicode32Direction(text.char32At(index));
    return direction == U_RIGHT_TO_LEFT || direction == U_RIGHT_TO_LEFT_ARABIC;
  };
  bool has_left_to_right = false;
  bool has_right_to_left = false;
  for (int32_t i = 0; i < text.length(); ++i) {
    has_left_to_right |= GetUnicode32Direction(text.char32At(i)) == U_LEFT_TO_RIGHT;
    has_right_to_left |= is_right_to_left(i);
  }
  return !has_right_to_left ||
         (!has_left_to_right && is_right_to_left(0) && is_right_to_left(text.length() - 1));
}

// SASLprep (RFC 4013) as libpq does it: the checks precede the normalization, and a password that
// they reject is used as it is.
std::string NormalizePassword(std::string_view password) {
  std::string original(password);
  const auto is_ascii = [](char byte) { return static_cast<signed char>(byte) >= 0; };
  if (std::all_of(password.begin(), password.end(), is_ascii)) return original;
  // Invalid UTF-8 becomes U+FFFD, which is prohibited.
  const icu::UnicodeString input = icu::UnicodeString::fromUTF8(original);
  icu::UnicodeString mapped;
  for (int32_t i = 0; i < input.length(); i = input.moveIndex32(i, 1)) {
    if (!AppendMappedCharacter(input.char32At(i), mapped)) return original;
  }
  if (mapped.length() == 0 || !HasValidDirections(mapped)) return original;
  UErrorCode error = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCInstance(error);
  KINTSUGI_CHECK(normalizer != nullptr);
  std::string output;
  normalizer->normalize(mapped, error).toUTF8String(output);
  return U_FAILURE(error) ? original : output;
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
