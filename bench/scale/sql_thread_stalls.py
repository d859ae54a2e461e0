#!/usr/bin/python3
"""Measures how long large statements keep another session of their SQL thread waiting.

Prints one line of JSON. KINTSUGI_BINARY names the servers' build."""

import contextlib
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from measurement import create_cluster, measure_seconds

FUNCTION = """
    CREATE FUNCTION append_letter(size int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE short text := repeat('x', size); long text := short || 'y';
    BEGIN IF short = long THEN RETURN 0; END IF; RETURN length(long); END $$"""
COLUMNS = ", ".join(f"c{n} int NOT NULL DEFAULT {n} CHECK (c{n} > 0)" for n in range(1500))
STATEMENTS = {"wide_table": f"CREATE TABLE wide ({COLUMNS})",
              "large_variable": "SELECT append_letter(200000000)"}


def main() -> None:
    report = {}
    with (create_cluster(coordinators=1, workers=2, racks=2, sql_thread_count=1) as cluster,
          contextlib.redirect_stdout(sys.stderr), ThreadPoolExecutor() as executor):
        cluster.start()
        cluster.query(FUNCTION)
        with cluster.connect() as connection:
            for name, sql in STATEMENTS.items():
                statement = executor.submit(cluster.query, sql)
                latencies = [0.0]
                while not statement.done():
                    latencies.append(measure_seconds(lambda: connection.execute("SELECT 1")))
                statement.result()
                report[name] = {"max_stall_seconds": max(latencies)}
    print(json.dumps(report))


if __name__ == "__main__":
    main()
