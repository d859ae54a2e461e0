# H66: false or missing signals of backups

**Found by** a model that tested the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| If only the primary lacked the mount, no backup began, none was removed, and no other node showed an error. | Only the primary did those duties, and a coordinator's error stayed with it. | Coordinators report their errors to the primary, and one without an error does the duties. `kintsugi_backup_failing` has an alert. |
| `backup verify` failed beside retention. | It read files that were being removed. | It continues with the remaining backups. A lock was rejected: it would delay retention for hours. |
| A coordinator without a session silenced the lag alert, nothing alerted on a backup that never completes, and `kintsugi status` showed no backup. | | The alert ignores zeros, a new one fires after a week, and the status has a line. |
| `verify --time now` meant 2000-01-01. | The parser had no clock. | It has. |
| Nothing freed a full directory. | Retention ran only after a backup had completed. | It also runs when one begins. |

**Cost.** Retention reads the metadata history twice for each backup. **Tests.** `test_backup_status.py`. No test evaluates the alert rules.
