#include "coordinator/session/settings.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "coordinator/system/object_names.h"
#include "coordinator/system/setting_definitions.h"
#include "io/event_loop.h"
#include "types/postgres_names.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxValueCount = 1000;
constexpr size_t kMaxValueBytes = size_t{64} << 10;
// A key that no client can name, since it is neither defined nor qualified.
constexpr std::string_view kRoleIdKey = "role id";
constexpr std::string_view kRoleKeys[] = {"role", "is_superuser", kRoleIdKey};

Result<std::string> GetKey(std::string_view name, const SettingDefinition* definition) {
  if (definition != nullptr) return std::string(definition->name);
  std::string key = absl::AsciiStrToLower(std::string(name));
  if (name.find('.') != std::string_view::npos) return key;
  if (types::IsPostgresSetting(key)) {
    return MakeError(sqlstate::kFeatureNotSupported, "parameter \"{}\" is not supported", name);
  }
  return MakeError(sqlstate::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name);
}

// An application's parameter is named by simple identifiers with dots between them.
Status CheckCustomName(const std::string& name) {
  const auto is_identifier_byte = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || !absl::ascii_isascii(byte);
  };
  for (const absl::string_view part : absl::StrSplit(name, '.')) {
    if (part.empty() || absl::ascii_isdigit(part[0]) || part[0] == '$' ||
        !std::all_of(part.begin(), part.end(), is_identifier_byte)) {
      return MakeError(sqlstate::kInvalidName, "invalid configuration parameter name \"{}\"", name);
    }
  }
  return {};
}

}  // namespace

struct Settings::State {
  Values session_values;
  Values transaction_values;
  EffectiveSettings effective;
  SessionMemory::Charge charge;
};

const Settings::Values::Entry* Settings::Values::Find(std::string_view name) const {
  const auto entry = std::ranges::lower_bound(entries_, name, std::less<>(), &Entry::name);
  return entry != entries_.end() && (*entry)->name == name ? entry->get() : nullptr;
}

void Settings::Values::Put(EntryPtr entry) {
  const auto position = std::ranges::lower_bound(entries_, entry->name, {}, &Entry::name);
  if (position != entries_.end() && (*position)->name == entry->name) {
    *position = std::move(entry);
  } else {
    entries_.insert(position, std::move(entry));
  }
}

Settings::Values::EntryPtr Settings::MakeEntry(std::string_view name,
                                               std::string_view value) const {
  return std::make_shared<const Values::Entry>(
      Values::Entry{std::string(name),
                    std::string(value),
                    {memory_, sizeof(Values::Entry) + name.size() + value.size()}});
}

Settings::Settings(const catalog::Role& role, catalog::ObjectId database_id,
                   int64_t max_connections, SessionMemoryPtr memory)
    : session_role_id_(role.id()),
      database_id_(database_id),
      memory_(std::move(memory)),
      committed_(std::make_shared<State>()) {
  defaults_.Put(MakeEntry("is_superuser", role.is_superuser() ? "on" : "off"));
  defaults_.Put(MakeEntry("max_connections", std::to_string(max_connections)));
  defaults_.Put(MakeEntry("session_authorization", role.name()));
  defaults_.Put(MakeEntry(kRoleIdKey, std::to_string(role.id())));
  Publish({});
  committed_ = current_;
}

std::optional<std::string_view> Settings::Find(const State& state, std::string_view name) const {
  for (const Values* values : {&state.transaction_values, &state.session_values, &defaults_}) {
    if (const Values::Entry* entry = values->Find(name)) return entry->value;
  }
  const SettingDefinition* definition = FindSettingDefinition(name);
  if (definition == nullptr) return std::nullopt;
  if (IsTransactionCharacteristic(name)) {
    return Find(*committed_, fmt::format("default_{}", name));
  }
  return definition->default_value;
}

Result<std::string> Settings::Get(std::string_view name) const {
  ASSIGN_OR_RETURN(const std::string key, GetKey(name, FindSettingDefinition(name)));
  if (const auto value = Find(*current_, key)) return std::string(*value);
  return MakeError(sqlstate::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name);
}

