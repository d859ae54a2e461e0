#include "simulator/statement_generator.h"

#include <fmt/format.h>

#include <algorithm>

namespace kintsugi::simulator {
namespace {

constexpr std::string_view kColumns = "t.key, t.id, t.amount, t.padding";
// It comes first, so that it draws a number for the rows of other keys too.
constexpr std::string_view kRandomCondition = "random() < 0.5 AND ";
// A key group's table with more rows gets only deletes.
constexpr size_t kMaxRowCount = 40;

auto FindRow(ModelRows& rows, const ModelRow& target) {
  return std::find_if(rows.begin(), rows.end(), [&](const ModelRow& row) {
    return row.key == target.key && row.id == target.id;
  });
}

// Removes one copy of `row`, and returns false if there is none.
bool RemoveRow(ModelRows& rows, const ModelRow& row) {
  const auto match = std::find(rows.begin(), rows.end(), row);
  if (match == rows.end()) return false;
  rows.erase(match);
  return true;
}

ModelRows InsertRows(ModelRows& table_rows, ModelRows new_rows) {
  table_rows.insert(table_rows.end(), new_rows.begin(), new_rows.end());
  return new_rows;
}

}  // namespace

std::vector<std::string> ListModelSetupStatements() {
  constexpr std::array<std::string_view, kModelTableNames.size()> kPrimaryKeys = {
      ", PRIMARY KEY (key, id)", ", PRIMARY KEY (id, key)"};
  std::vector<std::string> statements;
  for (size_t table = 0; table < kModelTableNames.size(); ++table) {
    statements.push_back(
        fmt::format("CREATE TABLE {} (key bigint NOT NULL, id bigint NOT NULL, "
                    "amount bigint NOT NULL CHECK (amount >= 0), padding text NOT NULL{})",
                    kModelTableNames[table], kPrimaryKeys[table]));
    if (table == kPlainRows) continue;
    statements.push_back(
        fmt::format("SELECT create_distributed_table('{}', 'key', colocate_with => 'lists')",
                    kModelTableNames[table]));
  }
  statements.insert(
      statements.end(),
      {"ALTER TABLE child_rows ADD FOREIGN KEY (key, id) REFERENCES parent_rows ON DELETE CASCADE",
       "CREATE INDEX ON child_rows (key, id DESC)",
       "CREATE INDEX ON parent_rows (amount) WHERE amount < 50",
       "CREATE TABLE plain_odd_ids (id bigint)",
       "INSERT INTO plain_odd_ids SELECT generate_series(1, 11, 2)",
       "CREATE TABLE reference_odd_ids (id bigint PRIMARY KEY)",
       "SELECT create_reference_table('reference_odd_ids')",
       "INSERT INTO reference_odd_ids SELECT generate_series(1, 11, 2)"});
  return statements;
}

std::vector<ModelTable> DrawTableMix(Random& random) {
  const std::vector<ModelTable> distributed_tables = {
      kParentRows, kParentRows, kReversedRows, kReversedRows, kHeapRows, kHeapRows, kChildRows};
  // The plain table is rare, because a write locks it for all key groups.
  std::vector<ModelTable> mix = {kPlainRows};
  for (const ModelTable table : distributed_tables) mix.insert(mix.end(), 2, table);
  // Transactions interfere most when they use the same table.
  if (random.DrawPercent(60)) mix.insert(mix.end(), 60, random.DrawElement(distributed_tables));
  return mix;
}

ModelStatement StatementGenerator::DrawStatement() {
  may_divide_by_zero_ = false;
  const ModelTable table = DrawTable();
  const int64_t percentile = random_.DrawBetween(1, 100);
  ModelStatement statement;
  if (state_[table].size() > kMaxRowCount || (percentile <= 18 && !state_[table].empty())) {
    statement = DrawDelete(table, DrawIsRandom());
  } else if (percentile <= 43 || state_[table].empty()) {
    statement = DrawInsert(table);
  } else if (percentile <= 53 && HasPrimaryKey(table)) {
    statement = DrawUpsert(table);
  } else if (percentile <= 53 && table == kHeapRows) {
    statement = DrawMove();
  } else if (percentile <= 88) {
    statement = DrawUpdate(table);
  } else {
    statement = DrawSelect(table);
  }
  statement.returns_rows |= random_.DrawPercent(50);
  if (statement.returns_rows && !statement.sql.starts_with("SELECT")) {
    statement.sql += fmt::format(" RETURNING {}", kColumns);
  }
  statement.may_divide_by_zero = may_divide_by_zero_;
  return statement;
}

ModelStatement StatementGenerator::DrawSelect(ModelTable table) {
  const Source query = DrawQuery(table);
  return {.sql = query.sql + (random_.DrawPercent(30) ? " FOR UPDATE OF t" : ""),
          .apply = [query](ModelState& state, const ModelRows&) { return query.list_rows(state); },
          .returns_rows = true};
}

ModelStatement StatementGenerator::DrawInsert(ModelTable table) {
  Source source;
  if (random_.DrawPercent(65)) {
    source = DrawValues(table);
  } else {
    source = random_.DrawPercent(50) ? DrawSeries() : DrawQuery(DrawTable());
  }
  return {.sql = fmt::format("INSERT INTO {} AS t {}", kModelTableNames[table], source.sql),
          .apply = [=](ModelState& state, const ModelRows&) {
            return InsertRows(state[table], source.list_rows(state));
          }};
}

ModelStatement StatementGenerator::DrawUpsert(ModelTable table) {
  const Source source = random_.DrawPercent(70) ? DrawValues(table) : DrawSeries();
  const bool updates = random_.DrawPercent(60);
  return {.sql = fmt::format(
              "INSERT INTO {} AS t {} ON CONFLICT (key, id) DO {}", kModelTableNames[table],
              source.sql, updates ? "UPDATE SET amount = t.amount + excluded.amount" : "NOTHING"),
          .apply = [=](ModelState& state, const ModelRows&) {
            ModelRows changed_rows;
            for (const ModelRow& row : source.list_rows(state)) {
              const auto old_row = FindRow(state[table], row);
              if (old_row == state[table].end()) {
                changed_rows.push_back(state[table].emplace_back(row));
              } else if (updates) {
                old_row->amount += row.amount;
                changed_rows.push_back(*old_row);
              }
            }
            return changed_rows;
          }};
}

ModelStatement StatementGenerator::DrawUpdate(ModelTable table) {
  const Condition filter = DrawFilter(table);
  const bool is_random = DrawIsRandom();
  // A returned row must identify the old one, and no choice of rows may violate a constraint.
  const Assignment assignment =
      is_random ? Assignment{"amount = t.amount + 1", [](ModelRow& row) { ++row.amount; }}
                : DrawAssignment();
  return {.sql = fmt::format("UPDATE {} t SET {} WHERE {}{}", kModelTableNames[table],
                             assignment.sql, is_random ? kRandomCondition : "", filter.sql),
          .apply =
              [=](ModelState& state, ModelRows returned_rows) {
                ModelRows new_rows = state[table];
                ModelRows changed_rows;
                for (ModelRow& row : new_rows) {
                  if (!filter.is_true(row, state)) continue;
                  ModelRow new_row = row;
                  assignment.apply(new_row);
                  if (is_random && !RemoveRow(returned_rows, new_row)) continue;
                  row = changed_rows.emplace_back(std::move(new_row));
                }
                state[table] = std::move(new_rows);
                return changed_rows;
              },
          .returns_rows = is_random};
}

ModelStatement StatementGenerator::DrawDelete(ModelTable table, bool is_random) {
  const Condition filter = DrawFilter(table);
  return {.sql = fmt::format("DELETE FROM {} t WHERE {}{}", kModelTableNames[table],
                             is_random ? kRandomCondition : "", filter.sql),
          .apply =
              [=](ModelState& state, ModelRows returned_rows) {
                ModelRows kept_rows;
                ModelRows deleted_rows;
                for (const ModelRow& row : state[table]) {
                  const bool is_deleted =
                      filter.is_true(row, state) && (!is_random || RemoveRow(returned_rows, row));
                  (is_deleted ? deleted_rows : kept_rows).push_back(row);
                }
                state[table] = std::move(kept_rows);
                std::erase_if(state[kChildRows], [&](const ModelRow& child) {
                  return table == kParentRows && FindRow(deleted_rows, child) != deleted_rows.end();
                });
                return deleted_rows;
              },
          .returns_rows = is_random};
}

ModelStatement StatementGenerator::DrawMove() {
  const ModelStatement deletion = DrawDelete(kHeapRows, /*is_random=*/false);
  const ModelTable target = random_.DrawPercent(70) ? kReversedRows : kPlainRows;
  return {.sql = fmt::format("WITH moved AS ({} RETURNING {}) INSERT INTO {} AS t TABLE moved",
                             deletion.sql, kColumns, kModelTableNames[target]),
          .apply = [=](ModelState& state, const ModelRows&) {
            return InsertRows(state[target], deletion.apply(state, {}));
          }};
}

// The rows have distinct primary keys.
StatementGenerator::Source StatementGenerator::DrawValues(ModelTable table) {
  ModelRows rows;
  std::vector<std::string> tuples;
  for (int count = random_.DrawElement<int>({1, 1, 2, 5}); count > 0; --count) {
    ModelRow row = {.key = DrawKey(), .id = DrawId(), .amount = random_.DrawBetween(0, 99)};
    if (table == kChildRows && !state_[kParentRows].empty() && random_.DrawPercent(90)) {
      row = random_.DrawElement(state_[kParentRows]);
    }
    if (FindRow(rows, row) != rows.end()) continue;
    tuples.push_back(
        fmt::format("({}, {}, {}, {})", row.key, row.id, row.amount, DrawPadding(row.padding)));
    rows.push_back(std::move(row));
  }
  return {fmt::format("VALUES {}", fmt::join(tuples, ", ")),
          [rows](const ModelState&) { return rows; }};
}

StatementGenerator::Source StatementGenerator::DrawSeries() {
  ModelRow row = {.key = DrawKey(), .id = DrawId()};
  const int64_t last_id = row.id + random_.DrawLogarithmic(1, 24);
  std::string sql = fmt::format("SELECT {}, n, n * 3, {} FROM generate_series({}, {}) n", row.key,
                                DrawPadding(row.padding), row.id, last_id);
  ModelRows rows;
  for (; row.id <= last_id; ++row.id) rows.emplace_back(row).amount = row.id * 3;
  return {std::move(sql), [rows](const ModelState&) { return rows; }};
}

StatementGenerator::Source StatementGenerator::DrawQuery(ModelTable table) {
  const Condition filter = DrawFilter(table);
  return {
      fmt::format("SELECT {} FROM {} t WHERE {}", kColumns, kModelTableNames[table], filter.sql),
      [=](const ModelState& state) {
        ModelRows rows;
        std::copy_if(state[table].begin(), state[table].end(), std::back_inserter(rows),
                     [&](const ModelRow& row) { return filter.is_true(row, state); });
        return rows;
      }};
}

// Whether one of these violates a constraint does not depend on the order of the rows.
StatementGenerator::Assignment StatementGenerator::DrawAssignment() {
  if (random_.DrawPercent(60)) {
    const int64_t delta = random_.DrawBetween(-30, 40);
    return {fmt::format("amount = t.amount + {}", delta),
            [delta](ModelRow& row) { row.amount += delta; }};
  }
  if (random_.DrawPercent(40)) {
    const int64_t id = DrawId();
    return {fmt::format("id = {}", id), [id](ModelRow& row) { row.id = id; }};
  }
  std::string padding;
  std::string sql = "padding = " + DrawPadding(padding);
  return {std::move(sql), [padding](ModelRow& row) { row.padding = padding; }};
}

// A row of more than about 1,000 bytes, or 4,000 without a primary key, has overflow pages.
std::string StatementGenerator::DrawPadding(std::string& padding) {
  const std::string unit = fmt::format("{:04x};", random_.DrawBetween(0, 0xffff));
  const int64_t count = random_.DrawPercent(25) ? random_.DrawBetween(200, 2000) : 1;
  padding.clear();
  for (int64_t i = 0; i < count; ++i) padding += unit;
  return random_.DrawPercent(count == 1 ? 80 : 20) ? fmt::format("'{}'", padding)
                                                   : fmt::format("repeat('{}', {})", unit, count);
}

}  // namespace kintsugi::simulator
