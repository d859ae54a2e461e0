#include "cli/node/certificate_monitor.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <thread>

#include "common/log.h"
#include "io/read_monitor.h"
#include "io/tls_files.h"

namespace kintsugi::cli {
namespace {

constexpr std::chrono::seconds kCheckInterval(1);
constexpr int64_t kSecondsPerHour = 3600;
constexpr int64_t kWarningHourCount = int64_t{14} * 24;

// Returns the first expiry time.
int64_t ReloadFiles() {
  int64_t expiry_time_seconds = INT64_MAX;
  for (const std::shared_ptr<TlsFiles>& files : TlsFiles::ListOpen()) {
    const Result<bool> was_changed = files->Reload();
    if (!was_changed.ok()) {
      LOG_WARNING("cannot reload the TLS files; the previous ones stay in use", "error",
                  was_changed.status().ToString());
    } else if (*was_changed) {
      LOG_INFO("reloaded the TLS files");
    }
    expiry_time_seconds = std::min(expiry_time_seconds, files->GetContext()->expiry_time_seconds());
  }
  return expiry_time_seconds;
}

[[noreturn]] void MonitorCertificates(Metric& expiry_metric) {
  pthread_setname_np(pthread_self(), "certificates");
  MonitoredRead::ExemptThread();  // The files may be on another disk than the data.
  for (int64_t last_hour_count = INT64_MAX;; std::this_thread::sleep_for(kCheckInterval)) {
    const int64_t expiry_time_seconds = ReloadFiles();
    expiry_metric.Set(expiry_time_seconds);
    const int64_t hour_count = (expiry_time_seconds - std::time(nullptr)) / kSecondsPerHour;
    if (std::exchange(last_hour_count, hour_count) != hour_count &&
        hour_count < kWarningHourCount) {
      LOG_WARNING("a TLS certificate expires soon, or has expired; replace its file",
                  "remaining_hours", hour_count);
    }
  }
}

}  // namespace

void StartCertificateMonitor(MetricRegistry& metrics) {
  Metric& expiry_metric =
      metrics.AddGauge("kintsugi_tls_certificate_expiry_timestamp_seconds",
                       "When the first certificate of the node's chain expires, or 0 without TLS.");
  if (!TlsFiles::ListOpen().empty())
    std::thread(MonitorCertificates, std::ref(expiry_metric)).detach();
}

}  // namespace kintsugi::cli
