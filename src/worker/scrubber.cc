#include "worker/scrubber.h"

#include <sstream>

#include "common/probe.h"

namespace kintsugi::worker {
namespace {

// A smaller file is charged as one chunk too.
constexpr uint64_t kChunkSizeBytes = 1 << 20;
// The position file is one line: this version, the shard id, the offset and the remaining pause in
// ms.
constexpr int kPositionFormatVersion = 1;
// A restart repeats at most this much of a pass, and of the pause before one.
constexpr int64_t kStoreIntervalUs = 5 * kMicrosecondsPerSecond;
constexpr int64_t kPauseStepMs = 60'000;
constexpr int64_t kResumeIntervalUs = kMicrosecondsPerSecond;
constexpr int kMaxResumeAttemptCount = 600;

}  // namespace

Scrubber::Scrubber(replication::Host& host, FileSystem& file_system, PlacementTable& placements)
    : host_(host),
      file_system_(file_system),
      placements_(placements),
      scrubbed_bytes_(host.loop().metrics().AddCounter(
          "kintsugi_scrubbed_bytes_total", "Bytes whose checksums the scrub has verified.")),
      remaining_pause_ms_(host.config().scrub_interval_ms),
      timer_(host.loop()) {
  if (host.config().scrub_bytes_per_second == 0) return;
  LoadPosition();
  shard_id_ == 0 ? WaitForPass() : ResumePass(/*attempt_count=*/0);
}

// Placements are inactive for a while after a restart, and the pass would skip them all.
void Scrubber::ResumePass(int attempt_count) {
  timer_.Start(kResumeIntervalUs, [this, attempt_count] {
    bool has_inactive_placement = placements_.FindNext(0) == nullptr;
    for (shard::Placement* placement = placements_.FindNext(shard_id_ - 1); placement != nullptr;
         placement = placements_.FindNext(placement->store().shard_id())) {
      has_inactive_placement |= !placement->is_active();
    }
    has_inactive_placement&& attempt_count < kMaxResumeAttemptCount ? ResumePass(attempt_count + 1)
                                                                    : ScrubNextChunk();
  });
}

void Scrubber::StartPass() {
  shard_id_ = 0;
  remaining_pause_ms_ = host_.config().scrub_interval_ms;
  StorePosition();
  WaitForPass();
}

void Scrubber::WaitForPass() {
  const int64_t step_ms = std::min(remaining_pause_ms_, kPauseStepMs);
  timer_.Start(step_ms * kMicrosecondsPerMillisecond, [this, step_ms] {
    remaining_pause_ms_ -= step_ms;
    if (remaining_pause_ms_ == 0) return StartNextShard(0);
    StorePosition();
    WaitForPass();
  });
}

std::string Scrubber::GetPositionPath() const { return host_.config().data_directory + "/scrub"; }

// Without a valid file, the scrub begins with a whole pause.
void Scrubber::LoadPosition() {
  const Result<std::string> text = file_system_.ReadFile(GetPositionPath());
  if (!text.ok()) return;
  int version = 0;
  uint32_t shard_id = 0;
  uint64_t offset = 0;
  int64_t pause_ms = 0;
  if (!(std::istringstream(*text) >> version >> shard_id >> offset >> pause_ms) ||
      version != kPositionFormatVersion || offset % kChunkSizeBytes != 0 || pause_ms < 0) {
    return;
  }
  shard_id_ = shard_id;
  offset_ = offset;
  remaining_pause_ms_ = std::min(remaining_pause_ms_, pause_ms);
}

// After a failure, a restart only repeats more.
void Scrubber::StorePosition() {
  if (host_.loop().GetMonotonicTimeUs() < next_store_time_us_) return;
  next_store_time_us_ = INT64_MAX;
  host_.loop().RunInBackground(
      Lane::kBulk,
      [&file_system = file_system_, path = GetPositionPath(),
       text = fmt::format("{} {} {} {}\n", kPositionFormatVersion, shard_id_, offset_,
                          remaining_pause_ms_)] {
        std::ignore = file_system.WriteFileAtomically(path, text);
      },
      lifetime_.Guard(
          [this] { next_store_time_us_ = host_.loop().GetMonotonicTimeUs() + kStoreIntervalUs; }));
}

void Scrubber::StartNextShard(int64_t delay_us) {
  shard::Placement* placement = placements_.FindNext(shard_id_);
  while (placement != nullptr && (!placement->is_active() || placement->store().file_lsn() == 0)) {
    placement = placements_.FindNext(placement->store().shard_id());
  }
  if (placement == nullptr) return StartPass();
  shard_id_ = placement->store().shard_id();
  offset_ = 0;
  timer_.Start(delay_us, [this] { ScrubNextChunk(); });
}

void Scrubber::ScrubNextChunk() {
  const int64_t delay_us = static_cast<int64_t>(kChunkSizeBytes) * kMicrosecondsPerSecond /
                           host_.config().scrub_bytes_per_second;
  shard::Placement* placement = placements_.Find(shard_id_);
  if (placement == nullptr || !placement->is_active() || !placement->store().fault().ok()) {
    return StartNextShard(delay_us);
  }
  auto snapshot = placement->store().CreateSnapshot();
  if (!snapshot) return timer_.Start(delay_us, [this] { ScrubNextChunk(); });
  const uint64_t size_bytes = snapshot->GetSizeBytes();
  if (offset_ >= size_bytes) return StartNextShard(0);

  auto status = std::make_shared<Status>();
  host_.resources().RunSlice(
      WorkClass::kMaintenance, {1, kChunkSizeBytes},
      [snapshot = std::move(snapshot), offset = offset_, status] {
        *status = snapshot->Scrub(offset, kChunkSizeBytes);
      },
      lifetime_.Guard([this, status, delay_us, size_bytes] {
        scrubbed_bytes_.Add(static_cast<int64_t>(std::min(kChunkSizeBytes, size_bytes - offset_)));
        offset_ += kChunkSizeBytes;
        shard::Placement* scrubbed = placements_.Find(shard_id_);
        if (!status->ok() && scrubbed != nullptr) {
          KINTSUGI_PROBE("scrub.found_damage");
          scrubbed->store().ReportFault(*status);
          return StartNextShard(delay_us);
        }
        StorePosition();
        timer_.Start(delay_us, [this] { ScrubNextChunk(); });
      }));
}

}  // namespace kintsugi::worker
