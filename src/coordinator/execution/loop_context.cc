#include "coordinator/execution/loop_context.h"

#include <functional>
#include <optional>

#include "common/probe.h"
#include "coordinator/execution/cluster_view.h"
#include "coordinator/execution/local_engine.h"
#include "coordinator/execution/lock_rule_cache.h"
#include "coordinator/execution/reference_visibility.h"
#include "coordinator/execution/sequence_cache.h"
#include "coordinator/execution/shard_client.h"
#include "coordinator/execution/shard_requests.h"
#include "coordinator/execution/table_locks.h"
#include "coordinator/execution/worker_prober.h"
#include "coordinator/schema/schema_service.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::coordinator {
namespace {

// Waits on the metadata end this often, to notice a cancellation.
constexpr int64_t kCancellationPollIntervalUs = 50 * kMicrosecondsPerMillisecond;

class SnapshotClusterView final : public ClusterView {
 public:
  explicit SnapshotClusterView(LoopContext& context)
      : context_(context), metadata_(context.metadata()) {}

  std::optional<ShardLocation> LocateShard(ShardId shard_id) const override {
    const metadata::Snapshot& snapshot = *metadata_.snapshot();
    const metadata::Shard* shard = snapshot.FindShard(shard_id);
    if (shard == nullptr) return std::nullopt;
    return ShardLocation{.epoch = shard->epoch,
                         .leader_epoch = shard->leader_epoch,
                         .members = shard->members,
                         .schema_version = snapshot.FindGroup(shard->colocation_id)->schema_version,
                         .state = shard->state,
                         .is_retired = shard->split_role == metadata::SplitRole::kRetired};
  }

  std::optional<WorkerEndpoint> FindWorker(NodeId node_id) const override {
    const metadata::Node* node = metadata_.snapshot()->FindNode(node_id);
    if (node == nullptr) return std::nullopt;
    return WorkerEndpoint{node->name, node->address, node->incarnation};
  }

  Incarnation GetIncarnation(NodeId node_id) const override {
    const metadata::Node* node = metadata_.snapshot()->FindNode(node_id);
    return node == nullptr ? Incarnation() : node->incarnation;
  }

  bool IsWorkerStalled(NodeId node_id) const override {
    const metadata::Node* node = metadata_.snapshot()->FindNode(node_id);
    const rpc::WorkerFaults* faults = metadata_.snapshot()->observations.faults.Find(node_id);
    return (node != nullptr && !node->is_up) || (faults != nullptr && faults->is_disk_stalled());
  }

  bool IsPlacementBlocked(ShardId shard_id, NodeId node_id) const override {
    const metadata::Snapshot& snapshot = *metadata_.snapshot();
    const metadata::Shard* shard = snapshot.FindShard(shard_id);
    if (shard == nullptr) return false;
    // An unconfirmed shard whose workers are all up is about to serve.
    const auto is_down = [&](NodeId id) { return !snapshot.FindNode(id)->is_up; };
    return !snapshot.GetPlacementFault(shard_id, node_id).empty() ||
           (shard->is_unconfirmed &&
            std::ranges::any_of(snapshot.loss_recovery.unchecked_worker_ids(), is_down));
  }

  std::string DescribeUnavailability(ShardId shard_id) const override {
    const metadata::Shard* shard = metadata_.snapshot()->FindShard(shard_id);
    return shard == nullptr ? "" : metadata_.snapshot()->DescribeUnavailability(*shard);
  }

  std::vector<NodeId> ListWorkers() const override {
    std::vector<NodeId> node_ids;
    metadata_.snapshot()->nodes.Visit([&](const metadata::Node& node) {
      if (node.role == NodeRole::kWorker && !node.IsForgotten()) node_ids.push_back(node.id);
    });
    return node_ids;
  }

  size_t GetNodeCount() const override { return metadata_.snapshot()->nodes.size(); }

  uint64_t GetReferenceVersion(const std::vector<TableId>* table_ids,
                               ColumnMask column_mask) const override {
    const metadata::Snapshot& snapshot = *metadata_.snapshot();
    if (table_ids == nullptr) return snapshot.reference_version;
    uint64_t version = snapshot.min_reference_version;
    for (const TableId id : *table_ids) {
      const auto& versions = snapshot.later_reference_versions;
      for (auto entry = versions.lower_bound({id, 0});
           entry != versions.end() && entry->first.first == id; ++entry) {
        if ((entry->first.second & column_mask) == 0 ||
            !KINTSUGI_SAFETY_RULE("changed_columns_awaited"))
          continue;
        version = std::max(version, entry->second);
      }
    }
    return version;
  }

  void RenewLocks(rpc::Request& request) override {
    context_.lock_rule_cache().RenewLocks(*metadata_.snapshot(), request);
  }

  void ReportDurablePosition(NodeId node_id, Incarnation incarnation, uint64_t position) override {
    metadata_.ReportDurablePosition(node_id, incarnation, position);
  }

