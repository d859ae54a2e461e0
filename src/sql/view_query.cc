#include "sql/view_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "common/check.h"
#include "sql/catalog_types.h"
#include "sql/citext_qualification.h"
#include "sql/lexer.h"
#include "sql/stored_names.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

using types::QuoteIdentifier;

std::set<std::string> ListIdentifiers(const catalog::ViewQuery& query) {
  std::set<std::string> names;
  Lexer lexer(query.text());
  for (Token token = lexer.ReadToken(); token.kind != Token::Kind::kEnd;
       token = lexer.ReadToken()) {
    if (token.IsIdentifier()) names.insert(token.GetIdentifier());
  }
  for (const catalog::ViewSource& source : query.sources()) {
    names.insert(source.column_names().begin(), source.column_names().end());
  }
  return names;
}

// A column that is newer than the view gets a name that nothing else has, so that neither a
// reference nor a NATURAL join finds it.
std::string ChooseColumnAlias(const catalog::ViewSource& source, const catalog::Column& column,
                              std::set<std::string>* used_names) {
  const auto& ids = source.column_ids();
  if (const auto id = std::find(ids.begin(), ids.end(), column.id()); id != ids.end()) {
    return source.column_names(static_cast<int>(id - ids.begin()));
  }
  std::string name = column.name();
  for (int number = 1; !used_names->insert(name).second; ++number) {
    name = fmt::format("unused_{}", number);
  }
  return name;
}

std::string FormatAlias(const catalog::ViewSource& source, const catalog::Table& relation,
                        std::set<std::string>* used_names) {
  std::vector<std::string> aliases;
  size_t needed_count = 0;
  for (const catalog::Column& column : relation.columns()) {
    const std::string alias = ChooseColumnAlias(source, column, used_names);
    aliases.push_back(QuoteIdentifier(alias));
    if (alias != column.name()) needed_count = aliases.size();
  }
  aliases.resize(needed_count);
  if (!aliases.empty()) {
    return fmt::format(" {}({})", QuoteIdentifier(source.name()), fmt::join(aliases, ", "));
  }
  return source.name() == relation.name() ? "" : " " + QuoteIdentifier(source.name());
}

}  // namespace

std::vector<const catalog::Table*> ListViews(const catalog::Definitions& definitions) {
  std::vector<const catalog::Table*> views;
  for (const catalog::Table& view : definitions.views) views.push_back(&view);
  for (const catalog::Table& table : definitions.tables) {
    if (table.has_materialized_query()) views.push_back(&table);
  }
  return views;
}

std::string FormatViewQuery(const catalog::Catalog& catalog, const catalog::Table& view,
                            const catalog::SearchPath& path) {
  const catalog::ViewQuery& query = GetViewQuery(view);
  std::set<std::string> used_names = ListIdentifiers(query);
  const bool may_have_common_tables = used_names.contains("with");
  std::string text;
  size_t offset = 0;
  for (const catalog::ViewSource& source : query.sources()) {
    const catalog::Table* relation = catalog.FindTableOrView(source.relation_id());
    KINTSUGI_CHECK(relation != nullptr);
    text.append(query.text(), offset, source.offset() - offset);
    offset = source.offset();
    const bool may_be_hidden = may_have_common_tables || relation->name().starts_with("pg_");
    const catalog::SearchPath empty_path{.schema_ids = {}};
    text += FormatRelationName(catalog, may_be_hidden ? empty_path : path, relation->schema_id(),
                               relation->name()) +
            FormatAlias(source, *relation, &used_names);
  }
  return text.append(query.text(), offset);
}

Result<std::string> FormatViewDefinition(const catalog::Table& view, const Catalogs& catalogs) {
  ASSIGN_OR_RETURN(
      std::string query,
      QualifyCitextInQuery(FormatViewQuery(catalogs.user, view, catalogs.search_path), catalogs));
  query = ExpandStoredNames(query, catalogs.user, catalogs.search_path);
  std::vector<std::string> names;
  bool has_renamed_column = false;
  for (int i = 0; i < view.columns_size(); ++i) {
    names.push_back(QuoteIdentifier(view.columns(i).name()));
    has_renamed_column |= view.columns(i).name() != GetViewQuery(view).output_names(i);
  }
  if (!has_renamed_column) return query;
  return fmt::format("SELECT {0} FROM ({1}) {2}({0})", fmt::join(names, ", "), query,
                     QuoteIdentifier(view.name()));
}

}  // namespace kintsugi::sql
