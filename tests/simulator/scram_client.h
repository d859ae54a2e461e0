#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace kintsugi::pgwire {

// The client's side of one SCRAM-SHA-256 exchange (RFC 7677), without channel binding.
class ScramClient {
 public:
  ScramClient(std::string password, std::string_view random_bytes);

  std::string GetFirstMessage() const { return "n,," + first_message_bare_; }
  // Returns the client-final-message.
  Result<std::string> HandleServerFirst(std::string_view message);
  Status HandleServerFinal(std::string_view message) const;

 private:
  std::string password_;
  std::string nonce_;
  std::string first_message_bare_;
  std::string expected_server_final_;
};

}  // namespace kintsugi::pgwire
