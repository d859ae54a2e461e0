#include "common/config.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <set>
#include <sstream>
#include <thread>

#include "common/log.h"
#include "common/members.h"

namespace kintsugi {
namespace {

constexpr int64_t kUnlimited = std::numeric_limits<int64_t>::max();
constexpr int64_t kDayMs = int64_t{24} * 3600 * 1000;
// Each generation uses up a 1,024th of the session ids.
constexpr uint64_t kMaxDeclaredGeneration = 500;
constexpr int64_t kMinCacheSizeBytes = 1 << 20;
constexpr size_t kMinSecretLength = 16;

struct Setting {
  std::string_view key;
  std::string_view description;
  // Returns an empty string, or a description of the values that are expected.
  std::function<std::string(NodeConfig&, const std::string&)> parse;
  // Returns a TOML literal.
  std::function<std::string(const NodeConfig&)> format;
};

std::string QuoteToml(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::none);
  return stream.str();
}

Setting DefineText(std::string_view key, std::string NodeConfig::*field,
                   std::string_view description) {
  return {key, description,
          [=](NodeConfig& config, const std::string& value) {
            config.*field = value;
            return "";
          },
          [=](const NodeConfig& config) { return QuoteToml(config.*field); }};
}

Setting DefineAddress(std::string_view key, std::string NodeConfig::*field,
                      std::string_view description) {
  Setting setting = DefineText(key, field, description);
  setting.parse = [=](NodeConfig& config, const std::string& value) {
    const bool is_unset = value.empty() && (NodeConfig().*field).empty();
    if (!is_unset && !ParseAddress(value).ok()) return "host:port";
    config.*field = value;
    return "";
  };
  return setting;
}

Setting DefineInteger(std::string_view key, int64_t NodeConfig::*field, int64_t minimum,
                      int64_t maximum, std::string_view description) {
  return {key, description,
          [=](NodeConfig& config, const std::string& value) -> std::string {
            int64_t number = 0;
            if (!absl::SimpleAtoi(value, &number) || number < minimum || number > maximum) {
              return maximum == kUnlimited
                         ? fmt::format("an integer of at least {}", minimum)
                         : fmt::format("an integer from {} to {}", minimum, maximum);
            }
            config.*field = number;
            return "";
          },
          [=](const NodeConfig& config) { return std::to_string(config.*field); }};
}

// `names` are in the order of the enumerators.
template <typename Enum>
Setting DefineChoice(std::string_view key, Enum NodeConfig::*field,
                     const std::vector<std::string>& names, std::string_view description) {
  return {key, description,
          [=](NodeConfig& config, const std::string& value) -> std::string {
            auto name = std::find(names.begin(), names.end(), value);
            if (name == names.end()) return fmt::format("{}", fmt::join(names, " or "));
            config.*field = static_cast<Enum>(name - names.begin());
            return "";
          },
          [=](const NodeConfig& config) {
            const std::string& name = names[static_cast<size_t>(config.*field)];
            return std::is_same_v<Enum, bool> ? name : QuoteToml(name);
          }};
}

Setting DefineBoolean(std::string_view key, bool NodeConfig::*field, std::string_view description) {
  return DefineChoice(key, field, {"false", "true"}, description);
}

std::string ParseCoordinators(NodeConfig& config, const std::string& value) {
  std::vector<CoordinatorAddress> coordinators;
  std::set<std::string> names;
  std::vector<std::string> entries = absl::StrSplit(value, ',', absl::SkipEmpty());
  for (const std::string& entry : entries) {
    std::pair<std::string, std::string> parts = absl::StrSplit(entry, absl::MaxSplits('=', 1));
    if (parts.first.empty() || !ParseAddress(parts.second).ok() ||
        !names.insert(parts.first).second) {
      return "a list of name=host:port with distinct names";
    }
    coordinators.push_back({parts.first, parts.second});
  }
  config.coordinators = std::move(coordinators);
  return "";
}

std::string FormatCoordinators(const NodeConfig& config) {
  std::vector<std::string> entries;
  entries.reserve(config.coordinators.size());
  for (const CoordinatorAddress& coordinator : config.coordinators) {
    entries.push_back(QuoteToml(coordinator.name + "=" + coordinator.address));
  }
  return fmt::format("[{}]", fmt::join(entries, ", "));
}

std::string ParseLostCoordinator(NodeConfig& config, const std::string& value) {
  const size_t colon = value.rfind(':');
  LostNode node{value.substr(0, colon)};
  if (colon != std::string::npos &&
      (colon == 0 || !absl::SimpleAtoi(value.substr(colon + 1), &node.generation) ||
       node.generation == 0 || node.generation > kMaxDeclaredGeneration)) {
    return fmt::format("name, or name:generation with a generation from 1 to {}",
                       kMaxDeclaredGeneration);
  }
  config.lost_coordinator = std::move(node);
  return "";
}

std::string ParseVoterCount(NodeConfig& config, const std::string& value) {
  int64_t count = 0;
  if (!absl::SimpleAtoi(value, &count) || (count != 0 && count != 3 && count != 5)) {
    return "0, 3 or 5";
  }
  config.voter_count = count;
  return "";
}

const std::vector<Setting>& GetSettings() {
  using C = NodeConfig;
  static const std::vector<Setting> settings = {
      DefineText("name", &C::name, "The node's name, unique in the cluster. Required."),
      DefineText("rack", &C::rack,
                 "The node's failure domain. A shard's placements, and the voters, go to different "
                 "racks. Required unless listen_address is a loopback address."),
      DefineText("zone", &C::zone,
                 "A failure domain that contains racks. Placements, witnesses and voters spread "
                 "over zones first. The nodes without a zone form one."),
      DefineText("data_directory", &C::data_directory,
                 "Where the node keeps its data. Created if it is missing. Required."),
      DefineAddress("listen_address", &C::listen_address,
                    "Where the node accepts connections from other nodes."),
      DefineAddress("advertise_address", &C::advertise_address,
                    "Where other nodes reach a worker. Empty means listen_address."),
      DefineAddress("sql_listen_address", &C::sql_listen_address,
                    "Where a coordinator accepts PostgreSQL clients."),
      DefineAddress("metrics_listen_address", &C::metrics_listen_address,
                    "Where the node serves /metrics and /health over HTTP, without "
                    "authentication. Empty disables both."),
      {"coordinators",
       "Every coordinator as name=host:port of its listen_address. A coordinator lists itself "
       "too. Required.",
       ParseCoordinators, FormatCoordinators},
      {"lost_coordinator",
       "A voter that is gone for good, as name or name:generation, or two of five as name,name; "
       "the coordinator's errors give the value. A restarting coordinator does not wait for it, "
       "which loses metadata changes if "
       "its own disk is old or empty. A voter's name, also its own, makes it accept metadata that "
       "is "
       "older than other nodes have seen. A value counts for one start and one recovery.",
       ParseLostCoordinator,
       [](const NodeConfig& config) { return QuoteToml(config.lost_coordinator.ToString()); }},
      {"voter_count",
       "The nodes that vote on the metadata: 3 tolerate one failure, and 5 two. 0 means 5 while "
       "any shard has a placement_count of 3, and else 3. The coordinators' highest value applies.",
       ParseVoterCount,
       [](const NodeConfig& config) { return std::to_string(config.voter_count); }},
      DefineText("cluster_secret", &C::cluster_secret,
                 "The secret with which nodes authenticate each other, at least 16 characters. "
                 "Required."),
      DefineText("alternate_cluster_secret", &C::alternate_cluster_secret,
                 "A second secret that this node accepts from others, while cluster_secret is "
                 "being replaced."),
      DefineText("admin_user", &C::admin_user, "The SQL user name."),
      DefineText("admin_password", &C::admin_password,
                 "The password of admin_user. Required on coordinators."),
      DefineText("database_name", &C::database_name, "The database name that clients connect to."),
      DefineText("tls_certificate_file", &C::tls_certificate_file,
                 "The node's PEM certificate chain. With it, a coordinator offers clients TLS."),
      DefineText("tls_key_file", &C::tls_key_file, "The PEM private key of tls_certificate_file."),
      DefineText("tls_ca_file", &C::tls_ca_file,
                 "The PEM certificate of the authority that signs all nodes' certificates."),
      DefineBoolean("node_tls", &C::node_tls,
                    "Encrypts traffic between nodes. Needs the three TLS files, and the same value "
                    "on every node."),
      DefineBoolean("sql_require_tls", &C::sql_require_tls,
                    "Refuses SQL clients that do not use TLS."),
      DefineBoolean("allow_plaintext", &C::allow_plaintext,
                    "Lets a node listen on an address other than loopback without node_tls or "
                    "sql_require_tls."),
      DefineInteger("sql_thread_count", &C::sql_thread_count, 0, 256,
                    "The most threads that a coordinator uses for SQL clients. 0 means one for "
                    "every two cores, at most 8."),
      DefineInteger("background_thread_count", &C::background_thread_count, 1, 256,
                    "Threads for replay and commits, and as many again for repair."),
      DefineInteger("long_statement_thread_count", &C::long_statement_thread_count, 1, 256,
                    "Long reads that run at once, and as many long writes. The number of cores is "
                    "a limit too."),
      DefineInteger("loop_utilization_percent", &C::loop_utilization_percent, 0, 100,
                    "How busy a worker's event loop gets before other threads execute short "
                    "statements for it. 0 means always, and 100 never."),
      DefineInteger("batch_interval_us", &C::batch_interval_us, 0, 10000,
                    "The longest time for which an event loop collects input. Packets between "
                    "coordinators and workers wait up to twice as long. Both times rise with the "
                    "load; 0 turns them off."),
      DefineInteger("busy_poll_us", &C::busy_poll_us, 0, 10000,
                    "The longest time for which a node polls before it "
                    "sleeps, while coordinators have a few busy clients. It trades idle cores for "
                    "latency; 0 turns it off."),
      DefineChoice("io_backend", &C::io_backend, {"epoll", "io_uring"},
                   "The kernel interface for sockets: epoll or io_uring."),
      DefineInteger(
          "max_connections", &C::max_connections, 1, 1000000,
          "The most SQL clients that a coordinator accepts. It is lowered to fit RLIMIT_NOFILE."),
      DefineInteger("default_shard_count", &C::default_shard_count, 1, 1000000,
                    "The shard count of create_distributed_table when the call gives none."),
      DefineInteger("default_placement_count", &C::default_placement_count, kMinPlacementCount,
                    kMaxPlacementCount,
                    "The placement_count of create_distributed_table when the call gives none, "
                    "and of a new cluster's plain tables."),
      DefineInteger("cache_size_bytes", &C::cache_size_bytes, 0, kUnlimited,
                    "A worker's page cache, for all its shards together: at least 1 MiB. 0 means a "
                    "quarter of what the machine, cgroup and rlimits allow. A value that does not "
                    "fit there is lowered."),
      DefineInteger(
          "huge_page_threshold_bytes", &C::huge_page_threshold_bytes, 0, int64_t{1} << 50,
          "The resident size above which a worker's cache uses huge pages. 0 means never."),
      DefineInteger("max_open_shard_count", &C::max_open_shard_count, 1, 1000000,
                    "The most shards that a worker keeps open. About as many closed ones may hold "
                    "a descriptor until their checkpoint."),
      DefineInteger("snapshot_retention_bytes", &C::snapshot_retention_bytes, 0, kUnlimited,
                    "Old pages and log that a worker keeps for one snapshot. Beyond this, the "
                    "snapshot's reads fail with 72000."),
      DefineInteger("log_retention_bytes", &C::log_retention_bytes, 0, kUnlimited,
                    "Statement log that a worker keeps so that a returning placement can catch up "
                    "without a copy."),
      DefineInteger("scrub_bytes_per_second", &C::scrub_bytes_per_second, 0, kUnlimited,
                    "The rate at which a worker verifies page checksums. 0 disables scrubbing."),
      DefineInteger("scrub_interval_ms", &C::scrub_interval_ms, 1, 30 * kDayMs,
                    "The pause before each pass of the scrub."),
      DefineInteger(
          "min_free_disk_bytes", &C::min_free_disk_bytes, 0, kUnlimited,
          "Disk space that a node keeps free. Below it, writes that enlarge a shard fail. "
          "Temporary files stop at twice this value."),
      DefineInteger(
          "max_statement_memory_bytes", &C::max_statement_memory_bytes, 32 << 20, kUnlimited,
          "The most memory for parsing or compiling a statement, or for running it on one "
          "shard or coordinator."),
      DefineInteger("max_node_memory_bytes", &C::max_node_memory_bytes, 0, kUnlimited,
                    "The most memory for all statements of a node, apart from the page cache. 0 "
                    "means a quarter of what the machine, cgroup and rlimits allow."),
      DefineInteger("max_statement_temporary_bytes", &C::max_statement_temporary_bytes, 0,
                    kUnlimited,
                    "The most temporary file space for a statement on one shard or coordinator. 0 "
                    "means half of the volume."),
      DefineInteger("max_node_temporary_bytes", &C::max_node_temporary_bytes, 0, kUnlimited,
                    "The most temporary file space for all statements of a node. 0 means what "
                    "min_free_disk_bytes allows."),
      DefineInteger("failure_timeout_ms", &C::failure_timeout_ms, 10, kDayMs,
                    "How long a worker may be silent before one peer alone starts a failover. "
                    "A machine with over 3 "
                    "runnable threads per core extends it, up to tenfold. Heartbeats are 30 times "
                    "as frequent."),
      DefineChoice("read_proof", &C::read_proof, {"confirmation", "parallel_confirmation"},
                   "What proves that a leader may answer reads: confirmation or "
                   "parallel_confirmation."),
      DefineInteger("session_lease_ms", &C::session_lease_ms, 100, kDayMs,
                    "How long a silent coordinator keeps its locks."),
      DefineInteger("request_timeout_ms", &C::request_timeout_ms, 1, kDayMs,
                    "How long a coordinator retries a request to an unavailable shard, and how "
                    "long a statement waits for key or shard locks while `lock_timeout` is 0."),
      DefineInteger("idle_transaction_timeout_ms", &C::idle_transaction_timeout_ms, 1, kDayMs,
                    "How long an idle transaction may hold locks on a worker. At least 2 s "
                    "applies, and at most 5 s while a request waits for those locks."),
      DefineInteger("shutdown_timeout_ms", &C::shutdown_timeout_ms, 1, kDayMs,
                    "How long a graceful shutdown may take before the process exits anyway."),
      DefineChoice("repair_mode", &C::repair_mode, {"online", "block_writes"},
                   "online keeps writes flowing during a copy. block_writes is the textbook "
                   "method, kept as a control for benchmarks."),
      DefineInteger("repair_bytes_per_second", &C::repair_bytes_per_second, 0, kUnlimited,
                    "The limit on each worker's repair bandwidth. 0 means no fixed limit."),
      DefineInteger("repair_concurrency", &C::repair_concurrency, 1, 1024,
                    "The most repairs that one worker takes part in at once."),
      DefineBoolean("repair_yields_to_traffic", &C::repair_yields_to_traffic,
                    "Slows a worker's copies while its requests wait for the CPU or disk, and "
                    "paces the starts of repairs and moves."),
      DefineChoice("repair_compression", &C::repair_compression, {"false", "true", "auto"},
                   "Compresses copies with LZ4: true, false, or auto for all but those to a "
                   "loopback address."),
      DefineInteger("repair_grace_ms", &C::repair_grace_ms, 0, kDayMs,
                    "How long a lost placement may take to return before it is rebuilt elsewhere."),
      DefineInteger("copyset_width", &C::copyset_width, 1, 100000,
                    "The number of other workers with which a worker shares shards."),
      DefineBoolean("balance_leaders", &C::balance_leaders,
                    "Swaps the roles of placements until all workers lead about as many shards."),
      DefineBoolean(
          "use_witnesses", &C::use_witnesses,
          "A shard with one active placement also stores its new writes on another worker."),
      DefineText("log_level", &C::log_level, "debug, info, warning, error or off."),
  };
  return settings;
}

Status MakeMissingKeyError(std::string_view key, std::string_view condition = "") {
  return MakeError(sqlstate::kConfigFileError, "setting \"{}\" is required{}", key, condition);
}

// Returns a scalar, or an array joined by commas, in the syntax of a flag's value.
std::string ConvertTomlToText(const toml::node& node) {
  if (node.is_string()) return node.as_string()->get();
  if (const toml::array* array = node.as_array()) {
    std::vector<std::string> elements;
    for (const toml::node& element : *array) elements.push_back(ConvertTomlToText(element));
    return fmt::format("{}", fmt::join(elements, ","));
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(node);
  return stream.str();
}

Status ValidateTls(const NodeConfig& config) {
  const bool needs_certificate =
      config.node_tls || config.sql_require_tls || !config.tls_key_file.empty();
  if (needs_certificate && config.tls_certificate_file.empty()) {
    return MakeMissingKeyError("tls_certificate_file", " to use TLS");
  }
  if (!config.tls_certificate_file.empty() && config.tls_key_file.empty()) {
    return MakeMissingKeyError("tls_key_file", " with tls_certificate_file");
  }
  if (config.node_tls && config.tls_ca_file.empty()) {
    return MakeMissingKeyError("tls_ca_file", " with node_tls");
  }
  return {};
}

bool IsLoopbackHost(const std::string& host) {
  in_addr address{};
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && inet_pton(AF_INET, host.c_str(), &address) == 1);
}

bool IsLoopbackAddress(std::string_view address) {
  const Result<HostAndPort> parsed = ParseAddress(address);
  return parsed.ok() && IsLoopbackHost(parsed->host);
}

Status MakePlaintextError(std::string_view key, std::string_view address,
                          std::string_view tls_key) {
  return MakeError(sqlstate::kConfigFileError,
                   "setting \"{}\" is \"{}\", which is not a loopback address: set {} = true, or "
                   "allow_plaintext = true on a trusted network",
                   key, address, tls_key);
}

// Refuses the defaults that are safe only on one machine.
Status ValidateRealAddresses(const NodeConfig& config) {
  const bool is_local = IsLoopbackAddress(config.listen_address);
  if (!is_local && config.rack.empty()) {
    return MakeMissingKeyError("rack", " when listen_address is not a loopback address");
  }
  if (config.allow_plaintext) return {};
  if (!is_local && !config.node_tls) {
    return MakePlaintextError("listen_address", config.listen_address, "node_tls");
  }
  if (config.role == NodeRole::kCoordinator && !config.sql_require_tls &&
      !IsLoopbackAddress(config.sql_listen_address)) {
    return MakePlaintextError("sql_listen_address", config.sql_listen_address, "sql_require_tls");
  }
  return {};
}

Status ValidateWorkerAddress(const NodeConfig& config) {
  ASSIGN_OR_RETURN(const HostAndPort advertised, ParseAddress(config.advertise_address));
  if (advertised.host == "0.0.0.0" || advertised.host == "::") {
    return MakeMissingKeyError("advertise_address", " when listen_address is a wildcard");
  }
  std::set<std::string> remote_hosts;
  for (const CoordinatorAddress& coordinator : config.coordinators) {
    ASSIGN_OR_RETURN(const HostAndPort address, ParseAddress(coordinator.address));
    if (!IsLoopbackHost(address.host)) remote_hosts.insert(address.host);
  }
  // One host may be this machine.
  if (remote_hosts.size() < 2 || !IsLoopbackHost(advertised.host)) return {};
  return MakeError(
      sqlstate::kConfigFileError,
      "setting \"{}\" is \"{}\", which coordinators on other machines cannot reach",
      config.advertise_address == config.listen_address ? "listen_address" : "advertise_address",
      config.advertise_address);
}

}  // namespace

