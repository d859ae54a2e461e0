#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "common/status.h"
#include "pgwire/server_messages.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// The effective values that statements use, parsed.
struct EffectiveSettings {
  std::string time_zone_name;
  types::TimeZone time_zone;
  int extra_float_digits = 1;
  types::IntervalStyle interval_style = types::IntervalStyle::kPostgres;
  bool is_public_in_search_path = true;
  int64_t statement_timeout_ms = 0;
  int64_t lock_timeout_ms = 0;
  int64_t idle_in_transaction_timeout_ms = 0;
  int64_t idle_session_timeout_ms = 0;
  int64_t min_logged_duration_us = 0;  // INT64_MAX logs no statement.
  bool is_read_only = false;
  bool is_repeatable_read = false;
  pgwire::Severity min_severity = pgwire::Severity::kNotice;
  catalog::RoleId role_id = 0;
};

// A session's run-time parameters. Changes are transactional, as in PostgreSQL.
class Settings {
 public:
  enum class Scope { kSession, kTransaction };
  struct State;
  using Savepoint = std::shared_ptr<const State>;

  // `role` is the authenticated user.
  Settings(const catalog::Role& role, int64_t max_connections);

  catalog::RoleId session_role_id() const { return session_role_id_; }
  const EffectiveSettings& effective() const { return *effective_; }
  // Rises whenever a value may have changed.
  uint64_t version() const { return version_; }

  // Fails with 42704 for an unknown name, and with 0A000 for one that only PostgreSQL has.
  Result<std::string> Get(std::string_view name) const;
  // Requires a defined `name`.
  std::string GetAt(const Savepoint& savepoint, std::string_view name) const {
    return std::string(Find(*savepoint, name).value_or(""));
  }
  // nullopt restores the default. A name with a dot is an application's own parameter.
  // `is_authorized` says that a superuser may have chosen the value.
  Status Set(std::string_view name, std::optional<std::string_view> value, Scope scope,
             const catalog::Catalog& catalog, bool is_authorized = false);
  // RESET ALL, which keeps the role and the transaction's characteristics.
  void ResetAll();
  // Commits, and makes the current values the defaults. For the startup packet's parameters.
  void AdoptAsDefaults();

  void Commit();
  void Rollback() { RollBackTo(committed_); }
  Savepoint CreateSavepoint() const { return current_; }
  void RollBackTo(const Savepoint& savepoint);
  // Keeps all changes since `savepoint`, except that of transaction_read_only.
  void Release(const Savepoint& savepoint);

  // Appends ParameterStatus for each reported parameter that changed since the last call.
  void AppendChanges(std::string& output);

 private:
  using Values = std::map<std::string, std::string, std::less<>>;

  std::optional<std::string_view> Find(const State& state, std::string_view name) const;
  Status SetRole(std::string_view role_name, const catalog::Catalog& catalog,
                 Values& changes) const;
  Status Apply(const Values& changes, Scope scope);
  void Publish(State state);

  catalog::RoleId session_role_id_;
  Values defaults_;
  Savepoint committed_;
  Savepoint current_;
  Savepoint reported_;
  const EffectiveSettings* effective_ = nullptr;  // Part of `current_`.
  uint64_t version_ = 0;
};

}  // namespace kintsugi::coordinator
