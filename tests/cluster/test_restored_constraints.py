"""A restored shard serves rows that violate a constraint only if the operator has agreed."""

import pytest
from psycopg import errors

from test_backup_coverage import create_group, create_rates, lose_shard_after_backup


def test_shard_restore_serves_no_violating_row_without_the_confirmation(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    create_rates(cluster)
    cluster.query("ALTER TABLE rates ADD UNIQUE (value); INSERT INTO rates VALUES (2)")
    create_group(cluster, {"parcels": "rate int REFERENCES rates (value), weight int DEFAULT 1"})
    cluster.query("INSERT INTO parcels VALUES (2, 2, NULL)")
    call = lose_shard_after_backup(cluster, tmp_path, [
        "DELETE FROM parcels WHERE id = 2", "DELETE FROM rates WHERE value = 2",
        "ALTER TABLE parcels ALTER weight SET NOT NULL"])
    query = "SELECT id FROM parcels WHERE rate NOT IN (SELECT value FROM rates) OR weight IS NULL"
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='a constraint: "parcels"'):
        cluster.query(f"{call}, confirm => true)")
    with pytest.raises((errors.QueryCanceled, errors.SerializationFailure)):
        cluster.query(f"SET LOCAL statement_timeout = 1000; {query}")
    cluster.query(f"{call}, confirm => true, confirm_tables => true)")
    assert cluster.query(query) == [(2,)]
    assert cluster.query_value("SELECT count(*) FROM parcels") == 3
