#include "coordinator/session/output_spool.h"

#include <utility>

#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/spill_file.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kExtentBytes = size_t{256} << 10;

}  // namespace

// A background job owns it while `is_busy`.
struct OutputSpool::Part {
  // Blocking. Either moves all bytes to the file, or drops the file.
  void MoveToFile() {
    for (size_t offset = 0; offset < bytes.size(); offset += kExtentBytes) {
      const auto appended = file->Append({bytes.substr(offset, kExtentBytes)});
      if (!appended.ok()) {
        file = nullptr;
        return;
      }
      extents.push_back(appended->front());
    }
    std::string().swap(bytes);
  }

  // Blocking. Closing a large file takes too long for the event loop.
  void ReadExtent() {
    bytes.clear();
    status = file->Read(extents.front(), &bytes);
    extents.pop_front();
    if (extents.empty()) file = nullptr;
  }

  std::string bytes;  // With a `file`, those of the last extent that was read.
  size_t sent_bytes = 0;
  std::unique_ptr<SpillFile> file;
  std::deque<SpillFile::Extent> extents;
  Status status;
  bool is_busy = false;
};

OutputSpool::~OutputSpool() {
  if (parts_.empty()) return;
  context_.loop().RunInBackground(
      Lane::kBulk, [parts = std::move(parts_)]() mutable { parts.clear(); }, [] {});
}

void OutputSpool::Append(std::string bytes) {
  memory_bytes_ += bytes.size();
  const auto part = parts_.emplace_back(std::make_shared<Part>(Part{.bytes = std::move(bytes)}));
  part->bytes.size() >= kMinSpilledBytes ? SpillPart(part) : SendNextBytes();
}

bool OutputSpool::IsFull(size_t max_memory_bytes) const {
  return memory_bytes_ >= max_memory_bytes || spilled_part_count_ > 1;
}

void OutputSpool::ReportProgress(const Status& status) const {
  // The copy outlives the spool.
  std::function<void(Status)>{on_progress_}(status);
}

void OutputSpool::SpillPart(const std::shared_ptr<Part>& part) {
  part->is_busy = true;
  part->file = std::make_unique<SpillFile>(context_.file_system(), context_.MakeSpillPath(),
                                           context_.MakeTemporarySpace());
  Callback finish = lifetime_.Guard([this, part, size_bytes = part->bytes.size()] {
    part->is_busy = false;
    if (part->file) {
      memory_bytes_ -= size_bytes;
      last_spilled_bytes_ = size_bytes;
      ++spilled_part_count_;
    }
    SendNextBytes();
    ReportProgress({});
  });
  context_.loop().RunInBackground(
      Lane::kGeneral, [part] { part->MoveToFile(); }, std::move(finish));
}

void OutputSpool::ReadNextExtent(const std::shared_ptr<Part>& part) {
  part->is_busy = true;
  Callback finish = lifetime_.Guard([this, part] {
    if (!part->status.ok()) return ReportProgress(part->status);
    part->is_busy = false;
    connection_.Write(part->bytes);
    if (!part->file) {
      parts_.pop_front();
      --spilled_part_count_;
    }
    SendNextBytes();
    ReportProgress({});
  });
  context_.loop().RunInBackground(
      Lane::kGeneral, [part] { part->ReadExtent(); }, std::move(finish));
}

void OutputSpool::SendNextBytes() {
  while (!parts_.empty() && !parts_.front()->is_busy &&
         connection_.GetPendingOutputSize() < kExtentBytes) {
    Part& part = *parts_.front();
    if (part.file) return ReadNextExtent(parts_.front());
    const std::string_view bytes =
        std::string_view(part.bytes).substr(part.sent_bytes, kExtentBytes);
    connection_.Write(bytes);
    part.sent_bytes += bytes.size();
    if (part.sent_bytes < part.bytes.size()) continue;
    memory_bytes_ -= part.bytes.size();
    parts_.pop_front();
  }
}

}  // namespace kintsugi::coordinator
