"""A large COPY into a table that references itself is sent in batches, and checked at its end."""

import pytest
from psycopg import errors

from harness import manage_clusters
from limit_checks import MIB, start_pair

ROW_COUNT = 4000


@pytest.fixture(scope="module")
def cluster():
    with manage_clusters() as start:
        yield start_pair(start, max_statement_memory_bytes=32 * MIB)


def create_comments(connection, shard_count=None, key_options=""):
    connection.execute("DROP TABLE IF EXISTS comments")
    connection.execute("CREATE TABLE comments (topic int, id int, parent_id int, body text, "
                       "PRIMARY KEY (topic, id), CONSTRAINT parent_key "
                       f"FOREIGN KEY (topic, parent_id) REFERENCES comments {key_options})")
    if shard_count:
        connection.execute("SELECT create_distributed_table('comments', 'topic', "
                           f"shard_count => {shard_count})")


def copy_comments(connection, first_line="", last_line=""):
    """Each row references the last one of its topic."""
    with connection.cursor().copy("COPY comments FROM STDIN") as copy:
        copy.write(first_line + "".join(
            f"{row_id % 4}\t{row_id}\t{ROW_COUNT - 4 + row_id % 4}\t{'x' * 5000}\n"
            for row_id in range(ROW_COUNT)) + last_line)


def count_comments(connection):
    return connection.execute("SELECT count(*) FROM comments").fetchone()[0]


@pytest.mark.parametrize("shard_count", [None, 4])
@pytest.mark.parametrize("key_options", ["", "DEFERRABLE"])
def test_only_a_parent_that_never_arrives_is_a_violation(cluster, shard_count, key_options):
    with cluster.connect() as connection:
        create_comments(connection, shard_count, key_options)
        with pytest.raises(errors.ForeignKeyViolation, match=r"(?s)parent_key.*=\(1, -2\)"):
            copy_comments(connection, first_line="1\t-1\t-2\ta\n")
        with pytest.raises(errors.UniqueViolation, match=f"line {ROW_COUNT + 1}"):
            copy_comments(connection, last_line="0\t0\t0\ta\n")
        assert count_comments(connection) == 0
        with connection.transaction():
            with pytest.raises(errors.ForeignKeyViolation), connection.transaction():
                copy_comments(connection, last_line="1\t-1\t-2\ta\n")
            with pytest.raises(errors.UniqueViolation), connection.transaction():
                copy_comments(connection, "1\t-1\t-2\ta\n", "0\t0\t0\ta\n")
            copy_comments(connection)
        assert count_comments(connection) == ROW_COUNT
    cluster.assert_placements_match()


def test_a_deferred_key_is_checked_at_the_commit(cluster):
    with cluster.connect() as connection:
        create_comments(connection, key_options="INITIALLY DEFERRED")
        with pytest.raises(errors.ForeignKeyViolation):
            copy_comments(connection, first_line="1\t-1\t-2\ta\n")
        with connection.transaction():
            copy_comments(connection, first_line="1\t-1\t-2\ta\n")
            connection.execute("INSERT INTO comments VALUES (1, -2)")
        assert count_comments(connection) == ROW_COUNT + 2


def test_other_keys_and_new_tables_are_checked_too(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE topics (id int PRIMARY KEY)")
        connection.execute("SELECT create_reference_table('topics')")
        connection.execute("INSERT INTO topics VALUES (0), (1), (2)")
        with pytest.raises(errors.ForeignKeyViolation), connection.transaction():
            create_comments(connection)
            copy_comments(connection, first_line="1\t-1\t-2\ta\n")
        create_comments(connection, shard_count=4)
        connection.execute("ALTER TABLE comments ADD FOREIGN KEY (topic) REFERENCES topics")
        with pytest.raises(errors.ForeignKeyViolation, match="topics"):
            copy_comments(connection)
        connection.execute("INSERT INTO topics VALUES (3)")
        copy_comments(connection)
        assert count_comments(connection) == ROW_COUNT
    cluster.assert_placements_match()
