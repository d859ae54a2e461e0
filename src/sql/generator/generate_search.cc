// Narrows a scan with an inverted index. The filter still tests each row that the search finds.

#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/generator/sql_generator.h"
#include "sql/inverted_indexes.h"
#include "sql/tree/table_layout.h"
#include "types/hash.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

const ExpressionPtr& SkipIdentityCasts(const ExpressionPtr& value) {
  if (value->kind != Kind::kCast || value->type.typmod >= 0) return value;
  const types::Oid source = value->arguments[0]->type.oid;
  const std::optional<types::Cast> cast = types::FindCast(source, value->type.oid);
  const bool is_identity = cast && cast->is_identity &&
                           types::GetCollation(source) == types::GetCollation(value->type.oid);
  return is_identity ? SkipIdentityCasts(value->arguments[0]) : value;
}

// The operator that has the same result for swapped operands, or "".
std::string_view Commute(std::string_view symbol) {
  if (symbol == "<@") return "@>";
  return symbol == "=" || symbol == "&&" || symbol == "@@" ? symbol : "";
}

// Whether `value` could be part of `definition`, an expression of the table `scan`.
bool MayBePartOf(const Expression& value, const Relation& scan,
                 const catalog::Expression& definition) {
  VariableSet columns;
  for (const catalog::ColumnId id : definition.column_ids())
    columns.insert(scan.variables[GetColumnIndex(*scan.table, id)]);
  const VariableSet variables = GetFreeVariables(value);
  return !variables.empty() && Includes(columns, variables) &&
         !ContainsNode(value, [](const Expression& node) {
           return node.kind == Kind::kParameter || node.kind == Kind::kHostCall ||
                  node.kind > Kind::kCoalesce;
         });
}

}  // namespace

std::string SqlGenerator::RenderAsIndexDefinition(const ExpressionPtr& expression) {
  std::map<VariableId, std::string> names;
  for (const VariableId id : GetFreeVariables(*expression))
    names[id] = catalog::GetPhysicalColumnName(context_->GetVariable(id).column_id);
  SqlGenerator generator(context_, nullptr);
  generator.is_index_definition_ = generator.inlines_literals_ = true;
  const Result<std::string> sql = generator.GenerateExpression(expression, names);
  return sql.ok() ? *sql : "";
}

bool SqlGenerator::ImpliesPredicate(const Relation& filter, const catalog::Expression& predicate) {
  ExpressionList parts;
  for (const ExpressionPtr& condition : filter.conditions) {
    if (!MayBePartOf(*condition, *filter.children[0], predicate)) continue;
    if (RenderAsIndexDefinition(condition) == predicate.sql()) return true;
    parts.push_back(condition);
  }
  return parts.size() > 1 && RenderAsIndexDefinition(MakeAnd(parts)) == predicate.sql();
}

std::string SqlGenerator::RenderTokenQuery(const Relation& filter, const catalog::Index& index) {
  const Relation& scan = *filter.children[0];
  const auto is_key = [&](const ExpressionPtr& value, const catalog::IndexKey& key) {
    const ExpressionPtr& bare = SkipIdentityCasts(value);
    if (key.column_id() != 0)
      return bare->kind == Kind::kVariable &&
             bare->id == scan.variables[GetColumnIndex(*scan.table, key.column_id())];
    return MayBePartOf(*value, scan, key.expression()) &&
           RenderAsIndexDefinition(value) == key.expression().sql() &&
           types::AreHashCompatible(value->type.oid, key.expression().type_oid());
  };
  std::vector<std::tuple<types::TokenKey, std::string_view, ExpressionPtr>> terms;
  bool is_useful = false;
  for (const ExpressionPtr& condition : filter.conditions) {
    if (condition->kind != Kind::kCall || condition->arguments.size() != 2) continue;
    const bool is_swapped = GetFreeVariables(*condition->arguments[0]).empty();
    const ExpressionPtr& value = condition->arguments[is_swapped ? 1 : 0];
    const ExpressionPtr& operand = condition->arguments[is_swapped ? 0 : 1];
    if (!GetFreeVariables(*operand).empty() || ContainsSubquery(*operand) || IsVolatile(*operand))
      continue;
    const std::string_view name = condition->call.function->name;
    const std::string_view symbol = is_swapped ? Commute(name) : name;
    for (int i = 0; i < index.keys_size(); ++i) {
      const std::optional<types::TokenKey> key = FindTokenKey(*scan.table, index, i);
      if (!key || !key->SupportsOperator(symbol, operand->type.oid) ||
          !is_key(value, index.keys(i)))
        continue;
      terms.emplace_back(*key, symbol, operand);
      // An equality is cheaper through a B-tree, and a key such as a tenant is rarely selective.
      is_useful |= symbol != "=" || (index.keys_size() == 1 && !IsSearchable(filter, value));
    }
  }
  if (!is_useful || (index.has_predicate() && !ImpliesPredicate(filter, index.predicate())))
    return "";
  constexpr size_t kMaxTermCount = 16;
  std::vector<std::string> queries;
  for (const auto& [key, symbol, operand] : terms) {
    if (queries.size() < kMaxTermCount) queries.push_back(key.RenderQuery(symbol, Render(operand)));
  }
  return fmt::format("{}", fmt::join(queries, " || "));
}

void SqlGenerator::JoinSearchResults(const Relation& filter, Block* block) {
  const Relation& scan = *filter.children[0];
  if (block->scan != &scan || scan.table->kind() == catalog::TABLE_REFERENCE ||
      IsCorrelated(filter) || IsUniqueLookup(filter, fixed_variables_))
    return;
  for (const catalog::Index& index : scan.table->indexes()) {
    const std::string query = index.is_inverted() ? RenderTokenQuery(filter, index) : "";
    if (query.empty()) continue;
    const std::vector<std::string> names = ListRowKeyNames(*scan.table);
    const std::string table_alias = block->from.substr(block->from.rfind(' ') + 1);
    const std::string alias = fmt::format("r{}", ++name_count_);
    std::vector<std::string> columns;
    for (const std::string& name : names) {
      columns.push_back(fmt::format("c{}", columns.size() + 1));
      block->conditions.push_back(
          fmt::format("({}.{} = {}.{})", table_alias, name, alias, columns.back()));
    }
    // The OFFSET makes the search run once, wherever the join places it.
    block->from += fmt::format(
        ", (SELECT {} FROM kintsugi_search('{}', 'SELECT {} FROM {}', {}) LIMIT -1 OFFSET 0) AS {}",
        fmt::join(columns, ", "), catalog::GetPhysicalIndexName(index.id()), fmt::join(names, ", "),
        catalog::GetPhysicalTableName(scan.table->id()), query, alias);
    ++block->table_count;
    block->scan = nullptr;
    return;
  }
}

}  // namespace kintsugi::sql
