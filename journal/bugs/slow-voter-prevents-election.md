# A slow voter's disk prevented every election

**Found by** a model that tested failover.

**Symptom.** One voter's syncs took 1 s, and the primary crashed. The other two reached term 84 in 60 s without a leader, and every statement failed.

**Cause.** An election needs the candidate's sync and then the voter's, within a fixed 600 to 900 ms. The next pre-vote needs no sync, so a new term always discarded the vote that was on its way.

**Fix.** Each vote, also a candidate's own, doubles the time until the next campaign, up to 16 times. Hearing from a leader resets that.

**Cost.** After two split votes in a row, the third election starts later.

**Test.** `RaftTest.ElectionEndsIfWritesTakeLongerThanItsTimeout`.
