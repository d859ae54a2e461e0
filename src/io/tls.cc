#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "io/tls_session.h"

namespace kintsugi {
namespace {

constexpr size_t kMaxRecordSizeBytes = 16384;

std::string TakeOpenSslError() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

Status MakeLoadError(std::string_view key, const std::string& path) {
  return MakeError(sqlstate::kConfigFileError, "could not load {} \"{}\": {}", key, path,
                   TakeOpenSslError());
}

std::string ComputeCertificateHash(X509* certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_undef || digest_id == NID_md5 || digest_id == NID_sha1) {
    digest_id = NID_sha256;
  }
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  X509_digest(certificate, EVP_get_digestbynid(digest_id), hash.data(), &size);
  return {hash.begin(), hash.begin() + size};
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::Load(const std::string& certificate_file,
                                                           const std::string& key_file,
                                                           const std::string& ca_file) {
  std::shared_ptr<TlsContext> context(new TlsContext);
  SSL_CTX* handle = context->handle_ = SSL_CTX_new(TLS_method());
  KINTSUGI_CHECK(handle != nullptr);
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(handle, 0);
  if (!certificate_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(handle, certificate_file.c_str()) != 1) {
      return MakeLoadError("tls_certificate_file", certificate_file);
    }
    if (SSL_CTX_use_PrivateKey_file(handle, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(handle) != 1) {
      return MakeLoadError("tls_key_file", key_file);
    }
    context->certificate_hash_ = ComputeCertificateHash(SSL_CTX_get0_certificate(handle));
  }
  if (!ca_file.empty()) {
    if (SSL_CTX_load_verify_file(handle, ca_file.c_str()) != 1) {
      return MakeLoadError("tls_ca_file", ca_file);
    }
    SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return context;
}

TlsContext::~TlsContext() { SSL_CTX_free(handle_); }

TlsSession::TlsSession(const TlsContext& context, TlsRole role)
    : handle_(SSL_new(context.handle())) {
  KINTSUGI_CHECK(handle_ != nullptr);
  SSL_set_bio(handle_, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (role == TlsRole::kClient) {
    SSL_set_connect_state(handle_);
  } else {
    SSL_set_accept_state(handle_);
  }
}

TlsSession::~TlsSession() { SSL_free(handle_); }

Status TlsSession::CheckResult(int result) {
  const int error = SSL_get_error(handle_, result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) {
    return {};
  }
  return MakeError(sqlstate::kConnectionFailure, "TLS failed: {}", TakeOpenSslError());
}

Status TlsSession::Decrypt(std::string_view ciphertext, std::string& plaintext) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(handle_), ciphertext.data(), ciphertext.size());
  std::array<char, kMaxRecordSizeBytes> record;
  while (true) {
    const int size = SSL_read(handle_, record.data(), record.size());
    if (size <= 0) return CheckResult(size);
    plaintext.append(record.data(), size);
  }
}

Status TlsSession::Encrypt(std::string& plaintext, std::string& ciphertext) {
  ERR_clear_error();
  Status status;
  if (!SSL_is_init_finished(handle_)) status = CheckResult(SSL_do_handshake(handle_));
  if (SSL_is_init_finished(handle_) && !plaintext.empty()) {
    size_t written_size = 0;
    status = CheckResult(SSL_write_ex(handle_, plaintext.data(), plaintext.size(), &written_size));
    plaintext.erase(0, written_size);
  }
  BIO* output = SSL_get_wbio(handle_);
  const size_t old_size = ciphertext.size();
  ciphertext.resize(old_size + BIO_ctrl_pending(output));
  size_t read_size = 0;
  BIO_read_ex(output, ciphertext.data() + old_size, ciphertext.size() - old_size, &read_size);
  return status;
}

}  // namespace kintsugi
