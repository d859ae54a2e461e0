"""Runs stock PostgreSQL clients and drivers against a cluster."""

import asyncio
import datetime
import re
import shutil
import uuid
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import asyncpg
import psycopg
import pytest
import sqlalchemy
from psycopg.types.json import Jsonb
from sqlalchemy import orm

from harness import run_command

CLIENTS = Path(__file__).parent / "clients"
JDBC_DRIVER = "/usr/share/java/postgresql.jar"
VALUES = {
    "boolean": True, "smallint": -32768, "integer": 7, "bigint": 2**63 - 1, "real": 1.5,
    "double precision": 0.1, "numeric": Decimal("-1234567890123456789.0120"), "text": "Z\u00fcrich",
    "bytea": b"\0\xff", "uuid": uuid.UUID(int=5), "date": datetime.date(2024, 2, 29),
    "time": datetime.time(23, 59, 59, 5), "timestamp": datetime.datetime(1999, 12, 31, 1, 2, 3),
    "timestamptz": datetime.datetime(2024, 2, 29, 12, tzinfo=datetime.timezone.utc),
    "interval": datetime.timedelta(days=3, microseconds=7), "integer[]": [1, None, 3],
    "text[]": ["a,b", '"'],
}
VALUE_COLUMNS = ", ".join(f"c{i} {type_name}" for i, type_name in enumerate(VALUES))


def test_psql_runs_a_script_with_copy(module_cluster, tmp_path):
    script = f"""
        CREATE TABLE psql_items (id integer PRIMARY KEY, name text);
        SELECT create_distributed_table('psql_items', 'id') \\gset
        COPY psql_items FROM STDIN (FORMAT csv);\n1,one\n2,two\n\\.
        \\copy psql_items TO '{tmp_path}/items.csv' CSV
        \\set FETCH_COUNT 1
        SELECT name FROM psql_items ORDER BY id;
    """
    result = run_command("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", module_cluster.url, input=script)
    assert result.stdout == "one\ntwo\n"
    assert sorted((tmp_path / "items.csv").read_text().split()) == ["1,one", "2,two"]


@pytest.fixture(scope="module")
def pgbench_cluster(module_cluster):
    run_command("pgbench", "--initialize", "--foreign-keys", "--scale=2", module_cluster.url)
    assert module_cluster.query_value("SELECT count(*) FROM pgbench_accounts") == 200000
    return module_cluster


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("script", ["tpcb-like", "simple-update", "select-only"])
def test_pgbench_runs_its_built_in_script(pgbench_cluster, script, protocol):
    def get_balance():
        return pgbench_cluster.query_value("SELECT sum(abalance) FROM pgbench_accounts")

    initial_balance = get_balance()
    result = run_command("pgbench", f"--builtin={script}", f"--protocol={protocol}", "--client=4",
                         "--transactions=50", pgbench_cluster.url)
    assert re.search("actually processed: 200/200", result.stdout), result.stdout
    assert "error" not in result.stderr.lower()
    history = pgbench_cluster.query("SELECT count(*), coalesce(sum(delta), 0) FROM pgbench_history")
    assert history == [(0 if script == "select-only" else 200, get_balance() - initial_balance)]


def test_pgbench_initializes_on_the_server(start_cluster):
    cluster = start_cluster(workers=3)
    run_command("pgbench", "--initialize", "--init-steps=dtGvp", cluster.url)
    assert cluster.query_value("SELECT count(*) FROM pgbench_accounts") == 100000


@pytest.mark.parametrize("is_binary", [False, True])
def test_psycopg_round_trips_every_type(module_cluster, is_binary):
    table = f"psycopg_values_{is_binary}"
    placeholders = ", ".join(["%b" if is_binary else "%t"] * (len(VALUES) + 1))
    with module_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {table} ({VALUE_COLUMNS}, body jsonb)")
        cursor = connection.cursor(binary=is_binary)
        cursor.execute(f"INSERT INTO {table} VALUES ({placeholders})",
                       [*VALUES.values(), Jsonb({"a": [1]})])
        rows = cursor.execute(f"SELECT * FROM {table}").fetchall()
        assert rows == [(*VALUES.values(), {"a": [1]})]


def test_psycopg_pipelines_and_fetches_from_a_server_cursor(module_cluster):
    module_cluster.query("CREATE TABLE psycopg_items (id integer PRIMARY KEY)")
    module_cluster.query("SELECT create_distributed_table('psycopg_items', 'id')")
    insert = "INSERT INTO psycopg_items VALUES (%s)"
    with module_cluster.connect(autocommit=False) as connection:
        connection.cursor().executemany(insert, [(i,) for i in range(1000)])
        with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
            connection.execute(insert, [1000])
            connection.execute(insert, [0])
        connection.commit()
        with connection.cursor("items") as cursor:
            cursor.execute("SELECT id FROM psycopg_items WHERE id >= %s ORDER BY id", [10])
            assert list(cursor) == [(i,) for i in range(10, 1000)]


