#include "io/file_system.h"

#include <filesystem>

namespace kintsugi {

Status FileSystem::Link(const std::string& from, const std::string& to) {
  return MakeError(sqlstate::kFeatureNotSupported, "cannot link {} to {}", from, to);
}

Result<std::string> FileSystem::ReadFile(const std::string& path) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, Open(path, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(uint64_t size_bytes, file->GetSize());
  std::string content(size_bytes, '\0');
  ASSIGN_OR_RETURN(size_t read_size, file->Read(0, content));
  content.resize(read_size);
  return content;
}

Status FileSystem::WriteFileAtomically(const std::string& path, std::string_view content) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, Open(temporary_path, OpenMode::kTruncate));
  RETURN_IF_ERROR(file->Write(0, content));
  RETURN_IF_ERROR(file->Sync());
  RETURN_IF_ERROR(Rename(temporary_path, path));
  const std::string directory = std::filesystem::path(path).parent_path();
  return SyncDirectory(directory.empty() ? "." : directory);
}

}  // namespace kintsugi
