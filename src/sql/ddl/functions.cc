#include "catalog/functions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/ddl/routines.h"
#include "sql/function_result.h"
#include "sql/plpgsql/program_parser.h"
#include "types/io.h"

namespace kintsugi::sql::ddl {
namespace {

using catalog::Function;
using catalog::FunctionParameter;
namespace oid = types::oid;

constexpr int kMaxParameterCount = 100;

Status MakeDefinitionError(std::string_view message) {
  return MakeError(sqlstate::kInvalidFunctionDefinition, "{}", message);
}

Result<types::Oid> ResolveValueType(Editor& editor, const pg_query::TypeName& name) {
  pg_query::TypeName scalar_name = name;
  scalar_name.clear_setof();
  if (name.pct_type()) {
    std::vector<std::string> parts = GetNames(name.names());
    const std::string column_name = parts.back();
    parts.pop_back();
    ASSIGN_OR_RETURN(const QualifiedName table_name, GetQualifiedName(parts));
    ASSIGN_OR_RETURN(catalog::Table * table, editor.ResolveTable(table_name));
    ASSIGN_OR_RETURN(const catalog::Column* column, ResolveColumn(table, column_name));
    if (column->domain_id() != 0)
      return MakeUnsupportedError("a domain in the signature of a function");
    return column->type_oid();
  }
  ASSIGN_OR_RETURN(const types::Type type, editor.ResolveType(scalar_name));
  if (type.domain != oid::kInvalid)
    return MakeUnsupportedError("a domain in the signature of a function");
  if (types::GetTypeInfo(type.oid).category != types::Category::kPseudo &&
      type.oid != oid::kUnknown) {
    return type.oid;
  }
  return MakeUnsupportedError("a function with the type " + types::FormatType(type));
}

Status AddParameter(Editor& editor, const pg_query::FunctionParameter& node, Function* function) {
  if (node.mode() == pg_query::FUNC_PARAM_VARIADIC) return MakeUnsupportedError("VARIADIC");
  FunctionParameter parameter;
  parameter.set_name(node.name());
  parameter.set_is_table_column(node.mode() == pg_query::FUNC_PARAM_TABLE);
  parameter.set_is_input(node.mode() != pg_query::FUNC_PARAM_OUT && !parameter.is_table_column());
  parameter.set_is_output(!parameter.is_input() || node.mode() == pg_query::FUNC_PARAM_INOUT);
  ASSIGN_OR_RETURN(const types::Oid type, ResolveValueType(editor, node.arg_type()));
  parameter.set_type_oid(type);
  if (node.has_defexpr()) {
    if (!parameter.is_input()) {
      return MakeDefinitionError("only input parameters can have default values");
    }
    auto options = editor.MakeExpressionOptions({}, TableExpressionKind::kDefault);
    options.target = {.name = node.name(), .type = type};
    ASSIGN_OR_RETURN(const TableExpression value, CompileTableExpression(node.defexpr(), options));
    if (value.sequence_name) return MakeUnsupportedError("nextval as a parameter's default");
    parameter.set_default_source(value.text);
  }
  for (const FunctionParameter& other : function->parameters()) {
    const bool are_inputs = other.is_input() && parameter.is_input();
    if (are_inputs && !other.default_source().empty() && !node.has_defexpr()) {
      return MakeDefinitionError(
          "input parameters after one with a default value must also have defaults");
    }
    if (!node.name().empty() && other.name() == node.name() &&
        (are_inputs || (other.is_output() && parameter.is_output()) || !function->is_sql())) {
      return MakeDefinitionError(
          fmt::format("parameter name \"{}\" used more than once", node.name()));
    }
  }
  *function->add_parameters() = std::move(parameter);
  return {};
}

Status SetResultType(Editor& editor, const pg_query::CreateFunctionStmt& statement,
                     Function* function) {
  types::Oid implied_type = oid::kInvalid;
  for (const FunctionParameter& parameter : function->parameters()) {
    if (!parameter.is_output()) continue;
    implied_type = implied_type == oid::kInvalid ? parameter.type_oid() : oid::kRecord;
  }
  types::Oid type = implied_type;
  if (statement.has_return_type()) {
    const pg_query::TypeName& node = statement.return_type();
    function->set_returns_set(node.setof());
    const Result<QualifiedName> name = GetQualifiedName(GetNames(node.names()));
    const std::string bare_name = name.ok() && node.array_bounds().empty() ? name->name : "";
    const Result<types::Oid> value_type = ResolveValueType(editor, node);
    if (bare_name == "trigger") {
      type = catalog::kTriggerTypeOid;
    } else if (bare_name == "void") {
      type = oid::kVoid;
    } else if (bare_name == "record") {
      if (implied_type == oid::kInvalid)
        return MakeUnsupportedError("record without OUT parameters");
      type = oid::kRecord;
    } else if (const catalog::Table* table = value_type.ok() || bare_name.empty()
                                                 ? nullptr
                                                 : editor.FindRelation(*name).table_or_view()) {
      type = oid::kRecord;
      function->set_result_table_id(table->id());
    } else {
      ASSIGN_OR_RETURN(type, value_type);
    }
  }
  if (type == oid::kInvalid) return MakeDefinitionError("function result type must be specified");
  if (implied_type != oid::kInvalid && (type != implied_type || function->result_table_id() != 0)) {
    return MakeDefinitionError("function result type must match the OUT parameters");
  }
  if (type == catalog::kTriggerTypeOid &&
      (function->is_sql() || function->returns_set() || !function->parameters().empty())) {
    return MakeDefinitionError("a trigger function is in PL/pgSQL, and has no declared arguments");
  }
  function->set_result_type_oid(type);
  return {};
}

// The session has replaced the arguments of a SET by one String node.
void ApplySetting(const pg_query::VariableSetStmt& statement, Function* function) {
  RemoveIf(function->mutable_settings(), [&](const catalog::FunctionSetting& setting) {
    return statement.kind() == pg_query::VAR_RESET_ALL || setting.name() == statement.name();
  });
  if (statement.args().empty()) return;
  catalog::FunctionSetting& setting = *function->add_settings();
  setting.set_name(statement.name());
  setting.set_value(statement.args(0).string().sval());
}

Status ApplyOptions(Editor& editor, const NodeList& options, Function* function) {
  std::set<std::string> names;
  for (const pg_query::Node& node : options) {
    const std::string& name = node.def_elem().defname();
    const pg_query::Node& value = node.def_elem().arg();
    const std::string word = absl::AsciiStrToLower(value.string().sval());
    if (!names.insert(name).second && name != "set") {
      return MakeError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
    if (name == "as" && value.list().items_size() == 1) {
      function->set_body(value.list().items(0).string().sval());
    } else if (name == "language") {
      if (word != "sql" && word != "plpgsql") return MakeUnsupportedError("the language " + word);
      function->set_is_sql(word == "sql");
    } else if (name == "volatility") {
      function->set_volatility(word == "immutable" ? catalog::VOLATILITY_IMMUTABLE
                               : word == "stable"  ? catalog::VOLATILITY_STABLE
                                                   : catalog::VOLATILITY_VOLATILE);
    } else if (name == "strict") {
      function->set_is_strict(value.boolean().boolval());
    } else if (name == "security") {
      function->set_is_security_definer(value.boolean().boolval());
    } else if (name == "set") {
      ApplySetting(value.variable_set_stmt(), function);
    } else if (name == "leakproof" && (editor.IsSuperuser() || !value.boolean().boolval())) {
      function->set_is_leakproof(value.boolean().boolval());
    } else if (name == "parallel" && (word == "safe" || word == "restricted" || word == "unsafe")) {
      function->set_parallel_mode(word == "unsafe" ? "" : word);
    } else if (name == "cost" || name == "rows") {
      *(name == "cost" ? function->mutable_cost() : function->mutable_row_estimate()) =
          value.has_float_() ? value.float_().fval() : std::to_string(value.integer().ival());
    } else {
      return MakeUnsupportedError("this use of the function option " + absl::AsciiStrToUpper(name));
    }
  }
  return {};
}

Function* FindOverload(Editor& editor, const Function& function) {
  for (Function& other : *editor.data().header.mutable_functions()) {
    if (other.name() == function.name() && other.schema_id() == function.schema_id() &&
        catalog::ListInputTypes(other) == catalog::ListInputTypes(function)) {
      return &other;
    }
  }
  return nullptr;
}

Status MakeDuplicateError(const Function& function) {
  return MakeError(sqlstate::kDuplicateFunction,
                   "function \"{}\" already exists with same argument types", function.name());
}

Status CheckOwnership(Editor& editor, const Function& function) {
  if (catalog::HasPrivilegesOfRole(editor.data().header, editor.context().role_id,
                                   function.access().owner_role_id())) {
    return {};
  }
  return MakeError(sqlstate::kInsufficientPrivilege, "must be owner of function {}",
                   function.name());
}

// Existing callers must remain valid.
Status CheckReplacement(const Function& old_function, const Function& new_function) {
  const auto describe_result = [](const Function& function) {
    std::vector<std::pair<std::string, uint32_t>> parts = {{"", function.result_type_oid()},
                                                           {"", function.result_table_id()},
                                                           {"", function.returns_set()}};
    for (const FunctionParameter& parameter : function.parameters()) {
      if (!parameter.is_output() || function.result_type_oid() != oid::kRecord) continue;
      parts.emplace_back(parameter.name(), parameter.type_oid());
    }
    return parts;
  };
  if (describe_result(old_function) != describe_result(new_function)) {
    return MakeDefinitionError("cannot change return type of existing function");
  }
  auto input = new_function.parameters().begin();
  for (const FunctionParameter& parameter : old_function.parameters()) {
    if (!parameter.is_input()) continue;
    while (!input->is_input()) ++input;
    if (!parameter.name().empty() && parameter.name() != input->name()) {
      return MakeDefinitionError(
          fmt::format("cannot change name of input parameter \"{}\"", parameter.name()));
    }
    if (!parameter.default_source().empty() && input->default_source().empty()) {
      return MakeDefinitionError("cannot remove parameter defaults from existing function");
    }
    ++input;
  }
  return {};
}

// Shards have copies of the bodies that constraints, indexes and generated columns use.
Status CheckInlinedCopies(Editor& editor, const Function& old_function, const Function& function) {
  if (function.body() == old_function.body() && function.is_sql() == old_function.is_sql() &&
      function.is_strict() == old_function.is_strict() &&
      function.volatility() == old_function.volatility() && !function.is_security_definer() &&
      function.settings().empty())
    return {};
  bool is_inlined = false;
  const auto check = [&](const catalog::Expression& expression) {
    is_inlined |= Contains(expression.function_ids(), old_function.id());
  };
  for (const catalog::Table& table : editor.data().tables) {
    for (const catalog::Column& column : table.columns()) check(column.generation());
    for (const catalog::Constraint& constraint : table.constraints()) check(constraint.check());
    for (const catalog::Index& index : table.indexes()) {
      check(index.predicate());
      for (const catalog::IndexKey& key : index.keys()) check(key.expression());
    }
  }
  for (const catalog::UserType& type : editor.data().types) {
    for (const catalog::Constraint& constraint : type.domain().checks()) check(constraint.check());
  }
  return is_inlined ? MakeUnsupportedError(
                          "changing a function that a check, an index or a generated column calls")
                    : Status();
}

std::vector<Function*> ListVisibleFunctions(Editor& editor, const QualifiedName& name) {
  std::vector<Function*> functions;
  for (const Function* function : editor.GetNames().FindFunctions(name.schema, name.name))
    functions.push_back(FindOverload(editor, *function));
  return functions;
}

}  // namespace

Status CreateFunction(Editor& editor, const ParsedStatement& parsed) {
  const pg_query::CreateFunctionStmt& statement = parsed.node->create_function_stmt();
  if (statement.is_procedure()) return MakeUnsupportedError("CREATE PROCEDURE");
  if (statement.parameters_size() > kMaxParameterCount) {
    return MakeError(sqlstate::kTooManyArguments, "functions cannot have more than {} arguments",
                     kMaxParameterCount);
  }
  ASSIGN_OR_RETURN(const QualifiedName name, GetQualifiedName(GetNames(statement.funcname())));
  Function function;
  function.set_name(name.name);
  RETURN_IF_ERROR(editor.CheckDatabaseName(name));
  ASSIGN_OR_RETURN(const catalog::SchemaId schema_id, editor.ChooseCreationSchema(name.schema));
  function.set_schema_id(schema_id);
  RETURN_IF_ERROR(ApplyOptions(editor, statement.options(), &function));
  const auto has_option = [&](std::string_view option) {
    return std::ranges::any_of(statement.options(), [&](const pg_query::Node& node) {
      return node.def_elem().defname() == option;
    });
  };
  if (statement.has_sql_body()) return MakeUnsupportedError("a function body without quotes");
  if (!has_option("language")) return MakeDefinitionError("no language specified");
  if (!has_option("as")) return MakeDefinitionError("no function body specified");
  for (const pg_query::Node& node : statement.parameters()) {
    RETURN_IF_ERROR(AddParameter(editor, node.function_parameter(), &function));
  }
  RETURN_IF_ERROR(SetResultType(editor, statement, &function));
  RETURN_IF_ERROR(plpgsql::ParseFunction(function).status());

  Function* stored = FindOverload(editor, function);
  if (stored == nullptr) {
    function.set_id(editor.AllocateId());
    function.mutable_access()->set_owner_role_id(editor.context().role_id);
    function.mutable_access()->add_grants()->set_privileges(catalog::PRIVILEGE_EXECUTE);
    stored = editor.data().header.add_functions();
  } else {
    if (!statement.replace()) return MakeDuplicateError(function);
    RETURN_IF_ERROR(CheckOwnership(editor, *stored));
    RETURN_IF_ERROR(CheckReplacement(*stored, function));
    RETURN_IF_ERROR(CheckInlinedCopies(editor, *stored, function));
    function.set_id(stored->id());
    function.set_comment(stored->comment());
    *function.mutable_access() = stored->access();
  }
  *stored = std::move(function);
  return {};
}

Status AlterFunction(Editor& editor, const pg_query::AlterFunctionStmt& statement) {
  ASSIGN_OR_RETURN(Function * function, ResolveOwnedFunction(editor, statement.func()));
  const Function old_function = *function;
  RETURN_IF_ERROR(ApplyOptions(editor, statement.actions(), function));
  return CheckInlinedCopies(editor, old_function, *function);
}

Status RenameFunction(Editor& editor, const pg_query::RenameStmt& statement) {
  ASSIGN_OR_RETURN(Function * function,
                   ResolveOwnedFunction(editor, statement.object().object_with_args()));

  Function renamed = *function;
  renamed.set_name(statement.newname());
  if (FindOverload(editor, renamed) != nullptr) return MakeDuplicateError(renamed);
  *function = std::move(renamed);
  return {};
}

Result<Function*> ResolveFunction(Editor& editor, const pg_query::ObjectWithArgs& name) {
  ASSIGN_OR_RETURN(const QualifiedName qualified, GetQualifiedName(GetNames(name.objname())));
  if (editor.GetNames().FindSchema(qualified.schema) != nullptr)
    RETURN_IF_ERROR(editor.ResolveSchema(qualified.schema, catalog::PRIVILEGE_USAGE).status());
  std::vector<types::Oid> types;
  for (const pg_query::Node& argument : name.objargs()) {
    ASSIGN_OR_RETURN(types.emplace_back(), ResolveValueType(editor, argument.type_name()));
  }
  Function* match = nullptr;
  for (Function* function : ListVisibleFunctions(editor, qualified)) {
    if (!name.args_unspecified() && catalog::ListInputTypes(*function) != types) continue;
    if (match == nullptr) match = function;
    if (catalog::ListInputTypes(*function) == catalog::ListInputTypes(*match)) continue;
    return MakeError(sqlstate::kAmbiguousFunction, "function name \"{}\" is not unique",
                     qualified.name);
  }
  if (match != nullptr) return match;
  return MakeError(sqlstate::kUndefinedFunction, "function {} does not exist", qualified.name);
}

Result<Function*> ResolveOwnedFunction(Editor& editor, const pg_query::ObjectWithArgs& name) {
  ASSIGN_OR_RETURN(Function * function, ResolveFunction(editor, name));
  RETURN_IF_ERROR(CheckOwnership(editor, *function));
  return function;
}

}  // namespace kintsugi::sql::ddl