async def use_asyncpg_pool(url):
    placeholders = ", ".join(f"${i + 1}" for i in range(len(VALUES) + 1))
    async with asyncpg.create_pool(url, min_size=2, max_size=4) as pool:
        await pool.execute(f"CREATE TABLE asyncpg_items (id integer PRIMARY KEY, {VALUE_COLUMNS})")
        await pool.execute("SELECT create_distributed_table('asyncpg_items', 'id')")
        records = [(i, *VALUES.values()) for i in range(60)]
        insert = f"INSERT INTO asyncpg_items VALUES ({placeholders})"
        await asyncio.gather(*(pool.execute(insert, *record) for record in records[:20]))
        await pool.executemany(insert, records[20:40])
        async with pool.acquire() as connection:
            await connection.copy_records_to_table("asyncpg_items", records=records[40:])
            async with connection.transaction():
                cursor = connection.cursor("SELECT * FROM asyncpg_items ORDER BY id", prefetch=7)
                assert [tuple(row) async for row in cursor] == records
            select = "SELECT * FROM asyncpg_items WHERE id = ANY($1) ORDER BY id"
            assert tuple(await connection.fetchrow(select, [5, 3])) == records[3]
            await connection.execute("ALTER TABLE asyncpg_items ADD COLUMN extra integer")
            assert tuple(await connection.fetchrow(select, [5])) == (*records[5], None)
            with pytest.raises(asyncio.TimeoutError):
                await connection.execute("SELECT pg_sleep(30)", timeout=0.3)
            assert await connection.fetchval("SELECT count(*) FROM asyncpg_items") == 60


def test_asyncpg_works_through_its_pool(module_cluster):
    asyncio.run(use_asyncpg_pool(module_cluster.url))


def test_jdbc(module_cluster):
    url = urlsplit(module_cluster.url)
    result = run_command("java", "-cp", JDBC_DRIVER, CLIENTS / "JdbcClient.java",
                         f"jdbc:postgresql://{url.hostname}:{url.port}{url.path}", url.username,
                         url.password)
    assert result.stdout == "ok\n"


def test_node_postgres(module_cluster, tmp_path):
    directory = shutil.copytree(CLIENTS, tmp_path / "clients")
    run_command("npm", "ci", "--ignore-scripts", "--no-audit", cwd=directory)
    assert run_command("node", "node_client.js", module_cluster.url, cwd=directory).stdout == "ok\n"


Base = orm.declarative_base()


class Author(Base):
    __tablename__ = "authors"
    id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
    name = sqlalchemy.Column(sqlalchemy.String(50), nullable=False, unique=True)
    books = orm.relationship("Book", cascade="all, delete-orphan", order_by="Book.title")


class Book(Base):
    __tablename__ = "books"
    id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
    author_id = sqlalchemy.Column(sqlalchemy.ForeignKey("authors.id"), index=True)
    title = sqlalchemy.Column(sqlalchemy.Text)
    price = sqlalchemy.Column(sqlalchemy.Numeric(6, 2))
    added_at = sqlalchemy.Column(sqlalchemy.DateTime, server_default=sqlalchemy.func.now())


def test_sqlalchemy_creates_inserts_queries_and_reflects(module_cluster):
    engine = sqlalchemy.create_engine(module_cluster.url, pool_pre_ping=True, future=True)
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session:
        session.add(Author(name="Ada", books=[Book(title="B", price=2), Book(title="A", price=1)]))
        session.add(Author(name="Bo", books=[Book(title="C", price=Decimal("9.99"))]))
        session.commit()
        totals = (session.query(Author.name, sqlalchemy.func.sum(Book.price)).join(Author.books)
                  .group_by(Author.name).order_by(Author.name).all())
        assert totals == [("Ada", Decimal("3.00")), ("Bo", Decimal("9.99"))]
        authors = session.query(Author).options(orm.joinedload(Author.books))
        ada = authors.filter_by(name="Ada").one()
        assert [book.title for book in ada.books] == ["A", "B"]
        session.delete(ada)
        session.commit()
        assert session.query(Book).count() == 1
    books = sqlalchemy.Table("books", sqlalchemy.MetaData(), autoload_with=engine)
    assert books.columns.keys() == Book.__table__.columns.keys()
    assert [key.target_fullname for key in books.foreign_keys] == ["authors.id"]
    assert [index.name for index in books.indexes] == ["ix_books_author_id"]
    Base.metadata.drop_all(engine)
    assert not sqlalchemy.inspect(engine).has_table("books")
    engine.dispose()
