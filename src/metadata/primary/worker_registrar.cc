#include "metadata/primary/worker_registrar.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>

#include "common/log.h"
#include "common/probe.h"
#include "metadata/history.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kKeepAliveIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kRegistrationTimeoutUs = 15 * kMicrosecondsPerSecond;
// A running worker tries a coordinator every 100 ms.
constexpr int64_t kHistoryCheckTimeoutUs = kMicrosecondsPerSecond;
constexpr size_t kMaxCandidateCount = 8192;

bool IsUpElsewhere(const Node* node, const rpc::Registration& registration) {
  return node != nullptr && node->is_up && node->address != registration.address();
}

bool AwaitsLiveCoordinator(const Snapshot& state, const Node& worker) {
  return std::ranges::any_of(worker.ended_processes, [&](const auto& process) {
    return std::ranges::any_of(process->awaited_coordinator_ids(),
                               [&](NodeId id) { return state.FindNode(id)->is_up; });
  });
}

}  // namespace

void SendNotPrimary(rpc::Channel& channel, const Node* primary) {
  rpc::PrimaryMessage message;
  message.set_is_not_primary(true);
  if (primary != nullptr) {
    rpc::NodeState& node = *message.add_nodes();
    node.set_node_name(primary->name);
    node.set_address(primary->address);
  }
  channel.Send(message);
}

WorkerRegistrar::WorkerRegistrar(PrimaryContext& context, PositionSource get_position,
                                 RegisteredHandler on_registered)
    : context_(context),
      get_position_(std::move(get_position)),
      on_registered_(std::move(on_registered)),
      last_id_(context.loop.GetRandom() >> 1) {
  UpdateIsHistoryConfirmed();
  if (consensus::ListMembers(context.log.raft().configuration()).size() > 1 ||
      context.state().loss_recovery.is_confirming_shards()) {
    return;
  }
  context.state().nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && node.is_up) awaited_names_.insert(node.name);
  });
}

void WorkerRegistrar::RedirectCandidates() {
  for (auto& [id, candidate] : candidates_) SendNotPrimary(*candidate.link->channel);
}

void WorkerRegistrar::Accept(std::unique_ptr<rpc::Channel> channel) {
  if (candidates_.size() >= kMaxCandidateCount) return;
  const uint64_t id = ++last_id_;
  auto link = std::make_shared<Link>();
  link->channel = std::move(channel);
  link->on_message = [this, id](rpc::WorkerMessage& message) { HandleMessage(id, message); };
  link->on_close = [this, id] { candidates_.erase(id); };
  candidates_[id] = {.link = link, .accepted_at_us = context_.GetTimeUs()};
  // The handlers keep the link alive while they run.
  std::weak_ptr<Link> weak_link = link;
  link->channel->Start({[weak_link](std::string_view bytes, std::string_view /*payload*/) {
                          std::shared_ptr<Link> owner = weak_link.lock();
                          rpc::WorkerMessage message;
                          if (!rpc::ParseMessage(bytes, message)) return owner->on_close();
                          owner->on_message(message);
                        },
                        [weak_link](const Status& /*reason*/) { weak_link.lock()->on_close(); }});
}

void WorkerRegistrar::HandleMessage(uint64_t id, rpc::WorkerMessage& message) {
  Candidate& candidate = candidates_.at(id);
  if (candidate.registration || !message.has_registration()) return;
  candidate.registration = std::move(*message.mutable_registration());
  // Only the newest connection of a name may register.
  std::erase_if(candidates_, [&](const auto& other) {
    return other.first < id && other.second.registration &&
           other.second.registration->node_name() == candidate.registration->node_name();
  });
  // Deferred, because it replaces the running handler.
  context_.loop.Defer(lifetime_.Guard([this, id] { Advance(id); }));
}

std::string WorkerRegistrar::FindRefusal(const rpc::Registration& registration,
                                         const Node* node) const {
  const std::string& name = registration.node_name();
  if (registration.sqlite_version() != sqlite3_libversion()) {
    return fmt::format("the worker has SQLite {}, and the primary has {}",
                       registration.sqlite_version(), sqlite3_libversion());
  }
  const uint32_t max_version = std::max(registration.max_cluster_version(), kFirstClusterVersion);
  if (max_version < context_.state().cluster_version) {
    return DescribeObsoleteBinary(context_.state().cluster_version, max_version);
  }
  if (name.empty() || (node != nullptr && node->role != NodeRole::kWorker)) {
    return fmt::format("the name \"{}\" is empty or belongs to a coordinator", name);
  }
  const bool has_lost_position = IsPositionLost(context_.state(), registration.history_position());
  if (has_lost_position && registration.incarnation() != 0 &&
      (node == nullptr || node->process_id != registration.process_id())) {
    return fmt::format("the registration of this process was lost with metadata; start {} again",
                       name);
  }
  // A worker that joined in lost entries may hold the only copies of shards.
  const bool may_rejoin =
      has_lost_position && context_.state().loss_recovery.is_confirming_shards();
  if (node == nullptr && !may_rejoin &&
      (registration.incarnation() != 0 ||
       registration.durable_position() >= kFirstRegisteredPosition)) {
    return fmt::format(
        "{} has data but is not a member of this cluster, or was removed from it; to add it as a "
        "new worker, empty its data_directory",
        name);
  }
  if (registration.incarnation() != 0 && node->process_id != registration.process_id()) {
    return fmt::format("another process has registered as {}", name);
  }
  // A copied configuration file must not evict a healthy worker. is_up alone may be left over from
  // an earlier term.
  if (IsUpElsewhere(node, registration) &&
      context_.GetHeardTimeUs(node->id) != context_.started_at_us) {
    return fmt::format("setting \"name\" is \"{}\", and a worker of that name is running at {}",
                       name, node->address);
  }
  return "";
}

