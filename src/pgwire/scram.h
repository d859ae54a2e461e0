#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

// SCRAM-SHA-256 (RFC 5802 and RFC 7677), with tls-server-end-point channel binding.
namespace kintsugi::pgwire {

inline constexpr size_t kScramSaltBytes = 16;
inline constexpr size_t kScramNonceBytes = 18;

struct ScramVerifier {
  int iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// Applies SASLprep and PBKDF2.
std::string DeriveSaltedPassword(std::string_view password, std::string_view salt,
                                 int iteration_count);
// Takes about a millisecond. `salt` is kScramSaltBytes random bytes.
ScramVerifier ComputeScramVerifier(std::string_view password, std::string_view salt);
// A verifier that no password matches, so that an unknown user looks like a wrong password. Its
// salt is the same on every call with the same arguments.
ScramVerifier MakeMockScramVerifier(std::string_view user_name, std::string_view secret);
// Derives a salt that every coordinator computes identically.
std::string DeriveScramSalt(std::string_view user_name, std::string_view secret);

// PostgreSQL's text form: SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>.
std::string FormatScramVerifier(const ScramVerifier& verifier);
std::optional<ScramVerifier> ParseScramVerifier(std::string_view text);

// The server's side of one exchange. Malformed messages fail with 08P01.
class ScramExchange {
 public:
  // `random_bytes` is kScramNonceBytes secure random bytes. `certificate_hash` is empty without
  // TLS.
  ScramExchange(ScramVerifier verifier, std::string_view random_bytes,
                std::string certificate_hash);

  // The payload of AuthenticationSASL.
  std::string ListMechanisms() const;
  // Returns the server-first-message.
  Result<std::string> HandleClientFirst(std::string_view mechanism, std::string_view message);
  // Returns the server-final-message, or 28P01 for a wrong password.
  Result<std::string> HandleClientFinal(std::string_view message);

 private:
  ScramVerifier verifier_;
  std::string nonce_;
  std::string certificate_hash_;
  std::string expected_channel_binding_;
  std::string transcript_;
};

}  // namespace kintsugi::pgwire
