# Bugs

Each file says who found a bug, its cause, the fix or why it is open, and its test. The known issues list the [open ones](../../README.md#known-issues).
The testers were models. The ids are labels by which these files refer to each other.

## Lost data

- [D1: updates under `FOR UPDATE` were lost](lost-update-under-row-lock.md)
- [D2: `COMMIT` released row locks before it published a reference write](row-lock-released-before-reference-write.md)
- [D3: a WITH that inserts a child before its parent could not be replayed](named-query-not-replayed.md)
- [D4: A migration that renames, copies and drops loses concurrent writes](migration-copy-loses-writes.md)
- [D5: A column conversion that passed validation stops its shard for good](conversion-stops-shard.md)
- [D6: `DROP TABLE` discarded commit decisions](drop-table-discards-commit-decision.md)
- [D7: COMMIT applies statements to objects that they never named](commit-resolves-names-again.md)
- [D8: COMMIT empties a table whose colocate_with partner was renamed](colocated-table-emptied-at-commit.md)
- [D9: A TRUNCATE that waited for a migration empties another table](waiting-truncate-empties-renamed-table.md)
- [D10: TRUNCATE in a transaction fires foreign key actions](truncate-fires-foreign-keys.md)
- [D11: create_reference_table of a never-written table loses rows beside an insert](new-reference-table-loses-insert.md)
- [D12: a reference write was retried without its locks](reference-write-retried-without-locks.md)
- [D13: pg_dump exits 0 with no rows for a table that a migration has copied](snapshot-reads-copied-table-as-empty.md)
- [D14: `INTERVAL $1 DAY` was zero, and `PASSWORD $1` erased the password](parser-patches.md)
- [D15: a constant on one side of a FULL JOIN filtered later joins](full-join-leaks-constant.md)
- [D16: a write sorted each aggregate by its own argument](write-sorts-each-aggregate.md)
- [D17: a prepared statement kept a stale plan on another SQL thread](stale-plan-after-session-migration.md)
- [D18: One waiting write beside `RETURNING` traffic takes a shard down for good](stored-results-outgrow-shard-state.md)
- [D19: A `DELETE` corrupts a one-column table on both placements](delete-corrupts-one-column-table.md)
- [D20: a backup with large reference tables could not be restored](restore-refuses-large-reference-tables.md)
- [D21: the time just before `DROP TABLE` could not be restored](drop-table-truncates-archived-log.md)
- [D22: a timed restore silently omitted acknowledged writes](timed-restore-omits-acknowledged-writes.md)
- [D23: expiry deleted rows during `pg_restore`](restored-expiry-starts-early.md)
- [D24: `accept_data_loss` erases an intact log when its checkpoint fails](failed-checkpoint-discards-log.md)
- [D25: Repair erases a copy before its replacement exists](repair-erases-copy-before-replacement.md)
- [D26: A missing or old shard file is served as the truth](missing-shard-file-is-served.md)
- [D27: A follower's old disk goes unnoticed](follower-rollback-is-undetected.md)
- [D28: Known damage is forgotten](known-damage-is-forgotten.md)
- [D29: One start with a wrong or unmounted directory deletes the last copy](wrong-directory-deletes-last-copy.md)
- [D29: a refused start with a wrong directory distrusted intact placements](refused-start-distrusts-placements.md)
- [D30: a coordinator with another cluster's directory overwrote the metadata](foreign-coordinator-directory.md)
- [D31: empty coordinators started a second cluster beside the first](second-cluster.md)
- [D32: a coordinator read and deleted rows on another cluster's workers](foreign-workers.md)
- [D33: two processes of one voter's name gave two primaries](duplicate-voter.md)
- [D34: a failed declare_coordinator_lost stayed in effect](failed-declaration-keeps-waiver.md)
- [D35: restoring a deciding shard aborted an acknowledged transaction on intact shards](restored-deciding-shard-aborts-participants.md)
- [D36, D37 and W20: `restore_shard` ignored metadata that depended on the lost writes](restore-shard-and-later-metadata.md)
- [D38: One reverted page is served, and then overwrites the good copy (open)](reverted-page-is-served.md)
- [D39: Another shard's file or page is accepted](foreign-shard-file-is-accepted.md)
- [D40: damage at the end of a metadata file passed for a torn write](verify-accepts-damaged-backup-tail.md)
- [D41 and H25: retention deleted foreign files, or stopped at one](retention-and-foreign-files.md)
- [D42: a lost TRUNCATE ran after the recovery](lost-truncate-runs-later.md)
- [D43: a lost move emptied shards](lost-move-empties-shards.md)
- [D44: a table counted as never written, and serial values repeated](metadata-loss-forgets-inserts.md)
- [D45: a voter that was declared lost returned and served another history](lost-voter-keeps-other-history.md)
- [D46: a restore filled a new table with a lost table's rows](backup-mixes-shard-ids.md)
- [D47: shards ahead of the catalog refused everything, then answered wrongly](shards-ahead-of-catalog.md)
- [D48: workers kept lost reference rows](workers-keep-lost-reference-rows.md)
- [D49: a non-voting coordinator aborted after a declared loss](non-voter-aborts-after-loss.md)
- [D50: a timed restore silently lacked up to 5 s after a clock ran ahead](timed-restore-after-fast-clock.md)
- [D51: Both disks of a shard are rolled back, and the coordinators restart too (a limit)](rollback-of-both-disks-and-coordinators.md)
- [D53: retention deleted files under a running restore](retention-under-running-restore.md)
- [D52: a sole coordinator with an old disk reused history](sole-coordinator-old-disk.md)
- [D65: a forgotten `lost_coordinator` accepted any later old disk](forgotten-declaration.md)
- [D54: a worker's death hung `restore_cluster`, and one unavailable shard freezes the restore point](restore-and-lost-workers.md)
- [D55: Distribution can fill the disk, and schema changes have no memory limit](schema-changes-without-memory-limit.md)
- [D56: A snapshot read does not report a damaged log record](damaged-log-record-not-reported.md)
- [D56: State mismatches after concurrent schema changes](state-after-concurrent-schema-changes.md)
- [D57, D59: a coordinator missed a worker's restart](coordinator-misses-worker-restart.md)
- [D58: five seconds of a wrong clock deleted all earlier backups](clock-step-deletes-backups.md)
- [D65: the manual's restores destroyed data](unsafe-restore-defaults.md)

## Wrong answers

- [W1: min and max over a moving frame were wrong from about 430 rows](moving-min-max.md)
- [W2: the references of one WITH query got different rows](with-references-get-different-rows.md)
- [W3: calls over one window saw its peers in different orders](window-peer-order.md)
- [W4: after constant folding, a subquery's aggregate aggregated the outer query](aggregate-moves-to-outer-query.md)
- [W5: a row subquery took its fields from different rows](row-subquery-mixes-rows.md)
- [W6: `nextval` repeated values after `ALTER SEQUENCE` and `setval`](sequence-repeats-after-setval.md)
- [W7: `nextval` kept the old options after `ALTER SEQUENCE`](altered-sequence-keeps-options.md)
- [W8: A cascade writes a reference key that an open transaction deleted](cascade-writes-deleted-reference-key.md)
- [W9: Converting a foreign key's column beside a delete leaves an orphan](converted-foreign-key-misses-delete.md)
- [W10: A table copy drops deferred checks](table-copy-drops-deferred-check.md)
- [W11: Two first loads with TRUNCATE both keep their rows](first-reloads-keep-both-loads.md)
- [W12: A reference table's CHECK is validated in the year 2000, and in UTC](reference-check-validated-without-context.md)
- [W13: a protocol-level cursor read as of its first fetch](portal-snapshot-at-first-fetch.md)
- [W14: reads of reference tables went backwards](reference-read-goes-backwards.md)
- [W15: two kinds of statement read reference tables outside their snapshot](reference-reads-outside-snapshot.md)
- [W16: a one-shard join saw a session's writes out of order](join-sees-writes-out-of-order.md)
- [W17: a second process of a coordinator's name ended the first one's session](second-process-ends-session.md)
- [W18: a rolling change of session_lease_ms or read_proof gave stale reads](lease-settings-differ.md)
- [W19: a replaced sole leader served stale reads during accept_data_loss and restore_shard](replaced-sole-leader-serves.md)
- [W21: WHERE random() < p over a join kept all rows or none](volatile-condition-tested-once.md)
- [W22: volatile calls ran too often or too seldom](volatile-call-counts.md)
- [W23: a subquery in LIMIT was hidden from the planner](limit-subquery-hidden.md)
- [W24: a literal template gave the next statement a wrong order](template-keeps-volatile-keys-separate.md)
- [W25: after a `tzdata` update, shards and unique indexes followed different rules](zone-update-splits-answers.md)
- [W45: nodes with different `tzdata` answered one query differently](zone-rules-differ-between-nodes.md)
- [W26: foreign keys, indexes and checks of version 0.3 gave wrong results](definitions-of-an-earlier-version.md)
- [W27: `verify_placements()` reads no index](verification-ignores-indexes.md)
- [W28: Constraint modes and late validation differ from PostgreSQL](constraints-checked-late-in-migrations.md)
- [W29: a row IN a correlated subquery failed if an index applied](correlated-row-in.md)
- [W30: lag over a RANGE frame failed in a write](range-window-in-write.md)
- [W31: A backfill of a table without a primary key fails with XX000](backfill-gets-internal-error.md)
- [W32: errors came from rows or shards that the statement never reads](errors-from-unread-rows.md)
- [W33: one shortage of descriptors made a node reject all named zones](descriptor-shortage-loses-zones.md)
- [W34, H21: `NOWAIT` and expiry aborted idle transactions](nowait-aborts-idle-holder.md)
- [W34: a function with side effects ran for rows that the query never reads](routine-runs-for-unread-rows.md)
- [W35: catalog functions gave other answers than PostgreSQL](catalog-function-differences.md)
- [W35: small differences in settings and the protocol](session-differences.md)
- [W36: small differences in values, input, formatting and regular expressions](small-value-differences.md)
- [W37: RETURNING rows came out of input order](returning-order.md)
- [W38: SQLite's unexamined differences hid two faults](unexamined-sqlite-differences.md)
- [W40: a timed-out write returned an unconfirmed reference row](write-returns-unconfirmed-reference-row.md)
- [W39: a timed restore gave a later state after the primary's clock had stepped](restore-after-primary-clock-step.md)

## Security holes and crashes

- [C20, C21: fixed defaults exceeded the limits of the process](defaults-exceed-process-limits.md)
- [C22: the tools verified servers unlike libpq](tools-differ-from-libpq.md)
- [C23: certificates were never reloaded](certificates-never-reloaded.md)
- [C1: A role that a transaction created turns into another session's role](new-role-becomes-another-role.md)
- [C2: a coordinator that missed a change accepted old passwords and revoked roles](stale-login.md)
- [C3: a restart brought back a replaced admin password](restart-restores-admin-password.md)
- [C4: constraint errors showed stored rows to a role without `SELECT`](error-detail-uses-wrong-role.md)
- [C5: one `gen_random_uuid()` value gave away the others](predictable-uuids.md)
- [C6: a subquery that two comparisons shared crashed the coordinator](shared-subquery-crashes-coordinator.md)
- [C7: A read-only query quarantines healthy placements](query-faults-healthy-placements.md)
- [C8: Concurrent CREATE VIEW, or a replayed CREATE SEQUENCE, crashes the coordinator](replayed-ddl-crashes-coordinator.md)
- [C9: An open snapshot fills the disk with log](snapshot-fills-disk.md)
- [C10: One idle placement pins a worker's whole log](idle-placement-pins-log.md)
- [C11: ADD PRIMARY KEY succeeds and then fills the disk](table-rewrite-fills-disk.md)
- [C12: open cursors exhausted a coordinator's memory](cursors-exhaust-memory.md)
- [C13: savepoints copied all parameters](savepoints-copy-settings.md)
- [C14: Short writes, paused scans and unsplit writes exceed every memory limit](worker-memory-exceeds-limits.md)
- [C15: Workers abort under `RLIMIT_AS`, and fault placements under `RLIMIT_NOFILE`](workers-ignore-resource-limits.md)
- [C16: A returning worker gets a shard that does not fit](returning-worker-gets-too-large-shard.md)
- [C17: two sequence privileges that PostgreSQL does not give](sequence-privileges.md)
- [C18: the deployment steps left all traffic in plaintext](plaintext-by-default.md)
- [C19: parameters leaked to a pool's next client, and between tenants](settings-leak-between-clients.md)

## Hangs, outages and other broken promises

- [H1: A migration with a backfill, SET NOT NULL and CREATE INDEX never commits](backfill-and-index-migration-hangs.md)
- [H2: one coordinator's full disk blocks repairs, schema changes and reference writes](full-coordinator-disk-blocks-metadata.md)
- [H3: a deadlock through a multi-shard statement was not detected](deadlock-through-prepared-write.md)
- [H4: after a change of leader, reads waited behind another statement's lock wait](reads-wait-behind-waiting-statement.md)
- [H5: slow name lookups stopped failover and repair](slow-name-lookup-stops-failover.md)
- [H6 and H7: a leader that loses the primary, or all coordinators, is not replaced](leader-without-coordinators.md)
- [H8: a hung disk blocks a shard without a failover](hung-disk-blocks-shard.md)
- [H9: a worker never rejoined with over 256 MiB of reference rows](worker-cannot-rejoin-with-large-reference-tables.md)
- [H10: requests for a shard or for several keys starved](wide-locks-starve.md)
- [H11: a row lock and a reference table's lock deadlocked forever](row-lock-and-reference-lock-deadlock.md)
- [H12: a reference cascade ignored `lock_timeout`, and deadlocked with single statements](cascade-ignores-lock-timeout.md)
- [H13: a coordinator whose session had expired kept key locks for 33 s](expired-coordinator-keeps-key-locks.md)
- [H14: nodes did not find a peer that was replaced at a new address](stale-addresses.md)
- [H15: two voters were chosen on one machine](two-voters-on-one-machine.md)
- [H16: a shard that cannot serve shows as available](unserved-shard-shows-as-available.md)
- [H17: One bad bit in a sole placement's index blocks its repair](damaged-page-blocks-repair.md)
- [H18: a load into very many shards deactivates healthy placements](copy-into-many-shards-fails-over.md)
- [H19: a dead coordinator and one unavailable shard block healthy shards (open)](dead-coordinator-blocks-healthy-shards.md)
- [H20: advisory locks within their limit deposed the primary](advisory-lock-traffic-deposes-primary.md)
- [H21: expiry stalled on NULL keys and on a failing action](expiry-stalls.md)
- [H21: expiry stayed off after a partial restore (no full fix exists)](expiry-off-after-partial-restore.md)
- [H22: unrestorable times were reported as restorable](restore-time-in-archive-gap.md)
- [H23: one damaged metadata copy of three failed a restore](damaged-metadata-copy-blocks-restore.md)
- [H24: a restore locked out the new administrator, and dropped its memberships](restore-and-admin-role.md)
- [H25: a hung directory blocked a backup to another](hung-backup-directory.md)
- [H26: a placement that is rebuilt in its peer's rack stays there](placement-stays-in-peer-rack.md)
- [H27: A nearly full worker never rejoins](nearly-full-worker-never-rejoins.md)
- [H28: a duplicate worker evicted the running one after a change of primary](duplicate-worker-evicts-running-one.md)
- [H29: drains and rebalances that do not end right](drains-and-rebalance.md)
- [H30: reference writes wait for readers, dumps and unrelated transactions](reference-writes-wait-for-others.md)
- [H31: timeouts did not end metadata commits, or started again](timeouts-ignored-or-restarted.md)
- [H32: a cancel or a disconnect missed its statement, or hit the next one](cancel-misses-its-statement.md)
- [H33: a deadlock through an advisory lock took 30 s](advisory-lock-deadlock-undetected.md)
- [H34: dumps that failed, did not load, or loaded with another layout](dumps-that-do-not-load.md)
- [H35: create_distributed_table refuses wide rows](distribution-refuses-wide-rows.md)
- [H36: A migration ends other tables' snapshots, and its timeout defeats a savepoint](migration-ends-snapshots-and-savepoints.md)
- [H37: TLS files passed `--check-config`, and gave an unusable cluster](tls-settings-fail-late.md)
- [H38: `COPY` errors named no line, and an oversized message reset the connection](copy-line-and-oversized-message.md)
- [H39: a huge FOLLOWING offset never ended](large-following-offset.md)
- [Placements with the same lost page replaced each other without end](lost-page-failover-loop.md)
- [H40: a second voter's restart stops the cluster (no safe fix with three voters)](second-voter-restart-stops-cluster.md)
- [H41: healthy workers are suspected, and a starved worker flaps; H45: general packet loss removes placements](false-suspicion-and-flapping.md)
- [H47: `percentile_cont` failed on two million rows](ordered-aggregate-limit.md)
- [H48, H49, H50: `vacuumdb`, `lost+found` and right-to-left passwords](standard-tools-fail.md)
- [H42: repair and long work delay other shards (open)](repair-delays-other-shards.md)
- [H43: unexplained observations (open)](unexplained-observations.md)
- [H44: a cutover held writes for over 2 s](cutover-waits-for-large-entries.md)
- [H46: `drain_worker` never ended beside overlapping transactions](overlapping-transactions-starve-drain.md)

## Found later, in 0.4.0 or in the fixes

- [A cascade from a reference table commits orphans](reference-cascade-leaves-orphan.md)
- [A cascade from a reference table evaluates the child's CHECK in UTC](reference-cascade-ignores-time-zone.md)
- [A compaction that is due during a large log entry aborts the worker](compaction-during-large-entry.md)
- [A conversion or an expression index that does not fit commits, and stops the shard](growing-migration-stops-shard.md)
- [A conversion that reads a new, dropped column stores NULL](conversion-reads-dropped-new-column.md)
- [A coordinator that lags by milliseconds skips a TRUNCATE](lagging-coordinator-skips-truncate.md)
- [A copy whose rename was not durable replaced a placement's log](failed-install-is-adopted.md)
- [A delayed statement sees a replaced reference table as empty](delayed-statement-reads-replaced-reference-table.md)
- [A delayed write follows the next holder of its locks](delayed-write-follows-next-lock-holder.md)
- [A drain broke the backup's log chain](drain-breaks-backup-chain.md)
- [A dump with over 900 MiB of one table on one shard did not load](dump-of-large-shard-does-not-load.md)
- [A duplicate key got the error of an index expression](index-expression-precedes-duplicate.md)
- [A failed copy removed the old file after one read error](install-removes-unreadable-file-early.md)
- [A failed schema step makes an undamaged placement faulty](simulated-placement-faults.md)
- [A flipped bit in a backup record's version is reported as another format](damaged-version-field.md)
- [A follower with a small disk exited, or counted as faulty](follower-with-small-disk.md)
- [A graceful stop after a mass write stopped the shard (open)](handover-after-mass-write.md)
- [A key that one statement changes twice cascades only once](key-changed-twice-cascades-once.md)
- [A lagging coordinator took retention for a fault of the backup](retention-fails-lagging-coordinator.md)
- [A large reference write ends the lease of one slow coordinator](slow-coordinator-loses-lease.md)
- [A large reference write on a slow link deposes the primary](large-reference-write-deposes-primary.md)
- [A large upsert must fit in a statement's memory](large-upsert-must-fit-in-memory.md)
- [A migration commits a validated CHECK that a prepared row violates](check-misses-prepared-row.md)
- [A migration loses a write that has outlived its table locks](migration-misses-outstanding-writes.md)
- [A migration loses the delayed first write of a shard](migration-misses-delayed-first-write.md)
- [A migration whose indexes do not fit gets 40001](full-disk-in-migration-gives-40001.md)
- [A new backup waited at the old rate](backup-keeps-old-rate-limit.md)
- [A parallel restore of `INSERT` statements deadlocks](parallel-restore-deadlocks.md)
- [A prepared transaction is never resolved while its deciding shard answers slowly](slow-deciding-shard-never-answers.md)
- [A read that needs over 8 MiB misses acknowledged writes of its snapshot](large-read-loses-snapshot-writes.md)
- [A reference write after FOR UPDATE got 40P01 without a deadlock](row-lock-gives-false-deadlock.md)
- [A restore forgot that a sequence needs `setval`](restore-drops-sequence-guard.md)
- [A restore into a pending commit brought back the old admin password, or showed half a cascade](restore-of-pending-operations.md)
- [A restore to a time just before a schema change fails with XX001](restore-fails-at-migrated-commit.md)
- [A returning leader's lost writes were joined to the restored shard's in the backup](backup-joins-two-histories.md)
- [A rollback to 0.4.0 made the next upgrade mark healthy placements as damaged](rollback-invalidates-checksum-files.md)
- [A schema change aborted a transaction that had cascaded to its table](cascade-takes-no-table-lock.md)
- [A schema change of a lost table stopped its shard](schema-change-of-lost-table-stops-shard.md)
- [A schema step that failed on restored rows stopped every table of its shard](failed-step-stops-shard.md)
- [A second `setval` hid a migration's repeated sequence values](sequence-repeats-after-second-setval.md)
- [A session sees a cascade, and then the old reference row](cascade-precedes-its-reference-write.md)
- [A session's sequence state differs after an error or an `ALTER SEQUENCE`](sequence-state-after-error-or-alter.md)
- [A shard row is visible before the reference row or table of its transaction](shard-row-precedes-its-metadata.md)
- [A shortage of descriptors makes placements faulty at a restart or a repair](descriptor-shortage-faults-loading-placements.md)
- [A simulator seed was not reproducible](cache-budget-order-is-nondeterministic.md)
- [A slow transfer of reference rows deactivates a worker's followers](reference-transfer-deactivates-followers.md)
- [A snapshot misses a transaction that the client has seen through another coordinator](snapshot-misses-observed-commit.md)
- [A stalled client held a reference table's lock indefinitely](stalled-client-holds-reference-lock.md)
- [A statement that version 0.3 logged could not be replayed](old-statements-do-not-replay.md)
- [A step of the wall clock turned off the retry of running statements](clock-step-disables-retry.md)
- [A stopping leader made a deadlock that probes could not see](handover-holds-awaited-transaction.md)
- [A subquery of `pg_settings` beside `set_config` showed the old value](system-relation-misses-earlier-call.md)
- [A transaction that overwrites its rows fills the disk](transaction-entry-fills-disk.md)
- [A wait for a reservation closed a cycle that no detector saw](reservation-closes-a-cycle.md)
- [A write whose request takes over 5 s to reach its worker never succeeds](slow-upload-taken-for-silence.md)
- [After a declared loss, `remove_worker` gave up the only intact copy](removal-beside-absent-peer.md)
- [After a recovery without a voter, shards did not fail over from a dead worker](generation-blocks-failover.md)
- [An advisory lock was released while its holder's commit was in flight](advisory-lock-released-before-commit.md)
- [An obsolete incarnation blocked the election after one fault](obsolete-incarnation-blocks-election.md)
- [COPY into a self-referencing reference table gets a false 23503](reference-copy-refuses-forward-references.md)
- [Compaction broke a schema history of version 0.3](compaction-breaks-old-history.md)
- [Concurrent scans get `53200`](concurrent-scans-are-refused.md)
- [Constraints and old snapshots aborted nodes](remaining-memory-aborts.md)
- [Coordinators with old disks added points to the backup](old-coordinator-disk-corrupts-backup.md)
- [Each version of a reference table copies entries of all its indexes, and a node aborts](reference-versions-copy-index-entries.md)
- [Equal subqueries did not match in GROUP BY, DISTINCT and ORDER BY](equal-subqueries-do-not-match.md)
- [Four checks that had been loosened](loosened-lock-checks.md)
- [K12: a transaction that was prepared across a migration had no effect digest](migrated-commit-not-compared.md)
- [Lost metadata held more schema changes or columns than a generation skipped](fixed-skips-after-lost-metadata.md)
- [Lost schema changes left rows that contradict the catalog](lost-widening-serves-invalid-values.md)
- [Memory and disk space that no limit counts](uncharged-memory-and-space.md)
- [Memory that sessions and shards multiply aborted nodes](multiplied-memory.md)
- [Migrations count on the same free space, and fill the disk](migrations-share-free-space.md)
- [Migrations get a false 23514 from a check that reads the clock](check-validated-in-another-context.md)
- [New shard files take the descriptors that checkpoints need, and writes hang](new-files-take-last-descriptors.md)
- [ON CONFLICT DO NOTHING failed on the index expression of a skipped row](do-nothing-evaluates-skipped-row.md)
- [One fast clock made expiry delete live rows](one-fast-clock-expires-live-rows.md)
- [Reads and deletes of unwritten shards get `53100` (open for mass deletes)](unwritten-shards-need-space.md)
- [Sequences had other gaps than in PostgreSQL](sequence-gaps-differ.md)
- [Short statements that expand to large values abort nodes](expanded-values-exhaust-memory.md)
- [Small differences in statements that clients send](client-statement-differences.md)
- [The cascades of one reference write run in another order than in PostgreSQL](reference-cascades-run-in-wrong-order.md)
- [The log is trimmed by one segment in each poll](log-is-trimmed-one-segment-at-a-time.md)
- [The refresh of a CHECK installed its new rule without validation](refresh-skips-check-validation.md)
- [The system catalogs showed a table that another coordinator lacked](catalog-shows-unconfirmed-change.md)
- [Three nested subqueries could fail with `54001`](parser-stack-overflow.md)
- [W36: the last digit of `power`, `exp` and `ln` of a `numeric`](numeric-last-digit.md)
- [\w within brackets matched no letter if case was ignored](word-class-in-brackets.md)
- [`ALTER SEQUENCE` read a stale counter](alter-sequence-reads-stale-counter.md)
- [`FOR UPDATE` of a small table stopped the writes of its whole co-location group](unfiltered-row-lock-takes-shards.md)
- [nextval beside a set-returning call lacked PostgreSQL's gaps](nextval-beside-set-returning-call.md)
- [pg_dump exits 0 with the effects of a later conversion or TRUNCATE](snapshot-sees-later-conversion.md)
- [pg_locks had no mode for a wait for a table](lock-wait-has-no-mode.md)
- [A digest mismatch replaced the follower, whichever placement was wrong](digest-mismatch-replaces-follower.md)
- [Two transactions deadlock when both escalate to one key's lock (open)](key-lock-upgrade-deadlock.md)
- [Two differences of row locks from PostgreSQL](row-lock-differences.md)
- [A write got `53100` just after an aborted backup image](writes-refused-after-aborted-image.md)
- [A slow worker's placement was sometimes copied](slow-worker-gets-a-copy.md)
- [A worker aborted when a batch continued after a fragmented entry](batch-continues-after-fragmented-entry.md)
- [A subscription stopped at a row that precedes its parent](subscription-row-order.md)
- [Functions ran in another order, or for other rows, than in PostgreSQL](routine-call-order.md)
- [A committing migration reverted `set_placement_count`](placement-count-reverted.md)
- [`set_placement_count` waited without end for a suspected worker](placement-count-waits-for-suspect.md)
- [The loss of a zone, or of two racks, stalls traffic](zone-loss-stall.md)
- [A scan gets `XX000` beside a `SERIALIZABLE` commit](scan-beside-serializable-commit.md)
- [A `SERIALIZABLE` commit missed a `TRUNCATE` after `ROLLBACK TO`](truncate-after-savepoint-rollback.md)
- [The restore of a new child of a split lost archived rows](restore-of-new-split-child.md)
- [Three statements differed from PostgreSQL](sql-differences.md)
- [A dump did not load, and databases shared a default group](dump-order-and-default-groups.md)
- [A dump lost the schema of citext operators](citext-operators-in-dumps.md)
- [An intact shard was reported as damaged](intact-shard-is-reported-damaged.md)
- [D66, D70: former voters were elected, and overwrote committed metadata](removed-voter-is-elected.md)
- [ThreadSanitizer reported a race on the catalog's indexes](once-flag-race-report.md)
- [Four rare statements differed from PostgreSQL](rare-statement-differences.md)
- [A subscription stopped at two valid changes](subscription-stops-at-valid-changes.md)
- [A split failed one kind of write, and long transactions postponed it](transactions-beside-splits.md)
- [D69: A very slow machine lost its placements before they were replaced](slow-machine-loses-placements.md)

## Found in e8f966f, or before the release of 0.7.0

- [A `NOT VALID` foreign key was not checked on a row's second update](not-valid-key-on-second-update.md)
- [A dump with a subscription did not load](dump-with-subscription-does-not-load.md)
- [A false report of lost metadata, and a log record above 2 GiB](metadata-log-leads.md)
- [A migration with a global index failed beside unrelated schema changes](global-index-migration-beside-other-ddl.md)
- [A parallel restore fired triggers, or refused a global index](parallel-restore-lacks-dependencies.md)
- [A prepared enum literal took another label after a rollback](prepared-enum-literal-changes-label.md)
- [A restarted coordinator denied that a new database exists](restarted-coordinator-denies-database.md)
- [A restore gave two databases one name](two-databases-share-a-name.md)
- [A restored view called another overload](dump-rebinds-view-to-later-overload.md)
- [A shard that started empty was still reported as damaged](replaced-shard-stays-damaged.md)
- [A sole placement that could not recover was not replaced through its witness](unrecoverable-sole-placement-is-not-replaced.md)
- [A sole placement's restart discarded its witness's log](restart-discards-witness-log.md)
- [A split erased its parent under a streaming read](split-erases-parent-under-read.md)
- [A subscription dropped an update to an equal value, and stopped at a table without a key](subscription-misses-rows-by-value.md)
- [A subscription lost or kept rows through its own referential actions](subscription-repeats-referential-actions.md)
- [An OID reached the objects of another database](oids-cross-databases.md)
- [An `UPDATE` with a self-join overwrote a concurrent update](self-join-update-reads-old-row.md)
- [An interpreted function in a correlated subquery got `XX000`](function-in-correlated-subquery.md)
- [An upsert on a global key stored a row under another tenant](global-upsert-stores-row-under-other-tenant.md)
- [C25: after a schema statement, a transaction missed others' changes](schema-transaction-uses-stale-catalog.md)
- [C26: a migration that committed meanwhile undid a change of `admin_password`](pending-commit-undoes-catalog-edit.md)
- [C27: an ordered aggregate over its memory limit aborts nodes](aggregate-limit-aborts-node.md)
- [C28: a long password, or a slow constant in a schema statement, stops a coordinator](long-password-stops-coordinator.md)
- [C29: large results and rows abort a coordinator](large-rows-abort-coordinator.md)
- [C30: one transaction of batched inserts aborts a worker, or causes a failover](batched-inserts-abort-worker.md)
- [C31: one INSERT into 32,000 shards aborts every worker](write-of-many-shards-aborts-workers.md)
- [C32: a statement over a disk limit faults both placements](disk-limit-faults-placement.md)
- [Checks and indexes ignored a revoked `EXECUTE`](table-expressions-ignore-execute.md)
- [Code took shard 1 for the plain shard of every database](second-database-uses-first-plain-shard.md)
- [Code with its owner's privileges could take over its caller's session](definer-changes-callers-settings.md)
- [Concurrent migrations took the constraints from each other's new tables](migration-stages-foreign-tables.md)
- [D67: a former voter repeated an old declaration of loss](former-voter-repeats-declaration.md)
- [D71: the restorable point stood still during a drain](drain-stops-the-restorable-point.md)
- [D72: a worker's death stranded the shards that it had restored](worker-loss-strands-restored-shards.md)
- [D73: a backup whose image had vanished reported itself complete](deleted-image-is-not-replaced.md)
- [D74: 0.5.0 started on upgraded directories, and erased most tables](old-binary-erases-upgraded-tables.md)
- [D75: a cursor or a suspended portal passed the guard of `restore_shard`](cursor-bypasses-restore-guard.md)
- [D76: after placements had differed, the backup kept the rejected one, and a copy could overwrite the right one](backup-keeps-rejected-placement.md)
- [D77: a sole coordinator's fast clock expired live rows, and a delete could follow `pause_expiry()`](sole-coordinator-expires-live-rows.md)
- [D77: old voters served until a worker that knew more connected (partly fixed)](old-voters-serve-beside-one-worker.md)
- [D77: one `confirm` of `restore_cluster` waived two unrelated checks](one-confirmation-waives-two-checks.md)
- [D78, D77: A page that was reverted with its checksum entry was served](page-reverted-with-its-checksum.md)
- [H53: a silent coordinator's row locks lasted for 10 minutes](silent-coordinator-keeps-row-locks.md)
- [H54: a dead coordinator's schema job held its tables until unrelated transactions ended](job-recovery-waits-for-unrelated-transaction.md)
- [H55: psycopg 3 hangs on some result sizes over TLS](tls-record-hangs-asynchronous-libpq.md)
- [H56, H57: removing, restarting or moving voting workers stopped the cluster](voting-workers-stop-the-cluster.md)
- [H58: a restore dropped the time zone rules](restore-drops-time-zone-rules.md)
- [H66: false or missing signals of backups](false-backup-signals.md)
- [H67: a volatile or materialized recursion ignored its LIMIT](with-query-ignores-limit.md)
- [L12: a deadlock of over 128 transactions was not detected](long-deadlock-cycle-undetected.md)
- [L7: large parameters stall other sessions](large-parameter-blocks-event-loop.md)
- [Nested functions in a check exhausted the memory](nested-functions-exhaust-memory.md)
- [Stalls at the system's limits (open)](stalls-at-the-limits.md)
- [The first copy got no row of a table that the source rewrote](first-copy-misses-rewritten-table.md)
- [The guide for moving in fired triggers](moving-in-fires-triggers.md)
- [Two old disks outvoted the third placement](two-old-disks-outvote-third-placement.md)
- [W46: after a storage fault during `COMMIT_PREPARED`, older snapshots saw half of the transaction](failed-replay-commits-without-timestamp.md)
- [W47: `LIMIT 1 FOR UPDATE SKIP LOCKED` locked a whole queue](skip-locked-locks-whole-queue.md)
- [W48: a schema change passed an unresolved cascade](schema-change-passes-unresolved-cascade.md)
- [W49: a delete between two `create_distributed_table` calls ran no foreign key action](delete-between-distributions.md)
- [W50: a correlated volatile subquery ran once for each shard](correlated-volatile-subquery-runs-once.md)
- [W51: sequence calls ran in the wrong order, or twice](sequence-calls-in-wrong-order.md)
- [W52, W53, W58: values and definitions lost a name, a length or a collation](names-and-types-printed-wrongly.md)
- [W54: expressions ran where PostgreSQL never runs them](expressions-run-for-skipped-rows.md)
- [W55, W56, H59, H60: row locks that were too early, too late or too wide](false-row-lock-conflicts.md)
- [W55: `NOWAIT` fails on an unlocked row beside a write of over a second (open)](nowait-beside-long-write.md)
- [W56: an upsert ignored a second partial index, and refused a parameter in its target](arbiter-inference.md)
- [W57, W59: constraints were checked too early, too late, or against truncated rows](constraint-timing.md)
- [W59, W60: valid statements got errors](valid-statements-get-errors.md)
- [`DO NOTHING` on a global key ignored a pending removal](do-nothing-ignores-pending-removal.md)
- [`LOCK TABLE` did not conflict with the checks and cascades of foreign keys](lock-table-misses-foreign-keys.md)
- [`SERIALIZABLE` ignored what an undone foreign key check had read](serializable-ignores-undone-checks.md)
- [`UPDATE OF` triggers missed `MERGE` clauses and generated columns](triggers-miss-updated-columns.md)
- [`USING x::domain` skipped the domain's constraints](using-cast-skips-domain.md)
- [`restore_shard` rebuilt a split's child from half of its rows](restore-revives-half-copied-child.md)
- [A lost metadata segment or a damaged `identity` stopped the restorable point](harmless-fault-stops-the-restorable-point.md)
- [After a large load, a one-row write locks another whole table](large-load-locks-other-tables.md)
- [A large `regclass` parameter aborted a coordinator](large-object-name-aborts-coordinator.md)
- [A LIMIT over a sorted view sorted every row](limit-over-sorted-view-sorts-all-rows.md)
- [A migration's statement used another session's new table or sequence](migration-uses-foreign-objects.md)
- [Removed workers kept their seats among five voters](removed-workers-stay-among-five-voters.md)
- [Address space that the allocator retained aborted nodes (one form is open)](retained-address-space-aborts-nodes.md)
- [A leader aborted when its last follower was removed](witness-start-precedes-file.md)
- [L11: A bulk load that saturated the disks caused failovers](bulk-load-causes-failovers.md)
- [H62: a COMMIT and a reference delete waited 30 s for an unavailable shard](commit-waits-for-unavailable-shard.md)
- [A full page pool ranks all shards for each commit](full-pool-ranks-all-shards.md)
- [A wide CREATE TABLE, or a large PL/pgSQL value, blocked its SQL thread](large-statements-block-sql-thread.md)
- [L6: A large open transaction is repeated for each further statement](large-transaction-is-repeated.md)
- [L2: lock waiters starved the holder's commit](lock-waiters-starve-commit.md)
- [L3: throughput stayed low after a failover with thousands of clients](open-transactions-slow-every-request.md)
- [L10: The primary changed without a fault](primary-changes-without-fault.md)
- [A rebalance waited for a quarantine to end](rebalance-waits-for-quarantine.md)
- [H59: a type change of a reference table deadlocked with its writers](reference-type-change-deadlocks.md)
- [L1: a reference write stops all traffic while a coordinator is silent](reference-write-stalls-all-traffic.md)
- [A worker drops a shard that it has just been given](removal-overrides-later-assignment.md)
- [The replay of a large row has no memory limit](replay-of-large-row-aborts-follower.md)
- [L4: 150 reports block all writes of a shard](reports-take-the-threads-of-writes.md)
- [A restarted coordinator failed statements on healthy shards](restarted-coordinator-fails-healthy-shards.md)
- [L5: each `SKIP LOCKED` copied the shard's lock table](skip-locked-copies-lock-table.md)
- [A rack's small shards took 47 s to restore](slow-restore-of-small-shards.md)
- [A split's cutover stops its shard behind mass writes](split-cutover-behind-mass-writes.md)
- [L8: statements and fences blocked, or aborted, transactions of other tables](statements-lock-other-tables.md)
- [An UPDATE got `23505` instead of waiting for the lock on its row](duplicate-error-skips-row-lock.md)
- [A migration's commit failed another session's waiting write](migration-commit-fails-waiting-write.md)
- [A shard write overtook an acknowledged reference write](shard-write-overtakes-reference-write.md)
- [A socket test timed out under ThreadSanitizer](socket-test-times-out-under-load.md)
- [A test failed when a returning zone had led an unwritten shard](returned-zone-test-copies-unwritten-shard.md)
- [Part of L1: a silent coordinator stopped the readers of a table during its cascade](cascade-stalls-readers.md)
- [H65: three faults of certificate reloads](certificate-reload-faults.md)
- [T4, T5: the checkers accepted any refusal, and some rules had no check](checkers-accepted-any-refusal.md)
- [H70: a damaged page stops its shard while the peer is down but active (open)](damaged-page-beside-absent-peer.md)
- [A node without its data_directory kept acknowledging writes](deleted-data-directory-acknowledges-writes.md)
- [No repair ended from a source with a round trip of 800 ms](distant-source-never-repairs.md)
- [A worker with a round trip of 600 ms never registered](distant-worker-never-registers.md)
- [A follower without a link to the primary could not take over](follower-without-link-to-primary.md)
- [A lower `retained_count` did not free a full backup directory](full-backup-directory-is-not-freed.md)
- [A worker whose disk another program had filled kept its shards, and looked healthy](full-worker-keeps-its-shards.md)
- [A lost page of a GIN index was not rebuilt](gin-page-is-not-rebuilt.md)
- [Part of L8: removing a reference key waited for the writers of other keys](key-removal-waits-for-other-keys.md)
- [H68: `PG*` variables broke `cluster start`, and could redirect its login](libpq-variables-redirect-logins.md)
- [A load holds the writers of co-located tables until its last batch (open)](load-holds-colocated-writers.md)
- [A locking subquery ignored the constant of its join](locking-subquery-ignores-join-constant.md)
- [Name lookups and backups could stall each other](lookups-share-backup-threads.md)
- [After a coordinator had moved, no worker could become a voter](moved-coordinator-blocks-voter-change.md)
- [A schema change never ended beside overlapping transactions of 2 s](overlapping-transactions-starve-schema-change.md)
- [`LOCK TABLE` and `DECLARE` succeeded in a pipeline without `BEGIN`](pipeline-counts-as-block.md)
- [A later error in a pipeline undid `DISCARD ALL`](pipeline-error-undoes-discard.md)
- [H61: a drain never ended beside a postponed handover or a quarantined follower](postponed-handover-blocks-drain.md)
- [Repairs and moves retried unreachable targets for ever](repair-retries-unreachable-targets.md)
- [A restarted coordinator called a complete backup `NOT RESTORABLE`](restarted-coordinator-denies-backup.md)
- [`DROP SUBSCRIPTION` on a restored copy dropped the original's slot](restored-subscription-drops-slot.md)
- [A worker's intact disk stayed distrusted after one start without it](returned-disk-stays-distrusted.md)
- [Rows that a statement locked without changing them were not locked](rows-locked-without-a-change.md)
- [A slow voter's disk prevented every election](slow-voter-prevents-election.md)
- [A sole coordinator's full disk stopped the cluster](sole-coordinator-with-full-disk.md)
- [H70: a unique index refused writes after a change of its rules (partly open)](stale-unique-index-refuses-writes.md)
- [start_backup on a coordinator without the mount stopped the backup](start-backup-without-mount.md)
- [H67: `statement_timeout` started again after a wait for a migration](statement-timeout-restarts.md)
- [A subscription fell far behind, and each failover discarded its batch](subscription-falls-behind.md)
- [H58: a briefly truncated zone file removed the zone for good](truncated-zone-file-removes-zone.md)
- [Two workers were suspected alternately](two-workers-suspected-alternately.md)
- [A worker with a wrong advertise_address looked healthy](unreachable-worker-looks-healthy.md)
- [Unread rows take the memory of other statements (open for results of several large rows)](unread-rows-take-statement-memory.md)
- [H63: a coordinator without metadata looked healthy, and held logins](waiting-coordinator-looks-healthy.md)
- [H70: waits that no rule can shorten safely](waits-that-protect-data.md)
- [A write whose condition the coordinator evaluates locked more rows than it changed (partly open)](write-locks-unchanged-rows.md)
- [Single statements that claim a row on all shards sometimes deadlocked (partly open)](claims-on-many-shards-deadlock.md)
- [Under an rlimit, a burst of log lines hung a node for good](allocator-hook-deadlock.md)
- [The rows for an `AFTER` trigger aborted a coordinator](captured-rows-abort-coordinator.md)
- [A coordinator that reached no worker stayed ready](coordinator-without-workers-is-ready.md)
- [A shard with lost pages looked healthy, and could not be restored](damaged-shard-looks-healthy.md)
- [A declared loss of a voter made a running witness discard the only copy of writes](declared-loss-discards-witness-log.md)
- [A former placement whose disk had been full never took over](former-placement-keeps-its-fault.md)
- [A load whose rows preceded their parents took quadratic time](forward-references-take-quadratic-time.md)
- [A GIN build over large arrays aborted a worker](gin-build-aborts-worker.md)
- [An interrupted restore of incomplete shards left their global indexes valid](interrupted-restore-keeps-global-index.md)
- [With five voters, a primary that lost its links to the other coordinators stopped both of them](isolated-primary-keeps-majority.md)
- [A restore whose coordinator was killed delayed retention by an hour](killed-restore-leaves-pin.md)
- [A new column with a default of 20 MB aborted both workers, also after a restart](large-default-aborts-workers.md)
- [One large row of a publisher aborted each primary in turn](large-source-row-aborts-primaries.md)
- [After a declared loss of metadata, a new enum label took over the rows of a lost one](lost-enum-value-is-reused.md)
- [A shard whose leader had no space for a committed migration stopped](migration-without-space.md)
- [Cached plans filled a coordinator, and one `RETURN QUERY` then aborted it](plan-caches-are-uncounted.md)
- [A replaced witness discarded its log before its successor had it](replaced-witness-discards-its-log.md)
- [A zone file that was briefly wrong stayed in use for good](reverted-zone-file-is-not-adopted.md)
- [`SKIP LOCKED` skipped the rows that its own statement had locked](skip-locked-skips-own-locks.md)
- [Beside a voter with a slow disk, a dead primary's locks last over 10 s (open)](slow-voter-delays-lock-release.md)
- [A subscription lost a row that the source inserted before it deleted the old one](subscription-merges-duplicate-with-delete.md)
- [An update accepted an unchanged, partly NULL key of a `MATCH FULL` foreign key](match-full-unchecked-on-update.md)
- [A `SKIP LOCKED` claim returns no row while thousands are free (open)](restarted-claim-locks-shard.md)
- [A starved primary marks running workers down (open)](starved-primary-marks-workers-down.md)
- [A slow primary's handover split the votes, and the election took over a second](transfer-splits-the-votes.md)
- [A long check of a deferred key failed with `no such table` beside many tables](deferred-check-lacks-its-tables.md)
- [A damaged last placement waited for former ones that could not restore it](repair-waits-for-useless-placement.md)
- [`accept_data_loss` lost a witness's writes if that witness was down for a moment](accepted-loss-skips-witness-that-is-down.md)
- [A cutover test failed when the primary's successor had stopped too](cutover-test-finds-successor.md)
- [Workers that started with old disks overwrote log segments of the backup](old-disks-overwrite-backup.md)
- [Statements got `55000` just after an election, for workers that had long restarted](outage-counts-time-without-primary.md)
- [The remedy for former voters' old disks emptied a cluster that had recovered](remedy-empties-current-voters.md)
- [A restore to a time before an accepted loss returned the shard as it was after it](restore-uses-chain-after-loss.md)
- [A test of a request's timeout raced with the primary's handover](schema-wait-test-races-handover.md)
- [A migration whose coordinator was paused got `XX000` instead of `40001`](table-copy-outlives-its-job.md)
- [An interrupted compilation destroyed temporaries after the end of their lifetime](temporary-destroyed-after-its-lifetime.md)
- [Lost changes of columns left stale generated values, and prevented splits](lost-column-changes.md)
- [A global index and a domain's check stayed valid after lost metadata](lost-metadata-keeps-global-index-valid.md)
- [Lost metadata brought back an expiry rule, which deleted rows](lost-metadata-revives-expiry.md)
- [A split of a shard whose placements differ kept the leader's rows](split-hides-dispute.md)
- [`kintsugi status` omits tables that are not served](status-omits-unserved-tables.md)
- [A subscription's DELETE removed other rows than the source's, or none](subscription-deletes-other-rows.md)
- [An added column's default of -0 became 0](added-default-loses-negative-zero.md)
- [GET STACKED DIAGNOSTICS returned a table name with a NUL byte](diagnostics-table-name-has-nul.md)
- [Open: some statements fail on tables of over 800 columns](steps-exceed-column-limit.md)
- [A sole placement that restarts can stall, and replace its healthy witness (open)](restarted-leader-stalls-on-its-witness.md)
- [`restore_shard` lost a witness's writes if that witness was down for a moment](restore-skips-witness-that-is-down.md)
- [A running leader did not enforce the documented limit of 2 MiB on a new witness's earlier entries](witness-resend-limit-not-enforced.md)
- [A fault round ended before a rare workload had succeeded](blackbox-round-misses-rare-workload.md)
