// Maps a time to a point. The points have the primary's wall clock, which may step or be wrong.
#include <absl/strings/str_join.h>

#include <algorithm>

#include "backup/metadata_history.h"
#include "io/event_loop.h"

namespace kintsugi::backup {
namespace {

// Between two primaries, or a primary and the clock that the time of a restore was read from.
constexpr int64_t kMaxClockSkewUs = 2 * kMicrosecondsPerSecond;
// A clock that is wrong for less than this may be in no report.
constexpr int64_t kMaxReportDelayUs = 2 * kMicrosecondsPerSecond;

double ConvertToSeconds(int64_t duration_us) {
  return static_cast<double>(duration_us) / kMicrosecondsPerSecond;
}

}  // namespace

// One Raft leader appends several session renewals in each lease.
bool MetadataHistory::IsClockStep(const Point& before, const Point& after) {
  const int64_t gap_us = after.time_us - before.time_us;
  return gap_us < 0 ||
         (after.history_segment_id != 0 && after.history_segment_id == before.history_segment_id &&
          gap_us / static_cast<int64_t>(after.index - before.index) > before.session_lease_us);
}

std::vector<MetadataHistory::PointIterator> MetadataHistory::ListEnclosingPoints(
    int64_t time_us) const {
  std::vector<PointIterator> points;
  for (auto point = std::max(FindPointAfter(first_restorable_index_ - 1), points_.begin() + 1);
       point < points_.end(); ++point) {
    if (point->index > restorable_index_ && !points.empty()) break;
    const bool covers_gap =
        point->index != first_restorable_index_ && !IsClockStep(point[-1], *point);
    const int64_t min_time_us = covers_gap ? point[-1].time_us + 1 : point->time_us;
    if (min_time_us <= time_us && time_us <= point->time_us) points.push_back(point);
  }
  return points;
}

Result<MetadataHistory::PointIterator> MetadataHistory::FindEnclosingPoint(int64_t time_us) const {
  const std::vector<PointIterator> points = ListEnclosingPoints(time_us);
  if (points.empty()) return MakeUncoveredError(time_us);
  return std::ranges::min(points, {}, [this](PointIterator point) {
    const ClockEvidence evidence = GetClockEvidence(point);
    return std::pair(std::max(evidence.lead_us, evidence.lag_us),
                     std::abs(point->time_us - point[-1].time_us) > point->session_lease_us);
  });
}

MetadataHistory::PointIterator MetadataHistory::FindCompletePoint(PointIterator last,
                                                                  int64_t time_us) const {
  for (auto point = last;; --point) {
    if (point->time_us + point->session_lease_us + kMaxClockSkewUs <= time_us) return point;
    if (point == points_.begin()) return points_.end();
    // A step forward is no time in which a coordinator could catch up.
    if (IsClockStep(point[-1], *point)) time_us -= point->time_us - point[-1].time_us;
  }
}

MetadataHistory::ClockEvidence MetadataHistory::GetClockEvidence(PointIterator after) const {
  const auto before = after - 1;
  const int64_t window_us = after->session_lease_us + kMaxClockSkewUs;
  ClockEvidence evidence;
  const auto add_differences = [&evidence](const Point& point) {
    evidence.lead_us = std::max(evidence.lead_us, point.clock_lead_us);
    evidence.lag_us = std::max(evidence.lag_us, point.clock_lag_us);
  };
  for (auto point = before; std::abs(before->time_us - point->time_us) <= window_us; --point) {
    add_differences(*point);
    if (point == points_.begin()) break;
    evidence.has_step |=
        before->time_us - point->time_us <= kMaxReportDelayUs && IsClockStep(point[-1], *point);
  }
  for (auto point = after; point != points_.end(); ++point) {
    evidence.has_step |=
        point[-1].time_us - before->time_us <= kMaxReportDelayUs && IsClockStep(point[-1], *point);
    if (std::abs(point->time_us - after->time_us) > window_us) break;
    add_differences(*point);
  }
  evidence.has_missing_report =
      before->has_clock_reports &&
      std::ranges::none_of(clock_reported_indexes_, [&](const auto& interval) {
        return interval.first <= before->index && after->index <= interval.second;
      });
  return evidence;
}

void MetadataHistory::ApplyClockEvidence(int64_t time_us, PointIterator after,
                                         PointIterator complete, RestorePoint& point) const {
  const ClockEvidence evidence = GetClockEvidence(after);
  const bool is_ambiguous = std::ranges::any_of(ListEnclosingPoints(time_us), [&](auto other) {
    const ClockEvidence other_evidence = GetClockEvidence(other);
    return other != after && other_evidence.lead_us == 0 && other_evidence.lag_us == 0;
  });
  const bool is_legacy = after[-1].is_legacy;
  point.has_unmeasured_clocks =
      evidence.has_step || evidence.has_missing_report || is_ambiguous || is_legacy;

  // A write that was acknowledged within the lead before `time_us` may have a later commit time,
  // but the cut has all writes before `complete`. A lag may mean that the points' times are ahead.
  const int64_t complete_time_us =
      (complete != points_.end() ? complete : points_.begin())->time_us;
  const int64_t proven_time_us = point.has_unmeasured_clocks
                                     ? complete_time_us
                                     : std::max(time_us - evidence.lead_us, complete_time_us);
  point.time_us = std::min(point.time_us, proven_time_us) - evidence.lag_us;

  std::vector<std::string> causes;
  if (evidence.lead_us != 0) {
    causes.push_back(fmt::format("a node's clock was ahead of the primary's by up to {} s",
                                 ConvertToSeconds(evidence.lead_us)));
  }
  if (evidence.lag_us != 0) {
    causes.push_back(fmt::format("the primary's clock was ahead of a worker's by up to {} s",
                                 ConvertToSeconds(evidence.lag_us)));
  }
  if (evidence.has_step) causes.emplace_back("the primary's clock stepped");
  if (is_ambiguous) causes.emplace_back("the primary's clock has shown that time more than once");
  if (evidence.has_missing_report) causes.emplace_back("a failed node's clock report is missing");
  if (is_legacy) causes.emplace_back("version 0.4 recorded no clock reports");
  if (causes.empty() && point.time_us < time_us) causes.emplace_back("a node's clock was ahead");
  point.clock_warning = absl::StrJoin(causes, ", and ");
}

}  // namespace kintsugi::backup
