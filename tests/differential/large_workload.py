"""Windows, sorts and writes on tables of many pages, with ties in most columns.

Where ties leave the result to the plan, a statement counts the rows that contradict each other.
"""

from statement import Statement
from tables import TABLE_KINDS, distribute_table

# By name: the type, and the value in row n. Equal values have one encoding.
COLUMNS = {
    "amount": ("int", "nullif(n * {step} % 1009, 5)"),
    "bucket": ("int", "n * {step} % 7"),
    "price": ("numeric(8, 2)", "n * {step} % 211 / 4.0"),
    "label": ("text", "repeat(md5((n * {step} % 300)::text), 1 + n % 300 / 100)"),
    "code": ("char(4)", "(n * {step} % 500)::text"),
    "day": ("date", "date '2027-01-01' + n * {step} % 90"),
}
AGGREGATES = ["count({})", "min({})", "max({})", "min({})", "max({})"]
NUMBER_AGGREGATES = ["sum(amount)", "avg(price)", "bit_xor(amount)", "bool_or(amount = 7)"]
OFFSETS = [0, 1, 2, 30, 450, 700, 1001, 5000, 10**12]
DIRECTIONS = ["", "", " DESC", " NULLS FIRST"]
EXCLUSIONS = [""] * 9 + [" EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"]


