#pragma once

#include <cstdlib>

#include "io/tls_files.h"
#include "unit/io/temporary_directory.h"

namespace kintsugi {

// A self-signed certificate, which is its own authority.
class TestCertificate {
 public:
  TestCertificate() {
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -out {0}/certificate.pem "
        "-keyout {0}/key.pem 2>/dev/null",
        directory_.path());
    KINTSUGI_CHECK(std::system(command.c_str()) == 0);
  }

  std::shared_ptr<const TlsContext> Load() const { return Open()->GetContext(); }
  std::shared_ptr<TlsFiles> Open() const {
    const std::string certificate_file = directory_.path() + "/certificate.pem";
    return *TlsFiles::Open(certificate_file, directory_.path() + "/key.pem", certificate_file);
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace kintsugi
