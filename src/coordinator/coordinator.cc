#include "coordinator/coordinator.h"

#include <mutex>
#include <string>
#include <utility>

#include "backup/metadata_archiver.h"
#include "backup/restore_pinner.h"
#include "coordinator/admin/placement_verifier.h"
#include "coordinator/cluster_metrics.h"
#include "coordinator/execution/dropped_groups.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/expiry/expiry_service.h"
#include "coordinator/refresh/definition_refresher.h"
#include "coordinator/session/sql_server.h"
#include "coordinator/subscriptions/subscription_service.h"
#include "metadata/service.h"
#include "pgwire/scram.h"
#include "rpc/channel.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::coordinator {
namespace {

// Memory for the sorts and temporary tables of local steps, beyond SQLite's page caches.
constexpr uint64_t kPagePoolSizeBytes = 64 << 20;

metadata::AdminPassword MakeAdminPassword(const NodeConfig& config) {
  const std::string obsolete_verifier = pgwire::FormatScramVerifier(
      pgwire::MakeMockScramVerifier(config.admin_user, config.cluster_secret));
  auto make_verifier = [&config](uint64_t cluster_id) {
    if (pgwire::ParseScramVerifier(config.admin_password)) return config.admin_password;
    const std::string salt = pgwire::DeriveScramSalt(config.admin_user, std::to_string(cluster_id));
    return pgwire::FormatScramVerifier(pgwire::ComputeScramVerifier(config.admin_password, salt));
  };
  return {make_verifier, obsolete_verifier.substr(0, obsolete_verifier.rfind('$'))};
}

// Removes the temporary files that a crash left. A volume of its own has other entries too.
Status PrepareSpillDirectory(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(file_system.CreateDirectories(path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(path));
  for (const std::string& name : names) {
    if (!name.starts_with("rows-") && !name.starts_with("pages")) continue;
    RETURN_IF_ERROR(file_system.Remove(fmt::format("{}/{}", path, name)));
  }
  return {};
}

}  // namespace

class Coordinator::Implementation {
 public:
  Implementation(const NodeConfig& config, EventLoop& control_loop,
                 std::vector<EventLoop*> sql_loops, EventLoop& probe_loop, FileSystem& file_system)
      : config_(config),
        control_loop_(control_loop),
        sql_loops_(std::move(sql_loops)),
        resources_{.config = config_,
                   .file_system = file_system,
                   .spill_directory = config_.data_directory + "/spill",
                   .backup_progress = &backup_progress_},
        metadata_(config_, control_loop, sql_loops_, probe_loop, file_system,
                  MakeAdminPassword(config_)) {}

  Status Start() {
    ASSIGN_OR_RETURN(resources_.credentials, rpc::Credentials::FromConfig(config_));
    RETURN_IF_ERROR(PrepareSpillDirectory(resources_.file_system, resources_.spill_directory));
    resources_.page_pool = std::make_shared<storage::PagePool>(
        &resources_.file_system, resources_.spill_directory + "/pages", kPagePoolSizeBytes,
        storage::DiskLimits::FromConfig(config_));
    std::vector<LoopContext*> contexts;
    for (size_t index = 0; index < sql_loops_.size(); ++index) {
      contexts_.push_back(
          std::make_unique<LoopContext>(resources_, metadata_.GetClient(index), index));
      contexts.push_back(contexts_.back().get());
    }
    archiver_ = std::make_unique<backup::MetadataArchiver>(contexts.back()->metadata(),
                                                           resources_.file_system, backup_progress_,
                                                           config_.session_lease_ms);
    restore_pinner_ = std::make_unique<backup::RestorePinner>(contexts.back()->metadata(),
                                                              resources_.file_system);
    expiry_ = std::make_unique<ExpiryService>(*contexts.back());
    group_collector_ = std::make_unique<DroppedGroupCollector>(*contexts.back());
    placement_verifier_ = std::make_unique<PlacementVerifier>(*contexts.back());
    definition_refresher_ = std::make_unique<DefinitionRefresher>(*contexts.back());
    subscriptions_ = std::make_unique<SubscriptionService>(*contexts.back());
    contexts.back()->metadata().AddListener([this, context = contexts.back()] {
      metadata::SnapshotPtr snapshot = context->snapshot();
      const std::lock_guard lock(snapshot_mutex_);
      snapshot_.swap(snapshot);
    });
    RETURN_IF_ERROR(metadata_.Start(resources_.credentials));
    sql_server_ = std::make_unique<SqlServer>(config_, std::move(contexts), resources_.credentials,
                                              metadata_.GetChannelServer());
    resources_.session_directory = &sql_server_->session_directory();
    return sql_server_->Start();
  }

  void Shutdown(Callback done) {
    on_shutdown_ = std::move(done);
    sql_loops_[0]->Post(lifetime_.Guard([this] {
      sql_server_->Shutdown([this] {
        control_loop_.Post(
            lifetime_.Guard([this] { metadata_.Shutdown(std::move(on_shutdown_)); }));
      });
    }));
  }

  std::string FormatMetrics() const {
    std::unique_lock lock(snapshot_mutex_);
    const metadata::SnapshotPtr snapshot = snapshot_;
    lock.unlock();
    return snapshot == nullptr ? "" : FormatClusterMetrics(*snapshot);
  }

  std::string GetUnavailabilityReason() const { return metadata_.GetUnavailabilityReason(); }

 private:
  const NodeConfig config_;
  EventLoop& control_loop_;
  const std::vector<EventLoop*> sql_loops_;
  backup::SharedProgress backup_progress_;
  NodeResources resources_;
  metadata::Service metadata_;
  std::vector<std::unique_ptr<LoopContext>> contexts_;
  // These services run on the last SQL loop, which gets sessions last.
  std::unique_ptr<backup::MetadataArchiver> archiver_;
  std::unique_ptr<backup::RestorePinner> restore_pinner_;
  std::unique_ptr<ExpiryService> expiry_;
  std::unique_ptr<DroppedGroupCollector> group_collector_;
  std::unique_ptr<PlacementVerifier> placement_verifier_;
  std::unique_ptr<DefinitionRefresher> definition_refresher_;
  std::unique_ptr<SubscriptionService> subscriptions_;
  std::unique_ptr<SqlServer> sql_server_;
  mutable std::mutex snapshot_mutex_;
  metadata::SnapshotPtr snapshot_;  // Guarded by snapshot_mutex_.
  Callback on_shutdown_;
  Lifetime lifetime_;
};

Coordinator::Coordinator(const NodeConfig& config, EventLoop& control_loop,
                         std::vector<EventLoop*> sql_loops, EventLoop& probe_loop,
                         FileSystem& file_system)
    : implementation_(std::make_unique<Implementation>(config, control_loop, std::move(sql_loops),
                                                       probe_loop, file_system)) {}

Coordinator::~Coordinator() = default;

Status Coordinator::Start() { return implementation_->Start(); }

void Coordinator::Shutdown(Callback done) { implementation_->Shutdown(std::move(done)); }

std::string Coordinator::FormatMetrics() const { return implementation_->FormatMetrics(); }

std::string Coordinator::GetUnavailabilityReason() const {
  return implementation_->GetUnavailabilityReason();
}

}  // namespace kintsugi::coordinator
