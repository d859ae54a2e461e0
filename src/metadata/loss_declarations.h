#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/config.h"
#include "io/event_loop.h"
#include "io/file_system.h"
#include "metadata/coordinator_message.pb.h"

namespace kintsugi::metadata {

// The losses that operators have declared to this coordinator. A declaration names the generation
// that it may start, so the cluster's other nodes prove it used even if this disk is rolled back.
class LossDeclarations {
 public:
  // Reads the stored uses, and adds a coordinator's lost_coordinator unless it has had that value
  // before. Blocking.
  static Result<LossDeclarations> Load(const NodeConfig& config, FileSystem& file_system,
                                       uint64_t process_id);
  // Writes the uses in the background if they have changed, or their last write has failed.
  void SaveIfChanged(EventLoop& loop);

  // Adds a call of kintsugi.declare_coordinator_lost.
  void AddCall(const std::string& node_name, uint64_t known_generation);
  // Undoes one AddCall.
  void WithdrawCall(const std::string& node_name);
  // Drops the declarations of a node that has returned.
  void RemoveNode(const std::string& node_name);
  // Members remember each other's settings, in case a disk forgets one that started no generation.
  void MergeUse(const SettingUse& use);
  // False for a setting that another process of `coordinator_name` has had too.
  bool IsValid(const std::string& coordinator_name, const LossDeclaration& declaration) const;

  const std::map<std::string, SettingUse>& uses() const { return uses_; }
  const std::vector<LossDeclaration>& entries() const { return entries_; }
  // The lowest value of lost_coordinator for `node_name` that has an effect at the next start.
  std::string FormatNextSetting(std::string_view node_name, uint64_t known_generation) const;

 private:
  struct UseFile {
    FileSystem& file_system;
    std::string path;
    bool is_outdated = false;
    bool is_writing = false;
  };

  std::string SerializeUses() const;

  std::shared_ptr<UseFile> file_;
  std::vector<LossDeclaration> entries_;
  std::map<std::string, SettingUse> uses_;  // By coordinator name.
};

}  // namespace kintsugi::metadata
