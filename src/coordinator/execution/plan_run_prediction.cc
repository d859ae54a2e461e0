// Narrows the snapshot of a read whose later steps take their keys from earlier ones. See
// journal/narrow-snapshots.md.
//
// A snapshot must be open on every shard that a step may read, which would be the whole group. So
// the cheap leading steps first run without a snapshot, only to find those shards. Their rows are
// discarded, and the statement starts again with a snapshot of these shards. If it then needs
// another one, it starts a third time, with the whole group.

#include <algorithm>

#include "common/probe.h"
#include "coordinator/execution/plan_run.h"

namespace kintsugi::coordinator {
namespace {

// A step on more shards is not run twice.
constexpr size_t kMaxRepeatedTargetCount = 8;
// A join of two rows opens two shards anyway.
constexpr size_t kMinNarrowedShardCount = 3;

bool IsRepeatable(const sql::Step& step) {
  return !step.TakesLocks() && (step.RunsOnShards() || step.route == sql::Route::kCoordinator);
}

bool IsCheap(const sql::Step& step, size_t target_count) {
  return step.route != sql::Route::kAllShards && target_count <= kMaxRepeatedTargetCount &&
         (step.route != sql::Route::kPlainShard || step.row_key);
}

}  // namespace

bool PlanRun::HasLaterUnknownTargets(const sql::Step& step) const {
  return std::ranges::any_of(GetRemainingSteps(step).subspan(1), [this](const sql::Step& later) {
    if (!later.RunsOnShards() || AreTargetsKnown(later)) return false;
    const metadata::Group* group = session_.context.snapshot()->FindGroup(later.colocation_id);
    return group != nullptr && group->shard_map.shard_count() >= kMinNarrowedShardCount;
  });
}

bool PlanRun::StartPrediction(const sql::Step& step, size_t target_count) {
  if (prediction_ == Prediction::kUntried) {
    const bool is_useful =
        IsCheap(step, target_count) && HasLaterUnknownTargets(step) &&
        std::ranges::all_of(plan_.steps, IsRepeatable) &&
        std::ranges::count(plan_.steps, sql::Route::kAllShards, &sql::Step::route) == 0;
    prediction_ = is_useful ? Prediction::kRunning : Prediction::kAbandoned;
  }
  return prediction_ == Prediction::kRunning;
}

void PlanRun::AddPredictedTargets(std::span<const ShardTarget> targets) {
  for (const ShardTarget& target : targets) predicted_shard_ids_.push_back(target.shard_id);
  std::ranges::sort(predicted_shard_ids_);
  predicted_shard_ids_.erase(std::unique(predicted_shard_ids_.begin(), predicted_shard_ids_.end()),
                             predicted_shard_ids_.end());
}

Status PlanRun::RecordPredictedTargets(const sql::Step& step,
                                       std::span<const ShardTarget> targets) {
  AddPredictedTargets(targets);
  if (!HasLaterUnknownTargets(step)) {
    // The next attempt opens its snapshot before it knows these targets.
    for (const sql::Step& later : GetRemainingSteps(step).subspan(1)) {
      if (!later.RunsOnShards()) continue;
      ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(later));
      AddPredictedTargets(AreTargetsKnown(later) ? ListTargets(later, *group)
                                                 : ListAllTargets(*group));
    }
    KINTSUGI_PROBE("coordinator.snapshot_narrowed");
    prediction_ = Prediction::kComplete;
  } else if (IsCheap(step, targets.size())) {
    return {};
  } else {
    prediction_ = Prediction::kAbandoned;
  }
  return MakeError(kPredictionEnded, "the prediction of the statement's shards has ended");
}

Task<Status> PlanRun::PredictLastStep() {
  const sql::Step& step = plan_.steps.back();
  // A step on shards records its targets instead of running, unless it has none.
  if (step.RunsOnShards()) CO_RETURN_IF_ERROR(co_await RunStep(step, nullptr));
  co_return RecordPredictedTargets(step, {});
}

Status PlanRun::CheckPredictedTargets(std::span<const ShardTarget> targets) {
  const auto is_predicted = [this](const ShardTarget& target) {
    return std::ranges::binary_search(predicted_shard_ids_, target.shard_id);
  };
  if (prediction_ != Prediction::kComplete || std::ranges::all_of(targets, is_predicted)) return {};
  KINTSUGI_PROBE("coordinator.prediction_missed");
  prediction_ = Prediction::kAbandoned;
  return MakeError(kSnapshotLost, "the statement needs a shard that was not predicted");
}

}  // namespace kintsugi::coordinator
