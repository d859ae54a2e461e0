#include "subscription/row_writer.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <tuple>
#include <unordered_map>

#include "subscription/source.h"

namespace kintsugi::subscription {
namespace {

constexpr size_t kMaxRowsPerStatement = 512;
// A CASE expression compares each row with half of its statement's keys.
constexpr size_t kMaxRowsPerCase = 128;
constexpr size_t kMaxParameterCount = 8192;
constexpr uint64_t kMaxReplacedBytes = 32 << 20;

class ParameterList {
 public:
  // Returns its placeholder. `field` outlives this list.
  std::string Add(const Field& field) {
    values_.push_back(field.kind == Field::Kind::kText ? field.text.c_str() : nullptr);
    return fmt::format("${}", values_.size());
  }

  // "($1,$2),($3,$4)". `casts` is empty, or has a suffix for each field of a row.
  std::string AddRows(TupleList rows, std::span<const size_t> indexes,
                      std::span<const std::string> casts = {}) {
    std::string list;
    for (const Tuple* row : rows) {
      list += list.empty() ? "(" : ",(";
      for (const size_t index : indexes) {
        list += Add((*row)[index]);
        if (!casts.empty()) list += casts[index];
        list += ',';
      }
      list.back() = ')';
    }
    return list;
  }

  // The keys of `rows`, as the table stores them.
  std::string AddKeys(const TargetTable& table, TupleList rows) {
    return AddRows(rows, table.key_indexes, table.rounding_casts);
  }

  std::span<const char* const> values() const { return values_; }

