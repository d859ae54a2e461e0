#include "sql/ddl/edits.h"
#include "sql/lexer.h"
#include "sql/view_compiler.h"
#include "sql/view_query.h"
#include "types/io.h"

namespace kintsugi::sql::ddl {
namespace {

constexpr size_t kMaxViewQueryBytes = size_t{256} << 10;

// Returns the text that follows AS, with SELECT * FROM in place of each TABLE.
Result<std::string> ExtractQuery(std::string_view statement) {
  if (statement.size() > kMaxViewQueryBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded, "a view's definition is limited to {} bytes",
                     kMaxViewQueryBytes);
  }
  const std::vector<Token> tokens = ReadTokens(statement);
  std::string query;
  size_t copied_offset = 0;
  int depth = 0;
  for (size_t i = 1; i < tokens.size(); ++i) {
    const Token& previous = tokens[i - 1];
    const Token& token = tokens[i];
    if (previous.IsKeyword("recursive") && token.IsKeyword("view")) {
      return MakeUnsupportedError("CREATE RECURSIVE VIEW");
    }
    if (previous.IsKeyword("only") && token.IsSymbol('(')) {
      return MakeUnsupportedError("ONLY with parentheses in a view");
    }
    if (previous.IsKeyword("u") && token.IsSymbol('&') && token.offset == previous.offset + 1) {
      return MakeUnsupportedError("the prefix U& in a view");
    }
    depth += token.IsSymbol('(') - token.IsSymbol(')');
    const bool may_be_keyword =
        !previous.IsSymbol('.') && (query.empty() || !previous.IsKeyword("as"));
    if (copied_offset != 0) {
      query += statement.substr(copied_offset, token.offset - copied_offset);
      query += may_be_keyword && token.IsKeyword("table") ? "SELECT * FROM" : token.text;
      copied_offset = token.offset + token.text.size();
    } else if (depth == 0 && may_be_keyword && token.IsKeyword("as")) {
      copied_offset = tokens.at(i + 1).offset;
    }
  }
  return query;
}

Status SetViewOptions(catalog::ViewQuery* query, const NodeList& options, bool resets) {
  for (const pg_query::Node& node : options) {
    const pg_query::DefElem& option = node.def_elem();
    if (option.defname() != "security_invoker") {
      if (resets) continue;
      if (option.defname() == "security_barrier" || option.defname() == "check_option") {
        return MakeUnsupportedError("the view option " + option.defname());
      }
      return MakeError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"",
                       option.defname());
    }
    ASSIGN_OR_RETURN(const bool is_set, ReadBooleanOption(option));
    query->set_is_security_invoker(is_set && !resets);
  }
  return {};
}

Result<CompiledView> CompileInDraft(Editor& editor, const std::string& text) {
  const catalog::Catalog catalog(editor.data());
  return CompileView(text, {catalog, *editor.context().system_catalog},
                     editor.context().evaluation);
}