bool WorkerRegistrar::CheckHistory(Candidate& candidate) {
  LostPositionReport report;
  *report.mutable_position() = candidate.registration->history_position();
  *report.mutable_worker_name_hashes() = candidate.registration->worker_name_hashes();
  report.set_node_name(candidate.registration->node_name());
  if (!std::exchange(candidate.has_reported_position, true)) context_.log.ReportPosition(report);
  if (context_.state().IsOutdated() || IsReportNew(context_.state(), report)) return false;
  awaited_names_.erase(report.node_name());
  has_checked_member_ |= context_.state().FindNode(report.node_name()) != nullptr;
  if (checked_names_.insert(report.node_name()).second) UpdateIsHistoryConfirmed();
  return is_history_confirmed_;
}

std::vector<std::string> WorkerRegistrar::ListMissingWorkers() const {
  std::vector<const Node*> unchecked;
  std::array<int, 2> shortfalls = {};  // Of all workers and of those that are up, in halves.
  context_.state().nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || node.IsForgotten()) return;
    const bool is_checked =
        checked_names_.contains(node.name) || context_.log.raft().IsDeclaredLost(node.name);
    if (!is_checked) unchecked.push_back(&node);
    shortfalls[0] += is_checked ? -1 : 1;
    if (node.is_up) shortfalls[1] += is_checked ? -1 : 1;
  });
  std::stable_partition(unchecked.begin(), unchecked.end(),
                        [](const Node* node) { return node->is_up; });
  unchecked.resize((std::max({shortfalls[0], shortfalls[1], 0}) + 1) / 2);
  std::vector<std::string> names;
  names.reserve(unchecked.size());
  for (const Node* node : unchecked) names.push_back(node->name);
  return names;
}

void WorkerRegistrar::UpdateIsHistoryConfirmed() {
  is_history_confirmed_ = is_history_confirmed_ ||
                          context_.state().loss_recovery.is_confirming_shards() ||
                          ListMissingWorkers().empty();
}

bool WorkerRegistrar::HasCheckedHistory() const {
  if (context_.GetTimeUs() - context_.started_at_us >= kHistoryCheckTimeoutUs) return true;
  bool has_checked_all = true;
  context_.state().nodes.Visit([&](const Node& node) {
    has_checked_all &=
        node.role != NodeRole::kWorker || node.IsForgotten() || checked_names_.contains(node.name);
  });
  return has_checked_all;
}

void WorkerRegistrar::SendKeepAlive(Candidate& candidate) {
  if (context_.GetTimeUs() - candidate.kept_alive_at_us < kKeepAliveIntervalUs) return;
  candidate.kept_alive_at_us = context_.GetTimeUs();
  candidate.link->channel->Send(rpc::PrimaryMessage());
}

void WorkerRegistrar::Advance(uint64_t id) {
  auto found = candidates_.find(id);
  if (found == candidates_.end()) return;
  Candidate& candidate = found->second;
  if (!candidate.registration || !context_.IsApplied(candidate.ticket)) return;
  if (!CheckHistory(candidate)) return SendKeepAlive(candidate);
  const rpc::Registration registration = *candidate.registration;
  const Node* node = context_.state().FindNode(registration.node_name());

  Command command;
  if (std::string refusal = FindRefusal(registration, node); !refusal.empty()) {
    // A refusal ends the worker's process, so it must not come from a deposed primary.
    if (candidate.ticket == 0) {
      command.set_barrier(true);
      candidate.ticket = context_.Propose(std::move(command));
      return;
    }
    LOG_WARNING("worker refused", "worker", registration.node_name(), "reason", refusal);
    rpc::PrimaryMessage message;
    message.set_refusal(refusal);
    candidate.link->channel->Send(message);
    candidates_.erase(found);
  } else if (node != nullptr && node->process_id == registration.process_id()) {
    if (registration.incarnation() == 0 && AwaitsLiveCoordinator(context_.state(), *node) &&
        KINTSUGI_SAFETY_RULE("successor_awaits_coordinators")) {
      context_.heard_at_us.at(node->id) = context_.GetTimeUs();
      return SendKeepAlive(candidate);
    }
    std::shared_ptr<Link> link = std::move(candidate.link);
    candidates_.erase(found);
    on_registered_(node->id, std::move(link), registration);
  } else if (IsUpElsewhere(node, registration)) {
    // The registered worker will either connect to this primary or be marked down.
    SendKeepAlive(candidate);
  } else {
    WorkerRegistration& output = *command.mutable_worker_registration();
    *output.mutable_registration() = registration;
    output.mutable_registration()->set_keeps_inactive_placements(true);
    output.mutable_registration()->clear_worker_name_hashes();
    if (node != nullptr) output.set_seen_position(get_position_(node->id));
    output.set_records_ended_process(true);
    output.set_trusts_returned_disk(true);
    candidate.ticket = context_.Propose(std::move(command));
  }
}

void WorkerRegistrar::OnApplied() {
  for (auto next = candidates_.begin(); next != candidates_.end();) Advance((next++)->first);
}

void WorkerRegistrar::Tick() {
  UpdateIsHistoryConfirmed();
  std::erase_if(candidates_, [&](const auto& entry) {
    return context_.GetTimeUs() - entry.second.accepted_at_us > kRegistrationTimeoutUs;
  });
  OnApplied();
}

}  // namespace kintsugi::metadata
