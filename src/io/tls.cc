#include "io/tls.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>

#include "io/tls_session.h"

namespace kintsugi {
namespace {

constexpr size_t kMaxRecordSizeBytes = 16384;
// libpq reserves only this much for one SSL_read, and its asynchronous interface then waits for the
// socket although OpenSSL holds the rest of a larger record. PostgreSQL sends no more at a time.
constexpr int kMaxSentRecordSizeBytes = 8192;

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

// Replaces OpenSSL's prompt on the terminal. `was_called` is a bool.
int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* was_called) {
  *static_cast<bool*>(was_called) = true;
  return -1;
}

Status LoadCertificateAndKey(SSL_CTX* handle, const std::string& certificate_file,
                             const std::string& key_file) {
  bool needs_passphrase = false;
  SSL_CTX_set_default_passwd_cb(handle, RefusePassphrase);
  SSL_CTX_set_default_passwd_cb_userdata(handle, &needs_passphrase);
  const absl::Cleanup remove_callback = [handle] {
    SSL_CTX_set_default_passwd_cb(handle, nullptr);
    SSL_CTX_set_default_passwd_cb_userdata(handle, nullptr);
  };
  if (SSL_CTX_use_certificate_chain_file(handle, certificate_file.c_str()) != 1) {
    return MakeLoadError("tls_certificate_file", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(handle, key_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
      SSL_CTX_check_private_key(handle) == 1) {
    return {};
  }
  if (!needs_passphrase) return MakeLoadError("tls_key_file", key_file);
  ERR_clear_error();
  return MakeError(sqlstate::kConfigFileError,
                   "could not load tls_key_file \"{}\": a key with a passphrase is not supported",
                   key_file);
}

std::string ComputeCertificateHash(X509* certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_undef) return {};
  if (digest_id == NID_md5 || digest_id == NID_sha1) {
    digest_id = NID_sha256;
  }
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  X509_digest(certificate, EVP_get_digestbynid(digest_id), hash.data(), &size);
  return {hash.begin(), hash.begin() + size};
}

int64_t GetExpiryTime(const X509* certificate) {
  tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time);
}

int64_t FindFirstExpiryTime(const STACK_OF(X509) * chain) {
  int64_t time_seconds = INT64_MAX;
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    time_seconds = std::min(time_seconds, GetExpiryTime(sk_X509_value(chain, index)));
  }
  return time_seconds;
}

// Each node is both a client and a server, with one certificate. Returns the first expiry time in
// its chain, the authority included.
Result<int64_t> VerifyOwnCertificate(SSL_CTX* handle, const std::string& path) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> store(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(handle, &chain);
  KINTSUGI_CHECK(X509_STORE_CTX_init(store.get(), SSL_CTX_get_cert_store(handle),
                                     SSL_CTX_get0_certificate(handle), chain) == 1);
  X509_VERIFY_PARAM_set1(X509_STORE_CTX_get0_param(store.get()), SSL_CTX_get0_param(handle));
  if (X509_verify_cert(store.get()) == 1)
    return FindFirstExpiryTime(X509_STORE_CTX_get0_chain(store.get()));
  return MakeError(sqlstate::kConfigFileError,
                   "tls_certificate_file \"{}\" is no valid server certificate of tls_ca_file: {}",
                   path, X509_verify_cert_error_string(X509_STORE_CTX_get_error(store.get())));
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
  SSL_CTX_set_max_send_fragment(handle, kMaxSentRecordSizeBytes);
  RETURN_IF_ERROR(LoadCertificateAndKey(handle, certificate_file, key_file));
  context->certificate_hash_ = ComputeCertificateHash(SSL_CTX_get0_certificate(handle));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(handle, &chain);
  context->expiry_time_seconds_ =
      std::min(GetExpiryTime(SSL_CTX_get0_certificate(handle)), FindFirstExpiryTime(chain));
  if (!ca_file.empty()) {
    if (SSL_CTX_load_verify_file(handle, ca_file.c_str()) != 1) {
      return MakeLoadError("tls_ca_file", ca_file);
    }
    SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    // The authority may be an intermediate one.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_PARTIAL_CHAIN);
    SSL_CTX_set_purpose(handle, X509_PURPOSE_SSL_SERVER);
    ASSIGN_OR_RETURN(context->expiry_time_seconds_, VerifyOwnCertificate(handle, certificate_file));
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
  const auto verification = SSL_get_verify_result(handle_);
  return MakeError(sqlstate::kConnectionFailure, "TLS failed: {}{}", TakeOpenSslError(),
                   verification == X509_V_OK || SSL_get_verify_mode(handle_) == SSL_VERIFY_NONE
                       ? ""
                       : fmt::format(" ({})", X509_verify_cert_error_string(verification)));
}

std::string TlsSession::GetBinding() const {
  if (!SSL_is_init_finished(handle_)) return {};
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::array<unsigned char, 32> binding{};
  KINTSUGI_CHECK(SSL_export_keying_material(handle_, binding.data(), binding.size(), kLabel.data(),
                                            kLabel.size(), nullptr, 0, /*use_context=*/0) == 1);
  return {binding.begin(), binding.end()};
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