 private:
  std::vector<const char*> values_;
};

bool Contains(const std::vector<size_t>& indexes, size_t index) {
  return std::ranges::count(indexes, index) > 0;
}

std::string QuoteColumns(const TargetTable& table, std::span<const size_t> indexes) {
  std::vector<std::string> names;
  for (const size_t index : indexes) names.push_back(table.source->column_names[index]);
  return QuoteNames(names);
}

using StatementRenderer = std::function<std::string(TupleList, ParameterList&)>;

// Returns the results of all parts together. Row counts are powers of two, so that the statements
// share few plans.
Result<QueryResult> QueryInParts(BlockingClient& client, TupleList rows, size_t column_count,
                                 const StatementRenderer& render,
                                 size_t max_row_count = kMaxRowsPerStatement) {
  const size_t max_count = std::min(max_row_count, kMaxParameterCount / column_count);
  QueryResult total;
  while (!rows.empty()) {
    const size_t count = std::bit_floor(std::min(rows.size(), max_count));
    ParameterList parameters;
    const std::string sql = render(rows.first(count), parameters);
    ASSIGN_OR_RETURN(QueryResult part, client.Execute(sql, parameters.values()));
    total.changed_row_count += part.changed_row_count;
    std::ranges::move(part.rows, std::back_inserter(total.rows));
    rows = rows.subspan(count);
  }
  return total;
}

Status ExecuteInParts(BlockingClient& client, TupleList rows, size_t column_count,
                      const StatementRenderer& render) {
  return QueryInParts(client, rows, column_count, render).status();
}

// Runs "`command` FROM table WHERE the key is that of one of `rows` `suffix`".
Result<QueryResult> QueryByKeys(BlockingClient& client, const TargetTable& table, TupleList rows,
                                std::string_view command, std::string_view suffix = "") {
  const std::vector<size_t>& key = table.key_indexes;
  return QueryInParts(client, rows, key.size(), [&](TupleList part, ParameterList& values) {
    return fmt::format("{} FROM {} WHERE ({}) IN ({}){}", command, table.quoted_name,
                       QuoteColumns(table, key), values.AddKeys(table, part), suffix);
  });
}

Status MakeMissingRowError() {
  return MakeError(sqlstate::kNoDataFound, "an UPDATE of several rows does not match all");
}

// Assigns the columns of `indexes`. The last branch of each CASE gives the parameters their type.
Status AssignColumns(BlockingClient& client, const TargetTable& table, TupleList rows,
                     std::span<const size_t> indexes) {
  const std::string key_names = QuoteColumns(table, table.key_indexes);
  const auto render = [&](TupleList part, ParameterList& values) {
    std::vector<std::string> keys, assignments;
    for (const Tuple* row : part) keys.push_back(values.AddKeys(table, std::array{row}));
    for (const size_t index : indexes) {
      std::string branches;
      for (size_t row_index = 0; row_index < part.size(); ++row_index) {
        branches += fmt::format(" WHEN ({}) = {} THEN {}", key_names, keys[row_index],
                                values.Add((*part[row_index])[index]));
      }
      assignments.push_back(fmt::format("{0} = CASE{1} ELSE {0} END",
                                        QuoteName(table.source->column_names[index]), branches));
    }
    return fmt::format("UPDATE {} SET {} WHERE ({}) IN ({})", table.quoted_name,
                       fmt::join(assignments, ","), key_names, fmt::join(keys, ","));
  };
  ASSIGN_OR_RETURN(const QueryResult result,
                   QueryInParts(client, rows, table.key_indexes.size() + indexes.size(), render,
                                kMaxRowsPerCase));
  return result.changed_row_count == rows.size() ? Status() : MakeMissingRowError();
}

// Unlike a join with the new values, this sends each row only to its own shard.
Status UpsertRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  std::vector<size_t> indexes(table.source->column_names.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::vector<std::string> assignments;
  for (const size_t index : indexes) {
    if (Contains(table.key_indexes, index)) continue;
    assignments.push_back(
        fmt::format("{0} = excluded.{0}", QuoteName(table.source->column_names[index])));
  }
  const std::string action =
      assignments.empty() ? "NOTHING" : fmt::format("UPDATE SET {}", fmt::join(assignments, ","));
  return ExecuteInParts(client, rows, indexes.size(), [&](TupleList part, ParameterList& values) {
    return fmt::format(
        "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES {} ON CONFLICT ({}) DO {}",
        table.quoted_name, QuoteColumns(table, indexes), values.AddRows(part, indexes),
        QuoteColumns(table, table.key_indexes), action);
  });
}

// Unlike an equality, this distinguishes 1.0 from 1.00, and accepts NULL and types such as json.
std::string RenderExactMatch(const TargetTable& table, const Tuple& row, size_t index,
                             ParameterList& parameters) {
  const std::string name = QuoteName(table.source->column_names[index]);
  if (row[index].kind == Field::Kind::kNull) return name + " IS NULL";
  const std::string value = parameters.Add(row[index]) + table.rounding_casts[index];
  const std::string equality = name + " = " + value;
  if (table.is_canonical[index]) return equality;
  // The equality selects the shard, and coalesce() gives the parameter the column's type.
  return fmt::format("{0} AND concat({1}) = concat(coalesce({2}, {1}))",
                     Contains(table.fixed_indexes, index) ? equality : name + " IS NOT NULL", name,
                     value);
}

std::string RenderKeyMatch(const TargetTable& table, const Tuple& row, ParameterList& parameters) {
  if (!table.key_indexes.empty()) {
    return fmt::format("({}) = {}", QuoteColumns(table, table.key_indexes),
                       parameters.AddKeys(table, std::array{&row}));
  }
  std::string condition = "true";
  for (size_t index = 0; index < row.size(); ++index) {
    condition += " AND " + RenderExactMatch(table, row, index, parameters);
  }
  return condition;
}

// Returns how many rows have the key of `old_row`, and the fixed values of `new_row`.
Result<uint64_t> AssignValues(BlockingClient& client, const TargetTable& table,
                              const Tuple& old_row, const Tuple& new_row) {
  ParameterList parameters;
  std::string condition = RenderKeyMatch(table, old_row, parameters);
  std::vector<std::string> assignments;
  for (size_t index = 0; index < new_row.size(); ++index) {
    if (new_row[index].kind == Field::Kind::kUnchanged) continue;
    if (Contains(table.fixed_indexes, index)) {
      condition += " AND " + RenderExactMatch(table, new_row, index, parameters);
    } else {
      assignments.push_back(QuoteName(table.source->column_names[index]) + " = " +
                            parameters.Add(new_row[index]));
    }
  }
  const std::string sql = assignments.empty()
                              ? fmt::format("SELECT FROM {} WHERE {}", table.quoted_name, condition)
                              : fmt::format("UPDATE {} SET {} WHERE {}", table.quoted_name,
                                            fmt::join(assignments, ","), condition);
  ASSIGN_OR_RETURN(const QueryResult result, client.Execute(sql, parameters.values()));
  return result.changed_row_count;
}

std::string RenderReturning(const TargetTable& table) {
  std::string sql = " RETURNING ";
  for (const std::string& name : table.stored_column_names) {
    sql += fmt::format("{0} IS NULL, {0},", QuoteName(name));
  }
  sql.pop_back();
  return sql;
}

std::vector<Tuple> ReadReturnedRows(QueryResult result) {
  std::vector<Tuple> rows;
  for (std::vector<std::string>& cells : result.rows) {
    Tuple& row = rows.emplace_back();
    for (size_t index = 0; index < cells.size(); index += 2) {
      row.push_back({cells[index] == "t" ? Field::Kind::kNull : Field::Kind::kText,
                     std::move(cells[index + 1])});
    }
  }
  return rows;
}

// Deletes the rows that have the key of `old_row`, and returns their stored columns.
Result<std::vector<Tuple>> TakeRows(BlockingClient& client, const TargetTable& table,
                                    const Tuple& old_row) {
  ParameterList key;
  const std::string sql = fmt::format("DELETE FROM {} WHERE {}{}", table.quoted_name,
                                      RenderKeyMatch(table, old_row, key), RenderReturning(table));
  ASSIGN_OR_RETURN(QueryResult deleted, client.Execute(sql, key.values()));
  return ReadReturnedRows(std::move(deleted));
}

// Returns the index of each of the source's columns among the stored ones, or their count.
std::vector<size_t> ListStoredIndexes(const TargetTable& table) {
  const std::vector<std::string>& names = table.stored_column_names;
  std::vector<size_t> indexes;
  for (const std::string& name : table.source->column_names) {
    indexes.push_back(std::ranges::find(names, name) - names.begin());
  }
  return indexes;
}

void CopyNewValues(const Tuple& new_row, std::span<const size_t> stored_indexes,
                   Tuple& stored_row) {
  for (size_t index = 0; index < new_row.size(); ++index) {
    if (stored_indexes[index] < stored_row.size() && new_row[index].kind != Field::Kind::kUnchanged)
      stored_row[stored_indexes[index]] = new_row[index];
  }
}

// The source's changes do not show how large the omitted values are.
Status CheckReplacedSize(BlockingClient& client, const TargetTable& table, TupleList rows) {
  const std::string command = fmt::format("SELECT coalesce(sum(octet_length(concat({}))), 0)",
                                          QuoteNames(table.stored_column_names));
  ASSIGN_OR_RETURN(const QueryResult sizes, QueryByKeys(client, table, rows, command));
  uint64_t size_bytes = 0;
  for (const std::vector<std::string>& row : sizes.rows) size_bytes += std::stoull(row.at(0));
  if (size_bytes <= kMaxReplacedBytes) return {};
  return MakeError(sqlstate::kNoDataFound, "{} bytes are too many to replace", size_bytes);
}

// The inverse of TakeRows.
Status InsertStoredRows(BlockingClient& client, const TargetTable& table,
                        std::span<const Tuple> stored_rows) {
  std::vector<size_t> indexes(table.stored_column_names.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::vector<const Tuple*> rows;
  for (const Tuple& row : stored_rows) rows.push_back(&row);
  return ExecuteInParts(client, rows, indexes.size(), [&](TupleList part, ParameterList& values) {
    return fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES {}", table.quoted_name,
                       QuoteNames(table.stored_column_names), values.AddRows(part, indexes));
  });
}

// Deletes the row, and inserts it with the new values and all its others. Returns how many rows
// have its key, or at most 1 if the table has none.
Result<uint64_t> MoveRow(BlockingClient& client, const TargetTable& table, const Tuple& old_row,
                         const Tuple& new_row) {
  ASSIGN_OR_RETURN(std::vector<Tuple> rows, TakeRows(client, table, old_row));
  if (rows.empty() || (rows.size() > 1 && !table.key_indexes.empty())) return rows.size();
  CopyNewValues(new_row, ListStoredIndexes(table), rows[0]);
  RETURN_IF_ERROR(InsertStoredRows(client, table, rows));
  return 1;
}

std::string DescribeRow(const TargetTable& table, const Tuple& row) {
  std::vector<size_t> indexes = table.key_indexes;
  if (indexes.empty()) {
    indexes.resize(row.size());
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  std::vector<std::string_view> values;
  values.reserve(indexes.size());
  for (const size_t index : indexes) values.push_back(row[index].text);
  return fmt::format("Key ({})=({}).", QuoteColumns(table, indexes), fmt::join(values, ", "));
}

// The key is unique only in the source. A total count would let a missing key hide a duplicate one.
Status DeleteRowsByNonUniqueKey(BlockingClient& client, const TargetTable& table, TupleList rows) {
  ASSIGN_OR_RETURN(const QueryResult deleted,
                   QueryByKeys(client, table, rows, "DELETE",
                               " RETURNING " + QuoteColumns(table, table.key_indexes)));
  const std::set<std::vector<std::string>> keys(deleted.rows.begin(), deleted.rows.end());
  if (keys.size() == deleted.rows.size() && keys.size() <= rows.size()) return {};
  if (rows.size() > 1) {
    return MakeError(sqlstate::kNoDataFound, "a DELETE matches several rows with one key");
  }
  return Error{
      .sqlstate = std::string(sqlstate::kNoDataFound),
      .message = fmt::format("a DELETE matches {} rows instead of one", deleted.rows.size()),
      .detail = DescribeRow(table, *rows[0])};
}

// No condition selects only some of several equal rows, so the others are inserted again.
Status DeleteRowsWithoutKey(BlockingClient& client, const TargetTable& table, TupleList rows) {
  const auto is_less = [](const Tuple& left, const Tuple& right) {
    const auto tie = [](const Field& field) { return std::tie(field.kind, field.text); };
    return std::ranges::lexicographical_compare(left, right, {}, tie, tie);
  };
  std::map<Tuple, size_t, decltype(is_less)> counts;
  for (const Tuple* row : rows) ++counts[*row];
  for (const auto& [row, count] : counts) {
    ASSIGN_OR_RETURN(const std::vector<Tuple> equal_rows, TakeRows(client, table, row));
    if (equal_rows.size() < count) {
      return Error{.sqlstate = std::string(sqlstate::kNoDataFound),
                   .message = fmt::format("a DELETE matches {} rows instead of {}",
                                          equal_rows.size(), count),
                   .detail = DescribeRow(table, row)};
    }
    RETURN_IF_ERROR(InsertStoredRows(client, table, std::span(equal_rows).subspan(count)));
  }
  return {};
}

}  // namespace

bool HasAllValues(const Tuple& row) {
  return std::ranges::count(row, Field::Kind::kUnchanged, &Field::kind) == 0;
}

std::string EncodeKey(const TargetTable& table, const Tuple& row) {
  std::string key;
  for (const size_t index : table.key_indexes) {
    key.append(1, static_cast<char>(row[index].kind)).append(row[index].text).append(1, '\0');
  }
  return key;
}

Status InsertRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  if (rows.empty()) return {};
  std::string data;
  for (const Tuple* row : rows) {
    if (row->empty() || !HasAllValues(*row)) {
      return MakeError(sqlstate::kProtocolViolation, "the source omitted a value of a new row");
    }
    for (const Field& field : *row) {
      data += field.kind == Field::Kind::kNull
                  ? "\\N"
                  : absl::StrReplaceAll(
                        field.text, {{"\\", "\\\\"}, {"\t", "\\t"}, {"\n", "\\n"}, {"\r", "\\r"}});
      data += '\t';
    }
    data.back() = '\n';
  }
  return client.CopyIn(table.RenderCopy(), data);
}

Status UpdateRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  const bool can_upsert =
      table.has_unique_key && std::ranges::all_of(table.fixed_indexes, [&](size_t index) {
        return Contains(table.key_indexes, index);
      });
  std::vector<const Tuple*> whole_rows;
  std::map<std::vector<size_t>, std::vector<const Tuple*>> rows_by_columns;
  for (const Tuple* row : rows) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < row->size(); ++index) {
      if ((*row)[index].kind != Field::Kind::kUnchanged && !Contains(table.key_indexes, index))
        indexes.push_back(index);
    }
    if (can_upsert && HasAllValues(*row)) {
      whole_rows.push_back(row);
    } else if (can_upsert && rows.size() > 1 && !indexes.empty()) {
      rows_by_columns[std::move(indexes)].push_back(row);
    } else {
      RETURN_IF_ERROR(UpdateRow(client, table, *row, *row));
    }
  }
  for (const auto& [indexes, partial_rows] : rows_by_columns) {
    RETURN_IF_ERROR(AssignColumns(client, table, partial_rows, indexes));
  }
  return UpsertRows(client, table, whole_rows);
}

