# Removed workers kept their seats among five voters

**Found by** a model that reviewed the fixes of H56. One coordinator and four workers voted, and two workers were drained and removed. After an orderly stop and start, the cluster waited for them.

**Cause.** `ChooseVoters` falls back to three voters if there are fewer than five candidates, but counted removed voters as candidates.

**Fix.** It no longer counts them, nor does `IsVoteMoving`. A voter that is only down or drained still counts, because it may return.

**Cost.** Four remaining nodes have three voters, which survive the loss of one disk, until a fifth node joins.

**Tests.** `test_voting_workers.py::test_removed_workers_do_not_stay_among_five_voters` and `VoterChoiceTest.FiveVotersBecomeThreeOnlyIfOneIsRemoved`.
