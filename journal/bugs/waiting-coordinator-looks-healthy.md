# H63: a coordinator without metadata looked healthy, and held logins

**Found by** a model that tested the operator's tools. It replaced a coordinator with an empty one whose `cluster_secret` was mistyped. HAProxy sent it clients, which hung.

**Cause.** `/health` was 200 while a coordinator waited for `kintsugi init` or for a first worker, so that a [script could wait](second-cluster.md) for that step. A login without a lease waited for
`request_timeout_ms`, which is longer than the usual `connect_timeout`, and then got `40001`, on which libpq tries no other host.

**Fix.** `/health` is 200 only while the node serves. Its text still names those two steps. A login waits only during the first `session_lease_ms` and 5 s without a lease, which
covers a failover or a restart. It then gets `57P03` at once, with what the coordinator waits for. So `kintsugi status` and `pg_isready` show the cause too.

Refusing every login without a lease was rejected: each change of the primary would then fail the logins that now only wait for it.

**Cost.** A script that waits for status 200 before it runs `init` or starts a worker must wait for the text instead. The package and `init` do not use `/health`.
A login just before the end of a long outage is refused, where it had waited. The tests' harness retries that one refusal for its former 10 s.

**Tests.** `test_a_waiting_coordinator_refuses_logins_and_names_the_cause` and `test_init_creates_a_cluster_once` in `tests/cluster/test_init.py`.

**Other silent waits.** A model that followed the runbooks found that no tool named the cause of a longer outage: a superuser gets in without a lease, and then `kintsugi status` timed out. Such a login now gets the cause as a warning,
which the status prints. `/health` and the log have it too, and an alert pages if no coordinator serves (`test_health_reports_a_coordinator_without_a_majority` in `test_commands.py`).

The same model moved a sole coordinator to a new address. Neither it nor the workers can know the other's address, and the error suggested `kintsugi init`. The error and the runbook now name the workers' setting.
