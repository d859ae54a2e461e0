#include "coordinator/session/authentication.h"

#include <absl/strings/ascii.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>

#include "catalog/names.h"
#include "metadata/snapshot.h"
#include "pgwire/scram.h"
#include "pgwire/server_messages.h"

namespace kintsugi::coordinator {
namespace {

using Kind = pgwire::StartupPacket::Kind;
using Parameters = std::vector<std::pair<std::string, std::string>>;

// On this code libpq tries its next host, and pg_isready reports the server as rejecting.
constexpr std::string_view kCannotConnectNow = "57P03";
// A failover or a restart takes less than session_lease_ms and this margin.
constexpr int64_t kRecoveryMarginMs = 5000;

struct StartupRequest {
  std::string user_name;
  std::string database_name;
  Parameters settings;
  std::vector<std::string> unknown_protocol_options;
};

// Splits at white space that no backslash escapes.
std::vector<std::string> SplitOptions(std::string_view options) {
  std::vector<std::string> words(1);
  for (size_t i = 0; i < options.size(); ++i) {
    if (absl::ascii_isspace(options[i])) {
      if (!words.back().empty()) words.emplace_back();
      continue;
    }
    if (options[i] == '\\' && i + 1 < options.size()) ++i;
    words.back().push_back(options[i]);
  }
  if (words.back().empty()) words.pop_back();
  return words;
}

// Reads "-c name=value" and "--name=value".
Status ParseOptions(std::string_view options, Parameters& settings) {
  const std::vector<std::string> words = SplitOptions(options);
  for (size_t i = 0; i < words.size(); ++i) {
    const bool is_option = words[i].starts_with("-c") || words[i].starts_with("--");
    const bool is_separate = words[i] == "-c" && i + 1 < words.size();
    const std::string assignment = is_separate ? words[++i] : is_option ? words[i].substr(2) : "";
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      return MakeError(sqlstate::kSyntaxError,
                       "invalid command-line argument for server process: {}", words[i]);
    }
    std::string name = assignment.substr(0, separator);
    std::replace(name.begin(), name.end(), '-', '_');
    settings.emplace_back(std::move(name), assignment.substr(separator + 1));
  }
  return {};
}

Result<StartupRequest> InterpretParameters(const Parameters& parameters) {
  StartupRequest request;
  Parameters direct_settings;
  for (const auto& [name, value] : parameters) {
    if (name == "user") {
      request.user_name = value;
    } else if (name == "database") {
      request.database_name = value;
    } else if (name == "options") {
      RETURN_IF_ERROR(ParseOptions(value, request.settings));
    } else if (name == "replication") {
      if (value == "false" || value == "off" || value == "no" || value == "0") continue;
      return MakeError(sqlstate::kFeatureNotSupported, "replication connections are not supported");
    } else if (name.starts_with("_pq_.")) {
      request.unknown_protocol_options.push_back(name);
    } else {
      direct_settings.emplace_back(name, value);
    }
  }
  request.settings.insert(request.settings.end(), direct_settings.begin(), direct_settings.end());
  if (request.user_name.empty()) {
    return MakeError(sqlstate::kInvalidAuthorization,
                     "no PostgreSQL user name specified in startup packet");
  }
  if (request.database_name.empty()) request.database_name = request.user_name;
  return request;
}

Task<Result<std::string_view>> ReadSaslResponse(ClientStream& stream) {
  stream.Flush();
  CO_ASSIGN_OR_RETURN(const pgwire::Frame frame, co_await stream.ReadFrame(nullptr));
  if (frame.type == 'p') co_return frame.payload;
  co_return MakeError(sqlstate::kProtocolViolation, "expected SASL response, got message type {}",
                      static_cast<int>(frame.type));
}

Task<Status> RunScramExchange(ClientStream& stream, pgwire::ScramExchange exchange) {
  using pgwire::Authentication;
  pgwire::AppendAuthentication(Authentication::kSasl, exchange.ListMechanisms(), stream.output());
  CO_ASSIGN_OR_RETURN(std::string_view payload, co_await ReadSaslResponse(stream));
  CO_ASSIGN_OR_RETURN(const auto first, pgwire::DecodeSaslInitialResponse(payload));
  CO_ASSIGN_OR_RETURN(std::string reply, exchange.HandleClientFirst(first.mechanism, first.data));
  pgwire::AppendAuthentication(Authentication::kSaslContinue, reply, stream.output());
  CO_ASSIGN_OR_RETURN(payload, co_await ReadSaslResponse(stream));
  CO_ASSIGN_OR_RETURN(reply, exchange.HandleClientFinal(payload));
  pgwire::AppendAuthentication(Authentication::kSaslFinal, reply, stream.output());
  co_return Status();
}

const catalog::Role* FindRole(const LoopContext& context, std::string_view name) {
  return context.snapshot() == nullptr ? nullptr : context.snapshot()->catalog->FindRole(name);
}

// A login waits through a failover. In a longer outage it is refused at once, because the client's
// connect_timeout would hide what the coordinator waits for.
int64_t GetRemainingWaitUs(LoopContext& context, int64_t lease_end_us) {
  return lease_end_us +
         (context.config().session_lease_ms + kRecoveryMarginMs) * kMicrosecondsPerMillisecond -
         context.loop().GetMonotonicTimeUs();
}

Task<Status> WaitForLease(LoopContext& context, int64_t lease_end_us) {
  const NodeConfig& config = context.config();
  const int64_t remaining_us = GetRemainingWaitUs(context, lease_end_us);
  const int64_t request_timeout_us = config.request_timeout_ms * kMicrosecondsPerMillisecond;
  const Status status =
      co_await context.metadata().WaitForLease(std::min(remaining_us, request_timeout_us));
  if (status.ok()) co_return status;
  Error error = status.error();
  error.sqlstate = kCannotConnectNow;
  if (remaining_us <= request_timeout_us) {
    error.detail =
        fmt::format("It has had no lease for {} s.",
                    (context.loop().GetMonotonicTimeUs() - lease_end_us) / kMicrosecondsPerSecond);
  }
  co_return error;
}

}  // namespace

