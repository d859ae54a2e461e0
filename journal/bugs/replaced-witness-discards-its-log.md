# A replaced witness discarded its log before its successor had it

**Found by** a model that tested the core. A shard's follower was down, and 50 rows were acknowledged with a witness. The leader's machine then lost its links to other workers, and 1.5 s later its disk.
Meanwhile it had replaced its healthy witness twice, and no successor had got an entry. The former placement returned, and could not take over.

**Cause.** The metadata names one witness, and a worker discards its log when the appointment ends. The brief allows this loss, since the shard had one active copy, but the witness's promise is stronger.

**Tried without success.** While no former placement was up, the leader kept a failed witness that the primary saw running. The tester's script then kept all 150 rows. But a single broken link between leader and witness stopped
the shard: a write had not ended after 25 s, against 0.3 s today. Keeping it only while the leader is suspected was rejected by reasoning, since after a rack's loss it would stop the shards of every slow machine.

**Invariant.** A former placement proposes itself only when the current witness is sealed, and its own durable log reaches both that witness's end and `min_position`. The fix does not change this.
It adds one: a witness's log is discarded only once a later witness has reached its `min_position`, or the shard has another leader or a follower.

**Fix.** The metadata also names the *previous witness*, which keeps its log and acknowledges nothing. The leader's proposal says whether the witness that it replaces never caught up; then the previous one stays.
A takeover that finds a gap seals the current witness, fetches from the previous one, and checks again. `accept_data_loss` and `restore_shard` fetch from it too, also if there is no current witness.
A worker that is appointed again has two logs, so the choice of a witness and the time of its replacement are unchanged.

**Rejected by reasoning.** Excluding the previous witness from the choice leaves a cluster of three workers without a witness. Releasing it by a proposal costs an epoch for each replacement, and
discards the entries before a successor that started late. A delay of the replacement would only move the window.

**Cost.** 40 bytes for each shard, one more worker that hears of the shard's changes, and a log that stays until the shard is repaired or retention trims it.

**Still open.** A leader that restarts assumes that its witness had caught up. If that witness was empty and is replaced too, the log with the writes is discarded.
Only one earlier log is kept, so two successors that both start late still leave a gap.
A test that wrote 3 MiB before the replacement passed without the fix, since [a running leader resends everything that it has](witness-resend-limit-not-enforced.md).

**Found in review,** by a model. After a declared loss of a voter, `accept_data_loss` never ended if the previous witness had an entry that a restart of the leader had lost. The placement truncated
that entry for the current witness, and fetched it again. It now does not return to the previous witness once it has sealed the current one.

**Tests.** `tests/cluster/test_previous_witness.py`, `test_a_replaced_witness_keeps_its_log_until_its_successor_has_it`, `test_a_takeover_fetches_from_the_previous_witness`,
and the simulator's `isolate_leader_from_witnesses`.
