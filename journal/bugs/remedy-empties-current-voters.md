# The remedy for former voters' old disks emptied a cluster that had recovered

**Found by** the simulator, in seed 16,013,809 at 51f82721.

**How it showed.** [Former voters with old disks](removed-voter-is-elected.md) elected a leader. The scenario `reunite_old_voters` emptied the coordinators' directories, as the runbook says, and they waited for the metadata forever.

**Cause.** The outage had ended by itself. The voting workers returned, and the coordinators followed them 0.1 s later. The cluster served, and after 2 s it gave the votes back to the three coordinators.
The scenario emptied those 1.8 s later without looking, which destroyed the log of every voter. The workers' logs lacked committed entries by then, so the coordinators were right to refuse them.

**Fix.** The server is unchanged. The scenario skips the remedy if the cluster serves and no worker votes. It still requires the table that was created while the workers voted, in both cases.

An operator who acts on an old error could make the same mistake. So the runbook now says to check that statements still fail, and to move the directories away instead of emptying them.

**Test.** The scenario `reunite_old_voters`.
