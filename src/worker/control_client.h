#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "replication/host.h"
#include "rpc/channel.h"
#include "worker/feed_position.h"
#include "worker/scheduler.h"
#include "worker/standby_channels.h"

namespace kintsugi::worker {

// No shard has these ids. The ends of their empty logs hold the worker's rpc::HistoryPosition: its
// index and segment_id, and its join_count and sync_id.
inline constexpr ShardId kHistoryShardId = 0;
inline constexpr ShardId kHistoryEventsShardId = UINT32_MAX;
// The last epochs of this log and the following ones are Registration.worker_name_hashes.
inline constexpr ShardId kFirstWorkerNameShardId = UINT32_MAX - (1 << 24);

// A worker's connection to the primary. It finds the primary, registers, passes on updates, and
// repeats the worker's proposals until they are obsolete.
class ControlClient {
 public:
  struct Handlers {
    Function<void(const rpc::PrimaryMessage&)> on_update;
    Function<void(Status)> on_refusal;
    Callback on_voter_awaited;  // See PrimaryMessage.is_voter_awaited.
  };

  ControlClient(replication::Host& host, Scheduler& scheduler, const rpc::Credentials& credentials,
                Handlers handlers);

  void Connect();
  // Whether the current connection has delivered a complete or resumed update.
  bool is_synchronized() const { return is_synchronized_; }

  // Returns the message that the next flush sends. Its content is lost without a primary.
  rpc::WorkerMessage& GetMessage();
  void Propose(rpc::ShardProposal proposal);
  // Drops the shard's proposal unless it is for `epoch`.
  void DropObsoleteProposal(ShardId shard_id, Epoch epoch);
  void DropProposalsExcept(const std::set<ShardId>& shard_ids);
  void RepeatProposals();
  // Asks this primary, and any later one, to store the log's current durable position.
  void RequestStoredPosition();
  // Tells the primary in every message that the worker is shutting down.
  void StartStopping() { is_stopping_ = true; }
  void Flush();
  // Call it when the log is durable up to `sequence`.
  void HandleSync(storage::SyncSequence sequence);

 private:
  rpc::Channel::Handlers MakeHandlers();
  void SendRegistration();
  // Registers on the standby channel, unless the primary of `term` or a later one is known.
  void FollowPrimary(uint64_t term, CoordinatorAddress coordinator);
  void HandleMessage(std::string_view message, std::string_view payload);
  const CoordinatorAddress& GetCoordinator() const;
  void RecordHistoryPosition(const rpc::PrimaryMessage& update);
  void RecordWorkerNames(const rpc::PrimaryMessage& update);
  uint64_t GetWorkerNameHash(uint32_t join_index) const;
  void HandleNotPrimary(const rpc::PrimaryMessage& reply);
  void UpdateCoordinators(const rpc::PrimaryMessage& update);
  void HandleClose(const Status& reason);
  void Refuse(Status reason);
  void HandleFailure(std::string_view reason);
  void Reconnect();
  void WatchSilence();

  replication::Host& host_;
  Scheduler& scheduler_;
  const rpc::Credentials& credentials_;
  Handlers handlers_;
  const uint64_t process_id_;
  // Without an identity file, the log's position may be another cluster's, and would stop this one.
  const bool has_identity_;

  std::unique_ptr<rpc::Channel> channel_;
  std::vector<CoordinatorAddress> coordinators_;
  size_t coordinator_index_ = 0;
  // The primary that another coordinator named, while it is being tried or used.
  std::optional<CoordinatorAddress> redirect_;
  // A candidate that announced itself during the current attempt to reach it.
  std::optional<CoordinatorAddress> announced_primary_;
  std::string failed_primary_address_;
  std::set<std::string> foreign_names_;  // Coordinators of another cluster.
  int failed_attempt_count_ = 0;
  bool is_synchronized_ = false;
  bool is_stopping_ = false;
  FeedPosition feed_position_;
  uint64_t time_zones_id_ = 0;
  rpc::HistoryPosition history_position_;
  storage::SyncSequence history_sequence_ = 0;  // Of the log's last record of that position.
  // The record and the index of each position with a new sync_id, until it is reported as durable.
  std::deque<std::pair<storage::SyncSequence, uint64_t>> pending_history_syncs_;
  uint64_t term_ = 0;  // The highest that a primary or a candidate has announced.
  uint64_t requested_position_ = 0;
  int64_t connect_time_us_ = 0;
  std::string reference_parts_;  // See PrimaryMessage.is_reference_part.
  Timer timer_;
  StandbyChannels standby_channels_;

  rpc::WorkerMessage message_;
  bool has_message_ = false;
  std::map<ShardId, rpc::ShardProposal> proposals_;
};

}  // namespace kintsugi::worker
