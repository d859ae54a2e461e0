#pragma once

#include "simulator/io/random.h"
#include "simulator/row_model.h"

namespace kintsugi::simulator {

// A key group is this many consecutive distribution keys.
inline constexpr int64_t kKeysPerGroup = 3;

// Creates the tables of ModelTable, co-located with `lists`, and the constant tables that
// generated statements read.
std::vector<std::string> ListModelSetupStatements();

// Draws the tables that a run uses. Each appears as often as its weight.
std::vector<ModelTable> DrawTableMix(Random& random);

// Generates statements whose results depend only on the rows of one key group.
class StatementGenerator {
 public:
  // `state` has the group's rows. The effect of a random condition is known only from the result,
  // so `allows_random_conditions` requires that a statement without a result is rolled back.
  StatementGenerator(Random* random, const std::vector<ModelTable>* table_mix, int64_t first_key,
                     const ModelState* state, bool allows_random_conditions)
      : random_(*random),
        table_mix_(*table_mix),
        first_key_(first_key),
        state_(*state),
        allows_random_conditions_(allows_random_conditions) {}

  ModelStatement DrawStatement();

 private:
  // A condition on the row `t`, which is never NULL.
  struct Condition {
    std::string sql;
    std::function<bool(const ModelRow&, const ModelState&)> is_true;
  };
  struct Assignment {
    std::string sql;
    std::function<void(ModelRow&)> apply;
  };
  // The rows of an INSERT.
  struct Source {
    std::string sql;
    std::function<ModelRows(const ModelState&)> list_rows;
  };

  ModelStatement DrawSelect(ModelTable table);
  ModelStatement DrawInsert(ModelTable table);
  ModelStatement DrawUpsert(ModelTable table);
  ModelStatement DrawUpdate(ModelTable table);
  ModelStatement DrawDelete(ModelTable table, bool is_random);
  ModelStatement DrawMove();

  Source DrawValues(ModelTable table);
  Source DrawSeries();
  Source DrawQuery(ModelTable table);
  Assignment DrawAssignment();
  // Returns a condition that is false outside the key group.
  Condition DrawFilter(ModelTable table);
  Condition DrawKeyCondition();
  Condition DrawCondition(ModelTable table);
  Condition DrawColumnCondition();
  Condition DrawSubqueryCondition(ModelTable table);
  std::string DrawTautology(ModelTable table);
  // Returns the SQL of a new value, and stores the value in `padding`.
  std::string DrawPadding(std::string& padding);
  bool DrawIsRandom() { return allows_random_conditions_ && random_.DrawPercent(25); }
  ModelTable DrawTable() { return random_.DrawElement(table_mix_); }
  int64_t DrawKey() { return first_key_ + random_.DrawBetween(0, kKeysPerGroup - 1); }
  int64_t DrawId() { return random_.DrawBetween(1, 12); }

  Random& random_;
  const std::vector<ModelTable>& table_mix_;
  const int64_t first_key_;
  const ModelState& state_;
  const bool allows_random_conditions_;
  bool may_divide_by_zero_ = false;
};

}  // namespace kintsugi::simulator
