#pragma once

#include <atomic>
#include <memory>

#include "common/config.h"
#include "io/file_system.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

class RaftMember;

// Lets a worker vote in Raft instead of a coordinator. Its member starts when another connects, and
// stops when it has no part in the group. data_directory/metadata.log stays, because a member with
// an old disk may need it to find the later voters.
class StandbyVoter {
 public:
  StandbyVoter(EventLoop& loop, const NodeConfig& config, FileSystem& file_system,
               rpc::Credentials credentials);
  ~StandbyVoter();

  // Thread-safe. Starts the member on `loop` if it has a log, in case its address has changed.
  void Start();
  // Thread-safe. Starts the member even without a log, for a coordinator that cannot find it.
  void RequestMember();
  // Takes a channel of the `raft` service, on `loop`.
  void Accept(std::unique_ptr<rpc::Channel> channel);
  // Thread-safe. Whether this worker may be a voter that does not count toward a quorum yet.
  bool is_recovering() const { return is_recovering_; }

 private:
  void StartMember();
  void UpdateIsRecovering();
  void StopMemberIfUnused();

  EventLoop& loop_;
  const NodeConfig& config_;
  FileSystem& file_system_;
  const rpc::Credentials credentials_;
  std::unique_ptr<RaftMember> member_;
  bool is_loading_ = false;
  std::atomic<bool> is_recovering_ = false;
  int64_t used_at_us_ = 0;
  Timer idle_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::metadata
