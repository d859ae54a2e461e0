"""Joins without an index, joins of many tables, and large offsets."""

import statistics
import sys

from system_run import Figures, Run, Scenarios
from systems import run_sql

TIMEOUT_SECONDS = 10
# Low product numbers are sold far more often than high ones.
JOIN_SCHEMA = """
CREATE TABLE zones (zone_id integer PRIMARY KEY, name text NOT NULL);
CREATE TABLE countries (country_id integer PRIMARY KEY, zone_id integer, name text);
CREATE TABLE vendors (vendor_id integer PRIMARY KEY, country_id integer);
CREATE TABLE buyers (buyer_id integer PRIMARY KEY, country_id integer);
CREATE TABLE products (product_id integer PRIMARY KEY, category text, size integer);
CREATE TABLE sales (sale_id bigint PRIMARY KEY, buyer_id integer, sold_on date, receipt text);
CREATE TABLE sale_lines (sale_id bigint, line integer, product_id integer, vendor_id integer,
    quantity integer, price numeric(12, 2), PRIMARY KEY (sale_id, line));
CREATE TABLE payments (payment_id integer PRIMARY KEY, receipt text, amount numeric(12, 2));
SELECT create_reference_table('zones'), create_reference_table('countries'),
    create_reference_table('vendors');
SELECT {distribute_dimensions};
SELECT create_distributed_table('sales', 'sale_id', shard_count => {shard_count});
SELECT create_distributed_table('sale_lines', 'sale_id', colocate_with => 'sales');
INSERT INTO zones SELECT n, 'zone ' || n FROM generate_series(0, 4) AS n;
INSERT INTO countries SELECT n, n % 5, 'country ' || n FROM generate_series(0, 24) AS n;
INSERT INTO vendors SELECT n, n * 7 % 25 FROM generate_series(0, 499) AS n;
INSERT INTO buyers SELECT n, n * 11 % 25 FROM generate_series(0, 7499) AS n;
INSERT INTO products SELECT n, 'category ' || n % 149, n % 50 FROM generate_series(0, 9999) AS n;
INSERT INTO sales SELECT n, n * 7919 % 7500, date '2020-01-01' + n % 2400, md5(n::text)
    FROM generate_series(0, 74999) AS n;
INSERT INTO sale_lines SELECT n / 4, n % 4, (n * 7919 % 10007) * (n * 613 % 9973) / 10007,
    n * 31 % 499, n % 47, n % 99991 * 0.01 FROM generate_series(0::bigint, 299999) AS n;
INSERT INTO payments SELECT n, md5((n * 7 % 20000)::text), n * 13 % 20011 * 0.01
    FROM generate_series(0, 23999) AS n;
VACUUM ANALYZE {tables}
"""
JOIN_TABLES = "zones, countries, vendors, buyers, products, sales, sale_lines, payments"
DIMENSION_LAYOUTS = {
    "reference": "create_reference_table('buyers'), create_reference_table('products')",
    "distributed": "create_distributed_table('buyers', 'buyer_id'), "
                   "create_distributed_table('products', 'product_id')",
}
DIMENSION_QUERIES = {
    "join of 8 tables": """
        SELECT extract(year FROM sold_on), sum(price) FILTER (WHERE origin.name = 'country 3'),
            sum(price)
        FROM products p, vendors v, sale_lines l, sales s, buyers b, countries destination,
            countries origin, zones z
        WHERE p.product_id = l.product_id AND v.vendor_id = l.vendor_id AND l.sale_id = s.sale_id
            AND s.buyer_id = b.buyer_id AND b.country_id = destination.country_id
            AND destination.zone_id = z.zone_id AND v.country_id = origin.country_id
            AND z.name = 'zone 1' AND sold_on BETWEEN '2022-01-01' AND '2023-12-31'
            AND category = 'category 17'
        GROUP BY 1 ORDER BY 1""",
    "join condition in each operand of OR": """
        SELECT sum(price) FROM sale_lines l, products p
        WHERE (p.product_id = l.product_id AND category = 'category 5' AND quantity < 8)
            OR (p.product_id = l.product_id AND size = 7 AND quantity BETWEEN 10 AND 14)
            OR (p.product_id = l.product_id AND size IN (2, 3) AND quantity = 30)""",
    "join of all sale lines": """
        SELECT size, sum(quantity) FROM sale_lines JOIN products USING (product_id)
        GROUP BY 1 ORDER BY 1""",
}
UNINDEXED_QUERIES = {
    "self-join": "SELECT count(*) FROM payments a JOIN payments b USING (receipt)",
    "left join on numeric expressions":
        "SELECT sum(b.amount) FROM payments a LEFT JOIN payments b ON a.amount + 1 = b.amount * 2",
    "correlated subquery": """
        SELECT count(*) FROM payments a
        WHERE amount < (SELECT max(amount) FROM payments b WHERE b.receipt = a.receipt)""",
    "join across shards": "SELECT count(*) FROM sales a JOIN sales b USING (receipt)",
    "NOT EXISTS across shards": """
        SELECT count(*) FROM payments p
        WHERE NOT EXISTS (SELECT FROM sales s WHERE s.receipt = p.receipt AND s.buyer_id > 99)""",
    "join on an integer and a numeric":
        "SELECT count(*) FROM sale_lines a JOIN sale_lines b USING (line, price) "
        "WHERE a.quantity < 9 AND b.quantity < 9",
    "NOT IN of a row": "SELECT count(*) FROM payments "
                       "WHERE (receipt, amount) NOT IN (SELECT receipt, amount + 1 FROM payments)",
    "moving sum": "SELECT max(total) FROM (SELECT sum(amount) OVER "
                  "(ORDER BY receipt, payment_id ROWS 5000 PRECEDING) AS total FROM payments) s",
}
OFFSET_SCHEMA = """
CREATE TABLE readings (reading_id bigint PRIMARY KEY, label text NOT NULL);
SELECT create_distributed_table('readings', 'reading_id', shard_count => {shard_count});
INSERT INTO readings SELECT n, md5(n::text) FROM generate_series(1, 5000000) AS n;
VACUUM ANALYZE readings
"""
OFFSET_CLAUSES = ["OFFSET 4999990", "LIMIT 10 OFFSET 2500000", "LIMIT 10 OFFSET 100"]