bool Settings::HasChangedSince(const Savepoint& savepoint, std::string_view name) const {
  const Result<std::string> key = GetKey(name, FindSettingDefinition(name));
  return key.ok() && Find(*savepoint, *key) != Find(*current_, *key);
}

Status Settings::Set(std::string_view name, std::optional<std::string_view> value, Scope scope,
                     const catalog::Catalog& catalog, bool is_authorized) {
  const SettingDefinition* definition = FindSettingDefinition(name);
  ASSIGN_OR_RETURN(const std::string key, GetKey(name, definition));
  std::string text(value ? *value : Find(State(), key).value_or(""));
  if (text.size() + key.size() > kMaxValueBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded, "parameter exceeds the limit of {} bytes",
                     kMaxValueBytes);
  }
  if (definition == nullptr) {
    RETURN_IF_ERROR(CheckCustomName(key));
    // PostgreSQL keeps a custom parameter defined, as an empty string, after a rollback or reset.
    if (defaults_.entries().size() < kMaxValueCount && defaults_.Find(key) == nullptr) {
      Values::EntryPtr entry = MakeEntry(key, "");
      RETURN_IF_ERROR(memory_->CheckLimits());
      defaults_.Put(std::move(entry));
    }
  } else if (definition->normalize == nullptr) {
    return MakeError(sqlstate::kCannotChangeParameter, "parameter \"{}\" cannot be changed", key);
  } else if (definition->requires_superuser && !is_authorized &&
             !catalog.IsSuperuser(effective_->role_id)) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied to set parameter \"{}\"",
                     key);
  } else {
    ASSIGN_OR_RETURN(text, definition->normalize(*definition, text));
  }
  Values changes;
  changes.Put(MakeEntry(key, text));
  if (key == "session_authorization") {
    if (text != defaults_.Find(key)->value) {
      return MakeError(sqlstate::kFeatureNotSupported,
                       "SET SESSION AUTHORIZATION to another role is not supported");
    }
    RETURN_IF_ERROR(SetRole("none", catalog, changes));
  } else if (key == "role" && !value) {
    // The default was authorized at login, and DISCARD ALL must not fail after a REVOKE.
    for (const std::string_view role_key : kRoleKeys) {
      changes.Put(MakeEntry(role_key, *Find(State(), role_key)));
    }
  } else if (key == "role") {
    RETURN_IF_ERROR(SetRole(text, catalog, changes));
  }
  return Apply(changes, IsTransactionCharacteristic(key) ? Scope::kTransaction : scope);
}

Status Settings::SetRole(std::string_view role_name, const catalog::Catalog& catalog,
                         Values& changes) const {
  const catalog::Role* role =
      role_name == "none" ? catalog.FindRole(session_role_id_) : catalog.FindRole(role_name);
  if (role == nullptr) {
    return MakeError(sqlstate::kInvalidParameterValue, "role \"{}\" does not exist", role_name);
  }
  if (!catalog.HasPrivilegesOfRole(session_role_id_, role->id())) {
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied to set role \"{}\"",
                     role_name);
  }
  changes.Put(MakeEntry("role", role_name));
  changes.Put(MakeEntry("is_superuser", role->is_superuser() ? "on" : "off"));
  changes.Put(MakeEntry(kRoleIdKey, std::to_string(role->id())));
  return {};
}

Status Settings::Apply(const Values& changes, Scope scope) {
  State state{current_->session_values, current_->transaction_values};
  for (const Values::EntryPtr& entry : changes.entries()) {
    state.transaction_values.EraseIf([&](std::string_view key) { return key == entry->name; });
    (scope == Scope::kSession ? state.session_values : state.transaction_values).Put(entry);
  }
  if (state.session_values.entries().size() + state.transaction_values.entries().size() >
      kMaxValueCount) {
    return MakeError(sqlstate::kProgramLimitExceeded, "a session can set at most {} parameters",
                     kMaxValueCount);
  }
  RETURN_IF_ERROR(memory_->CheckLimits());
  Publish(std::move(state));
  return {};
}

