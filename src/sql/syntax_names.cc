#include "sql/syntax_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>

namespace kintsugi::sql {
namespace {

using Spelling = std::pair<std::string_view, std::string_view>;

// Fields whose words are not those of their syntax.
constexpr Spelling kFields[] = {
    {"access_method", "USING a table access method"},
    {"admin_opt", "WITH ADMIN OPTION"},
    {"alter_database_refresh_coll_stmt", "ALTER DATABASE"},
    {"alter_database_set_stmt", "ALTER DATABASE"},
    {"alter_enum_stmt", "ALTER TYPE"},
    {"alter_extension_contents_stmt", "ALTER EXTENSION"},
    {"alter_object_depends_stmt", "ALTER ... DEPENDS ON EXTENSION"},
    {"alter_object_schema_stmt", "ALTER ... SET SCHEMA"},
    {"alter_owner_stmt", "ALTER ... OWNER TO for this kind of object"},
    {"alter_table_move_all_stmt", "ALTER TABLE ALL IN TABLESPACE"},
    {"alter_table_space_options_stmt", "ALTER TABLESPACE"},
    {"coldeflist", "a column definition list"},
    {"collation", "COLLATE in this position"},
    {"cols", "a column list in this position"},
    {"composite_type_stmt", "a composite type"},
    {"constraints_set_stmt", "SET CONSTRAINTS"},
    {"create_enum_stmt", "CREATE TYPE"},
    {"create_function_stmt", "CREATE FUNCTION or PROCEDURE"},
    {"create_range_stmt", "a range type"},
    {"create_table_as_stmt", "CREATE TABLE AS or CREATE MATERIALIZED VIEW"},
    {"createdb_stmt", "CREATE DATABASE"},
    {"current_of_expr", "WHERE CURRENT OF"},
    {"cycle_clause", "the CYCLE clause"},
    {"define_stmt", "CREATE AGGREGATE, COLLATION, OPERATOR, TEXT SEARCH or TYPE"},
    {"dropdb_stmt", "DROP DATABASE"},
    {"fdwoptions", "OPTIONS of a column"},
    {"func_variadic", "VARIADIC"},
    {"grant_option", "WITH GRANT OPTION"},
    {"grantor", "GRANTED BY"},
    {"indirection", "assignment to a subscript or field"},
    {"inh_relations", "INHERITS or PARTITION OF"},
    {"into_clause", "SELECT INTO"},
    {"join_using_alias", "an alias for USING"},
    {"nulls_ordering", "NULLS FIRST or NULLS LAST in this position"},
    {"of_typename", "CREATE TABLE ... OF"},
    {"oncommit", "ON COMMIT"},
    {"opclass", "an operator class in this position"},
    {"ordering", "ASC or DESC in this position"},
    {"partbound", "PARTITION OF"},
    {"partspec", "PARTITION BY"},
    {"pct_type", "%TYPE"},
    {"range_table_func", "XMLTABLE"},
    {"range_table_sample", "TABLESAMPLE"},
    {"refresh_mat_view_stmt", "REFRESH MATERIALIZED VIEW"},
    {"row_expr", "a row constructor in this position"},
    {"rule_stmt", "CREATE RULE"},
    {"search_clause", "the SEARCH clause"},
    {"sec_label_stmt", "SECURITY LABEL"},
    {"view_stmt", "CREATE VIEW"},
    {"xml_expr", "an XML expression"},
    {"xml_serialize", "XMLSERIALIZE"},
};

// Words, in any name, that SQL spells differently.
constexpr Spelling kWords[] = {
    {"add_inherit", "inherit"},
    {"add_of", "of"},
    {"am", "access method"},
    {"check_point", "checkpoint"},
    {"domconstraint", "domain constraint"},
    {"drop_cluster", "set without cluster"},
    {"drop_inherit", "no inherit"},
    {"drop_of", "not of"},
    {"drop_oids", "set without oids"},
    {"fdw", "foreign data wrapper"},
    {"generic_options", "options"},
    {"largeobject", "large object"},
    {"matview", "materialized view"},
    {"op", "operator"},
    {"opclass", "operator class"},
    {"opfamily", "operator family"},
    {"parameter_acl", "parameter"},
    {"plang", "language"},
    {"row_security", "row level security"},
    {"seq", "sequence"},
    {"set_identity", "set generated, restart or a sequence option"},
    {"statistic_ext", "statistics object"},
    {"stats", "statistics"},
    {"tabconstraint", "table constraint"},
    {"table_space", "tablespace"},
    {"trig", "trigger"},
    {"tsconfiguration", "text search configuration"},
    {"tsdictionary", "text search dictionary"},
    {"tsparser", "text search parser"},
    {"tstemplate", "text search template"},
    {"un_logged", "unlogged"},
};

// `name` is in lower case, with underscores between its words.
std::string SpellWords(std::string_view name) {
  std::string text = fmt::format("_{}_", name);
  for (const auto& [word, spelling] : kWords) {
    absl::StrReplaceAll({{fmt::format("_{}_", word), fmt::format("_{}_", spelling)}}, &text);
  }
  std::replace(text.begin(), text.end(), '_', ' ');
  return text.substr(1, text.size() - 2);
}

}  // namespace

std::string DescribeField(std::string_view name) {
  for (const auto& [field, spelling] : kFields) {
    if (field == name) return std::string(spelling);
  }
  if (name.ends_with("_stmt")) name = name.substr(0, name.rfind('_'));
  return absl::AsciiStrToUpper(SpellWords(name));
}

std::string DescribeObjectType(pg_query::ObjectType type) {
  if (type == pg_query::OBJECT_MATVIEW) return "materialized view";
  const std::string name = absl::AsciiStrToLower(pg_query::ObjectType_Name(type));
  return SpellWords(name.substr(name.find('_') + 1));
}

std::string DescribeAlterTableAction(pg_query::AlterTableType action) {
  const std::string& name = pg_query::AlterTableType_Name(action);
  std::string words;
  for (const char letter : name.substr(name.find('_') + 1)) {
    if (absl::ascii_isupper(letter) && !words.empty()) words += '_';
    words += absl::ascii_tolower(letter);
  }
  return absl::AsciiStrToUpper(SpellWords(words));
}

}  // namespace kintsugi::sql
