#include "cli/client/url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <cstdlib>
#include <filesystem>

namespace kintsugi::cli {
namespace {

std::string DecodeUrlComponent(const std::string& text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '%' && i + 2 < text.size() && absl::ascii_isxdigit(text[i + 1]) &&
        absl::ascii_isxdigit(text[i + 2])) {
      decoded += absl::HexStringToBytes(text.substr(i + 1, 2));
      i += 2;
    } else {
      decoded += text[i];
    }
  }
  return decoded;
}

std::string GetEnvironmentValue(const char* name, const std::string& default_value) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : default_value;
}

std::string GetDefaultCaFile() {
  const std::string home_file = GetEnvironmentValue("HOME", "") + "/.postgresql/root.crt";
  std::error_code error;
  return GetEnvironmentValue("PGSSLROOTCERT",
                             std::filesystem::exists(home_file, error) ? home_file : "");
}

Status ApplyTlsMode(const std::string& mode, std::string ca_file, const std::string& host,
                    DatabaseUrl& url) {
  url.requests_tls = mode != "disable";
  if (mode == "disable" || mode == "allow" || mode == "prefer") return {};
  if (mode != "require" && mode != "verify-ca" && mode != "verify-full") {
    return MakeError(sqlstate::kInvalidParameterValue, "invalid sslmode value: \"{}\"", mode);
  }
  if (mode != "require" && ca_file.empty()) {
    return MakeError(sqlstate::kInvalidParameterValue, "sslmode={} needs sslrootcert", mode);
  }
  url.requires_tls = true;
  url.tls_ca_file = std::move(ca_file);
  if (mode == "verify-full")
    url.tls_host = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  return {};
}

Status ApplyUrlParameters(const std::string& query, const std::string& host, bool is_complete,
                          DatabaseUrl& url) {
  // connect_timeout is for libpq clients that share the URL. Each command has its own timeout.
  static const RE2 ignored_pattern(R"(connect_timeout=\d+)");
  std::string mode = is_complete ? "prefer" : GetEnvironmentValue("PGSSLMODE", "prefer");
  std::string ca_file = is_complete ? "" : GetDefaultCaFile();
  const std::vector<std::string> parameters = absl::StrSplit(query, '&', absl::SkipEmpty());
  for (const std::string& parameter : parameters) {
    const std::string value = DecodeUrlComponent(parameter.substr(parameter.find('=') + 1));
    if (parameter.starts_with("sslmode=")) {
      mode = value;
    } else if (parameter.starts_with("sslrootcert=")) {
      ca_file = value;
    } else if (!RE2::FullMatch(parameter, ignored_pattern)) {
      return MakeError(sqlstate::kInvalidParameterValue, "unsupported URL parameter \"{}\"",
                       parameter);
    }
  }
  return ApplyTlsMode(mode, std::move(ca_file), host, url);
}

}  // namespace

Result<DatabaseUrl> ParseDatabaseUrl(const std::string& text, bool is_complete) {
  static const RE2 pattern(R"(postgres(?:ql)?://([^:@/]+)(?::([^@/]*))?@(\[[^\]]+\]|[^:/?]+))"
                           R"((?::(\d+))?(?:/([^?]*))?(?:\?(.*))?)");
  std::string user, password, host, port, database, query;
  if (!RE2::FullMatch(text, pattern, &user, &password, &host, &port, &database, &query)) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "invalid URL: expected postgresql://USER[:PASSWORD]@HOST[:PORT][/DATABASE]");
  }
  DatabaseUrl url{.address = host + ":" + (port.empty() ? "5432" : port),
                  .user = DecodeUrlComponent(user),
                  .password = DecodeUrlComponent(password),
                  .database = DecodeUrlComponent(database.empty() ? user : database)};
  if (password.empty()) url.password = GetEnvironmentValue("PGPASSWORD", "");
  RETURN_IF_ERROR(ApplyUrlParameters(query, host, is_complete, url));
  return url;
}

std::vector<std::string> SplitUrlByHost(const std::string& text) {
  static const RE2 pattern(R"(([^@]*@)([^/?]*)(.*))");
  std::string prefix, hosts, suffix;
  if (!RE2::FullMatch(text, pattern, &prefix, &hosts, &suffix)) return {text};
  std::vector<std::string> urls = absl::StrSplit(hosts, ',');
  for (std::string& url : urls) url = fmt::format("{}{}{}", prefix, url, suffix);
  return urls;
}

std::string EncodeUrlComponent(const std::string& text) {
  std::string encoded;
  for (const unsigned char c : text) {
    if (absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.') {
      encoded += static_cast<char>(c);
    } else {
      encoded += fmt::format("%{:02X}", c);
    }
  }
  return encoded;
}

}  // namespace kintsugi::cli
