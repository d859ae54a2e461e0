#pragma once

#include <cstdint>

#include "rpc/sessions.pb.h"

namespace kintsugi::coordinator {

// A vertex of the cluster's wait-for graph: a process id, or the id of a metadata lock, which is
// above every process id.
using WaitVertex = int64_t;

// Owns the locks and requests with which any SQL loop resolves abandoned jobs.
inline constexpr int32_t kRecoveryProcessId = -1;

inline void AddWaitEdge(WaitVertex source, WaitVertex target, rpc::WaitGraph& graph,
                        bool is_yielding = false) {
  rpc::WaitGraph::Edge& edge = *graph.add_edges();
  edge.set_source(source);
  edge.set_target(target);
  edge.set_is_yielding(is_yielding);
}

}  // namespace kintsugi::coordinator
