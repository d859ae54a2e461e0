#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/session/session_memory.h"
#include "pgwire/server_messages.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// The effective values that statements use, parsed.
struct EffectiveSettings {
  std::string time_zone_name;
  types::TimeZone time_zone;
  int extra_float_digits = 1;
  types::IntervalStyle interval_style = types::IntervalStyle::kPostgres;
  std::string search_path;
  int64_t statement_timeout_ms = 0;
  int64_t lock_timeout_ms = 0;
  int64_t idle_in_transaction_timeout_ms = 0;
  int64_t idle_session_timeout_ms = 0;
  int64_t transaction_timeout_ms = 0;
  int64_t min_logged_duration_us = 0;  // INT64_MAX logs no statement.
  bool is_read_only = false;
  bool is_repeatable_read = false;  // Also true for SERIALIZABLE.
  bool is_serializable = false;
  bool is_long_reader = false;  // See ExecutionSettings.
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
  Settings(const catalog::Role& role, catalog::ObjectId database_id, int64_t max_connections,
           SessionMemoryPtr memory);

  catalog::RoleId session_role_id() const { return session_role_id_; }
  catalog::ObjectId database_id() const { return database_id_; }
  bool skips_triggers() const { return skips_triggers_; }
  void SkipTriggers() { skips_triggers_ = true; }
  const EffectiveSettings& effective() const { return *effective_; }
  // Rises whenever a value may have changed.
  uint64_t version() const { return version_; }

  // Fails with 42704 for an unknown name, and with 0A000 for one that only PostgreSQL has.
  Result<std::string> Get(std::string_view name) const;
  bool HasChangedSince(const Savepoint& savepoint, std::string_view name) const;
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
  // Copies share their names and values, so a savepoint costs little.
  class Values {
   public:
    struct Entry {
      std::string name;
      std::string value;
      SessionMemory::Charge charge;
    };
    using EntryPtr = std::shared_ptr<const Entry>;

    const std::vector<EntryPtr>& entries() const { return entries_; }
    const Entry* Find(std::string_view name) const;
    void Put(EntryPtr entry);
    template <typename Predicate>
    void EraseIf(Predicate has_erased_name) {
      std::erase_if(entries_, [&](const EntryPtr& entry) { return has_erased_name(entry->name); });
    }

   private:
    std::vector<EntryPtr> entries_;  // Sorted by name.
  };

  Values::EntryPtr MakeEntry(std::string_view name, std::string_view value) const;

  std::optional<std::string_view> Find(const State& state, std::string_view name) const;
  Status SetRole(std::string_view role_name, const catalog::Catalog& catalog,
                 Values& changes) const;
  Status Apply(const Values& changes, Scope scope);
  // Makes `state` current.
  void Publish(State state);

  catalog::RoleId session_role_id_;
  catalog::ObjectId database_id_;
  bool skips_triggers_ = false;
  SessionMemoryPtr memory_;
  Values defaults_;
  Savepoint committed_;
  Savepoint current_;
  Savepoint reported_;
  const EffectiveSettings* effective_ = nullptr;  // Part of `current_`.
  uint64_t version_ = 0;
};

}  // namespace kintsugi::coordinator
