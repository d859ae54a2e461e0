#include "sql/binder/setting_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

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

Status MakeOrderError(std::string_view reader) {
  return Error{.sqlstate = std::string(sqlstate::kFeatureNotSupported),
               .message = fmt::format("{} in this position is not supported in a statement whose "
                                      "set_config may change the same parameter",
                                      reader),
               .hint = "Call set_config in a statement of its own."};
}

bool ContainsScan(const Relation& rows, const RelationPtr& scan) {
  return ContainsRelation(
      rows, [&](const Relation& node) { return &node == scan.get(); }, /*enters_steps=*/true);
}

}  // namespace

void SettingOrder::RecordScan(const RelationPtr& scan) {
  Scan& entry = scans_.emplace_back(Scan{.relation = scan});
  for (const auto& change : changes_) entry.preceding_changes.insert(change.first);
}

void SettingOrder::RecordSource(const Relation& rows, std::span<const StepCall> calls) {
  for (Scan& scan : scans_) {
    if (!ContainsScan(rows, scan.relation)) continue;
    for (const StepCall& call : calls) scan.ordered_changes.insert(call.variable);
  }
}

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
    for (Scan& scan : scans_) {
      if (node.relation == nullptr || !ContainsScan(*node.relation, scan.relation)) continue;
      for (size_t i = 0; i < calls.size(); ++i) {
        if (scan.preceding_changes.contains(calls[i].variable) == (i < call_count))
          scan.ordered_changes.insert(calls[i].variable);
      }
    }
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

void SettingOrder::RecordTarget(const Expression& value, std::span<const StepCall> calls,
                                bool has_one_row) {
  const types::Oid type = value.type.oid;
  const bool is_formatted = types::GetTypeInfo(type).category == types::Category::kArray ||
                            type == types::oid::kTimestamptz || type == types::oid::kInterval ||
                            type == types::oid::kFloat4 || type == types::oid::kFloat8;
  const bool is_computed =
      value.kind != Expression::Kind::kVariable && value.kind != Expression::Kind::kConstant;
  if (!is_computed && !is_formatted) return;
  FormatUse& use = format_uses_.emplace_back();
  use.max_change_count = has_one_row && !ContainsSubquery(value) ? 1 : 0;
  for (const StepCall& call : calls) {
    if (changes_.contains(call.variable)) use.call_results.push_back(call.variable);
  }
}

Status SettingOrder::CheckFormatUses(StatementContext& context) const {
  const auto may_change_format = [&](VariableId result) {
    const std::string name = FindName(*changes_.at(result), context).value_or("timezone");
    return name == "timezone" || name == "intervalstyle" || name == "extra_float_digits";
  };
  for (const FormatUse& use : format_uses_) {
    if (std::cmp_greater(std::ranges::count_if(use.call_results, may_change_format),
                         use.max_change_count)) {
      return MakeOrderError("an expression that may depend on TimeZone or an output format");
    }
  }
  return {};
}

Status SettingOrder::Check(StatementContext& context) const {
  if (changes_.empty()) return {};
  RETURN_IF_ERROR(CheckFormatUses(context));
  for (const Scan& scan : scans_) {
    for (const auto& change : changes_) {
      if (!scan.ordered_changes.contains(change.first)) return MakeOrderError("pg_settings");
    }
  }
  RETURN_IF_ERROR(CheckListSize(reads_.size(), "calls of current_setting beside set_config"));
  for (const Read& read : reads_) {
    const ExpressionList& arguments = read.call->arguments;
    const std::optional<std::string> read_name =
        arguments.empty() ? "role" : FindName(*arguments[0], context);
    for (const auto& [result, name] : changes_) {
      if (read.ordered_changes.contains(result)) continue;
      const std::optional<std::string> changed_name = FindName(*name, context);
      if (read_name && changed_name && read_name != changed_name) continue;
      return MakeOrderError(read.call->text);
    }
  }
  return {};
}

}  // namespace kintsugi::sql
