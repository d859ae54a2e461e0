#pragma once

#include <string>

#include "metadata/snapshot.h"

namespace kintsugi::coordinator {

// Returns why a node that is up cannot serve, or an empty string.
std::string DescribeNodeFault(const metadata::Snapshot& snapshot, const metadata::Node& node);

// The gauges of the whole cluster that every coordinator exports, in Prometheus's text format.
// Their number grows with the racks, and not with the workers or shards.
std::string FormatClusterMetrics(const metadata::Snapshot& snapshot);

}  // namespace kintsugi::coordinator
