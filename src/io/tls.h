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
  // must present a certificate that it signed.
  static Result<std::shared_ptr<const TlsContext>> Load(const std::string& certificate_file,
                                                        const std::string& key_file,
                                                        const std::string& ca_file);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // The certificate's hash for SCRAM's tls-server-end-point channel binding (RFC 5929).
  const std::string& certificate_hash() const { return certificate_hash_; }
  ssl_ctx_st* handle() const { return handle_; }

 private:
  TlsContext() = default;

  ssl_ctx_st* handle_ = nullptr;
  std::string certificate_hash_;
};

}  // namespace kintsugi
