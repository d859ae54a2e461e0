#pragma once

#include "common/metrics.h"

namespace kintsugi::cli {

// Starts a thread that reloads the process's open TlsFiles when they change, and reports their
// expiry. `metrics` must never be destroyed.
void StartCertificateMonitor(MetricRegistry& metrics);

}  // namespace kintsugi::cli
