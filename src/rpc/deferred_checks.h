#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/data.pb.h"

// The query that checks a deferrable foreign key starts with a marker. If it fails while the
// constraint is deferred, the write returns a DeferredCheck instead of the error.
namespace kintsugi::rpc {

// Bounds the row hashes of the conditional KeyEvents of one statement, and of one transaction.
inline constexpr int kMaxTrackedRowCount = 1'000'000;

std::string RenderDeferrableMarker(uint32_t constraint_id, bool is_initially_deferred);

// Requires a deferrable constraint.
bool IsDeferred(const TransactionState& state, uint32_t constraint_id, bool is_initially_deferred);
// Returns the id of the constraint that `sql` checks, if that is deferred.
std::optional<uint32_t> FindDeferredConstraint(const TransactionState& state, std::string_view sql);

// Returns a query without rows, which fails if a violation of `check` remains.
Statement MakeCheckStatement(const DeferredCheck& check);

// Appends `event` unless `events` has it.
// Returns the element that has it, which also gets its row hashes.
KeyEvent& AddKeyEvent(const KeyEvent& event, std::vector<KeyEvent>* events);

}  // namespace kintsugi::rpc
