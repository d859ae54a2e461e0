#include "catalog/functions.h"
#include "sql/binder/binder.h"
#include "sql/lexer.h"
#include "sql/stored_names.h"

namespace kintsugi::sql {
namespace {

// A weak name, such as a cast's type, yields to a name from further inside the expression.
struct ColumnName {
  std::string text = "?column?";
  bool is_strong = false;
};

std::string_view GetValueFunctionName(pg_query::SQLValueFunctionOp operation) {
  switch (operation) {
    case pg_query::SVFOP_CURRENT_DATE:
      return "current_date";
    case pg_query::SVFOP_CURRENT_TIME:
    case pg_query::SVFOP_CURRENT_TIME_N:
      return "current_time";
    case pg_query::SVFOP_CURRENT_TIMESTAMP:
    case pg_query::SVFOP_CURRENT_TIMESTAMP_N:
      return "current_timestamp";
    case pg_query::SVFOP_LOCALTIME:
    case pg_query::SVFOP_LOCALTIME_N:
      return "localtime";
    case pg_query::SVFOP_LOCALTIMESTAMP:
    case pg_query::SVFOP_LOCALTIMESTAMP_N:
      return "localtimestamp";
    case pg_query::SVFOP_CURRENT_ROLE:
      return "current_role";
    case pg_query::SVFOP_CURRENT_USER:
      return "current_user";
    case pg_query::SVFOP_USER:
      return "user";
    case pg_query::SVFOP_SESSION_USER:
      return "session_user";
    case pg_query::SVFOP_CURRENT_CATALOG:
      return "current_catalog";
    default:
      return "current_schema";
  }
}

ColumnName MakeStrongName(std::string_view text) { return {std::string(text), true}; }

ColumnName GetLastName(const NodeList& nodes) {
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    if (node->has_string()) return MakeStrongName(node->string().sval());
  }
  return {};
}

ColumnName GetSubqueryName(const pg_query::SubLink& node, const SubqueryNames& subquery_names) {
  if (node.sub_link_type() == pg_query::EXISTS_SUBLINK) return MakeStrongName("exists");
  if (node.sub_link_type() == pg_query::ARRAY_SUBLINK) return MakeStrongName("array");
  const auto entry = subquery_names.find(&node);
  return entry == subquery_names.end() ? ColumnName() : MakeStrongName(entry->second);
}

ColumnName FindColumnName(const pg_query::Node& node, const SubqueryNames& subquery_names,
                          const catalog::NameResolver& names) {
  switch (node.node_case()) {
    case pg_query::Node::kColumnRef:
      return GetLastName(node.column_ref().fields());
    case pg_query::Node::kAIndirection: {
      const ColumnName field = GetLastName(node.a_indirection().indirection());
      return field.is_strong ? field
                             : FindColumnName(node.a_indirection().arg(), subquery_names, names);
    }
    case pg_query::Node::kFuncCall: {
      const ColumnName name = GetLastName(node.func_call().funcname());
      const StoredName stored = ParseStoredName(name.text);
      if (const auto* function =
              catalog::FindFunction(names.definitions().header, stored.GetFunctionId()))
        return MakeStrongName(function->name());
      return stored.kind == StoredName::Kind::kMember
                 ? MakeStrongName(stored.argument.substr(stored.argument.find('.') + 1))
                 : name;
    }
    case pg_query::Node::kAExpr:
      return node.a_expr().kind() == pg_query::AEXPR_NULLIF ? MakeStrongName("nullif")
                                                            : ColumnName();
    case pg_query::Node::kTypeCast: {
      const ColumnName inner = FindColumnName(node.type_cast().arg(), subquery_names, names);
      if (inner.is_strong) return inner;
      const ColumnName name = {GetLastName(node.type_cast().type_name().names()).text};
      const StoredName stored = ParseStoredName(name.text);
      if (stored.kind == StoredName::Kind::kEnumKey) return inner;
      if (stored.kind != StoredName::Kind::kType) return name;
      return {ReadTokens(types::FormatType(stored.GetType())).back().GetIdentifier()};
    }
    case pg_query::Node::kCollateClause:
      return FindColumnName(node.collate_clause().arg(), subquery_names, names);
    case pg_query::Node::kSubLink:
      return GetSubqueryName(node.sub_link(), subquery_names);
    case pg_query::Node::kCaseExpr: {
      const ColumnName inner = FindColumnName(node.case_expr().defresult(), subquery_names, names);
      return inner.is_strong ? inner : ColumnName{"case"};
    }
    case pg_query::Node::kAArrayExpr:
      return MakeStrongName("array");
    case pg_query::Node::kGroupingFunc:
      return MakeStrongName("grouping");
    case pg_query::Node::kCoalesceExpr:
      return MakeStrongName("coalesce");
    case pg_query::Node::kMinMaxExpr:
      return MakeStrongName(node.min_max_expr().op() == pg_query::IS_LEAST ? "least" : "greatest");
    case pg_query::Node::kSqlvalueFunction:
      return MakeStrongName(GetValueFunctionName(node.sqlvalue_function().op()));
    default:
      return {};
  }
}

}  // namespace

std::string GetResultColumnName(const pg_query::Node& node, const SubqueryNames& subquery_names,
                                const catalog::NameResolver& names) {
  return FindColumnName(node, subquery_names, names).text;
}

}  // namespace kintsugi::sql
