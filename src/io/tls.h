#pragma once

#include <memory>
#include <string>

#include "common/status.h"

struct ssl_ctx_st;

namespace kintsugi {

// Immutable TLS settings, shared between threads.
class TlsContext {
 public:
  // Loads PEM files. If `ca_file` is not empty, the peer must present a server certificate that it
  // signed, and `certificate_file` must be one too.
  static Result<std::shared_ptr<const TlsContext>> Load(const std::string& certificate_file,
                                                        const std::string& key_file,
                                                        const std::string& ca_file);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // The certificate's hash for SCRAM's tls-server-end-point channel binding (RFC 5929). Empty if
  // its signature has no digest, for which that binding is undefined.
  const std::string& certificate_hash() const { return certificate_hash_; }
  // The Unix time at which the first certificate of its chain expires.
  int64_t expiry_time_seconds() const { return expiry_time_seconds_; }
  ssl_ctx_st* handle() const { return handle_; }

 private:
  TlsContext() = default;

  ssl_ctx_st* handle_ = nullptr;
  std::string certificate_hash_;
  int64_t expiry_time_seconds_ = INT64_MAX;
};

}  // namespace kintsugi
