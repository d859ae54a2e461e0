#include "worker/scrubber.h"

#include "common/probe.h"

namespace kintsugi::worker {
namespace {

// A smaller file is charged as one chunk too.
constexpr uint64_t kChunkSizeBytes = 1 << 20;

}  // namespace

Scrubber::Scrubber(replication::Host& host, PlacementTable& placements)
    : host_(host),
      placements_(placements),
      scrubbed_bytes_(host.loop().metrics().AddCounter(
          "kintsugi_scrubbed_bytes_total", "Bytes whose checksums the scrub has verified.")),
      timer_(host.loop()) {
  if (host.config().scrub_bytes_per_second != 0) StartPass();
}

void Scrubber::StartPass() {
  shard_id_ = 0;
  timer_.Start(host_.config().scrub_interval_ms * kMicrosecondsPerMillisecond,
               [this] { StartNextShard(0); });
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
        timer_.Start(delay_us, [this] { ScrubNextChunk(); });
      }));
}

}  // namespace kintsugi::worker