Status AddViewColumns(const std::vector<ResultColumn>& outputs,
                      const std::vector<std::string>& aliases, catalog::Table* view) {
  if (aliases.size() > outputs.size()) {
    return MakeError(sqlstate::kSyntaxError,
                     "CREATE VIEW specifies more column names than columns");
  }
  for (size_t i = 0; i < outputs.size(); ++i) {
    const ResultColumn& output = outputs[i];
    const std::string& name = i < aliases.size() ? aliases[i] : output.name;
    if (catalog::FindColumn(*view, name) != nullptr) {
      return MakeError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    RETURN_IF_ERROR(CheckColumnType(name, output.type));
    view->set_last_column_id(i + 1);
    catalog::Column& column = *view->add_columns();
    column.set_id(i + 1);
    column.set_name(name);
    column.set_type_oid(output.type.oid);
    column.set_type_modifier(output.type.typmod);
  }
  return {};
}

Status ReplaceView(catalog::Table* view, const catalog::Table& definition) {
  if (definition.columns_size() < view->columns_size()) {
    return MakeError(sqlstate::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (int i = 0; i < definition.columns_size(); ++i) {
    const catalog::Column& column = definition.columns(i);
    if (i == view->columns_size()) *view->add_columns() = column;
    const catalog::Column& old_column = view->columns(i);
    if (column.name() != old_column.name()) {
      return MakeError(sqlstate::kInvalidTableDefinition,
                       "cannot change name of view column \"{}\" to \"{}\"", old_column.name(),
                       column.name());
    }
    if (GetColumnType(column) != GetColumnType(old_column)) {
      return MakeError(sqlstate::kInvalidTableDefinition,
                       "cannot change data type of view column \"{}\" from {} to {}", column.name(),
                       types::FormatType(GetColumnType(old_column)),
                       types::FormatType(GetColumnType(column)));
    }
  }
  view->set_last_column_id(definition.last_column_id());
  *view->mutable_query() = definition.query();
  return {};
}

// Binds the stored form, in which each star has become a list of column references.
Status CheckStoredQuery(Editor& editor, const std::string& view_name) {
  const catalog::Catalog catalog(editor.data());
  const catalog::Table& view = *catalog.FindView(view_name);
  const Result<CompiledView> stored =
      CompileInDraft(editor, FormatViewQuery(catalog, view, /*qualifies_names=*/true));
  if (stored.ok()) {
    if (std::ranges::equal(stored->query.output_names(), view.query().output_names())) return {};
  } else if (!stored.status().HasCode(sqlstate::kAmbiguousColumn) &&
             !stored.status().HasCode(sqlstate::kSyntaxError)) {
    return stored.status();
  }
  return AddErrorDetail(MakeUnsupportedError("this use of * in a view"), "", "List the columns.");
}

}  // namespace

Status CreateView(Editor& editor, const ParsedStatement& parsed) {
  const pg_query::ViewStmt& statement = parsed.node->view_stmt();
  if (statement.with_check_option() != pg_query::NO_CHECK_OPTION) {
    return MakeUnsupportedError("WITH CHECK OPTION");
  }
  ASSIGN_OR_RETURN(const std::string text, ExtractQuery(parsed.text));
  ASSIGN_OR_RETURN(const CompiledView compiled, CompileInDraft(editor, text));
  catalog::Table definition;
  *definition.mutable_query() = compiled.query;
  RETURN_IF_ERROR(SetViewOptions(definition.mutable_query(), statement.options(), false));
  RETURN_IF_ERROR(AddViewColumns(compiled.columns, GetNames(statement.aliases()), &definition));

  const std::string& name = statement.view().relname();
  const Status creation = editor.CheckCreation(statement.view(), false).status();
  if (statement.replace() && creation.HasCode(sqlstate::kDuplicateTable)) {
    const Relation relation = editor.FindRelation(name);
    RETURN_IF_ERROR(editor.CheckOwnership(relation));
    RETURN_IF_ERROR(CheckRelationKind(relation, name, pg_query::OBJECT_VIEW));
    RETURN_IF_ERROR(ReplaceView(relation.view, definition));
  } else {
    RETURN_IF_ERROR(creation);
    definition.set_id(editor.AllocateId());
    definition.set_name(name);
    definition.mutable_access()->set_owner_role_id(editor.context().role_id);
    *editor.data().views.Add() = std::move(definition);
    // A replay gives the view its reserved id, which other views' ids may exceed.
    editor.data().views.SortById();
  }
  return CheckStoredQuery(editor, name);
}

Status AlterView(Editor& editor, catalog::Table* view, const NodeList& commands) {
  for (const pg_query::Node& node : commands) {
    const pg_query::AlterTableCmd& command = node.alter_table_cmd();
    const bool resets = command.subtype() == pg_query::AT_ResetRelOptions;
    if (command.subtype() == pg_query::AT_ChangeOwner) {
      RETURN_IF_ERROR(ChangeOwner(editor, {.view = view}, command.newowner()));
    } else if (resets || command.subtype() == pg_query::AT_SetRelOptions) {
      RETURN_IF_ERROR(SetViewOptions(view->mutable_query(), command.def().list().items(), resets));
    } else {
      return MakeUnsupportedError(DescribeAlterTableAction(command.subtype()) + " on a view");
    }
  }
  return {};
}

bool IsColumnUsedByView(const catalog::Definitions& catalog, TableId table_id,
                        catalog::ColumnId column_id) {
  for (const catalog::Table& view : catalog.views) {
    for (const catalog::ViewSource& source : view.query().sources()) {
      if (source.relation_id() == table_id && Contains(source.used_column_ids(), column_id)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace kintsugi::sql::ddl
