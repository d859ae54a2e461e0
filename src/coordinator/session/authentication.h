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
  catalog::ObjectId database_id = 0;
  // The catalog that had `role`, if the coordinator had no lease and it may thus have been stale.
  catalog::CatalogPtr unconfirmed_catalog;
  std::vector<std::pair<std::string, std::string>> settings;
  bool is_subscription_worker = false;
};

// This process's subscription workers log in with this name, which no role can have, and with a
// random password that never leaves the process. They act as the bootstrap role.
inline constexpr std::string_view kSubscriptionWorkerName = "pg_subscription_worker";
const std::string& GetSubscriptionWorkerPassword();

// Reads a client's first packets, and starts TLS on request. `tls_context` may be null.
Task<Result<Startup>> ReadStartup(ClientStream& stream,
                                  std::shared_ptr<const TlsContext> tls_context);

// Runs SCRAM-SHA-256, up to and including AuthenticationOk. Every error is fatal. If the
// coordinator has no lease, `lease_end_us` is the monotonic time since which it has had none.
Task<Result<Login>> Authenticate(ClientStream& stream, LoopContext& context, const Startup& startup,
                                 const TlsContext* tls_context, int64_t lease_end_us);

// Whether `current_catalog` gives `role_id` the same password, attributes, roles and defaults.
bool IsLoginUnchanged(catalog::RoleId role_id, catalog::ObjectId database_id,
                      const catalog::Catalog& login_catalog,
                      const catalog::Catalog& current_catalog);

}  // namespace kintsugi::coordinator
