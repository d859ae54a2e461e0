// A column of a domain has the base type, and a hidden check for each of the domain's constraints.

#include "sql/ddl/edits.h"
#include "sql/ddl/syntax_visitor.h"
#include "sql/ddl/user_types.h"
#include "sql/stored_names.h"

namespace kintsugi::sql::ddl {
namespace {

// The table over which the domain's own expressions are compiled.
catalog::Table MakeValueTable(const catalog::UserType& type) {
  catalog::Table table;
  *table.add_columns() = type.domain().value();
  return table;
}

Status SetDomainDefault(Editor& editor, catalog::UserType* type, const pg_query::Node& expression) {
  catalog::Column* value = type->mutable_domain()->mutable_value();
  RETURN_IF_ERROR(SetDefault(editor, MakeValueTable(*type), value, expression));
  return value->sequence_id() == 0 ? Status()
                                   : MakeUnsupportedError("nextval as the default of a domain");
}

bool HasCheck(const catalog::UserType& type, const std::string& name) {
  return std::ranges::count(type.domain().checks(), name, &catalog::Constraint::name) != 0;
}

Status AddDomainCheck(Editor& editor, catalog::UserType* type,
                      const pg_query::Constraint& definition) {
  if (definition.contype() != pg_query::CONSTR_CHECK) {
    return MakeError(sqlstate::kSyntaxError,
                     "a domain can have only NOT NULL and CHECK constraints");
  }
  if (definition.skip_validation())
    return MakeUnsupportedError("NOT VALID for a constraint of a domain");
  catalog::Constraint check;
  check.set_name(definition.conname());
  for (int number = 0;
       definition.conname().empty() && (number == 0 || HasCheck(*type, check.name())); ++number) {
    check.set_name(
        MakeObjectName(type->name(), "", number == 0 ? "check" : fmt::format("check{}", number)));
  }
  if (HasCheck(*type, check.name())) {
    return MakeError(sqlstate::kDuplicateObject,
                     "constraint \"{}\" for domain \"{}\" already exists", check.name(),
                     type->name());
  }
  ASSIGN_OR_RETURN(*check.mutable_check(),
                   editor.CompileExpression(definition.raw_expr(), MakeValueTable(*type),
                                            TableExpressionKind::kCheck));
  for (const StoredName& name : ListStoredNames(check.check().source())) {
    if (ResolveTypeOid(editor.data(), name.GetType()).domain == types::oid::kInvalid) continue;
    return MakeUnsupportedError("a cast to a domain in a constraint of a domain");
  }
  check.set_id(editor.AllocateId());
  editor.RequireExecution(check.check().function_ids());
  auto& checks = *type->mutable_domain()->mutable_checks();
  checks.Add(std::move(check));
  std::sort(checks.pointer_begin(), checks.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  return {};
}

// The text of each check by its name, which is empty for NOT NULL.
std::map<std::string, std::string> ListRules(const catalog::Domain& domain) {
  std::map<std::string, std::string> rules;
  if (domain.value().is_not_null()) rules[""] = "value IS NOT NULL";
  for (const catalog::Constraint& check : domain.checks())
    rules[check.name()] = check.check().source();
  return rules;
}

Status ApplyDomainRules(Editor& editor, const catalog::UserType& type, catalog::Table* table,
                        const catalog::Column& column) {
  std::map<std::string, std::string> missing_rules = ListRules(type.domain());
  const auto is_rule = [&](const catalog::Constraint& check) {
    return check.has_domain_rule() && check.column_ids(0) == column.id();
  };
  RemoveIf(table->mutable_constraints(), [&](const catalog::Constraint& check) {
    return is_rule(check) && missing_rules.erase(check.domain_rule().check_name()) == 0;
  });
  for (const auto& [name, source] : missing_rules) {
    ASSIGN_OR_RETURN(const auto parsed, ParseExpression(source));
    pg_query::Node tree = *parsed;
    VisitSyntax<pg_query::ColumnRef>(&tree, [&](pg_query::ColumnRef& reference) {
      reference.mutable_fields(0)->mutable_string()->set_sval(column.name());
    });
    catalog::Constraint& check = *table->add_constraints();
    ASSIGN_OR_RETURN(*check.mutable_check(),
                     editor.CompileExpression(tree, *table, TableExpressionKind::kCheck));
    check.set_id(editor.AllocateId());
    // No statement can name it, since it is longer than any identifier.
    check.set_name(fmt::format("{:064} {}", column.id(), name));
    check.add_column_ids(column.id());
    check.mutable_domain_rule()->set_check_name(name);
    editor.SetCheckContext(check);
    editor.RequireExecution(check.check().function_ids());
  }
  for (catalog::Constraint& check : *table->mutable_constraints()) {
    if (is_rule(check)) check.mutable_domain_rule()->set_domain_name(type.name());
  }
  return {};
}

// Makes the commit check the rows of each column whose rule `name` is not valid, as after lost
// metadata. `name` is empty for NOT NULL.
void ValidateDomainRule(Editor& editor, const catalog::UserType& type, const std::string& name) {
  const auto needs_validation = [&](const catalog::Table& table, const catalog::Constraint& check) {
    return check.is_not_valid() && check.has_domain_rule() &&
           check.domain_rule().check_name() == name &&
           catalog::FindColumn(table, check.column_ids(0))->domain_id() == type.id();
  };
  const auto has_such_check = [&](const catalog::Table& table) {
    return std::ranges::any_of(table.constraints(),
                               [&](const auto& check) { return needs_validation(table, check); });
  };
  for (catalog::Table* table : editor.data().tables.EditIf(has_such_check)) {
    for (catalog::Constraint& check : *table->mutable_constraints()) {
      if (!needs_validation(*table, check)) continue;
      check.set_is_not_valid(false);
      editor.SetCheckContext(check);
      editor.RequireExecution(check.check().function_ids());
    }
  }
}

}  // namespace

Status ApplyDomain(Editor& editor, catalog::Table* table, catalog::Column* column) {
  const catalog::UserType* found = editor.data().types.Find(column->domain_id());
  const catalog::UserType& type = found != nullptr ? *found : catalog::UserType::default_instance();
  RETURN_IF_ERROR(ApplyDomainRules(editor, type, table, *column));
  if (column->has_domain_default()) column->clear_default_value();
  const catalog::Column& value = type.domain().value();
  column->set_has_domain_default(value.has_default_value() && !column->has_default_value() &&
                                 !column->has_generation());
  if (!column->has_domain_default()) return {};
  ASSIGN_OR_RETURN(const auto tree, ParseExpression(value.default_value().source()));
  return SetDefault(editor, *table, column, *tree);
}

bool HasDomainRules(Editor& editor, const catalog::Column& column) {
  const catalog::UserType* type = editor.data().types.Find(column.domain_id());
  return type != nullptr && !ListRules(type->domain()).empty();
}

Status CreateDomain(Editor& editor, const pg_query::CreateDomainStmt& statement) {
  ASSIGN_OR_RETURN(const types::Type base_type, editor.ResolveType(statement.type_name()));
  if (base_type.domain != types::oid::kInvalid)
    return MakeUnsupportedError("a domain over a domain");
  if (!CheckColumnType("", base_type).ok()) {
    return MakeError(sqlstate::kDatatypeMismatch, "\"{}\" is not a valid base type for a domain",
                     types::FormatType(base_type));
  }
  RETURN_IF_ERROR(CheckCollation(statement.coll_clause().collname()));
  ASSIGN_OR_RETURN(catalog::UserType * type, AddType(editor, statement.domainname()));
  catalog::Column& value = *type->mutable_domain()->mutable_value();
  value.set_id(1);
  value.set_name("value");
  SetColumnType(editor, base_type, &value);
  value.clear_enum_labels();
  std::set<pg_query::ConstrType> kinds;
  for (const pg_query::Node& node : statement.constraints()) {
    const pg_query::ConstrType kind = node.constraint().contype();
    const bool is_repeated = !kinds.insert(kind).second;
    if (kind == pg_query::CONSTR_DEFAULT) {
      if (is_repeated) return MakeError(sqlstate::kSyntaxError, "multiple default expressions");
      RETURN_IF_ERROR(SetDomainDefault(editor, type, node.constraint().raw_expr()));
    } else if (kind != pg_query::CONSTR_NULL && kind != pg_query::CONSTR_NOTNULL) {
      RETURN_IF_ERROR(AddDomainCheck(editor, type, node.constraint()));
    }
  }
  value.set_is_not_null(kinds.contains(pg_query::CONSTR_NOTNULL));
  if (!value.is_not_null() || !kinds.contains(pg_query::CONSTR_NULL)) return {};
  return MakeError(sqlstate::kSyntaxError, "conflicting NULL/NOT NULL constraints");
}

Status AlterDomain(Editor& editor, const pg_query::AlterDomainStmt& statement) {
  ASSIGN_OR_RETURN(catalog::UserType * type,
                   ResolveOwnedType(editor, statement.type_name(), pg_query::OBJECT_DOMAIN));
  catalog::Domain& domain = *type->mutable_domain();
  const char action = statement.subtype()[0];
  if (action == 'T') {  // SET or DROP DEFAULT.
    domain.mutable_value()->clear_default_value();
    if (statement.has_def()) RETURN_IF_ERROR(SetDomainDefault(editor, type, statement.def()));
  } else if (action == 'O' || action == 'N') {  // SET or DROP NOT NULL.
    domain.mutable_value()->set_is_not_null(action == 'O');
    if (action == 'O') ValidateDomainRule(editor, *type, "");
  } else if (action == 'C') {  // ADD CONSTRAINT.
    RETURN_IF_ERROR(AddDomainCheck(editor, type, statement.def().constraint()));
  } else if (!HasCheck(*type, statement.name())) {
    return editor.SkipIfMissing(
        MakeError(sqlstate::kUndefinedObject, "constraint \"{}\" of domain \"{}\" does not exist",
                  statement.name(), type->name()),
        statement.missing_ok());
  } else if (action == 'X') {  // DROP CONSTRAINT.
    RemoveIf(domain.mutable_checks(),
             [&](const auto& check) { return check.name() == statement.name(); });
  } else {  // VALIDATE CONSTRAINT.
    ValidateDomainRule(editor, *type, statement.name());
  }
  return PropagateType(editor, *type);
}

}  // namespace kintsugi::sql::ddl
