#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "io/connection.h"
#include "io/tls.h"

struct ssl_st;

namespace kintsugi {

// One TLS connection's state, between memory buffers.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsRole role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Consumes `ciphertext`, and appends what can be decrypted to `plaintext`.
  Status Decrypt(std::string_view ciphertext, std::string& plaintext);
  // Appends pending handshake records to `ciphertext`. Once the handshake has finished, also moves
  // all of `plaintext` there.
  Status Encrypt(std::string& plaintext, std::string& ciphertext);
  // The tls-exporter channel binding (RFC 9266), or "" during the handshake.
  std::string GetBinding() const;

 private:
  Status CheckResult(int result);

  ssl_st* handle_;
};

}  // namespace kintsugi
