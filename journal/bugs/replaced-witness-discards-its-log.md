# A replaced witness discards its log before its successor has it (open)

**Found by** a model that tested the core. A shard's follower was down, and 50 rows were acknowledged with a witness. The leader's machine then lost its links to other workers, and 1.5 s later its disk.
Meanwhile it had replaced its healthy witness twice, and no successor had got an entry. The former placement returned, and could not take over.

**Cause.** The metadata names one witness, and a worker discards its log when the appointment ends. The brief allows this loss, since the shard had one active copy, but the witness's promise is stronger.

**Tried without success.** While no former placement was up, the leader kept a failed witness that the primary saw running. The tester's script then kept all 150 rows. But a single broken link between leader and witness stopped
the shard: a write had not ended after 25 s, against 0.3 s today. Keeping it only while the leader is suspected was rejected by reasoning, since after a rack's loss it would stop the shards of every slow machine.

**Not tried.** A complete fix keeps the last witness that had caught up in the metadata, beside the current one. A takeover then seals the current one, and fetches from the other. That changes the metadata's format and the takeover.
A delay of the replacement would only move the window, and a leader that reaches no worker must in the end either serve alone or stop.

**Test.** `test_a_replaced_witness_keeps_its_log_until_its_successor_has_it` is expected to fail.
