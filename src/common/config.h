#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace kintsugi {

enum class NodeRole { kCoordinator, kWorker };
enum class RepairMode { kOnline, kBlockWrites };
enum class RepairCompression { kOff, kOn, kAuto };
enum class ReadProof { kConfirmation, kParallelConfirmation };
enum class IoBackend { kEpoll, kIoUring };

// Written as "name=host:port".
struct CoordinatorAddress {
  std::string name;
  std::string address;  // The coordinator's node port, not its SQL port.
};

// Written as "name:generation", or as "name" for generation 1. See metadata::LossDeclarations.
struct LostNode {
  std::string name;
  uint64_t generation = 1;

  std::string ToString() const;
};

// Every setting of a node. A field's name is its TOML key. Each field has a row in the table in
// config.cc, which holds its description and valid range. Addresses are "host:port".
struct NodeConfig {
  NodeRole role = NodeRole::kWorker;  // Set by the command, not by a key.

  std::string name;
  std::string rack;  // ValidateConfig() defaults it on a loopback address.
  std::string zone;
  std::string data_directory;

  std::string listen_address = "127.0.0.1:7440";
  std::string advertise_address;  // ValidateConfig() defaults it to listen_address.
  std::string sql_listen_address = "127.0.0.1:5440";
  std::string metrics_listen_address;
  // All coordinators, in the same order on every node.
  std::vector<CoordinatorAddress> coordinators;
  LostNode lost_coordinator;
  int64_t voter_count = 0;  // 3 or 5. See metadata::GetVoterCount for 0.

  std::string cluster_secret;
  std::string alternate_cluster_secret;
  std::string admin_user = "kintsugi";
  std::string admin_password;
  std::string database_name = "kintsugi";
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_ca_file;
  bool node_tls = false;
  bool sql_require_tls = false;
  bool allow_plaintext = false;

  int64_t sql_thread_count = 0;  // ValidateConfig() replaces 0 with a count based on the cores.
  int64_t background_thread_count = 8;
  int64_t long_statement_thread_count = 8;
  int64_t loop_utilization_percent = 75;
  // io_uring saved 7-30% of socket CPU with 256 busy connections, and nothing measurable with 16.
  // It is off because a whole cluster gained nothing consistently from it, and container runtimes
  // often forbid it. Try it on coordinators with many clients. See journal/trade-offs.md.
  IoBackend io_backend = IoBackend::kEpoll;
  int64_t batch_interval_us = 2000;
  int64_t busy_poll_us = 1000;
  int64_t max_connections = 4096;
  int64_t default_shard_count = 32;
  int64_t default_placement_count = 2;
  int64_t cache_size_bytes = 0;  // The process replaces 0 with a share of its memory limit.
  int64_t huge_page_threshold_bytes = 64 << 20;
  int64_t max_open_shard_count = 1024;
  int64_t log_retention_bytes = int64_t{1} << 30;
  int64_t snapshot_retention_bytes = int64_t{4} << 30;
  int64_t scrub_bytes_per_second = int64_t{4} << 20;
  int64_t scrub_interval_ms = 600000;
  int64_t min_free_disk_bytes = int64_t{256} << 20;
  int64_t max_statement_memory_bytes = int64_t{1} << 30;
  int64_t max_node_memory_bytes = 0;
  int64_t max_statement_temporary_bytes = 0;
  int64_t max_node_temporary_bytes = 0;

  int64_t failure_timeout_ms = 300;
  // kConfirmation moves one message per read from the coordinator to the leader, but adds a round
  // trip. Use it if coordinators are short of CPU. See journal/parallel-read-confirmation.md.
  ReadProof read_proof = ReadProof::kParallelConfirmation;
  int64_t session_lease_ms = 3000;
  int64_t request_timeout_ms = 30000;
  int64_t idle_transaction_timeout_ms = 600000;
  int64_t shutdown_timeout_ms = 10000;

  // kBlockWrites gains nothing, and stalls all writes behind a reference write. Use it only as a
  // benchmark's control. See journal/metadata.md.
  RepairMode repair_mode = RepairMode::kOnline;
  int64_t repair_bytes_per_second = 0;  // Per node; 0 is unlimited.
  int64_t repair_concurrency = 4;       // Per worker, as source and as target.
  // False with repair_bytes_per_second gives a fixed rate, which disturbs traffic less on a slow
  // network but restores more slowly. Use it where repair has a known bandwidth budget. See
  // journal/trade-offs.md.
  bool repair_yields_to_traffic = true;
  // kOff saves LZ4's CPU time, but doubles the bytes sent, which delays traffic on a slow network.
  // Use it where the network is faster than one core compresses. See journal/trade-offs.md.
  RepairCompression repair_compression = RepairCompression::kAuto;
  int64_t repair_grace_ms = 2000;
  int64_t copyset_width = 20;
  bool balance_leaders = true;
  bool use_witnesses = true;

  std::string log_level = "info";
};

// Parses `value` into the field `key`. All errors of this header name the key.
Status SetConfigValue(NodeConfig& config, std::string_view key, std::string_view value);
// Applies the keys of a TOML document. `source_name` appears in errors.
Status ApplyConfigToml(NodeConfig& config, std::string_view toml, std::string_view source_name);
// Checks required keys and rules between keys, and fills in derived defaults.
Status ValidateConfig(NodeConfig& config);
// The part of ValidateConfig() for the keys that any connection to a coordinator's node port needs.
Status ValidateClusterAccess(const NodeConfig& config);
// Prefixes an error with the key of the setting whose value caused it.
Status AttributeToSetting(std::string_view key, const Status& status);
// Returns a TOML document of the keys that differ from their defaults.
std::string FormatConfigToml(const NodeConfig& config);
// Resolves config.repair_compression for a copy to `target_address`.
bool ShouldCompressCopy(const NodeConfig& config, std::string_view target_address);

struct SettingDescription {
  std::string key;
  std::string default_value;  // As a TOML literal.
  std::string description;
};
std::vector<SettingDescription> DescribeSettings();

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};
// Parses "host:port" or "[IPv6 address]:port".
Result<HostAndPort> ParseAddress(std::string_view address);

}  // namespace kintsugi
