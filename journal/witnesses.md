# Members and witnesses

On 400 workers, slow machines kept up to 11% of the shards on one placement. A rack that was cut off then took 424 shards with it, although their other copies were
alive: nothing knew which writes those lacked. [The protocol](../docs/witnesses.md) was first checked in an explicit-state model. This entry covers its implementation.

## The types

`Members` is a fixed array of placements, whose first is the leader, and one witness. A vector would have allocated for each of 64,000 shards and for each routed
request. The witness is part of it, so each state change that passes the members on (an abandoned cutover, a distrusted leader) keeps the witness, and each that builds
new ones (an accepted loss, a restore, an activation) clears it. `is_unconfirmed` stayed a flag beside `ServiceState`, because a distrusted shard can be unconfirmed too.
Stored proposals keep their four old fields, which one function decodes.

## Choices

| question | chosen | rejected |
|---|---|---|
| When to ask | In the proposal that removes the peer. | Always afterwards: one more Raft commit in each failover. Only a suspected leader does that. |
| Whether to ask | The primary sends the number of workers that are up. | Asking blindly: each request pauses the shard and raises its epoch, for ever with two workers. |
| A running copy | It outlives a change of witness until its cutover is granted. | Any new epoch abandons it, as before: a noisy witness would keep a 3-minute copy from ending. |
| Witnesses that keep failing | The leader serves alone, with a doubling backoff. | Waiting: a leader that reaches only coordinators served before, and would now hang. |
| Where the witness lives | In an empty `Placement`, with a log id of its own. | A second table on the worker, with its own polling and routing. |

## What went wrong

- **A damaged sole placement hung instead of giving `XX001`.** A long read's error waited for the read proof, which a sole leader used not to need. The fault ended the leadership first, so the
  coordinator retried for 30 s. `test_a_damaged_last_placement_gives_errors_and_is_not_copied` found it; 468 simulator seeds had not.
- **Two of twelve mutations survived at first.** `witness_confirms` removed the rule in one of its two places, so reads hung instead of being stale. `witness_checks_appointment` was hidden by
  `min_position` unless the former placement had every earlier entry, which its scenario now arranges.

## Three placements

| question | chosen | rejected |
|---|---|---|
| Whom a takeover keeps | The other follower, unless it has restarted or is faulty. A dead one costs a second Raft commit. | Remembering failed links between followers: a stale one would leave one placement. |
| When a leader logs a mark | Unless it saw the previous epoch with the same placements. | Always: each swap would cost a sync, and create the files of empty shards. |
| All restart, and one stays down | The other two compare their logs, which shows one old disk, as with two placements. | Waiting: three placements would be less available than two. |
| Whether two files are independent | Each names the worker that created its oldest ancestor. | A flag in Raft: an abandoned repair may have installed a copy. |

**Removing read leases stopped the reads of a sole placement without a witness.** `HasLease()` was also true without any replica, and nothing else released those responses.
150 simulator seeds missed it, and `test_stalled_nodes.py` found it. The same removal made the mutation `witness_confirms` hang again instead of reading stale rows, so one function now says who must confirm a read.

## Not done

The cost of witnesses is not measured. In one run of `bench/scale/overlapping_failures.py witness`, 20 of 240 shards were unavailable, and all served
0.54 s after the paused worker returned, with every row. [five-voters.md](five-voters.md) has the rest of the work on three placements.