void Settings::ResetAll() {
  State state{current_->session_values, current_->transaction_values};
  const auto is_reset = [](std::string_view key) {
    return !absl::c_linear_search(kRoleKeys, key) && !IsTransactionCharacteristic(key);
  };
  state.session_values.EraseIf(is_reset);
  state.transaction_values.EraseIf(is_reset);
  Publish(std::move(state));
}

void Settings::AdoptAsDefaults() {
  for (const Values::EntryPtr& entry : current_->session_values.entries()) defaults_.Put(entry);
  Publish({});
  committed_ = current_;
}

void Settings::Commit() {
  if (current_ == committed_) return;
  State state{.session_values = current_->session_values};
  committed_ = current_;
  Publish(std::move(state));
  committed_ = current_;
}

void Settings::RollBackTo(const Savepoint& savepoint) {
  if (current_ == savepoint) return;
  current_ = savepoint;
  effective_ = &current_->effective;
  ++version_;
}

void Settings::Release(const Savepoint& savepoint) {
  if (savepoint->effective.is_read_only == effective_->is_read_only) return;
  State state{current_->session_values, current_->transaction_values};
  state.transaction_values.Put(
      MakeEntry("transaction_read_only", savepoint->effective.is_read_only ? "on" : "off"));
  Publish(std::move(state));
}

// Every stored value has been normalized, so none of these conversions fails.
void Settings::Publish(State state) {
  const auto get_text = [&](std::string_view name) { return std::string(*Find(state, name)); };
  const auto get_duration = [&](std::string_view name) {
    return *ParseDurationMs(name, get_text(name));
  };
  const std::string level = get_text("client_min_messages");
  const std::string isolation = get_text("transaction_isolation");
  constexpr std::string_view kLogThresholdName = "log_min_duration_statement";
  state.effective = {
      .time_zone_name = get_text("TimeZone"),
      .time_zone = *types::FindTimeZone(get_text("TimeZone")),
      .extra_float_digits = std::stoi(get_text("extra_float_digits")),
      .interval_style = *ParseIntervalStyle(get_text("IntervalStyle")),
      .search_path = get_text("search_path"),
      .statement_timeout_ms = get_duration("statement_timeout"),
      .lock_timeout_ms = get_duration("lock_timeout"),
      .idle_in_transaction_timeout_ms = get_duration("idle_in_transaction_session_timeout"),
      .idle_session_timeout_ms = get_duration("idle_session_timeout"),
      .transaction_timeout_ms = get_duration("transaction_timeout"),
      .min_logged_duration_us = get_text(kLogThresholdName) == "-1"
                                    ? INT64_MAX
                                    : get_duration(kLogThresholdName) * kMicrosecondsPerMillisecond,
      .is_read_only = get_text("transaction_read_only") == "on",
      .is_repeatable_read = isolation == "repeatable read" || isolation == "serializable",
      .is_serializable = isolation == "serializable",
      .is_long_reader =
          get_text("transaction_deferrable") == "on" || get_text("application_name") == "pg_dump",
      .min_severity = level == "error"             ? pgwire::Severity::kError
                      : level == "warning"         ? pgwire::Severity::kWarning
                      : level == "log"             ? pgwire::Severity::kLog
                      : level.starts_with("debug") ? pgwire::Severity::kDebug
                                                   : pgwire::Severity::kNotice,
      .role_id = static_cast<catalog::RoleId>(std::stoul(get_text(kRoleIdKey))),
  };
  const size_t capacity =
      state.session_values.entries().capacity() + state.transaction_values.entries().capacity();
  state.charge = {memory_, sizeof(State) + capacity * sizeof(Values::EntryPtr)};
  RollBackTo(std::make_shared<const State>(std::move(state)));
}

void Settings::AppendChanges(std::string& output) {
  if (reported_ == current_) return;
  for (const SettingDefinition& definition : GetSettingDefinitions()) {
    if (!definition.is_reported) continue;
    const std::string_view value = *Find(*current_, definition.name);
    if (reported_ == nullptr || value != Find(*reported_, definition.name)) {
      pgwire::AppendParameterStatus(definition.name, value, output);
    }
  }
  reported_ = current_;
}

}  // namespace kintsugi::coordinator
