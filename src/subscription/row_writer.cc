#include "subscription/row_writer.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <map>
#include <numeric>
#include <tuple>

#include "subscription/source.h"

namespace kintsugi::subscription {
namespace {

constexpr size_t kMaxRowsPerStatement = 512;
constexpr size_t kMaxParameterCount = 8192;

class ParameterList {
 public:
  // Returns its placeholder. `field` outlives this list.
  std::string Add(const Field& field) {
    values_.push_back(field.kind == Field::Kind::kText ? field.text.c_str() : nullptr);
    return fmt::format("${}", values_.size());
  }

  // "($1,$2),($3,$4)".
  std::string AddRows(TupleList rows, std::span<const size_t> indexes) {
    std::string list;
    for (const Tuple* row : rows) {
      list += list.empty() ? "(" : ",(";
      for (const size_t index : indexes) list += Add((*row)[index]) + ',';
      list.back() = ')';
    }
    return list;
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

// Row counts are powers of two, so that the statements share few plans.
Status ExecuteInParts(BlockingClient& client, TupleList rows, size_t column_count,
                      const std::function<std::string(TupleList, ParameterList&)>& render) {
  const size_t max_count = std::min(kMaxRowsPerStatement, kMaxParameterCount / column_count);
  while (!rows.empty()) {
    const size_t count = std::bit_floor(std::min(rows.size(), max_count));
    ParameterList parameters;
    const std::string sql = render(rows.first(count), parameters);
    RETURN_IF_ERROR(client.Execute(sql, parameters.values()).status());
    rows = rows.subspan(count);
  }
  return {};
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
  const std::string value = parameters.Add(row[index]);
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
                       parameters.AddRows(std::array{&row}, table.key_indexes));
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

// Deletes the rows that have the key of `old_row`, and returns their stored columns.
Result<std::vector<Tuple>> TakeRows(BlockingClient& client, const TargetTable& table,
                                    const Tuple& old_row) {
  ParameterList key;
  std::string sql = fmt::format("DELETE FROM {} WHERE {} RETURNING ", table.quoted_name,
                                RenderKeyMatch(table, old_row, key));
  for (const std::string& name : table.stored_column_names) {
    sql += fmt::format("{0} IS NULL, {0},", QuoteName(name));
  }
  sql.pop_back();
  ASSIGN_OR_RETURN(const QueryResult deleted, client.Execute(sql, key.values()));
  std::vector<Tuple> rows;
  for (const std::vector<std::string>& cells : deleted.rows) {
    Tuple& row = rows.emplace_back();
    for (size_t index = 0; index < cells.size(); index += 2) {
      row.push_back(
          {cells[index] == "t" ? Field::Kind::kNull : Field::Kind::kText, cells[index + 1]});
    }
  }
  return rows;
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
  const std::vector<std::string>& names = table.source->column_names;
  for (size_t stored_index = 0; stored_index < rows[0].size(); ++stored_index) {
    const size_t index =
        std::ranges::find(names, table.stored_column_names[stored_index]) - names.begin();
    if (index < names.size() && new_row[index].kind != Field::Kind::kUnchanged)
      rows[0][stored_index] = new_row[index];
  }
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
  for (const Tuple* row : rows) {
    if (can_upsert && HasAllValues(*row)) {
      whole_rows.push_back(row);
    } else {
      RETURN_IF_ERROR(UpdateRow(client, table, *row, *row));
    }
  }
  return UpsertRows(client, table, whole_rows);
}

Status UpdateRow(BlockingClient& client, const TargetTable& table, const Tuple& old_row,
                 const Tuple& new_row) {
  uint64_t count = 0;
  if (!table.key_indexes.empty()) {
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

Status DeleteRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  if (rows.empty()) return {};
  if (table.key_indexes.empty()) return DeleteRowsWithoutKey(client, table, rows);
  const std::vector<size_t>& key = table.key_indexes;
  return ExecuteInParts(client, rows, key.size(), [&](TupleList part, ParameterList& values) {
    return fmt::format("DELETE FROM {} WHERE ({}) IN ({})", table.quoted_name,
                       QuoteColumns(table, key), values.AddRows(part, key));
  });
}

}  // namespace kintsugi::subscription
