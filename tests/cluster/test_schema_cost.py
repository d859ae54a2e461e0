"""A schema change logs only what it changes."""

from pathlib import Path


def test_the_metadata_log_does_not_repeat_unchanged_definitions(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    cluster.query("CREATE TABLE items (id serial); CREATE VIEW item_ids AS TABLE items")
    for target in ("TABLE items", "VIEW item_ids", "SEQUENCE items_id_seq"):
        cluster.query(f"COMMENT ON {target} IS 'unique marker'")
    for index in range(5):
        cluster.query(f"CREATE TABLE other{index} (id int)")
    directory = Path(cluster.get_node("coordinator-1")["data_directory"])
    assert (directory / "metadata.log").read_bytes().count(b"unique marker") == 3
