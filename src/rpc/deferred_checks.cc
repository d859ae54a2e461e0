#include "rpc/deferred_checks.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <charconv>

namespace kintsugi::rpc {
namespace {

constexpr std::string_view kMarkerStart = "/* deferrable ";
constexpr std::string_view kDeferredMarkerEnd = " deferred */ ";

}  // namespace

std::string RenderDeferrableMarker(uint32_t constraint_id, bool is_initially_deferred) {
  return fmt::format("{}{}{}", kMarkerStart, constraint_id,
                     is_initially_deferred ? kDeferredMarkerEnd : " */ ");
}

bool IsDeferred(const TransactionState& state, uint32_t constraint_id, bool is_initially_deferred) {
  if (absl::c_linear_search(state.deferred_constraint_ids(), constraint_id)) return true;
  if (absl::c_linear_search(state.immediate_constraint_ids(), constraint_id)) return false;
  return state.has_defers_all() ? state.defers_all() : is_initially_deferred;
}

std::optional<uint32_t> FindDeferredConstraint(const TransactionState& state,
                                               std::string_view sql) {
  if (!sql.starts_with(kMarkerStart)) return std::nullopt;
  uint32_t id = 0;
  const char* id_end = std::from_chars(sql.begin() + kMarkerStart.size(), sql.end(), id).ptr;
  const bool is_initially_deferred =
      std::string_view(id_end, sql.end()).starts_with(kDeferredMarkerEnd);
  return IsDeferred(state, id, is_initially_deferred) ? std::optional(id) : std::nullopt;
}

Statement MakeCheckStatement(const DeferredCheck& check) {
  std::string columns;
  for (uint32_t i = 1; i <= check.keys().column_count(); ++i) columns += fmt::format(", c{}", i);
  Statement statement;
  statement.set_sql(fmt::format("SELECT 1 FROM kintsugi_rows(-1) WHERE kintsugi_execute(x'{}'{})",
                                absl::BytesToHexString(check.sql()), columns));
  *statement.add_inputs() = check.keys();
  return statement;
}

KeyEvent& AddKeyEvent(const KeyEvent& event, std::vector<KeyEvent>* events) {
  const auto is_equal = [&](const KeyEvent& other) {
    return other.constraint_id() == event.constraint_id() && other.table_id() == event.table_id() &&
           other.is_conditional() == event.is_conditional() &&
           other.lists_violations() == event.lists_violations();
  };
  const auto match = absl::c_find_if(*events, is_equal);
  if (match == events->end()) return events->emplace_back(event);
  if (match->new_row_hashes_size() < kMaxTrackedRowCount) {
    match->MergeFrom(event);
  } else {
    if (!event.old_row_hashes().empty()) match->set_has_more_old_rows(true);
    if (!event.new_row_hashes().empty()) match->set_has_more_new_rows(true);
  }
  return *match;
}

}  // namespace kintsugi::rpc
