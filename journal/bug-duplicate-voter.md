# D33: two processes of one voter's name gave two primaries

Found by a model that followed the other testers' leads independently.

**How it showed.** A replaced coordinator's old machine booted. A partition put one process on each side, and both sides acknowledged writes.

**Cause.** Raft knew a voter only by name.

**Fix.** Each message has its process's incarnation. Members ignore all but the highest that they know, and tell the sender, which picks a higher one and recovers again. Recovery needs every member, so one process is accepted by all before it counts. A restarted member learns the incarnations from its peers. A disk id would not have helped with a cloned disk.

**What remains.** Incarnations are in memory. If both other voters restart, or take their votes, while they can reach only the superseded process, they accept it.

**Cost.** One more round trip in a voter's recovery.

**Test.** `RaftTest.SupersededProcessOfVoterFormsNoQuorum`.

What remains has no expected-failure test. It needs two processes of one voter and a partition that holds across restarts; the
process tests have no such set-up.
