#include <algorithm>

#include "unit/sql/parcel_fixture.h"

namespace kintsugi::sql {
namespace {

class ReplaySafetyTest : public ParcelFixture {
 protected:
  bool IsLoggedAsWritten(std::string_view query) {
    const Plan plan = MustCompile(query);
    return std::ranges::find_if(plan.steps, &Step::IsWrite)->is_replay_safe;
  }
};

TEST_F(ReplaySafetyTest, ConstantRowsAndExactPointWritesQualify) {
  for (const char* query :
       {"INSERT INTO events (parcel_id, event_id, depot_id) VALUES ($1, $2, $3)",
        "INSERT INTO events (parcel_id, event_id, depot_id) VALUES (1, 2, 3) RETURNING event_id",
        "INSERT INTO events (parcel_id, event_id, depot_id) VALUES (1, 8, 1), (2, 9, 1)",
        "INSERT INTO parcels (parcel_id, depot_id, weight) VALUES ($1, 1, $2)",
        "INSERT INTO labels (body) VALUES ($1)", "INSERT INTO notes (body) VALUES ('a'), ('b')",
        "UPDATE parcels SET depot_id = $2, scan_count = scan_count + 1 WHERE parcel_id = $1",
        "UPDATE parcels SET weight = weight - $2 WHERE parcel_id = $1::int AND weight > $2",
        "UPDATE events SET occurred_at = now() WHERE event_id = 2 AND parcel_id = 1",
        "DELETE FROM memos WHERE id = 1"}) {
    EXPECT_TRUE(IsLoggedAsWritten(query)) << query;
  }
}

TEST_F(ReplaySafetyTest, EveryOtherWriteIsResolved) {
  for (const char* query :
       {"UPDATE parcels SET scan_count = 0", "DELETE FROM events WHERE parcel_id = 1",
        "DELETE FROM notes WHERE note_id = 1", "INSERT INTO notes VALUES (1, 'a')",
        "DELETE FROM parcels WHERE parcel_id = 1 OR parcel_id = 2",
        "DELETE FROM parcels WHERE parcel_id = scan_count",
        "DELETE FROM parcels WHERE parcel_id = 1 AND random() < 0.5",
        "DELETE FROM parcels WHERE parcel_id = 1 AND 1 / scan_count > 0",
        "UPDATE parcels SET weight = sin(weight) WHERE parcel_id = 1",
        "UPDATE parcels SET customer = repeat(customer, 9) WHERE parcel_id = 1",
        "UPDATE parcels SET depot_id = (SELECT max(depot_id) FROM depots) WHERE parcel_id = 1",
        "UPDATE events SET occurred_at = occurred_at + $1 WHERE parcel_id = 1 AND event_id = 1",
        "INSERT INTO events VALUES (1, 9, 1, $1::timestamp)",
        "INSERT INTO memos VALUES (1, random()::text)",
        "INSERT INTO memos VALUES (1, 'a') ON CONFLICT DO NOTHING",
        "INSERT INTO memos SELECT i, 'a' FROM generate_series(1, 3) i",
        "INSERT INTO memos SELECT depot_id, name FROM depots"}) {
    EXPECT_FALSE(IsLoggedAsWritten(query)) << query;
  }
}

}  // namespace
}  // namespace kintsugi::sql
