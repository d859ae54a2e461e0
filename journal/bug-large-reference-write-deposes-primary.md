# A large reference write over slow links deposes the primary (open)

**Found by:** a model that tested or reviewed the fixes independently.

**How it shows.** At 100 Mbit/s, 9 of 9 writes of 20 MB got 40001, and the coordinator's session expired.

**Cause.** Inferred: heartbeats wait behind one large Raft frame.

**Status.** A fix was begun, and is not merged.

**Test.** None yet.
