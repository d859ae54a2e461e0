# H56, H57: removing, restarting or moving voting workers stopped the cluster

Found by two models that followed the manual on clusters with one coordinator.

| how it showed | cause | fix |
|---|---|---|
| Draining and removing both voting workers stopped the cluster for good. | The calls returned, and the worker exited, before its successor had the metadata. | Both wait until the vote has moved, if any node can take it. `remove_worker` refuses a running voter that the majority needs. |
| A rolling restart stopped it, although all checks had passed. | A worker's `/health` ignored its Raft member, which loads the log and then recovers. | A worker first becomes ready once it counts toward a quorum, or is no member. |
| Two voting workers at new addresses never met. | Only a primary registers addresses, and each worker waited for the other. | Without a leader, members pass on the addresses of the workers that they hear. Recovering workers call all configured coordinators. |
| An empty worker at a new address was never asked. | A coordinator woke only the workers that its own recovery awaited. | Heartbeats list the awaited nodes. Errors name them too. |

Appending a configuration for each new address was rejected: it does not cover addresses that change during a stop.

**Cost.** A drain or a removal takes as long as copying the metadata. A cancelled `remove_worker` leaves the worker draining.

**Tests.** `test_voting_workers.py`, and the scenarios `move_voters` and `remove_voters`.
