# H15: two voters were chosen on one machine

Found by a model that tested the control plane and the runbook independently.

A worker on a coordinator's machine became the third voter, so that machine's crash stopped the cluster. `ChooseVoters` ranked by rack, never by host. It now prefers a machine without a voter, before the rack, and so also moves an existing vote.

**Test.** `VoterChoiceTest.PrefersWorkerOnMachineWithoutVoter`. It was seen to fail without the fix.