Task<Result<Startup>> ReadStartup(ClientStream& stream,
                                  std::shared_ptr<const TlsContext> tls_context) {
  Startup startup;
  constexpr int kMaxPacketCount = 3;  // GSSENCRequest, SSLRequest and StartupMessage.
  for (int packet_count = 0; packet_count < kMaxPacketCount; ++packet_count) {
    CO_ASSIGN_OR_RETURN(const pgwire::Frame frame, co_await stream.ReadFrame(nullptr));
    CO_ASSIGN_OR_RETURN(startup.packet, pgwire::DecodeStartupPacket(frame.payload));
    const Kind kind = startup.packet.kind;
    if (kind == Kind::kStartup || kind == Kind::kCancelRequest) co_return startup;
    // Such bytes would otherwise be taken for part of the encrypted stream.
    if (stream.HasUnreadInput()) {
      co_return MakeError(sqlstate::kProtocolViolation,
                          "received unencrypted data after an encryption request");
    }
    const bool starts_tls = kind == Kind::kTlsRequest && tls_context != nullptr && !startup.has_tls;
    stream.output().push_back(starts_tls ? 'S' : 'N');
    stream.Flush();
    if (starts_tls) stream.connection().StartTls(tls_context, TlsRole::kServer);
    startup.has_tls |= starts_tls;
  }
  co_return MakeError(sqlstate::kProtocolViolation, "too many encryption requests");
}

