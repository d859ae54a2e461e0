#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "io/tls.h"

namespace kintsugi {

// The TlsContext of files that may be replaced while the process runs. Thread-safe.
class TlsFiles {
 public:
  // See TlsContext::Load.
  static Result<std::shared_ptr<TlsFiles>> Open(const std::string& certificate_file,
                                                const std::string& key_file,
                                                const std::string& ca_file);
  // All that the process has open.
  static std::vector<std::shared_ptr<TlsFiles>> ListOpen();

  // For a new connection. Established ones keep theirs.
  std::shared_ptr<const TlsContext> GetContext() const;
  // The same certificate, for SQL clients: it requests none from the peer.
  std::shared_ptr<const TlsContext> GetSqlContext() const;
  // Returns whether the files have changed. After an error the previous context stays. It blocks,
  // and one thread at a time may call it.
  Result<bool> Reload();

 private:
  TlsFiles() = default;

  size_t ComputeContentHash() const;

  std::string certificate_file_;
  std::string key_file_;
  std::string ca_file_;
  size_t content_hash_ = 0;  // Of the files from which context_ was loaded.
  mutable std::mutex mutex_;
  std::shared_ptr<const TlsContext> context_;      // Guarded by mutex_.
  std::shared_ptr<const TlsContext> sql_context_;  // Guarded by mutex_.
};

}  // namespace kintsugi
