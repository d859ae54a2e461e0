#!/usr/bin/python3
"""Measures the servers' CPU time for lookups and inserts with and without a unique global index,
alternately. Prints one line of JSON for each round."""

import argparse
import json
import re
import tempfile
import time

from measurement import (SETTLE_SECONDS, Report, create_cluster, get_cpu_seconds, harness,
                         list_nodes, measure_seconds)

NEW_ID = "\\set id random(1000000000, 4000000000000000000)\n\\set code :id + 1\n"
# pgbench stops with an error unless \gset finds exactly one row.
SCRIPTS = {
    "key_lookup": "{old_id}\nSELECT note FROM plain_parcels WHERE id = :id \\gset",
    "index_lookup": "{old_id}\nSELECT note FROM indexed_parcels WHERE code = :id \\gset",
    "plain_insert": NEW_ID + "INSERT INTO plain_parcels VALUES (:id, :code, 'new')",
    "indexed_insert": NEW_ID + "INSERT INTO indexed_parcels VALUES (:id, :code, 'new')",
}


def create_tables(cluster: harness.Cluster, arguments: argparse.Namespace) -> Report:
    for name in ("plain_parcels", "indexed_parcels"):
        cluster.query(f"CREATE TABLE {name} (id bigint PRIMARY KEY, code bigint, note text)")
        cluster.query("SELECT create_distributed_table(%s, 'id', shard_count => %s)",
                      [name, arguments.shards])
        cluster.query(f"INSERT INTO {name} SELECT n, %s - n, md5(n::text) "
                      "FROM generate_series(1, %s::bigint) AS n",
                      [arguments.rows + 1, arguments.rows])
    return {"build_seconds": measure_seconds(
        lambda: cluster.query("CREATE UNIQUE INDEX ON indexed_parcels (code)"))}


def measure_cpu_us(cluster: harness.Cluster, script: str, arguments: argparse.Namespace) -> float:
    nodes = list_nodes(cluster)
    with tempfile.NamedTemporaryFile("w") as script_file:
        old_id = f"\\set id random_zipfian(1, {arguments.rows}, 1.01)"
        script_file.write(script.format(old_id=old_id))
        script_file.flush()
        start_seconds = get_cpu_seconds(nodes)
        output = harness.run_command(
            "pgbench", "--no-vacuum", "--protocol=prepared", f"--client={arguments.clients}",
            "--jobs=4", f"--time={arguments.seconds}", f"--file={script_file.name}", cluster.url)
    time.sleep(SETTLE_SECONDS)
    count = int(re.findall(r"actually processed: (\d+)", output.stdout)[0])
    return round((get_cpu_seconds(nodes) - start_seconds) * 1e6 / count, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=32)
    parser.add_argument("--rows", type=int, default=500_000)
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with create_cluster() as cluster:
        cluster.start()
        print(json.dumps(create_tables(cluster, arguments)), flush=True)
        for _ in range(arguments.rounds):
            print(json.dumps({f"{name}_cpu_us": measure_cpu_us(cluster, script, arguments)
                              for name, script in SCRIPTS.items()}), flush=True)
        cluster.assert_placements_match()


if __name__ == "__main__":
    main()