 private:
  LoopContext& context_;
  metadata::Client& metadata_;
};

std::vector<NodeId> ListDownWorkers(const metadata::Snapshot& snapshot) {
  std::vector<NodeId> node_ids;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    if (node.role == NodeRole::kWorker && !node.is_up) node_ids.push_back(node.id);
  });
  return node_ids;
}

// The end of a session raises the token to the lowest that the next session can have.
rpc::FencingTokens ListFencingTokens(const metadata::Snapshot& snapshot) {
  constexpr int kSessionIdShift = 32;
  rpc::FencingTokens tokens;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    if (node.role != NodeRole::kCoordinator || node.is_up) return;
    tokens.RaiseToken(node.id, (uint64_t{node.incarnation} + 1) << kSessionIdShift);
  });
  for (const metadata::Session& session : snapshot.sessions) {
    tokens.RaiseToken(session.node_id,
                      (uint64_t{session.id} << kSessionIdShift) + session.fencing_count);
  }
  return tokens;
}

}  // namespace

LoopContext::LoopContext(const NodeResources& node, metadata::Client& metadata, size_t loop_index)
    : node_(node),
      metadata_(metadata),
      loop_index_(loop_index),
      cluster_view_(std::make_unique<SnapshotClusterView>(*this)),
      shard_client_(std::make_unique<ShardClient>(loop(), *cluster_view_, node.credentials,
                                                  node.config.request_timeout_ms)),
      worker_prober_(std::make_unique<WorkerProber>(
          *shard_client_, /*tests_network=*/loop_index == 0,
          std::bind_front(&metadata::Client::ReportReachableWorkers, &metadata))),
      reference_visibility_(
          std::make_unique<ReferenceVisibility>(metadata, node.config.request_timeout_ms)),
      table_locks_(std::make_unique<TableLocks>(metadata, *shard_client_)),
      sequence_cache_(std::make_unique<SequenceCache>(metadata)),
      lock_rule_cache_(std::make_unique<LockRuleCache>()),
      local_engine_(std::make_unique<LocalEngine>(loop(), node.page_pool)),
      shard_runner_(MakeShardRunner(*this)) {
  shard_client_->set_requests_confirmations(config().read_proof ==
                                            ReadProof::kParallelConfirmation);
  shard_client_->send_interval_policy().set_max_interval_us(2 * config().batch_interval_us);
  metadata.set_commit_time_source([this] { return shard_client_->commit_time_us(); });
  // This listener comes first, so that the others can send requests under the new session.
  metadata.AddListener(lifetime_.Guard([this] { OnMetadataChanged(); }));
  schema_service_ = std::make_unique<SchemaService>(loop(), metadata, *shard_runner_, config());
}

LoopContext::~LoopContext() { metadata_.set_commit_time_source(nullptr); }

Task<Status> LoopContext::WaitForMetadataChange(Cancellation* cancellation) {
  co_await metadata_.WaitForChange(kCancellationPollIntervalUs);
  co_return GetCancellationStatus(cancellation);
}

Task<Status> LoopContext::WaitUntilServing(Cancellation* cancellation) {
  const int64_t deadline_us =
      loop().GetMonotonicTimeUs() + config().request_timeout_ms * kMicrosecondsPerMillisecond;
  while (true) {
    const Status status = co_await metadata_.WaitForLease(kCancellationPollIntervalUs);
    if (status.ok() || loop().GetMonotonicTimeUs() >= deadline_us) co_return status;
    CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
  }
}

std::string LoopContext::MakeSpillPath() {
  return fmt::format("{}/rows-{}-{}", node_.spill_directory, loop_index_, ++spill_file_count_);
}

TemporarySpacePtr LoopContext::MakeTemporarySpace(bool has_statement_limit) const {
  // A background job may hold the account, and with it the budget, longer than the node exists.
  return {new storage::TemporarySpaceAccount(node_.page_pool->disk_budget(), has_statement_limit),
          [pool = node_.page_pool](auto* account) { delete account; }};
}

void LoopContext::OnMetadataChanged() {
  const auto& announcements = snapshot()->announcements;
  shard_client_->SetMetadataIndexes(snapshot()->index, announcements.empty()
                                                           ? metadata::LogIndex{0}
                                                           : announcements.back()->grant_index);
  shard_client_->SetSession((metadata_.node_id() << rpc::kOriginNodeIdShift) + loop_index_,
                            metadata_.session_id());
  shard_client_->set_lease_expiry_us(metadata_.lease_expiry_us());
  if (KINTSUGI_SAFETY_RULE("coordinator_clock_follows_metadata")) {
    shard_client_->AdvanceClock({.metadata_index = snapshot()->index});
  }
  if (std::exchange(routed_index_, snapshot()->index) != snapshot()->index) {
    shard_client_->SetFencingTokens(ListFencingTokens(*snapshot()));
    shard_client_->OnClusterChanged();
  }
  reference_visibility_->OnMetadataChanged();
  worker_prober_->SetWorkers(metadata_.probed_worker_ids(), ListDownWorkers(*snapshot()));
  table_locks_->AcknowledgeExclusiveLocks();
}

}  // namespace kintsugi::coordinator
