# Five voters, zones and three placements

**Problem.** A second fault during a rack's repair made a shard unavailable. A third placement helps only if the metadata also tolerates
two failures, and a voter's recovery waited for every member, so five voters could not take one back while another was down.

## Recovery among five voters

Three intact voters with the same stable configuration suffice. `voter_count = 0`, the default, means five while any group has three placements, so clusters with two pay nothing.
A script in `membership_test.cc` splits the log without each rule.

| safety rule | what it prevents |
|---|---|
| `raft_needs_intact_majority` | Two voters with old disks answer each other. |
| `raft_quorum_names_incarnations` | A skipped leader counts an acknowledgment that its sender has forgotten. |
| `raft_restarts_surviving_voters` | The three voters that accepted a second process restart, and accept the first again. |
| `raft_announces_to_skipped_process` | That second process then rejoins through the skipped voter, which has restarted too. |
| `raft_recovers_for_added_voter` | It rejoins through a voter that was added since. |

The fourth rule looked redundant for a while. Its first script let the restarted voter hear the first process, which made that voter recover again by an older rule.
Asking which other voter a forgotten process could reach found the fifth case, which [three voters had too](bugs/duplicate-voter.md).

There is no exhaustive model. The evidence is those scripts, the random tests with seven members, and one in which two of five disks at a time are old or empty.

| rejected | why |
|---|---|
| Every unannounced process recovers again | It would stop three live voters when the skipped one returns after two others have failed. |
| After a restart of all, four answers of five suffice | It would serve after a power loss that one voter does not survive. But two old disks beside a voter that is only slow would then lose committed entries, and a timeout would decide that. So the cluster waits, as with three voters, and `lost_coordinator` takes two names. |

That wait was why 8 of 12 seeds of `three_restart_without_third` made no progress: the worker that stayed down was a voter. We had guessed at a hanging read.
Other seeds failed because they drained one of three workers, which three placements refuse.

## Placement

One number, the zones and racks that a worker shares with the other placements, ranks all targets. A third placement in an occupied zone must leave a quarter of the
worker's data size free. Only a leader sends copies, so "copy from both survivors" is a swap of roles before the copy.

A dump names placement counts only if some group has three. Naming 3 but omitting 2 merged a group of two into a default group of three that was restored before it.

## A silent zone stalled traffic for 1.2 s

All process tests passed, since no request failed. The first run under load showed 1.4 s of disruption, and 1.9 s with 2 ms between the zones. There were three causes.

| cause | delay | fix |
|---|---|---|
| The detector took more than one silent rack for a general fault, and suspected nobody. | 300 ms, until the peers' timeouts | One zone may be silent, and counts as a rack does. Observers in the worker's own zone are ignored. Slowness is still judged by racks: deactivating a slow third of the cluster would overload the rest. |
| Two coordinators are no majority of five, and workers that vote observe nobody. They refused pre-votes. | 600 ms | After an agreed failure the candidate marks its request to them. Letting them always grant would have let one cut-off coordinator depose the primary. |
| `ProposalGate` held the proposals of workers that accused two racks. | 700 ms | Another zone is one failure. |

`three_detect_silent_zone` requires the failover within 200 ms. Six of six seeds failed before the detector's fix.

## Against the goals

[The manual](../docs/performance.md#three-placements) has each run. A third placement costs 15% of the peak, against a limit of 30%. Five voters alone cost nothing beyond the noise.

- **A zone on loopback** costs no disruption. **Behind the 2 ms router it costs 0.3 to 0.5 s, against a goal of 0.1 s.** The election took 6 to 9 ms there. The rest is not explained;
  that single-threaded router limits the saturation to 15,000 operations/s, and so may add queueing to the round trips on which the detector's timeouts depend.
- **Two racks** fail no request, but stalled traffic for 0.73 s in two of three runs. That matches the 700 ms for which `ProposalGate` holds a worker that accuses two
  failure domains, but no log confirms it. Not tried: ending the hold once a worker of another zone accuses the same peers.
- Workers vote on their copy loop, which has a low priority. After the loss of a zone, each metadata commit needs one of them. It has not been measured beside large copies.
