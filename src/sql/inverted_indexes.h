#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "types/search_tokens.h"

// The SQLite text of GIN indexes. storage/execution/posting_writer.h describes their storage.
namespace kintsugi::sql {

types::Oid GetIndexKeyType(const catalog::Table& table, const catalog::IndexKey& key);

// Returns nullopt if the key's operator class does not fit its type.
std::optional<types::TokenKey> FindTokenKey(const catalog::Table& table,
                                            const catalog::Index& index, int key_index);

// Whether `index` has an operator class of the extension.
bool UsesExtension(const catalog::Table& table, const catalog::Index& index,
                   std::string_view extension_name);

// The physical names of the columns by which postings identify a row.
std::vector<std::string> ListRowKeyNames(const catalog::Table& table);

// The predicate of the SQLite index `name`, which maintains the postings of `index`.
std::string RenderPostingCall(const catalog::Table& table, const catalog::Index& index,
                              const std::string& name);
std::string RenderCreateInvertedIndex(const catalog::Table& table, const catalog::Index& index,
                                      const std::string& name);

}  // namespace kintsugi::sql
