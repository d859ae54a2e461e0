#include "sql/ddl/edits.h"
#include "sql/ddl/user_types.h"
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
  return CompileView(text, {catalog, *editor.context().system_catalog, editor.GetNames().path()},
                     editor.context().evaluation);
}

Status CheckSchemaUsage(Editor& editor, const CompiledView& compiled) {
  for (const catalog::SchemaId id : compiled.named_schema_ids) {
    RETURN_IF_ERROR(editor
                        .ResolveSchema(std::string(editor.GetNames().GetSchemaName(id)),
                                       catalog::PRIVILEGE_USAGE)
                        .status());
  }
  return {};
}

// Removes a final WITH [NO] DATA.
std::string_view RemoveDataClause(std::string_view statement) {
  const std::vector<Token> tokens = ReadTokens(statement);
  const size_t with_index = tokens.size() - (tokens[tokens.size() - 2].IsKeyword("no") ? 3 : 2);
  return tokens.back().IsKeyword("data") && tokens[with_index].IsKeyword("with")
             ? statement.substr(0, tokens[with_index].offset)
             : statement;
}

Status AddViewColumns(Editor& editor, const std::vector<ResultColumn>& outputs,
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
    SetColumnType(editor, output.type, &column);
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
  const catalog::Table& view = *catalog.FindTableOrView(catalog.FindRelationId(view_name));
  const Result<CompiledView> stored = CompileInDraft(editor, FormatViewQuery(catalog, view));
  if (stored.ok()) {
    if (std::ranges::equal(stored->query.output_names(), GetViewQuery(view).output_names()))
      return {};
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
  RETURN_IF_ERROR(CheckSchemaUsage(editor, compiled));
  RETURN_IF_ERROR(
      AddViewColumns(editor, compiled.columns, GetNames(statement.aliases()), &definition));

  const std::string& name = statement.view().relname();
  ASSIGN_OR_RETURN(const catalog::SchemaId schema_id,
                   editor.ChooseCreationSchema(statement.view().schemaname()));
  const Status creation = editor.CheckCreation(statement.view(), false).status();
  if (statement.replace() && creation.HasCode(sqlstate::kDuplicateTable)) {
    const Relation relation = editor.FindRelation(schema_id, name);
    RETURN_IF_ERROR(editor.CheckOwnership(relation));
    RETURN_IF_ERROR(CheckRelationKind(relation, name, pg_query::OBJECT_VIEW));
    RETURN_IF_ERROR(ReplaceView(relation.view, definition));
  } else {
    RETURN_IF_ERROR(creation);
    RETURN_IF_ERROR(editor.CheckTypeNameIsFree(schema_id, name));
    definition.set_id(editor.AllocateId());
    definition.set_name(name);
    definition.set_schema_id(schema_id);
    definition.mutable_access()->set_owner_role_id(editor.context().role_id);
    *editor.data().views.Add() = std::move(definition);
    // A replay gives the view its reserved id, which other views' ids may exceed.
    editor.data().views.SortById();
  }
  return CheckStoredQuery(editor, catalog::MakeFullName(schema_id, name));
}

Status CreateMaterializedView(Editor& editor, const ParsedStatement& parsed) {
  const pg_query::CreateTableAsStmt& statement = parsed.node->create_table_as_stmt();
  const pg_query::IntoClause& target = statement.into();
  RETURN_IF_ERROR(
      CheckHandledFields(target, {"rel", "col_names", "options", "on_commit", "skip_data"}));
  RETURN_IF_ERROR(CheckStorageOptions(target.options()));
  if (target.rel().relpersistence() == "u")
    return MakeUnsupportedError("an unlogged materialized view");
  ASSIGN_OR_RETURN(const std::string text, ExtractQuery(RemoveDataClause(parsed.text)));
  ASSIGN_OR_RETURN(const CompiledView compiled, CompileInDraft(editor, text));
  RETURN_IF_ERROR(CheckSchemaUsage(editor, compiled));
  ASSIGN_OR_RETURN(const std::optional<catalog::SchemaId> schema_id,
                   editor.CheckCreation(target.rel(), statement.if_not_exists()));
  if (!schema_id.has_value()) return {};
  RETURN_IF_ERROR(editor.CheckTypeNameIsFree(*schema_id, target.rel().relname()));
  if (compiled.columns.empty()) return MakeUnsupportedError("a materialized view with no columns");
  catalog::Table* view = AddTable(editor, *schema_id, target.rel());
  *view->mutable_materialized_query() = compiled.query;
  view->set_is_unpopulated(target.skip_data());
  RETURN_IF_ERROR(AddViewColumns(editor, compiled.columns, GetNames(target.col_names()), view));
  return CheckStoredQuery(editor, catalog::GetFullName(*view));
}

Status SetPopulated(Editor& editor, const pg_query::RefreshMatViewStmt& statement) {
  ASSIGN_OR_RETURN(catalog::Table * view, editor.ResolveStoredRelation(statement.relation()));
  RETURN_IF_ERROR(CheckRelationKind({.table = view}, view->name(), pg_query::OBJECT_MATVIEW));
  view->set_is_unpopulated(statement.skip_data());
  return editor.CheckOwnership({.table = view});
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
  for (const catalog::Table* view : ListViews(catalog)) {
    for (const catalog::ViewSource& source : GetViewQuery(*view).sources()) {
      if (source.relation_id() == table_id && Contains(source.used_column_ids(), column_id)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace kintsugi::sql::ddl
