#include "metadata/changed_columns.h"

#include <gmock/gmock.h>

#include "types/row.h"
#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

std::string MakeUpsert(uint64_t row_id, const std::vector<int64_t>& values,
                       bool is_retiring = false) {
  std::string row;
  for (const int64_t value : values) types::AppendValue(types::ValueView::Integer(value), &row);
  std::string change;
  storage::AppendUpsertedRow({row_id, row, kDepotsId, is_retiring}, &change);
  return change;
}

// Parcels reference the first column of depots, which has one row.
class ChangedColumnsTest : public StateFixture {
 protected:
  ChangedColumnsTest() {
    AddWorkers(2, 2);
    CreateParcelSchema(2);
    Command command;
    SchemaChange& change = *command.mutable_schema_change();
    change.set_expected_catalog_version(state().catalog->version());
    *change.mutable_catalog() = state().catalog->data();
    change.mutable_catalog()->mutable_tables(1)->mutable_constraints(0)->add_referenced_column_ids(
        1);
    change.set_reference_change(MakeUpsert(1, {1, 2, 3}));
    EXPECT_EQ(Run(command).message(), "");
  }

  ColumnMask FindColumns(const std::string& change) const {
    return FindChangedColumns(*state().catalog, *state().references,
                              storage::ReferenceChangeView(change));
  }
};

TEST_F(ChangedColumnsTest, UpdateOfOtherColumnsKeepsTheRowSet) {
  EXPECT_EQ(FindColumns(MakeUpsert(1, {1, 2, 3})), 0);
  EXPECT_EQ(FindColumns(MakeUpsert(1, {1, 2, 1000})), GetColumnMask(3));
  EXPECT_EQ(FindColumns(MakeUpsert(1, {1, 1000, 3, 4})), GetColumnMask(2) | GetColumnMask(4));
}

TEST_F(ChangedColumnsTest, RowsAndReferencedKeysChangeTheRowSet) {
  std::string deletion;
  storage::AppendDeletedRow({.row_id = 1, .table_id = kDepotsId}, &deletion);
  std::string truncation;
  storage::AppendClearedTable(kDepotsId, &truncation);
  for (const std::string& change :
       {deletion, truncation, MakeUpsert(2, {2, 2, 3}), MakeUpsert(1, {2, 2, 3}),
        MakeUpsert(1, {1, 2, 3}, /*is_retiring=*/true)}) {
    EXPECT_EQ(FindColumns(change), kRowSetMask);
  }
}

TEST_F(ChangedColumnsTest, OnlyAChangeOfTheRowSetDelaysForeignKeyChecks) {
  Command command;
  command.mutable_schema_change()->set_reference_change(MakeUpsert(1, {1, 2, 4}));
  command.mutable_schema_change()->set_changed_column_mask(GetColumnMask(3));
  Run(command);
  EXPECT_EQ(state().min_reference_version, 1);
  EXPECT_THAT(state().later_reference_versions,
              testing::ElementsAre(testing::Pair(testing::Pair(kDepotsId, GetColumnMask(3)), 2)));
  command.mutable_schema_change()->clear_changed_column_mask();  // As in the logs of releases.
  Run(command);
  EXPECT_EQ(state().min_reference_version, 3);
}

TEST_F(ChangedColumnsTest, AnnouncementsDoNotConflictAndSurviveAnImage) {
  for (const LockId id : {1, 2}) {
    Command command;
    LockRequest& request = *command.mutable_lock_request();
    request.set_lock_id(id);
    request.set_mode(LOCK_ANNOUNCEMENT);
    request.add_table_ids(kDepotsId);
    request.set_changed_column_mask(GetColumnMask(id));
    Run(command);
  }
  StateMachine restored;
  ASSERT_TRUE(restored.Restore(StateMachine::Serialize(state())).ok());
  ASSERT_EQ(restored.state().announcements.size(), 2);
  EXPECT_NE(restored.state().announcements[1]->grant_index, 0);
  EXPECT_EQ(restored.state().announcements[1]->changed_column_mask, GetColumnMask(2));
  EXPECT_TRUE(restored.state().draining_locks.empty());
}

}  // namespace
}  // namespace kintsugi::metadata
