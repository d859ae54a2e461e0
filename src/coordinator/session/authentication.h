#pragma once

#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/session/client_stream.h"
#include "io/tls.h"
#include "pgwire/client_messages.h"

namespace kintsugi::coordinator {

struct Startup {
  pgwire::StartupPacket packet;  // A startup message or a cancel request.
  bool has_tls = false;
};

struct Login {
  catalog::Role role;
  // The catalog that had `role`, if the coordinator had no lease and it may thus have been stale.
  catalog::CatalogPtr unconfirmed_catalog;
  std::vector<std::pair<std::string, std::string>> settings;
};

// Reads a client's first packets, and starts TLS on request. `tls_context` may be null.
Task<Result<Startup>> ReadStartup(ClientStream& stream,
                                  std::shared_ptr<const TlsContext> tls_context);

// Runs SCRAM-SHA-256, up to and including AuthenticationOk. Every error is fatal.
Task<Result<Login>> Authenticate(ClientStream& stream, LoopContext& context, const Startup& startup,
                                 const TlsContext* tls_context);

// Whether `current_catalog` gives `role_id` the same password, attributes, roles and defaults.
bool IsLoginUnchanged(catalog::RoleId role_id, const catalog::Catalog& login_catalog,
                      const catalog::Catalog& current_catalog);

}  // namespace kintsugi::coordinator
