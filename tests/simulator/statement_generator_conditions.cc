// The WHERE clauses of generated statements.

#include <fmt/format.h>

#include <algorithm>

#include "simulator/statement_generator.h"

namespace kintsugi::simulator {

StatementGenerator::Condition StatementGenerator::DrawFilter(ModelTable table) {
  if (random_.DrawPercent(25)) {
    const ModelRow target = !state_[table].empty() && random_.DrawPercent(80)
                                ? random_.DrawElement(state_[table])
                                : ModelRow{.key = DrawKey(), .id = DrawId()};
    return {fmt::format("t.key = {} AND t.id = {}", target.key, target.id),
            [key = target.key, id = target.id](const ModelRow& row, const ModelState&) {
              return row.key == key && row.id == id;
            }};
  }
  Condition keys = DrawKeyCondition();
  if (random_.DrawPercent(20)) keys.sql = DrawTautology(table) + " AND " + keys.sql;
  if (random_.DrawPercent(20)) return keys;
  const Condition condition = DrawCondition(table);
  return {keys.sql + " AND " + condition.sql, [=](const ModelRow& row, const ModelState& state) {
            return keys.is_true(row, state) && condition.is_true(row, state);
          }};
}

StatementGenerator::Condition StatementGenerator::DrawKeyCondition() {
  if (random_.DrawPercent(6)) {
    // A write with this condition locks every shard.
    return {fmt::format("t.key BETWEEN {} AND {}", first_key_, first_key_ + kKeysPerGroup - 1),
            [](const ModelRow&, const ModelState&) { return true; }};
  }
  const int64_t first = DrawKey();
  const int64_t second = random_.DrawPercent(50) ? first : DrawKey();
  return {first == second ? fmt::format("t.key = {}", first)
                          : fmt::format("t.key IN ({}, {})", first, second),
          [=](const ModelRow& row, const ModelState&) {
            return row.key == first || row.key == second;
          }};
}

StatementGenerator::Condition StatementGenerator::DrawCondition(ModelTable table) {
  Condition left = random_.DrawPercent(45) ? DrawColumnCondition() : DrawSubqueryCondition(table);
  if (random_.DrawPercent(70)) return left;
  if (random_.DrawPercent(50)) {
    return {fmt::format("NOT ({})", left.sql), [=](const ModelRow& row, const ModelState& state) {
              return !left.is_true(row, state);
            }};
  }
  const Condition right = DrawCondition(table);
  return {fmt::format("({} OR {})", left.sql, right.sql),
          [=](const ModelRow& row, const ModelState& state) {
            return left.is_true(row, state) || right.is_true(row, state);
          }};
}

StatementGenerator::Condition StatementGenerator::DrawColumnCondition() {
  const int64_t value = random_.DrawBetween(0, 99);
  switch (random_.DrawBetween(0, 2)) {
    case 0:
      return {fmt::format("t.id % 3 = {}", value % 3),
              [=](const ModelRow& row, const ModelState&) { return row.id % 3 == value % 3; }};
    case 1:
      return {fmt::format("t.amount < {}", value),
              [=](const ModelRow& row, const ModelState&) { return row.amount < value; }};
    default:
      return {"length(t.padding) > 100",
              [](const ModelRow& row, const ModelState&) { return row.padding.size() > 100; }};
  }
}

// A subquery of a plain table or of another key makes a write take several steps.
StatementGenerator::Condition StatementGenerator::DrawSubqueryCondition(ModelTable table) {
  if (random_.DrawPercent(50)) {
    const std::string_view kind = random_.DrawPercent(70) ? "plain" : "reference";
    return {random_.DrawPercent(70)
                ? fmt::format("EXISTS (SELECT FROM {}_odd_ids o WHERE o.id = t.id)", kind)
                : fmt::format("t.id IN (SELECT id FROM {}_odd_ids)", kind),
            [](const ModelRow& row, const ModelState&) { return row.id % 2 == 1 && row.id <= 11; }};
  }
  const ModelTable other = random_.DrawPercent(30) ? table : DrawTable();
  if (random_.DrawPercent(50)) {
    return {fmt::format("EXISTS (SELECT FROM {} o WHERE o.key = t.key AND o.amount > t.amount)",
                        kModelTableNames[other]),
            [=](const ModelRow& row, const ModelState& state) {
              return std::any_of(state[other].begin(), state[other].end(), [&](const auto& inner) {
                return inner.key == row.key && inner.amount > row.amount;
              });
            }};
  }
  const int64_t key = DrawKey();
  return {fmt::format("t.id > (SELECT count(*) FROM {} o WHERE o.key = {})",
                      kModelTableNames[other], key),
          [=](const ModelRow& row, const ModelState& state) {
            return row.id > std::count_if(state[other].begin(), state[other].end(),
                                          [=](const ModelRow& inner) { return inner.key == key; });
          }};
}

// A condition that is always true, but is volatile, slow, or reads the rows of other key groups.
std::string StatementGenerator::DrawTautology(ModelTable table) {
  if (random_.DrawPercent(45)) return "random() < 2";
  if (random_.DrawPercent(20)) {
    return fmt::format(
        "CASE WHEN t.key = {} AND t.id < 3 THEN "
        "(SELECT max(n + t.id) FROM generate_series(1, 30000) n) > 0 ELSE true END",
        DrawKey());
  }
  may_divide_by_zero_ = true;
  return fmt::format("t.key IN (SELECT o.key FROM {} o WHERE 100 / o.id >= 0)",
                     kModelTableNames[table]);
}

}  // namespace kintsugi::simulator
