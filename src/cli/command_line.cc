#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/backup_commands.h"
#include "cli/bench/bench.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/manifest.h"
#include "cli/cluster/process.h"
#include "cli/demo.h"
#include "cli/init.h"
#include "cli/node/node_process.h"
#include "cli/status.h"
#include "common/function.h"
#include "common/version.h"
#include "io/file_system.h"
#include "io/tls.h"

namespace kintsugi::cli {
namespace {

// Runs the selected command, and keeps its result.
class Dispatcher {
 public:
  template <typename Action>
  void SetAction(CLI::App* command, Action action) {
    command->callback([this, action] { status_ = action(); });
  }
  const Status& status() const { return status_; }

 private:
  Status status_;
};

CLI::Option* AddSettingsOption(CLI::App* command, std::vector<std::string>& settings) {
  return command->add_option("--set", settings, "Sets a configuration key; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

Status CheckConfig(NodeConfig& config) {
  RETURN_IF_ERROR(ValidateConfig(config));
  const bool serves_clients = config.role == NodeRole::kCoordinator;
  if (!config.node_tls && (!serves_clients || config.tls_certificate_file.empty())) return {};
  return TlsContext::Load(config.tls_certificate_file, config.tls_key_file,
                          config.node_tls ? config.tls_ca_file : "")
      .status();
}

struct ConfigSources {
  std::vector<std::string> files;
  std::vector<std::string> settings;
};

std::shared_ptr<ConfigSources> AddConfigOptions(CLI::App* command) {
  auto sources = std::make_shared<ConfigSources>();
  command->add_option("--config", sources->files, "A TOML file; later files and flags win");
  AddSettingsOption(command, sources->settings);
  return sources;
}

Result<NodeConfig> LoadConfig(const ConfigSources& sources) {
  NodeConfig config;
  for (const std::string& path : sources.files) {
    ASSIGN_OR_RETURN(const std::string text, GetPosixFileSystem().ReadFile(path));
    RETURN_IF_ERROR(ApplyConfigToml(config, text, path));
  }
  RETURN_IF_ERROR(ApplySettings(config, sources.settings));
  return config;
}

void AddInitCommand(CLI::App& app, Dispatcher& dispatcher) {
  CLI::App* command = app.add_subcommand("init", "Creates a cluster from running, empty nodes");
  const auto sources = AddConfigOptions(command);
  auto options = std::make_shared<InitOptions>();
  command->add_option("--timeout", options->timeout_seconds, "Seconds to wait for the coordinators")
      ->check(CLI::Range(1, 86400));
  dispatcher.SetAction(command, [=]() -> Status {
    ASSIGN_OR_RETURN(const NodeConfig config, LoadConfig(*sources));
    RETURN_IF_ERROR(InitializeCluster(config, *options));
    fmt::print("The cluster was created. Empty workers join it by themselves.\n");
    return {};
  });
}

void AddNodeCommand(CLI::App& app, Dispatcher& dispatcher, const std::string& name, NodeRole role) {
  CLI::App* command = app.add_subcommand(name, "Runs a " + name + " in the foreground");
  const auto sources = AddConfigOptions(command);
  CLI::Option* check =
      command->add_flag("--check-config")->description("Validates the settings and exits");
  for (const SettingDescription& setting : DescribeSettings()) {
    std::string flag = "--" + setting.key;
    std::replace(flag.begin(), flag.end(), '_', '-');
    auto add_setting = [sources, key = setting.key](const std::string& value) {
      sources->settings.push_back(fmt::format("{}={}", key, value));
    };
    command->add_option_function<std::string>(flag, add_setting, setting.description)
        ->type_name(setting.default_value);
  }
  dispatcher.SetAction(command, [=]() -> Status {
    ASSIGN_OR_RETURN(NodeConfig config, LoadConfig(*sources));
    config.role = role;
    return check->count() > 0 ? CheckConfig(config) : RunNode(config);
  });
}

Status PrintSettings() {
  for (const SettingDescription& setting : DescribeSettings()) {
    fmt::print("\n# {}\n#{} = {}\n", setting.description, setting.key, setting.default_value);
  }
  return {};
}

void AddTopologyOptions(CLI::App* command, ClusterOptions& options) {
  command->add_option("--coordinators", options.coordinator_count)->check(CLI::Range(1, 128));
  command->add_option("--workers", options.worker_count)->check(CLI::Range(1, 10000));
  command->add_option("--racks", options.rack_count)->check(CLI::Range(1, 10000));
  command->add_option("--zones", options.zone_count, "Assigns racks and coordinators round-robin")
      ->check(CLI::Range(1, 10000));
  command->add_option("--base-port", options.base_port, "The first coordinator's SQL port")
      ->check(CLI::Range(1, 65526));
}

Status StartClusterAndPrintUrl(const ClusterOptions& options) {
  RETURN_IF_ERROR(StartCluster(options));
  ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(options.directory));
  fmt::print("{} nodes are up. Connect with:\n  psql '{}'\n", manifest.size(),
             std::ranges::find_if(manifest, &ManifestNode::is_coordinator)->url);
  return {};
}

void AddClusterCommands(CLI::App& app, Dispatcher& dispatcher) {
  auto options = std::make_shared<ClusterOptions>();
  CLI::App* cluster = app.add_subcommand("cluster", "Manages a cluster on this machine");
  cluster->require_subcommand(1);
  auto add_command = [&](const std::string& name, const std::string& description) {
    CLI::App* command = cluster->add_subcommand(name, description);
    command->add_option("--dir", options->directory, "The cluster's directory")->required();
    if (name == "stop") return command;
    if (name != "remove-coordinator") AddSettingsOption(command, options->settings);
    command->add_option("--timeout", options->timeout_seconds, "Seconds to wait for the nodes");
    return command;
  };

  CLI::App* start = add_command("start", "Creates a cluster, or restarts it with its data");
  AddTopologyOptions(start, *options);
  dispatcher.SetAction(start, [=] { return StartClusterAndPrintUrl(*options); });

  dispatcher.SetAction(add_command("stop", "Stops every node"),
                       [=] { return StopCluster(options->directory); });

  auto node_name = std::make_shared<std::string>();
  CLI::App* start_node = add_command("start-node", "Starts one stopped node again");
  start_node->add_option("NAME", *node_name)->required();
  dispatcher.SetAction(start_node, [=] { return StartNode(*options, *node_name); });

  auto rack = std::make_shared<std::string>();
  CLI::App* add_worker = add_command("add-worker", "Starts a new worker, and prints its name");
  add_worker->add_option("--rack", *rack)->required();
  dispatcher.SetAction(add_worker, [=]() -> Status {
    ASSIGN_OR_RETURN(const std::string name, AddWorker(*options, *rack));
    fmt::print("{}\n", name);
    return {};
  });

  CLI::App* add_coordinator =
      add_command("add-coordinator", "Starts a new coordinator, and prints its name");
  dispatcher.SetAction(add_coordinator, [=]() -> Status {
    ASSIGN_OR_RETURN(const std::string name, AddCoordinator(*options));
    fmt::print("{}\n", name);
    return {};
  });

  CLI::App* remove_coordinator =
      add_command("remove-coordinator", "Stops a coordinator, removes it and deletes its data");
  remove_coordinator->add_option("NAME", *node_name)->required();
  dispatcher.SetAction(remove_coordinator, [=] { return RemoveCoordinator(*options, *node_name); });
}

CLI::Option* AddLocationOptions(CLI::App* command, ClusterLocation& location) {
  command->add_option("--url", location.urls, "A PostgreSQL URL with one or more hosts; repeatable")
      ->default_str("");
  return command->add_option("--dir", location.directory, "A local cluster's directory");
}

void AddStatusCommand(CLI::App& app, Dispatcher& dispatcher) {
  auto location = std::make_shared<ClusterLocation>();
  CLI::App* command = app.add_subcommand("status", "Shows nodes, redundancy and repairs");
  AddLocationOptions(command, *location);
  CLI::Option* watch = command->add_flag("--watch")->description("Refreshes every second");
  dispatcher.SetAction(command, [=] { return PrintStatus(*location, watch->count() > 0); });
}

void AddBackupCommands(CLI::App& app, Dispatcher& dispatcher) {
  auto directory = std::make_shared<std::string>();
  auto time = std::make_shared<std::string>();
  CLI::App* backup = app.add_subcommand("backup", "Inspects a backup directory");
  backup->require_subcommand(1);
  CLI::App* list = backup->add_subcommand("list", "Shows the backups and the time that they cover");
  CLI::App* verify = backup->add_subcommand("verify", "Checks that they are intact and complete");
  for (CLI::App* command : {list, verify}) command->add_option("DIRECTORY", *directory)->required();
  verify->add_option("--time", *time, "The restore point, in UTC by default; else the latest one");
  dispatcher.SetAction(list, [=] { return ListBackups(*directory); });
  dispatcher.SetAction(verify, [=] { return VerifyBackups(*directory, *time); });
}

void AddBenchCommand(CLI::App& app, Dispatcher& dispatcher) {
  auto options = std::make_shared<BenchOptions>();
  CLI::App* command = app.add_subcommand("bench", "Runs the parcel mix and checks every answer");
  CLI::Option* directory = AddLocationOptions(command, options->location);
  auto add_number = [&](const char* name, auto& value, int minimum, const char* description) {
    return command->add_option(name, value, description)
        ->check(CLI::Range(minimum, 1 << 30).description(""));
  };
  CLI::Option* load = command->add_flag("--load", options->should_load, "Loads the data first");
  add_number("--parcels", options->load.parcel_count, 1, "Parcels to load")->needs(load);
  add_number("--shards", options->load.shard_count, 1, "Shards to create")->needs(load);
  command->add_flag("!--no-foreign-keys", options->load.has_foreign_keys)->needs(load);

  CLI::Option* rate =
      add_number("--rate", options->rate, 0, "Operations/s, open loop; 0 measures saturation");
  command
      ->add_option("--saturation-fraction", options->saturation_fraction,
                   "Measures saturation first, and offers this fraction of it")
      ->check(CLI::Range(0.0, 10.0))
      ->excludes(rate);
  add_number("--saturation-duration", options->saturation_seconds, 1, "Seconds for that");
  add_number("--warmup", options->warmup_seconds, 0, "Seconds of load that are not measured");
  add_number("--duration", options->duration_seconds, 0, "Seconds to measure; 0 only loads");
  add_number("--drift", options->drift_period_seconds, 0, "Seconds between moves of the hot set");
  add_number("--reference-writes", options->reference_writes_per_second, 0, "Depot updates/s");
  add_number("--schema-change-interval", options->schema_change_interval_seconds, 0,
             "Seconds between statements that add or drop a column");
  add_number("--threads", options->thread_count, 0, "0 chooses by the cores");
  add_number("--connections", options->connection_count, 0,
             "Over all URLs; 0 is 192 for Kintsugi, else 64");
  add_number("--pipeline", options->pipeline_depth, 1, "The most requests on one connection");
  command
      ->add_flag("--transactions", options->uses_transactions,
                 "Makes each write a transaction that inserts an event and updates its parcel")
      ->excludes("--pipeline");
  add_number("--request-timeout", options->request_timeout_seconds, 1, "Seconds, with retries");
  add_number("--server-timeout-ms", options->server_timeout_ms, 0,
             "Leaves a URL that is silent for this long while another answers");

  add_number("--partitions", options->partition.count, 1,
             "Generators that divide the parcels and --rate; a line of input starts the load")
      ->excludes("--saturation-fraction");
  add_number("--partition", options->partition.index, 0,
             "This generator's index; those above 0 run until their input ends");

  CLI::Option* kill =
      command->add_option("--kill", options->kill_names, "Zones, racks or nodes to kill");
  CLI::Option* pause =
      command->add_option("--pause", options->pause_names, "Zones, racks or nodes to pause");
  kill->needs(directory)->default_str("");
  pause->needs(directory)->excludes(kill)->default_str("");
  command->add_option("--fault-command", options->fault_command, "A shell command as the fault")
      ->excludes(kill, pause);
  add_number("--fault-at", options->fault_second, 0, "The second of the fault");
  add_number("--restore-timeout", options->restore_timeout_seconds, 1,
             "Seconds after the fault for which load continues while shards are degraded");

  command->add_option("--server-pid", options->server_pids, "Counts a process tree's CPU time")
      ->default_str("");
  command->add_flag("!--no-verify-placements", options->should_verify_placements);
  command->add_option("--json", options->json_file, "Writes the report to this file");
  command->add_option("--recording", options->recording_file,
                      "Writes every request's latency to this file, for bench-merge");
  dispatcher.SetAction(command, [=] { return RunBench(*options); });
}

void AddBenchMergeCommand(CLI::App& app, Dispatcher& dispatcher) {
  auto recording_files = std::make_shared<std::vector<std::string>>();
  auto json_file = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("bench-merge", "Computes one report for the partitions of a bench run");
  command
      ->add_option("recordings", *recording_files, "The files of --recording, in partition order")
      ->required()
      ->default_str("");
  command->add_option("--json", *json_file, "Writes the report to this file");
  dispatcher.SetAction(command, [=] { return MergeRecordings(*recording_files, *json_file); });
}

void AddDemoCommand(CLI::App& app, Dispatcher& dispatcher) {
  auto options = std::make_shared<DemoOptions>();
  CLI::App* command = app.add_subcommand("demo", "Loses a rack of a temporary cluster under load");
  command->add_option("--base-port", options->base_port, "0 takes the first free ports from 5440")
      ->check(CLI::Range(0, 65526));
  command->add_option("--parcels", options->parcel_count)->check(CLI::Range(1, 1 << 30));
  command->add_option("--rate", options->rate, "Operations/s; 0 chooses by the cores");
  command->add_flag("--pause", options->should_pause, "Pauses the rack instead of killing it");
  dispatcher.SetAction(command, [=] { return RunDemo(*options); });
}

}  // namespace

int RunCommandLine(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  RaiseDescriptorLimit();
  ReserveDescriptorTable();

  CLI::App app("A sharded SQL database that repairs lost shard copies online", "kintsugi");
  app.option_defaults()->always_capture_default();
  app.set_version_flag("--version", std::string(GetReleaseName()));
  app.require_subcommand(1);
  Dispatcher dispatcher;
  AddDemoCommand(app, dispatcher);
  AddClusterCommands(app, dispatcher);
  AddStatusCommand(app, dispatcher);
  AddBackupCommands(app, dispatcher);
  AddBenchCommand(app, dispatcher);
  AddBenchMergeCommand(app, dispatcher);
  AddNodeCommand(app, dispatcher, "coordinator", NodeRole::kCoordinator);
  AddNodeCommand(app, dispatcher, "worker", NodeRole::kWorker);
  AddInitCommand(app, dispatcher);
  dispatcher.SetAction(app.add_subcommand("settings", "Prints every setting as commented TOML"),
                       PrintSettings);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "kintsugi: {}\n", error.what());
    return EXIT_FAILURE;
  }
  if (dispatcher.status().ok()) return EXIT_SUCCESS;
  fmt::print(stderr, "kintsugi: {}\n", dispatcher.status().error().message);
  return EXIT_FAILURE;
}

}  // namespace kintsugi::cli
