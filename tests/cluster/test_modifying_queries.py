"""Data-modifying WITH queries beside foreign keys' actions."""


def test_a_statement_never_sees_the_cascade_of_its_own_with_query(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE parents (id integer PRIMARY KEY)")
        connection.execute("CREATE TABLE children (id int REFERENCES parents ON DELETE CASCADE)")
        connection.execute("INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1)")
        deletion = "WITH deleted AS (DELETE FROM parents RETURNING id) "
        assert connection.execute(deletion + "SELECT count(*) FROM children").fetchall() == [(1,)]
        assert connection.execute("SELECT * FROM children").fetchall() == []
