"""MERGE, compared with PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from schema_scripts import compare_script, drop_all_objects, get_sqlstate, run_script

TABLES = """
    CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount >= 0), note text DEFAULT 'new',
                        twice int GENERATED ALWAYS AS (amount * 2) STORED);
    CREATE TABLE deliveries (id int, delta int);
    DISTRIBUTE stock;
    DISTRIBUTE deliveries;
    INSERT INTO stock SELECT g, g, 'old' FROM generate_series(1, 10) g;
    INSERT INTO deliveries SELECT g, g % 3 - 1 FROM generate_series(5, 15) g;
"""
ALL_ACTIONS = """MERGE INTO stock s USING deliveries d ON s.id = d.id
    WHEN MATCHED AND d.delta < 0 THEN DELETE
    WHEN MATCHED AND s.id = 7 THEN DO NOTHING
    WHEN MATCHED AND d.delta = 0 THEN UPDATE SET note = DEFAULT
    WHEN NOT MATCHED AND delta > 0 THEN INSERT VALUES (id, delta, DEFAULT)
    WHEN MATCHED THEN UPDATE SET (amount, note) = (amount + delta, note || '+')
    WHEN NOT MATCHED AND delta = 0 THEN INSERT (note, id) VALUES ('empty', d.id)"""
MERGE = "MERGE INTO stock s USING deliveries d ON s.id = d.id"
SCRIPTS = {
    "actions": f"""
        {ALL_ACTIONS};
        TABLE stock;
        {ALL_ACTIONS};
        {MERGE} WHEN NOT MATCHED THEN INSERT VALUES (d.id, 0);
        {MERGE} WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED THEN DO NOTHING;
        {MERGE} AND d.delta > 0 WHEN MATCHED THEN DELETE""",
    "sources": """
        MERGE INTO stock USING (VALUES (1, 5), (20, 6)) v (id, n) ON stock.id = v.id
            WHEN MATCHED THEN UPDATE SET amount = n WHEN NOT MATCHED THEN INSERT VALUES (v.id, n);
        BEGIN;
        PREPARE upsert (int, int) AS MERGE INTO stock s USING (SELECT $1 AS id) v ON s.id = v.id
            WHEN MATCHED THEN UPDATE SET amount = amount + $2
            WHEN NOT MATCHED THEN INSERT VALUES ($1, $2);
        EXECUTE upsert (30, 1);
        EXECUTE upsert (30, 2);
        COMMIT;
        WITH d AS (SELECT id + 3 AS id FROM deliveries) MERGE INTO stock s USING d ON s.id = d.id
            WHEN MATCHED THEN UPDATE SET note = 'with' WHEN NOT MATCHED THEN INSERT VALUES (d.id);
        MERGE INTO stock s USING stock o JOIN deliveries d USING (id) ON s.id = o.id + 8
            WHEN MATCHED THEN UPDATE SET amount = o.amount
            WHEN NOT MATCHED THEN INSERT VALUES (o.id + 8, (SELECT sum(amount) FROM stock));
        MERGE INTO stock s USING generate_series(1, 30) g ON s.twice = 2 * g AND s.id < 5
            WHEN MATCHED THEN UPDATE SET amount = (SELECT count(*) FROM stock WHERE id <= g);
        MERGE INTO deliveries d USING stock s ON s.id = d.id
            WHEN MATCHED AND delta = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET delta = amount
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, -1);
        TABLE deliveries""",
    "errors": f"""
        {MERGE} WHEN MATCHED AND s.id < 8 THEN DELETE
            WHEN NOT MATCHED AND id = 12 THEN INSERT VALUES (id, -1);
        {MERGE} WHEN NOT MATCHED THEN INSERT VALUES (1, 1);
        {MERGE} WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE;
        {MERGE} WHEN NOT MATCHED THEN INSERT VALUES (id, amount);
        {MERGE} WHEN NOT MATCHED THEN INSERT (id, twice) VALUES (id, 1);
        {MERGE} WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (id);
        {MERGE} WHEN MATCHED AND 1 THEN DELETE;
        {MERGE} WHEN MATCHED THEN UPDATE SET amount = id;
        INSERT INTO deliveries VALUES (5, 100), (15, 100);
        {MERGE} WHEN MATCHED THEN UPDATE SET amount = 1;
        {MERGE} WHEN MATCHED AND delta = 100 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 1;
        {MERGE} WHEN MATCHED AND delta = 100 THEN UPDATE SET amount = 1;
        BEGIN READ ONLY;
        {ALL_ACTIONS};
        ROLLBACK;
        BEGIN ISOLATION LEVEL SERIALIZABLE;
        SAVEPOINT first;
        {MERGE} WHEN MATCHED THEN DELETE;
        ROLLBACK TO first;
        {MERGE} AND delta < 100 WHEN MATCHED THEN DELETE;
        COMMIT""",
    "triggers_and_keys": f"""
        CREATE TABLE history (id int, action text);
        CREATE TABLE labels (id int REFERENCES stock ON DELETE CASCADE);
        DISTRIBUTE labels;
        INSERT INTO labels SELECT id FROM stock;
        CREATE SEQUENCE numbers;
        ALTER TABLE stock ADD number bigint;
        ALTER TABLE stock ALTER number SET DEFAULT nextval('numbers');
        CREATE INDEX ON stock (note);
        CREATE OR REPLACE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO history VALUES (coalesce(NEW.id, OLD.id), TG_OP); RETURN NULL; END';
        CREATE OR REPLACE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN IF NEW.id IN (8, 14) THEN RETURN NULL; END IF; RETURN NEW; END';
        CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON stock FOR EACH ROW
            EXECUTE FUNCTION record_change();
        CREATE TRIGGER skip_row BEFORE INSERT OR UPDATE ON stock FOR EACH ROW
            EXECUTE FUNCTION skip_row();
        {ALL_ACTIONS};
        TABLE history;
        TABLE labels;
        SELECT count(DISTINCT number) FROM stock;
        MERGE INTO labels l USING (VALUES (99)) v (id) ON false
            WHEN NOT MATCHED THEN INSERT VALUES (id);
        DO 'DECLARE n int := 1; BEGIN MERGE INTO stock USING (SELECT) v ON id <= n + 1
            WHEN MATCHED THEN DELETE; GET DIAGNOSTICS n = ROW_COUNT; ASSERT FOUND AND n = 2; END';
        ALTER TABLE stock DROP number""",
}


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.mark.parametrize("kind", ["plain", "distributed"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_merge_matches_postgres(cluster, postgres_url, name, kind):
    compare_script(cluster, postgres_url, f"{TABLES}{SCRIPTS[name]};\nTABLE stock", kind)


def test_merge_maintains_a_global_index(cluster):
    with cluster.connect() as connection:
        run_script(connection, TABLES + "CREATE UNIQUE INDEX ON stock (amount)")
        connection.execute(f"{MERGE} WHEN MATCHED AND s.id = 5 THEN DELETE "
                           "WHEN MATCHED AND s.id = 6 THEN UPDATE SET amount = 60 "
                           "WHEN MATCHED AND s.id = 7 THEN UPDATE SET amount = 70 "
                           "WHEN NOT MATCHED AND id < 14 THEN INSERT VALUES (id, id - 6)")
        for amount, expected_id in [(5, 11), (6, 12), (7, 13), (60, 6), (70, 7)]:
            rows = connection.execute("SELECT id FROM stock WHERE amount = %s", [amount]).fetchall()
            assert rows == [(expected_id,)]
        assert get_sqlstate(connection, f"{MERGE} WHEN MATCHED AND s.id = 6 THEN DELETE "
                            "WHEN NOT MATCHED AND id = 15 THEN INSERT VALUES (id, 70)") == "23505"


@pytest.mark.parametrize("kind", ["plain", "distributed"])
@pytest.mark.parametrize("source", ["(VALUES (5)) d (id)", "deliveries d"])
def test_concurrent_merges_lose_no_update(cluster, kind, source):
    with cluster.connect() as connection:
        run_script(connection, TABLES + "DELETE FROM deliveries WHERE id <> 5", kind)

    def add_amounts(coordinator):
        with cluster.connect(coordinator % len(cluster.urls)) as connection:
            for _ in range(25):
                connection.execute(f"MERGE INTO stock s USING {source} ON s.id = d.id "
                                   "WHEN MATCHED THEN UPDATE SET amount = amount + 1 "
                                   "WHEN NOT MATCHED THEN INSERT VALUES (d.id, 0)")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add_amounts, range(4)))
    assert cluster.query_value("SELECT amount FROM stock WHERE id = 5") == 105


def test_merge_needs_the_privilege_of_each_action(cluster):
    with cluster.connect() as connection:
        run_script(connection, TABLES + "CREATE ROLE clerk; GRANT SELECT ON deliveries TO clerk;"
                   "GRANT SELECT, UPDATE ON stock TO clerk; SET ROLE clerk")
        assert get_sqlstate(connection, f"{MERGE} WHEN MATCHED THEN UPDATE SET amount = 1") is None
        for action in ["MATCHED THEN DELETE", "NOT MATCHED THEN INSERT VALUES (id)"]:
            assert get_sqlstate(connection, f"{MERGE} WHEN {action}") == "42501"


@pytest.mark.parametrize("kind, script, statement, construct", [
    ("reference", "", ALL_ACTIONS, "reference table"),
    ("distributed", "", f"{MERGE} WHEN MATCHED THEN UPDATE SET id = d.id + 100",
     "distribution column"),
    ("plain", "", f"WITH w AS (DELETE FROM deliveries) {ALL_ACTIONS}", "data-modifying"),
    ("plain", "CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL;"
     " END'; CREATE TRIGGER t AFTER UPDATE ON stock EXECUTE FUNCTION do_nothing()", ALL_ACTIONS,
     "statement-level")],
    ids=["reference_table", "distribution_column", "modifying_with", "statement_trigger"])
def test_unsupported_merges_are_refused(cluster, kind, script, statement, construct):
    with cluster.connect() as connection:
        run_script(connection, TABLES + script, kind)
        with pytest.raises(errors.FeatureNotSupported, match=construct):
            connection.execute(statement)
