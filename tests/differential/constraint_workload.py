"""Upserts, referential actions and data-modifying WITH queries on a chain of three tables.

Each table has the integer columns k, id, parent_id, a and b, and (k, parent_id) references the
previous table. Values are few, so that most statements meet a constraint. A write assigns only
constants to the unique columns of several rows, so the order of rows never decides its outcome.
"""

from statement import Statement
from tables import TABLE_KINDS, distribute_table

ACTIONS = ["NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "CASCADE"]
UNIQUE_KEYS = ["k, a", "k, a, b", "b, k, a", "k, a, a", "k, b, k", "k, (a + 1)", "k, a, (b % 2)"]
COLUMNS = ["k", "id", "parent_id", "a", "b"]


class ConstraintWorkload:
    def __init__(self, random, prefix):
        self._random = random
        self._names = [f"{prefix}_{index}" for index in range(3)]
        self._arbiters = {name: ["(k, id)", "(id, k)"] for name in self._names}

    def _create_tables(self):
        random = self._random
        kind = random.choice(TABLE_KINDS)
        for name in self._names:
            columns = [f"{column} {random.choice(['integer', 'integer', 'bigint'])}"
                       for column in COLUMNS[1:]] + ["k integer"]
            random.shuffle(columns)
            yield Statement("schema", f"CREATE TABLE {name} ({', '.join(columns)}, "
                                      f"{random.choice(['PRIMARY KEY', 'UNIQUE'])} "
                                      f"{random.choice(self._arbiters[name])})")
            yield from distribute_table(name, kind, "k")
            for keys in random.choices(UNIQUE_KEYS, k=random.choice([0, 1, 2, 3])):
                arbiter = f"({keys}){random.choice(['', '', ' WHERE b > 1'])}"
                self._arbiters[name].append(arbiter)
                yield Statement("schema", f"CREATE UNIQUE INDEX ON {name} {arbiter}")
        # In a cycle with actions, the outcome would depend on the order of the triggers.
        is_cyclic = random.random() < 0.2
        actions = ["NO ACTION"] if is_cyclic else ACTIONS + ["SET NULL"] * (kind != "distributed")
        for index in range(0 if is_cyclic else 1, 3):
            yield Statement("schema", f"ALTER TABLE {self._names[index]} ADD FOREIGN KEY "
                                      f"(k, parent_id) REFERENCES {self._names[index - 1]} (k, id) "
                                      f"ON DELETE {random.choice(actions)} "
                                      f"ON UPDATE {random.choice(actions)}")

    def _generate_value(self, column):
        if column != "id" and self._random.random() < (0.3 if column == "parent_id" else 0.1):
            return "NULL"
        return str(self._random.randrange(4))

    def _generate_conflict_clause(self, name):
        random = self._random
        arbiter = random.choice(self._arbiters[name])
        assignments = ", ".join(
            f"{column} = " + random.choice([
                f"excluded.{column}", f"(t.{column} + 1) % 5", self._generate_value(column),
                f"(SELECT count(*) FROM {random.choice(self._names)} s WHERE s.k = t.k)"])
            for column in random.sample(COLUMNS[1:], random.randint(1, 2)))
        condition = random.choice(["", "", " WHERE t.a < excluded.a", " WHERE excluded.b <> 1"])
        update = f" ON CONFLICT {arbiter} DO UPDATE SET {assignments}{condition}"
        return random.choice(["", " ON CONFLICT DO NOTHING", f" ON CONFLICT {arbiter} DO NOTHING",
                              update, update])

    def _generate_insert(self, name, key, max_row_count):
        rows = [", ".join([str(key), *map(self._generate_value, COLUMNS[1:])])
                for _ in range(self._random.randint(1, max_row_count))]
        return (f"INSERT INTO {name} AS t ({', '.join(COLUMNS)}) VALUES ({'), ('.join(rows)})"
                f"{self._generate_conflict_clause(name)}")

    def _generate_change(self, name, condition):
        if self._random.random() < 0.4:
            return f"DELETE FROM {name} t WHERE {condition}"
        column = self._random.choice(COLUMNS[1:])
        return f"UPDATE {name} t SET {column} = {self._generate_value(column)} WHERE {condition}"

    def _generate_write(self, name, key, max_row_count):
        random = self._random
        if random.random() < 0.6:
            return self._generate_insert(name, key, max_row_count)
        other = random.choice(self._names)
        row_id = random.randrange(4)
        return self._generate_change(name, random.choice([
            f"k = {key} AND id = {row_id}", f"k = {key} AND id = {row_id}", f"k = {key}",
            f"id = {row_id}", f"k = {key} AND parent_id = {row_id}",
            f"(k, id) IN (SELECT k, parent_id FROM {other} WHERE a = {row_id})",
            f"a = {row_id} AND (id, k) NOT IN (SELECT id, k FROM {other})"]))

    def _generate_returning(self):
        other = self._random.choice(self._names)
        return self._random.choice([
            "", " RETURNING t.*", f" RETURNING t.id, (SELECT count(*) FROM {other})",
            f" RETURNING (SELECT sum(s.id) FROM {other} s WHERE s.k = t.k AND s.parent_id = t.id)"])

    def _generate_dependent_write(self, name):
        """Returns a write of the parents or children of the rows in the WITH query w."""
        own, other = self._random.sample(["id", "parent_id"], 2)
        if self._random.random() < 0.4:
            return (f"INSERT INTO {name} AS t (k, id, parent_id) SELECT DISTINCT k, {other}, "
                    f"{'id' if own == 'parent_id' else 'NULL::int'} FROM w WHERE {other} >= 0 "
                    "ON CONFLICT DO NOTHING")
        return self._generate_change(name, f"(k, {own}) IN (SELECT k, {other} FROM w)")

    def _generate_statement(self):
        random = self._random
        key = random.randrange(3)
        first, second, third = random.sample(self._names, 3)
        if random.random() < 0.6:
            return self._generate_write(first, key, 3) + self._generate_returning()
        # With one row per upsert, every error of the statement is in class 23.
        sql = f"WITH w AS ({self._generate_write(first, key, 1)} RETURNING t.*)"
        if random.random() < 0.2:
            sql += f", v AS ({self._generate_write(third, key, 1)})"
        last = random.choice([self._generate_write(second, key, 1),
                              self._generate_dependent_write(second)])
        query = f"SELECT w.*, s.id FROM w FULL JOIN {random.choice(self._names)} s USING (k)"
        return random.choice([f"{sql} {last}{self._generate_returning()}"] * 3
                             + [f"{sql} {query}", f"{sql}, u AS ({last}) {query}"])

    def generate(self):
        yield from self._create_tables()
        content = " UNION ALL ".join(f"SELECT '{name}', {', '.join(COLUMNS)} FROM {name}"
                                     for name in self._names)
        for _ in range(80):
            for _ in range(3):
                yield Statement("constraint", self._generate_statement(), has_unordered_errors=True)
            yield Statement("table content", content)
        yield Statement("schema", f"DROP TABLE {', '.join(self._names)}")


def generate_constraint_workload(random, prefix, signatures):
    return ConstraintWorkload(random, prefix).generate()
