"""Runs the commands of docs/moving-in.md against a real PostgreSQL."""

import os
import re

import psycopg
import pytest

from harness import REPOSITORY, run_command

SOURCE_SCRIPT = """
    CREATE TABLE depots (depot_id serial PRIMARY KEY, city text NOT NULL);
    CREATE TABLE parcels (parcel_id bigserial PRIMARY KEY, tracking_number text UNIQUE);
    CREATE TABLE events (event_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                         parcel_id bigint REFERENCES parcels, depot_id int REFERENCES depots);
    INSERT INTO depots (city) VALUES ('Lyon'), ('Porto');
    INSERT INTO parcels (tracking_number) SELECT 'KT-' || g FROM generate_series(1, 500) g;
    INSERT INTO events (parcel_id, depot_id) SELECT g, g % 2 + 1 FROM generate_series(1, 500) g;
    CREATE FUNCTION add_suffix() RETURNS trigger LANGUAGE plpgsql AS
      $$BEGIN NEW.city := NEW.city || '!'; RETURN NEW; END$$;
    CREATE TRIGGER add_suffix BEFORE INSERT ON depots FOR EACH ROW EXECUTE FUNCTION add_suffix();
    CREATE TRIGGER unused BEFORE INSERT ON depots FOR EACH ROW EXECUTE FUNCTION add_suffix();
    ALTER TABLE depots DISABLE TRIGGER unused"""
INSERT_PARCEL = "INSERT INTO parcels (tracking_number) VALUES (%s) RETURNING parcel_id"


@pytest.mark.parametrize("method", ["dump", "subscription"])
def test_the_guide_moves_rows_and_sequences(start_cluster, postgres_url, method):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    page = (REPOSITORY / "docs" / "moving-in.md").read_text()
    load_schema, distribute, copy_by_dump, subscribe, end_subscription, compare = re.findall(
        r"(?s)```sh\n(.*?)```", page)
    environment = {**os.environ, "SOURCE_URL": postgres_url, "KINTSUGI_URL": cluster.url}

    def run_script(script):
        return run_command("bash", "-e", "-c", script, env=environment).stdout

    with psycopg.connect(postgres_url, autocommit=True) as source:
        source.execute(SOURCE_SCRIPT)
        run_script(load_schema + distribute)
        if method == "subscription":
            run_script(subscribe)
        source.execute(INSERT_PARCEL, ["the source's last"])
        run_script(end_subscription if method == "subscription" else copy_by_dump)

        source_digest, target_digest = run_script(compare).splitlines()
        assert source_digest == target_digest
        for table in ["depots", "parcels", "events"]:
            query = f"SELECT * FROM {table} ORDER BY 1"
            assert cluster.query(query) == source.execute(query).fetchall()
    kinds = "SELECT kind FROM kintsugi.tables WHERE schema_name = 'public' ORDER BY table_name"
    assert cluster.query(kinds) == [("reference",), ("distributed",), ("distributed",)]
    assert cluster.query_value(INSERT_PARCEL, ["the target's first"]) == 502
    assert cluster.query_value("INSERT INTO depots VALUES (3, 'Graz') RETURNING city") == "Graz!"
