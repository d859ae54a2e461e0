# A subquery of `pg_settings` beside `set_config` showed the old value

**Found.** By the model that fixed [C19](settings-leak-between-clients.md), as a remainder of that bug.

**How it showed.** `SELECT set_config('lock_timeout', '7s', false), (SELECT setting FROM pg_settings WHERE name = 'lock_timeout')` gave `0`.
A subquery of `pg_locks` after `pg_try_advisory_lock` missed that lock in the same way.

**Cause.** A select list's calls with side effects are steps. Only an entry with a host function was evaluated after them, and a scan of a system relation was none.

**Fix.** An entry that scans a system relation follows the calls too. `SettingOrder` checks each scan of `pg_settings` as it checks `current_setting`: unless
it feeds the query that calls `set_config`, or is known to be on the right side of each call, the statement is refused with `0A000`.

**Cost.** None for other statements.

**Test.** The script "a subquery of a system relation shows the calls before it" of `tests/cluster/sql_corpus/evaluation_rules.sql`.
