#pragma once

#include <memory>
#include <string>

#include "common/status.h"

struct ssl_ctx_st;

namespace kintsugi {

// Immutable TLS settings, shared between threads.
class TlsContext {
 public:
  // Loads PEM files. A client may leave the first two empty. If `ca_file` is not empty, the peer
  // must present a server certificate that it signed, and `certificate_file` must be one too. If
  // `peer_host` is not empty, the peer's certificate must also name it, and the context must
  // outlive its sessions.
  static Result<std::shared_ptr<const TlsContext>> Load(const std::string& certificate_file,
                                                        const std::string& key_file,
                                                        const std::string& ca_file,
                                                        const std::string& peer_host = "");
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // The certificate's hash for SCRAM's tls-server-end-point channel binding (RFC 5929). Empty if
  // its signature has no digest, for which that binding is undefined.
  const std::string& certificate_hash() const { return certificate_hash_; }
  ssl_ctx_st* handle() const { return handle_; }

 private:
  TlsContext() = default;

  ssl_ctx_st* handle_ = nullptr;
  std::string certificate_hash_;
  std::string peer_host_;
};

}  // namespace kintsugi
