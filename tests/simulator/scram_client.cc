#include "simulator/scram_client.h"

#include <absl/strings/escaping.h>
#include <re2/re2.h>

#include <tuple>

#include "common/crypto.h"
#include "pgwire/scram.h"

namespace kintsugi::pgwire {
namespace {

// The derivation takes milliseconds, and all connections of a load generator repeat the same one.
std::string GetSaltedPassword(const std::string& password, const std::string& salt,
                              int iteration_count) {
  thread_local std::tuple<std::string, std::string, int> cached_input;
  thread_local std::string cached_output;
  if (cached_input != std::tie(password, salt, iteration_count)) {
    cached_output = DeriveSaltedPassword(password, salt, iteration_count);
    cached_input = {password, salt, iteration_count};
  }
  return cached_output;
}

}  // namespace

ScramClient::ScramClient(std::string password, std::string_view random_bytes)
    : password_(std::move(password)),
      nonce_(absl::Base64Escape(std::string(random_bytes))),
      first_message_bare_("n=,r=" + nonce_) {}

Result<std::string> ScramClient::HandleServerFirst(std::string_view message) {
  static const RE2 pattern(R"(r=([^,]+),s=([^,]+),i=([1-9]\d*))");
  std::string nonce, encoded_salt, salt;
  int iteration_count = 0;
  if (!RE2::FullMatch(std::string(message), pattern, &nonce, &encoded_salt, &iteration_count) ||
      !nonce.starts_with(nonce_) || !absl::Base64Unescape(encoded_salt, &salt)) {
    return MakeError(sqlstate::kProtocolViolation, "malformed SCRAM server-first-message");
  }
  const std::string salted_password = GetSaltedPassword(password_, salt, iteration_count);
  const std::string without_proof = "c=biws,r=" + nonce;
  const std::string transcript =
      fmt::format("{},{},{}", first_message_bare_, message, without_proof);
  std::string proof = ComputeHmacSha256(salted_password, "Client Key");
  const std::string signature = ComputeHmacSha256(ComputeSha256(proof), transcript);
  for (size_t i = 0; i < proof.size(); ++i) proof[i] ^= signature[i];
  const std::string server_key = ComputeHmacSha256(salted_password, "Server Key");
  expected_server_final_ = "v=" + absl::Base64Escape(ComputeHmacSha256(server_key, transcript));
  return without_proof + ",p=" + absl::Base64Escape(proof);
}

Status ScramClient::HandleServerFinal(std::string_view message) const {
  if (!message.empty() && message == expected_server_final_) return {};
  return MakeError(sqlstate::kInvalidAuthorization, "the server's SCRAM signature is wrong");
}

}  // namespace kintsugi::pgwire