Status ReplaceRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  RETURN_IF_ERROR(CheckReplacedSize(client, table, rows));
  ASSIGN_OR_RETURN(QueryResult deleted,
                   QueryByKeys(client, table, rows, "DELETE", RenderReturning(table)));
  std::vector<Tuple> stored_rows = ReadReturnedRows(std::move(deleted));
  std::unordered_map<std::string, const Tuple*> rows_by_key;
  for (const Tuple* row : rows) rows_by_key[EncodeKey(table, *row)] = row;
  if (stored_rows.size() != rows.size()) return MakeMissingRowError();
  const std::vector<size_t> stored_indexes = ListStoredIndexes(table);
  Tuple key(stored_indexes.size());
  for (Tuple& stored_row : stored_rows) {
    for (const size_t index : table.key_indexes) {
      if (stored_indexes[index] < stored_row.size()) key[index] = stored_row[stored_indexes[index]];
    }
    // This cluster may print a key differently than the source.
    const auto found = rows_by_key.find(EncodeKey(table, key));
    if (found == rows_by_key.end()) return MakeMissingRowError();
    CopyNewValues(*found->second, stored_indexes, stored_row);
  }
  return InsertStoredRows(client, table, stored_rows);
}

Status UpdateRow(BlockingClient& client, const TargetTable& table, const Tuple& old_row,
                 const Tuple& new_row) {
  uint64_t count = 0;
  if (table.has_ambiguous_key) {
    // AssignValues also matches the new fixed values, which may be those of another row.
    ASSIGN_OR_RETURN(const QueryResult found,
                     QueryByKeys(client, table, std::array{&old_row}, "SELECT count(*)"));
    count = std::stoull(found.rows.at(0).at(0));
  }
  if (!table.key_indexes.empty() && count <= 1) {
    ASSIGN_OR_RETURN(count, AssignValues(client, table, old_row, new_row));
  }
  // A deletion would run the wrong action of a foreign key.
  if (count == 0 && !table.has_unsubscribed_child) {
    ASSIGN_OR_RETURN(count, MoveRow(client, table, old_row, new_row));
  }
  if (count == 1) return {};
  return Error{
      .sqlstate = std::string(sqlstate::kNoDataFound),
      .message = fmt::format(
          "an UPDATE matches {} rows instead of one{}", count,
          table.has_unsubscribed_child
              ? ", or changes the distribution column or an identity that is GENERATED ALWAYS"
              : ""),
      .detail = DescribeRow(table, old_row)};
}

Status CheckKeysAreAbsent(BlockingClient& client, const TargetTable& table, TupleList rows) {
  if (rows.empty()) return {};
  ASSIGN_OR_RETURN(const QueryResult found, QueryByKeys(client, table, rows, "SELECT 1"));
  if (found.rows.empty()) return {};
  return MakeError(sqlstate::kNoDataFound, "the key of an inserted row already exists");
}

Status DeleteRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  if (rows.empty()) return {};
  if (table.key_indexes.empty()) return DeleteRowsWithoutKey(client, table, rows);
  if (!table.has_unique_key) return DeleteRowsByNonUniqueKey(client, table, rows);
  return QueryByKeys(client, table, rows, "DELETE").status();
}

}  // namespace kintsugi::subscription
