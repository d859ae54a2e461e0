# Raft that survives old and empty disks

## Problem

A coordinator may come back with an old or empty disk. Plain Raft then loses committed entries: the
member has forgotten a vote or an acknowledgment, and can elect a peer that lacks them. Debian's only
Raft library has a known safety bug and no answer to this, so `src/consensus` is our own core, with
no I/O.

## Recovery

| option | verdict |
|---|---|
| Trust the disk unless it is empty. | An old disk looks healthy. |
| Copy the best peer's log before voting. | Safe, but a second transfer protocol beside AppendEntries. |
| Ask both peers for their term and last position, abstain in that term, and treat that position as one's own when comparing logs. | Chosen. The same votes as with the copied log, for one round trip. |

The price is that a coordinator cannot restart while another is down, until that one's vote
has [moved](voter-changes.md).

**Wrong guess.** The first version kept the reported position until its own log reached it. Seed 10
of the random-network test never elected a leader after healing: the peer had reported an entry that
it then lost, uncommitted, so no log could ever reach that position. A member that is behind its
position now asks again at each election timeout, and only lowers it. It stays a follower meanwhile,
because going back to recovery would need both peers again. 20,000 seeds then passed.

The test also runs with each of three rules removed (recovering the position, recovering the term,
committing only entries of the current term), and finds a violation each time.

Because any disk may be old, other failures become simple. A damaged log is cut at the bad record,
and a failed write is repeated until it succeeds while the member acknowledges nothing.

## Elections

A reset connection to the leader starts a pre-vote at once, in the order of the members' ids.
Heartbeats are answered without waiting for the disk, so a slow disk does not depose the leader.

Time from the signal until another coordinator's `kintsugi.nodes` shows a new primary, three runs
each, on a 32-core VM with a load average of 90 from other work:

| fault | new primary | old session gone |
|---|---|---|
| SIGKILL | 12, 14, 24 ms | 2.7 to 2.9 s |
| SIGSTOP | 640, 641, 686 ms | 2.7 to 2.9 s |

## Sessions

Renewals go through the log, eight per lease. That costs eight small entries a second, and needs no
second protocol: applying one's own renewal proves both a majority and a current state. Followers
note when they applied each renewal, so a new primary expires its predecessor after the rest of its
lease and not after a new one.

A session's commands carry consecutive numbers, and the state machine accepts only the next. That
gives exactly-once and order with one integer per session, so a lock's release can never overtake its
request. Results are not stored: a coordinator that skips its own command by installing an image
reports `08007`.

**Bug found by a process test.** A coordinator was paused with an open transaction, its session
expired, and another truncated the table. On resuming, COMMIT succeeded: it compared session ids
before the control loop had heard of the expiry. COMMIT now needs the lease first.