std::string LostNode::ToString() const {
  const bool needs_generation = generation != 1 || name.find(':') != std::string::npos;
  return needs_generation ? fmt::format("{}:{}", name, generation) : name;
}

Status AttributeToSetting(std::string_view key, const Status& status) {
  if (status.ok()) return {};
  return MakeError(status.error().sqlstate, "setting \"{}\": {}", key, status.error().message);
}

Status SetConfigValue(NodeConfig& config, std::string_view key, std::string_view value) {
  for (const Setting& setting : GetSettings()) {
    if (setting.key != key) continue;
    const std::string expected = setting.parse(config, std::string(value));
    if (expected.empty()) return {};
    return MakeError(sqlstate::kConfigFileError,
                     "invalid value \"{}\" for setting \"{}\": expected {}", value, key, expected);
  }
  return MakeError(sqlstate::kConfigFileError, "unknown setting \"{}\"", key);
}

Status ApplyConfigToml(NodeConfig& config, std::string_view toml, std::string_view source_name) {
  toml::table table;
  try {
    table = toml::parse(toml);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    std::vector<std::string> lines = absl::StrSplit(std::string(toml), '\n');
    const std::string line = line_number - 1 < lines.size() ? lines[line_number - 1] : "";
    return MakeError(sqlstate::kConfigFileError, "{}:{}: invalid TOML at \"{}\": {}", source_name,
                     line_number, line.substr(0, line.find_first_of(" =")), error.description());
  }
  for (const auto& [key, node] : table) {
    Status status = SetConfigValue(config, key.str(), ConvertTomlToText(node));
    if (!status.ok()) {
      return MakeError(sqlstate::kConfigFileError, "{}:{}: {}", source_name,
                       node.source().begin.line, status.error().message);
    }
  }
  return {};
}

