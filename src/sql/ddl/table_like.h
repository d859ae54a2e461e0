#pragma once

#include "sql/ddl/editor.h"

namespace kintsugi::sql::ddl {

// A LIKE clause of CREATE TABLE.
class TableLike {
 public:
  // Must precede the creation of the table, whose name could hide that of the source.
  static Result<TableLike> Resolve(Editor& editor, const pg_query::TableLikeClause& clause);

  Status CopyColumns(Editor& editor, catalog::Table* table) const;
  // Copies generation expressions, checks and indexes. Requires that `table` has all its columns.
  Status CopyRules(Editor& editor, catalog::Table* table) const;

 private:
  TableLike(catalog::Table source, uint32_t options)
      : source_(std::move(source)), options_(options) {}

  bool Includes(uint32_t option) const { return (options_ & option) != 0; }
  Status CopyIndex(Editor& editor, const catalog::Index& index, catalog::Table* table) const;

  catalog::Table source_;
  uint32_t options_;
};

}  // namespace kintsugi::sql::ddl
