# Hangs and false signals (open)

Testers, which were models, found these on e8f966f, and their scripts still showed them on 0.7.0. No fix has been tried.

| id | symptom | cause |
|---|---|---|
| H58 | A zone file that is truncated on the primary for 5 s removes that zone from the cluster for good. | `ReadZoneFiles` checks only the file's prefix, and files that were adopted once are never adopted again. |
| H61 | A drain never ends beside a postponed handover or a quarantined follower. | `Balancer::RequestSwap` postpones for a suspect, and a pending swap blocks the follower's move. |
| H63 | A coordinator without metadata answers `/health` with 200, and holds logins without an error. | It counts waiting for `kintsugi init` as healthy. |
| H65 | A reload serves a certificate that it has rejected, blocks on a key's passphrase, and counts as a stalled disk if the read hangs. | The SQL listener's reload is separate from the check, OpenSSL prompts, and the read is monitored like the data's. |
| H67 | `statement_timeout` starts again after a wait for a migration. | Each compilation attempt starts its own timer. |
| H68 | `PG*` variables break `cluster start` and `status --dir`, and can redirect their superuser login. | libpq takes every parameter that the tool leaves unset from the environment. |

`test_open_wait_issues.py` and `test_open_environment_issues.py` show all but H61, H63, and the last two parts of H65.