Task<Result<Login>> Authenticate(ClientStream& stream, LoopContext& context, const Startup& startup,
                                 const TlsContext* tls_context, int64_t lease_end_us) {
  const NodeConfig& config = context.config();
  stream.set_phase(ClientStream::Phase::kAuthentication);
  CO_ASSIGN_OR_RETURN(StartupRequest request, InterpretParameters(startup.packet.parameters));
  if (startup.packet.minor_version > 0 || !request.unknown_protocol_options.empty()) {
    pgwire::AppendNegotiateProtocolVersion(request.unknown_protocol_options, stream.output());
  }
  if (config.sql_require_tls && !startup.has_tls) {
    co_return MakeError(sqlstate::kInvalidAuthorization,
                        "this server requires TLS (sql_require_tls): connect with sslmode=require");
  }
  Login login{.settings = std::move(request.settings)};
  if (!context.is_serving()) {
    // A superuser may log in without a lease, so that an operator can restore a lost majority.
    // Only a current catalog shows that a database does not exist.
    const catalog::Role* role = FindRole(context, request.user_name);
    if (role != nullptr && role->is_superuser() &&
        catalog::FindDatabase(context.snapshot()->catalog->data(), request.database_name,
                              config.database_name) != nullptr) {
      login.unconfirmed_catalog = context.snapshot()->catalog;
    } else {
      CO_RETURN_IF_ERROR(co_await WaitForLease(context, lease_end_us));
    }
  }
  if (const catalog::Role* role = FindRole(context, request.user_name)) login.role = *role;
  login.is_subscription_worker = request.user_name == kSubscriptionWorkerName;
  if (login.is_subscription_worker) {
    static const std::string kVerifier = pgwire::FormatScramVerifier(
        pgwire::ComputeScramVerifier(GetSubscriptionWorkerPassword(), kSubscriptionWorkerName));
    login.role = *context.snapshot()->catalog->FindRole(catalog::kBootstrapRoleId);
    login.role.set_password_verifier(kVerifier);
    login.role.set_can_login(true);
  }

  std::string nonce(pgwire::kScramNonceBytes, '\0');
  context.loop().FillSecureRandom(nonce);
  // Anyone can ask for a salt, so it must not derive from a secret that a person has chosen.
  const std::string salt_key = std::to_string(context.snapshot()->cluster_id);
  pgwire::ScramExchange exchange(
      pgwire::ParseScramVerifier(login.role.password_verifier())
          .value_or(pgwire::MakeMockScramVerifier(request.user_name, salt_key)),
      nonce, startup.has_tls ? tls_context->certificate_hash() : "");
  const Status status = co_await RunScramExchange(stream, std::move(exchange));
  if (status.HasCode(sqlstate::kInvalidPassword)) {
    co_return Error{
        .sqlstate = std::string(sqlstate::kInvalidPassword),
        .message = fmt::format("password authentication failed for user \"{}\"", request.user_name),
        .hint = login.unconfirmed_catalog == nullptr
                    ? ""
                    : "This coordinator has no lease, so it may not know a new password yet."};
  }
  CO_RETURN_IF_ERROR(status);
  pgwire::AppendAuthentication(pgwire::Authentication::kOk, "", stream.output());

  if (!login.role.can_login()) {
    co_return MakeError(sqlstate::kInvalidAuthorization, "role \"{}\" is not permitted to log in",
                        request.user_name);
  }
  const catalog::Catalog& catalog = login.unconfirmed_catalog != nullptr
                                        ? *login.unconfirmed_catalog
                                        : *context.snapshot()->catalog;
  const catalog::Database* database =
      catalog::FindDatabase(catalog.data(), request.database_name, config.database_name);
  if (database == nullptr) {
    co_return MakeError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist",
                        request.database_name);
  }
  if (request.database_name == config.database_name &&
      std::ranges::count(catalog.data().databases(), config.database_name,
                         &catalog::Database::name) > 0) {
    co_return MakeError(sqlstate::kDuplicateDatabase,
                        "the setting database_name gives the initial database the name of the "
                        "database \"{}\": change that setting",
                        request.database_name);
  }
  if (!catalog.HasPrivileges(login.role.id(), database->access(), catalog::PRIVILEGE_CONNECT)) {
    co_return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for database \"{}\"",
                        request.database_name);
  }
  // The superuser's statements will wait for the lease.
  if (GetRemainingWaitUs(context, lease_end_us) <= 0) {
    const Status outage = co_await WaitForLease(context, lease_end_us);
    if (!outage.ok())
      pgwire::AppendDiagnostic(pgwire::Severity::kWarning, outage.error(), stream.output());
  }
  login.database_id = database->id();
  stream.set_phase(ClientStream::Phase::kSession);
  co_return login;
}

const std::string& GetSubscriptionWorkerPassword() {
  static const std::string kPassword = [] {
    std::array<unsigned char, 24> bytes{};
    const int result = RAND_bytes(bytes.data(), bytes.size());
    KINTSUGI_CHECK(result == 1);
    return fmt::format("{:02x}", fmt::join(bytes, ""));
  }();
  return kPassword;
}

bool IsLoginUnchanged(catalog::RoleId role_id, catalog::ObjectId database_id,
                      const catalog::Catalog& login_catalog,
                      const catalog::Catalog& current_catalog) {
  const auto describe_login = [&](const catalog::Catalog& catalog) {
    std::vector<std::string> parts;
    if (const catalog::Database* database = catalog::FindDatabase(catalog.data(), database_id))
      parts.push_back(database->name());
    if (const catalog::Role* role = catalog.FindRole(role_id)) {
      parts.push_back(role->SerializeAsString());
    }
    for (const catalog::SettingDefault& entry : catalog.data().setting_defaults()) {
      if (entry.role_id() == 0 || entry.role_id() == role_id) {
        parts.push_back(entry.SerializeAsString());
      }
    }
    return parts;
  };
  return describe_login(login_catalog) == describe_login(current_catalog);
}

}  // namespace kintsugi::coordinator
