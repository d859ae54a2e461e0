# C19: parameters leaked to a pool's next client, and between tenants

Found by a model that tested clients and access control independently.

| symptom | cause | fix |
|---|---|---|
| `DISCARD ALL` and `RESET ALL` kept `transaction_context.user_id`. | They skipped every name that begins with `transaction_`. | A name with a dot is never a characteristic. |
| `DISCARD ALL` failed with `42501`, and reset nothing, after the default role was revoked. | It authorized the default again. | It restores the default, as PostgreSQL does. |
| `SELECT set_config('app.tenant', ...), (SELECT ... FROM tenant_view)` read the previous tenant's row. With several rows, `current_setting` gave the last row's value. | `set_config` is a step of its own for all rows, and subqueries run before it. | `SettingOrder` compares the order of evaluation with that of the text, and refuses with `0A000` where they may differ. |
| `set_config('TimeZone', ...)` did not affect its own statement. | Settings were applied only between statements, and later columns were computed first. | Both changed. |
| `COPY FROM ... WHERE` needed no `SELECT`. | The condition's columns were not recorded as reads. | It needs `SELECT` if it names a column. |

Giving PostgreSQL's answer for the third would need a subquery to run between two rows of a routine step. PostgreSQL's own order there
depends on its plan, so the construct is refused instead.

**Tests.** In `tests/cluster/test_session_state.py`: `test_reset_clears_every_application_parameter`,
`test_discard_all_works_after_the_default_role_is_revoked`, `test_read_beside_set_config_is_right_or_refused` and
`test_copy_condition_needs_the_select_privilege`.

**A gap in the first fix.** A model that tested it found that `set_config('TimeZone', ...)` over several rows computed all of them in the last row's zone. A computed
column beside several changes of `TimeZone` or an output format, or a subquery beside one, is now refused too. A subquery on `pg_settings` has [its own fix](system-relation-misses-earlier-call.md).