Status ValidateClusterAccess(const NodeConfig& config) {
  if (config.coordinators.empty()) return MakeMissingKeyError("coordinators");
  if (config.cluster_secret.size() < kMinSecretLength) {
    return MakeMissingKeyError("cluster_secret", ", with at least 16 characters");
  }
  if (!config.alternate_cluster_secret.empty() &&
      config.alternate_cluster_secret.size() < kMinSecretLength) {
    return MakeError(sqlstate::kConfigFileError,
                     "setting \"alternate_cluster_secret\" has fewer than {} characters",
                     kMinSecretLength);
  }
  return ValidateTls(config);
}

Status ValidateConfig(NodeConfig& config) {
  if (config.name.empty()) return MakeMissingKeyError("name");
  if (config.data_directory.empty()) return MakeMissingKeyError("data_directory");
  RETURN_IF_ERROR(ValidateClusterAccess(config));
  if (LogLevel level{}; !ParseLogLevel(config.log_level, level)) {
    return MakeError(sqlstate::kConfigFileError,
                     "invalid value \"{}\" for setting \"log_level\": expected debug, info, "
                     "warning, error or off",
                     config.log_level);
  }
  if (config.cache_size_bytes != 0 && config.cache_size_bytes < kMinCacheSizeBytes) {
    return MakeError(
        sqlstate::kConfigFileError,
        "invalid value \"{}\" for setting \"cache_size_bytes\": expected 0, or at least {}",
        config.cache_size_bytes, kMinCacheSizeBytes);
  }

  const bool is_coordinator = config.role == NodeRole::kCoordinator;
  const bool is_listed =
      std::any_of(config.coordinators.begin(), config.coordinators.end(),
                  [&](const CoordinatorAddress& entry) { return entry.name == config.name; });
  if (is_listed != is_coordinator) {
    return MakeError(sqlstate::kConfigFileError,
                     "setting \"name\" is \"{}\", which {} coordinators", config.name,
                     is_listed ? "a worker cannot take from" : "is missing from");
  }
  if (is_coordinator && config.admin_password.empty()) {
    return MakeMissingKeyError("admin_password", " on a coordinator");
  }

  if (config.advertise_address.empty()) config.advertise_address = config.listen_address;
  if (!is_coordinator) RETURN_IF_ERROR(ValidateWorkerAddress(config));
  RETURN_IF_ERROR(ValidateRealAddresses(config));
  if (config.rack.empty()) config.rack = "default";
  if (config.sql_thread_count == 0) {
    config.sql_thread_count = std::clamp<int64_t>(std::thread::hardware_concurrency() / 2, 1, 8);
  }
  return {};
}

std::string FormatConfigToml(const NodeConfig& config) {
  std::string toml;
  for (const Setting& setting : GetSettings()) {
    const std::string value = setting.format(config);
    if (value != setting.format(NodeConfig())) toml += fmt::format("{} = {}\n", setting.key, value);
  }
  return toml;
}

bool ShouldCompressCopy(const NodeConfig& config, std::string_view target_address) {
  if (config.repair_compression != RepairCompression::kAuto) {
    return config.repair_compression == RepairCompression::kOn;
  }
  return !IsLoopbackAddress(target_address);
}

std::vector<SettingDescription> DescribeSettings() {
  std::vector<SettingDescription> descriptions;
  for (const Setting& setting : GetSettings()) {
    descriptions.push_back(
        {std::string(setting.key), setting.format(NodeConfig()), std::string(setting.description)});
  }
  return descriptions;
}

Result<HostAndPort> ParseAddress(std::string_view address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return MakeError(sqlstate::kInvalidParameterValue, "address \"{}\" is not host:port", address);
  }
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::string(host), static_cast<uint16_t>(port)};
}

}  // namespace kintsugi
