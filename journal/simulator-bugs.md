# What the simulator found

Seeds are those of the build at the time, and do not reproduce on later ones.

## Bugs in the system

| symptom | frequency | root cause | fix |
|---|---|---|---|
| A coordinator crashed with a segmentation fault. | 1 of 400 (seed 199), later 11 of 2,000 | `ShardClient::OnClusterChanged` held a reference into `connections_`. Closing a restarted worker's connection dispatched its calls again, which connected to a new worker and reallocated the vector. | Iterate by index. |
| After a bit flip a worker refused to start, for good. | 13 of 400 (seed 48) | The `identity` file had no checksum, so damage looked like another node's directory. | A checksum. A damaged file is rewritten; the disk id still guards the placements. |
| A shard with two active placements on live workers served nothing, for good. | 1 of 3,000 (seed 1254) | One placement was faulty (full disk) and waited for its peer to remove it. The peer had restarted, and waited to be removed by the unrestarted one. | The restarted one takes over if its log is not older, and is removed otherwise. A placement with a bad checksum reports an empty log. |
| Every repair of a sole placement failed, although its file was intact. | seed 556 of 2,000 | A bit had flipped in a log record that the target needed. Each new repair chose log catch-up again. | After an unreadable record, the source copies the file. |
| An operator could not see why repairs failed. | 13 of 3,000 (seed 407) | The sole active placement had a bad page, which needs an operator, but the reason was only "the source does not serve". | The reason names the fault. The worker must be stopped before `accept_data_loss`, because a sole leader needs no read proof and nothing else fences it. |

None of them lost an acknowledged write or gave a wrong answer.

## A limit that it exposed

In 18 of 3,000 seeds (431), one coordinator showed a reference write that was not acknowledged yet, and a later read on
another did not. The promise, that a read after the acknowledgment sees the write, held; the checker had demanded
linearizability. To provide that, every read that joins a reference table would wait until all coordinators had applied
the newest version, which is up to the 3 s lease when one is silent. We kept the behaviour and stated the limit. The check
for reference tables now demands exactly the promise, and an independent reviewer model accepted that change.

## Bugs in the simulator

- "Refused write is present" in 8 of 400 seeds. A coordinator that shuts down sends `57P01` right after ReadyForQuery, and
  the simulated client took it for the answer to the finished query.

## Random faults do not catch missing rules

I expected a few hundred seeds to catch each removed safety rule. With 150 seeds each, they caught 4 of the 13
(`commit_removal_first`, `distrust_old_disk`, `epoch_compare_and_swap`, `log_sync`). Not even the missing read proof was
caught: it needs a stale leader, a stale coordinator with a valid lease, and no write queued in front of the read. So a clean
random run says little about those paths. With nine scripted scenarios, all 13 were caught within 17 seeds, and the
scenarios became part of ordinary runs.

- Without the seal, I found no way to get a wrong value, because the follower stops following when it starts to lead. The
  scenario checks the other promise, that no query reads an inactive placement.
- An empty disk has position 0, so the position check hides a missing disk id check. That scenario uses a copy of a disk with
  a higher position.
- Voiding by incarnation matters only if the old proposal reaches the primary while the new registration is between being
  proposed and applied. The scenario widens that window with slow disks.

## The long run

100,008 seeds at `b8474eb` had three violations (30447, 88652, 99030), all the limit that the design states: the rollback of a
sole placement cannot be seen if every coordinator has lost its unsaved position. In each, the write was acknowledged by a
sole placement, all machines lost power 20 to 160 ms later, and that worker came back with an older disk. Closing the gap would
take a Raft commit per write of a sole placement, or an operator after every total restart. I left both the system and the
check as they were at first. The gap was [closed later](sole-placement-position.md), with that Raft commit.

Seed 99030 first looked like a real bug: the write was acknowledged 2 ms before the log line that removed the dead follower.
That line is written by a background job, after the removal has been applied.

100,000 seeds at `db558dc`, now with drains, flagged seed 7463: `deactivate_placement` failed with `42704`. The check was wrong.
The simulated operator chose an active placement, a move replaced it 3 ms later, and the call then truthfully said that the shard
has no placement there. The check now looks the placement up after that error, and still reports it unless the lookup succeeds
and finds none. The lookup runs only where a run used to fail, so no other seed changes.

Seed 3348 at `fd3cb55` made no progress. A repair target moved its faulty file aside, and crashed before the reset of its log was
durable. A trimmed log without a file counts as damage, so when the other placement was then damaged too, `accept_data_loss`
chose one that could never serve. The log is now reset durably first. Treating that state as empty would hide a file that is
really missing. A process test kills a worker at that step.

