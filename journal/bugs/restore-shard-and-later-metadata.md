# D36, D37 and W20: `restore_shard` ignored metadata that depended on the lost writes

**Found by:** a model that tested backups independently.

**How it showed.** It said "Done" and returned a shard that never served, lacked rows that `create_distributed_table` had moved
into it, or violated `NOT NULL` and a foreign key.

**Cause.** The catalog and the reference rows stay current while the shard goes back. Their changes were validated against, or
filled from, writes that the shard no longer has.

**Fix.** `FindDependentTables` compares the archived metadata at the shard's position with the current one. The report names the
tables, and those that could be silently wrong need `confirm_tables => true`. After a new index or type, the function waits until
the shard serves, and otherwise returns an error with the way out.

**Attempts and wrong guesses.** Comparing the reference rows would name fewer tables, but misses a key that was inserted and
deleted after the archived point, so any reference write counts. The first version polled the placement's fault in the metadata;
that fault clears after each attempt and never showed, so the function now waits for a request's timeout. `accept_data_loss` has
the same exposure and no archived catalog to compare with, so its report names every table of the group that has a constraint
(`test_accepted_loss_names_the_tables_whose_constraints_are_not_checked`). It cannot name dropped tables, and only says that their copied rows are missing.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_shard_restore_names_the_tables_that_depend_on_lost_writes` and
`test_shard_restore_reports_a_schema_change_that_fails_on_its_rows`. The finders' scripts for D37 and W20 demand the rows back or
no violation, which cannot hold: the moved rows' source may have changed before the move, and deleting violating rows would lose
more. These tests replace them.

**After the fix.** A model that tried to break it found conversions that the definitions do not show: one that keeps the type, or is
undone or dropped later. The group's schema history now decides whether a table was copied.
A second model, which accepted the replacement of the two scripts, showed that a conversion can also violate a constraint silently, and that a
lost backfill followed by `DROP COLUMN` loses older values. Both now need the confirmation. Lost writes that had copied rows out of a
table that was then dropped or truncated were not detected either. The report now names every table, of any group, that was dropped or truncated or lost a column since,
and needs the confirmation (`test_shard_restore_names_the_removed_sources_of_lost_rows`).

**Review.** A model that did not write the change judged the replacement. With the backup stopped, as in both scripts, nothing records the lost
writes, so their best outcome is impossible. With a running backup, moved rows could be taken from their source shard's archive; that is not built.
The test requires the exact tables in the report, the refusal and the result. The five cases of that model, which first returned "Done", are now refused.

A model that tested the operator's tools also got `XX001`, which means damage, for a shard that was lost before anything of it was archived. That is now `55000` with the way out
(`test_shard_that_is_newer_than_the_backup_is_not_reported_as_damage`).

**W20's script and its control end at the refusal.** The script wants `confirm => true` to succeed without the violating row. The lost write may have been a `DELETE` of that row, or an `UPDATE` that
corrected it, and both leave the same archive and metadata. Dropping the row would in the second case lose data from before the reported time, and keeping it violates the constraint, so no
success is right in both. The control has no violating row, but the refusal precedes the restore, and so is decided by the metadata alone.
`test_shard_restore_serves_no_violating_row_without_the_confirmation` has the script's history and query, and demands that the row is not served until the operator has confirmed its table.
