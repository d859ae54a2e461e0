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
  RETURN_IF_ERROR(files->Reload().status());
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

Result<bool> TlsFiles::Reload() {
  std::string content;
  for (const std::string& path : {certificate_file_, key_file_, ca_file_}) {
    // TlsContext::Load reports an unreadable file, with the name of its setting.
    if (const auto text = GetPosixFileSystem().ReadFile(path); text.ok()) content += *text;
  }
  const size_t content_hash = std::hash<std::string>()(content) | 1;
  if (content_hash == content_hash_) return false;
  ASSIGN_OR_RETURN(auto context, TlsContext::Load(certificate_file_, key_file_, ca_file_));
  content_hash_ = content_hash;
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
  return true;
}

}  // namespace kintsugi
