#include "common/config.h"

#include <gmock/gmock.h>

namespace kintsugi {
namespace {

using testing::HasSubstr;

constexpr std::string_view kWorkerToml = R"(
name = "worker-1"
data_directory = "/data/\"quoted\""
coordinators = ["a=host-a:1", "b=[::1]:2"]
cluster_secret = "0123456789abcdef"
repair_mode = "block_writes"
failure_timeout_ms = 1_500
)";

NodeConfig ParseWorkerConfig() {
  NodeConfig config;
  EXPECT_TRUE(ApplyConfigToml(config, kWorkerToml, "file").ok());
  return config;
}

TEST(ConfigTest, FormattedConfigParsesToTheSameValues) {
  NodeConfig config;
  ASSERT_TRUE(ApplyConfigToml(config, FormatConfigToml(ParseWorkerConfig()), "file").ok());
  ASSERT_TRUE(ValidateConfig(config).ok());
  EXPECT_EQ(config.data_directory, "/data/\"quoted\"");
  EXPECT_EQ(config.coordinators.at(1).address, "[::1]:2");
  EXPECT_EQ(config.repair_mode, RepairMode::kBlockWrites);
  EXPECT_EQ(config.failure_timeout_ms, 1500);
  EXPECT_EQ(config.advertise_address, config.listen_address);
}

TEST(ConfigTest, EveryDefaultIsAValidValue) {
  for (const SettingDescription& setting : DescribeSettings()) {
    NodeConfig config;
    const Status status = ApplyConfigToml(config, setting.key + "=" + setting.default_value, "");
    EXPECT_EQ(status.ToString(), "OK");
    EXPECT_EQ(FormatConfigToml(config), "");
  }
}

TEST(ConfigTest, ErrorsNameTheKey) {
  for (const std::string line :
       {"failure_timeout_ms = 0", "failure_timeout_ms = 1.5", "repair_mode = 'fast'", "colour = 1",
        "node_tls = 'maybe'", "listen_address = 'host'", "listen_address = 'host:70000'",
        "coordinators = ['a=h:1', 'a=h:2']", "rack = unquoted", "cluster_secret = 'short'",
        "log_level = 'loud'", "lost_coordinator = 'a:0'", "lost_coordinator = 'a:x'",
        "cache_size_bytes = 5", "name = 'a'", "advertise_address = '0.0.0.0:1'"}) {
    NodeConfig config = ParseWorkerConfig();
    Status status = ApplyConfigToml(config, line, "file");
    if (status.ok()) status = ValidateConfig(config);
    EXPECT_THAT(status.ToString(), HasSubstr(fmt::format("{:?}", line.substr(0, line.find(' ')))))
        << line;
  }
}

std::string ValidateWith(const std::string& toml, NodeRole role = NodeRole::kWorker) {
  NodeConfig config = ParseWorkerConfig();
  config.role = role;
  config.rack.clear();
  EXPECT_EQ(ApplyConfigToml(config, toml, "file").ToString(), "OK");
  return ValidateConfig(config).ToString();
}

TEST(ConfigTest, RealAddressNeedsRackAndTls) {
  const std::string tls =
      "node_tls = true\ntls_ca_file = 'a'\ntls_certificate_file = 'b'\ntls_key_file = 'c'\n";
  for (const char* host : {"192.0.2.1", "0.0.0.0", "[::]", "db4", "127.example.com"}) {
    const std::string toml =
        fmt::format("listen_address = '{}:1'\nadvertise_address = 'db4:1'\n", host);
    EXPECT_THAT(ValidateWith(toml + tls), HasSubstr("setting \"rack\" is required"));
    const std::string with_rack = toml + "rack = 'r'\n";
    EXPECT_THAT(ValidateWith(with_rack), HasSubstr("set node_tls = true"));
    EXPECT_EQ(ValidateWith(with_rack + "allow_plaintext = true"), "OK");
    EXPECT_EQ(ValidateWith(with_rack + tls), "OK");
  }
  const std::string toml =
      tls + "name = 'a'\nadmin_password = 'p'\nsql_listen_address = '0.0.0.0:1'\n";
  EXPECT_THAT(ValidateWith(toml, NodeRole::kCoordinator), HasSubstr("set sql_require_tls = true"));
  EXPECT_EQ(ValidateWith(toml + "sql_require_tls = true", NodeRole::kCoordinator), "OK");
}

TEST(ConfigTest, CompressesCopiesOverANetworkUnlessOverridden) {
  NodeConfig config;
  EXPECT_TRUE(ShouldCompressCopy(config, "db2:7441"));
  EXPECT_FALSE(ShouldCompressCopy(config, "127.1.0.4:7441"));
  EXPECT_FALSE(ShouldCompressCopy(config, "[::1]:7441"));
  ASSERT_TRUE(ApplyConfigToml(config, "repair_compression = false", "worker.toml").ok());
  EXPECT_FALSE(ShouldCompressCopy(config, "db2:7441"));
  ASSERT_TRUE(ApplyConfigToml(config, "repair_compression = true", "worker.toml").ok());
  EXPECT_TRUE(ShouldCompressCopy(config, "127.1.0.4:7441"));
}

}  // namespace
}  // namespace kintsugi
