#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/config.h"
#include "common/function.h"
#include "common/status.h"
#include "io/event_loop.h"
#include "io/file_system.h"

namespace kintsugi::coordinator {

// A coordinator node: Raft and metadata on the control loop, heartbeats on the probe loop, and
// clients on the SQL loops. The loops may all be the same one. They and `file_system` outlive the
// node.
//
// The constructor, Start() and the destructor run while no other thread runs any of the loops.
class Coordinator {
 public:
  Coordinator(const NodeConfig& config, EventLoop& control_loop, std::vector<EventLoop*> sql_loops,
              EventLoop& probe_loop, FileSystem& file_system);
  ~Coordinator();

  // Recovers the metadata and opens the node and SQL ports. Statements wait for a session lease.
  Status Start();
  // Closes the SQL port, lets running statements end, and hands over the primary's role. Called on
  // the control loop, where `done` then runs.
  void Shutdown(Callback done);
  // See FormatClusterMetrics. Thread-safe.
  std::string FormatMetrics() const;
  // What it waits for, if it is not serving. Thread-safe.
  std::string GetUnavailabilityReason() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace kintsugi::coordinator
