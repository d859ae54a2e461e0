#pragma once

#include <string>
#include <vector>

#include "common/config.h"
#include "io/file_system.h"
#include "metadata/coordinator_message.pb.h"

namespace kintsugi::metadata {

// The losses that operators have declared to this coordinator. A declaration names the generation
// that it may start, so the cluster's other nodes prove it used even if this disk is rolled back.
class LossDeclarations {
 public:
  // Adds the setting lost_coordinator, unless an earlier start with this disk has had it. Blocking.
  Status LoadSetting(const NodeConfig& config, FileSystem& file_system);
  // Adds a call of kintsugi.declare_coordinator_lost.
  void AddCall(const std::string& node_name, uint64_t known_generation);
  // Undoes one AddCall.
  void WithdrawCall(const std::string& node_name);
  // Drops the declarations of a node that has returned.
  void RemoveNode(const std::string& node_name);

  const std::vector<LossDeclaration>& entries() const { return entries_; }
  // The lowest value of lost_coordinator for `node_name` that has an effect at the next start.
  std::string FormatNextSetting(std::string_view node_name, uint64_t known_generation) const;

 private:
  std::vector<LossDeclaration> entries_;
  uint64_t used_generation_ = 0;  // The highest of any setting that this disk was started with.
};

}  // namespace kintsugi::metadata
