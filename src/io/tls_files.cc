#include "io/tls_files.h"

#include "io/file_system.h"

namespace kintsugi {
namespace {

struct OpenFiles {
  std::mutex mutex;
  std::vector<std::weak_ptr<TlsFiles>> entries;
};

OpenFiles& GetOpenFiles() {
  static auto* const open_files = new OpenFiles();
  return *open_files;
}

}  // namespace

Result<std::shared_ptr<TlsFiles>> TlsFiles::Open(const std::string& certificate_file,
                                                 const std::string& key_file,
                                                 const std::string& ca_file) {
  std::shared_ptr<TlsFiles> files(new TlsFiles);
  files->certificate_file_ = certificate_file;
  files->key_file_ = key_file;
  files->ca_file_ = ca_file;
  while (files->GetContext() == nullptr) RETURN_IF_ERROR(files->Reload().status());
  const std::lock_guard lock(GetOpenFiles().mutex);
  GetOpenFiles().entries.push_back(files);
  return files;
}

std::vector<std::shared_ptr<TlsFiles>> TlsFiles::ListOpen() {
  std::vector<std::shared_ptr<TlsFiles>> list;
  const std::lock_guard lock(GetOpenFiles().mutex);
  for (const std::weak_ptr<TlsFiles>& entry : GetOpenFiles().entries) {
    if (auto files = entry.lock()) list.push_back(std::move(files));
  }
  return list;
}

std::shared_ptr<const TlsContext> TlsFiles::GetContext() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

std::shared_ptr<const TlsContext> TlsFiles::GetSqlContext() const {
  const std::lock_guard lock(mutex_);
  return sql_context_;
}

size_t TlsFiles::ComputeContentHash() const {
  std::string content;
  for (const std::string& path : {certificate_file_, key_file_, ca_file_}) {
    // TlsContext::Load reports an unreadable file, with the name of its setting.
    if (const auto text = GetPosixFileSystem().ReadFile(path); text.ok()) content += *text;
  }
  return std::hash<std::string>()(content) | 1;
}

Result<bool> TlsFiles::Reload() {
  const size_t content_hash = ComputeContentHash();
  if (content_hash == content_hash_) return false;
  ASSIGN_OR_RETURN(auto context, TlsContext::Load(certificate_file_, key_file_, ca_file_));
  ASSIGN_OR_RETURN(auto sql_context, TlsContext::Load(certificate_file_, key_file_, ""));
  // A file that was replaced between the two has not been verified. The next call loads it.
  if (ComputeContentHash() != content_hash) return false;
  content_hash_ = content_hash;
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
  sql_context_ = std::move(sql_context);
  return true;
}

}  // namespace kintsugi
