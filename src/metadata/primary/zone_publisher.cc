#include "metadata/primary/zone_publisher.h"

#include "common/log.h"
#include "metadata/time_zones.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kCheckIntervalUs = 5 * kMicrosecondsPerSecond;
// Workers get this long to receive a database. One that takes longer refuses statements that need
// it.
constexpr int64_t kActivationDelayUs = 2 * kMicrosecondsPerSecond;

}  // namespace

void ZonePublisher::Tick() {
  if (!context_.IsApplied(ticket_)) return;
  const int64_t now_us = context_.GetTimeUs();
  const std::shared_ptr<const rpc::TimeZones>& time_zones = context_.state().time_zones;
  if (time_zones->has_next()) {
    next_seen_at_us_ = next_seen_at_us_.value_or(now_us);
    if (now_us - *next_seen_at_us_ < kActivationDelayUs) return;
    next_seen_at_us_.reset();
    rpc::TimeZones activated = *time_zones;
    *activated.mutable_current() = time_zones->next();
    activated.clear_next();
    return Propose(std::move(activated));
  }
  if (now_us < next_check_at_us_) return;
  next_check_at_us_ = INT64_MAX;
  const uint64_t time_zones_id = GetTimeZonesId(*time_zones);
  auto check =
      std::make_shared<Check>(Check{checked_stamp_, time_zones_id,
                                    time_zones_id != checked_time_zones_id_, context_.config.name});
  context_.loop.RunInBackground(
      Lane::kGeneral, [check, time_zones] { check->status = CheckFiles(*time_zones, *check); },
      lifetime_.Guard([this, check] { FinishCheck(*check); }));
}

Status ZonePublisher::CheckFiles(const rpc::TimeZones& time_zones, Check& check) {
  ASSIGN_OR_RETURN(const uint64_t stamp, types::ComputeZoneFilesStamp());
  const std::optional<uint64_t> previous_stamp = std::exchange(check.stamp, stamp);
  // A restore replaces the cluster's rules, so unchanged files may have become the newer ones.
  if (previous_stamp == stamp && !check.has_other_rules) return {};
  ASSIGN_OR_RETURN(types::ZoneFiles files, types::ReadZoneFiles());
  check.adopted = AdoptZoneFiles(time_zones, std::move(files), types::ReadZoneRelease(),
                                 {check.node_name, previous_stamp.value_or(stamp) != stamp});
  return {};
}

void ZonePublisher::FinishCheck(Check& check) {
  next_check_at_us_ = context_.GetTimeUs() + kCheckIntervalUs;
  if (!check.status.ok()) {
    LOG_WARNING("cannot check this machine's tzdata", "error", check.status.ToString());
    return;
  }
  checked_stamp_ = check.stamp;
  checked_time_zones_id_ = check.time_zones_id;
  if (!check.adopted || check.time_zones_id != GetTimeZonesId(*context_.state().time_zones)) return;
  LOG_INFO("adopting this machine's tzdata", "release", check.adopted->release());
  Propose(*std::move(check.adopted));
}

void ZonePublisher::Propose(rpc::TimeZones time_zones) {
  Command command;
  *command.mutable_time_zones() = std::move(time_zones);
  ticket_ = context_.Propose(std::move(command));
}

}  // namespace kintsugi::metadata
