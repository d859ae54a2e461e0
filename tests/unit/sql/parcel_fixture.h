#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/sql/plan_runner.h"

namespace kintsugi::sql {

// Six parcels with three events each, two depots and two customers.
class ParcelFixture : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(RunQuery("INSERT INTO depots VALUES (1, 'north'), (2, 'south')"), "count 2");
    ASSERT_EQ(RunQuery("INSERT INTO customers VALUES ('c0', 'Ada'), ('c1', 'Bo')"), "count 2");
    ASSERT_EQ(RunQuery("INSERT INTO parcels (parcel_id, customer, depot_id, weight) "
                       "SELECT i, 'c' || i % 2, 1 + i % 2, i * 1.5 FROM generate_series(1, 6) i"),
              "count 6");
    ASSERT_EQ(RunQuery("INSERT INTO events (parcel_id, event_id, depot_id) "
                       "SELECT parcel_id, e, depot_id FROM parcels, generate_series(1, 3) e"),
              "count 18");
  }

  std::string RunQuery(std::string_view query, const std::vector<types::Value>& parameters = {}) {
    return runner.RunQuery(query, parameters);
  }

  Plan MustCompile(std::string_view query) {
    const Result<Plan> plan = runner.CompileText(query);
    if (!plan.ok()) FailCheck(plan.status().ToString(), __FILE__, __LINE__);
    return *plan;
  }

  std::vector<Route> GetRoutes(std::string_view query) {
    std::vector<Route> routes;
    for (const Step& step : MustCompile(query).steps) routes.push_back(step.route);
    return routes;
  }

  PlanRunner runner{
      R"(CREATE TABLE depots (depot_id integer PRIMARY KEY, name text NOT NULL);
         CREATE TABLE customers (customer text PRIMARY KEY, name text);
         CREATE TABLE parcels (
           parcel_id bigint PRIMARY KEY, customer text, depot_id integer NOT NULL,
           weight numeric(7, 3) CHECK (weight > 0), scan_count integer NOT NULL DEFAULT 0);
         CREATE INDEX ON parcels (weight);
         CREATE INDEX ON parcels (lower(customer));
         CREATE TABLE events (
           parcel_id bigint, event_id bigint, depot_id integer NOT NULL,
           occurred_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (parcel_id, event_id));
         CREATE INDEX ON events (occurred_at) WHERE depot_id = 7;
         CREATE TABLE labels (label_id bigserial PRIMARY KEY, body varchar(8));
         CREATE TABLE notes (note_id serial, body text);
         CREATE TABLE memos (id integer PRIMARY KEY, body text))",
      {{"depots", ""},
       {"customers", "customer"},
       {"parcels", "parcel_id"},
       {"events", "parcel_id"},
       {"labels", "label_id"}}};
};

}  // namespace kintsugi::sql
