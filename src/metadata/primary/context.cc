#include "metadata/primary/context.h"

namespace kintsugi::metadata {

PrimaryMetrics::PrimaryMetrics(MetricRegistry& registry)
    : is_primary(registry.AddGauge("kintsugi_is_primary", "1 on the primary coordinator.")),
      workers_down(registry.AddGauge("kintsugi_workers_down", "Workers that send no heartbeat.")),
      workers_unreachable(registry.AddGauge("kintsugi_workers_unreachable",
                                            "Workers that are up, and answer no coordinator.")),
      workers_suspected(registry.AddGauge("kintsugi_workers_suspected",
                                          "Workers that their observers find silent or slow.")),
      suspicions(registry.AddCounter("kintsugi_agreed_suspicions_total",
                                     "Times that a worker became suspected.")),
      shards_degraded(
          registry.AddGauge("kintsugi_shards_degraded",
                            "Shards with fewer active placements than their placement_count.")),
      shards_without_witness(
          registry.AddGauge("kintsugi_shards_without_witness",
                            "Shards with only one active placement and no witness.")),
      degraded_shard_time_ms(
          registry.AddCounter("kintsugi_degraded_shard_milliseconds_total",
                              "Time with too few active placements, summed over all shards.")),
      shards_unavailable(registry.AddGauge(
          "kintsugi_shards_unavailable",
          "Shards whose active placements are all on workers that are down, or distrusted.")),
      repairs_queued(
          registry.AddGauge("kintsugi_repairs_queued", "Repairs and moves that wait to start.")),
      repairs_running(registry.AddGauge("kintsugi_repairs_running", "Started repairs and moves.")),
      repairs_completed(registry.AddCounter("kintsugi_repairs_completed_total",
                                            "Repairs and moves that activated their target.")),
      repairs_abandoned(registry.AddCounter("kintsugi_repairs_abandoned_total",
                                            "Repairs and moves that ended without activation.")),
      repair_progress_bytes(registry.AddCounter("kintsugi_repair_progress_bytes_total",
                                                "Copied bytes that sources have reported.")),
      placements_deactivated(registry.AddCounter("kintsugi_placements_deactivated_total",
                                                 "Placements that became inactive.")),
      sessions_expired(registry.AddCounter("kintsugi_sessions_expired_total",
                                           "Coordinator sessions whose lease lapsed.")) {}

void PrimaryMetrics::ClearGauges() {
  for (Metric* gauge :
       {&is_primary, &workers_down, &workers_unreachable, &workers_suspected, &shards_degraded,
        &shards_without_witness, &shards_unavailable, &repairs_queued, &repairs_running}) {
    gauge->Set(0);
  }
}

}  // namespace kintsugi::metadata
