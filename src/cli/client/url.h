#pragma once

#include <string>
#include <vector>

#include "common/status.h"

namespace kintsugi::cli {

struct DatabaseUrl {
  std::string address;  // "host:port"
  std::string user;
  std::string password;
  std::string database;
  bool requests_tls = true;
  bool requires_tls = false;
  std::string tls_ca_file;  // If empty, the server's certificate is not verified.
  std::string tls_host;     // If not empty, the certificate must name it.
};

// Parses postgresql://USER[:PASSWORD]@HOST[:PORT][/DATABASE][?sslmode=MODE&sslrootcert=FILE]. The
// modes and defaults are libpq's, with $PGPASSWORD, $PGSSLMODE and $PGSSLROOTCERT.
// The URL of a local cluster `is_complete`: the user's TLS defaults are for other servers.
Result<DatabaseUrl> ParseDatabaseUrl(const std::string& text, bool is_complete = false);

// Returns one URL for each host of postgresql://USER@HOST1:PORT,HOST2:PORT/DATABASE.
std::vector<std::string> SplitUrlByHost(const std::string& text);

// Escapes `text` for use as a URL's user, password or database.
std::string EncodeUrlComponent(const std::string& text);

}  // namespace kintsugi::cli