Seed 6082866 at `ef9f7c7` restored to 7.48 s and had a write that began at 7.69 s. A partitioned coordinator and worker stamped it with
Raft index 321, the metadata changed at index 325 during a `CREATE INDEX`, and a restore included every write before the last change.
The check is right and unchanged. Metadata changes now have commit times, as [the backup entry](backup.md#metadata-changes-in-a-restore-to-a-time) explains.

Seed 6077814 at `ef9f7c7` refused a restore to a time that the archive claimed to cover. A lagging coordinator had created the
directory of a removed backup again, so it counted as complete without its images. A durable marker now precedes each removal, and
listings omit every backup up to it. Refusing the late write instead would race with the removal.

Seed 6036867 at `ef9f7c7` reported a lock that outlived its coordinator, but it was an undetected deadlock: a table rebuild waited for a
transaction's `FOR UPDATE` locks, and that transaction's first write waited for the rebuild. Only transactions that had written
skipped that wait. Now every holder of shard locks skips it, and gets `40001` from the guard triggers.

Seed 6067943 at `ef9f7c7` flipped a bit in the version of `metadata.log`, which no checksum covers, and the coordinator refused
to start. An unknown version now means a newer format only if no record header of this format follows it.

Seed 6029680 reported `read outlives its statement`, and the check was wrong. A disk slowed 2,000 times gave a job over 31 s, and
that job still owned the stopped read. After the same 10 s, open reads may now never outnumber such jobs, and must end with them.
A deliberate leak of that read still fails the seed.

Seed 6018469 at `ef9f7c7` had an unrepeatable transaction, but no wrong answer. A cascade's driver lost its session and locked a
shard after the resolver had searched it. The resolver dropped the operation's table, so the driver's next write could not repeat
the first. The driver now checks its ownership before each write, not only before the commit. `hide_cascade_commit` ends with this race.

Seeds 10000484, 10051031 and 10080660 at `c918d56` starved the resolver of an abandoned mixed commit. Its search locked the whole
shard, while overlapping transactions each locked a row there and then waited for the commit's tables. It now locks only the commit
record's key (`test_its_recovery_does_not_wait_for_unrelated_row_locks`). A cascade's resolver still locks whole shards: with one
key, 300 seeds of `hide_cascade_commit` no longer caught the race above.

Seed 6098097 at `ef9f7c7` made no progress. Every scrub pass found a sole placement's damaged page and restarted its leader, which
abandoned a catch-up that needed only the log, 26 times, with a reason that lacked `XX001`. The catch-up now resumes if the target
has made progress or has the whole log, and the shard heals without loss. Otherwise the reason names the fault.
Two more seeds had that symptom. In 6018791 a sole placement stayed faulty after a transient I/O error in a checkpoint,
because an error after the redo file was named lasted until the process restarted. The next checkpoint now writes all of
those pages again from memory, under a new redo file, so it trusts nothing that a failed sync left in the page cache. Two details
make that safe. Pages that the failed attempt appended now go through the redo file too, since recovery may still finish that
attempt. A leftover temporary file is removed and not truncated, since a crash may give it the redo file's name back.
Simulated disks now also drop the dirty sectors of a failed sync, as Linux does.

Seed 6092364 was no deadlock, although the log showed nothing for 90 s. Sampling the cutover's input in a debugger showed a target
that replayed 270 entries per second, because its batches were shrunk to one entry, behind writers that logged 210. The throttle
paused the writers for half of the time, which only lowered their rate to 150, because requests queue up during a pause and run
together after it. A duty cycle bounds no rate, so with more clients the catch-up would never have ended. Throttled writers now get
one entry for every four that the target replays (`SlowTargetCatchesUpWithWritersThatBurstAfterEachPause`).

Seed 6069161 at `ef9f7c7` got `DELETE 1` for a row that was already deleted. A transaction's write without `RETURNING` skipped
the read proof, since a deposed leader cannot commit it, but its row count is a read too. It now takes the proof
(`write_on_deposed_leader`), at one round trip to the follower for each write in a transaction. That cost is not measured.

Seed 10046114 at `c918d56` left a restarted worker down. After one timeout at the primary, it ignored all redirects to that address
and relied on its rotation over the configured coordinators, but this primary had been added later. A redirect is now skipped only
if the rotation includes its target (`RestartedWorkerRetriesAPrimaryThatIsNotInItsConfiguration`).

Seed 10021791 at `c918d56` was a deadlock that only a client's timeout ended. A commit fenced a shard outside its transaction, where
probes see no wait, while its keep-alives prevented the idle abort. A fence or table copy that waits 2 s now makes the transaction idle.
In 10056260 the idle abort ended a deadlock of two live clients after 6 s, as designed, and the check blamed the dead coordinator. It keeps
its deadline, but in that case disconnects the clients after 4 s. A second attempt was rejected, since it would have excused a late release.

The run at `c918d56` was stopped after 41,000 seeds, with those six violations. Shortly before, 14,000 seeds of `5bdbb8c` had none, so
a run of that length says little about faults this rare. The same holds for the 17,500 clean seeds of `da1354e`. One suspect is left: the
resolver of a reference cascade still locks whole shards, and may starve as that of a mixed commit did.
