# H31: timeouts did not end metadata commits, or started again

**Found by** two models, which tested concurrent transactions and audited a cluster's history independently.

| symptom | cause | fix |
|---|---|---|
| `statement_timeout` did not end a reference write, a schema change or `setval` while another coordinator was silent. | The waits for Raft and for all coordinators took no cancellation. | After a cancellation such a commit has 0.9 s. It is then abandoned with `08007`, as if its session had ended. |
| `lock_timeout` never ended a wait while a co-located table was truncated each second. | Each new schema version made the coordinator send the request again, with its whole timeout. | A repeated request carries the remaining time. |
| The steps of a migration before its `COMMIT` waited for a silent coordinator, up to `session_lease_ms`. | Abandoning one leaves the transaction's state unknown. | It has 0.8 s after a cancellation. It then fails with `57014`, and no savepoint saves the transaction. |

The first version of that grace period awaited one future twice, and so took a lost compare-and-swap for a success. The simulator caught it in 30 of 400 seeds.

**An advisory unlock** without a majority waited for the end of the coordinator's lease. We first left it so, because an earlier answer would say that another
session can take the lock. But the release cannot be undone, so an error would be wrong too. It now ends 0.8 s after a cancellation with a warning, as PostgreSQL's
wait for a synchronous standby does (`test_a_cancellation_ends_an_advisory_unlock_without_a_majority`).

**Tests.** `test_statement_timeout_ends_a_metadata_commit_beside_a_silent_coordinator` in
`tests/cluster/test_lock_progress.py`, and `test_schema_changes_of_a_colocated_table_do_not_restart_lock_timeout` in
`tests/cluster/test_lock_waits.py`, time out with 0.4.0.

`test_statement_timeout_ends_a_migration_step_beside_a_silent_coordinator`, in the first file, has the third case.

**Review.** A model that did not write the change accepted the expected failure's new marker: the statements and timeouts are the same, and
a failed set-up no longer counts as the bug.
