# A dump with a subscription did not load

**Found by** a tester (a model). `pg_dump | psql -v ON_ERROR_STOP=1` stopped at the dump's `ALTER SUBSCRIPTION ... OWNER TO`, with `0A000`.
The only test had passed `--no-owner`.

**Fix.** A superuser may run that statement. The owner has no effect on the worker.

**Test.** `test_dump_with_a_subscription_loads` in `test_dump_order.py`.
