# H68: `PG*` variables broke `cluster start`, and could redirect its login

**Found by** a model that tested the project's assumptions, with `PGSERVICE`, `PGDATESTYLE` and `PGHOSTADDR`.

**Cause.** libpq takes each unset parameter from the environment. Only the TLS variables were overridden. A subscription's login to its own coordinator had the same mistake.

**Fix.** A command for a local cluster removes all `PG*` variables from its process. More overrides cannot do it: libpq ignores an empty parameter, and has none for `PGDATESTYLE` or `PGTZ`.
A node removes only the five variables that no parameter overrides, since a subscription's source may need `PGPASSFILE` or `PGSSLROOTCERT`. Its own login overrides the others.

**Cost.** The `--fault-command` of `bench --dir` gets no `PG*` variables. A subscription that relied on one of the five must name it in its connection string.

**Tests.** `test_commands_of_a_local_cluster_ignore_libpq_variables` in `tests/cluster/test_commands.py`, and `test_libpq_variables_of_a_coordinator_do_not_affect_its_subscriptions` in `test_subscription_changes.py`.
