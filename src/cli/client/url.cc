#include "cli/client/url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <cstdlib>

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

Status ApplyUrlParameters(const std::string& query, DatabaseUrl& url) {
  // connect_timeout is for libpq clients that share the URL. Each command has its own timeout.
  static const RE2 ignored_pattern(R"(sslmode=disable|connect_timeout=\d+)");
  bool must_verify = false;
  const std::vector<std::string> parameters = absl::StrSplit(query, '&', absl::SkipEmpty());
  for (const std::string& parameter : parameters) {
    if (parameter == "sslmode=require" || parameter == "sslmode=verify-ca") {
      url.requires_tls = true;
      must_verify = parameter == "sslmode=verify-ca";
    } else if (parameter.starts_with("sslrootcert=")) {
      url.tls_ca_file = DecodeUrlComponent(parameter.substr(parameter.find('=') + 1));
    } else if (!RE2::FullMatch(parameter, ignored_pattern)) {
      return MakeError(sqlstate::kInvalidParameterValue, "unsupported URL parameter \"{}\"",
                       parameter);
    }
  }
  if (must_verify && url.tls_ca_file.empty()) {
    return MakeError(sqlstate::kInvalidParameterValue, "sslmode=verify-ca needs sslrootcert");
  }
  return {};
}

}  // namespace

Result<DatabaseUrl> ParseDatabaseUrl(const std::string& text) {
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
  const char* environment_password = std::getenv("PGPASSWORD");
  if (password.empty() && environment_password != nullptr) url.password = environment_password;
  RETURN_IF_ERROR(ApplyUrlParameters(query, url));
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
