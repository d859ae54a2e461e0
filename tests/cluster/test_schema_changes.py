"""Schema changes and constraints give PostgreSQL's results on every kind of table."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import run_command, wait_until
from schema_scripts import (TABLE_KINDS, compare_script, drop_all_objects, get_sqlstate,
                            run_script)


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


SCRIPTS = {
    "row_constraints": """
        CREATE TABLE t (id int PRIMARY KEY, name varchar(5) NOT NULL, flag bool DEFAULT true,
            weight numeric(7, 3) CHECK (weight > 0), day date, CONSTRAINT a_first CHECK (id < 100),
            UNIQUE (id, name));
        DISTRIBUTE t;
        INSERT INTO t (id, name, weight, day) VALUES (1, 'a', 1.5, '2027-01-02');
        INSERT INTO t (id, name, weight) VALUES (2, NULL, 1);
        INSERT INTO t (id, name) VALUES (NULL, 'b');
        INSERT INTO t (id, name, weight, day) VALUES (3, 'it''s', -1, '2027-01-03');
        INSERT INTO t (id, name, weight) VALUES (300, 'b', -1);
        INSERT INTO t (id, name) VALUES (1, 'b');
        INSERT INTO t (id, name) VALUES (1, NULL) ON CONFLICT DO NOTHING;
        INSERT INTO t (id, name) VALUES (1, 'c') ON CONFLICT (id) DO UPDATE SET weight = 0;
        INSERT INTO t (id, name) VALUES (1, 'c') ON CONFLICT (id) DO UPDATE SET name = 'd';
        INSERT INTO t (id, name) VALUES (4, 'a'), (5, 'b'), (6, NULL);
        UPDATE t SET name = NULL;
        UPDATE t SET weight = NULL RETURNING *;
        SELECT * FROM t;
    """,
    "columns": """
        CREATE TABLE t (id int PRIMARY KEY, a text CHECK (a <> 'bad'));
        DISTRIBUTE t;
        INSERT INTO t SELECT g, 'v' || g FROM generate_series(1, 20) g;
        ALTER TABLE t ADD b int, ADD c numeric(5, 2) NOT NULL DEFAULT 1.5, ADD d float8 DEFAULT 0.1;
        ALTER TABLE t ADD e timestamptz DEFAULT '2027-01-01 10:00+02', ADD f text[] DEFAULT '{x}';
        ALTER TABLE t ADD g int NOT NULL;
        ALTER TABLE t ADD g int DEFAULT -1 CHECK (g > 0);
        ALTER TABLE t ADD b int;
        ALTER TABLE t ADD IF NOT EXISTS b text;
        ALTER TABLE t ALTER c SET DEFAULT 7, ALTER d DROP DEFAULT;
        INSERT INTO t (id) VALUES (21);
        SELECT * FROM t WHERE c = 1.5 OR id = 21;
        ALTER TABLE t ALTER a SET NOT NULL;
        UPDATE t SET a = 'last' WHERE id = 21;
        ALTER TABLE t ALTER a SET NOT NULL;
        INSERT INTO t (id) VALUES (22);
        ALTER TABLE t ALTER a DROP NOT NULL;
        ALTER TABLE t ALTER id DROP NOT NULL;
        ALTER TABLE t RENAME a TO "A b";
        ALTER TABLE t RENAME b TO c;
        ALTER TABLE t RENAME missing TO x;
        ALTER TABLE t RENAME TO u;
        INSERT INTO u (id, "A b") VALUES (23, 'bad');
        SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_a_check';
        ALTER TABLE u DROP "A b", DROP e, ADD "A b" int DEFAULT 4;
        ALTER TABLE u DROP missing;
        ALTER TABLE u DROP IF EXISTS missing;
        ALTER TABLE u ALTER b TYPE bigint, ALTER c TYPE numeric(9, 2);
        INSERT INTO u (id, b, c) VALUES (24, 1e12, 123456.789);
        SELECT * FROM u;
        SELECT * FROM t;
    """,
    "constraints_on_existing_rows": """
        CREATE TABLE t (id int, a int, n numeric);
        DISTRIBUTE t;
        INSERT INTO t SELECT g, g % 5, g FROM generate_series(1, 50) g;
        INSERT INTO t VALUES (7, 2, 7.00), (NULL, 1, 0);
        ALTER TABLE t ADD CONSTRAINT positive CHECK (a > 0);
        INSERT INTO t VALUES (51, -1, 0);
        ALTER TABLE t ADD CONSTRAINT positive CHECK (a >= 0) NOT VALID;
        INSERT INTO t VALUES (52, -1, 0);
        ALTER TABLE t VALIDATE CONSTRAINT positive;
        DELETE FROM t WHERE id = 51;
        ALTER TABLE t VALIDATE CONSTRAINT positive;
        ALTER TABLE t ADD CONSTRAINT positive CHECK (true);
        ALTER TABLE t ADD UNIQUE (id, n);
        DELETE FROM t WHERE n::text = '7.00';
        ALTER TABLE t ADD PRIMARY KEY (id);
        DELETE FROM t WHERE id IS NULL;
        ALTER TABLE t ADD PRIMARY KEY (id);
        ALTER TABLE t ADD PRIMARY KEY (id, a);
        INSERT INTO t VALUES (7, 0, 0);
        UPDATE t SET a = a + 1 WHERE id < 10;
        ALTER TABLE t RENAME CONSTRAINT t_pkey TO renamed;
        INSERT INTO t VALUES (7, 0, 0);
        ALTER TABLE t DROP CONSTRAINT renamed, DROP CONSTRAINT positive;
        ALTER TABLE t DROP CONSTRAINT renamed;
        INSERT INTO t VALUES (7, -5, 0);
        INSERT INTO t VALUES (NULL, 0, 0);
        SELECT * FROM t;
    """,
    "indexes": """
        CREATE TABLE t (id int, a int, name text) WITH (fillfactor = 90);
        DISTRIBUTE t;
        INSERT INTO t VALUES (1, 0, 'x'), (1, 1, 'X'), (2, 2, NULL), (2, 3, NULL);
        CREATE INDEX ON t (a DESC, name);
        CREATE INDEX ON t ((10 / a));
        CREATE INDEX ON t ((10 / a)) WHERE a <> 0;
        CREATE UNIQUE INDEX ON t (id, lower(name));
        CREATE UNIQUE INDEX ON t (id, lower(name)) WHERE a > 0;
        CREATE UNIQUE INDEX by_name ON t (id, name) INCLUDE (a);
        CREATE INDEX by_name ON t (a);
        CREATE INDEX IF NOT EXISTS by_name ON t (a);
        CREATE INDEX ON t (missing);
        CREATE INDEX ON t ((random() + a));
        INSERT INTO t VALUES (1, 0, 'X');
        INSERT INTO t VALUES (3, 5, 'y'), (3, 6, 'Y');
        SELECT indexname FROM pg_indexes WHERE tablename = 't';
        ALTER TABLE t ADD CONSTRAINT adopted UNIQUE USING INDEX by_name;
        DROP INDEX adopted;
        ALTER TABLE t DROP CONSTRAINT adopted;
        DROP INDEX t_id_lower_idx, missing;
        DROP INDEX IF EXISTS t_id_lower_idx, missing;
        INSERT INTO t VALUES (1, 5, 'x');
        ALTER TABLE t DROP a;
        SELECT indexname FROM pg_indexes WHERE tablename = 't';
        VACUUM ANALYZE t;
        ANALYZE;
        VACUUM missing;
        SELECT * FROM t;
    """,
    "foreign_keys": """
        CREATE TABLE parent (id int, k int, PRIMARY KEY (id, k));
        DISTRIBUTE parent;
        CREATE TABLE child (id int, k int, FOREIGN KEY (id, k) REFERENCES parent);
        DISTRIBUTE child;
        CREATE TABLE cascading (id int, k int, n int, UNIQUE (id, n));
        DISTRIBUTE cascading;
        CREATE TABLE leaf (id int, n int,
            FOREIGN KEY (id, n) REFERENCES cascading (id, n) ON DELETE RESTRICT);
        DISTRIBUTE leaf;
        INSERT INTO parent SELECT g, 1 FROM generate_series(1, 10) g;
        INSERT INTO child VALUES (1, 1), (99, NULL);
        INSERT INTO child VALUES (2, 1), (2, 2);
        UPDATE child SET k = 5 WHERE id = 1;
        DELETE FROM parent WHERE id = 1;
        UPDATE parent SET k = 2 WHERE id = 1;
        UPDATE parent SET k = k WHERE id = 1;
        INSERT INTO cascading VALUES (3, 1, 1), (3, 1, 2), (4, 1, 1), (5, 1, 1), (6, 9, 1);
        ALTER TABLE cascading ADD FOREIGN KEY (id, k) REFERENCES parent;
        DELETE FROM cascading WHERE id = 6;
        ALTER TABLE cascading ADD FOREIGN KEY (id, k) REFERENCES parent
            ON DELETE CASCADE ON UPDATE CASCADE;
        INSERT INTO leaf VALUES (5, 1);
        DELETE FROM parent WHERE id = 3;
        UPDATE parent SET k = 8 WHERE id = 4;
        DELETE FROM parent WHERE id IN (4, 5);
        SELECT * FROM cascading;
        ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent (id);
        ALTER TABLE child ADD CONSTRAINT whole FOREIGN KEY (id, k) REFERENCES parent MATCH FULL;
        TRUNCATE parent;
        DROP TABLE parent;
        ALTER TABLE parent DROP CONSTRAINT parent_pkey;
        TRUNCATE cascading CASCADE;
        SELECT count(*) FROM leaf;
        DROP TABLE parent CASCADE;
        INSERT INTO child VALUES (50, 50);
        SELECT * FROM child;
    """,
    "self_reference": """
        CREATE TABLE node (id int, k int, up int, PRIMARY KEY (id, k),
            FOREIGN KEY (id, up) REFERENCES node (id, k));
        DISTRIBUTE node;
        INSERT INTO node VALUES (1, 3, 2), (1, 2, 1), (1, 1, NULL);
        DELETE FROM node WHERE k = 2;
        UPDATE node SET k = k + 10, up = up + 10;
        DELETE FROM node;
        ALTER TABLE node DROP CONSTRAINT node_id_up_fkey,
            ADD FOREIGN KEY (id, up) REFERENCES node ON DELETE CASCADE;
        INSERT INTO node SELECT 1, g, nullif(g - 1, 0) FROM generate_series(1, 1500) g;
        DELETE FROM node WHERE k = 3;
        SELECT * FROM node;
    """,
    "sequences": """
        CREATE TABLE t (id serial PRIMARY KEY, a bigint GENERATED ALWAYS AS IDENTITY (START 10),
            b text);
        DISTRIBUTE t;
        BEGIN;
        INSERT INTO t (b) VALUES ('x'), ('y') RETURNING *;
        COMMIT;
        INSERT INTO t (a) VALUES (1);
        TRUNCATE t RESTART IDENTITY;
        INSERT INTO t (b) VALUES ('z') RETURNING *;
        CREATE SEQUENCE s AS smallint INCREMENT -2 MAXVALUE 50;
        CREATE SEQUENCE s;
        CREATE SEQUENCE invalid MINVALUE 5 MAXVALUE 5;
        SELECT nextval('s');
        ALTER SEQUENCE s RESTART WITH 20;
        ALTER SEQUENCE s RESTART WITH 60;
        SELECT nextval('s');
        ALTER TABLE t ADD c int, ALTER c SET DEFAULT nextval('s');
        ALTER SEQUENCE s RENAME TO renamed;
        SELECT column_default FROM information_schema.columns WHERE table_name = 't';
        DROP SEQUENCE renamed;
        DROP SEQUENCE t_a_seq;
        DROP SEQUENCE renamed CASCADE;
        DROP TABLE t;
        SELECT nextval('t_id_seq');
    """,
    "distribution_with_rows": """
        CREATE TABLE parent (id bigint PRIMARY KEY, dropped int, note text CHECK (note <> ''));
        CREATE TABLE child (id bigint REFERENCES parent ON DELETE CASCADE, n numeric);
        CREATE INDEX ON child (n);
        INSERT INTO parent SELECT g, 0, 'note ' || g FROM generate_series(1, 10000) g;
        INSERT INTO child SELECT g % 5000 + 1, g / 7.0 FROM generate_series(1, 9000) g;
        ALTER TABLE parent DROP dropped;
        BEGIN;
        ALTER TABLE child ADD extra text DEFAULT 'initial', ADD PRIMARY KEY (id, n);
        DISTRIBUTE child;
        DISTRIBUTE parent;
        COMMIT;
        SELECT count(*), sum(id), min(note) FROM parent;
        SELECT count(*), sum(n), min(extra) FROM child;
        SELECT * FROM parent JOIN child USING (id) WHERE id = 77;
        INSERT INTO parent VALUES (77, 'x');
        INSERT INTO child VALUES (20000, 1);
        DELETE FROM parent WHERE id < 100;
        SELECT count(*) FROM child;
    """,
    "transactions": """
        BEGIN;
        CREATE TABLE t (id int PRIMARY KEY);
        ALTER TABLE t ADD a text;
        DISTRIBUTE t;
        SAVEPOINT before;
        ALTER TABLE t ADD undone int;
        ROLLBACK TO before;
        CREATE INDEX ON t (a);
        SELECT relname FROM pg_class WHERE relname LIKE 't\\_%';
        COMMIT;
        INSERT INTO t SELECT g, 'a' FROM generate_series(1, 9) g;
        BEGIN;
        ALTER TABLE t RENAME a TO b;
        SELECT b FROM t;
        DROP TABLE t;
        CREATE TABLE t (other int);
        ROLLBACK;
        BEGIN;
        TRUNCATE t;
        SELECT count(*) FROM t;
        INSERT INTO t VALUES (1, 'undone');
        ROLLBACK;
        SELECT * FROM t;
        BEGIN;
        TRUNCATE t;
        INSERT INTO t VALUES (1, 'new'), (20, 'new');
        COMMIT;
        SELECT * FROM t;
        BEGIN;
        TRUNCATE t;
        ALTER TABLE t ADD c int NOT NULL;
        COMMIT;
        SELECT * FROM t;
    """,
}


@pytest.mark.parametrize("kind", TABLE_KINDS)
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_matches_postgresql(cluster, postgres_url, name, kind):
    compare_script(cluster, postgres_url, SCRIPTS[name], kind)


@pytest.mark.sanitizers
def test_invalid_definitions_match_postgresql(cluster, postgres_url):
    compare_script(cluster, postgres_url, """
        CREATE TABLE t (a int, a int);
        CREATE TABLE t (a int PRIMARY KEY, b int PRIMARY KEY);
        CREATE TABLE t (a int, PRIMARY KEY (b));
        CREATE TABLE t (a int, UNIQUE (a, a));
        CREATE TABLE t (a int NULL NOT NULL);
        CREATE TABLE t (a serial DEFAULT 1);
        CREATE TABLE t (a json PRIMARY KEY);
        CREATE TABLE t (a int DEFAULT 'x');
        CREATE TABLE t (a int CHECK (a));
        CREATE TABLE t (a int REFERENCES missing);
        CREATE TABLE t (a int PRIMARY KEY, b text REFERENCES t);
        CREATE TABLE t (a int, b int REFERENCES t);
        CREATE TABLE t (a text GENERATED ALWAYS AS IDENTITY);
        CREATE TABLE t (xmin int);
        CREATE TABLE t (a int) WITH (speed = 1);
        CREATE TABLE missing.t (a int);
        CREATE TABLE public.t (a int PRIMARY KEY UNIQUE, b int CHECK (b > 0) CHECK (b < 9),
            CHECK (a > b));
        SELECT conname FROM pg_constraint WHERE conname LIKE 't\\_%';
        CREATE TABLE t (a int);
        CREATE TABLE IF NOT EXISTS t (c int);
        CREATE TABLE t_pkey (a int);
        DROP TABLE t_pkey;
        DROP INDEX t;
        DROP TABLE missing;
        ALTER TABLE IF EXISTS missing ADD a int;
        COMMENT ON COLUMN t.b IS 'it''s b';
        SELECT col_description('t'::regclass, 2);
    """)


@pytest.mark.parametrize("statement", [
    "CREATE TEMPORARY TABLE u (a int)",
    "CREATE TABLE u (a int) PARTITION BY RANGE (a)",
    "CREATE TABLE u () INHERITS (t)",
    "CREATE TABLE u (a int UNIQUE DEFERRABLE)",
    "CREATE TABLE u (a text COLLATE \"en_US\")",
    "CREATE INDEX ON t USING gist (a)",
    "CREATE UNIQUE INDEX ON t USING hash (a)",
    "ALTER TABLE t DROP id",
    "ALTER TABLE t ADD b serial",
    "ALTER TABLE t ADD b float8 DEFAULT random()",
    "ALTER TABLE t ALTER id TYPE text",
    "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t",
    "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES plain",
])
def test_unsupported_statement_is_refused_without_effect(cluster, statement):
    with cluster.connect() as connection:
        run_script(connection, """
            CREATE TABLE plain (id int PRIMARY KEY);
            CREATE TABLE t (id int PRIMARY KEY, a int);
            DISTRIBUTE t;
            INSERT INTO t VALUES (1, 1);
        """)
        assert get_sqlstate(connection, statement) == "0A000"
    assert cluster.query("SELECT * FROM t") == [(1, 1)]


@pytest.mark.parametrize("template", [
    "ALTER TABLE t ADD CONSTRAINT x CHECK ({expression} > 0)",
    "CREATE INDEX x ON t (({expression}))",
    "CREATE UNIQUE INDEX x ON t (id) WHERE {expression} > 0",
    "CREATE INDEX x ON t (id) WHERE {expression} = ANY (list)",
])
def test_an_expression_at_the_depth_limit_never_disables_a_shard(cluster, template):
    with cluster.connect() as connection:
        run_script(connection, """
            SET statement_timeout = '10s';
            CREATE TABLE t (id int, list int[]);
            DISTRIBUTE t;
            INSERT INTO t VALUES (1, '{1}');
        """)
        for depth in range(0, 60):
            sqlstate = get_sqlstate(
                connection, template.format(expression="abs(" * depth + "id" + ")" * depth))
            assert sqlstate in (None, "0A000", "54001")
            connection.execute("INSERT INTO t VALUES (%s, '{1}')", [depth + 2])
            connection.execute("ALTER TABLE t DROP CONSTRAINT IF EXISTS x; DROP INDEX IF EXISTS x")
        assert sqlstate is not None
    cluster.assert_placements_match()


def test_distribution_arguments_choose_the_colocation_group(cluster):
    def get_shard_ids(table):
        return [cluster.query_value("SELECT get_shard_id_for_distribution_column(%s, %s)",
                                    [table, str(key)]) for key in range(60)]

    with cluster.connect() as connection:
        for name in ("a", "b", "c", "d", '"E f"'):
            connection.execute(f"CREATE TABLE {name} (id int, name text)")
        connection.execute("SELECT create_distributed_table(%s, %s, shard_count => %s)",
                           ["a", "id", 3])
        connection.execute("SELECT create_distributed_table('b', 'id', colocate_with => 'a')")
        connection.execute("SELECT create_distributed_table('public.c', 'id', shard_count => 3)")
        connection.execute("SELECT create_distributed_table('d', 'id', colocate_with => 'none')")
        for arguments, sqlstate in [("'a', 'id'", "42P16"), ("'missing', 'id'", "42P01"),
                                    ("'\"E f\"', 'missing'", "42703"),
                                    ("'\"E f\"', 'name', colocate_with => 'a'", "42804"),
                                    ("'\"E f\"', 'id', shard_count => 0", "22023")]:
            assert get_sqlstate(
                connection, f"SELECT create_distributed_table({arguments})") == sqlstate
    assert len(set(get_shard_ids("a"))) == 3
    assert get_shard_ids("a") == get_shard_ids("b") == get_shard_ids("c")
    assert set(get_shard_ids("d")).isdisjoint(get_shard_ids("a"))
    cluster.query("DROP TABLE a, b, c, d")
    assert cluster.query_value("SELECT count(*) FROM kintsugi.shards") == 1


def test_a_plain_table_holds_no_reference_to_a_distributed_one(cluster):
    with cluster.connect() as connection:
        run_script(connection, """
            CREATE TABLE parent (id int PRIMARY KEY);
            CREATE TABLE child (id int REFERENCES parent);
            INSERT INTO parent VALUES (1);
            INSERT INTO child VALUES (1);
        """)
        distribute = "SELECT create_distributed_table('parent', 'id')"
        assert get_sqlstate(connection, distribute) == "0A000"
        assert cluster.query_value("SELECT count(*) FROM kintsugi.shards") == 1
        connection.execute("DELETE FROM child")
        connection.execute(distribute)
        assert get_sqlstate(connection, "INSERT INTO child VALUES (1)") == "0A000"
        connection.execute("SELECT create_distributed_table('child', 'id')")
        connection.execute("INSERT INTO child VALUES (1)")
        assert get_sqlstate(connection, "INSERT INTO child VALUES (2)") == "23503"


def test_a_violation_at_commit_rolls_back_the_whole_transaction(cluster):
    with cluster.connect() as connection:
        run_script(connection, """
            CREATE TABLE t (id int, a int);
            DISTRIBUTE t;
            INSERT INTO t SELECT g, g FROM generate_series(1, 100) g WHERE g <> 77;
            BEGIN;
            CREATE TABLE u (id int);
            ALTER TABLE t ADD b int, ADD CHECK (a <> 77);
        """)
        cluster.query("INSERT INTO t VALUES (77, 77)")
        assert get_sqlstate(connection, "COMMIT") == "23514"
        assert get_sqlstate(connection, "SELECT * FROM u") == "42P01"
        assert get_sqlstate(connection, "SELECT b FROM t") == "42703"
        connection.execute("UPDATE t SET a = 77")
    assert cluster.query("SELECT * FROM kintsugi.locks") == []


def test_a_transaction_is_replayed_after_concurrent_schema_changes(cluster):
    with cluster.connect(0) as first, cluster.connect(1) as second:
        run_script(first, "CREATE TABLE t (id int);\n BEGIN;\n ALTER TABLE t ADD a int;\n")
        second.execute("ALTER TABLE t ADD b int")
        first.execute("COMMIT")
        assert [column.name for column in second.execute("TABLE t").description] == ["id", "b", "a"]
        run_script(first, "BEGIN;\n CREATE TABLE u (id int);\n")
        second.execute("CREATE TABLE u (other int)")
        assert get_sqlstate(first, "COMMIT") == "42P07"


@pytest.mark.parametrize("setting, sqlstate", [("lock_timeout", "55P03"),
                                               ("statement_timeout", "57014")])
@pytest.mark.parametrize("change", ["ADD b int", "ADD CHECK (id > 0)"])
def test_a_timeout_ends_a_wait_for_an_open_transaction(cluster, setting, sqlstate, change):
    with cluster.connect(0) as holder, cluster.connect(1) as changer:
        run_script(holder, "CREATE TABLE t (id int);\n BEGIN;\n INSERT INTO t VALUES (1);\n")
        changer.execute(f"SET {setting} = 300")
        assert get_sqlstate(changer, f"ALTER TABLE t {change}") == sqlstate
        run_script(holder, "INSERT INTO t VALUES (-1);\n COMMIT;\n")
    assert cluster.query("SELECT * FROM t ORDER BY 1") == [(-1,), (1,)]


def test_a_write_after_a_locking_read_does_not_deadlock_with_a_rebuild(cluster):
    with ThreadPoolExecutor() as pool, cluster.connect(0) as holder, cluster.connect(0) as writer:
        run_script(holder, """
            CREATE TABLE t (id int);
            DISTRIBUTE t;
            INSERT INTO t VALUES (1);
            SET statement_timeout = 20000;
            BEGIN;
        """)
        holder.execute("SELECT * FROM t WHERE id = 1 FOR UPDATE")
        rebuild = pool.submit(cluster.query, "ALTER TABLE t ADD PRIMARY KEY (id)")
        writer.execute("SET lock_timeout = 50")
        wait_until(lambda: get_sqlstate(writer, "DELETE FROM t WHERE id = 2") == "55P03",
                   description="the rebuild blocks writes")
        assert get_sqlstate(holder, "DELETE FROM t WHERE id = 1") == "40001"
        holder.execute("ROLLBACK")
        rebuild.result()
    assert cluster.query("SELECT * FROM t") == [(1,)]


def test_pgbench_initializes_twice(cluster):
    for _ in range(2):
        run_command("pgbench", "--initialize", "--foreign-keys", cluster.url)
    assert cluster.query_value("SELECT count(*) FROM pgbench_accounts") == 100000
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.query("INSERT INTO pgbench_accounts (aid) VALUES (5)")


def test_roles_need_passwords_and_privileges(cluster):
    def connect_as(user, password):
        return cluster.connect(1, user=user, password=password)

    with cluster.connect() as administrator:
        run_script(administrator, """
            CREATE TABLE t (id int PRIMARY KEY);
            DISTRIBUTE t;
            CREATE ROLE readers;
            CREATE USER ann PASSWORD 'first';
        """)
        for user, password in [("ann", "wrong"), ("readers", "first")]:
            with pytest.raises(psycopg.OperationalError):
                connect_as(user, password)
        with connect_as("ann", "first") as ann:
            for statement in ["SELECT * FROM t", "TRUNCATE t", "DROP TABLE t", "CREATE ROLE x",
                              "ALTER TABLE t ADD a int", "CREATE TABLE u (id int)",
                              "GRANT ALL ON t TO ann", "GRANT readers TO ann",
                              "ALTER ROLE ann SUPERUSER", "ALTER ROLE kintsugi PASSWORD 'x'"]:
                assert get_sqlstate(ann, statement) == "42501", statement
            run_script(administrator, """
                GRANT SELECT ON ALL TABLES IN SCHEMA public TO readers;
                GRANT readers TO ann;
                GRANT CREATE ON SCHEMA public TO ann;
            """)
            assert get_sqlstate(ann, "SELECT * FROM t") is None
            assert get_sqlstate(ann, "INSERT INTO t VALUES (1)") == "42501"
            assert get_sqlstate(ann, "CREATE TABLE u (id int REFERENCES t)") == "42501"
            run_script(ann, """
                CREATE TABLE u (id serial);
                DISTRIBUTE u;
                INSERT INTO u DEFAULT VALUES;
                ALTER USER ann PASSWORD 'second';
            """)
            administrator.execute("REVOKE SELECT ON t FROM readers")
            assert get_sqlstate(ann, "SELECT * FROM t") == "42501"
        connect_as("ann", "second").close()
        assert get_sqlstate(administrator, "GRANT ann TO readers") == "0LP01"
        assert get_sqlstate(administrator, "DROP ROLE ann") == "2BP01"
        run_script(administrator, """
            ALTER TABLE u OWNER TO kintsugi;
            REVOKE ALL ON SCHEMA public FROM ann;
            DROP ROLE ann, readers;
        """)
        with pytest.raises(psycopg.OperationalError):
            connect_as("ann", "second")
