#include "sql/binder/setting_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <string>

#include "sql/binder/binder.h"

namespace kintsugi::sql {
namespace {

// Returns nullopt if only the execution knows the name.
std::optional<std::string> FindName(const Expression& name, StatementContext& context) {
  if (name.kind != Expression::Kind::kConstant ||
      name.value.storage_class() != types::StorageClass::kText) {
    return std::nullopt;
  }
  return absl::AsciiStrToLower(std::string(context.ReadConstant(name).bytes()));
}

}  // namespace

void SettingOrder::RecordHostCall(const ExpressionPtr& call, size_t call_count) {
  if (call->text == "current_setting" || call->text == "current_user") {
    reads_.push_back({call, call_count});
  }
}

bool SettingOrder::HasChange(std::span<const StepCall> calls) const {
  return std::ranges::any_of(
      calls, [this](const StepCall& call) { return changes_.contains(call.variable); });
}

void SettingOrder::RecordEvaluation(const Expression& value, std::span<const StepCall> calls,
                                    size_t call_count) {
  ContainsNode(value, [&](const Expression& node) {
    if (node.kind != Expression::Kind::kHostCall) return false;
    for (Read& read : reads_) {
      if (&*read.call != &node) continue;
      for (size_t i = 0; i < calls.size(); ++i) {
        if ((i < read.call_count) == (i < call_count))
          read.ordered_changes.insert(calls[i].variable);
      }
    }
    return false;
  });
}

Status SettingOrder::Check(StatementContext& context) const {
  if (changes_.empty()) return {};
  RETURN_IF_ERROR(CheckListSize(reads_.size(), "calls of current_setting beside set_config"));
  for (const Read& read : reads_) {
    const ExpressionList& arguments = read.call->arguments;
    const std::optional<std::string> read_name =
        arguments.empty() ? "role" : FindName(*arguments[0], context);
    for (const auto& [result, name] : changes_) {
      if (read.ordered_changes.contains(result)) continue;
      const std::optional<std::string> changed_name = FindName(*name, context);
      if (read_name && changed_name && read_name != changed_name) continue;
      return Error{.sqlstate = std::string(sqlstate::kFeatureNotSupported),
                   .message = fmt::format("{} in this position is not supported in a statement "
                                          "whose set_config may change the same parameter",
                                          read.call->text),
                   .hint = "Call set_config in a statement of its own."};
    }
  }
  return {};
}

}  // namespace kintsugi::sql
