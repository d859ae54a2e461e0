# W35: small differences in settings and the protocol

Found by a model that tested clients independently; the password by one that tested the project's assumptions about its libraries.

| symptom | fix |
|---|---|
| `pg_settings.setting` was `30s`, not `30000`. | It has base units. `work_mem` and `maintenance_work_mem` are parsed, where any text was accepted. |
| JDBC's `{? = call upper(?)}` got `42883`. | A parameter of type `void` is no argument. |
| `HEADER match` accepted an empty file. | It is compared as an empty line. |
| `VACUUM` and `CREATE INDEX CONCURRENTLY` got `25001` if a Flush followed their Execute. | They commit by themselves if they are the first statement before a Sync. |
| libpq could never log in with some passwords, such as Hebrew letters around a trademark sign. | ICU checks a password after normalizing it, with Unicode 3.2. The checks now come first, as in libpq. Such a password must be set again. |

The differences of `DISCARD ALL` and `set_config` are [C19](settings-leak-between-clients.md).

**Tests.** `tests/cluster/test_session_state.py`, and `test_portal_has_the_snapshot_of_its_bind` in `tests/cluster/test_portals.py`.