class LargeWorkload:
    def __init__(self, random, prefix):
        self._random = random
        self._rows, self._copies, self._parents, self._children = (
            f"{prefix}_{index}" for index in range(4))
        self._row_count = random.randint(500, 1300)

    def _choose_column(self):
        return self._random.choice(list(COLUMNS))

    def _generate_ordering(self, key=None):
        partition = self._random.choice(["", "", "PARTITION BY k ", "PARTITION BY id % 2 "])
        key = key or self._choose_column()
        return f"{partition}ORDER BY {key}{self._random.choice(DIRECTIONS)}"

    def _generate_frame(self, unit, format_offset=str):
        random = self._random
        bounds = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING",
                  "UNBOUNDED FOLLOWING"]
        start = random.choice([0, 1, 1, 1, 2, 3])
        end = random.randint(max(start, 1), 4)
        first, last = (bounds[index].format(format_offset(random.choice(OFFSETS)))
                       for index in (start, end))
        return f"{unit} BETWEEN {first} AND {last}"

    def _generate_window_call(self):
        random = self._random
        column = self._choose_column()
        aggregate = random.choice(AGGREGATES + NUMBER_AGGREGATES).format(column)
        if random.random() < 0.15:
            aggregate += " FILTER (WHERE id % 3 > 0)"
        total = f"{self._generate_ordering()}, id"
        value = random.choice([column, f"coalesce({column}::text, 'none')", "amount + bucket"])
        exclusion = random.choice(EXCLUSIONS)
        days = self._generate_frame("RANGE", lambda offset: f"'{offset % 100} days'")
        return random.choice([
            f"{aggregate} OVER ({total} {self._generate_frame('ROWS')}{exclusion})",
            f"{aggregate} OVER ({total} {self._generate_frame('ROWS')})",
            f"{aggregate} OVER ({self._generate_ordering()} {self._generate_frame('GROUPS')}"
            f"{exclusion})",
            f"{aggregate} OVER ({self._generate_ordering('amount')} "
            f"{self._generate_frame('RANGE')}{exclusion})",
            f"{aggregate} OVER ({self._generate_ordering('day')} {days})",
            f"{random.choice(['first_value', 'last_value'])}({value}) "
            f"OVER ({total} {self._generate_frame('ROWS')}{exclusion})",
            f"nth_value({value}, {random.choice([1, 3, 500])}) "
            f"OVER ({total} {self._generate_frame('ROWS')})",
            f"{random.choice(['lag', 'lead'])}({value}, {random.choice(['1', '450', 'bucket'])}, "
            f"{value}) OVER ({total})",
            f"{random.choice(['rank()', 'dense_rank()', 'cume_dist()'])} "
            f"OVER ({self._generate_ordering()})"])

    def _generate_window_query(self):
        calls = ", ".join(self._generate_window_call() for _ in range(self._random.randint(1, 3)))
        return f"SELECT id, {calls} FROM {self._rows}"

    def _generate_peer_calls(self):
        """Returns id, position, previous_id and first_id, for one window with ties."""
        calls = ["row_number() OVER w AS position", "lag(id) OVER w AS previous_id",
                 "first_value(id) OVER w AS first_id",
                 "count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS running_count",
                 *(f"rank() OVER (ORDER BY {self._choose_column()}) AS rank_{index}"
                   for index in range(2))]
        self._random.shuffle(calls)
        key = self._random.choice([None, None, "floor(random() * 9)"])
        return (f"SELECT k, id, {', '.join(calls)} FROM {self._rows} "
                f"WINDOW w AS ({self._generate_ordering(key)})")

    @staticmethod
    def _count_contradictions(rows):
        return ("SELECT count(*) FILTER (WHERE a.position <> coalesce(b.position, 0) + 1 "
                "OR a.position <> a.running_count OR a.first_id <> coalesce(b.first_id, a.id)), "
                f"sum(a.rank_0 + a.rank_1) FROM {rows} a "
                f"LEFT JOIN {rows} b ON b.id = a.previous_id")

    def _generate_peer_query(self):
        return f"WITH x AS ({self._generate_peer_calls()}) {self._count_contradictions('x')}"

    def _generate_sorting_query(self):
        random = self._random
        first, second = self._choose_column(), self._choose_column()
        operation = random.choice(["UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL"])
        return random.choice([
            f"SELECT {first} FROM {self._rows} WHERE id % 3 > 0 {operation} "
            f"SELECT {first} FROM {self._rows} WHERE bucket = {random.randrange(7)}",
            f"SELECT id FROM {self._rows} ORDER BY {first}{random.choice(DIRECTIONS)}, id "
            f"LIMIT {random.choice(OFFSETS)} OFFSET {random.choice(OFFSETS[:6])}",
            f"SELECT {first}, count(DISTINCT {second}), max({second}) FROM {self._rows} GROUP BY 1",
            f"SELECT a.id, b.id FROM (SELECT * FROM {self._rows} WHERE bucket = 1) a FULL JOIN "
            f"{self._rows} b ON a.amount = b.amount AND a.bucket = b.bucket WHERE b.id % 5 = 0",
            f"SELECT id FROM {self._rows} WHERE {first} NOT IN "
            f"(SELECT {first} FROM {self._rows} WHERE id % 2 = 0 AND {first} IS NOT NULL)"])

    def _generate_sample_query(self):
        """The bounds are over 13 standard deviations from the mean."""
        source = self._random.choice([
            self._rows, f"(VALUES (1)) v, {self._rows}",
            f"(SELECT DISTINCT k FROM {self._rows}) v JOIN {self._rows} USING (k)",
            f"(SELECT DISTINCT bucket AS b FROM {self._rows}) v LEFT JOIN {self._rows} "
            "ON bucket = b"])
        condition = self._random.choice(["random() < 0.5", "id = id + floor(random() * 2)::int",
                                         "floor(random() * 2)::int > ALL ('{0,-1}')"])
        return (f"SELECT count(*) BETWEEN {self._row_count // 5} AND {self._row_count * 4 // 5} "
                f"FROM {source} WHERE {condition}")

    def _generate_stored_aggregates(self):
        key = self._random.choice(["k", "bucket", "id % 3"])
        column = self._choose_column()
        yield Statement("write", f"INSERT INTO {self._copies} (k, ids, texts) SELECT {key}, "
                                 f"array_agg(id), array_agg({column}::text) FROM {self._rows} "
                                 "GROUP BY 1")
        yield Statement("table content",
                        f"SELECT k, u.* FROM {self._copies}, unnest(ids, texts) u")

    def _generate_stored_windows(self):
        names = "k, id, position, previous_id, first_id, running_count, rank_0, rank_1"
        yield Statement("write", f"INSERT INTO {self._copies} ({names}) "
                                 f"SELECT {names} FROM ({self._generate_peer_calls()}) x")
        yield Statement("table content", self._count_contradictions(self._copies))

    def _generate_shared_batch(self):
        """A child is written before its parent, from a choice among tied rows."""
        random = self._random
        source = random.choice([f"{self._rows} WHERE k = 1", self._rows])
        batch = random.choice([
            f"SELECT k, id FROM {source} ORDER BY bucket LIMIT {random.choice([2, 40])}",
            f"SELECT k, id FROM {source} LIMIT 5",
            f"SELECT DISTINCT ON (bucket) k, id FROM {source}"])
        second = random.choice(["id", "id + 0"])
        yield Statement("write", (
            f"WITH batch AS ({batch}), children AS (INSERT INTO {self._children} (k, id, copy_id) "
            f"SELECT k, id, {second} FROM batch RETURNING k, id), parents AS (INSERT INTO "
            f"{self._parents} SELECT * FROM {random.choice(['batch', 'children'])} RETURNING *) "
            "(TABLE batch EXCEPT TABLE parents) UNION ALL (TABLE children EXCEPT TABLE batch)"))
        yield Statement("write", f"WITH parents AS (DELETE FROM {self._parents}) "
                                 f"DELETE FROM {self._children}")

    def _create_tables(self):
        random = self._random
        definitions = ", ".join(f"{name} {type_name}" for name, (type_name, _) in COLUMNS.items())
        key = random.choice(["", ", PRIMARY KEY (k, id)"])
        family_kind = random.choice(TABLE_KINDS)
        for name, columns, kind in [
                (self._rows, f"{definitions}{key}", random.choice(TABLE_KINDS)),
                (self._copies, "ids int[], texts text[], position int, previous_id int, "
                               "first_id int, running_count int, rank_0 int, rank_1 int",
                 random.choice(TABLE_KINDS)),
                (self._parents, "PRIMARY KEY (k, id)", family_kind),
                (self._children, f"copy_id int, status text DEFAULT 'open'{key}", family_kind)]:
            yield Statement("schema", f"CREATE TABLE {name} (k int, id int, {columns})")
            yield from distribute_table(name, kind, "k")
        yield Statement("schema", f"ALTER TABLE {self._children} ADD FOREIGN KEY (k, id) "
                                  f"REFERENCES {self._parents}")
        values = ", ".join(value.format(step=random.choice([1, 13, 153, 601]))
                           for _, value in COLUMNS.values())
        yield Statement("write", f"INSERT INTO {self._rows} SELECT n % {random.choice([2, 5])}, n, "
                                 f"{values} FROM generate_series(1, {self._row_count}) n")
        for column in random.sample(list(COLUMNS), 2):
            yield Statement("schema", f"CREATE INDEX ON {self._rows} ({column})")

    def generate(self):
        random = self._random
        yield from self._create_tables()
        for _ in range(30):
            yield Statement("query", random.choice([self._generate_window_query] * 5 + [
                self._generate_peer_query, self._generate_sorting_query,
                self._generate_sorting_query, self._generate_sample_query])())
        for generate in (self._generate_stored_aggregates, self._generate_stored_windows):
            yield from generate()
            yield Statement("write", f"DELETE FROM {self._copies}")
        for _ in range(3):
            yield from self._generate_shared_batch()
        yield Statement("schema", f"DROP TABLE {self._children}, {self._parents}, {self._copies}, "
                                  f"{self._rows}")


def generate_large_workload(random, prefix, signatures):
    return LargeWorkload(random, prefix).generate()
