#include "subscription/row_writer.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>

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

std::string RenderKeyMatch(const TargetTable& table, const Tuple& row, ParameterList& parameters) {
  return fmt::format("({}) = {}", QuoteColumns(table, table.key_indexes),
                     parameters.AddRows(std::array{&row}, table.key_indexes));
}

// Returns how many rows have the key of `old_row`, and the fixed values of `new_row`.
Result<uint64_t> AssignValues(BlockingClient& client, const TargetTable& table,
                              const Tuple& old_row, const Tuple& new_row) {
  ParameterList parameters;
  std::string condition = RenderKeyMatch(table, old_row, parameters);
  std::vector<std::string> assignments;
  for (size_t index = 0; index < new_row.size(); ++index) {
    if (new_row[index].kind == Field::Kind::kUnchanged) continue;
    const std::string name = QuoteName(table.source->column_names[index]);
    const std::string equality = name + " = " + parameters.Add(new_row[index]);
    if (!Contains(table.fixed_indexes, index)) {
      assignments.push_back(equality);
      continue;
    }
    condition += " AND " + equality;
    // A value that is equal, but has other text, can be changed only by a move.
    if (!table.has_canonical_key && old_row[index].kind == Field::Kind::kText &&
        old_row[index] != new_row[index]) {
      return 0;
    }
  }
  const std::string sql = assignments.empty()
                              ? fmt::format("SELECT FROM {} WHERE {}", table.quoted_name, condition)
                              : fmt::format("UPDATE {} SET {} WHERE {}", table.quoted_name,
                                            fmt::join(assignments, ","), condition);
  ASSIGN_OR_RETURN(const QueryResult result, client.Execute(sql, parameters.values()));
  return result.changed_row_count;
}

// Deletes the row, and inserts it with the new values and all its others. Returns how many rows
// have its key.
Result<uint64_t> MoveRow(BlockingClient& client, const TargetTable& table, const Tuple& old_row,
                         const Tuple& new_row) {
  ParameterList key;
  std::string sql = fmt::format("DELETE FROM {} WHERE {} RETURNING ", table.quoted_name,
                                RenderKeyMatch(table, old_row, key));
  for (const std::string& name : table.stored_column_names) {
    sql += fmt::format("{0} IS NULL, {0},", QuoteName(name));
  }
  sql.pop_back();
  ASSIGN_OR_RETURN(const QueryResult deleted, client.Execute(sql, key.values()));
  if (deleted.rows.size() != 1) return deleted.rows.size();
  Tuple row;
  for (const std::string& name : table.stored_column_names) {
    const std::vector<std::string>& names = table.source->column_names;
    const size_t index = std::ranges::find(names, name) - names.begin();
    const auto cells = deleted.rows[0].begin() + 2 * std::ssize(row);
    row.push_back(index < names.size() && new_row[index].kind != Field::Kind::kUnchanged
                      ? new_row[index]
                      : Field{cells[0] == "t" ? Field::Kind::kNull : Field::Kind::kText, cells[1]});
  }
  ParameterList values;
  std::vector<std::string> placeholders;
  for (const Field& field : row) placeholders.push_back(values.Add(field));
  sql = fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})", table.quoted_name,
                    QuoteNames(table.stored_column_names), fmt::join(placeholders, ","));
  RETURN_IF_ERROR(client.Execute(sql, values.values()).status());
  return 1;
}

// The keys are one array for each column, so their number has no limit.
Status DeleteInOneStatement(BlockingClient& client, const TargetTable& table, TupleList rows) {
  std::vector<Field> arrays;
  arrays.reserve(table.key_indexes.size());
  ParameterList parameters;
  std::vector<std::string> arguments;
  for (const size_t index : table.key_indexes) {
    std::string text = "{";
    for (const Tuple* row : rows) {
      const Field& field = (*row)[index];
      text += field.kind == Field::Kind::kText
                  ? '"' + absl::StrReplaceAll(field.text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + "\","
                  : "NULL,";
    }
    text.back() = '}';
    // The empty array gives the parameter its type.
    arguments.push_back(fmt::format(
        "ARRAY(SELECT {} FROM {} WHERE false) || {}", QuoteName(table.source->column_names[index]),
        table.quoted_name, parameters.Add(arrays.emplace_back(Field{Field::Kind::kText, text}))));
  }
  const std::string sql =
      fmt::format("DELETE FROM {} WHERE ({}) IN (SELECT * FROM unnest({}))", table.quoted_name,
                  QuoteColumns(table, table.key_indexes), fmt::join(arguments, ","));
  return client.Execute(sql, parameters.values()).status();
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
  if (table.has_cascaded_key && &old_row != &new_row) {
    ASSIGN_OR_RETURN(const uint64_t count, AssignValues(client, table, new_row, new_row));
    if (count == 1) return {};
  }
  ASSIGN_OR_RETURN(uint64_t count, AssignValues(client, table, old_row, new_row));
  // A deletion would run the wrong action of a foreign key.
  if (count == 0 && !table.is_referenced) {
    ASSIGN_OR_RETURN(count, MoveRow(client, table, old_row, new_row));
  }
  if (count == 1) return {};
  std::vector<std::string_view> key;
  key.reserve(table.key_indexes.size());
  for (const size_t index : table.key_indexes) key.push_back(old_row[index].text);
  return Error{
      .sqlstate = std::string(sqlstate::kNoDataFound),
      .message = fmt::format(
          "an UPDATE matches {} rows instead of one{}", count,
          table.is_referenced
              ? ", or changes the distribution column or an identity that is GENERATED ALWAYS"
              : ""),
      .detail = fmt::format("Key ({})=({}).", QuoteColumns(table, table.key_indexes),
                            fmt::join(key, ", "))};
}

Status DeleteRows(BlockingClient& client, const TargetTable& table, TupleList rows) {
  if (rows.empty()) return {};
  if (table.references_itself && table.has_canonical_key && rows.size() > 1)
    return DeleteInOneStatement(client, table, rows);
  const std::vector<size_t>& key = table.key_indexes;
  return ExecuteInParts(client, rows, key.size(), [&](TupleList part, ParameterList& values) {
    return fmt::format("DELETE FROM {} WHERE ({}) IN ({})", table.quoted_name,
                       QuoteColumns(table, key), values.AddRows(part, key));
  });
}

}  // namespace kintsugi::subscription
