#include "sql/former_rules.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/ddl/editor.h"
#include "sql/index_zones.h"
#include "sql/tree/relation.h"

namespace kintsugi::sql {
namespace {

// Whether the expression may use zone rules, character classes, a JSON path or an inexact numeric
// function. The text of any other one may differ between versions, but not its meaning.
bool MayDependOnRules(const catalog::Expression& expression) {
  const std::string source = absl::AsciiStrToLower(expression.source());
  constexpr std::string_view kMarkers[] = {
      "zone", "~",    "similar",       "regexp_",   "substring",    "initcap",
      "#",    "[",    "_extract_path", "jsonb_set", "jsonb_insert", "^",
      "pow",  "exp(", "ln(",           "log(",      "log10("};
  return std::ranges::any_of(
      kMarkers, [&](std::string_view marker) { return source.find(marker) != std::string::npos; });
}

bool HasFormerRules(const catalog::Index& index) {
  return index.predicate().has_former_rules() ||
         std::ranges::any_of(index.keys(), [](const catalog::IndexKey& key) {
           return key.expression().has_former_rules();
         });
}

Status RefuseFormerTriggers(catalog::Table table) {
  if (!AdoptCurrentRules(&table)) return {};
  return MakeError(sqlstate::kSerializationFailure,
                   "the constraints of table \"{}\" are being upgraded", table.name());
}

}  // namespace

std::optional<catalog::Expression> RecompileIfStale(const catalog::Table& table,
                                                    const catalog::Expression& expression,
                                                    TableExpressionKind kind,
                                                    const catalog::NameResolver& names) {
  const bool may_depend_on_rules = MayDependOnRules(expression);
  if (expression.column_ids().empty() ||
      (!may_depend_on_rules && kind == TableExpressionKind::kCheck)) {
    return std::nullopt;
  }
  const auto tree = ParseExpression(expression.source());
  if (!tree.ok()) return std::nullopt;
  TableExpressionOptions options = MakeTableExpressionOptions(table, kind, names);
  // A new index may not depend on the machine.
  if (!may_depend_on_rules && CompileCatalogExpression(**tree, options).ok()) return std::nullopt;
  options.is_stored = true;
  Result<catalog::Expression> compiled = CompileCatalogExpression(**tree, options);
  if (!compiled.ok() || (compiled->sql() == expression.sql() && !expression.has_former_rules()))
    return std::nullopt;
  return std::move(*compiled);
}

bool AdoptCurrentRules(catalog::Table* table) {
  bool has_changed = false;
  for (catalog::Constraint& constraint : *table->mutable_constraints()) {
    const auto current = RecompileIfStale(*table, constraint.check(), TableExpressionKind::kCheck);
    if (!current.has_value()) continue;
    // The former `sql` shows that the existing rows still need a validation.
    constraint.mutable_check()->set_trigger_sql(current->trigger_sql());
    has_changed = true;
  }
  return MarkStaleUniqueIndexes(table) || has_changed;
}

bool MarkStaleUniqueIndexes(catalog::Table* table, const catalog::NameResolver& names) {
  bool has_changed = false;
  const auto mark_if_stale = [&](catalog::Expression* expression, TableExpressionKind kind) {
    if (!MayDependOnRules(*expression) || !RecompileIfStale(*table, *expression, kind, names))
      return;
    expression->set_has_former_rules(true);
    has_changed = true;
  };
  for (catalog::Index& index : *table->mutable_indexes()) {
    if (!index.is_unique()) continue;
    if (index.has_predicate())
      mark_if_stale(index.mutable_predicate(), TableExpressionKind::kIndexPredicate);
    for (catalog::IndexKey& key : *index.mutable_keys()) {
      if (key.has_expression())
        mark_if_stale(key.mutable_expression(), TableExpressionKind::kIndexExpression);
    }
  }
  return has_changed;
}

Status RefuseFormerRules(const Relation& write, bool has_former_triggers) {
  if (has_former_triggers && write.write->command != Command::kDelete) {
    RETURN_IF_ERROR(RefuseFormerTriggers(*write.table));
    for (const catalog::Table* table : write.write->cascade_targets) {
      RETURN_IF_ERROR(RefuseFormerTriggers(*table));
    }
  }
  for (const catalog::TableIndex entry : ListExtendedUniqueIndexes(write)) {
    if (!HasFormerRules(*entry.index)) continue;
    return Error{
        .sqlstate = std::string(sqlstate::kObjectNotInPrerequisiteState),
        .message = fmt::format(
            "unique index \"{}\" was built with former rules of a time zone or a function",
            entry.index->name()),
        .hint =
            "Retry when the primary coordinator has rebuilt it. That needs the deletion of any "
            "duplicates that its log names."};
  }
  return {};
}

}  // namespace kintsugi::sql
