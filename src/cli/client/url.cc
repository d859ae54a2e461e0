#include "cli/client/url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <openssl/x509.h>
#include <postgresql/libpq-fe.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>

namespace kintsugi::cli {
namespace {

std::string GetEnvironmentValue(const char* name, const char* default_value) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : default_value;
}

// No connection parameter overrides PGSERVICE, PGDATESTYLE or PGTZ.
void RemoveLibpqVariables() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (variable.starts_with("PG")) names.emplace_back(variable.substr(0, variable.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

Result<DatabaseUrl> ParseParameters(const std::string& text) {
  char* message = nullptr;
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(text.c_str(), &message), PQconninfoFree);
  const std::unique_ptr<char, decltype(&PQfreemem)> owned_message(message, PQfreemem);
  if (options == nullptr) {
    return MakeError(sqlstate::kInvalidParameterValue, "invalid URL: {}",
                     std::string(absl::StripAsciiWhitespace(message != nullptr ? message : "")));
  }
  DatabaseUrl url;
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) url[option->keyword] = option->val;
  }
  return url;
}

// Before version 16, libpq takes sslrootcert=system for a missing file, and verifies nothing.
Status ResolveSystemRoots(DatabaseUrl& url) {
  constexpr int kVersionWithSystemRoots = 160000;
  const std::string roots =
      url.contains("sslrootcert") ? url["sslrootcert"] : GetEnvironmentValue("PGSSLROOTCERT", "");
  if (roots != "system" || PQlibVersion() >= kVersionWithSystemRoots) return {};
  url["sslrootcert"] =
      GetEnvironmentValue(X509_get_default_cert_file_env(), X509_get_default_cert_file());
  url.try_emplace("sslmode", GetEnvironmentValue("PGSSLMODE", "verify-full"));
  if (url["sslmode"] == "verify-full") return {};
  return MakeError(sqlstate::kInvalidParameterValue,
                   "sslrootcert=system needs sslmode=verify-full, not {}", url["sslmode"]);
}

// The commands choose among the servers themselves, with their own timeouts.
Result<std::vector<DatabaseUrl>> SplitByHost(const DatabaseUrl& url) {
  std::map<std::string, std::vector<std::string>> lists;
  for (const char* keyword : {"host", "hostaddr", "port"}) {
    if (url.contains(keyword)) lists[keyword] = absl::StrSplit(url.at(keyword), ',');
  }
  std::vector<DatabaseUrl> urls(
      std::max({size_t{1}, lists["host"].size(), lists["hostaddr"].size()}), url);
  for (const auto& [keyword, values] : lists) {
    if (values.empty() || (keyword == "port" && values.size() == 1)) continue;
    if (values.size() != urls.size()) {
      return MakeError(sqlstate::kInvalidParameterValue,
                       "invalid URL: {} has {} values for {} servers", keyword, values.size(),
                       urls.size());
    }
    for (size_t index = 0; index < urls.size(); ++index) urls[index][keyword] = values[index];
  }
  return urls;
}

}  // namespace

Result<std::vector<DatabaseUrl>> ParseDatabaseUrls(const std::string& text, bool is_complete) {
  ASSIGN_OR_RETURN(DatabaseUrl url, ParseParameters(text));
  if (is_complete) {
    RemoveLibpqVariables();
    url.insert({{"sslrootcert", "/nonexistent"}, {"gssencmode", "disable"}});
  }
  RETURN_IF_ERROR(ResolveSystemRoots(url));
  return SplitByHost(url);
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