# By query, from the first system that answered it.
expected_results: dict[str, str] = {}


def run_script(run: Run, script: str) -> None:
    for statement in script.split(";"):
        run_sql(run.system.urls[0], statement)


def measure_query(run: Run, query: str) -> float:
    """Returns the median milliseconds of three runs after a warm-up, or infinity on a timeout."""
    try:
        result = run_sql(run.system.urls[0],
                         f"SET statement_timeout = '{TIMEOUT_SECONDS}s'; {query}")
    except RuntimeError as error:
        if "statement timeout" not in str(error):
            raise
        return float("inf")
    if expected_results.setdefault(query, result) != result:
        sys.exit(f"The result of {query} differs from that of an earlier run:\n{result}")
    return 1000 * statistics.median(run.time_psql(query) for _ in range(3))


def measure_joins(run: Run) -> Figures:
    figures = {}
    for layout, calls in DIMENSION_LAYOUTS.items():
        run_script(run, JOIN_SCHEMA.format(shard_count=run.shard_count, tables=JOIN_TABLES,
                                           distribute_dimensions=calls))
        for label, query in DIMENSION_QUERIES.items():
            figures[f"{label}, {layout} dimensions, ms"] = measure_query(run, query)
        if layout == "reference":
            for label, query in UNINDEXED_QUERIES.items():
                figures[f"{label} without an index, ms"] = measure_query(run, query)
        run_script(run, f"DROP TABLE {JOIN_TABLES}")
    return figures


def measure_offsets(run: Run) -> Figures:
    run_script(run, OFFSET_SCHEMA.format(shard_count=run.shard_count))
    figures = {f"5 million sorted rows, {clause}, ms":
               measure_query(run, f"SELECT * FROM readings ORDER BY label {clause}")
               for clause in OFFSET_CLAUSES}
    run_script(run, "DROP TABLE readings")
    return figures


SCENARIOS: Scenarios = {"joins": measure_joins, "offsets": measure_offsets}
